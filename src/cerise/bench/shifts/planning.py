"""Divides the load of a run among shards and load generators."""

import math
from pathlib import Path

import msgspec
import numpy as np

from cerise.bench.load.flood import FLOOD_BATCH_SIZE, find_flood_site
from cerise.bench.load.generator import GeneratorPlan
from cerise.bench.load.record import get_row_bytes
from cerise.bench.load.trace import load_trace
from cerise.bench.load.workload import Partition, compute_pair_shares, split_workload
from cerise.bench.shifts.options import (
    Demand,
    RunOptions,
    count_generators,
    count_processes,
)
from cerise.config.topology import Topology
from cerise.errors import InputError
from cerise.protocol.codes import SITE_INDEX_BITS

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
            (directory / str(index)).mkdir()
            get_row_bytes(partition).tofile(directory / str(index) / "schedule")
    scratch_path.unlink()
    return demand, partition_count


def plan_generators(
    options: RunOptions, topology: Topology, directory: Path, cluster_path: Path
) -> tuple[Demand, list[GeneratorPlan]]:
    """Return the demand of all shards, and the generators of this one."""
    demand, partition_count = (
        _convert_trace(options, topology, directory)
        if options.trace_path
        else _plan_workload(options, topology)
    )
    workload = options.workload
    partitions = (
        [Partition(index, partition_count) for index in range(partition_count)]
        if options.trace_path
        else split_workload(workload, len(demand.peak_rates), partition_count)
    )
    plans = [
        GeneratorPlan(
            str(cluster_path),
            str(directory / str(partition.index)),
            partition,
            None if options.trace_path else workload,
            workload.batch_size,
            options.retries_overload,
            options.careless_operator_count,
        )
        for partition in partitions[options.shard_index :: options.shard_count]
    ]
    if workload.flood is not None and options.shard_index == 0:
        index, sites = len(partitions), [find_flood_site(workload, topology)]
        partition = Partition(index, index + 1, sites, is_flood=True)
        paths = str(cluster_path), str(directory / str(index))
        # The flood keeps its rate whatever the answers, and so it repeats no rejected request.
        plans.append(GeneratorPlan(*paths, partition, workload, FLOOD_BATCH_SIZE, False))
    return demand, plans


def plan_storm(options: RunOptions, template: GeneratorPlan) -> list[GeneratorPlan]:
    """Return the generators of the idle sites that reconnect at once."""
    site_count = options.storm_site_count // options.shard_count
    sites = _FIRST_STORM_SITE_INDEX + options.shard_index * site_count + np.arange(site_count)
    count = max(
        math.ceil(site_count / _STORM_SITES_PER_GENERATOR), count_processes(0, 1, site_count)
    )
    return [
        msgspec.structs.replace(
            template,
            directory=f"{template.directory}-storm-{index}",
            partition=Partition(0, 1, sites[index::count].tolist()),
            workload=options.workload,
        )
        for index in range(min(count, site_count))
    ]
