"""A site's plan in Unix seconds, and what a later plan continues of it."""

import itertools
from collections import defaultdict
from collections.abc import Iterable, Sequence
from dataclasses import dataclass

import numpy as np
from numpy.typing import NDArray

from cerise.learning.history.series import Values
from cerise.learning.planner import Plan
from cerise.learning.planning.flow import Flow
from cerise.learning.planning.runs import Segment
from cerise.site.job_list import ENERGY_TOLERANCE
from cerise.site.limits import compute_interval_limits
from cerise.site.settings import Job, SiteSettings
from cerise.site.state import Commitment

# A lower power is the solver's rounding.
_MIN_POWER_KW = 1e-9


@dataclass(frozen=True)
class Schedule:
    """A plan from `start`, whose first interval contains that time.

    `jobs` and `job_ids` have one item for each row of `plan`. `shortfalls` has the energy that each
    job lacks at its deadline.
    """

    start: int
    settings: SiteSettings
    plan: Plan
    jobs: list[Job]
    job_ids: list[int]
    shortfalls: list[tuple[Job, float]]
    import_limits: list[Segment]

    def compute_times(self) -> NDArray[np.int64]:
        """Return the bounds of the plan's periods. The first may be before `start`."""
        step = self.settings.interval_seconds
        offsets = np.round(step * self.plan.period_bounds).astype(np.int64)
        return self.start - self.start % step + offsets

    def list_commitments(self, end: float) -> list[Commitment]:
        """Return the periods of constant power that start before `end`."""
        plan, cap_kw = self.plan, self.settings.power_cap_kw
        job_powers_kw = plan.period_job_power_kw
        is_bank = self.settings.kind == "battery_bank"
        powers_kw = plan.power_kw if is_bank else job_powers_kw.sum(axis=0)
        times = self.compute_times().tolist()
        commitments = []
        for index, (first, last) in enumerate(itertools.pairwise(times)):
            if first >= end:
                break
            if last > self.start:
                column_kw = job_powers_kw[:, index]
                powers = {i: float(column_kw[i]) for i in np.flatnonzero(column_kw > _MIN_POWER_KW)}
                commitments.append(
                    Commitment(
                        max(first, self.start),
                        last,
                        min(max(float(powers_kw[index]), -cap_kw), cap_kw),
                        sum_by_name((self.jobs[i], kw) for i, kw in powers.items()),
                        {self.job_ids[i]: kw for i, kw in powers.items()},
                    )
                )
        return commitments

    def can_absorb_delay(self, start: int, delay_seconds: float) -> bool:
        """Return whether later intervals can make up for a late start of the one at `start`."""
        step, powers_kw = self.settings.interval_seconds, self.plan.period_job_power_kw
        times = self.compute_times()

        def compute_overlaps(first: float, end: float) -> Values:
            return np.asarray(np.diff(times.clip(first, max(first, end))))

        losses = powers_kw @ compute_overlaps(start, start + delay_seconds)
        count = len(self.plan.power_kw)
        limits_kw = compute_interval_limits(self.import_limits, int(times[0]), step, count)
        caps_kw = np.minimum(limits_kw, self.settings.power_cap_kw)
        free_kw = caps_kw[self.plan.period_bounds[:-1].astype(np.int64)] - powers_kw.sum(axis=0)
        for index in np.flatnonzero(losses > _MIN_POWER_KW):
            job = self.jobs[index]
            seconds = compute_overlaps(start + step, job.deadline.timestamp())
            spare_kw = np.minimum(job.max_power_kw - powers_kw[index], free_kw)
            spare_kw[powers_kw[index] + spare_kw < job.min_power_kw] = 0
            if spare_kw @ seconds < losses[index] or free_kw @ seconds < losses.sum():
                return False
        return True

    def list_shortfalls(self) -> list[tuple[Job, float]]:
        return [
            (job, kwh) for job, kwh in self.shortfalls if kwh > ENERGY_TOLERANCE * job.energy_kwh
        ]


def sum_by_name(amounts: Iterable[tuple[Job, float]]) -> dict[str, float]:
    """Return the total of the positive `amounts` for each job name."""
    totals: dict[str, float] = defaultdict(float)
    for job, amount in amounts:
        if amount > 0:
            totals[job.name] += amount
    return dict(totals)


def create_preferred_flow(
    settings: SiteSettings,
    start: int,
    decided: Sequence[Commitment],
    schedule: Schedule | None,
    job_ids: Sequence[int],
) -> Flow:
    """Return the powers from `start`: those of `schedule`, and of `decided` before it begins.

    The flow has one row for each of `job_ids`, or one for a bank.
    """
    step, is_bank = settings.interval_seconds, settings.kind == "battery_bank"
    planned_times = schedule.compute_times().clip(schedule.start) if schedule else np.empty(0, int)
    decided = [each for each in decided if schedule is None or each.start < schedule.start]
    decided_times = [time for each in decided for time in (each.start, each.end)]
    times = np.unique(np.append([start, *decided_times], planned_times).clip(start))
    power_kw = np.zeros((1 if is_bank else len(job_ids), len(times) - 1))
    for each in decided:
        powers_kw = [each.power_kw_by_job_id.get(job_id, 0.0) for job_id in job_ids]
        is_covered = (each.start <= times[:-1]) & (times[:-1] < each.end)
        power_kw[:, is_covered] = np.reshape([each.power_kw] if is_bank else powers_kw, (-1, 1))
    if schedule is not None:
        is_covered = (schedule.start <= times[:-1]) & (times[:-1] < planned_times[-1])
        columns = np.searchsorted(planned_times, times[:-1][is_covered], "right") - 1
        power_kw[:, is_covered] = schedule.plan.power_kw[columns] if is_bank else 0
        row_by_id = {job_id: row for row, job_id in enumerate(job_ids)}
        for job_id, row_kw in zip(schedule.job_ids, schedule.plan.period_job_power_kw, strict=True):
            if job_id in row_by_id:
                power_kw[row_by_id[job_id], is_covered] += row_kw[columns]
    return Flow((times - (start - start % step)) / step, power_kw, np.ones(len(power_kw)))
