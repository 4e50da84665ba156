"""A site's jobs or battery: admission and planning. Times are Unix seconds."""

import contextlib
import copy
import functools
import itertools
import math
from collections import defaultdict
from collections.abc import AsyncGenerator, Callable, Collection, Iterable, Sequence
from dataclasses import dataclass, replace
from typing import TypeVar

import numpy as np

from cerise.errors import InputError
from cerise.learning import sites
from cerise.learning.history.series import Values
from cerise.learning.planner import (
    Plan,
    compute_feasible_shares,
    compute_home_flow,
    compute_region_costs,
    plan_site,
    scale_jobs,
)
from cerise.learning.planning.costs import PeriodCosts
from cerise.learning.planning.solver import format_overload_message
from cerise.site.accounts import Accounts
from cerise.site.job_identity import match_jobs
from cerise.site.job_list import ENERGY_TOLERANCE, HORIZON_SECONDS, JobList, is_urgent
from cerise.site.limits import (
    apply_bank_limits,
    find_lowest_limit,
    narrow_bank_bounds,
    store_limits,
)
from cerise.site.placement import compute_movable_kw
from cerise.site.run_planner import RunPlanner
from cerise.site.settings import Job, Limit, SiteSettings
from cerise.site.solver_thread import (
    SolverResults,
    encode_solver_inputs,
    is_slow_to_solve,
    run_in_solver_thread,
)
from cerise.site.state import Commitment, Progress, SiteState

# Without slack, rounding could make a plan with no spare time infeasible one step later.
_SLACK = ENERGY_TOLERANCE / 1000
# A lower power is the solver's rounding.
_MIN_POWER_KW = 1e-9
# If the state has changed during each of these solves, the next one blocks the event loop.
_MAX_PRECOMPUTATION_COUNT = 3

_Result = TypeVar("_Result")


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

    def list_commitments(self, end: float) -> list[Commitment]:
        """Return the periods of constant power that start before `end`."""
        plan, step, cap_kw = self.plan, self.settings.interval_seconds, self.settings.power_cap_kw
        bounds, job_powers_kw = plan.period_bounds, plan.period_job_power_kw
        is_bank = self.settings.kind == "battery_bank"
        powers_kw = plan.power_kw if is_bank else job_powers_kw.sum(axis=0)
        times = (self.start - self.start % step + np.round(step * bounds)).astype(int).tolist()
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
        times = self.start - self.start % step + step * self.plan.period_bounds

        def compute_overlaps(first: float, end: float) -> Values:
            return np.asarray(np.diff(times.clip(first, max(first, end))))

        losses = powers_kw @ compute_overlaps(start, start + delay_seconds)
        free_kw = self.settings.power_cap_kw - powers_kw.sum(axis=0)
        for index in np.flatnonzero(losses > _MIN_POWER_KW):
            job = self.jobs[index]
            seconds = compute_overlaps(start + step, job.deadline.timestamp())
            spare_kw = np.minimum(job.max_power_kw - powers_kw[index], free_kw)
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


def _is_expired(progress: Progress, start: int) -> bool:
    return progress.job.deadline.timestamp() <= start


def _is_complete(job: Job, delivered_kwh: float) -> bool:
    return delivered_kwh >= job.energy_kwh * (1 - ENERGY_TOLERANCE)


def _is_relaxed(job: Job, previous: Job, start: int) -> bool:
    """Return whether every schedule from `start` that completes `previous` also fits `job`."""
    return (
        job.energy_kwh <= previous.energy_kwh
        and job.max_power_kw >= previous.max_power_kw
        and job.release.timestamp() <= max(previous.release.timestamp(), start)
        and job.deadline >= previous.deadline
        and job.min_power_kw <= previous.min_power_kw
        and job.min_run_minutes <= previous.min_run_minutes
    )


