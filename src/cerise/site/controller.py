"""The site as a library. Times are Unix seconds."""

import asyncio
import dataclasses
import math
import re
from collections.abc import Awaitable, Callable, Sequence
from pathlib import Path
from typing import Self

import structlog

from cerise.client import AsyncClient, Shift
from cerise.config.alliance import Alliance
from cerise.errors import AuthorizationError, InputError
from cerise.identity.principal import TokenRole, read_unverified_principal
from cerise.protocol.codes import INTERVAL_SECONDS
from cerise.protocol.wire import ShiftChange
from cerise.site.bookings import Bookings
from cerise.site.clock import CLOCK_TOLERANCE_SECONDS, Clocks, are_agreed
from cerise.site.follower import ModelFollower
from cerise.site.forecasts import ForecastSource
from cerise.site.freshness import Selection
from cerise.site.limits import list_limits
from cerise.site.log_time import LogTimeReader
from cerise.site.negotiation import Negotiator, Solution
from cerise.site.operator_link import fetch_operator_time
from cerise.site.schedule import Schedule, sum_by_name
from cerise.site.setpoints import (
    ApplySetpoints,
    Decision,
    Setpoint,
    SitePlan,
    WaitForRetry,
    record_remote_power,
)
from cerise.site.settings import Job, Limit, SiteSettings
from cerise.site.shift_requests import ShiftRequester
from cerise.site.shift_watch import ShiftWatch
from cerise.site.solver_thread import Optimizer, SolverWait
from cerise.site.state import STATE_FILE_NAME, Booking, Commitment, Progress, load_state, save_state
from cerise.site.synchronizer import Synchronizer
from cerise.site.tasks import BackgroundTasks
from cerise.site.timeline import Timeline
from cerise.site.view import AllianceView
from cerise.site.workload import Workload

SHIFT_TIMEOUT_SECONDS = 2.0
DECISION_LEAD_SECONDS = 15.0
# A confirmation waits this long for the planning lock, which covers the site's own requests.
_LOCK_TIMEOUT_SECONDS = 4.0
_MAX_INTERVAL_SECONDS = 3600
_logger = structlog.get_logger(__name__)


def get_home_region(alliance: Alliance, token: str) -> str:
    """Return the home region in `token`, which must claim to be a site's of `alliance`."""
    principal = read_unverified_principal(token)
    regions = alliance.topology.regions
    is_own = principal.cluster_id == alliance.cluster_id and principal.region_index < len(regions)
    if (
        principal.role is not TokenRole.SITE
        or not is_own
        or not re.fullmatch(r"[\w.~-]+", token, re.ASCII)
    ):
        raise AuthorizationError(
            "the token is not a site token of this alliance; issue one with `cerise token issue`"
        )
    return regions[principal.region_index].name


