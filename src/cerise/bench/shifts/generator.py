"""A load generator process. It reads a GeneratorPlan, and then runs four phases on command:

1. Prepare its partition, and reply.
2. Connect its sites, and reply.
3. Given the start time, send the partition and reply with a GeneratorResult.
4. Look up shifts to verify them, append the lookups to the partition's file, and reply.
"""

import gc
import sys
import time
from collections.abc import Iterable
from pathlib import Path

import msgspec
import numpy as np
from numpy.typing import NDArray

from cerise.bench.shifts.checker import find_unresolved_shifts
from cerise.bench.shifts.connections import ConnectionPool, GatewayAddress, SiteConnection
from cerise.bench.shifts.history import (
    MICROSECONDS_PER_SECOND,
    NO_ANSWER,
    REQUEST_DTYPE,
    Action,
    RunStart,
    compute_connection_keys,
    compute_site_keys,
    has_final_answer,
    is_not_found,
    map_rows,
    save_partition,
    take_rows,
)
from cerise.bench.shifts.sender import Sender, find_message_starts
from cerise.bench.shifts.workload import Workload, generate_partition, list_partition_sites
from cerise.bench.workers import exit_with_parent, receive_from_parent, send_to_parent
from cerise.config.alliance import Alliance, Role, load_alliance
from cerise.errors import CeriseError
from cerise.identity.credentials import find_signing_key_path
from cerise.identity.keys import load_signing_key
from cerise.identity.tls import create_site_context, get_server_name
from cerise.identity.tokens import TokenRole, issue_token
from cerise.protocol.codes import SITE_INDEX_BITS
from cerise.protocol.records import Records, join_records
from cerise.runtime.process import raise_file_limit

_CONNECT_CONCURRENCY = 64
_CONNECT_TIMEOUT_SECONDS = 30.0
# Ten deadlines, so that an answer which is merely late is still recorded.
_ANSWER_TIMEOUT_SECONDS = 2.0
_TOKEN_LIFETIME_SECONDS = 8 * 86_400
# Besides every shift with an unknown outcome, each generator looks up this many random ones.
_LOOKUP_SAMPLE_SIZE = 10_000
_LOOKUPS_PER_SECOND = 25_000
_LOOKUP_BATCH_SIZE = 100
_MAX_LOOKUP_PASS_COUNT = 20
_LOOKUP_RETRY_SECONDS = 0.5


class GeneratorPlan(msgspec.Struct, frozen=True, kw_only=True):
    """Without a workload, the partition's file exists already."""

    cluster_directory: str
    partition_path: str
    partition_index: int
    partition_count: int
    batch_size: int
    workload: Workload | None = None
    # Instead of sending requests, these sites all reconnect at `storm_time_seconds` into the run.
    storm_site_indexes: tuple[int, int] | None = None
    storm_time_seconds: float = 0.0


class GeneratorResult(msgspec.Struct, frozen=True, kw_only=True):
    connection_count: int
    disconnect_count: int
    # How long after its scheduled time each message was sent.
    lag_histogram: list[int]
    reconnect_seconds: float | None = None


def _compute_home_keys(sites: NDArray[np.int64], alliance: Alliance) -> NDArray[np.int64]:
    topology = alliance.topology
    return compute_site_keys(sites, len(topology.operators)) << 8 | sites % len(topology.regions)


def _create_connections(
    directory: Path, alliance: Alliance, keys: Iterable[int], first_gateway_index: int
) -> dict[int, SiteConnection]:
    """Issue tokens, and spread each region's connections over its gateways in the order given."""
    gateways = [
        [
            GatewayAddress(node.host, node.port, get_server_name(node))
            for node in alliance.list_nodes(Role.GATEWAY, region_index)
        ]
        for region_index in range(len(alliance.topology.regions))
    ]
    gateway_indexes = [first_gateway_index] * len(gateways)
    signing_keys = {}
    tokens: dict[int, str] = {}
    connections = {}
    for key in keys:
        site_key, source = divmod(key, 256)
        operator_index, site_index = divmod(site_key, 1 << SITE_INDEX_BITS)
        if operator_index not in signing_keys:
            key_path = find_signing_key_path(directory, alliance, operator_index)
            signing_keys[operator_index] = load_signing_key(key_path)
        if site_key not in tokens:
            tokens[site_key] = issue_token(
                alliance,
                signing_keys[operator_index],
                operator_index=operator_index,
                role=TokenRole.SITE,
                site_index=site_index,
                region_index=source,
                lifetime_seconds=_TOKEN_LIFETIME_SECONDS,
            )
        connections[key] = SiteConnection(
            tokens[site_key], gateways[source], gateway_indexes[source]
        )
        gateway_indexes[source] += 1
    return connections


