"""Measure the source's search for flexible requests: `python benchmarks/flexible_search.py`.

One region of the default topology applies batches of 500, with no log or network. Each figure is
the median CPU time for one request, in nanoseconds, including its row and its answer or hold.
"""

import json
import statistics
import time

import numpy as np

from cerise.config.routes import compute_routes
from cerise.config.topology_file import load_topology
from cerise.protocol.codes import INTERVAL_MS, Kind
from cerise.protocol.records import REQUEST_DTYPE, view_bytes
from cerise.reservations.node.allocator import retain_freed_memory
from cerise.reservations.state.batch import FORMAT_VERSION, Batch, Configuration
from cerise.reservations.state.state_machine import StateMachine

START_INTERVAL = 6_000_000
TIME_MS = START_INTERVAL * INTERVAL_MS
BATCH_SIZE = 500
# Central has the most lines.
SOURCE = 1
DESTINATIONS = (5, 2, 3, 0)
# Name: (power_kw, interval_count, max_delay_intervals, destination_count, full_interval_count),
# and optionally the operator's quota_kw.
WORKLOADS = {
    "plain": (1, 6, 0, 1, 0),
    "first_start_fits": (1, 6, 24, 1, 0),
    "first_start_fits_47h": (1, 6, 564, 2, 0),
    "later_start_fits": (1, 6, 24, 1, 12),
    "later_start_fits_47h": (1, 6, 564, 2, 12),
    "last_start_fits_47h": (1, 6, 564, 2, 564),
    "nothing_fits": (1, 6, 24, 1, 576),
    "nothing_fits_47h_2_destinations": (1, 1, 564, 2, 576),
    "nothing_fits_47h_4_destinations": (1, 1, 564, 4, 576),
    "no_quota_47h_4_destinations": (2, 1, 564, 4, 0, 1),
    "nothing_fits_24h_long_4_destinations": (1, 288, 280, 4, 576),
}


def create_machine(full_interval_count):
    topology, machine = load_topology(), StateMachine(SOURCE)
    directions = tuple(
        (item.source, item.destination, item.limit_kw) for item in topology.list_directions()
    )
    routes = tuple(compute_routes(topology, SOURCE))
    configuration = Configuration(1, directions, routes, 60, 3600, 86_400, topology.sharing)
    machine.set_gateway_count(1)
    machine.apply_batch(Batch(FORMAT_VERSION, 0, configuration, 0, [], [], [], b""), TIME_MS)
    cells = machine.lines.ledger.cells
    positions = (START_INTERVAL + np.arange(full_interval_count)) % cells.shape[1]
    cells["booked_kw"][:, positions] = cells["limit_kw"][:, positions]
    return machine


def measure_request_ns(
    power_kw,
    interval_count,
    max_delay_intervals,
    destination_count,
    full_interval_count,
    quota_kw=0,
):
    generator, machine = np.random.default_rng(), create_machine(full_interval_count)
    if quota_kw:
        machine.lines.ledger.quota_kw[:] = quota_kw
    requests = np.zeros(BATCH_SIZE, REQUEST_DTYPE)
    requests["id_high"], requests["kind"] = TIME_MS << 16 | 0x7000, Kind.RESERVE
    requests["power_kw"], requests["start_interval"] = power_kw, START_INTERVAL
    requests["interval_count"], requests["route_mask"] = interval_count, 1
    requests["max_delay_intervals"] = max_delay_intervals
    requests["destination"], requests["alternative_destinations"] = (
        DESTINATIONS[0],
        DESTINATIONS[1:],
    )
    requests["alternative_count"] = destination_count - 1
    durations_ns = []
    for _ in range(41):
        requests["id_low"] = generator.integers(2**63, size=BATCH_SIZE)
        batch = Batch(FORMAT_VERSION, 0, None, 0, [], [], [], view_bytes(requests))
        if batch.count_operations() > machine.store.free_row_count:
            machine.freeze_table(len(requests) * 200)
        start_ns = time.thread_time_ns()
        machine.apply_batch(batch, TIME_MS)
        durations_ns.append(time.thread_time_ns() - start_ns)
        machine.outputs.response_counts.fill(0)
        machine.outputs.counts.fill(0)
    is_refused = full_interval_count > max_delay_intervals or quota_kw > 0
    if machine.get_register("refused_count") != is_refused * len(durations_ns) * BATCH_SIZE:
        raise RuntimeError(f"refused_count={machine.get_register('refused_count')} is unexpected")
    return round(statistics.median(durations_ns) / BATCH_SIZE)


if __name__ == "__main__":
    retain_freed_memory()
    print(json.dumps({name: measure_request_ns(*values) for name, values in WORKLOADS.items()}))
