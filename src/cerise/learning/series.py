"""Hourly series: the form in which training and forecasting receive history."""

from collections.abc import Sequence
from dataclasses import dataclass

import numpy as np
from numpy.typing import NDArray

from cerise.learning.history.series import Series
from cerise.learning.model.layout import FloatArray

# Keeps sums and squares of values finite in float32.
_MAX_MAGNITUDE = 1e12


@dataclass(frozen=True)
class HourlySeries:
    """Consecutive hourly means in any one unit. NaN marks a missing hour.

    `name` identifies the site or price zone and must not change between imports.
    `start_hour` is the start of `values[0]` in hours since the Unix epoch.
    """

    name: str
    start_hour: int
    values: FloatArray

    @property
    def end_hour(self) -> int:
        return self.start_hour + len(self.values)

    def get_values(self, hours: NDArray[np.int64]) -> FloatArray:
        """Return the values at `hours`, an array of any shape, with NaN outside the series."""
        indexes = hours - self.start_hour
        is_inside = (indexes >= 0) & (indexes < len(self.values))
        values = np.full(hours.shape, np.nan, np.float32)
        values[is_inside] = self.values[indexes[is_inside]]
        return values

    def get_window(self, start_hour: int, end_hour: int) -> FloatArray:
        """Return the values of the hours in [start_hour, end_hour), NaN outside the series."""
        return self.get_values(np.arange(start_hour, end_hour))


@dataclass(frozen=True)
class TrainingHistory:
    """One operator's data: exactly one meter series per site, and market prices per zone."""

    meters: Sequence[HourlySeries] = ()
    prices: Sequence[HourlySeries] = ()


def convert_to_hourly(series: Series) -> HourlySeries:
    """Return the hourly means of `series`. Implausibly large values count as missing."""
    hourly = series.resample(3600)
    values = np.where(np.abs(hourly.values) < _MAX_MAGNITUDE, hourly.values, np.nan)
    return HourlySeries(series.name, hourly.first_start // 3600, values.astype(np.float32))
