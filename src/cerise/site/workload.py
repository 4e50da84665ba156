"""A site's jobs or battery: admission and planning. Times are Unix seconds."""

import contextlib
import copy
import functools
import math
from collections.abc import AsyncGenerator, Callable, Collection, Sequence
from dataclasses import replace

import numpy as np

from cerise.errors import InputError
from cerise.learning import sites
from cerise.learning.planner import (
    Plan,
    compute_feasible_shares,
    compute_home_flow,
    compute_region_costs,
    continue_bank_plan,
    continue_job_plan,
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
from cerise.site.schedule import Schedule, create_preferred_flow, sum_by_name
from cerise.site.settings import Job, Limit, SiteSettings
from cerise.site.solver_thread import (
    SolverResults,
    SolverWait,
    encode_solver_inputs,
    is_slow_to_solve,
    run_admission,
)
from cerise.site.state import Commitment, Progress, SiteState

# Without slack, rounding could make a plan with no spare time infeasible one step later.
_SLACK = ENERGY_TOLERANCE / 1000


# A job, and the work that one row of a plan has for it.
_Row = tuple[Progress, sites.Job]


def _count_rows(rows: Sequence[_Row]) -> tuple[int, int]:
    """Return the number of rows with a fixed power, and of the other admitted ones."""
    flexible = [each for each, _ in rows if not each.job.min_power_kw]
    return len(rows) - len(flexible), sum(each.is_admitted for each in flexible)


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
        self.is_bank = settings.kind == "battery_bank"
        self.accounts = Accounts(settings, state)
        self.job_list = JobList(settings, state)
        # The jobs that were admitted until they were withdrawn, as by a half-written `jobs.toml`.
        self._withdrawn_ids: set[int] = set()
        # The jobs that the previous process admitted, and whether a wrong clock has decided since.
        self._inherited_jobs = {each.job_id: each.job for each in state.jobs if each.is_admitted}
        self._has_wrong_admissions = False
        self._results: SolverResults | None = None
        # Whether the thread of the present change has not ended in time.
        self._is_admission_late = False
        # Whether an admission may run a mixed-integer program, which takes seconds.
        self.may_search = True

    def replace_settings(self, settings: SiteSettings) -> None:
        """Keep the kind and the interval. The next `replace_jobs` repeats the admissions."""
        self._settings = settings
        self.accounts.replace_settings(settings)
        self.job_list.replace_settings(settings)

    def create_draft(self) -> "Workload":
        """Return a copy for another thread. It shares only what is never changed in place."""
        state = self._state
        shared: list[object] = [
            self._settings,
            self.job_list.accepted_jobs,
            self.job_list.deferred_jobs,
        ]
        shared += [state.commitments, state.applied, state.unconfirmed]
        shared += [state.import_limits, state.export_limits, *(each.job for each in state.jobs)]
        draft = copy.deepcopy(self, {id(each): each for each in shared})
        draft.may_search = True
        return draft

    def encode_inputs(self) -> object:
        """Return a value that is equal for two workloads only if their plans are."""
        errors_kwh = self.accounts.compute_stored_errors(self._state.decided_until)
        return encode_solver_inputs(self._state), errors_kwh, self._settings

    @contextlib.asynccontextmanager
    async def precompute_change(
        self,
        change: Callable[["Workload", SiteState], object],
        wait: SolverWait,
        deadline: float,
        new_jobs: Sequence[Job] = (),
    ) -> AsyncGenerator[None, None]:
        """Run a slow admission `change` on copies in a thread, until the monotonic `deadline`.

        The body repeats it and must not await. It reuses each result whose inputs are the same.
        """
        jobs = list({*new_jobs, *(each.job for each in self._state.jobs if each.is_active)})
        if is_slow_to_solve(jobs):
            draft = self.create_draft()
            draft._results = SolverResults()
            if await run_admission(functools.partial(change, draft, draft._state), wait, deadline):
                self._results = draft._results
            self._is_admission_late = self._results is None
        try:
            yield
        finally:
            self._results, self._is_admission_late = None, False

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
        # The event loop does not test a refused job again, which can take a second.
        skips_refused = self._is_admission_late and not self._has_wrong_admissions
        skipped = {x.job for x in state.jobs if skips_refused and x.is_active and not x.is_admitted}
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
            if progress.is_active and not (progress.is_admitted or job in skipped):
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
        # No later decision reports these jobs, so the setpoints count only as far as confirmed.
        shortfalls = [
            (progress.job, progress.job.energy_kwh - progress.delivered_kwh)
            for progress in self.accounts.list_applied_progress(start)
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
        records, remaining, run_planner = self._prepare_plan(start)
        if any(progress.job.min_power_kw for progress in records):
            run_planner.plan_runs(records, self._create_costs(records, outlook, tariff, refused))
        rows = self._list_rows(records, remaining, run_planner)
        jobs, reductions = [job for _, job in rows], run_planner.list_reductions()
        fixed_count, priority_count = _count_rows(rows)
        shares = compute_feasible_shares(
            self._create_home_site(jobs, start), outlook, fixed_count + priority_count
        )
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
        return self._convert_plan(start, plan, records, remaining, rows, planned)

    def continue_schedule(self, start: int, previous: Schedule | None) -> Schedule:
        """Return a plan that delivers as much as `create_schedule`'s, without any solver.

        It follows `previous`, or else the commitments, as far as the jobs and limits now allow.
        """
        settings, hours = self._settings, self._interval_hours
        count = HORIZON_SECONDS // settings.interval_seconds
        records, remaining, run_planner = self._prepare_plan(start)
        run_planner.continue_runs(records)
        rows = self._list_rows(records, remaining, run_planner)
        jobs, (fixed_count, priority_count) = [job for _, job in rows], _count_rows(rows)
        job_ids = [each.job_id for each, _ in rows[fixed_count:]]
        decided = self._state.commitments
        preferred = create_preferred_flow(settings, start, decided, previous, job_ids)
        site = settings.create_planner_site([], self.accounts.compute_stored_kwh(start))
        if isinstance(site, sites.BatteryBank):
            indexes = np.maximum(np.arange(count), preferred.bounds[0])
            bank = self._create_bank(site, start, count)
            plan = continue_bank_plan(bank, hours, preferred.sample_power(indexes)[0])
        else:
            home = self._create_home_site(jobs, start)
            plan, shares = continue_job_plan(
                home, hours, count, preferred, fixed_count, priority_count
            )
            jobs = scale_jobs(jobs, shares)
        return self._convert_plan(start, plan, records, remaining, rows, jobs)

    def adopt_runs(self, draft: "Workload", start: int, *, is_current: bool) -> None:
        """Take the runs that `draft` has planned. Unless it `is_current`, they are tested first."""
        jobs = {each.job_id: each.job for each in self._state.jobs if each.job.min_power_kw}
        planned = {x.job_id: x.segments for x in draft._state.jobs if x.job == jobs.get(x.job_id)}
        if is_current:
            for progress in self._state.jobs:
                progress.segments = planned.get(progress.job_id, progress.segments)
        elif planned:
            records, _, run_planner = self._prepare_plan(start)
            run_planner.adopt_runs(records, planned)

    def exceeds_limits(self, start: int) -> bool:
        """Return whether a commitment after `start` exceeds the power cap or a limit."""
        parts = self.accounts.slice_commitments(start, self._state.decided_until)
        return not all(map(self._is_within_limits, parts))

    def _is_within_limits(self, part: Commitment) -> bool:
        import_kw, export_kw = (
            find_lowest_limit(limits, part, self._settings.power_cap_kw)
            for limits in (self._state.import_limits, self._state.export_limits)
        )
        return -export_kw <= part.power_kw / (1 + ENERGY_TOLERANCE) <= import_kw

    def _prepare_plan(self, start: int) -> tuple[list[Progress], dict[int, sites.Job], RunPlanner]:
        """Return the unfinished jobs by priority, their remaining work, and its run planner."""
        remaining = self._convert_unfinished_jobs(start, {})
        records = [progress for progress in self._state.jobs if progress.job_id in remaining]
        records.sort(key=lambda progress: (not progress.is_admitted, progress.job.deadline))
        return records, remaining, RunPlanner(self._settings, self._state, start, remaining)

    def _list_rows(
        self, records: list[Progress], remaining: dict[int, sites.Job], run_planner: RunPlanner
    ) -> list[_Row]:
        """Each segment of a job with a minimum power is one row of the plan, before all others."""
        rows = [
            (each, self._restrict_regions(each.job, part))
            for each in records
            if each.job.min_power_kw
            for part in run_planner.list_fixed_jobs(each)
        ]
        return rows + [(x, remaining[x.job_id]) for x in records if not x.job.min_power_kw]

    def _convert_plan(
        self,
        start: int,
        plan: Plan,
        records: list[Progress],
        remaining: dict[int, sites.Job],
        rows: list[_Row],
        planned: Sequence[sites.Job],
    ) -> Schedule:
        """Return the schedule of `plan`, in which each of `rows` gets the energy of `planned`."""
        for powers_kw, (progress, job) in zip(plan.period_job_power_kw, rows, strict=True):
            if progress.job.min_power_kw:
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
        jobs, job_ids = [each.job for each, _ in rows], [each.job_id for each, _ in rows]
        limits = self._state.import_limits
        return Schedule(start, self._settings, plan, jobs, job_ids, shortfalls, limits)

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
            if not self._is_within_limits(part):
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
        compute = functools.partial(self._solve_admissions, candidates, start, earliest_starts)
        if self._results is None:
            return compute()
        arguments = [each.job_id for each in candidates], start, earliest_starts, self._settings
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
            run_planner = RunPlanner(settings, self._state, start, unfinished)
            run_planner.admit_jobs(admitted, tested, may_search=self.may_search)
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
