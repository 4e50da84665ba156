"""Tells two meters apart by the directions in which their hourly means change.

Scaling, an offset and rounding preserve the order of all readings, or reverse it. So a load that
often changes with another and often against it is no such copy. Idle hours and a few corrected
ones are no evidence.
"""

import math
from collections.abc import Callable, Sequence

import numpy as np
from numpy.typing import NDArray

from cerise.learning.history import pulses
from cerise.learning.history.series import Values

# Each hour is compared with the previous one, and with the same hour of the previous day.
_LAG_HOURS = (1, 24)
# The comparisons in which one corrected hour takes part.
_MAX_CORRECTED_COUNT = 2 * len(_LAG_HOURS)
# Rounding at a finer resolution can reverse a small change of an hourly mean.
_MIN_OPPOSITE_FRACTION = 0.1
# With this many opposite and equal changes in one chunk, the other chunks are not compared.
_CONCLUSIVE_OPPOSITE_COUNT = 135
# A rounded copy keeps at least this fraction of the changes.
_MIN_RETAINED_FRACTION = 0.25
# A constant run of this length can be a placeholder for missing readings.
MIN_IDLE_HOURS = 24
# A load that varies for a shorter period is compared as a constant one.
_MIN_ACTIVE_HOURS = 20
# The shifts of a copy with a wrong time zone or day.
_SHIFT_HOURS = np.array([hours for hours in range(-24, 25) if hours])
# Far below _MIN_OPPOSITE_FRACTION, because similar meters get a chance at every shift.
_MAX_SHIFTED_MISMATCH_FRACTION = 0.02
# The comparisons of almost two weeks, which a chunk needs to show a shifted or pulse copy.
_MIN_COMMON_COUNT = 600

# The axes are (rises, falls, both readings present or neither idle; word of 64 comparisons), then
# the load.
Masks = NDArray[np.uint64]
Counts = NDArray[np.int32]


def _compute_hourly_means(days: Values) -> tuple[NDArray[np.float32], Values]:
    """Return each hour's mean, and a margin for the error that its missing readings cause.

    `days` has a row for each day. The mean is NaN unless most readings of the hour are present.
    """
    hours = days.reshape(len(days), 24, -1)
    coverage = np.isfinite(hours).mean(axis=2)
    means = np.nansum(hours, axis=2) / np.where(coverage > 0.5, coverage * hours.shape[2], np.nan)
    ranges = np.fmax.reduce(hours, axis=2) - np.fmin.reduce(hours, axis=2)
    margins = (1 - coverage) * np.fmax.reduce(ranges, axis=1, keepdims=True)
    return means.astype(np.float32).ravel(), margins.ravel()


def _compute_masks(days: Values, start: int, active_period: tuple[float, float]) -> Masks:
    hours, margins = _compute_hourly_means(days)
    run_indices = np.cumsum(np.diff(hours, prepend=np.nan) != 0)
    is_idle = np.bincount(run_indices)[run_indices] >= MIN_IDLE_HOURS
    times = start + 3600 * np.arange(len(hours))
    hours[(times < active_period[0]) | (times >= active_period[1])] = np.nan
    parts, idle_parts = [], []
    for lag in _LAG_HOURS:
        part, margin = hours[lag:] - hours[:-lag], margins[lag:] + margins[:-lag]
        part[np.abs(part) < margin] = np.nan
        idle_parts.append(is_idle[lag:] | is_idle[:-lag])
        parts.append(part)
    changes = np.concatenate(parts)
    flags = np.zeros((4, len(changes) + -len(changes) % 64), np.bool_)
    flags[:3, : len(changes)] = changes > 0, changes < 0, np.isfinite(changes)
    flags[3, : len(changes)] = ~np.concatenate(idle_parts)
    return np.packbits(flags, axis=1).view(np.uint64)


def _count_bits(words: Masks) -> NDArray[np.int32]:
    return np.asarray(np.bitwise_count(words).sum(axis=0, dtype=np.int32))


def _count_common_changes(first: Masks, second: Masks) -> tuple[Counts, Counts]:
    """Return the comparisons of both loads, and the changes among them of the one with fewer."""
    common = first[2] & second[2]
    first_count, second_count = (_count_bits(common & (x[0] | x[1])) for x in (first, second))
    return _count_bits(common), np.minimum(first_count, second_count)


def _is_comparable(common_counts: Counts, change_counts: Counts) -> NDArray[np.bool_]:
    return change_counts > _MIN_RETAINED_FRACTION * np.maximum(common_counts, _MIN_COMMON_COUNT)


def _is_irregular(masks: Masks, hour_count: int) -> NDArray[np.bool_]:
    """Return which loads change from day to day. Different daily profiles can match at a shift."""
    first_daily_word = hour_count // 64 + 1
    return np.asarray(masks[:2, first_daily_word:].any(axis=(0, 1)))


