"""Selects the shifts that a curtailment revokes. None of it changes replicated state."""

from typing import Any

import numpy as np
from numpy.typing import NDArray

from cerise.jit import compile_kernel, compile_subroutine
from cerise.protocol.records import Records
from cerise.reservations.capacity.counters import apply_weight
from cerise.reservations.table.memory import Record
from cerise.reservations.table.shifts import get_end_interval


@compile_subroutine
def _get_window(shift: Record, first_interval: int, interval_count: int) -> range:
    start: Any = max(np.int64(shift.start_interval), first_interval)
    return range(start, min(get_end_interval(shift), first_interval + interval_count))


@compile_subroutine
def _get_added_kw(shift: Record, pairs: Records, interval: int) -> Any:
    """Return what `shift` adds to the counter in `interval`, beside a paired shift that stays."""
    power_kw = apply_weight(shift.power_kw, shift.weight)
    if shift.pair_index >= 0:
        other = pairs[shift.pair_index ^ 1]
        if other.start_interval <= interval < get_end_interval(other):
            return max(power_kw - apply_weight(other.power_kw, other.weight), 0)
    return power_kw


@compile_kernel
def remove_shifts(
    shifts: Records, pairs: Records, first_interval: int, excess_kw: NDArray[np.int64]
) -> None:
    """Subtract the load of `shifts` from `excess_kw`.

    `pairs` has two adjacent records for each pair of candidates, with no power while removed.
    """
    for shift in shifts:
        for interval in _get_window(shift, first_interval, len(excess_kw)):
            excess_kw[interval - first_interval] -= _get_added_kw(shift, pairs, interval)
        if shift.pair_index >= 0:
            pairs[shift.pair_index].power_kw = 0


@compile_kernel
def admit_shifts(
    shifts: Records,
    pairs: Records,
    first_interval: int,
    excess_kw: NDArray[np.int64],
    cutoff_ranks: NDArray[np.uint64],
) -> NDArray[np.bool_]:
    """Mark, in order, each removed shift that fits, and add it back to `excess_kw`.

    Each interval of `cutoff_ranks` gets the lowest rank of a shift that did not fit in it.
    """
    is_admitted = np.ones(len(shifts), np.bool_)
    for index, shift in enumerate(shifts):
        window = _get_window(shift, first_interval, len(excess_kw))
        for interval in window:
            offset = interval - first_interval
            if excess_kw[offset] + _get_added_kw(shift, pairs, interval) > 0:
                is_admitted[index] = False
                cutoff_ranks[offset] = min(cutoff_ranks[offset], shift.rank)
        if is_admitted[index]:
            for interval in window:
                excess_kw[interval - first_interval] += _get_added_kw(shift, pairs, interval)
            if shift.pair_index >= 0:
                pairs[shift.pair_index].power_kw = shift.power_kw
    return is_admitted


@compile_kernel
def mark_ranks_from_cutoff(
    shifts: Records, first_interval: int, cutoff_ranks: NDArray[np.uint64]
) -> NDArray[np.bool_]:
    """Mark each shift whose rank is at least the cutoff of one of its intervals."""
    is_marked = np.zeros(len(shifts), np.bool_)
    for index, shift in enumerate(shifts):
        for interval in _get_window(shift, first_interval, len(cutoff_ranks)):
            is_marked[index] |= shift.rank >= cutoff_ranks[interval - first_interval]
    return is_marked


@compile_kernel
def mark_oversized_shifts(
    powers_kw: NDArray[np.int64],
    windows: NDArray[np.int64],
    max_room_kw: NDArray[np.int64],
    room_kw: NDArray[np.int64],
) -> NDArray[np.bool_]:
    """Mark, in order, each shift that cannot fit, whichever earlier ones were kept.

    `room_kw` is an upper bound of each window's least room. `max_room_kw` is another for each
    shift, which holds after it and also before it, unless it does not fit.
    """
    is_marked = np.zeros(len(powers_kw), np.bool_)
    for index, power_kw in enumerate(powers_kw):
        bound_kw = min(room_kw[windows[index]], max_room_kw[index])
        is_marked[index] = power_kw > bound_kw
        if not is_marked[index]:
            bound_kw = max(bound_kw - power_kw, power_kw - 1)
        room_kw[windows[index]] = bound_kw
    return is_marked
