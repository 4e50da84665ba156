"""The schedule of one site that floods the busiest region with one kind of request."""

import numpy as np

from cerise.bench.load.record import REQUEST_DTYPE, Action, Rows, concatenate_rows, select_rows
from cerise.bench.load.workload import (
    Flood,
    Partition,
    Workload,
    assign_shift_ids,
    compute_pair_shares,
    compute_site_keys,
    compute_store_times,
    get_send_intervals,
)
from cerise.config.topology import Topology

FLOOD_BATCH_SIZE = 100
_DAY_INTERVAL_COUNT = 288


def find_flood_site(workload: Workload, topology: Topology) -> int:
    """Return a site of the busiest region that the ordinary traffic does not use."""
    busiest_region = int(compute_pair_shares(topology)[0].sum(axis=1).argmax())
    return (workload.first_site + workload.site_count) * len(topology.regions) + busiest_region


def generate_flood(workload: Workload, topology: Topology, partition: Partition) -> Rows:
    """Return evenly spaced batches, after the stored shifts that they refer to, if any."""
    generator = np.random.default_rng([workload.seed, partition.index])
    stored_count, region_count = workload.flood_stored_count, len(topology.regions)
    (site,) = partition.sites
    source = site % region_count
    rows = np.zeros(stored_count + workload.flood_request_count, REQUEST_DTYPE)
    stored, flood = rows[:stored_count], rows[stored_count:]
    stored["action"] = Action.STORE
    stored["time"] = compute_store_times(workload, topology, stored_count, FLOOD_BATCH_SIZE)
    batch_numbers = np.arange(len(flood)) // FLOOD_BATCH_SIZE
    flood["time"] = batch_numbers * FLOOD_BATCH_SIZE / workload.flood_rate
    assign_shift_ids(rows, partition)
    rows["request_index"] = rows["number"]
    rows["site_key"] = compute_site_keys(np.array(site), len(topology.operators))
    rows["source"], rows["power_kw"], rows["interval_count"] = source, 1, 1
    destinations = np.argsort(-compute_pair_shares(topology)[0][source])[: region_count - 1]
    rows["destination"] = destinations[0]
    rows["start"] = get_send_intervals(rows, topology)
    if workload.flood is Flood.UNFIT:
        # Every start, destination and route is tried, and none has room for the minimum.
        alternatives = destinations[1:4]
        rows["min_power_kw"] = 1 + max(max(line.limits_kw) for line in topology.lines)
        rows["power_kw"] = 2 * rows["min_power_kw"]
        rows["interval_count"], rows["max_delay"] = 12, _DAY_INTERVAL_COUNT
        rows["alternative_count"] = len(alternatives)
        rows["alternatives"][:, : len(alternatives)] = alternatives
        return rows
    rows["start"] += generator.integers(0, _DAY_INTERVAL_COUNT, len(rows))
    if not stored_count:
        return rows
    references = select_rows(stored, np.resize(generator.permutation(stored_count), len(flood)))
    for field in ("time", "request_index"):
        references[field] = flood[field]
    is_lookup = workload.flood is Flood.LOOKUPS
    references["action"] = Action.TIMED_LOOKUP if is_lookup else Action.CANCEL
    return concatenate_rows([stored, references], REQUEST_DTYPE)
