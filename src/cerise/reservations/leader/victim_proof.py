"""Proves that recent shifts are victims of a curtailment, without reading the older ones.

Take a shift's window and one exceeded interval in it, the pivot. If the older shifts that lie
within that window exceed the pivot's limit by themselves, one of them did not fit. Some interval of
the window then has less room than that shift's power. Each later shift with the same window either
takes its power from that room, or shows that the room is smaller still.

The ledger has the pivot's load, and `store/load_bounds.py` bounds the part that leaves the window.
"""

import numpy as np
from numpy.typing import NDArray

from cerise.config.topology import FULL_WEIGHT
from cerise.protocol.records import Records
from cerise.reservations.leader.planning import mark_oversized_shifts
from cerise.reservations.table.scanning import MAX_INTEGER

_Integers = NDArray[np.int64]
# The largest shifts, up to this share of the excess, count as leaving every window. One of them
# would otherwise leave more room than the later shifts of any window can take.
_LARGE_LOAD_SHARE = 0.25


def weigh_powers(shifts: Records) -> _Integers:
    return np.asarray(-(-shifts["power_kw"].astype(np.int64) * shifts["weight"] // FULL_WEIGHT))


def _sort_bounds(bounds: Records, interval: int) -> Records:
    """Return those that may use `interval`, the largest shifts first."""
    ends = bounds["end_interval"].astype(np.int64)
    bounds = bounds.compress((ends - bounds["interval_count"] <= interval) & (interval < ends))
    return bounds.take(np.argsort(-bounds["max_kw"]))


def count_min_victims(bounds: Records, undecided: Records, interval: int, excess_kw: int) -> int:
    """Return how many shifts `excess_kw` takes even if the largest and `undecided` ones go."""
    bounds = _sort_bounds(bounds, interval)
    excess_kw -= int(weigh_powers(undecided).sum())
    totals_kw = np.diff(bounds["total_kw"].cumsum().clip(max=max(excess_kw, 0)), prepend=0)
    return int((totals_kw / bounds["max_kw"].clip(min=1)).sum())


class VictimProof:
    """Takes all candidates that use the pivot, in batches of descending ranks.

    Only the exceeded intervals of a window count. Tables are indexed by how many of those it has
    before and after the pivot.
    """

    def __init__(
        self,
        bounds: Records,
        intervals: _Integers,
        thresholds_kw: _Integers,
        pivot_index: int,
        excess_kw: int,
    ) -> None:
        """`thresholds_kw` has the limit of each of the exceeded `intervals`."""
        self._intervals, self._pivot_index, self._excess_kw = intervals, pivot_index, excess_kw
        # The load of the removed shifts that are not proven victims.
        self.retained_kw = 0
        bounds = _sort_bounds(bounds, intervals[pivot_index])
        ends = bounds["end_interval"].astype(np.int64)
        totals_kw, maxima_kw = bounds["total_kw"], bounds["max_kw"]
        is_small = totals_kw.cumsum() > _LARGE_LOAD_SHARE * excess_kw
        self._max_small_kw = int(maxima_kw.max(where=is_small, initial=1))
        is_small = maxima_kw <= self._max_small_kw
        self._room_kw = np.minimum.outer(
            np.minimum.accumulate(thresholds_kw[pivot_index::-1]),
            np.minimum.accumulate(thresholds_kw[pivot_index:]),
        )
        small_kw = np.zeros_like(self._room_kw)
        windows = self._find_windows(ends - bounds["interval_count"], ends)
        np.add.at(small_kw.reshape(-1), windows, totals_kw * is_small)
        outside_kw = totals_kw.sum() - small_kw.cumsum(axis=0).cumsum(axis=1)
        self._outside_kw = outside_kw.reshape(-1)
        self._min_outside_kw = int(outside_kw.min(where=small_kw > 0, initial=MAX_INTEGER))

    @property
    def is_exhausted(self) -> bool:
        """Whether the excess without the removed shifts is too small for any window."""
        return self._excess_kw <= self._min_outside_kw

    def skip_load(self, power_kw: int) -> None:
        """Remove shifts without reading them. `power_kw` may exceed their load."""
        self._excess_kw -= power_kw
        self.retained_kw += power_kw

    def remove_shifts(self, shifts: Records) -> Records:
        """Return the proven victims among the next `shifts`."""
        shifts = shifts.take(np.argsort(shifts["rank"]))
        powers_kw = weigh_powers(shifts)
        self._excess_kw -= int(powers_kw.sum())
        excess_kw = self._excess_kw + powers_kw.cumsum()
        # A paired shift needs less room than its power, and equal ranks have no order here.
        is_plain, is_distinct = shifts["pair_index"] < 0, np.diff(shifts["rank"]) != 0
        is_plain[1:] &= is_distinct
        is_plain[:-1] &= is_distinct
        starts = shifts["start_interval"].astype(np.int64)
        windows = self._find_windows(starts, starts + shifts["interval_count"])
        is_full = excess_kw > self._outside_kw[windows]
        max_room_kw = np.where(is_full, self._max_small_kw - 1, MAX_INTEGER)
        room_kw = self._room_kw.flatten()
        is_victim = mark_oversized_shifts(powers_kw * is_plain, windows, max_room_kw, room_kw)
        self.retained_kw += int(powers_kw.sum(where=~is_victim))
        return shifts.compress(is_victim)

    def _find_windows(self, starts: _Integers, ends: _Integers) -> _Integers:
        """Return the flat table index of each window, which must have the pivot."""
        earlier_counts = self._pivot_index - np.searchsorted(self._intervals, starts)
        later_counts = np.searchsorted(self._intervals, ends) - 1 - self._pivot_index
        return np.asarray(earlier_counts * self._room_kw.shape[1] + later_counts)
