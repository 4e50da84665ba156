"""Adds stored shifts to the rows of site usage (`state/recounting.py`)."""

from typing import Any

import numpy as np
from numpy.typing import NDArray

from cerise.jit import compile_kernel, compile_loop_kernel, compile_subroutine
from cerise.protocol.records import Records
from cerise.reservations.capacity.counters import find_owned_direction
from cerise.reservations.capacity.ledger import clip_to_ring, holds_owned_line
from cerise.reservations.capacity.site_usage import allocate_site_row, find_site_row
from cerise.reservations.table.layout import RING_LENGTH, RING_MASK, Key, State
from cerise.reservations.table.memory import Record
from cerise.reservations.table.shifts import get_end_interval


@compile_kernel
def add_site_usage(state: State, shifts: Records) -> None:
    """Count each of `shifts` with its full power."""
    for shift in shifts:
        _add_power(
            state, shift, shift.start_interval + 0, get_end_interval(shift), shift.power_kw + 0
        )


@compile_kernel
def subtract_site_overlaps(state: State, pairs: Records) -> None:
    """Subtract what `add_site_usage` has counted twice. Paired shifts are adjacent in `pairs`."""
    for index in range(0, len(pairs), 2):
        first, second = pairs[index], pairs[index + 1]
        if _find_held_direction(state, first) == _find_held_direction(state, second):
            start = max(first.start_interval, second.start_interval) + 0
            end = min(get_end_interval(first), get_end_interval(second))
            _add_power(state, first, start, end, -min(first.power_kw + 0, second.power_kw + 0))


@compile_loop_kernel
def add_site_rows(state: State, keys: NDArray[np.int64], values_kw: NDArray[np.int64]) -> None:
    """Add a row of `values_kw` to the usage of each of `keys`, which `list_site_rows` defines."""
    for index, key in enumerate(keys):
        site_row = _ensure_site_row(state, Key(0, 0, key >> 8), key & 0xFF)
        for position in range(RING_LENGTH):
            state.ledger.site_kw[site_row, position] += values_kw[index, position]


@compile_subroutine
def _ensure_site_row(state: State, shift: Record, direction: Any) -> Any:
    site_row = find_site_row(state.ledger, shift, direction)
    return site_row if site_row >= 0 else allocate_site_row(state.ledger, shift, direction)


@compile_subroutine
def _find_held_direction(state: State, shift: Record) -> Any:
    return find_owned_direction(state.ledger, shift) if holds_owned_line(shift) else -1


@compile_subroutine
def _add_power(state: State, shift: Record, start: Any, end: Any, power_kw: Any) -> None:
    direction = _find_held_direction(state, shift)
    if direction < 0:
        return
    site_row = _ensure_site_row(state, shift, direction)
    start, end = clip_to_ring(state, start, end)
    for interval in range(start, end):
        state.ledger.site_kw[site_row, interval & RING_MASK] += power_kw
