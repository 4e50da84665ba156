"""The options of a run, and the number of processes that its load needs."""

import math
import os
from dataclasses import dataclass
from enum import StrEnum
from pathlib import Path

import numpy as np
from msgspec.structs import replace
from numpy.typing import NDArray

from cerise.bench.affinity import MIN_CORE_COUNT, allocate_cores
from cerise.bench.faults.region_loss import RecoverySource
from cerise.bench.load.workload import Workload
from cerise.config.topology import Operator, Topology
from cerise.config.topology_file import MAX_GATEWAY_COUNT
from cerise.errors import InputError
from cerise.runtime.process import raise_file_limit

# What one process handles with thousands of connections (journal/shift-benchmark.md).
_MESSAGES_PER_PROCESS_SECOND = 25_000
# A gateway's threads share its sockets. More processes than needed cost the leader more frames.
_GATEWAY_MESSAGE_FACTOR = 4
_REQUESTS_PER_PROCESS_SECOND = 500_000
_MAX_SITES_PER_PROCESS = 7500
_MAX_IDLE_GENERATOR_COUNT = 7
# Servers need about twice the cores of their generators (journal/saturation.md).
_MAX_GENERATOR_CORE_SHARE = 0.3
_RESERVED_FILE_COUNT = 200
# A site has two connections, and a third while it changes gateways.
_MAX_SOCKETS_PER_SITE = 3
_ROUND_PERIOD_SECONDS = 5.0


class Fault(StrEnum):
    """What happens to the busiest source region in the middle of the run."""

    KILL_LEADER = "kill-leader"
    PAUSE_LEADER = "pause-leader"
    PARTITION_REGION = "partition-region"
    KILL_GATEWAY = "kill-gateway"
    # The leader and a gateway together, like a machine that goes silent.
    PAUSE_MACHINE = "pause-machine"
    # The same two run a third of the time.
    SLOW_MACHINE = "slow-machine"
    # The same two run two thirds of the time.
    THROTTLED_MACHINE = "throttled-machine"
    # A gateway and whichever replica leads stop again and again, from a quarter of the run on.
    REPEATED_STALLS = "repeated-stalls"
    # Its replicas lose their disks, except for `RunOptions.recovery_source`, and are recovered.
    DESTROY_REGION = "destroy-region"
    # Every replica and gateway of every region, one at a time, from the start of the run.
    ROLLING_RESTART = "rolling-restart"
    # The same with every node, into `RunOptions.upgrade_checkout`, and then the activation.
    ROLLING_UPGRADE = "rolling-upgrade"


ROLLING_FAULTS = (Fault.ROLLING_RESTART, Fault.ROLLING_UPGRADE)


@dataclass(frozen=True, kw_only=True)
class RunOptions:
    """With a trace, only `workload.batch_size` applies. None selects a derived default."""

    workload: Workload
    trace_path: Path | None = None
    trace_duration_seconds: float | None = None
    topology_path: Path | None = None
    cluster_directory: Path | None = None
    # The source tree whose servers the run starts, instead of the installed ones.
    server_checkout: Path | None = None
    upgrade_checkout: Path | None = None
    round_trip_ms: float = 0.0
    # Added to each durable write of each replica.
    flush_delay_ms: float = 0.0
    runs_rounds: bool = False
    evicts_files: bool = False
    fault: Fault | None = None
    recovery_source: RecoverySource = RecoverySource.EMPTY
    storm_site_count: int = 0
    generator_count: int | None = None
    gateway_count: int | None = None
    pins_cores: bool = False
    retries_overload: bool = True
    careless_operator_count: int = 0
    shard_index: int = 0
    shard_count: int = 1
    start_unix_seconds: float | None = None


@dataclass(frozen=True, kw_only=True)
class Demand:
    """The size of a load. Arrays are indexed by source region."""

    peak_rates: NDArray[np.float64]
    connection_counts: NDArray[np.int64]
    batch_size: int
    operator_count: int
    duration_seconds: float
    # Rows of a trace whose target is not replayed.
    skipped_row_count: int = 0


def count_processes(rate: float, batch_size: int, connection_count: int) -> int:
    """Return how many gateways, or load generators, carry a load with capacity to spare."""
    load = rate / batch_size / _MESSAGES_PER_PROCESS_SECOND
    if batch_size > 1:
        load += rate / _REQUESTS_PER_PROCESS_SECOND
    max_connection_count = min(
        _MAX_SITES_PER_PROCESS, (raise_file_limit() - _RESERVED_FILE_COUNT) // _MAX_SOCKETS_PER_SITE
    )
    return max(1, math.ceil(load), math.ceil(connection_count / max_connection_count))


def count_generators(demand: Demand, options: RunOptions) -> int:
    """Return the number of load generators of each shard."""
    if options.generator_count is not None:
        return options.generator_count
    connection_count = int(demand.connection_counts.sum())
    rate = demand.peak_rates.sum()
    count = max(
        count_processes(1.25 * rate, demand.batch_size, connection_count),
        # A generator's queueing counts as latency, so it stays mostly idle while cores are free.
        min(count_processes(4 * rate, demand.batch_size, 0), _MAX_IDLE_GENERATOR_COUNT),
    )
    # Generators that share a core delay each other. One of their cores is the client library's.
    cores = sorted(os.sched_getaffinity(0))
    max_count = len(allocate_cores(cores, len(cores), options.runs_rounds).generators) - 1
    if len(cores) >= MIN_CORE_COUNT:
        max_count = min(max_count, int(_MAX_GENERATOR_CORE_SHARE * len(cores)))
    min_count = count_processes(0, 1, math.ceil(connection_count / options.shard_count))
    return max(min(math.ceil(count / options.shard_count), max_count), min_count)


def size_topology(topology: Topology, demand: Demand, options: RunOptions) -> Topology:
    """Return `topology` for a local cluster with enough gateways and operators for `demand`."""
    if options.runs_rounds and not topology.training.enabled:
        raise InputError(
            "--rounds needs a topology with training; add at least 10 [[operator]] tables, or "
            "omit --topology"
        )
    storm_share = math.ceil(options.storm_site_count / len(topology.regions))
    regions = []
    for region, rate, connection_count in zip(
        topology.regions, demand.peak_rates, demand.connection_counts, strict=True
    ):
        scaled_rate = rate / (_GATEWAY_MESSAGE_FACTOR if demand.batch_size == 1 else 1)
        needed_count = count_processes(
            scaled_rate, demand.batch_size, connection_count + storm_share
        )
        gateway_count = min(max(region.gateway_count, needed_count), MAX_GATEWAY_COUNT)
        regions.append(
            replace(
                region,
                gateway_count=options.gateway_count or gateway_count,
                replica_hosts=(),
                gateway_hosts=(),
                standby_host=None,
            )
        )
    operators = [replace(operator, host=None) for operator in topology.operators]
    operators += [
        Operator(f"trace-operator-{index}", index % len(regions))
        for index in range(len(operators), demand.operator_count)
    ]
    aggregators = [replace(aggregator, host=None) for aggregator in topology.aggregators]
    period_seconds = min(topology.training.period_seconds, _ROUND_PERIOD_SECONDS)
    return replace(
        topology,
        regions=tuple(regions),
        operators=tuple(operators),
        aggregators=tuple(aggregators) if options.runs_rounds else (),
        training=replace(
            topology.training, enabled=options.runs_rounds, period_seconds=period_seconds
        ),
    )