class Workload:
    """Changes the jobs in `state`. A plan from `start` replaces the commitments after it."""

    def __init__(self, settings: SiteSettings, state: SiteState) -> None:
        self._settings = settings
        self._state = state
        self._interval_hours = settings.interval_seconds / 3600
        self.accounts = Accounts(settings, state)
        self.job_list = JobList(settings, state)
        # The jobs that were admitted until they were withdrawn, as by a half-written `jobs.toml`.
        self._withdrawn_ids: set[int] = set()
        # The jobs that the previous process admitted, and whether a wrong clock has decided since.
        self._inherited_jobs = {each.job_id: each.job for each in state.jobs if each.is_admitted}
        self._has_wrong_admissions = False
        self._results: SolverResults | None = None

    @contextlib.asynccontextmanager
    async def precompute_change(
        self, change: Callable[["Workload", SiteState], object], new_jobs: Sequence[Job] = ()
    ) -> AsyncGenerator[None, None]:
        """Run a slow `change` on copies in a thread. The body repeats it, and must not await."""
        jobs = list({*new_jobs, *(each.job for each in self._state.jobs if each.is_active)})
        results = None
        for _ in range(_MAX_PRECOMPUTATION_COUNT if is_slow_to_solve(jobs) else 0):
            inputs, draft = encode_solver_inputs(self._state), copy.deepcopy(self)
            results = draft._results = SolverResults()
            await run_in_solver_thread(functools.partial(change, draft, draft._state))
            if inputs == encode_solver_inputs(self._state):
                break
        self._results = results
        try:
            yield
        finally:
            self._results = None

    def correct_start_time(self, assumed_time: int, actual_time: int) -> None:
        """Correct the energies. The next `replace_jobs` keeps only the inherited admissions."""
        self.accounts.correct_start_time(assumed_time, actual_time)
        self._has_wrong_admissions = True

    def replace_jobs(
        self, jobs: Sequence[Job], start: int, earliest_start: float = 0
    ) -> dict[str, str]:
        """Make `jobs` the workload, and return by name why a job was not admitted.

        A job is admitted only if every admitted job can still finish at home. Any other job runs
        as far as they allow. A job without an admission must fit from `earliest_start` on.
        """
        self.job_list.check_additions(jobs, start)
        state, open_jobs = self._state, self.job_list.select_open_jobs(jobs, start)
        for progress in state.jobs:
            if progress.job_id in state.ended_job_ids and not _is_expired(progress, start):
                progress.is_active = True
                state.ended_job_ids.remove(progress.job_id)
        cap_kw, efficiency = self._settings.power_cap_kw, self._settings.job_efficiency
        is_reduced = cap_kw < state.admission_cap_kw or efficiency < state.admission_efficiency
        if is_reduced:
            self._inherited_jobs = {}
        state.admission_cap_kw, state.admission_efficiency = cap_kw, efficiency
        # A listed job that is past or deferred keeps its own record.
        closed_jobs = set(jobs) - set(open_jobs)
        records = [progress for progress in state.jobs if progress.job not in closed_jobs]
        matches = match_jobs(open_jobs, records, start, self._is_finished)
        admitted_ids = {progress.job_id for progress in state.jobs if progress.is_admitted}
        relaxed_ids = {
            progress.job_id
            for job, progress in matches.items()
            if _is_relaxed(job, progress.job, start) and not is_reduced
        }
        for progress in state.jobs:
            progress.is_admitted &= progress.is_active and progress.job_id in relaxed_ids
            # An expired job stays until `remove_expired_jobs` has reported it.
            progress.is_active &= _is_expired(progress, start)
        candidates = []
        for job in open_jobs:
            if job not in matches:
                matches[job] = Progress(job, is_admitted=False, job_id=state.next_job_id)
                state.jobs.append(matches[job])
                state.next_job_id += 1
            progress = matches[job]
            progress.job = job
            progress.is_active |= not _is_expired(progress, start)
            if self._has_wrong_admissions and progress.is_active:
                # A repeated test could refuse a job without slack, through rounding.
                progress.is_admitted = self._inherited_jobs.get(progress.job_id) == job
            if progress.is_active and not progress.is_admitted:
                candidates.append(progress)
        candidates.sort(key=lambda progress: progress.job_id not in self._withdrawn_ids)
        candidates.sort(key=lambda progress: progress.job_id not in admitted_ids)
        self._has_wrong_admissions = False
        inactive_ids = {progress.job_id for progress in state.jobs if not progress.is_active}
        self._withdrawn_ids = (self._withdrawn_ids | admitted_ids) & inactive_ids
        delayed_ids = {progress.job_id for progress in candidates} - admitted_ids
        return self._admit_jobs(candidates, start, dict.fromkeys(delayed_ids, earliest_start))

    def remove_expired_jobs(self, start: int) -> list[tuple[Job, float]]:
        """End the jobs that are due by `start`. Returns the energy that unfinished ones lack."""
        shortfalls = [
            (progress.job, progress.job.energy_kwh - progress.delivered_kwh)
            for progress in self._state.jobs
            if progress.is_active
            and _is_expired(progress, start)
            and not _is_complete(progress.job, progress.delivered_kwh)
        ]
        ended = [each for each in self._state.jobs if each.is_active and _is_expired(each, start)]
        self._state.ended_job_ids = [progress.job_id for progress in ended]
        for progress in ended:
            progress.is_active = False
        # A record outlives its deadline, which may still be extended.
        self._state.jobs = [
            each for each in self._state.jobs if not _is_expired(each, start - HORIZON_SECONDS)
        ]
        return shortfalls

    def create_schedule(
        self,
        start: int,
        outlook: sites.Outlook,
        tariff: sites.Tariff,
        accepted: Sequence[sites.Shift] = (),
        refused: Sequence[sites.Shift] = (),
        unusable: Sequence[sites.Shift] = (),
    ) -> Schedule:
        """Return the cheapest plan among those that deliver the most, to admitted jobs first."""
        return self._reuse_result(
            (start, id(outlook), tariff, [*accepted], [*refused], [*unusable]),
            lambda: self._solve_schedule(start, outlook, tariff, accepted, refused, unusable),
        )

    def _solve_schedule(
        self,
        start: int,
        outlook: sites.Outlook,
        tariff: sites.Tariff,
        accepted: Sequence[sites.Shift],
        refused: Sequence[sites.Shift],
        unusable: Sequence[sites.Shift],
    ) -> Schedule:
        remaining = self._convert_unfinished_jobs(start, {})
        records = [progress for progress in self._state.jobs if progress.job_id in remaining]
        records.sort(key=lambda progress: (not progress.is_admitted, progress.job.deadline))
        run_planner = RunPlanner(self._settings, self._state, start, remaining)
        if any(progress.job.min_power_kw for progress in records):
            run_planner.plan_runs(records, self._create_costs(records, outlook, tariff, refused))
        # Each segment of a job with a minimum power is one row of the plan, before all other jobs.
        rows = [
            (each, self._restrict_regions(each.job, part))
            for each in records
            if each.job.min_power_kw
            for part in run_planner.list_fixed_jobs(each)
        ]
        fixed_count, others = len(rows), [each for each in records if not each.job.min_power_kw]
        rows += [(each, remaining[each.job_id]) for each in others]
        jobs, reductions = [job for _, job in rows], run_planner.list_reductions()

        exact_count = fixed_count + sum(progress.is_admitted for progress in others)
        shares = compute_feasible_shares(self._create_home_site(jobs, start), outlook, exact_count)
        is_reduced = (shares < 1 - _SLACK / 2).any()
        planned = scale_jobs(jobs, shares * (1 - _SLACK)) if is_reduced else jobs
        stored_kwh = self.accounts.compute_stored_kwh(start)
        site = replace(self._settings.create_planner_site(planned, stored_kwh), tariff=tariff)
        if isinstance(site, sites.BatteryBank):
            site = self._create_bank(site, start, len(outlook.prices))
        else:
            site = replace(site, cap_reductions=reductions)
        if isinstance(site, sites.DataCenterPark):
            site = replace(site, unusable_shifts=unusable)
        plan = plan_site(site, outlook, accepted, refused)
        for powers_kw, job in zip(plan.period_job_power_kw, jobs[:fixed_count], strict=False):
            # The solver's rounding must not leave a job below its minimum power.
            powers_kw[:] = job.max_power_kw * (powers_kw > job.max_power_kw / 2)
        lacking_kwh = {each.job_id: remaining[each.job_id].energy_kwh for each in records}
        for (progress, _), part in zip(rows, planned, strict=True):
            lacking_kwh[progress.job_id] -= part.energy_kwh
        shortfalls = [(each.job, lacking_kwh[each.job_id]) for each in records]
        shortfalls += [
            (each.job, each.job.energy_kwh - each.delivered_kwh)
            for each in self.list_deferred_jobs()
            if is_urgent(each.job, start)
        ]
        listed_jobs, job_ids = [each.job for each, _ in rows], [each.job_id for each, _ in rows]
        return Schedule(start, self._settings, plan, listed_jobs, job_ids, shortfalls)

    def set_limits(self, limits: Sequence[Limit], start: int) -> dict[str, str]:
        """Apply `limits` from `start`. Returns why any job has lost its admission."""
        store_limits(self._state, limits, start, self._settings.interval_seconds)
        self._inherited_jobs = {}
        return self.repeat_admissions([each.job_id for each in self._state.jobs], start)

    def record_progress(self, name: str, delivered_kwh: float, now: float) -> None:
        """Correct the energy that the running, or else the next, job of `name` has until `now`."""
        records = [
            each
            for each in self._state.jobs
            # A decision ends a job shortly before its deadline.
            if each.job.name == name
            and (each.is_active or (each.is_admitted and not _is_expired(each, int(now))))
        ]
        if not records:
            raise InputError(f"no open job is named {name!r}")
        running = [
            each
            for each in records
            if each.job.release.timestamp() <= now < each.job.deadline.timestamp()
        ]
        progress = min(running or records, key=lambda each: each.job.deadline)
        self.accounts.settle_energy(now)
        self._inherited_jobs.pop(progress.job_id, None)
        previous_kwh = progress.delivered_kwh
        self.accounts.set_delivered_energy(progress, delivered_kwh, now)
        if progress.delivered_kwh < previous_kwh and progress.is_admitted:
            # The job may no longer fit beside the other admitted ones.
            progress.is_admitted = False
            self._admit_jobs([progress], int(now), {})

    def repeat_admissions(self, job_ids: Collection[int], start: int) -> dict[str, str]:
        """Keep each of `job_ids` admitted only if it fits from `start`. Returns why any is not."""
        records = [each for each in self._state.jobs if each.is_admitted and each.job_id in job_ids]
        for progress in records:
            progress.is_admitted = False
        # `replace_jobs` tests those that a decision has ended.
        return self._admit_jobs([each for each in records if each.is_active], start, {})

    def slice_active_commitments(self, start: int, end: int) -> list[Commitment]:
        """Return the parts of the commitments in [start, end), without the withdrawn jobs."""
        jobs = {each.job_id: each.job for each in self._state.jobs if each.is_active}
        parts = []
        for part in self.accounts.slice_commitments(start, end):
            powers_kw = {key: kw for key, kw in part.power_kw_by_job_id.items() if key in jobs}
            total_kw = min(sum(powers_kw.values()), part.power_kw)
            by_name = sum_by_name((jobs[key], kw) for key, kw in powers_kw.items())
            is_unchanged = powers_kw == part.power_kw_by_job_id
            parts.append(
                part
                if is_unchanged
                else Commitment(part.start, part.end, total_kw, by_name, powers_kw)
            )
        return parts

    def can_keep_commitments(self, start: int, end: int) -> bool:
        """Return whether [start, end) keeps each active job within its window, power and energy."""
        records = {each.job_id: each for each in self._state.jobs}
        pending_kwh = self.accounts.compute_pending_kwh(end)
        for part in self.slice_active_commitments(start, end):
            cap_kw = find_lowest_limit(self._state.import_limits, part, self._settings.power_cap_kw)
            export_kw = find_lowest_limit(self._state.export_limits, part, math.inf)
            if not -export_kw <= part.power_kw / (1 + ENERGY_TOLERANCE) <= cap_kw:
                return False
            for job_id, power_kw in part.power_kw_by_job_id.items():
                job = records[job_id].job
                delivered_kwh = records[job_id].delivered_kwh - pending_kwh[job_id]
                if (
                    part.start < job.release.timestamp()
                    or part.end > job.deadline.timestamp()
                    or not job.min_power_kw <= power_kw <= job.max_power_kw * (1 + ENERGY_TOLERANCE)
                    or delivered_kwh > job.energy_kwh * (1 + ENERGY_TOLERANCE)
                ):
                    return False
        return True

    def can_finish_admitted_jobs(self, start: int) -> bool:
        """Return whether a plan from `start`, after the commitments until then, completes them."""
        jobs = self._select_admitted_jobs(self._convert_unfinished_jobs(start, {}))
        flow = compute_home_flow(self._create_home_site(jobs, start), self._interval_hours)
        # A plan at the cap may leave them short by its rounding.
        return bool((flow.shares >= 1 - ENERGY_TOLERANCE).all())

    def list_deferred_jobs(self) -> list[Progress]:
        """Return the listed jobs that are not planned yet. One without a record has the ID -1."""
        records = {each.job: each for each in self._state.jobs}
        return [
            records.get(job) or Progress(job, is_active=False, is_admitted=False, job_id=-1)
            for job in self.job_list.deferred_jobs
        ]

    def _create_bank(self, bank: sites.BatteryBank, start: int, count: int) -> sites.BatteryBank:
        """Return `bank` under its limits, and within its bounds whichever setpoints it has run."""
        bank = narrow_bank_bounds(bank, self.accounts.compute_stored_errors(start))
        if self.accounts.is_bank_suspended:
            bank = replace(bank, power_cap_kw=0)
        return apply_bank_limits(bank, self._state, start, self._settings.interval_seconds, count)

    def _is_finished(self, progress: Progress, time: float) -> bool:
        pending_kwh = self.accounts.compute_pending_kwh(time)[progress.job_id]
        return _is_complete(progress.job, progress.delivered_kwh - pending_kwh)

    def _convert_unfinished_jobs(
        self, start: int, earliest_starts: dict[int, float]
    ) -> dict[int, sites.Job]:
        """Return by job ID the work that remains at `start`, with windows of whole seconds."""
        step, pending_kwh = (
            self._settings.interval_seconds,
            self.accounts.compute_pending_kwh(start),
        )
        origin, jobs = start - start % step, {}
        for progress in self._state.jobs:
            job, delivered_kwh = progress.job, progress.delivered_kwh - pending_kwh[progress.job_id]
            if progress.is_active and not _is_complete(job, delivered_kwh):
                earliest_start = max(earliest_starts.get(progress.job_id, 0), start)
                release = math.ceil(max(job.release.timestamp(), earliest_start))
                deadline = max(math.floor(job.deadline.timestamp()), release)
                jobs[progress.job_id] = sites.Job(
                    job.energy_kwh * (1 - _SLACK) - delivered_kwh,
                    job.max_power_kw,
                    (release - origin) / step,
                    (deadline - origin) / step,
                    None if job.regions is None else frozenset(job.regions),
                )
        return jobs

    def _admit_jobs(
        self, candidates: Sequence[Progress], start: int, earliest_starts: dict[int, float]
    ) -> dict[str, str]:
        """Admit, in order, the `candidates` that fit. Returns why the others do not."""
        return self._reuse_result(
            ([each.job_id for each in candidates], start, earliest_starts),
            lambda: self._solve_admissions(candidates, start, earliest_starts),
        )

    def _reuse_result(self, arguments: object, compute: Callable[[], _Result]) -> _Result:
        if self._results is None:
            return compute()
        return self._results.get_or_compute(self._state, arguments, compute)

    def _solve_admissions(
        self, candidates: Sequence[Progress], start: int, earliest_starts: dict[int, float]
    ) -> dict[str, str]:
        settings, unfinished = self._settings, self._convert_unfinished_jobs(start, earliest_starts)
        reasons, tested = {}, []
        for progress in candidates:
            if (job := unfinished.get(progress.job_id)) is None:
                progress.is_admitted = True
                continue
            try:
                replace(job, energy_kwh=job.energy_kwh / settings.job_efficiency).check_window(
                    self._interval_hours, settings.power_cap_kw
                )
                tested.append(progress)
            except InputError as error:
                reasons[progress.job.name] = str(error)
        admitted = [
            each for each in self._state.jobs if each.is_admitted and each.job_id in unfinished
        ]
        if tested and any(each.job.min_power_kw for each in admitted + tested):
            RunPlanner(settings, self._state, start, unfinished).admit_jobs(admitted, tested)
        elif tested:
            jobs = [unfinished[each.job_id] for each in admitted + tested]
            site = self._create_home_site(jobs, start)
            flow = compute_home_flow(site, self._interval_hours, len(admitted))
            results = flow.is_complete[len(admitted) :]
            for progress, is_complete in zip(tested, results.tolist(), strict=True):
                progress.is_admitted = is_complete
        message = format_overload_message(settings.power_cap_kw)
        return reasons | {each.job.name: message for each in tested if not each.is_admitted}

    def _create_costs(
        self,
        records: Sequence[Progress],
        outlook: sites.Outlook,
        tariff: sites.Tariff,
        refused: Sequence[sites.Shift],
    ) -> PeriodCosts:
        """Return the costs of runs, with those of the cheapest region that any of them may use."""
        settings, jobs = self._settings, [each.job for each in records if each.job.min_power_kw]
        park = sites.DataCenterPark([], 0, shift_price=settings.shift_price)
        names, costs = compute_region_costs(park, outlook, refused)
        is_usable = [not name or any(job.may_run_in(name) for job in jobs) for name in names]
        remote_costs = costs[is_usable].min(axis=0)
        step = settings.interval_seconds
        return PeriodCosts(step, outlook, tariff, remote_costs, settings.movable_kw)

    def _restrict_regions(self, job: Job, part: sites.Job) -> sites.Job:
        """Give a segment of `job` its regions, or none if no part of it could move."""
        if not compute_movable_kw(job, part.max_power_kw, self._settings.movable_kw):
            return replace(part, regions=frozenset())
        return part if job.regions is None else replace(part, regions=frozenset(job.regions))

    def _select_admitted_jobs(self, unfinished: dict[int, sites.Job]) -> list[sites.Job]:
        return [
            unfinished[each.job_id]
            for each in self._state.jobs
            if each.is_admitted and each.job_id in unfinished
        ]

    def _create_home_site(self, jobs: Sequence[sites.Job], start: int) -> sites.ChargingDepot:
        """Return the constraints of running `jobs` at home, which a depot's can express."""
        settings = self._settings
        reductions = RunPlanner(settings, self._state, start, {}).list_reductions()
        return sites.ChargingDepot(
            jobs, settings.power_cap_kw, sites.Tariff(), settings.job_efficiency, reductions
        )
