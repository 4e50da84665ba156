"""Which jobs a site accepts, and which of those it plans. Times are Unix seconds.

Only additions are validated. A list that the site has accepted stays valid as time passes or its
settings change, and so does each part of it.
"""

import bisect
from collections import Counter
from collections.abc import Sequence

from cerise.errors import InputError
from cerise.learning.model.dimensions import HORIZON_HOURS
from cerise.learning.sites import MAX_VALUE
from cerise.site.settings import Job, SiteSettings
from cerise.site.state import SiteState

HORIZON_SECONDS = 3600 * HORIZON_HOURS
MAX_JOB_COUNT = 1000
# The solver's rounding can leave this share of a job's energy undelivered.
ENERGY_TOLERANCE = 1e-6


def _compute_latest_start(job: Job) -> float:
    return job.deadline.timestamp() - 3600 * job.energy_kwh / max(job.max_power_kw, 1e-9)


def is_urgent(job: Job, start: int) -> bool:
    """Return whether `job` must run within the horizon from `start` to meet its deadline."""
    return _compute_latest_start(job) <= start + HORIZON_SECONDS


class JobList:
    """Reads the admissions in `state`, and does not change it."""

    def __init__(self, settings: SiteSettings, state: SiteState) -> None:
        self._settings = settings
        self._state = state
        # The jobs of the last list, and those of it that are open but not planned.
        self.accepted_jobs = {each.job for each in state.jobs if each.is_active}
        self.deferred_jobs: list[Job] = []

    def replace_settings(self, settings: SiteSettings) -> None:
        self._settings = settings

    def check_additions(self, jobs: Sequence[Job], start: int) -> None:
        """Raise InputError if a job outside `accepted_jobs` is invalid, or makes `jobs` invalid."""
        for job in jobs:
            if job not in self.accepted_jobs:
                self._check_job(job)
        jobs = self._drop_past_jobs(jobs, start)
        added = [job for job in jobs if job not in self.accepted_jobs]
        counts = Counter((job.name, job.deadline) for job in jobs)
        if any(counts[job.name, job.deadline] > 1 for job in added):
            raise InputError("jobs with the same deadline need distinct names")
        deadlines, added_deadlines = (
            sorted(job.deadline.timestamp() for job in each) for each in (jobs, added)
        )
        for first, last in zip(deadlines, deadlines[MAX_JOB_COUNT:], strict=False):
            index = bisect.bisect_left(added_deadlines, first)
            has_addition = index < len(added) and added_deadlines[index] <= last
            if has_addition and last - first < HORIZON_SECONDS:
                raise InputError(
                    f"at most {MAX_JOB_COUNT} jobs may be due in any {HORIZON_HOURS} hours"
                )

    def select_open_jobs(self, jobs: Sequence[Job], start: int) -> list[Job]:
        """Accept `jobs`, and return those to plan. Of too many, the least urgent are deferred.

        An admitted job is never deferred. The urgent jobs have MAX_JOB_COUNT further entries.
        """
        self.accepted_jobs = set(jobs)
        by_identity = {(job.name, job.deadline): job for job in self._drop_past_jobs(jobs, start)}
        plannable = list(filter(self._is_plannable, by_identity.values()))
        admitted = [each.job for each in self._state.jobs if each.is_active and each.is_admitted]
        by_deadline = {(job.name, job.deadline): job for job in plannable}
        by_release = {(job.name, job.release): job for job in plannable}
        selected = {
            job
            for each in admitted
            if (
                job := by_deadline.get((each.name, each.deadline))
                or by_release.get((each.name, each.release))
            )
        }
        for job in sorted(plannable, key=_compute_latest_start):
            if len(selected) < MAX_JOB_COUNT * (1 + is_urgent(job, start)):
                selected.add(job)
        self.deferred_jobs = [job for job in by_identity.values() if job not in selected]
        return [job for job in plannable if job in selected]

    def _drop_past_jobs(self, jobs: Sequence[Job], start: int) -> list[Job]:
        """Return the jobs that were not yet due at the last decision."""
        since = min(self._state.decided_until or start, start) - self._settings.interval_seconds
        return [job for job in jobs if job.deadline.timestamp() > since]

    def _is_plannable(self, job: Job) -> bool:
        is_in_range = job.energy_kwh / self._settings.job_efficiency <= MAX_VALUE
        return is_in_range and self._settings.kind != "battery_bank"

    def _check_job(self, job: Job) -> None:
        efficiency = self._settings.job_efficiency
        if self._settings.kind == "battery_bank":
            raise InputError("a battery_bank has no jobs; remove them")
        if not self._is_plannable(job):
            raise InputError(
                f"job {job.name!r}: energy_kwh={job.energy_kwh:g} must be at most "
                f"{MAX_VALUE * efficiency:g} at efficiency={efficiency:g}"
            )
        least_kwh = job.min_power_kw * job.min_run_minutes / 60 * efficiency
        if 0 < job.energy_kwh < least_kwh * (1 - ENERGY_TOLERANCE):
            raise InputError(
                f"job {job.name!r}: energy_kwh={job.energy_kwh:g} is below the {least_kwh:g} "
                "of one run of min_run_minutes at min_power_kw; lower one of those"
            )
