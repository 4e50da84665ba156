"""A site's jobs or battery: admission, planning and the accounting of decided intervals."""

import math
from collections import defaultdict
from collections.abc import Iterable, Sequence
from dataclasses import dataclass, replace
from datetime import datetime

import numpy as np

from cerise.errors import InputError
from cerise.learning import sites
from cerise.learning.model.dimensions import HORIZON_HOURS
from cerise.learning.planner import Plan, compute_feasible_shares, plan_site
from cerise.site.settings import Job, SiteSettings
from cerise.site.state import Commitment, Progress, SiteState

HORIZON_SECONDS = 3600 * HORIZON_HOURS
MAX_JOB_COUNT = 1000
# Bounds the solver calls of one admission, so that an overloaded site still decides in time.
_ADMISSION_PASS_COUNT = 4
# The solver's rounding can leave this share of a job's energy undelivered.
ENERGY_TOLERANCE = 1e-6
# Without slack, rounding could make a plan with no spare time infeasible one step later.
_SLACK = ENERGY_TOLERANCE / 1000


@dataclass(frozen=True)
class Schedule:
    """A plan, and the energy that each job of `plan.job_power_kw` will lack at its deadline."""

    plan: Plan
    jobs: list[Job]
    shortfalls_kwh: list[float]

    def list_shortfalls(self) -> list[tuple[Job, float]]:
        pairs = zip(self.jobs, self.shortfalls_kwh, strict=True)
        return [(job, kwh) for job, kwh in pairs if kwh > ENERGY_TOLERANCE * job.energy_kwh]


def sum_by_name(amounts: Iterable[tuple[Job, float]]) -> dict[str, float]:
    """Return the total of the positive `amounts` for each job name."""
    totals: dict[str, float] = defaultdict(float)
    for job, amount in amounts:
        if amount > 0:
            totals[job.name] += amount
    return dict(totals)


def _get_key(job: Job) -> tuple[str, datetime]:
    return job.name, job.deadline


