"""Admits jobs although the equipment takes time to follow. Times are Unix seconds."""

import math
from collections.abc import Iterable, Sequence
from dataclasses import dataclass

from cerise.site.apply_command import APPLY_TIMEOUT_SECONDS, FAST_APPLY_SECONDS
from cerise.site.clock import SchedulingClock
from cerise.site.schedule import Schedule
from cerise.site.setpoints import Equipment
from cerise.site.settings import Job
from cerise.site.solver_thread import SolverWait
from cerise.site.state import Commitment, SiteState
from cerise.site.workload import Workload

# Energy is credited in whole seconds. After a longer delay, an admission is repeated.
_MAX_DELAY_SECONDS = 1.0


def _list_job_ids(commitments: Iterable[Commitment]) -> set[int]:
    return {job_id for each in commitments for job_id in each.power_kw_by_job_id}


@dataclass
class _ProvisionalAdmission:
    """An admission that a slow plan or `apply_setpoints` would invalidate."""

    time_seconds: float
    # The calls that started before the job was planned, or None until it is.
    earlier_attempt_count: int | None = None
    # Whether any call has ended late since the admission.
    is_late: bool = False
    # Whether its first plan was late, which may also have delayed the load of other jobs.
    is_plan_late: bool = False


class Admissions:
    """Keeps an admission provisional until the equipment runs the job, or no delay can harm it."""

    def __init__(
        self, state: SiteState, workload: Workload, equipment: Equipment, clock: SchedulingClock
    ) -> None:
        self._state = state
        self._workload = workload
        self._equipment = equipment
        self._clock = clock
        self._get_time = clock.get_time_seconds
        # By job ID.
        self.provisional: dict[int, _ProvisionalAdmission] = {}
        # When the slow call for the next revision is expected to have ended, or 0.
        self.catch_up_start = 0

    async def update_jobs(
        self, jobs: Sequence[Job], start: int, delay_seconds: float, wait: SolverWait
    ) -> dict[str, str]:
        """See `Site.update_jobs`."""
        arguments = jobs, start, delay_seconds, self._get_time()
        admitted = {each.job for each in self._state.jobs if each.is_admitted}
        if all(job in admitted or job.deadline.timestamp() <= start for job in jobs):
            # Without a candidate, it need not wait for other sites' solves.
            return self.replace_jobs(*arguments)

        def replace_on_copy(workload: Workload, state: SiteState) -> None:
            Admissions(state, workload, self._equipment, self._clock).replace_jobs(*arguments)

        deadline = wait.compute_deadline()
        async with self._workload.precompute_change(replace_on_copy, wait, deadline, jobs):
            return self.replace_jobs(*arguments)

    def replace_jobs(
        self, jobs: Sequence[Job], start: int, delay_seconds: float, now: float
    ) -> dict[str, str]:
        """See `Site.replace_jobs`."""
        state, workload = self._state, self._workload
        workload.accounts.settle_energy(min(now, start))
        earliest_start = now + delay_seconds if delay_seconds else 0
        admitted = {each.job_id: each.job for each in state.jobs if each.is_admitted}
        active_jobs = [each.job for each in state.jobs if each.is_active]
        reasons = workload.replace_jobs(jobs, start, earliest_start)
        if active_jobs != [each.job for each in state.jobs if each.is_active]:
            self.catch_up_start = 0
        plan_start = math.ceil(earliest_start)
        if start < plan_start < state.decided_until and workload.can_keep_commitments(
            start, plan_start
        ):
            # The equipment cannot follow an earlier change, so a plan must not rely on one.
            new_ids = {each.job_id for each in state.jobs} - admitted.keys()
            reasons = workload.repeat_admissions(new_ids, plan_start) | reasons
            if workload.is_bank or any(each.is_admitted and each.is_active for each in state.jobs):
                self.catch_up_start = max(self.catch_up_start, plan_start)
        for progress in state.jobs:
            if progress.is_admitted and progress.job != admitted.get(progress.job_id):
                self.provisional[progress.job_id] = _ProvisionalAdmission(now)
        return reasons

    def record_limit_change(self, time_seconds: float) -> None:
        """Make all admissions provisional, because they were repeated from `time_seconds`."""
        self.catch_up_start = 0
        for progress in self._state.jobs:
            if progress.is_admitted and progress.is_active:
                self.provisional[progress.job_id] = _ProvisionalAdmission(time_seconds)

    def take_plan_start(self, start: int) -> int:
        """Return until when a revision from `start` keeps the setpoints, for a slow call."""
        plan_start, self.catch_up_start = self.catch_up_start, 0
        is_inside = start < plan_start < self._state.decided_until
        can_wait = is_inside and self._workload.can_finish_admitted_jobs(plan_start)
        return plan_start if can_wait else start

    def record_plan(self, schedule: Schedule) -> None:
        """End the provisional admissions that no delay of the new commitments can invalidate."""
        if not self.provisional or self._equipment.is_current:
            self.provisional = {}
            return
        exposed, now = self._state.commitments, self._get_time()
        if schedule.can_absorb_delay(schedule.start, 2 * APPLY_TIMEOUT_SECONDS):
            # The plan says nothing about the load that was decided before its start.
            exposed = [each for each in exposed if now < each.end and each.start < schedule.start]
        job_ids = _list_job_ids(exposed)
        for job_id, admission in list(self.provisional.items()):
            if admission.earlier_attempt_count is None:
                admission.earlier_attempt_count = self._equipment.attempt_count
                admission.is_plan_late = now - admission.time_seconds > _MAX_DELAY_SECONDS
            if not (admission.is_plan_late or job_id in job_ids):
                del self.provisional[job_id]

    def record_application(self, applied: list[Commitment], now: float, *, is_late: bool) -> None:
        """Repeat the provisional admissions of `applied` as if its delay had been known."""
        delays_seconds, job_ids = {}, _list_job_ids(applied)
        attempt_count, is_current = self._equipment.attempt_count, self._equipment.is_current
        for job_id, admission in list(self.provisional.items()):
            admission.is_late |= is_late
            earlier_count = admission.earlier_attempt_count
            has_plan = earlier_count is not None and (attempt_count > earlier_count or is_current)
            if not has_plan or not (admission.is_plan_late or job_id in job_ids):
                continue
            del self.provisional[job_id]
            delay_seconds = now - admission.time_seconds
            if admission.is_plan_late or (admission.is_late and delay_seconds > _MAX_DELAY_SECONDS):
                delays_seconds[job_id] = delay_seconds
        if delays_seconds:
            # The call that makes up for the delay may take as long, or slightly longer. The present
            # setpoints run until it ends, so the admission and the next plan both start then.
            start = int(now + max(delays_seconds.values()) + FAST_APPLY_SECONDS)
            self._workload.repeat_admissions(delays_seconds, start)
            if any(each.is_admitted and each.job_id in delays_seconds for each in self._state.jobs):
                self.catch_up_start = start
