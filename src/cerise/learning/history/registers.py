"""Recognizes a meter's running total, which as energy per interval would be a huge load."""

from dataclasses import replace

import numpy as np

from cerise.errors import InputError
from cerise.learning.history.series import Series, SeriesKind, Values
from cerise.learning.history.units import convert_to_rate, is_energy_unit

# Pairs of a number of rises, and the largest ratio of a typical rise to the level, at which values
# that never really fall are a register. A load can rise a few times in a row, but in larger steps.
_THRESHOLDS = ((20, np.inf), (5, 0.01), (2, 0.001))
# Rare falls of any size are wrong readings, unless the rises cross the same range many times.
_MIN_RISES_PER_OUTLIER = 10
_MAX_OUTLIER_RISE_RATIO = 0.01
_MAX_RANGE_CROSSING_COUNT = 3
# Corrections of estimated readings take back at most this part of the rises.
_MAX_CORRECTED_FRACTION = 0.1
# A load that its own register counts equals the register's rises. An idle register is far above.
_MIN_IDLE_LEVEL_RATIO = 4
_MIN_RISES_PER_RESET = 5
# Values in the shortest day, at the coarsest resolution.
_MIN_DAY_LENGTH = 23
# Values in a day of 60, 30 and 15 minutes each.
_DAY_LENGTHS = (24, 48, 96)


def is_cumulative(values: Values) -> bool:
    """Return whether `values` only rise, apart from pauses, corrections, dropouts and resets."""
    if _resets_periodically(values):
        return True
    readings, values = values, values[values > 0]
    steps = np.diff(values)
    rises, falls = steps[steps > 0], -steps[steps < 0]
    if len(rises) == 0:
        return False
    total_rise, ratio = rises.sum(), np.median(rises) / values.max()
    value_range = np.ptp(np.quantile(values[1:][steps > 0], [0.05, 0.95]))
    are_falls_rare = len(rises) > 300 * len(falls) or (
        len(rises) > _MIN_RISES_PER_OUTLIER * len(falls)
        and (ratio < _MAX_OUTLIER_RISE_RATIO or not _repeats_daily(readings))
        and np.median(rises) * len(rises) < _MAX_RANGE_CROSSING_COUNT * value_range
    )
    # A rollover or a new meter falls by more than a load could have risen before.
    is_reset = (falls > total_rise) | are_falls_rare
    if falls[~is_reset].sum() > _MAX_CORRECTED_FRACTION * total_rise:
        return False
    return any(len(rises) >= count and ratio < max_ratio for count, max_ratio in _THRESHOLDS)


def _repeats_daily(values: Values) -> bool:
    """Return whether `values` span two days or more, and each equals that of the previous day."""
    return any(
        len(values) >= 2 * length and np.allclose(values[length:], values[:-length])
        for length in _DAY_LENGTHS
    )


def _resets_periodically(values: Values) -> bool:
    """Return whether `values` rise, apart from dropouts and mostly daily resets."""
    indices = np.flatnonzero(~np.isnan(values))
    values = values[indices]
    steps = np.diff(values)
    rises, fall_indices = steps[steps > 0], np.flatnonzero(steps < 0)
    if not len(fall_indices) or len(rises) < max(_MIN_RISES_PER_RESET * len(fall_indices), 20):
        return False
    # A dropout or a correction is below both of its neighbors, which do not fall.
    is_outlier = np.pad((steps[:-1] < 0) & (values[:-2] <= values[2:]), 1)
    indices, values = indices[~is_outlier], values[~is_outlier]
    fall_indices = np.flatnonzero(np.diff(values) < 0)
    # A reset can be anywhere in a gap, and the register rises during the rest of it.
    before, after = indices[fall_indices], indices[fall_indices + 1]
    is_reset = values[fall_indices + 1] <= 2 * rises.max() * (after - before)
    is_reset[1:] &= after[1:] - before[:-1] > _MIN_DAY_LENGTH
    return len(is_reset) == 0 or bool(2 * is_reset.sum() > len(is_reset))


class RegisterDetector:
    """Refuses the loads of one file that are registers.

    A register that stands still looks like a constant load, unless another one rises beside it.
    """

    def __init__(self) -> None:
        self._idle_load: tuple[float, str] | None = None
        self._register_rates_kw: list[float] = []

    @property
    def has_idle_load(self) -> bool:
        return self._idle_load is not None

    def check_series(self, series: Series) -> None:
        """Raise InputError if `series` is a load that is cumulative by its own values."""
        if series.kind is SeriesKind.OTHER:
            self.add_other_series(series)
        elif is_energy_unit(series.unit):
            if is_cumulative(series.values):
                raise _describe_register(series.name, "hardly ever falls")
            if _is_idle(series):
                idle_load = _get_positive_kw(series)[0], series.name
                self._idle_load = max(self._idle_load or (0.0, ""), idle_load)

    def add_other_series(self, series: Series) -> None:
        """Record the typical rise of `series`, if it is a register."""
        if is_energy_unit(series.unit) and is_cumulative(series.values):
            steps = np.diff(_get_positive_kw(series))
            self._register_rates_kw.append(float(np.median(steps[steps > 0])))

    def check_idle_loads(self) -> None:
        """Raise InputError if a load never falls, and is far above every register's rises."""
        if self._idle_load is not None and self._register_rates_kw:
            level_kw, name = self._idle_load
            if level_kw > _MIN_IDLE_LEVEL_RATIO * max(self._register_rates_kw):
                raise _describe_register(name, "never falls, beside a register that rises")


def may_be_register(series: Series) -> bool:
    """Return whether `series` is energy that RegisterDetector can refuse."""
    return is_energy_unit(series.unit) and (is_cumulative(series.values) or _is_idle(series))


def _is_idle(series: Series) -> bool:
    values = _get_positive_kw(series)
    return len(values) > 1 and bool((np.diff(values) >= 0).all())


def _get_positive_kw(series: Series) -> Values:
    values = convert_to_rate(replace(series, kind=SeriesKind.LOAD)).values
    return values[values > 0]


def _describe_register(name: str, evidence: str) -> InputError:
    return InputError(
        f"series {name!r} {evidence}, so it looks like a cumulative meter register; export the "
        "energy per interval, or pass --allow-rising if it is that"
    )
