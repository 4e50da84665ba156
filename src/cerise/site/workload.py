"""A site's jobs or battery: admission, planning and the accounting of decided intervals."""

import math
from collections.abc import Iterable, Sequence
from dataclasses import replace

import numpy as np

from cerise.errors import InputError
from cerise.learning import sites
from cerise.learning.model.layout import HORIZON_HOURS
from cerise.learning.planner import Plan, plan_site
from cerise.site.settings import Job, SiteSettings
from cerise.site.state import Commitment, Progress, SiteState

HORIZON_SECONDS = 3600 * HORIZON_HOURS
MAX_JOB_COUNT = 1000
# The solver's rounding can leave this share of a job's energy undelivered.
ENERGY_TOLERANCE = 1e-6


class Workload:
    """Changes the jobs and stored energy in `state`. `start` is the first undecided interval."""

    def __init__(self, settings: SiteSettings, state: SiteState) -> None:
        self._settings = settings
        self._state = state
        self._interval_hours = settings.interval_seconds / 3600

    @property
    def stored_kwh(self) -> float:
        """A battery bank's energy at the end of the last decided interval."""
        capacity_kwh, stored_kwh = self._settings.capacity_kwh, self._state.stored_kwh
        return capacity_kwh / 2 if stored_kwh is None else min(max(stored_kwh, 0), capacity_kwh)

    def replace_jobs(self, jobs: Sequence[Job], start: int) -> dict[str, str]:
        """Make `jobs` the workload, and return by name why a job was not admitted.

        A job is admitted only if every admitted job can still finish at home. A changed job
        that is not admitted keeps its earlier form.
        """
        if len({job.name for job in jobs}) < len(jobs) or len(jobs) > MAX_JOB_COUNT:
            raise InputError(f"jobs need distinct names, and at most {MAX_JOB_COUNT} are allowed")
        if jobs and self._settings.kind == "battery_bank":
            raise InputError("a battery_bank has no jobs; remove them")
        names = {job.name for job in jobs}
        for progress in self._state.jobs:
            # An expired job stays until `remove_expired_jobs` has reported it.
            progress.is_active &= progress.job.name in names or self._is_expired(progress, start)
        active_jobs = {progress.job for progress in self._state.jobs if progress.is_active}
        return self._admit_jobs([job for job in jobs if job not in active_jobs], start)

    def remove_expired_jobs(self, start: int) -> dict[str, float]:
        """Forget the jobs whose deadline is before the end of the interval at `start`.

        Returns the energy that unfinished ones lack, which only downtime causes.
        """
        missed_kwh = {
            progress.job.name: progress.job.energy_kwh - progress.delivered_kwh
            for progress in self._list_unfinished()
            if self._is_expired(progress, start)
        }
        self._state.jobs = [each for each in self._state.jobs if not self._is_expired(each, start)]
        return missed_kwh

    def create_plan(
        self,
        start: int,
        outlook: sites.Outlook,
        accepted: Sequence[sites.Shift],
        refused: Sequence[sites.Shift],
    ) -> Plan:
        """Return the cheapest plan, or the most urgent one if downtime has made a job late."""
        jobs = [self._convert_job(progress, start) for progress in self._list_unfinished()]
        site = self._settings.create_planner_site(jobs, self.stored_kwh)
        if not jobs and not isinstance(site, sites.BatteryBank):
            idle_kw = np.zeros(len(outlook.prices))
            return Plan(idle_kw, idle_kw, np.empty((0, len(idle_kw))))
        try:
            return plan_site(site, outlook, accepted, refused)
        except InputError:
            return self._create_urgent_plan(jobs, len(outlook.prices))

    def commit_interval(self, start: int, plan: Plan) -> Commitment:
        """Account for the first interval of `plan`, which must be the latest that was created."""
        settings, cap_kw = self._settings, self._settings.power_cap_kw
        power_kw = float(np.clip(plan.power_kw[0], -cap_kw, cap_kw))
        job_power_kw = {}
        for progress, row in zip(self._list_unfinished(), plan.job_power_kw, strict=True):
            if row[0] > 0:
                job_power_kw[progress.job.name] = float(row[0])
                progress.delivered_kwh += (
                    float(row[0]) * self._interval_hours * settings.job_efficiency
                )
        site = settings.create_planner_site([], self.stored_kwh)
        if isinstance(site, sites.BatteryBank):
            change_kwh = site.compute_stored_change(power_kw, self._interval_hours)
            self._state.stored_kwh = self.stored_kwh + change_kwh
        return Commitment(start, start + settings.interval_seconds, power_kw, job_power_kw)

    def _is_expired(self, progress: Progress, start: int) -> bool:
        return progress.job.deadline.timestamp() < start + self._settings.interval_seconds

    def _list_unfinished(self, records: Iterable[Progress] | None = None) -> list[Progress]:
        return [
            progress
            for progress in (self._state.jobs if records is None else records)
            if progress.is_active
            and progress.delivered_kwh < progress.job.energy_kwh * (1 - ENERGY_TOLERANCE)
        ]

    def _admit_jobs(self, jobs: Sequence[Job], start: int) -> dict[str, str]:
        """Admit `jobs` together, or else each half in order, which needs few solver calls."""
        if not jobs:
            return {}
        names = {job.name for job in jobs}
        records = {
            (each.job.name, each.job.deadline): Progress(
                each.job, each.delivered_kwh, each.is_active and each.job.name not in names
            )
            for each in self._state.jobs
        }
        for job in jobs:
            previous = records.get((job.name, job.deadline), Progress(job))
            records[job.name, job.deadline] = Progress(job, previous.delivered_kwh)
        planner_jobs = [
            self._convert_job(progress, start)
            for progress in self._list_unfinished(records.values())
            if progress.job.name in names or not self._is_expired(progress, start)
        ]
        zeros = np.zeros(HORIZON_SECONDS // self._settings.interval_seconds)
        try:
            if any(job.deadline.timestamp() > start + HORIZON_SECONDS for job in jobs):
                raise InputError(
                    f"the deadline is more than {HORIZON_HOURS} hours away; add it later"
                )
            plan_site(
                self._settings.create_planner_site(planner_jobs, 0.0),
                sites.Outlook(self._settings.interval_seconds, zeros, zeros),
            )
        except InputError as error:
            if len(jobs) == 1:
                return {jobs[0].name: str(error)}
            middle = len(jobs) // 2
            return self._admit_jobs(jobs[:middle], start) | self._admit_jobs(jobs[middle:], start)
        self._state.jobs = list(records.values())
        return {}

    def _convert_job(self, progress: Progress, start: int) -> sites.Job:
        """Return the remaining work, with its window shrunk to whole intervals."""
        job, interval_seconds = progress.job, self._settings.interval_seconds
        release_index = max(math.ceil((job.release.timestamp() - start) / interval_seconds), 0)
        deadline_index = math.floor((job.deadline.timestamp() - start) / interval_seconds)
        # Without slack, rounding could make a plan with no spare time infeasible one step later.
        slack_kwh = job.energy_kwh * ENERGY_TOLERANCE / 1000
        remaining_kwh = job.energy_kwh - progress.delivered_kwh - slack_kwh
        return sites.Job(
            remaining_kwh, job.max_power_kw, release_index, max(deadline_index, release_index)
        )

    def _create_urgent_plan(self, jobs: Sequence[sites.Job], interval_count: int) -> Plan:
        """Run as much as the cap allows, at home, the job with the least spare time first."""
        kwh_per_kw = self._interval_hours * self._settings.job_efficiency
        job_power_kw = np.zeros((len(jobs), interval_count))
        jobs = [replace(job, max_power_kw=max(job.max_power_kw, 1e-9)) for job in jobs]
        spare_counts = [
            job.deadline_index - job.energy_kwh / (kwh_per_kw * job.max_power_kw) for job in jobs
        ]
        for row in np.argsort(spare_counts):
            job = jobs[row]
            limits_kw = np.clip(
                self._settings.power_cap_kw - job_power_kw.sum(axis=0), 0, job.max_power_kw
            )
            limits_kw[: job.release_index] = limits_kw[job.deadline_index :] = 0
            cumulative_kw = np.minimum(limits_kw.cumsum(), job.energy_kwh / kwh_per_kw)
            job_power_kw[row] = np.diff(cumulative_kw, prepend=0)
        return Plan(job_power_kw.sum(axis=0), job_power_kw.sum(axis=0), job_power_kw)
