"""The planner's time axis: the outlook's intervals, then longer periods up to the last deadline."""

from collections.abc import Sequence
from dataclasses import dataclass

import numpy as np

from cerise.learning.history.series import Values
from cerise.learning.planning.program import Indexes
from cerise.learning.sites import Job

MAX_LATER_PERIOD_COUNT = 288
_PRICE_CLASS_COUNT = 8


@dataclass(frozen=True)
class Periods:
    """Period `i` is `durations[i]` of the intervals in [starts[i], ends[i]).

    It has the prices and the base load of the outlook's interval `sources[i]`.
    """

    starts: Indexes
    ends: Indexes
    durations: Values
    sources: Indexes

    def compute_power_limits(self, jobs: Sequence[Job]) -> Values:
        """Return the highest mean power of each (job, period)."""
        fields = [(job.release_index, job.deadline_index, job.max_power_kw) for job in jobs]
        releases, deadlines, limits_kw = np.reshape(fields, (-1, 3)).T[..., None]
        overlaps = np.minimum(deadlines, self.ends) - np.maximum(releases, self.starts)
        return np.asarray(limits_kw * np.maximum(overlaps, 0) / (self.ends - self.starts))


def create_periods(jobs: Sequence[Job], prices: Values) -> Periods:
    """Return one period for each of `prices`, followed by those that later deadlines need.

    The time after the outlook is cut at every release and deadline, which keeps the constraints
    exact for up to MAX_LATER_PERIOD_COUNT distinct times. Each part is expected to have cheap and
    expensive intervals in the outlook's proportions.
    """
    indexes = np.arange(len(prices))
    times = [time for job in jobs for time in (job.release_index, job.deadline_index)]
    if max(times, default=0) <= len(prices):
        return Periods(indexes, indexes + 1, np.ones(len(prices)), indexes)
    bounds = np.unique(np.maximum([0, *times], len(prices)))
    if len(bounds) > MAX_LATER_PERIOD_COUNT + 1:
        # Distant parts are merged. They are separated again as they come closer.
        count = MAX_LATER_PERIOD_COUNT // 2
        distant = np.linspace(count, len(bounds) - 1, count + 1).astype(np.int64)
        bounds = np.append(bounds[:count], bounds[distant])
    class_count = min(_PRICE_CLASS_COUNT, MAX_LATER_PERIOD_COUNT // (len(bounds) - 1))
    ranks = (2 * np.arange(class_count) + 1) * len(prices) // (2 * class_count)
    return Periods(
        np.append(indexes, bounds[:-1].repeat(class_count)),
        np.append(indexes + 1, bounds[1:].repeat(class_count)),
        np.append(np.ones(len(prices)), np.diff(bounds).repeat(class_count) / class_count),
        np.append(indexes, np.tile(np.argsort(prices, kind="stable")[ranks], len(bounds) - 1)),
    )
