"""Schedules for jobs with a minimum power and run time. Times are whole seconds.

A *segment* has a constant power, and a *run* is a sequence of adjoining segments.
"""

import math
from collections.abc import Callable, Iterable, Sequence
from dataclasses import dataclass
from typing import NamedTuple

import numpy as np

from cerise.learning.history.series import Values
from cerise.learning.planning.program import Indexes

# A power or energy may miss its limit by this share through rounding.
ROUNDING_SHARE = 1e-9

# Returns the cost per hour of each period between the bounds, for (bounds, power_kw, used_kw).
CostRates = Callable[[Indexes, Values, Values], Values]


class Segment(NamedTuple):
    start: int
    end: int
    power_kw: float


@dataclass(frozen=True)
class Demand:
    """The rest of a job. One that has been running since `running_since` is on at `release`."""

    energy_kwh: float
    min_power_kw: float
    max_power_kw: float
    release: int
    deadline: int
    min_run_seconds: int = 0
    running_since: int | None = None

    @property
    def longest_seconds(self) -> int:
        """The time in which the minimum power delivers the energy."""
        return math.floor(3600 * self.energy_kwh / self.min_power_kw * (1 + ROUNDING_SHARE))

    def get_required_seconds(self, start: int) -> int:
        """Return how long a run from `start` must last. A job's end may cut it short."""
        is_continued = start == self.release and self.running_since is not None
        elapsed_seconds = start - (self.running_since or 0) if is_continued else 0
        return min(max(self.min_run_seconds - elapsed_seconds, 0), self.longest_seconds)

    @property
    def must_continue(self) -> bool:
        """Whether stopping at `release` would make this run, or the next, too short."""
        return self.running_since is not None and (
            self.get_required_seconds(self.release) > 0
            or self.longest_seconds < self.min_run_seconds
        )


def sum_energy_kwh(segments: Iterable[Segment]) -> float:
    return sum((end - start) * power_kw for start, end, power_kw in segments) / 3600


def is_complete(demand: Demand, segments: Iterable[Segment]) -> bool:
    return bool(sum_energy_kwh(segments) >= demand.energy_kwh * (1 - ROUNDING_SHARE))


def slice_segments(segments: Iterable[Segment], start: int, end: float) -> list[Segment]:
    """Return the parts of `segments` in [start, end)."""
    parts = (Segment(max(each[0], start), int(min(each[1], end)), each[2]) for each in segments)
    return [each for each in parts if each.start < each.end]


def create_segments(bounds: Indexes, power_kw: Values) -> list[Segment]:
    """Return the positive powers between `bounds`, with equal neighbors joined."""
    changes = np.flatnonzero(np.diff(power_kw, prepend=-1.0, append=-1.0))
    columns = bounds[changes[:-1]], bounds[changes[1:]], power_kw[changes[:-1]]
    rows = zip(*(column.tolist() for column in columns), strict=True)
    return [Segment(*row) for row in rows if row[2] > 0]


def list_runs(segments: Sequence[Segment]) -> list[tuple[int, int]]:
    """Return the start and end of each run of the ordered `segments`."""
    runs: list[tuple[int, int]] = []
    for start, end, _ in segments:
        is_continued = runs and runs[-1][1] == start
        runs.append((runs.pop()[0] if is_continued else start, end))
    return runs


def trim_segments(demand: Demand, segments: Sequence[Segment]) -> list[Segment]:
    """Remove the energy beyond that of `demand`, to within one second of the minimum power."""
    segments = _shorten_runs(demand, list(segments), keeps_run_time=True)
    excess_kwh = sum_energy_kwh(segments) - demand.energy_kwh
    lowest = [each._replace(power_kw=demand.min_power_kw) for each in segments]
    spare_kwh = sum_energy_kwh(segments) - sum_energy_kwh(lowest)
    if excess_kwh > ROUNDING_SHARE * demand.energy_kwh and spare_kwh > 0:
        share = max(1 - excess_kwh / spare_kwh, 0)
        segments = [
            low._replace(power_kw=low.power_kw + share * (each.power_kw - low.power_kw))
            for each, low in zip(segments, lowest, strict=True)
        ]
    return _shorten_runs(demand, segments, keeps_run_time=False)


def _shorten_runs(demand: Demand, segments: list[Segment], keeps_run_time: bool) -> list[Segment]:
    """Cut the excess energy from the ends of the runs, the last run first."""
    excess_kws = 3600 * (sum_energy_kwh(segments) - demand.energy_kwh * (1 - ROUNDING_SHARE / 2))
    for run_start, run_end in reversed(list_runs(segments)):
        earliest_end = run_start + keeps_run_time * demand.get_required_seconds(run_start)
        for index in reversed(range(len(segments))):
            start, end, power_kw = segments[index]
            if end == run_end and start < end:
                seconds = min(math.floor(excess_kws / power_kw), end - max(start, earliest_end))
                run_end -= max(seconds, 0)
                excess_kws -= (end - run_end) * power_kw
                segments[index] = Segment(start, run_end, power_kw)
    return [each for each in segments if each.start < each.end]


