"""Recomputes the load of every line direction and interval from a record."""

import numpy as np

from cerise.bench.load.record import ROUTE_PADDING, LineState, Observations, Rows
from cerise.jit import compile_kernel
from cerise.protocol.codes import INTERVAL_SECONDS

# A change in the load of a route. A change of a limit is the opposite change of the load.
EVENT_DTYPE = np.dtype(
    [
        ("time", "<f8"),
        ("power_kw", "<i8"),
        ("start", "<i4"),
        ("interval_count", "<u2"),
        ("route", "u1", (10,)),
    ]
)


def create_events(shifts: Rows, times: Rows | float = 0.0, sign: int = 1) -> Rows:
    events = np.empty(len(shifts), EVENT_DTYPE)
    events["time"], events["power_kw"] = times, sign * shifts["power_kw"].astype(np.int64)
    for field in ("start", "interval_count", "route"):
        events[field] = shifts[field]
    return events


def create_table(observations: Observations, state: LineState, field: str) -> Rows:
    """Return `field` by direction and by interval since that of the initial lines."""
    initial = observations.initial_lines
    passed_count = int(observations.end - observations.start) // INTERVAL_SECONDS + 2
    columns = np.arange(len(initial.limit_kw[0]) + passed_count)
    columns += initial.first_interval - state.first_interval
    return np.array(getattr(state, field), np.int64).take(columns, axis=1, mode="clip")


def create_free_table(observations: Observations) -> Rows:
    """Return the capacity that was free before the run."""
    limit_kw, booked_kw, held_kw = (
        create_table(observations, observations.initial_lines, field)
        for field in ("limit_kw", "booked_kw", "held_kw")
    )
    return np.asarray(limit_kw - booked_kw - held_kw)


@compile_kernel
def add_load(free_kw: Rows, route: Rows, column: int, count: int, power_kw: int) -> int:
    """Subtract a shift from `free_kw`. Return the least that remains, or -1 outside the table."""
    if column < 0 or column + count > free_kw.shape[1]:
        return -1
    least_kw = 2**62
    for direction in route:
        if direction == ROUTE_PADDING:
            break
        for index in range(column, column + count):
            free_kw[direction, index] -= power_kw
            least_kw = min(least_kw, free_kw[direction, index])
    return int(least_kw)


@compile_kernel
def _apply_in_order(free_kw: Rows, first_interval: int, events: Rows, order: Rows) -> Rows:
    remaining_kw = np.zeros(len(events), np.int64)
    for index in order:
        event = events[index]
        remaining_kw[index] = add_load(
            free_kw, event.route, event.start - first_interval, event.interval_count, event.power_kw
        )
    return remaining_kw


def apply_events(observations: Observations, free_kw: Rows, events: Rows) -> Rows:
    """Subtract `events` from `free_kw` in order of time. Return by how much each overloads."""
    order = np.argsort(events["time"], kind="stable")
    remaining_kw = _apply_in_order(
        free_kw, observations.initial_lines.first_interval, events, order
    )
    return np.asarray((-remaining_kw).clip(min=0) * (events["power_kw"] > 0))
