"""Recomputes the load of every line direction and interval, from a history or a serial arbiter.

Load tables are indexed by `[direction, interval - FIRST_INTERVAL]`. This module shares no code with
the replicas' state machine, so that it can find that code's errors.
"""

from collections.abc import Sequence
from typing import Any

import numpy as np
from numpy.typing import NDArray

from cerise.bench.shifts.history import INTERVAL_US, Action, RunStart, iterate_in_time_order
from cerise.config.routes import MAX_ROUTE_LENGTH, compute_routes
from cerise.config.topology import Topology
from cerise.jit import compile_kernel
from cerise.protocol.codes import HORIZON_INTERVAL_COUNT, NO_DIRECTION
from cerise.protocol.records import Records, join_records

LoadTable = NDArray[np.int64]

# The interval in which the run starts.
FIRST_INTERVAL = -1

# The arbiter's state of a shift. A value from 0 is the index of the route that it holds.
_UNSEEN = -1
_ENDED = -2
_CANCEL = int(Action.CANCEL)
_LOOKUP = int(Action.LOOKUP)


def create_limit_table(topology: Topology, duration_seconds: float) -> LoadTable:
    """Return the topology's limits for every interval that a request of the run may name."""
    interval_count = int(duration_seconds * 1e6) // INTERVAL_US + HORIZON_INTERVAL_COUNT + 3
    limits_kw = [direction.limit_kw for direction in topology.list_directions()]
    return np.repeat(np.array(limits_kw, np.int64)[:, None], interval_count, axis=1)


@compile_kernel
def _add_load(
    free_kw: LoadTable, route: NDArray[np.uint8], start_interval: int, count: int, power_kw: int
) -> bool:
    """Subtract a shift from `free_kw`. Return whether it fits."""
    start = start_interval - FIRST_INTERVAL
    if start < 0 or start + count > free_kw.shape[1]:
        return False
    fits = True
    for direction in route:
        if direction != NO_DIRECTION:
            for column in range(start, start + count):
                free_kw[direction, column] -= power_kw
                fits &= free_kw[direction, column] >= 0
    return fits


@compile_kernel
def _apply_load_events(free_kw: LoadTable, events: Records, order: NDArray[np.intp]) -> int:
    overload_count = 0
    for index in order:
        event = events[index]
        fits = _add_load(
            free_kw, event.route, event.start_interval, event.interval_count, event.power_kw
        )
        overload_count += event.power_kw > 0 and not fits
    return overload_count


def count_overloads(event_lists: Sequence[Records], limits_kw: LoadTable) -> int:
    """Return how many acceptances took a line past its limit, over all sorted `event_lists`."""
    free_kw = limits_kw.copy()
    overload_count = 0
    for slices, order in iterate_in_time_order([events["time_us"] for events in event_lists]):
        parts = [events[part] for events, part in zip(event_lists, slices, strict=True)]
        overload_count += _apply_load_events(free_kw, join_records(parts, parts[0].dtype), order)
    return overload_count


def compute_loads(event_lists: Sequence[Records], shape: tuple[int, ...]) -> LoadTable:
    """Return the sum of all events."""
    free_kw = np.zeros(shape, np.int64)
    for events in event_lists:
        _apply_load_events(free_kw, events, np.arange(len(events)))
    return -free_kw


@compile_kernel
def _arbitrate_requests(
    free_kw: LoadTable,
    routes: NDArray[np.uint8],
    states: NDArray[np.int8],
    rows: Records,
    shift_indexes: NDArray[np.int64],
    order: NDArray[np.intp],
    start_offset_us: int,
) -> int:
    """Decide `rows` in `order`. Return the change in booked energy."""
    energy = 0
    for index in order:
        row, shift = rows[index], shift_indexes[index]
        candidates = routes[row.source, row.destination]
        start, count = row.start_interval, row.interval_count
        # Numba keeps products and negations of unsigned fields unsigned.
        power_kw: Any = np.int64(row.power_kw)
        if row.action == _CANCEL:
            if states[shift] >= 0:
                _add_load(free_kw, candidates[states[shift]], start, count, -power_kw)
                energy -= power_kw * count
            states[shift] = _ENDED
        elif row.action != _LOOKUP and states[shift] == _UNSEEN:
            current = (start_offset_us + row.send_us) // INTERVAL_US + FIRST_INTERVAL
            if start < current or start + count > current + 1 + HORIZON_INTERVAL_COUNT:
                continue
            states[shift] = _ENDED
            for route_index, route in enumerate(candidates):
                if route[0] == NO_DIRECTION:
                    break
                if _add_load(free_kw, route, start, count, power_kw):
                    states[shift] = route_index
                    energy += power_kw * count
                    break
                _add_load(free_kw, route, start, count, -power_kw)
    return int(energy)


def compute_serial_energy(
    partitions: Sequence[Records], topology: Topology, free_kw: LoadTable, start: RunStart
) -> int:
    """Return the kW times intervals left booked by an arbiter with no delay and no holds.

    It takes the requests in order of send time, and gives each the first route that has room.
    """
    region_count = len(topology.regions)
    shape = (region_count, region_count, topology.reservations.max_route_count, MAX_ROUTE_LENGTH)
    routes = np.full(shape, NO_DIRECTION, np.uint8)
    for source in range(region_count):
        for destination, candidates in enumerate(compute_routes(topology, source)):
            for route_index, route in enumerate(candidates):
                routes[source, destination, route_index, : len(route)] = route
    offsets = np.cumsum([0, *map(len, partitions)])
    states = np.full(offsets[-1], _UNSEEN, np.int8)
    free_kw = free_kw.copy()
    energy = 0
    for slices, order in iterate_in_time_order([partition["send_us"] for partition in partitions]):
        parts = [partition[part] for partition, part in zip(partitions, slices, strict=True)]
        rows = join_records(parts, parts[0].dtype)
        shift_indexes = rows["shift_row"] + np.repeat(offsets[:-1], [len(part) for part in parts])
        energy += _arbitrate_requests(
            free_kw, routes, states, rows, shift_indexes, order, start.unix_us % INTERVAL_US
        )
    return energy