class Headroom:
    """The power that is still free under a cap, as a step function from the time 0."""

    def __init__(self, cap_kw: float, used: Iterable[Segment] = ()) -> None:
        self.cap_kw = cap_kw
        self.bounds: Indexes = np.zeros(1, np.int64)
        self._used_kw: Values = np.zeros(1)
        self.add_load(used)

    def add_load(self, segments: Iterable[Segment], sign: int = 1) -> None:
        segments = list(segments)
        times = np.array([time for each in segments for time in each[:2]], np.int64)
        bounds = np.union1d(self.bounds, times)
        self.bounds, self._used_kw = bounds, self.get_used_kw(bounds)
        for start, end, power_kw in segments:
            self._used_kw[bounds.searchsorted(start) : bounds.searchsorted(end)] += sign * power_kw

    def get_used_kw(self, times: Indexes) -> Values:
        return self._used_kw[self.bounds.searchsorted(times, "right") - 1]

    def get_free_kw(self, times: Indexes) -> Values:
        return np.maximum(self.cap_kw - self.get_used_kw(times), 0)

    def can_add(self, segments: Iterable[Segment]) -> bool:
        for start, end, power_kw in segments:
            times = self.bounds[(self.bounds > start) & (self.bounds < end)]
            free_kw = self.get_free_kw(np.append(times, start)).min()
            if power_kw > free_kw + ROUNDING_SHARE * self.cap_kw:
                return False
        return True


def find_cheapest_run(
    demand: Demand, headroom: Headroom, times: Indexes, compute_cost_rates: CostRates
) -> list[Segment]:
    """Return one run that completes `demand`, or else the one with the most energy.

    It starts at one of `times`, at the release, or where the headroom changes.
    """
    bounds = np.union1d(times, headroom.bounds).clip(demand.release, demand.deadline)
    bounds = np.union1d(bounds, [demand.release, demand.deadline])
    options = []
    if len(bounds) > 1:
        first_starts = [0] if demand.running_since is not None else []
        later_starts = range(len(first_starts), 0 if demand.must_continue else len(bounds) - 1)
        for starts in filter(len, (first_starts, later_starts)):
            indexes = np.array(starts)
            options.append(_find_run(demand, headroom, bounds, indexes, compute_cost_rates))
    return min(options, key=lambda each: each[0], default=(0, []))[1]


def _find_run(
    demand: Demand, headroom: Headroom, bounds: Indexes, starts: Indexes, compute_rates: CostRates
) -> tuple[tuple[float, float], list[Segment]]:
    """Return the missing energy and cost of the best run from one of `starts`, and that run."""
    required_seconds = demand.get_required_seconds(int(bounds[starts[0]]))
    # A higher power would finish the job before its minimum run time.
    top_kw = min(demand.max_power_kw, 3600 * demand.energy_kwh / max(required_seconds, 1))
    free_kw, min_kw = headroom.get_free_kw(bounds[:-1]), demand.min_power_kw
    is_usable = free_kw + ROUNDING_SHARE * headroom.cap_kw >= min_kw
    power_kw = np.maximum(np.minimum(free_kw, top_kw), min_kw) * is_usable
    hours = np.diff(bounds) / 3600
    rates = compute_rates(bounds, power_kw, headroom.get_used_kw(bounds[:-1]))
    energies_kwh, costs = (np.append(0, (each * hours).cumsum()) for each in (power_kw, rates))
    gaps = np.append(np.flatnonzero(~is_usable), len(hours))
    ends = gaps[gaps.searchsorted(starts)]
    gained_kwh = np.minimum(energies_kwh[ends] - energies_kwh[starts], demand.energy_kwh)
    gained_kwh[bounds[ends] - bounds[starts] < required_seconds] = 0
    missing_kwh = np.maximum(demand.energy_kwh * (1 - ROUNDING_SHARE) - gained_kwh, 0)
    run_costs = np.interp(energies_kwh[starts] + gained_kwh, energies_kwh, costs) - costs[starts]
    # At equal costs the run starts early.
    best = np.lexsort((starts, run_costs.round(9), missing_kwh))[0]
    first, end = starts[best], ends[best] if gained_kwh[best] else starts[best]
    segments = create_segments(bounds[first : end + 1], power_kw[first:end])
    return (missing_kwh[best], round(run_costs[best], 9)), trim_segments(demand, segments)