def _shift_masks(masks: Masks, hour_count: int) -> Masks:
    """Return one load's `masks` of `hour_count` hours, with a last axis for _SHIFT_HOURS."""
    flags = np.unpackbits(np.ascontiguousarray(masks).view(np.uint8), axis=1)
    shifted = np.zeros((len(flags), len(_SHIFT_HOURS), flags.shape[1]), np.uint8)
    start, margin = 0, _SHIFT_HOURS.max()
    for lag in _LAG_HOURS:
        end = start + hour_count - lag
        padded = np.pad(flags[:, start:end], ((0, 0), (margin, margin)))
        windows = np.lib.stride_tricks.sliding_window_view(padded, end - start, axis=1)
        shifted[:, :, start:end] = windows[:, margin + _SHIFT_HOURS]
        start = end
    return np.packbits(shifted, axis=2).view(np.uint64).swapaxes(1, 2)


def _has_shifted_copy(shifted: Masks, masks: Masks) -> bool:
    """Return whether a load of `masks` often changes with one of `shifted`, and hardly against."""
    shifts, loads = np.ogrid[: shifted.shape[2], : masks.shape[2]]
    opposite = equal = np.zeros(1, np.uint16)
    # The first words, which have the most changes, eliminate nearly all pairs.
    for word in np.argsort(np.bitwise_count(~(shifted[0, :, 0] | shifted[1, :, 0]))):
        (rise, fall), (rises, falls) = shifted[:2, word, shifts], masks[:2, word, loads]
        opposite = opposite + np.bitwise_count(rises & fall | falls & rise)
        equal = equal + np.bitwise_count(rises & rise | falls & fall)
        max_counts = _MAX_CORRECTED_COUNT + _MAX_SHIFTED_MISMATCH_FRACTION * (opposite + equal)
        kept = np.nonzero(np.minimum(opposite, equal) <= max_counts)
        shifts, loads, opposite, equal = (
            each[kept] for each in np.broadcast_arrays(shifts, loads, opposite, equal)
        )
        if not len(loads):
            return False
    common_counts, change_counts = _count_common_changes(shifted[:, :, shifts], masks[:, :, loads])
    # Rounding removes changes, but adds none.
    is_copy = np.maximum(opposite, equal) >= (1 - _MAX_SHIFTED_MISMATCH_FRACTION) * change_counts
    return bool((is_copy & _is_comparable(common_counts, change_counts)).any())


