"""Coordinates one run: the cluster, the load generators and the fault."""

import math
import os
import time
from collections.abc import Iterator, Sequence
from contextlib import ExitStack, contextmanager
from pathlib import Path
from typing import Any

import msgspec
import numpy as np

from cerise.bench.affinity import (
    MIN_CORE_COUNT,
    allocate_cores,
    pin_main_threads,
    restrict_processes,
)
from cerise.bench.models.run import TARGET_SECONDS, query_sites, start_sites
from cerise.bench.network import WideAreaNetwork
from cerise.bench.resources import ResourceMonitor
from cerise.bench.shifts.generator import GeneratorPlan, GeneratorResult
from cerise.bench.shifts.history import MICROSECONDS_PER_SECOND, save_partition
from cerise.bench.shifts.line_state import read_line_state, wait_for_settled_lines
from cerise.bench.shifts.options import (
    Demand,
    Fault,
    RunOptions,
    count_generators,
    count_processes,
    size_topology,
)
from cerise.bench.shifts.report import PARTITION_SUFFIX, RUN_FILE_NAME, RunRecord
from cerise.bench.shifts.trace import load_trace
from cerise.bench.shifts.workload import compute_pair_shares
from cerise.bench.workers import WorkerProcess
from cerise.cluster.local import LocalCluster
from cerise.cluster.provisioning import initialize_cluster
from cerise.cluster.roles import RESERVATION_ROLES
from cerise.config.alliance import Role, load_alliance
from cerise.config.topology import Topology
from cerise.config.topology_file import load_topology
from cerise.errors import InputError, UnavailableError
from cerise.protocol.codes import SITE_INDEX_BITS
from cerise.rounds.blocking import call_aggregators
from cerise.rounds.client import MAX_LIST_LIMIT

_START_DELAY_SECONDS = 0.5
_MAX_FAULT_SECONDS = 3.0
_FIRST_ROUND_TIMEOUT_SECONDS = 300.0
_SITES_PER_DOWNLOADER = 400
_STORM_SITES_PER_GENERATOR = 3000
_FIRST_STORM_SITE_INDEX = 1 << SITE_INDEX_BITS - 1


