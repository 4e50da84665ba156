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
# The inverse of a share is a coefficient of the program. One second of an hour exceeds this one.
_MIN_WINDOW_SHARE = 1e-4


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
    # Whether a later period contains a release or deadline, so that its limits are only means.
    is_merged: bool = False

    @property
    def outlook_period_count(self) -> int:
        return len(self.outlook_bounds) - 1

    def compute_power_limits(self, jobs: Sequence[Job]) -> Values:
        """Return the highest mean power of each (job, period)."""
        limits_kw = np.reshape([job.max_power_kw for job in jobs], (-1, 1))
        return np.asarray(limits_kw * self._compute_window_shares(jobs))

    def compute_peak_factors(self, jobs: Sequence[Job]) -> Values:
        """Return for each (job, period) the ratio of its power inside its window to its mean."""
        shares = self._compute_window_shares(jobs)
        shares[:, self.outlook_period_count :] = 1
        return 1 / np.where(shares > 0, shares, 1)

    def split_at_windows(self, jobs: Sequence[Job], power_kw: Values) -> tuple["Periods", Values]:
        """Split the outlook's periods so that the means `power_kw` run inside the jobs' windows.

        Returns the new periods, and the constant power of each (job, period).
        """
        count, windows = self.outlook_period_count, list_windows(jobs)
        peaks_kw = (power_kw * self.compute_peak_factors(jobs))[:, :count]
        indexes = np.searchsorted(self.outlook_bounds, windows, "right") - 1
        is_used = np.take_along_axis(peaks_kw, indexes.clip(0, count - 1), axis=1) > 0
        bounds = np.union1d(self.outlook_bounds, windows[is_used].clip(0, self.outlook_bounds[-1]))
        periods = create_outlook_periods(bounds)
        parent_indexes = np.searchsorted(self.outlook_bounds, periods.starts, "right") - 1
        is_inside = (windows[:, :1] <= periods.starts) & (periods.ends <= windows[:, 1:])
        return periods, peaks_kw[:, parent_indexes] * is_inside

    def reduce_by_interval(self, operation: np.ufunc, values: Values) -> Values:
        """Reduce the last axis of `values` from the outlook's periods to its intervals."""
        first_indexes = np.flatnonzero(self.outlook_bounds[:-1] % 1 == 0)
        return np.asarray(operation.reduceat(values, first_indexes, axis=-1))

    def _compute_window_shares(self, jobs: Sequence[Job]) -> Values:
        """Return for each (job, period) the share of the period that is in the job's window."""
        releases, deadlines = list_windows(jobs).T[..., None]
        overlaps = np.minimum(deadlines, self.ends) - np.maximum(releases, self.starts)
        shares: Values = np.maximum(overlaps, 0) / (self.ends - self.starts)
        outlook_shares = shares[:, : self.outlook_period_count]
        outlook_shares[outlook_shares < _MIN_WINDOW_SHARE] = 0
        return shares


def list_windows(jobs: Sequence[Job]) -> Values:
    """Return each job's release and deadline index."""
    return np.reshape([(job.release_index, job.deadline_index) for job in jobs], (-1, 2))


def create_outlook_periods(bounds: Values) -> Periods:
    """Return the periods between `bounds`, which include every interval's."""
    starts, ends = bounds[:-1], bounds[1:]
    return Periods(starts, ends, ends - starts, starts.astype(np.int64), bounds)


def create_periods(jobs: Sequence[Job], prices: Values, billing_end: float = 0) -> Periods:
    """Return the periods of the intervals of `prices`, followed by those that later deadlines need.

    The time after the outlook is cut at every release and deadline, which keeps the constraints
    exact for up to MAX_LATER_PERIOD_COUNT distinct times, and at the index `billing_end`. Each part
    is expected to have cheap and expensive intervals in the outlook's proportions.
    """
    windows = list_windows(jobs)
    outlook_bounds = np.union1d(np.arange(len(prices) + 1.0), _select_splits(windows, len(prices)))
    outlook = create_outlook_periods(outlook_bounds)
    if windows.max(initial=0) <= len(prices):
        return outlook
    bounds = np.unique(np.append([0, billing_end], windows).clip(len(prices), windows.max()))
    if is_merged := len(bounds) > MAX_LATER_PERIOD_COUNT + 1:
        # Distant parts are merged. They are separated again as they come closer.
        count = MAX_LATER_PERIOD_COUNT // 2
        distant = np.linspace(count, len(bounds) - 1, count + 1).astype(np.int64)
        bounds = np.append(bounds[:count], bounds[distant])
    class_count = min(_PRICE_CLASS_COUNT, MAX_LATER_PERIOD_COUNT // (len(bounds) - 1))
    ranks = (2 * np.arange(class_count) + 1) * len(prices) // (2 * class_count)
    return Periods(
        np.append(outlook.starts, bounds[:-1].repeat(class_count)),
        np.append(outlook.ends, bounds[1:].repeat(class_count)),
        np.append(outlook.durations, np.diff(bounds).repeat(class_count) / class_count),
        np.append(
            outlook.sources, np.tile(np.argsort(prices, kind="stable")[ranks], len(bounds) - 1)
        ),
        outlook_bounds,
        is_merged,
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
