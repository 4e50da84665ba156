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
def select_victims(
    candidates: Records, pairs: Records, first_interval: int, excess_kw: NDArray[np.int64]
) -> NDArray[np.bool_]:
    """Mark, in order, each candidate in an interval with excess, and update `excess_kw`.

    `pairs` has two adjacent records for each pair of candidates, with no power while selected.
    """
    is_selected = np.zeros(len(candidates), np.bool_)
    for index, shift in enumerate(candidates):
        window = _get_window(shift, first_interval, len(excess_kw))
        # With `np.any`, loading this kernel would import SciPy's BLAS.
        for interval in window:
            is_selected[index] |= excess_kw[interval - first_interval] > 0
        if is_selected[index]:
            for interval in window:
                excess_kw[interval - first_interval] -= _get_added_kw(shift, pairs, interval)
            if shift.pair_index >= 0:
                pairs[shift.pair_index].power_kw = 0
    return is_selected


@compile_kernel
def exclude_fitting_shifts(
    victims: Records, pairs: Records, first_interval: int, excess_kw: NDArray[np.int64]
) -> NDArray[np.bool_]:
    """Mark, in reverse order, each victim that fits after all, and add it back to `excess_kw`."""
    is_spared = np.ones(len(victims), np.bool_)
    for index in range(len(victims) - 1, -1, -1):
        shift = victims[index]
        window = _get_window(shift, first_interval, len(excess_kw))
        for interval in window:
            added_kw = _get_added_kw(shift, pairs, interval)
            is_spared[index] &= excess_kw[interval - first_interval] + added_kw <= 0
        if is_spared[index]:
            for interval in window:
                excess_kw[interval - first_interval] += _get_added_kw(shift, pairs, interval)
            if shift.pair_index >= 0:
                pairs[shift.pair_index].power_kw = shift.power_kw
    return is_spared