class DirectionIndex:
    """Compares loads by index. `read_days(index, start)` returns a chunk, with a row per day."""

    def __init__(
        self,
        starts_by_index: Sequence[Sequence[int]],
        read_days: Callable[[int, int], Values],
    ) -> None:
        self._starts_by_index = starts_by_index
        self._read_days = read_days
        self._active_period_by_index: dict[int, tuple[float, float]] = {}
        self._masks_by_start: dict[int, Masks] = {}
        self._change_rate_by_index: dict[int, float] = {}
        self._summaries_by_start: dict[int, Values] = {}

    def find_indistinct_load(
        self, index: int, others: NDArray[np.intp], is_sparse: NDArray[np.bool_]
    ) -> int | None:
        """Return one of the loads `others` that the readings do not tell from load `index`."""
        counts = np.zeros((7, len(others)), np.int64)
        for start in self._starts_by_index[index]:
            if not len(others):
                return None
            masks = self._read_masks(start)
            words = np.flatnonzero(masks[2, :, index])
            own_rises, own_falls, own_present, own_active = masks[:, words, index, None]
            opposite, equal = np.zeros((2, masks.shape[2]), np.uint16)
            # One step into an idle run changes a whole day, so it is left out of these counts.
            for word, rise, fall in zip(
                words, own_rises & own_active, own_falls & own_active, strict=True
            ):
                rises, falls = masks[:2, word] & masks[3, word]
                opposite += np.bitwise_count(rises & fall | falls & rise)
                equal += np.bitwise_count(rises & rise | falls & fall)
            is_undecided = np.minimum(opposite, equal)[others] < _CONCLUSIVE_OPPOSITE_COUNT
            others, counts = others[is_undecided], counts[:, is_undecided]
            rises, falls, present = masks[:3, words[:, None], others]
            counts += np.array(
                [
                    opposite[others],
                    equal[others],
                    _count_bits(rises & own_falls | falls & own_rises),
                    _count_bits(rises & own_rises | falls & own_falls),
                    _count_bits((own_rises | own_falls) & present),
                    _count_bits((rises | falls) & own_present),
                    _count_bits(present & own_present),
                ]
            )
        # A negative factor exchanges the opposite and the equal changes.
        counts[:2].sort(axis=0)
        is_undecided = counts[0] <= np.maximum(
            _MAX_CORRECTED_COUNT, _MIN_OPPOSITE_FRACTION * (counts[0] + counts[1])
        )
        for other, row in zip(others[is_undecided], counts.T[is_undecided], strict=True):
            opposite_count, equal_count, own_count, other_count, common_count = row[2:]
            if common_count == 0:
                # Only the days of such loads can be compared.
                if is_sparse[index] or is_sparse[other] or self._has_constant_load(index, other):
                    continue
                return int(other)
            change_count = max(own_count, other_count) - _MAX_CORRECTED_COUNT
            if max(opposite_count, equal_count) >= _MIN_RETAINED_FRACTION * change_count:
                return int(other)
            # A constant or switched load differs from a varying one, unless it is unusually idle.
            for each, count in ((index, own_count), (other, other_count)):
                if 2 * count + _MAX_CORRECTED_COUNT < common_count * self._read_change_rate(each):
                    return int(other)
        return None

    def has_altered_copy(self, index: int, others: NDArray[np.intp]) -> bool:
        """Return whether load `index` is one of the loads `others`, shifted in time or in pulses.

        `find_indistinct_load` misses those. Each pair is compared in one chunk: the first in
        which both loads change often.
        """
        for start in self._starts_by_index[index]:
            if not len(others):
                break
            masks = self._read_masks(start)[:3]
            own, masks = masks[:, :, index], masks[:, :, others]
            common_counts, change_counts = _count_common_changes(own[:, :, None], masks)
            is_compared = _is_comparable(common_counts, change_counts)
            is_compared &= common_counts >= _MIN_COMMON_COUNT
            if not is_compared.any():
                continue
            hours = self._read_hours(index, start)
            if _is_irregular(own, len(hours)) and _has_shifted_copy(
                _shift_masks(own, len(hours)),
                masks[:, :, is_compared & _is_irregular(masks, len(hours))],
            ):
                return True
            compared, others = others[is_compared], others[~is_compared]
            summaries = self._read_summaries(start)
            for other in compared[pulses.match_day_sums(summaries[index], summaries[compared])]:
                if pulses.is_pulse_copy(hours, self._read_hours(other, start)):
                    return True
        return False

    def read_active_period(self, index: int) -> tuple[float, float]:
        """Return the end of the load's leading constant run and the start of its trailing one.

        A name can report a constant before and after it has a meter. The times are in seconds,
        and infinite if there is no such run or the load hardly varies.
        """
        if index not in self._active_period_by_index:
            (first, has_leading_run), (last, has_trailing_run) = (
                self._find_active_hour(index, step) for step in (1, -1)
            )
            is_active = last - first >= 3600 * _MIN_ACTIVE_HOURS
            self._active_period_by_index[index] = (
                first if is_active and has_leading_run else -math.inf,
                last + 3600 if is_active and has_trailing_run else math.inf,
            )
        return self._active_period_by_index[index]

    def count_comparisons(self, index: int, max_count: int) -> int:
        """Return the number of comparisons of load `index`, up to `max_count`."""
        count = 0
        for start in self._starts_by_index[index]:
            count += int(_count_bits(self._read_masks(start)[2, :, index]))
            if count >= max_count:
                return max_count
        return count

    def _find_active_hour(self, index: int, step: int) -> tuple[float, bool]:
        """Return the time of the first active hour, and whether a constant run precedes it.

        With `step=-1` the search runs backward. The time is NaN for a constant load.
        """
        times, values = np.empty(0), np.empty(0)
        for start in sorted(self._starts_by_index[index])[::step]:
            hours = self._read_hours(index, start)
            present = np.flatnonzero(np.isfinite(hours))[::step]
            times = np.append(times, start + 3600 * present)
            values = np.append(values, hours[present])
            if len(changed := np.flatnonzero(values != values[:1])):
                return (times[changed[0]], True) if changed[0] > 1 else (times[0], False)
        return math.nan, False

    def _read_hours(self, index: int, start: int) -> NDArray[np.float32]:
        return _compute_hourly_means(self._read_days(index, start))[0]

    def _read_summaries(self, start: int) -> Values:
        if start not in self._summaries_by_start:
            indices = range(len(self._starts_by_index))
            summaries = [pulses.summarize_hours(self._read_hours(each, start)) for each in indices]
            self._summaries_by_start[start] = np.stack(summaries)
        return self._summaries_by_start[start]

    def _read_load_masks(self, index: int, start: int) -> Masks:
        return _compute_masks(self._read_days(index, start), start, self.read_active_period(index))

    def _read_masks(self, start: int) -> Masks:
        if start not in self._masks_by_start:
            indices = range(len(self._starts_by_index))
            masks = [self._read_load_masks(index, start) for index in indices]
            self._masks_by_start[start] = np.stack(masks, axis=2)
        return self._masks_by_start[start]

    def _has_constant_load(self, *indices: int) -> bool:
        """Return False if any load has a trimmed constant run, which could be the constant load."""
        is_untrimmed = all(self.read_active_period(i) == (-math.inf, math.inf) for i in indices)
        return is_untrimmed and not all(map(self._read_change_rate, indices))

    def _read_change_rate(self, index: int) -> float:
        """Return the fraction of all comparisons of load `index` that show a change."""
        if index not in self._change_rate_by_index:
            starts = self._starts_by_index[index]
            masks = np.hstack([self._read_load_masks(index, each) for each in starts])
            rise_count, fall_count, count, _ = _count_bits(masks.T).tolist()
            self._change_rate_by_index[index] = (rise_count + fall_count) / max(count, 1)
        return self._change_rate_by_index[index]