def _prepare_partition(plan: GeneratorPlan, alliance: Alliance) -> tuple[Records, list[int]]:
    """Return the partition, and its connection keys with the busiest first."""
    path = Path(plan.partition_path)
    idle_keys = np.zeros(0, np.int64)
    if plan.storm_site_indexes is not None:
        path.touch()
        idle_keys = _compute_home_keys(np.arange(*plan.storm_site_indexes), alliance)
    elif plan.workload is not None:
        arguments = (plan.workload, alliance.topology, plan.partition_index, plan.partition_count)
        save_partition(path, generate_partition(*arguments))
        idle_keys = _compute_home_keys(list_partition_sites(*arguments), alliance)
    partition = map_rows(path, REQUEST_DTYPE, "r+")
    keys, counts = np.unique(
        np.concatenate([compute_connection_keys(partition), idle_keys]), return_counts=True
    )
    return partition, keys[np.argsort(-counts)].tolist()


def _look_up_shifts(sender: Sender, partition: Records) -> Records:
    """Return answered LOOKUP rows for the unresolved shifts, and for a sample of the others."""
    is_selected = find_unresolved_shifts(partition)
    sample_size = min(len(partition), _LOOKUP_SAMPLE_SIZE)
    sample = np.random.default_rng().choice(len(partition), sample_size, replace=False)
    is_selected[partition["shift_row"][sample]] = True
    lookups = take_rows(partition, np.flatnonzero(is_selected))
    lookups = take_rows(lookups, np.argsort(compute_connection_keys(lookups), kind="stable"))
    answered_parts = []
    first_tag = len(partition)
    for _ in range(_MAX_LOOKUP_PASS_COUNT):
        lookups["action"], lookups["status"], lookups["errors"] = Action.LOOKUP, NO_ANSWER, 0
        lookups["reason"] = lookups["send_us"] = 0
        starts = find_message_starts(lookups, _LOOKUP_BATCH_SIZE)
        offsets_us = starts[:-1] * MICROSECONDS_PER_SECOND // _LOOKUPS_PER_SECOND
        lookups["send_us"] = sender.get_elapsed_us() + offsets_us.repeat(np.diff(starts))
        sender.send_rows(lookups, starts, first_tag)
        sender.wait_for_answers(_ANSWER_TIMEOUT_SECONDS)
        sender.collect_answers(lookups, first_tag)
        first_tag += len(lookups)
        answered_parts.append(lookups)
        lookups = lookups[~has_final_answer(lookups) & ~is_not_found(lookups)]
        if not len(lookups):
            break
        time.sleep(_LOOKUP_RETRY_SECONDS)
    return join_records(answered_parts, REQUEST_DTYPE)


def run_generator(plan: GeneratorPlan) -> None:
    """Run the four phases."""
    raise_file_limit()
    directory = Path(plan.cluster_directory)
    alliance = load_alliance(directory)
    pool = ConnectionPool(create_site_context(alliance))
    partition, keys = _prepare_partition(plan, alliance)
    message_starts = find_message_starts(partition, plan.batch_size)
    connection_by_key = _create_connections(directory, alliance, keys, plan.partition_index)
    connections = list(connection_by_key.values())
    send_to_parent(True)

    receive_from_parent(bool)
    pool.connect_sites(connections, _CONNECT_CONCURRENCY, _CONNECT_TIMEOUT_SECONDS)
    gc.freeze()
    send_to_parent(True)

    path = Path(plan.partition_path)
    start = RunStart(receive_from_parent(int))
    sender = Sender(pool, connection_by_key, start, path.with_suffix(".answers"))
    reconnect_seconds = None
    if plan.storm_site_indexes is not None:
        time.sleep(max(0, plan.storm_time_seconds - sender.get_elapsed_us() / 1e6))
        pool.close_connections()
        pool.connect_sites(connections, len(connections), _CONNECT_TIMEOUT_SECONDS)
        reconnect_seconds = sender.get_elapsed_us() / 1e6 - plan.storm_time_seconds
    sender.send_rows(partition, message_starts, 0)
    sender.wait_for_answers(_ANSWER_TIMEOUT_SECONDS)
    send_to_parent(
        GeneratorResult(
            connection_count=len(connections),
            disconnect_count=pool.disconnect_count,
            lag_histogram=sender.lag_histogram.tolist(),
            reconnect_seconds=reconnect_seconds,
        )
    )

    receive_from_parent(bool)
    if len(partition):
        sender.collect_answers(partition, 0)
        lookups = _look_up_shifts(sender, partition)
        with path.open("ab") as file:
            lookups.tofile(file)
    sender.close()
    send_to_parent(True)


if __name__ == "__main__":
    exit_with_parent()
    try:
        run_generator(receive_from_parent(GeneratorPlan))
    except CeriseError as error:
        sys.exit(f"load generator: {error}")
