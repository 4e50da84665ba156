"""The planner's time axis: the outlook's intervals, then longer periods up to the last deadline."""

from collections.abc import Sequence
from dataclasses import dataclass

import numpy as np

from cerise.learning.history.series import Values
from cerise.learning.planning.program import Indexes
from cerise.learning.sites import Job

MAX_LATER_PERIOD_COUNT = 288
# Splitting an interval adds a variable for each job that spans the split. This bounds their total.
MAX_SPLIT_VARIABLE_COUNT = 30_000
_PRICE_CLASS_COUNT = 8


@dataclass(frozen=True)
class Periods:
    """Period `i` is `durations[i]` of the intervals in [starts[i], ends[i]).

    It has the prices and the base load of the outlook's interval `sources[i]`. The first periods
    partition the outlook at `outlook_bounds`.
    """

    starts: Values
    ends: Values
    durations: Values
    sources: Indexes
    outlook_bounds: Values

    @property
    def outlook_period_count(self) -> int:
        return len(self.outlook_bounds) - 1

    def compute_power_limits(self, jobs: Sequence[Job]) -> Values:
        """Return the highest mean power of each (job, period)."""
        fields = [(job.release_index, job.deadline_index, job.max_power_kw) for job in jobs]
        releases, deadlines, limits_kw = np.reshape(fields, (-1, 3)).T[..., None]
        overlaps = np.minimum(deadlines, self.ends) - np.maximum(releases, self.starts)
        shares = np.maximum(overlaps, 0) / (self.ends - self.starts)
        # Power is constant within a period of the outlook, so a job must span all of it.
        shares[:, : self.outlook_period_count] //= 1
        return np.asarray(limits_kw * shares)

    def reduce_by_interval(self, operation: np.ufunc, values: Values) -> Values:
        """Reduce the last axis of `values` from the outlook's periods to its intervals."""
        first_indexes = np.flatnonzero(self.outlook_bounds[:-1] % 1 == 0)
        return np.asarray(operation.reduceat(values, first_indexes, axis=-1))


def create_periods(jobs: Sequence[Job], prices: Values) -> Periods:
    """Return the periods of the intervals of `prices`, followed by those that later deadlines need.

    The time after the outlook is cut at every release and deadline, which keeps the constraints
    exact for up to MAX_LATER_PERIOD_COUNT distinct times. Each part is expected to have cheap and
    expensive intervals in the outlook's proportions.
    """
    windows = np.reshape([(job.release_index, job.deadline_index) for job in jobs], (-1, 2))
    outlook_bounds = np.union1d(np.arange(len(prices) + 1.0), _select_splits(windows, len(prices)))
    starts, ends = outlook_bounds[:-1], outlook_bounds[1:]
    sources = starts.astype(np.int64)
    if windows.max(initial=0) <= len(prices):
        return Periods(starts, ends, ends - starts, sources, outlook_bounds)
    bounds = np.unique(np.maximum(np.append(0, windows), len(prices)))
    if len(bounds) > MAX_LATER_PERIOD_COUNT + 1:
        # Distant parts are merged. They are separated again as they come closer.
        count = MAX_LATER_PERIOD_COUNT // 2
        distant = np.linspace(count, len(bounds) - 1, count + 1).astype(np.int64)
        bounds = np.append(bounds[:count], bounds[distant])
    class_count = min(_PRICE_CLASS_COUNT, MAX_LATER_PERIOD_COUNT // (len(bounds) - 1))
    ranks = (2 * np.arange(class_count) + 1) * len(prices) // (2 * class_count)
    return Periods(
        np.append(starts, bounds[:-1].repeat(class_count)),
        np.append(ends, bounds[1:].repeat(class_count)),
        np.append(ends - starts, np.diff(bounds).repeat(class_count) / class_count),
        np.append(sources, np.tile(np.argsort(prices, kind="stable")[ranks], len(bounds) - 1)),
        outlook_bounds,
    )


def _select_splits(windows: Values, interval_count: int) -> Values:
    """Return the releases and deadlines inside the outlook's intervals, within the variable limit.

    The earliest one comes first, because a plan may start there, and then those of the shortest
    windows, which lose the largest share without them.
    """
    times = windows[np.argsort(windows[:, 1] - windows[:, 0], kind="stable")].ravel()
    times = times[(times % 1 > 0) & (times < interval_count)]
    if not len(times):
        return times
    times = np.array(list(dict.fromkeys([times.min(), *times])))
    job_counts = ((windows[:, :1] < times) & (times < windows[:, 1:])).sum(axis=0)
    return np.asarray(times[job_counts.cumsum() <= MAX_SPLIT_VARIABLE_COUNT])
