"""Keeps a site's equipment on its setpoints, and releases the capacity that they do not use."""

import asyncio
import contextlib
import functools
from collections.abc import Callable

from cerise.concurrency import ChangeSignal
from cerise.site.admissions import Admissions
from cerise.site.apply_command import APPLY_TIMEOUT_SECONDS, FAST_APPLY_SECONDS
from cerise.site.bookings import Bookings
from cerise.site.clock import SchedulingClock
from cerise.site.pacing import measure_loop_time
from cerise.site.schedule import Schedule
from cerise.site.setpoints import (
    ApplySetpoints,
    Equipment,
    Update,
    WaitForRetry,
    record_remote_power,
)
from cerise.site.shift_requests import ShiftRequester
from cerise.site.state import Commitment, SiteState
from cerise.site.tasks import BackgroundTasks
from cerise.site.timeline import Timeline
from cerise.site.workload import Workload

# Equipment that has failed for this long suspends the site's shifts.
MAX_FAILURE_SECONDS = 60
# It covers a daemon's wait for the time, and its first plan.
_FIRST_PLAN_TIMEOUT_SECONDS = 5.0


class Synchronizer:
    """Follows the commitments in `state`, and `schedule` after them."""

    def __init__(
        self,
        *,
        interval_seconds: int,
        state: SiteState,
        workload: Workload,
        bookings: Bookings,
        timeline: Timeline,
        clock: SchedulingClock,
        tasks: BackgroundTasks,
        apply_setpoints: ApplySetpoints,
        wait_for_retry: WaitForRetry | None,
        create_requester: Callable[[Equipment], ShiftRequester],
        save_state: Callable[[], None],
    ) -> None:
        self._interval_seconds = interval_seconds
        self._state = state
        self._accounts = workload.accounts
        self._bookings = bookings
        self._timeline = timeline
        self._get_time = clock.get_time_seconds
        self._tasks = tasks
        self._save_state = save_state
        bookings.is_suspended = self._is_failure_persistent()
        self.equipment = Equipment(
            apply_setpoints,
            timeline.create_update,
            self._record_attempt,
            self._record_application,
            self._record_failure,
            unknown_until=state.unknown_until,
            before_retry=self.verify_shifts,
            restrict_update=self._restrict_update,
            wait_for_retry=wait_for_retry,
        )
        self.admissions = Admissions(state, workload, self.equipment, clock)
        self.requester = create_requester(self.equipment)
        # The latest plan.
        self.schedule: Schedule | None = None
        # Held while the plan or the bookings change.
        self.planning_lock = asyncio.Lock()
        # Notified when the plan or the setpoints may have changed.
        self.changes = ChangeSignal()
        # Whether setpoints were applied late or a shift was split. The caller resets it.
        self.is_behind_plan = False
        # Whether an attempt since the last success has settled or sent other than planned powers.
        self._is_late = False
        # For how long the last call of the equipment, with its writes, occupied the event loop.
        self.publication_seconds = 0.0
        self._synchronization: asyncio.Task[None] | None = None
        self._suspension: asyncio.Task[None] | None = None

    def start_synchronization(self) -> asyncio.Task[None]:
        """Return the task that publishes the setpoints and then releases the unused capacity."""
        self.changes.notify_waiters()
        if self._synchronization is None or self._synchronization.done():
            self._synchronization = self._tasks.start_task(self._synchronize_equipment())
        return self._synchronization

    async def _synchronize_equipment(self) -> None:
        while self._has_setpoints():
            record_time = functools.partial(self._record_loop_time, self.equipment.attempt_count)
            await measure_loop_time(self.publish_setpoints(), record_time)
            async with self.planning_lock:
                await self.release_unused()
            if self.equipment.is_current:
                return

    def _record_loop_time(self, earlier_attempt_count: int, seconds: float) -> None:
        if attempt_count := self.equipment.attempt_count - earlier_attempt_count:
            self.publication_seconds = seconds / attempt_count

    async def release_unused(self) -> None:
        """Give back what neither the setpoints nor the plan use. Hold `planning_lock`."""
        now, decided = self._get_time(), self._state.commitments
        if self.schedule is not None and self._state.bookings:
            # A caller in simulated time is ahead of the clock, and has run the earlier intervals.
            since = max(now, self._state.decided_until - 2 * self._interval_seconds)
            end = max(booking.end for booking in self._state.bookings.values())
            planned = self.schedule.list_commitments(end)
            timeline = decided + [
                each for each in planned if each.start >= self._state.decided_until
            ]
            remaining = [each for each in timeline if each.end > since]
            await self.requester.release_unused(remaining, since, now)
            self.is_behind_plan |= self._bookings.is_request_due
            self._bookings.is_request_due = False
        await self.requester.cancel_abandoned(now)

    async def publish_setpoints(self) -> None:
        """Return once the equipment follows the present setpoints."""
        self.changes.notify_waiters()
        await self.equipment.publish_setpoints()

    async def publish_revocation(self) -> None:
        """Like `publish_setpoints`, but first wait briefly for a site's first plan."""
        await self.changes.wait_until(self._has_setpoints, _FIRST_PLAN_TIMEOUT_SECONDS)
        await self.publish_setpoints()

    def _has_setpoints(self) -> bool:
        """After a lost state, an empty list would end the former process's setpoints."""
        return self.schedule is not None or bool(self._state.commitments)

    async def attempt_publication(self) -> None:
        """Publish the setpoints, and wait until the equipment follows them or is failing."""
        publication = self._tasks.start_task(self.publish_setpoints())
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(APPLY_TIMEOUT_SECONDS):
                while not (publication.done() or self._state.failing_since is not None):
                    await asyncio.wait([publication], timeout=FAST_APPLY_SECONDS)

    async def verify_shifts(self) -> None:
        """Keep the next setpoints from using a shift that has ended since the decision.

        It takes no `planning_lock`, whose holder may be waiting for the equipment or the solver.
        Unused shifts are included, because they take over the load of an unconfirmed one.
        """
        shift_ids = [key for key, each in self._state.bookings.items() if each.status == "accepted"]
        await asyncio.gather(*map(self.requester.verify_booking, shift_ids))

    def _restrict_update(self, update: Update) -> Update:
        """Return what a call may send now. A plan assumes that the equipment follows at once."""
        now = self._get_time()
        self._is_late |= not self._accounts.is_applied_as_decided(now)
        if not self._accounts.restrict_commitments(now):
            return update
        self._is_late = True
        return self._timeline.create_update()

    def _record_attempt(self, update: Update) -> None:
        """Store the setpoints before the call, which may outlast this process."""
        self._timeline.record_publication(update)
        attempted = [record_remote_power(*each) for each in update]
        if self._accounts.record_attempt(attempted, self._get_time()):
            self._save_state()

    def _record_application(self, applied: list[Commitment]) -> None:
        now = self._get_time()
        is_late = self._is_late or not self._accounts.is_applied_as_decided(now)
        self._is_late = False
        self.is_behind_plan |= is_late
        if self._state.failing_since is not None:
            # These admissions have been reported.
            self.admissions.provisional.clear()
        self.is_behind_plan |= self._bookings.is_suspended
        self._state.failing_since, self._bookings.is_suspended = None, False
        self._accounts.record_application(applied, now)
        if self.admissions.provisional:
            self.admissions.record_application(applied, now, is_late=is_late)
            self.is_behind_plan |= self.admissions.catch_up_start > now
            self.changes.notify_waiters()
        self._save_state()

    def _record_failure(self, is_unchanged: bool) -> None:
        self._accounts.record_failure(is_unchanged=is_unchanged)
        if self._state.failing_since is None:
            self._state.failing_since = int(self._get_time())
            self._save_state()
            self.changes.notify_waiters()
        elif self._is_failure_persistent():
            # A release during a call keeps that call's shifts, so it is repeated between calls.
            is_due = not self._bookings.is_suspended or self._bookings.has_accepted_shifts
            self._bookings.is_suspended = True
            if is_due and (self._suspension is None or self._suspension.done()):
                self._suspension = self._tasks.start_task(self.suspend_shifts())

    def _is_failure_persistent(self) -> bool:
        since = self._state.failing_since
        return since is not None and self._get_time() - since >= MAX_FAILURE_SECONDS

    async def suspend_shifts(self) -> None:
        """Until the next success, hold only the capacity under which the equipment may run load."""
        self._bookings.is_suspended = self._state.failing_since is not None
        async with self.planning_lock:
            await self.release_unused()
        self.changes.notify_waiters()