def _compute_latest_start(job: Job) -> float:
    return job.deadline.timestamp() - 3600 * job.energy_kwh / max(job.max_power_kw, 1e-9)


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

        A job is admitted only if every admitted job can still finish at home. Any other job runs
        as far as they allow.
        """
        jobs = self.select_open_jobs(jobs, start)
        records = {_get_key(progress.job): progress for progress in self._state.jobs}
        listed_jobs = set(jobs)
        for progress in records.values():
            progress.is_admitted &= progress.is_active and progress.job in listed_jobs
            # An expired job stays until `remove_expired_jobs` has reported it.
            progress.is_active &= self._is_expired(progress, start)
        candidates = []
        for job in jobs:
            progress = records.setdefault(_get_key(job), Progress(job, is_admitted=False))
            progress.job = job
            progress.is_active |= not self._is_expired(progress, start)
            if progress.is_active and not progress.is_admitted:
                candidates.append(progress)
        self._state.jobs = list(records.values())
        return self._admit_jobs(candidates, start)

    def remove_expired_jobs(self, start: int) -> list[tuple[Job, float]]:
        """End the jobs whose deadline is before the end of the interval at `start`.

        Returns the energy that the unfinished ones lack.
        """
        shortfalls = [
            (progress.job, progress.job.energy_kwh - progress.delivered_kwh)
            for progress in self._list_unfinished()
            if self._is_expired(progress, start)
        ]
        self._state.jobs = [p for p in self._state.jobs if p.job.deadline.timestamp() > start]
        for progress in self._state.jobs:
            progress.is_active &= not self._is_expired(progress, start)
        return shortfalls

    def create_schedule(
        self,
        start: int,
        outlook: sites.Outlook,
        tariff: sites.Tariff,
        accepted: Sequence[sites.Shift] = (),
        refused: Sequence[sites.Shift] = (),
    ) -> Schedule:
        """Return the cheapest plan among those that deliver the most, to admitted jobs first."""
        records = sorted(self._list_unfinished(), key=lambda p: (not p.is_admitted, p.job.deadline))
        jobs = [self._convert_job(progress, start) for progress in records]
        shortfalls_kwh = [0.0] * len(jobs)

        def create_site() -> sites.Site:
            return replace(self._settings.create_planner_site(jobs, self.stored_kwh), tariff=tariff)

        site = create_site()
        try:
            plan = plan_site(site, outlook, accepted, refused)
        except InputError:
            if isinstance(site, sites.BatteryBank):
                raise
            for index, share in enumerate(compute_feasible_shares(site, outlook).tolist()):
                job = jobs[index]
                shortfalls_kwh[index] = job.energy_kwh * (1 - share)
                jobs[index] = replace(job, energy_kwh=job.energy_kwh * share * (1 - _SLACK))
            plan = plan_site(create_site(), outlook, accepted, refused)
        return Schedule(plan, [progress.job for progress in records], shortfalls_kwh)

    def commit_interval(self, start: int, schedule: Schedule) -> Commitment:
        """Account for the first interval of `schedule`."""
        settings, cap_kw = self._settings, self._settings.power_cap_kw
        power_kw = float(np.clip(schedule.plan.power_kw[0], -cap_kw, cap_kw))
        powers = list(zip(schedule.jobs, schedule.plan.job_power_kw[:, 0].tolist(), strict=True))
        records = {_get_key(progress.job): progress for progress in self._state.jobs}
        for job, job_kw in powers:
            delivered_kwh = job_kw * self._interval_hours * settings.job_efficiency
            records[_get_key(job)].delivered_kwh += delivered_kwh
        site = settings.create_planner_site([], self.stored_kwh)
        if isinstance(site, sites.BatteryBank):
            change_kwh = site.compute_stored_change(power_kw, self._interval_hours)
            self._state.stored_kwh = self.stored_kwh + change_kwh
        return Commitment(start, start + settings.interval_seconds, power_kw, sum_by_name(powers))

    def record_progress(self, name: str, delivered_kwh: float, now: float) -> None:
        """Correct the energy that the next job of `name` has received until Unix time `now`."""
        records = [each for each in self._state.jobs if each.is_active and each.job.name == name]
        if not records:
            raise InputError(f"no open job is named {name!r}")
        pending_kwh = sum(
            hours * each.job_power_kw.get(name, 0) for each, hours in self._list_pending(now)
        )
        progress = min(records, key=lambda each: each.job.deadline)
        progress.delivered_kwh = delivered_kwh + pending_kwh * self._settings.job_efficiency
        # A job that is behind may no longer fit beside the others.
        progress.is_admitted = False

    def record_stored_energy(self, stored_kwh: float, now: float) -> None:
        """Correct the energy that a battery bank holds at Unix time `now`."""
        site = self._settings.create_planner_site([], stored_kwh)
        if not isinstance(site, sites.BatteryBank):
            raise InputError(f"a {self._settings.kind} stores no energy")
        self._state.stored_kwh = stored_kwh + sum(
            site.compute_stored_change(each.power_kw, hours)
            for each, hours in self._list_pending(now)
        )

    def _list_pending(self, now: float) -> list[tuple[Commitment, float]]:
        """Return the decided intervals with the hours of each that are still to run."""
        commitments = (each for each in self._state.commitments if each.end > now)
        return [(each, (each.end - max(each.start, now)) / 3600) for each in commitments]

    def select_open_jobs(self, jobs: Sequence[Job], start: int) -> list[Job]:
        """Drop the jobs that were due by the last decision, and the least urgent of too many."""
        if jobs and self._settings.kind == "battery_bank":
            raise InputError("a battery_bank has no jobs; remove them")
        commitments = self._state.commitments
        since = commitments[-1].start if commitments else start - self._settings.interval_seconds
        jobs = [job for job in jobs if job.deadline.timestamp() > since]
        if len(set(map(_get_key, jobs))) < len(jobs):
            raise InputError("jobs with the same deadline need distinct names")
        later_jobs = [job for job in jobs if job.deadline.timestamp() > start + HORIZON_SECONDS]
        free_count = MAX_JOB_COUNT - (len(jobs) - len(later_jobs))
        if free_count < 0:
            raise InputError(f"at most {MAX_JOB_COUNT} jobs may be due in {HORIZON_HOURS} hours")
        deferred_jobs = set(sorted(later_jobs, key=_compute_latest_start)[free_count:])
        return [job for job in jobs if job not in deferred_jobs]

    def _is_expired(self, progress: Progress, start: int) -> bool:
        return progress.job.deadline.timestamp() < start + self._settings.interval_seconds

    def _list_unfinished(self) -> list[Progress]:
        return [
            progress
            for progress in self._state.jobs
            if progress.is_active
            and progress.delivered_kwh < progress.job.energy_kwh * (1 - ENERGY_TOLERANCE)
        ]

    def _admit_jobs(self, candidates: Sequence[Progress], start: int) -> dict[str, str]:
        """Admit, in order, the `candidates` that fit. Returns why the others do not."""
        zeros = np.zeros(HORIZON_SECONDS // self._settings.interval_seconds)
        outlook = sites.Outlook(self._settings.interval_seconds, zeros, zeros)
        unfinished = {each.job: each for each in self._list_unfinished()}
        reasons, pending = {}, []
        for progress in candidates:
            if progress.job not in unfinished:
                continue
            try:
                plan_site(self._create_home_site([progress], start), outlook)
                pending.append(progress)
            except InputError as error:
                reasons[progress.job.name] = str(error)
        for pass_index in range(_ADMISSION_PASS_COUNT):
            # Each pass leaves out one more job that does not fit, which frees its capacity.
            if not (tried := pending[pass_index:]):
                break
            admitted = [each for each in unfinished.values() if each.is_admitted]
            shares = compute_feasible_shares(
                self._create_home_site(admitted + tried, start), outlook
            )
            for progress, share in zip(tried, shares[len(admitted) :].tolist(), strict=True):
                progress.is_admitted = share >= 1 - _SLACK
            pending = [each for each in pending if not each.is_admitted]
        reason = (
            f"the jobs cannot all meet their deadlines within "
            f"power_cap_kw={self._settings.power_cap_kw:g}; extend a deadline or raise the cap"
        )
        return reasons | {progress.job.name: reason for progress in pending}

    def _create_home_site(self, records: Sequence[Progress], start: int) -> sites.ChargingDepot:
        """Return the constraints of running `records` at home, which a depot's can express."""
        jobs, settings = [self._convert_job(each, start) for each in records], self._settings
        return sites.ChargingDepot(
            jobs, settings.power_cap_kw, sites.Tariff(), settings.job_efficiency
        )

    def _convert_job(self, progress: Progress, start: int) -> sites.Job:
        """Return the remaining work, with its window shrunk to whole intervals."""
        job, interval_seconds = progress.job, self._settings.interval_seconds
        release_index = max(math.ceil((job.release.timestamp() - start) / interval_seconds), 0)
        deadline_index = math.floor((job.deadline.timestamp() - start) / interval_seconds)
        remaining_kwh = job.energy_kwh * (1 - _SLACK) - progress.delivered_kwh
        return sites.Job(
            remaining_kwh, job.max_power_kw, release_index, max(deadline_index, release_index)
        )
