"""A time series on a regular grid."""

import enum
import math
from collections.abc import Sequence
from dataclasses import dataclass, replace

import numpy as np
from numpy.typing import NDArray

MAX_NAME_LENGTH = 200
Values = NDArray[np.float64]
Timestamps = NDArray[np.int64]


class SeriesKind(enum.StrEnum):
    """What a series measures. Only loads and prices are stored."""

    LOAD = "load"
    PRICE = "price"
    OTHER = "other"  # For example export, reactive energy or regional demand.
    UNKNOWN = "unknown"  # The file states no unit, or not whether this is a site's load.


@dataclass(frozen=True, eq=False)
class Series:
    """`values[i]` covers `interval_seconds` from Unix time `first_start + i * interval_seconds`.

    NaN marks a missing value. `unit` is empty if the source states none. `region` names the
    alliance region of a site or a price, and is empty if none was assigned. `channel` is set,
    and ends the name after a space, if the series is one of several channels of a site.
    `required_channels` are the site's channels that have readings whenever this one has.
    `is_public` marks a published market price. `privacy_id` is the ID that its file states.
    """

    name: str
    kind: SeriesKind
    unit: str
    first_start: int
    interval_seconds: int
    values: Values
    region: str = ""
    channel: str = ""
    is_public: bool = False
    required_channels: tuple[str, ...] = ()
    privacy_id: str = ""

    @property
    def end(self) -> int:
        """The Unix time at which the last interval ends."""
        return self.first_start + len(self.values) * self.interval_seconds

    def count_values(self) -> int:
        """Return the number of values that are not missing."""
        return len(self.values) - int(np.count_nonzero(np.isnan(self.values)))

    def trim_missing(self) -> "Series":
        """Return the series without its leading and trailing missing values."""
        is_present = ~np.isnan(self.values)
        if not is_present.any():
            return replace(self, values=self.values[:0])
        first_index, trailing_count = int(is_present.argmax()), int(is_present[::-1].argmax())
        return replace(
            self,
            first_start=self.first_start + first_index * self.interval_seconds,
            values=self.values[first_index : len(self.values) - trailing_count],
        )

    def select_range(self, start: int, end: int) -> "Series":
        """Return a copy of the intervals that overlap [start, end), padded with NaN."""
        first_index = (start - self.first_start) // self.interval_seconds
        end_index = -((self.first_start - end) // self.interval_seconds)
        values = np.full(max(end_index - first_index, 0), np.nan)
        overlap = self.values[max(first_index, 0) : max(end_index, 0)]
        values[max(-first_index, 0) :][: len(overlap)] = overlap
        first_start = self.first_start + first_index * self.interval_seconds
        return replace(self, first_start=first_start, values=values)

    def resample(self, interval_seconds: int) -> "Series":
        """Return the series on the grid of multiples of `interval_seconds` in Unix time.

        The values must be rates (a power or a price, not an energy). They are repeated onto a
        finer grid and averaged onto a coarser one. A partly missing interval is missing.
        """
        step_seconds = math.gcd(self.interval_seconds, interval_seconds, self.first_start)
        if step_seconds == interval_seconds == self.interval_seconds:
            return self
        repeated = np.repeat(self.values, self.interval_seconds // step_seconds)
        padded = replace(self, interval_seconds=step_seconds, values=repeated).select_range(
            self.first_start - self.first_start % interval_seconds,
            self.end + -self.end % interval_seconds,
        )
        means = padded.values.reshape(-1, interval_seconds // step_seconds).mean(axis=1)
        return replace(padded, interval_seconds=interval_seconds, values=means)


def sum_channels(site_name: str, channels: Sequence[Series]) -> Series:
    """Return the total of a site's loads in kW. Each counts from its first to its last interval."""
    step_seconds = math.gcd(*(channel.interval_seconds for channel in channels))
    start = min(channel.first_start for channel in channels)
    end = max(channel.end for channel in channels)
    total = np.zeros((end - start) // step_seconds)
    is_covered = np.zeros(len(total), bool)
    for channel in channels:
        values = channel.resample(step_seconds).select_range(start, end).values
        extent = slice(
            (channel.first_start - start) // step_seconds, (channel.end - start) // step_seconds
        )
        total[extent] += values[extent]
        is_covered[extent] = True
    total[~is_covered] = np.nan
    return Series(site_name, SeriesKind.LOAD, "kW", start, step_seconds, total)
