"""Hourly series: the form in which training and forecasting receive history."""

from dataclasses import dataclass

import numpy as np
from numpy.lib.stride_tricks import sliding_window_view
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

    def select_hours(self, start_hour: int, end_hour: int) -> "HourlySeries":
        """Return a view of the part of the series within [start_hour, end_hour)."""
        first = max(start_hour, self.start_hour)
        stop = max(end_hour, first) - self.start_hour
        return HourlySeries(self.name, first, self.values[first - self.start_hour : stop])

    def get_window(self, start_hour: int, end_hour: int) -> FloatArray:
        """Return the values of the hours in [start_hour, end_hour), NaN outside the series."""
        values = np.full(end_hour - start_hour, np.nan, np.float32)
        part = self.select_hours(start_hour, end_hour)
        values[part.start_hour - start_hour :][: len(part.values)] = part.values
        return values

    def get_windows(self, start_hours: NDArray[np.int64], hour_count: int) -> FloatArray:
        """Return one row of `hour_count` values for each of `start_hours`."""
        if len(start_hours) == 0:
            return np.empty((0, hour_count), np.float32)
        first_hour = int(start_hours.min())
        values = self.get_window(first_hour, int(start_hours.max()) + hour_count)
        return sliding_window_view(values, hour_count)[start_hours - first_hour]


def convert_to_hourly(series: Series) -> HourlySeries:
    """Return the hourly means of `series`. Implausibly large values count as missing."""
    hourly = series.resample(3600)
    values = np.where(np.abs(hourly.values) < _MAX_MAGNITUDE, hourly.values, np.nan)
    return HourlySeries(series.name, hourly.first_start // 3600, values.astype(np.float32))
