"""Adds stored shifts to the rows of site usage (`state/recounting.py`)."""

from typing import Any

from cerise.jit import compile_loop_kernel, compile_subroutine
from cerise.protocol.records import Records
from cerise.reservations.capacity.counters import find_owned_direction
from cerise.reservations.capacity.ledger import clip_to_ring, holds_owned_line
from cerise.reservations.capacity.site_usage import allocate_site_row, find_site_row
from cerise.reservations.table.layout import RING_MASK, State
from cerise.reservations.table.memory import Record
from cerise.reservations.table.shifts import get_end_interval


@compile_loop_kernel
def add_site_usage(state: State, shifts: Records) -> None:
    """Count each of `shifts` with its full power."""
    for shift in shifts:
        _add_power(
            state, shift, shift.start_interval + 0, get_end_interval(shift), shift.power_kw + 0
        )


@compile_loop_kernel
def subtract_site_overlaps(state: State, pairs: Records) -> None:
    """Subtract what `add_site_usage` has counted twice. Paired shifts are adjacent in `pairs`."""
    for index in range(0, len(pairs), 2):
        first, second = pairs[index], pairs[index + 1]
        if _find_held_direction(state, first) == _find_held_direction(state, second):
            start = max(first.start_interval, second.start_interval) + 0
            end = min(get_end_interval(first), get_end_interval(second))
            _add_power(state, first, start, end, -min(first.power_kw + 0, second.power_kw + 0))


@compile_subroutine
def _find_held_direction(state: State, shift: Record) -> Any:
    return find_owned_direction(state.ledger, shift) if holds_owned_line(shift) else -1


@compile_subroutine
def _add_power(state: State, shift: Record, start: Any, end: Any, power_kw: Any) -> None:
    direction = _find_held_direction(state, shift)
    if direction < 0:
        return
    site_row = find_site_row(state.ledger, shift, direction)
    if site_row < 0:
        site_row = allocate_site_row(state.ledger, shift, direction)
    start, end = clip_to_ring(state, start, end)
    for interval in range(start, end):
        state.ledger.site_kw[site_row, interval & RING_MASK] += power_kw
