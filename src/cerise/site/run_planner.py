"""Keeps a complete schedule for each job with a minimum power.

Whether such jobs fit is hard to decide, so an admission finds their runs, and a plan replaces those
only by others that fit. The other jobs are then planned around them.
"""

import itertools
import time
from collections.abc import Mapping, Sequence
from dataclasses import replace

import numpy as np

from cerise.learning import sites
from cerise.learning.history.series import Values
from cerise.learning.planning import runs, switching
from cerise.learning.planning.costs import PeriodCosts
from cerise.learning.planning.flow import Flow, compute_flow
from cerise.learning.planning.runs import Demand, Headroom, Segment
from cerise.site.settings import SiteSettings
from cerise.site.state import Progress, SiteState

# After this time in mixed-integer programs, further jobs are admitted only if one run fits.
_SEARCH_SECONDS = 2.0
# An admission computes one flow for each group of consecutive jobs with or without a minimum
# power. If these flows would have more jobs in all, it tests all jobs with a minimum power first.
_MAX_FLOW_JOB_COUNT = 5000


def _is_switched(progress: Progress) -> bool:
    return progress.job.min_power_kw > 0


class RunPlanner:
    """Changes `Progress.segments` from `start` on. `jobs` has the remaining work by job ID."""

    def __init__(
        self, settings: SiteSettings, state: SiteState, start: int, jobs: dict[int, sites.Job]
    ) -> None:
        self._settings, self._state, self._start, self._jobs = settings, state, start, jobs
        self._step = settings.interval_seconds
        self._origin = start - start % self._step
        self._search_deadline = 0.0
        self._limits = self._shift_segments(state.list_cap_reductions(settings.power_cap_kw))

    def admit_jobs(
        self, admitted: Sequence[Progress], candidates: Sequence[Progress], *, may_search: bool
    ) -> None:
        """Set `is_admitted` of each of `candidates`, in order. `may_search` allows the solver."""
        self._search_deadline = time.monotonic() + _SEARCH_SECONDS if may_search else 0
        admitted, switched = list(admitted), [each for each in candidates if _is_switched(each)]
        if all(map(self._keep_runs, switched)) and self._can_finish([*admitted, *candidates]):
            for progress in candidates:
                progress.is_admitted = True
            return
        groups = [list(group) for _, group in itertools.groupby(candidates, _is_switched)]
        if (len(groups) - 1) * (len(admitted) + len(candidates)) > _MAX_FLOW_JOB_COUNT:
            groups = [switched, [each for each in candidates if not _is_switched(each)]]
        for group in groups:
            admit_group = self._admit_switched if _is_switched(group[0]) else self._admit_flexible
            admit_group(admitted, group)

    def plan_runs(self, records: Sequence[Progress], costs: PeriodCosts) -> None:
        """Lower the cost of the admitted jobs' runs, and give the other jobs what is left."""
        admitted = [each for each in records if each.is_admitted]
        switched = [each for each in admitted if _is_switched(each)]
        for progress in switched:
            self._set_runs(progress, self._trim_runs(progress))
        is_solved = bool(switched) and self._rearrange(admitted, costs)
        headroom = self._create_headroom(admitted)
        self._replace_runs([] if is_solved else switched, headroom, costs)
        for progress in records:
            if _is_switched(progress) and not progress.is_admitted:
                run = self._find_run(self._create_demand(progress), headroom, costs)
                self._set_runs(progress, run)
                headroom.add_load(run)

    def continue_runs(self, records: Sequence[Progress]) -> None:
        """Keep the runs that still fit, and replace the others without regard to costs."""
        if not any(map(_is_switched, records)):
            return
        admitted, costs = [each for each in records if each.is_admitted], PeriodCosts(self._step)
        headroom, incomplete = Headroom(self._settings.power_cap_kw, self._limits), []
        for progress in filter(_is_switched, admitted):
            segments = self._trim_runs(progress)
            self._set_runs(progress, segments := segments if headroom.can_add(segments) else [])
            headroom.add_load(segments)
            if not runs.is_complete(self._create_demand(progress), segments):
                incomplete.append(progress)
        others = [each for each in records if _is_switched(each) and not each.is_admitted]
        if incomplete or others:
            headroom = self._create_headroom(admitted)
        self._replace_runs(incomplete, headroom, costs)
        for progress in others:
            if not (self._keep_runs(progress) and headroom.can_add(self._trim_runs(progress))):
                run = self._find_run(self._create_demand(progress), headroom, costs)
                self._set_runs(progress, run)
            self._set_runs(progress, segments := self._trim_runs(progress))
            headroom.add_load(segments)

    def adopt_runs(self, records: Sequence[Progress], planned: Mapping[int, list[Segment]]) -> None:
        """Take the runs `planned` by job ID for an earlier state, if the admitted jobs finish."""
        admitted = [each for each in records if each.is_admitted]
        changed = [each for each in records if _is_switched(each) and each.job_id in planned]
        previous_segments, invalid = [each.segments for each in changed], []
        for progress in changed:
            self._set_runs(progress, self._shift_segments(planned[progress.job_id]))
            demand, segments = self._create_demand(progress), self._get_runs(progress)
            is_stopped = demand.must_continue and all(x.start > demand.release for x in segments)
            if is_stopped or not self._keep_runs(progress):
                self._set_runs(progress, [])
                invalid += [progress] * progress.is_admitted
        if invalid:
            self._replace_runs(invalid, self._create_headroom(admitted), PeriodCosts(self._step))
        if changed and not (all(map(self._keep_runs, invalid)) and self._can_finish(admitted)):
            for progress, segments in zip(changed, previous_segments, strict=True):
                progress.segments = segments

    def list_fixed_jobs(self, progress: Progress) -> list[sites.Job]:
        """Return a job without slack for each planned segment of `progress`."""
        share = self._settings.job_efficiency * (1 - runs.ROUNDING_SHARE)
        return self._convert_segments(self._get_runs(progress), share)

    def list_reductions(self) -> list[sites.Job]:
        """Return a job without slack for each part of the power cap that a limit withholds."""
        return self._convert_segments(self._limits, 1.0)

    def _admit_switched(self, admitted: list[Progress], candidates: list[Progress]) -> None:
        """Append those of `candidates` that fit to `admitted`."""
        headroom = None
        for progress in candidates:
            headroom = headroom or self._create_headroom(admitted)
            progress.is_admitted = self._admit_run(progress, headroom)
            if not progress.is_admitted and self._search_runs([*admitted, progress]):
                progress.is_admitted, headroom = True, None
            admitted += [progress] * progress.is_admitted

    def _admit_flexible(self, admitted: list[Progress], candidates: list[Progress]) -> None:
        """Like `_admit_switched`, with one flow for as long as the runs stay the same."""
        results: list[bool] = []
        for index, progress in enumerate(candidates):
            if not results:
                count = len(candidates) - index
                fixed, demands = self._split_records(admitted + candidates[index:])
                is_complete = self._compute_flow(fixed, demands, count).is_complete
                results = (is_complete[-count:] & is_complete[:-count].all()).tolist()
            progress.is_admitted = results.pop(0)
            if not progress.is_admitted and self._search_runs([*admitted, progress]):
                progress.is_admitted, results = True, []
            admitted += [progress] * progress.is_admitted

    def _search_runs(self, records: Sequence[Progress]) -> bool:
        has_time = time.monotonic() < self._search_deadline
        return has_time and self._rearrange(records, PeriodCosts(self._step))

    def _keep_runs(self, progress: Progress) -> bool:
        """Cut the job's runs to its window and return True, if they are valid and complete it."""
        demand = self._create_demand(progress)
        segments = runs.slice_segments(self._get_runs(progress), demand.release, demand.deadline)
        is_valid = all(
            demand.min_power_kw <= each.power_kw <= demand.max_power_kw for each in segments
        ) and all(
            end - start >= demand.get_required_seconds(start)
            for start, end in runs.list_runs(segments)
        )
        if is_valid := is_valid and runs.is_complete(demand, segments):
            self._set_runs(progress, segments)
        return is_valid

    def _trim_runs(self, progress: Progress) -> list[Segment]:
        return runs.trim_segments(self._create_demand(progress), self._get_runs(progress))

    def _admit_run(self, progress: Progress, headroom: Headroom) -> bool:
        if not (self._keep_runs(progress) and headroom.can_add(self._get_runs(progress))):
            demand = self._create_demand(progress)
            run = self._find_run(demand, headroom, PeriodCosts(self._step))
            if not runs.is_complete(demand, run):
                return False
            self._set_runs(progress, run)
        headroom.add_load(self._get_runs(progress))
        return True

    def _replace_runs(
        self, records: Sequence[Progress], headroom: Headroom, costs: PeriodCosts
    ) -> None:
        """Give each of `records` its cheapest complete run, if any. `headroom` has their runs."""
        for progress in records:
            demand, segments = self._create_demand(progress), self._get_runs(progress)
            headroom.add_load(segments, -1)
            run = self._find_run(demand, headroom, costs)
            if runs.is_complete(demand, run):
                self._set_runs(progress, segments := run)
            headroom.add_load(segments)

    def _find_run(self, demand: Demand, headroom: Headroom, costs: PeriodCosts) -> list[Segment]:
        return runs.find_cheapest_run(demand, headroom, costs.bounds, costs.compute_cost_rates)

    def _rearrange(self, records: Sequence[Progress], costs: PeriodCosts) -> bool:
        """Replace the runs of all `records`, if the program finds some with which they finish."""
        switched = [each for each in records if each.job.min_power_kw]
        demands = list(map(self._create_demand, records))
        headroom = Headroom(self._settings.power_cap_kw, self._limits)
        if not switched or any(each.release >= each.deadline for each in demands):
            return False
        end = int(costs.bounds[-1])
        bounds = switching.choose_bounds(demands, headroom, self._origin, self._step, end)
        if bounds is None or not self._compute_flow(self._limits, demands).is_complete.all():
            return False
        solution = switching.solve_switching(demands, headroom, bounds, costs.create_supply)
        if solution is None:
            return False
        # The solver's tolerances are wider than those of an admission.
        pairs = zip([each for each in demands if each.min_power_kw], solution, strict=True)
        fixed = self._limits + [each for segments in solution for each in segments]
        others = [each for each in demands if not each.min_power_kw]
        is_valid = all(runs.is_complete(*pair) for pair in pairs)
        if is_valid := is_valid and bool(self._compute_flow(fixed, others).is_complete.all()):
            for progress, segments in zip(switched, solution, strict=True):
                self._set_runs(progress, segments)
        return is_valid

    def _can_finish(self, records: Sequence[Progress]) -> bool:
        return bool(self._compute_flow(*self._split_records(records)).is_complete.all())

    def _create_headroom(self, records: Sequence[Progress]) -> Headroom:
        """Return what the limits, the runs and one schedule of the other jobs leave."""
        fixed, others = self._split_records(records)
        if others:
            flow = self._compute_flow(fixed, others)
            power_kw: Values = flow.power_kw[-len(others) :].sum(axis=0)
            fixed += runs.create_segments(flow.bounds.astype(np.int64), power_kw)
        return Headroom(self._settings.power_cap_kw, fixed)

    def _split_records(self, records: Sequence[Progress]) -> tuple[list[Segment], list[Demand]]:
        switched = [each for each in records if each.job.min_power_kw]
        fixed = self._limits + [part for each in switched for part in self._get_runs(each)]
        return fixed, [self._create_demand(each) for each in records if not each.job.min_power_kw]

    def _compute_flow(
        self, fixed: list[Segment], demands: list[Demand], candidate_count: int = 0
    ) -> Flow:
        """Return the flow of `fixed` and then `demands`, at any power.

        Each of the last `candidate_count` demands gets all of its energy or none.
        """
        total = Headroom(self._settings.power_cap_kw, fixed)
        used = runs.create_segments(total.bounds, total.get_used_kw(total.bounds[:-1]))
        jobs = [
            sites.Job(runs.sum_energy_kwh([each]), each.power_kw, each.start, each.end)
            for each in used
        ]
        jobs += [
            sites.Job(each.energy_kwh, each.max_power_kw, each.release, each.deadline)
            for each in demands
        ]
        return compute_flow(jobs, 1 / 3600, total.cap_kw, len(jobs) - candidate_count)

    def _create_demand(self, progress: Progress) -> Demand:
        job, rest = progress.job, self._jobs[progress.job_id]
        release, deadline = (
            round(self._step * index) for index in (rest.release_index, rest.deadline_index)
        )
        demand = Demand(
            rest.energy_kwh / self._settings.job_efficiency,
            job.min_power_kw,
            job.max_power_kw,
            release,
            deadline,
            round(60 * job.min_run_minutes),
        )
        past_runs = runs.list_runs(self._list_past_segments(progress))
        if past_runs and past_runs[-1][1] == self._origin + release:
            return replace(demand, running_since=past_runs[-1][0] - self._origin)
        return demand

    def _list_past_segments(self, progress: Progress) -> list[Segment]:
        """Return the job's commitments before `start`, after its last run before those.

        A revision can start inside the commitments, so they keep their powers.
        """
        commitments, job_id = self._state.commitments, progress.job_id
        first = min(commitments[0].start, self._start) if commitments else 0
        decided = [
            Segment(each.start, each.end, each.power_kw_by_job_id[job_id])
            for each in commitments
            if job_id in each.power_kw_by_job_id
        ]
        earlier_runs = runs.list_runs(runs.slice_segments(progress.segments, 0, first))
        past = [Segment(*run, progress.job.min_power_kw) for run in earlier_runs[-1:]]
        return past + runs.slice_segments(decided, 0, self._start)

    def _get_runs(self, progress: Progress) -> list[Segment]:
        return self._shift_segments(progress.segments)

    def _set_runs(self, progress: Progress, segments: list[Segment]) -> None:
        planned = [Segment(self._origin + a, self._origin + b, kw) for a, b, kw in segments]
        progress.segments = self._list_past_segments(progress) + planned

    def _shift_segments(self, segments: Sequence[Segment]) -> list[Segment]:
        """Return the parts from `start` on, in seconds from the start of its interval."""
        parts = runs.slice_segments(segments, self._start, float("inf"))
        return [Segment(a - self._origin, b - self._origin, kw) for a, b, kw in parts]

    def _convert_segments(self, segments: list[Segment], energy_share: float) -> list[sites.Job]:
        return [
            sites.Job(
                runs.sum_energy_kwh([each]) * energy_share,
                each.power_kw,
                each.start / self._step,
                each.end / self._step,
            )
            for each in segments
        ]
