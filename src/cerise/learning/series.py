"""Hourly series: the form in which training and forecasting receive history."""

from collections.abc import Sequence
from dataclasses import dataclass

import numpy as np

from cerise.learning.model import FloatArray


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

    def get_window(self, start_hour: int, end_hour: int) -> FloatArray:
        """Return the values of the hours in [start_hour, end_hour), NaN outside the series."""
        window = np.full(end_hour - start_hour, np.nan, np.float32)
        first, last = max(start_hour, self.start_hour), min(end_hour, self.end_hour)
        if first < last:
            source = self.values[first - self.start_hour : last - self.start_hour]
            window[first - start_hour : last - start_hour] = source
        return window


@dataclass(frozen=True)
class TrainingHistory:
    """One operator's data: exactly one meter series per site, and market prices per zone."""

    meters: Sequence[HourlySeries] = ()
    prices: Sequence[HourlySeries] = ()