def _plan_workload(options: RunOptions, topology: Topology) -> tuple[Demand, int]:
    """Return the demand of a generated workload, and its number of partitions."""
    workload = options.workload
    region_count = len(topology.regions)
    peak_rate = workload.rate * max(1.0, workload.burst_factor)
    demand = Demand(
        peak_rates=peak_rate * compute_pair_shares(topology)[0].sum(axis=1),
        connection_counts=np.bincount(
            np.arange(workload.site_count) % region_count, minlength=region_count
        ),
        batch_size=workload.batch_size,
        request_count=workload.request_count,
        operator_count=len(topology.operators),
        duration_seconds=workload.duration_seconds,
    )
    # Each generator needs a site in every region to send the same mix as the others.
    max_count = max(1, workload.site_count // region_count // options.shard_count)
    if options.shard_count > math.ceil(workload.site_count / region_count):
        raise InputError(f"--sites {workload.site_count} is too few for the number of shards")
    return demand, min(count_generators(demand, options), max_count) * options.shard_count


def _convert_trace(options: RunOptions, topology: Topology, directory: Path) -> tuple[Demand, int]:
    """Write this shard's partitions of the trace. Return its demand and number of partitions."""
    assert options.trace_path is not None
    scratch_path = directory / "trace.rows"
    trace = load_trace(options.trace_path, topology, scratch_path, options.trace_duration_seconds)
    demand = Demand(
        peak_rates=trace.peak_rates.astype(np.float64),
        connection_counts=np.bincount(trace.connection_keys & 255, minlength=len(topology.regions)),
        batch_size=1,
        request_count=len(trace.rows),
        operator_count=int(trace.connection_keys[-1] >> 8 + SITE_INDEX_BITS) + 1,
        duration_seconds=trace.duration_seconds,
        skipped_row_count=trace.skipped_row_count,
    )
    if options.cluster_directory is not None and demand.operator_count > len(topology.operators):
        raise InputError(
            f"the trace has operator_index={demand.operator_count - 1}, but the cluster has "
            f"{len(topology.operators)} operators; omit --cluster, or renumber the operators"
        )
    partition_count = count_generators(demand, options) * options.shard_count
    for index, partition in enumerate(trace.iterate_partitions(partition_count)):
        if index % options.shard_count == options.shard_index:
            save_partition(directory / f"{index}{PARTITION_SUFFIX}", partition)
    scratch_path.unlink()
    return demand, partition_count


def _create_plans(
    options: RunOptions, demand: Demand, partition_count: int, directory: Path, cluster_path: Path
) -> list[GeneratorPlan]:
    plans = [
        GeneratorPlan(
            cluster_directory=str(cluster_path),
            partition_path=str(directory / f"{index}{PARTITION_SUFFIX}"),
            partition_index=index,
            partition_count=partition_count,
            batch_size=options.workload.batch_size,
            workload=None if options.trace_path else options.workload,
        )
        for index in range(options.shard_index, partition_count, options.shard_count)
    ]
    site_count = options.storm_site_count // options.shard_count
    storm_count = max(
        math.ceil(site_count / _STORM_SITES_PER_GENERATOR), count_processes(0, 1, site_count)
    )
    first_index = _FIRST_STORM_SITE_INDEX + options.shard_index * site_count
    bounds = (first_index + np.arange(storm_count + 1) * site_count // storm_count).tolist()
    return plans + [
        msgspec.structs.replace(
            plans[0],
            partition_path=str(directory / f"storm-{index}{PARTITION_SUFFIX}"),
            storm_site_indexes=(bounds[index], bounds[index + 1]),
            storm_time_seconds=demand.duration_seconds / 4,
        )
        for index in range(storm_count if site_count else 0)
    ]


def _sleep_until(unix_seconds: float) -> None:
    time.sleep(max(0, unix_seconds - time.time()))


@contextmanager
def _inject_fault(
    fault: Fault, region_index: int, cluster: LocalCluster, network: WideAreaNetwork | None
) -> Iterator[str]:
    """Apply `fault` for the duration of the block, and yield the name of its target."""
    if fault is Fault.PARTITION_REGION:
        assert network is not None
        network.isolate_region(region_index)
        yield cluster.alliance.topology.regions[region_index].name
        network.heal_partitions()
    elif fault is Fault.PAUSE_LEADER:
        name = cluster.wait_for_leader(region_index)
        cluster.pause_node(name)
        try:
            yield name
        finally:
            cluster.resume_node(name)
    else:
        is_gateway = fault is Fault.KILL_GATEWAY
        gateway_name = cluster.alliance.list_nodes(Role.GATEWAY, region_index)[0].name
        name = gateway_name if is_gateway else cluster.wait_for_leader(region_index)
        cluster.kill_node(name)
        try:
            yield name
        finally:
            cluster.start_node(name, wait=False)


def _list_publication_times(cluster_path: Path) -> list[float]:
    report = call_aggregators(cluster_path, lambda client: client.list_rounds(MAX_LIST_LIMIT), 60)
    return [(each.finished_ms or 0) / 1000 for each in report.rounds if each.phase == "published"]


def _count_downloads(downloaders: Sequence[WorkerProcess]) -> int:
    return sum(progress.verified_count for progress in query_sites(downloaders, 0))


def _wait_for_first_model(downloaders: Sequence[WorkerProcess]) -> None:
    deadline = time.monotonic() + _FIRST_ROUND_TIMEOUT_SECONDS
    while not _count_downloads(downloaders):
        if time.monotonic() > deadline:
            raise UnavailableError(f"no round published in {_FIRST_ROUND_TIMEOUT_SECONDS:g} s")
        time.sleep(0.5)


def _sum_terms(cluster: LocalCluster) -> int:
    """Return the sum of the local leaders' Raft terms, which every election raises."""
    terms: dict[str, int] = {}
    for status in cluster.get_status([Role.REPLICA]):
        terms[status.region] = max(terms.get(status.region, 0), status.details.get("term", 0))
    return sum(terms.values())


def _sort_by_expected_load(cluster: LocalCluster, demand: Demand) -> list[int]:
    """Return the replicas and gateways, those that most need a core of their own first."""
    get_index = cluster.alliance.topology.get_region_index
    statuses = cluster.get_status(RESERVATION_ROLES)
    statuses.sort(key=lambda each: (not each.leader, -demand.peak_rates[get_index(each.region)]))
    return [each.pid for each in statuses if each.pid]


def _start_model_sites(
    stack: ExitStack, cluster_path: Path, topology: Topology, options: RunOptions
) -> list[WorkerProcess]:
    """Start sites that download every model, at the rate that serves all sites within 60 s."""
    share = min(1.0, topology.training.period_seconds / TARGET_SECONDS) / options.shard_count
    site_count = math.ceil(options.workload.site_count * share)
    first_number = options.shard_index * site_count
    numbers = range(first_number, first_number + site_count)
    return start_sites(stack, cluster_path, numbers, math.ceil(site_count / _SITES_PER_DOWNLOADER))


def _run_phase(workers: Sequence[WorkerProcess], messages: Sequence[object]) -> None:
    for worker, message in zip(workers, messages, strict=True):
        worker.send_message(message)
    for worker in workers:
        worker.receive_message(bool)


def _choose_start_seconds(options: RunOptions) -> float:
    if options.start_unix_seconds is None:
        return time.time() + _START_DELAY_SECONDS
    if options.start_unix_seconds < time.time():
        raise UnavailableError(
            f"the sites connected {time.time() - options.start_unix_seconds:.1f} s after "
            "--start-at; choose a later time"
        )
    return options.start_unix_seconds


def run_shard(options: RunOptions, directory: Path, scratch_directory: Path) -> None:
    """Send the load, and write the history to `directory` for `report.build_report`.

    Without `options.cluster_directory`, a cluster runs in `scratch_directory` meanwhile.
    """
    owns_cluster = options.cluster_directory is None
    cluster_path = options.cluster_directory or scratch_directory / "cluster"
    topology = (
        load_topology(options.topology_path)
        if owns_cluster
        else load_alliance(cluster_path).topology
    )
    demand, partition_count = (
        _convert_trace(options, topology, directory)
        if options.trace_path
        else _plan_workload(options, topology)
    )
    details: dict[str, Any] = {"skipped_row_count": demand.skipped_row_count}
    with ExitStack() as stack:
        network = None
        # A node that is restarted in somebody else's cluster must outlive this process.
        cluster = LocalCluster(cluster_path, detached=not owns_cluster)
        if owns_cluster:
            topology = size_topology(topology, demand, options)
            initialize_cluster(cluster_path, topology)
            if options.round_trip_ms or options.fault is Fault.PARTITION_REGION:
                network = stack.enter_context(WideAreaNetwork(cluster_path, options.round_trip_ms))
            stack.enter_context(cluster)
        plans = _create_plans(options, demand, partition_count, directory, cluster_path)
        workers = [
            stack.enter_context(WorkerProcess("cerise.bench.shifts.generator")) for _ in plans
        ]
        _run_phase(workers, plans)
        if owns_cluster:
            cluster.start()
        downloaders = []
        if options.runs_rounds:
            downloaders = _start_model_sites(stack, cluster_path, topology, options)
            _wait_for_first_model(downloaders)
        # Reading the lines also waits until every region answers through its gateways.
        initial_lines = read_line_state(cluster_path)
        _run_phase(workers, [True] * len(workers))

        role_by_pid: dict[int, str] = {
            each.pid: each.role for each in cluster.get_status() if each.pid
        }
        server_pids = list(role_by_pid)
        initial_term_sum = _sum_terms(cluster)
        role_by_pid |= {worker.pid: "load_generator" for worker in workers}
        shift_proxy_pids, round_proxy_pids = (
            network.list_pids(role) if network else [] for role in (Role.REPLICA, Role.AGGREGATOR)
        )
        downloader_pids = [downloader.pid for downloader in downloaders]
        cores = sorted(os.sched_getaffinity(0))
        allocation = allocate_cores(cores, len(workers), options.runs_rounds)
        if owns_cluster and len(cores) >= MIN_CORE_COUNT:
            # A node that a fault restarts inherits the affinity of this process.
            restrict_processes([os.getpid(), *server_pids], allocation.servers)
            stack.callback(restrict_processes, [os.getpid()], cores)
            pin_main_threads([worker.pid for worker in workers], allocation.generators)
            pin_main_threads(shift_proxy_pids, allocation.proxies)
            restrict_processes(round_proxy_pids + downloader_pids, allocation.transfers)
        if owns_cluster and options.pins_cores:
            pin_main_threads(_sort_by_expected_load(cluster, demand), allocation.servers)
        role_by_pid |= dict.fromkeys(shift_proxy_pids + round_proxy_pids, "delay_proxy")
        role_by_pid |= dict.fromkeys(downloader_pids, "model_sites")
        initial_download_count = _count_downloads(downloaders)
        start_seconds = _choose_start_seconds(options)
        start_unix_us = round(start_seconds * MICROSECONDS_PER_SECOND)
        for worker in workers:
            worker.send_message(start_unix_us)
        _sleep_until(start_seconds)
        monitor = ResourceMonitor(role_by_pid)
        if options.fault is not None:
            _sleep_until(start_seconds + demand.duration_seconds / 2)
            region_index = int(demand.peak_rates.argmax())
            with _inject_fault(options.fault, region_index, cluster, network) as target:
                details["fault"] = {"kind": options.fault, "target": target}
                time.sleep(min(demand.duration_seconds / 4, _MAX_FAULT_SECONDS))
        _sleep_until(start_seconds + demand.duration_seconds)
        usage_by_role = monitor.stop()
        results = [worker.receive_message(GeneratorResult) for worker in workers]
        if server_pids:
            details["election_count"] = _sum_terms(cluster) - initial_term_sum
        if options.runs_rounds:
            details["model_download_count"] = _count_downloads(downloaders) - initial_download_count
            publication_times = _list_publication_times(cluster_path)
            details["published_round_count"] = sum(
                0 <= each - start_seconds <= demand.duration_seconds for each in publication_times
            )

        _run_phase(workers, [True] * len(workers))
        record = RunRecord(
            topology=topology,
            start_unix_us=start_unix_us,
            duration_seconds=demand.duration_seconds,
            shard_index=options.shard_index,
            shard_count=options.shard_count,
            initial_lines=None if owns_cluster else initial_lines,
            final_lines=wait_for_settled_lines(cluster_path) if owns_cluster else None,
            generators=results,
            usage_by_role=usage_by_role,
            details=details,
        )
    (directory / RUN_FILE_NAME).write_bytes(msgspec.json.encode(record))