class Site:
    """Plans one site's flexible load. Use it as an async context manager.

    `apply_setpoints` gets the last two decided intervals whenever either changes, and must return
    only once the equipment follows them: they count as run, and the shifts that they no longer use
    are released, after it returns. If it raises, it is called again, and after a minute
    the site gives up its shifts, except those that a failed call may have started. Raising
    EquipmentUnchangedError rules that out. `on_shift` gets the answer to each request, each adopted
    shift and each revocation. Without `data_directory`, only the shifts survive a restart.
    After two failed calls in a row, a call with the same setpoints first awaits `wait_for_retry`.
    """

    def __init__(
        self,
        view: AllianceView,
        token: str,
        settings: SiteSettings,
        *,
        prices: ForecastSource,
        meter: ForecastSource,
        apply_setpoints: ApplySetpoints,
        on_shift: Callable[[Shift], None] = lambda _: None,
        data_directory: Path | None = None,
        clocks: Clocks | None = None,
        wait_for_retry: WaitForRetry | None = None,
    ) -> None:
        token = token.strip()
        self.settings = settings
        self.region = get_home_region(view.alliance, token)
        self._view = view
        self.check_settings(settings)
        self._token = token
        self._on_shift = on_shift
        self._state_path = data_directory and data_directory / STATE_FILE_NAME
        self._state = state = load_state(self._state_path)
        self.follower = ModelFollower(
            view, token, model_path=data_directory and data_directory / "model", clocks=clocks
        )
        self.clock = self.follower.guard.clock
        self._log_time = LogTimeReader(
            self.clock, self._fetch_log_time, self._fetch_operator_time, self._record_skew
        )
        self._get_time = self.clock.get_time_seconds
        self._workload = Workload(settings, state)
        self._workload.may_search = False
        self._accounts = self._workload.accounts
        self._bookings = Bookings(settings, state, self.region)
        # A former process whose state is lost may have had any interval.
        step = settings.interval_seconds if state.commitments else _MAX_INTERVAL_SECONDS
        state.extend_unknown_until((int(self._get_time()) // step + 2) * step)
        self._timeline = Timeline(settings, state, self._bookings, self.clock)
        self._tasks = BackgroundTasks()
        # After this wait, a decision or revision continues the last plan.
        self.solver_wait = SolverWait()
        self._optimizer = Optimizer[Solution](self._tasks, self.solver_wait)
        client = self._create_client(token)
        self._synchronizer = synchronizer = Synchronizer(
            interval_seconds=settings.interval_seconds,
            state=state,
            workload=self._workload,
            bookings=self._bookings,
            timeline=self._timeline,
            clock=self.clock,
            tasks=self._tasks,
            apply_setpoints=apply_setpoints,
            wait_for_retry=wait_for_retry,
            create_requester=lambda equipment: ShiftRequester(
                client,
                self._bookings,
                equipment,
                self.clock,
                self._log_time,
                self._save_state,
                on_shift,
            ),
            save_state=self._save_state,
        )
        self._equipment, self._admissions = synchronizer.equipment, synchronizer.admissions
        self._requester, self._planning_lock = synchronizer.requester, synchronizer.planning_lock
        self._negotiator = Negotiator(
            view=view,
            settings=settings,
            state=state,
            guard=self.follower.guard,
            clock=self.clock,
            prices=prices,
            meter=meter,
            workload=self._workload,
            bookings=self._bookings,
            requester=self._requester,
            optimizer=self._optimizer,
            wait=self.solver_wait,
        )
        # Notified when the plan or the setpoints may have changed.
        self.changes = synchronizer.changes
        self.watch = ShiftWatch()
        self._is_listing_due = True
        # The steps of the wall clock that the equipment has been told of.
        self._wall_step_count = 0
        # The Unix and boot times of the start, until a second clock has shown the actual time.
        self._unconfirmed_start: tuple[float, float] | None = None

    async def __aenter__(self) -> Self:
        await self.start()
        return self

    async def __aexit__(self, *_exception: object) -> None:
        await self.close()

    async def start(self, timeout_seconds: float = 0) -> None:
        """Start the background tasks, and wait up to `timeout_seconds` for the time and a model."""
        self._connect_client()
        first_read = self._tasks.start_task(self._log_time.read_first_time())
        waits: list[Awaitable[object]] = [asyncio.wait([first_read], timeout=timeout_seconds)]
        if self.follower.has_model_source():
            self._tasks.start_task(self.follower.run())
            waits.append(self.follower.wait_for_first_poll(timeout_seconds))
        await asyncio.gather(*waits)
        self._adopt_clock_step()
        if not self.clock.is_confirmed:
            self._unconfirmed_start = self._get_time(), self.clock.clocks.get_boot_seconds()
            self._accounts.record_unconfirmed_start(int(self._unconfirmed_start[0]))
        if self._state.bookings:
            self._tasks.start_task(self._synchronizer.publish_setpoints())
            self._tasks.start_task(self.reconcile_shifts())

    async def close(self) -> None:
        """Stop the background tasks and close the connections. Accepted shifts stay booked."""
        # A revocation may start more tasks while the client closes.
        await self._tasks.cancel_tasks(self._requester.client.close)

    @property
    def is_behind_plan(self) -> bool:
        """Whether setpoints were applied late or a shift was split, so a revision is due."""
        return self._synchronizer.is_behind_plan

    @property
    def publication_seconds(self) -> float:
        """The event loop's time for the last call of `apply_setpoints`, which has its own task."""
        return self._synchronizer.publication_seconds

    def take_idle_decision(self, start: int) -> bool:
        """Return, once, whether a failed call has idled a bank that can decide `start` again."""
        is_behind, self._synchronizer.is_behind_plan = self.is_behind_plan, False
        is_bank = self.settings.kind == "battery_bank"
        return is_behind and is_bank and self.is_equipment_current and self._get_time() < start

    @property
    def has_improved_plan(self) -> bool:
        """Whether the optimizer has finished after its wait, so a revision is due."""
        return self._optimizer.has_result

    @property
    def exceeds_limits(self) -> bool:
        """Whether a setpoint that can still change exceeds the power cap or a limit."""
        return self._workload.exceeds_limits(self.get_revision_start())

    @property
    def decided_until(self) -> int:
        """The time at which the last decided interval ends, or 0."""
        return self._state.decided_until

    @property
    def measurement_id(self) -> str | None:
        """The caller's name for the latest energy correction. It is saved with that correction."""
        return self._state.measurement_id

    @property
    def is_equipment_failing(self) -> bool:
        """Whether the last call of `apply_setpoints` raised."""
        return self._state.failing_since is not None

    @property
    def has_call_failed(self) -> bool:
        """Like `is_equipment_failing`, but a call of a former process does not count."""
        return self._equipment.has_call_failed

    @property
    def is_equipment_current(self) -> bool:
        """Whether the equipment has confirmed the present setpoints."""
        return self._equipment.is_current

    @property
    def needs_gateway(self) -> bool:
        """Whether the site can hold a shift."""
        return bool(self.settings.movable_kw or self._state.bookings)

    @property
    def has_shifts(self) -> bool:
        """Whether the site has a record of any shift."""
        return bool(self._state.bookings)

    @property
    def has_unconfirmed_shifts(self) -> bool:
        """Whether a shift carries no load until `reconcile_shifts` or a decision confirms it."""
        return any(each.status == "unconfirmed" for each in self._state.bookings.values())

    @property
    def has_listing_failed(self) -> bool:
        """Whether the site requests no shift until `reconcile_shifts` or a plan has listed them."""
        return self._bookings.has_listing_failed

    @property
    def has_provisional_admissions(self) -> bool:
        """Whether a job's admission depends on the duration of a running plan or call."""
        admissions = self._admissions.provisional.values()
        if not admissions or self.is_equipment_failing:
            return False
        is_planned = all(each.earlier_attempt_count is not None for each in admissions)
        return not (is_planned and self.is_equipment_current)

    @property
    def is_gateway_connected(self) -> bool:
        """Whether a gateway of the home region accepts the token and has a leader."""
        return self._requester.client.is_connected(self.region)

    async def replace_token(self, token: str) -> None:
        """Continue with `token`, which must be of the same site. Running shifts are not affected.

        The gateways send the new connections every revocation that is not yet acknowledged.
        """
        self._token = token.strip()
        self.follower.replace_token(self._token)
        async with self._planning_lock:
            previous, self._requester.client = self._requester.client, self._create_client(token)
            self._connect_client()
            await previous.close()

    def check_settings(self, settings: SiteSettings) -> None:
        """Raise InputError if `settings` name a region that the site cannot reach."""
        destinations = self._view.list_destinations(self.region)
        for region in settings.sinks.keys() - destinations:
            names = ", ".join(destinations)
            raise InputError(f"sinks has the region {region!r}; use any of {names}")

    async def replace_settings(self, settings: SiteSettings) -> None:
        """Continue with checked `settings` of the same `kind`, interval and `efficiency`.

        Call `update_jobs` and `revise_setpoints` next.
        """
        async with self._planning_lock:
            self._accounts.settle_energy(self._get_time())
            self.settings = self._bookings.settings = self._timeline.settings = settings
            self._workload.replace_settings(settings)
            self._negotiator = dataclasses.replace(self._negotiator, settings=settings)

    def replace_jobs(
        self, jobs: Sequence[Job], start: int, delay_seconds: float = 0
    ) -> dict[str, str]:
        """Make `jobs` the workload from `start`. Returns why any is not admitted.

        An admitted job meets its deadline if every interval is decided and applied in time. Any
        other job gets the capacity that is left. A new job must fit although the equipment takes
        `delay_seconds` to follow, and the next revision tries to keep the setpoints until then.
        """
        self._check_regions(jobs)
        self._workload.may_search = True
        try:
            return self._admissions.replace_jobs(jobs, start, delay_seconds, self._get_time())
        finally:
            self._workload.may_search = False

    async def update_jobs(
        self, jobs: Sequence[Job], start: int, delay_seconds: float = 0
    ) -> dict[str, str]:
        """Like `replace_jobs`, but a slow admission does not block the event loop."""
        self._check_regions(jobs)
        return await self._admissions.update_jobs(jobs, start, delay_seconds, self.solver_wait)

    def check_jobs(self, jobs: Sequence[Job], start: int) -> None:
        """Raise the InputError that `replace_jobs` would. Only new and changed jobs cause one."""
        self._check_regions(jobs)
        self._workload.job_list.check_additions(jobs, start)

    def restore_jobs(self, jobs: Sequence[Job]) -> None:
        """Exempt `jobs`, which an earlier process accepted, from `check_jobs`."""
        self._workload.job_list.accepted_jobs.update(jobs)

    async def set_limits(self, limits: Sequence[Limit]) -> dict[str, str]:
        """Durably replace the limits of the intervals in `limits`. Call `revise_setpoints` next.

        Returns why any job has lost its admission.
        """
        start = self.get_revision_start()
        self._accounts.settle_energy(start)
        async with self._workload.precompute_change(
            lambda draft, _: draft.set_limits(limits, start), self.solver_wait, deadline=0
        ):
            reasons = self._workload.set_limits(limits, start)
        self._admissions.record_limit_change(start)
        save_state(self._state_path, self._state)
        return reasons

    def list_limits(self) -> list[Limit]:
        """Return the limits that have not ended, in order."""
        return list_limits(self._state, int(self._get_time()))

    def list_jobs(self) -> list[Progress]:
        """Return the open jobs, with the energy of the setpoints that were applied for them."""
        records = self._accounts.list_applied_progress(self._get_time())
        return records + self._workload.list_deferred_jobs()

    def record_progress(self, name: str, delivered_kwh: float) -> None:
        """Durably correct the energy that the job `name` has received until now."""
        self._workload.record_progress(name, delivered_kwh, self._get_time())
        save_state(self._state_path, self._state)

    def record_stored_energy(self, stored_kwh: float) -> None:
        """Durably correct the energy that a battery bank holds now."""
        self.set_stored_energy(stored_kwh, self.measurement_id or "", int(self._get_time()))
        save_state(self._state_path, self._state)

    def set_stored_energy(self, stored_kwh: float | None, measurement_id: str, start: int) -> None:
        """Correct a battery bank's energy at `start`, unless it is None."""
        if stored_kwh is not None:
            self._accounts.settle_energy(min(self._get_time(), start))
            self._accounts.set_stored_energy(stored_kwh, start)
        self._state.measurement_id = measurement_id

    def get_setpoints(self) -> list[Setpoint]:
        """Return the last two decided intervals. Their rest is as the site's shifts now allow.

        An interval is split where a job's window starts or ends inside it, or its shifts changed.
        """
        return [setpoint for _, setpoint in self._timeline.create_update()]

    def get_decided_setpoint(self) -> Setpoint:
        """Return the mean powers of the last decided interval."""
        return self._timeline.compute_means(self._state.commitments)[-1]

    def starts_remote_load(self, after: float, until: float) -> bool:
        """Return whether a setpoint with remote load starts in the future time (after, until]."""
        return self.has_shifts and self._timeline.starts_remote_load(after, until)

    def ends_setpoint(self, after: float, until: float) -> bool:
        """Return whether a decided power, or a step of a shift, ends in (after, until]."""
        if self.has_shifts and after // INTERVAL_SECONDS < until // INTERVAL_SECONDS:
            return True
        return any(after < each.end <= until for each in self._state.commitments)

    def get_plan(self) -> SitePlan | None:
        """Return the latest plan, if there is one."""
        if (schedule := self._synchronizer.schedule) is None:
            return None
        planned = [
            each for each in schedule.list_commitments(math.inf) if each.start >= self.decided_until
        ]
        return SitePlan(
            self._timeline.compute_means(planned), sum_by_name(schedule.list_shortfalls())
        )

    def can_absorb_delay(self, start: int, delay_seconds: float) -> bool:
        """Return whether the plan has room to make up for a late start of the interval `start`."""
        return self._synchronizer.schedule is None or self._synchronizer.schedule.can_absorb_delay(
            start, delay_seconds
        )

    async def decide_interval(self, start: int) -> Decision:
        """Plan 24 hours from `start`, request shifts, and fix the first interval.

        Call it DECISION_LEAD_SECONDS before `start`, which covers a cluster that does not answer.
        """
        step = self.settings.interval_seconds
        self._tasks.raise_errors()
        await self._log_time.resolve_disagreement()
        async with self._planning_lock:
            self._adopt_clock_step()
            if start % step or start < self.decided_until:
                raise InputError(
                    f"start={start} must be a multiple of {step} and not before the end of the "
                    f"last decided interval, {self.decided_until}"
                )
            self._accounts.settle_energy(min(self._get_time(), start))
            if self._timeline.exceeds_cap_after(revision_start := self.get_revision_start()):
                # The admissions have counted on the energy above the cap.
                job_ids = [each.job_id for each in self._state.jobs if each.is_active]
                self._workload.repeat_admissions(job_ids, revision_start)
                await self._commit_plan(revision_start, self.decided_until)
                await self._publish_plan()
            shortfalls = self._workload.remove_expired_jobs(start)
            self._bookings.remove_ended(start - step)
            selection, schedule = await self._commit_plan(start, start + step)
            synchronization = await self._publish_plan()
            self._is_listing_due = True
        # Equipment that fails to follow must not hold up later decisions.
        await asyncio.wait([synchronization], timeout=DECISION_LEAD_SECONDS)
        version = selection.model.version if selection.model else None
        return Decision(
            self.get_decided_setpoint(),
            selection.current_round,
            version,
            None if version is None else selection.current_round - version,
            selection.fallback_reason,
            sum_by_name(shortfalls + schedule.list_shortfalls()),
            None if version is None else self.follower.last_learned_round,
        )

    async def align_with_clock(self) -> None:
        """Follow a clock step, and withdraw setpoints that reach beyond the next interval.

        They are from another clock or a longer interval. `revise_setpoints` replaces them.
        """
        await self._log_time.resolve_disagreement()
        async with self._planning_lock:
            self._adopt_clock_step()
            now, step = int(self._get_time()), self.settings.interval_seconds
            if self._state.accounted_until > now + CLOCK_TOLERANCE_SECONDS:
                self._accounts.restart_timeline(now, now)
            elif self.decided_until > (now // step + 2) * step:
                self.withdraw_setpoints(now)
            if self.clock.is_confirmed:
                self._state.unconfirmed_starts = []

    def withdraw_setpoints(self, start: int) -> None:
        """Undo the decisions from `start` on, which is not in the past, to make them again."""
        self._accounts.withdraw_commitments(start)

    def get_revision_start(self) -> int:
        """Return the time from which the setpoints can still change: normally the present."""
        return max(int(self._get_time()), self.decided_until - 2 * self.settings.interval_seconds)

    async def revise_setpoints(
        self, start: int, *, has_new_inputs: bool = True, defers_call: bool = False
    ) -> None:
        """Decide again from `start`, a result of `get_revision_start`, after an input has changed.

        This covers the rest of the running interval, even if that was never decided. Without
        `has_new_inputs`, it takes a running or finished optimization instead of starting one.
        With `defers_call`, call `decide_interval` or `start_synchronization` next.
        """
        step = self.settings.interval_seconds
        self._tasks.raise_errors()
        async with self._planning_lock:
            self._is_listing_due, self._synchronizer.is_behind_plan = True, False
            self._accounts.settle_energy(start)
            plan_start = self._admissions.take_plan_start(start)
            end = max(self.decided_until, start - start % step + step)
            retained = self._workload.slice_active_commitments(start, plan_start)
            await self._commit_plan(plan_start, end, retained, has_new_inputs=has_new_inputs)
            if not defers_call:
                await self._publish_plan()

    async def reconcile_shifts(self) -> None:
        """Compare the site's shifts with the servers', which spares the next decision that call."""
        async with self._planning_lock:
            await self._reconcile_bookings(finds_orphans=True)
        self.start_synchronization()

    async def confirm_shifts(self) -> None:
        """Look up the site's shifts, and bring the load of any that is not accepted home."""
        try:
            async with asyncio.timeout(_LOCK_TIMEOUT_SECONDS):
                await self._planning_lock.acquire()
        except TimeoutError:
            # The holder may wait for the solver thread until after the load has started.
            await self._synchronizer.verify_shifts()
            self._tasks.start_task(self._synchronizer.publish_setpoints())
            return
        try:
            await self._requester.confirm_bookings()
        finally:
            self._planning_lock.release()
        self.start_synchronization()

    async def poll_running_shifts(self) -> None:
        """Bring load home that runs, or is about to, under a shift that another program has ended.

        It makes no call while a gateway watches the shifts and has reported no such change. A
        lookup without an answer changes nothing.
        """
        watch = self.watch
        if not watch.is_lookup_due and self._requester.client.is_watching(self.region):
            return
        watch.is_lookup_due = False
        shift_ids = self._timeline.list_used_shift_ids(DECISION_LEAD_SECONDS)
        results = await asyncio.gather(*map(self._requester.has_shift_ended, shift_ids))
        watch.is_lookup_due |= None in results
        if any(results):
            # This waits for the response to a replacement of the site's own.
            await self.confirm_shifts()

    def start_synchronization(self) -> asyncio.Task[None]:
        """Apply the setpoints in the background, and then release the capacity they do not use."""
        return self._synchronizer.start_synchronization()

    async def suspend_shifts(self) -> None:
        """While the equipment fails, give up the shifts under which it cannot be running load."""
        await self._synchronizer.suspend_shifts()

    async def release_shifts(self) -> None:
        """Bring all load home and cancel every shift, as before the site is shut down for good."""
        async with self._planning_lock:
            for booking in self._state.bookings.values():
                if booking.status != "revoked":
                    booking.status = "abandoned"
            await self._synchronizer.publish_setpoints()
            await self._requester.cancel_abandoned(self._get_time())

    def _check_regions(self, jobs: Sequence[Job]) -> None:
        names = [region.name for region in self._view.alliance.topology.regions]
        for job in jobs:
            unknown = [name for name in job.regions or () if name not in names]
            if unknown and job not in self._workload.job_list.accepted_jobs:
                raise InputError(
                    f"job {job.name!r}: regions has {unknown[0]!r}; use any of {', '.join(names)}"
                )

    def _adopt_clock_step(self) -> None:
        previous_time = int(self._get_time())
        if self.clock.adopt_step():
            _logger.warning("clock_stepped", seconds=int(self._get_time()) - previous_time)
            # Before the first plan, nothing has run by the previous time.
            if self._synchronizer.schedule is not None:
                self._accounts.restart_timeline(previous_time, int(self._get_time()))
            self._equipment.record_clock_step()
            self._admissions.catch_up_start = 0
        elif self._wall_step_count < self.clock.wall_step_count:
            # Equipment on the wall clock needs the site's time again.
            self._equipment.record_clock_step()
            self.start_synchronization()
        self._wall_step_count = self.clock.wall_step_count
        if self._unconfirmed_start is not None and self.clock.is_confirmed:
            (assumed_time, boot_seconds), self._unconfirmed_start = self._unconfirmed_start, None
            actual_time = self._get_time() - (self.clock.clocks.get_boot_seconds() - boot_seconds)
            if not are_agreed(assumed_time, actual_time):
                self._workload.correct_start_time(int(assumed_time), int(actual_time))

    async def _fetch_log_time(self) -> float | None:
        if self.needs_gateway:
            return await self._requester.client.read_log_time_seconds(self.region)
        # A site without shifts keeps no connection.
        client = AsyncClient(
            self._view.alliance, self._token, timeout_seconds=SHIFT_TIMEOUT_SECONDS
        )
        try:
            return await client.read_log_time_seconds(self.region)
        finally:
            await client.close()

    async def _fetch_operator_time(self) -> float | None:
        if self.follower.has_model_source():
            # Each announcement has the time.
            return None
        operator_index = read_unverified_principal(self._token).operator_index
        return await fetch_operator_time(self._view, operator_index, SHIFT_TIMEOUT_SECONDS)

    def _record_skew(self, has_skew: bool) -> None:
        self._bookings.has_clock_skew = has_skew
        if has_skew and self.has_shifts:
            self._equipment.record_clock_step()
            self.start_synchronization()

    async def _commit_plan(
        self,
        start: int,
        end: int,
        retained: Sequence[Commitment] = (),
        *,
        has_new_inputs: bool = True,
    ) -> tuple[Selection, Schedule]:
        """Plan from `start`, and make `retained` and then that plan the setpoints until `end`."""
        is_listing_due = self._is_listing_due or self.watch.has_other_shifts_changed
        if is_listing_due or not self._bookings.is_reconciled:
            await self._reconcile_bookings(finds_orphans=self._synchronizer.schedule is None)
        else:
            await self._requester.confirm_bookings()
        confirmation_time = self._get_time()
        selection, schedule = await self._negotiator.negotiate_plan(
            start, [], self._synchronizer.schedule, has_new_inputs=has_new_inputs
        )
        is_outdated = self._get_time() > confirmation_time + SHIFT_TIMEOUT_SECONDS
        if is_outdated and self._bookings.has_accepted_shifts:
            # The plan may have waited for the solver thread, and its load may start at once.
            await self._requester.confirm_bookings()
        self._synchronizer.schedule = schedule
        self._accounts.replace_commitments(
            [
                record_remote_power(each, self._timeline.create_setpoint(each))
                for each in (*retained, *schedule.list_commitments(end))
            ],
            lag_seconds=max(-self.clock.get_lead_seconds("wall"), 0),
        )
        self._admissions.record_plan(schedule)
        self._save_state()
        return selection, schedule

    async def _publish_plan(self) -> asyncio.Task[None]:
        synchronization = self.start_synchronization()
        await self._synchronizer.release_unused()
        return synchronization

    async def _reconcile_bookings(self, *, finds_orphans: bool) -> None:
        self._is_listing_due = False
        self.watch.record_listing()
        self._connect_client()
        # Without movable load, a data center still looks once for the shifts of a lost disk.
        finds_orphans &= self.settings.kind == "data_center" and not self._bookings.is_reconciled
        if self.needs_gateway or finds_orphans:
            deferred_ids = await self._requester.reconcile_bookings()
            self.watch.record_result(self.has_listing_failed)
            if deferred_ids and not self.is_equipment_failing:
                # This brings their load home. After a failure, the next listing replaces them.
                await self._synchronizer.attempt_publication()
                await self._requester.replace_unmarked(deferred_ids)
            await self._requester.cancel_abandoned(self._get_time())
            self._connect_client()

    async def _handle_revocation(self, shift: Shift) -> None:
        booking = self._state.bookings.get(shift.id)
        replaced_id = self._requester.revoke_replaced_booking(shift.id)
        if booking is not None and booking.status != "revoked":
            booking.status = "revoked"
            self._on_shift(shift)
            self._tasks.start_task(self._replace_shift(booking))

        def is_unused() -> bool:
            # Until the response to a replacement, its load is recorded under the replaced shift.
            earliest_time = self.clock.get_earliest_seconds()
            return booking is not None and not any(
                self._equipment.may_run_shift(shift_id, booking, earliest_time)
                for shift_id in (shift.id, replaced_id or shift.id)
            )

        # `replace_token` cancels this callback, which must not interrupt the equipment.
        self._tasks.start_task(self._synchronizer.publish_revocation())
        await self._equipment.wait_for_application(is_unused)

    async def _replace_shift(self, revoked: Booking) -> None:
        async with self._planning_lock:
            if self._synchronizer.schedule is not None:
                start = self.decided_until
                refused = [self._bookings.convert_booking(revoked, start)]
                _, self._synchronizer.schedule = await self._negotiator.negotiate_plan(
                    start, refused, self._synchronizer.schedule
                )
        self.start_synchronization()

    def _handle_shift_change(self, change: ShiftChange) -> None:
        self.watch.record_change(change)
        if ShiftChange.MARKED_ENDED in change:
            self._tasks.start_task(self.poll_running_shifts())

    def _handle_token_refusal(self) -> None:
        self._bookings.is_token_refused = True
        self._tasks.start_task(self._synchronizer.publish_setpoints())

    def _create_client(self, token: str) -> AsyncClient:
        return AsyncClient(
            self._view.alliance,
            token,
            on_revocation=self._handle_revocation,
            revocation_filter=self._bookings.controls_shift,
            on_token_refused=self._handle_token_refusal,
            on_manifest=self._view.adopt_manifest,
            is_site_daemon=True,
            get_time_seconds=self._get_time,
            on_shift_change=self._handle_shift_change,
            timeout_seconds=SHIFT_TIMEOUT_SECONDS,
        )

    def _connect_client(self) -> None:
        """Follow the gateways of the latest manifest, if the site can hold a shift."""
        self._requester.client.adopt_alliance(self._view.alliance)
        if self.needs_gateway:
            self._requester.client.subscribe([self.region])

    def _save_state(self) -> None:
        """Log a failure, such as a full disk. The site can also recover from an older state."""
        try:
            save_state(self._state_path, self._state)
        except OSError as error:
            _logger.error("state_not_saved", reason=str(error))
