"""The site as a daemon: it decides each interval in real time and writes `setpoints.json`."""

import asyncio
import contextlib
import functools
import hashlib
import math
import random
import time
from collections import deque
from collections.abc import Callable, Collection, Mapping
from dataclasses import dataclass
from datetime import UTC, datetime
from pathlib import Path

import msgspec
import structlog

from cerise.concurrency import ChangeSignal, run_until_first
from cerise.config.alliance import Role, load_alliance
from cerise.config.units import format_time
from cerise.errors import CeriseError, InputError
from cerise.files import create_private_directory, exclude_writers, write_file_atomically
from cerise.learning.history.series import Series, SeriesKind
from cerise.learning.planning.flow import load_kernel
from cerise.paths import path_exists
from cerise.site.apply_command import APPLY_TIMEOUT_SECONDS, FAST_APPLY_SECONDS, ApplyCommand
from cerise.site.clock import Clocks
from cerise.site.controller import DECISION_LEAD_SECONDS, Site
from cerise.site.directory import DaemonSettings, Inputs, SiteDirectory
from cerise.site.forecasts import ForecastSource
from cerise.site.forwarding import ReadingForwarder
from cerise.site.job_list import HORIZON_SECONDS
from cerise.site.pacing import Pacer, measure_loop_time
from cerise.site.setpoints import Decision, Setpoint, SitePlan
from cerise.site.settings import Job
from cerise.site.state import STATE_FILE_NAME, Progress
from cerise.site.token_renewer import TokenRenewer
from cerise.site.view import AllianceView

SETPOINTS_FORMAT_VERSION = 1
# The clock is read again this often, because it may be set or the machine suspended.
_POLL_SECONDS = 0.25
# Time for the operator and the region to answer before the first decision.
_WARM_UP_SECONDS = 2.0
# Bounds the revisions that make up for a late `apply_command`, since each of them is late too.
_MAX_CATCH_UP_COUNT = 2
# Covers a plan and a fast call of `apply_command`.
_MIN_BANK_DELAY_SECONDS = 1.0
_LISTING_RETRY_SECONDS = 10.0
# Bounds how long load runs under a shift that another program has cancelled, while no gateway
# reports that. 9,000 running shifts then cause 900 lookups a second.
_SHIFT_POLL_SECONDS = 10.0
# Bounds the listings of a site whose other programs change shifts all the time.
_MIN_CHANGE_LISTING_SECONDS = 10.0
# `jobs.toml` is read although it is open for writing after this long. A writer may never close it.
_WRITER_TIMEOUT_SECONDS = 30.0
# A larger lead of the operator's clock is beyond the next interval, and advances no decision.
_MAX_OPERATOR_LEAD_SECONDS = 300.0
# The successful calls whose durations count. Their number covers about a day.
_APPLY_DURATION_COUNT = 500
# The wait for an admission, and for a plan. It covers the timeout of a mixed-integer program.
_SOLVER_TIMEOUT_SECONDS = 3.0
# The settings that the daemon's components, pending credits or filtered revocations depend on.
_RESTART_FIELDS = (
    "kind",
    "interval_minutes",
    "efficiency",
    "apply_command",
    "forward_readings",
    "adopt_unmarked_shifts",
)
_logger = structlog.get_logger(__name__)


def _get_file_time_ns(path: Path) -> int:
    try:
        return path.stat().st_mtime_ns
    except FileNotFoundError:
        return 0


@dataclass(frozen=True)
class FleetMembership:
    """What a fleet gives each of its sites. The fleet runs `renewer` and passes on its tokens."""

    view: AllianceView
    token: str
    renewer: TokenRenewer
    # The site decides this much earlier, so that the fleet's sites do not all plan at once.
    lead_seconds: float
    pacer: Pacer
    site_index: int


class SiteDaemon:
    """Runs the site in `directory`. A bad job or history file is logged and does not stop it."""

    def __init__(
        self,
        directory: SiteDirectory,
        clocks: Clocks | None = None,
        membership: FleetMembership | None = None,
    ) -> None:
        self.directory = directory
        self._membership = membership
        # Set when `run` has ended.
        self.stopped = asyncio.Event()
        # Held while the API writes to the history.
        self.history_lock = asyncio.Lock()
        self.settings = directory.load_site_settings()
        # The next revision passes `settings` on to the site.
        self._has_new_settings = False
        self._file_jobs = directory.load_file_jobs()
        self._saved_file_jobs = self._file_jobs if path_exists(directory.file_jobs_path) else None
        # The monotonic time until which the present writer of `jobs.toml` defers its reading.
        self._writer_deadline: float | None = None
        self._is_read_deferred = False
        self._posted_jobs = directory.load_posted_jobs()
        # The plan is current while these counts of input changes are equal.
        self._change_count, self._planned_change_count = 1, 0
        self._plan_request = ChangeSignal()
        load_kernel()
        # A history of an unknown format prevents the start.
        directory.history.list_series()
        self._history_digest = b""
        self._job_file_error = ""
        self._apply_durations: deque[float] = deque(maxlen=_APPLY_DURATION_COUNT)
        create_private_directory(directory.data_directory)
        self._command = ApplyCommand(
            self.settings.apply_command, directory.data_directory / "apply.lock"
        )
        if membership is None:
            view = AllianceView(load_alliance(directory.path), directory.store_manifest)
            token = directory.load_token()
        else:
            view, token = membership.view, membership.token
        self.view = view
        self._sources = prices, meter = tuple(
            ForecastSource(
                functools.partial(self._read_history, kind),
                self.settings.interval_seconds,
                is_meter=kind is SeriesKind.LOAD,
            )
            for kind in (SeriesKind.PRICE, SeriesKind.LOAD)
        )
        self.site = Site(
            view,
            token,
            self.settings,
            prices=prices,
            meter=meter,
            apply_setpoints=self._apply_setpoints,
            on_shift=lambda shift: _logger.info("shift", **msgspec.to_builtins(shift)),
            data_directory=directory.data_directory,
            clocks=clocks,
            wait_for_retry=None if membership is None else membership.pacer.wait_for_retry,
        )
        self.site.restore_jobs(self._posted_jobs + (self._saved_file_jobs or []))
        self.forwarder = ReadingForwarder(view, token, directory.history)
        get_time_seconds = self.site.follower.guard.get_time_seconds
        self.renewer = (
            TokenRenewer(view, directory, token, get_time_seconds, self.replace_token)
            if membership is None
            else membership.renewer
        )
        if self.site.measurement_id is None:
            # Release 0.1.0 recorded no ID. It had read a file that is older than its state.
            state_time_ns = (directory.data_directory / STATE_FILE_NAME).stat().st_mtime_ns
            is_applied = self._get_inputs_time_ns() < state_time_ns
            self.site.set_stored_energy(None, self._load_inputs()[1] if is_applied else "", 0)

    async def run(
        self, on_decision: Callable[[Decision], None], *, is_single: bool = False
    ) -> None:
        """Decide until cancelled. With `is_single`, decide the next interval now and return."""
        now = self.site.follower.guard.get_time_seconds()
        if is_single and now + DECISION_LEAD_SECONDS >= self.renewer.principal.expiry_seconds:
            await self.renewer.renew_if_due()
        tasks = [self._decide_intervals(on_decision, is_single)]
        if not is_single:
            self.site.solver_wait.timeout_seconds = _SOLVER_TIMEOUT_SECONDS
            self.site.solver_wait.is_urgent = self._is_plan_urgent
            tasks += [
                self._watch_inputs(),
                self._maintain_shifts(),
                self._confirm_unstarted_shifts(),
                self._poll_shifts(),
                self._list_changed_shifts(),
            ]
            if self._membership is None:
                tasks.append(self.renewer.run())
        if self.settings.forward_readings and self.view.alliance.list_nodes(Role.AGGREGATOR):
            tasks.append(self.forwarder.run())
        try:
            await run_until_first(*tasks)
        finally:
            self.stopped.set()

    def get_datetime(self) -> datetime:
        """Return the time by which the setpoints go."""
        return datetime.fromtimestamp(self.site.clock.get_time_seconds(), UTC)

    def request_plan(self) -> None:
        """Plan again soon, because an input has changed."""
        self._change_count += 1
        self._plan_request.notify_waiters()

    def try_replace_settings(self, settings: DaemonSettings) -> bool:
        """Revise the plan under `settings`. Return False instead if they need a new daemon."""
        self.site.check_settings(settings)
        if any(getattr(settings, x) != getattr(self.settings, x) for x in _RESTART_FIELDS):
            return False
        self.settings, self._has_new_settings = settings, True
        self.request_plan()
        return True

    def check_history(self) -> None:
        """Request a plan if the prices, or readings that affect the cost, have changed."""
        kinds, digest = [SeriesKind.PRICE], hashlib.sha256()
        if self.settings.overrun_price or self.settings.demand_price:
            kinds.append(SeriesKind.LOAD)
        for kind in kinds:
            for key, series in self._read_history(kind, self._get_next_start()).items():
                trimmed = series.trim_missing()
                digest.update(f"{key} {trimmed.first_start}".encode() + trimmed.values.tobytes())
        if digest.digest() != self._history_digest:
            self._history_digest = digest.digest()
            self.request_plan()

    async def wait_for_plan(self) -> SitePlan | None:
        """Return a plan that reflects every change so far."""
        await self._wait_for_revision()
        return self.site.get_plan()

    async def _wait_for_revision(self) -> None:
        change_count = self._change_count
        await self.site.changes.wait_until(lambda: self._planned_change_count >= change_count)

    async def wait_for_first_plan(self) -> None:
        """Return once the site has started and has setpoints."""
        await self.site.changes.wait_until(lambda: self._planned_change_count)

    async def wait_for_admissions(self) -> list[Progress]:
        """Return the jobs once no admission depends on the duration of `apply_command`."""
        await self._wait_for_revision()
        await self.site.changes.wait_until(lambda: not self.site.has_provisional_admissions)
        return self.site.list_jobs()

    def replace_posted_jobs(self, names: Collection[str], jobs: list[Job]) -> bool:
        """Durably replace the posted jobs of `names` by `jobs`. Return whether there were any."""
        start = self.site.get_revision_start()
        for job in jobs:
            if job.deadline.timestamp() <= start:
                raise InputError(
                    f"job {job.name!r}: deadline={job.deadline} is not after {format_time(start)}"
                )
        others = [job for job in self._posted_jobs if job.name not in names]
        has_replaced = len(others) < len(self._posted_jobs)
        posted = [
            job for job in others if job.deadline.timestamp() > start - HORIZON_SECONDS
        ] + jobs
        self.site.check_jobs(self._file_jobs + posted, start)
        self.directory.save_posted_jobs(posted)
        self._posted_jobs = posted
        self.request_plan()
        return has_replaced

    async def replace_token(self, token: str) -> None:
        """Use `token`, which must be of the same site."""
        self.forwarder.replace_token(token)
        await self.site.replace_token(token)
        # The previous token may have been refused, which brought all load home.
        self.request_plan()

    def _get_apply_delay(self) -> float:
        """Return how long a slow `apply_command` may take to follow a change, or 0 if it is fast.

        One call may be in progress, so it is twice the longest recent duration. A bank always has
        a delay, because a change of its power during a call makes its energy uncertain.
        """
        duration_seconds = max(self._apply_durations, default=0)
        if self.settings.kind == "battery_bank" and self.settings.apply_command:
            return max(2 * duration_seconds, _MIN_BANK_DELAY_SECONDS)
        return 2 * duration_seconds if duration_seconds > FAST_APPLY_SECONDS else 0

    def _is_plan_urgent(self) -> bool:
        """Return whether the setpoints exceed a limit, or end before a fast call could."""
        site = self.site
        remaining_seconds = site.decided_until - site.clock.get_time_seconds()
        return site.exceeds_limits or remaining_seconds < 2 * FAST_APPLY_SECONDS

    def _is_decision_due(self, remaining_seconds: float, start: int) -> bool:
        """An interval whose jobs have no spare time gets the whole timeout of `apply_command`.

        The equipment may have the operator's time, so a decision is due by the later clock.
        """
        if remaining_seconds > self.settings.interval_seconds:
            # The decision would remove the running interval from the setpoints.
            return False
        lead_seconds = self.site.clock.get_lead_seconds("operator")
        if not 0 < lead_seconds <= _MAX_OPERATOR_LEAD_SECONDS:
            lead_seconds = 0
        if member := self._membership:
            lead_seconds += member.lead_seconds + member.pacer.get_lead_seconds(member.site_index)
        spare_seconds = remaining_seconds - lead_seconds - DECISION_LEAD_SECONDS
        return spare_seconds <= self._get_apply_delay() or (
            bool(self.settings.apply_command)
            and spare_seconds <= APPLY_TIMEOUT_SECONDS
            and not self.site.can_absorb_delay(start, APPLY_TIMEOUT_SECONDS)
        )

    def _get_poll_seconds(self) -> float:
        member = self._membership
        return _POLL_SECONDS * (member.pacer.get_poll_factor() if member else 1)

    async def _wait_for_poll_or_request(self) -> None:
        """The usual poll is short, and lets consecutive changes share a revision."""
        if (seconds := self._get_poll_seconds()) > _POLL_SECONDS:
            await self._plan_request.wait_for_change(seconds)
        else:
            await asyncio.sleep(seconds)

    def _get_next_start(self) -> int:
        now, interval_seconds = (
            self.site.clock.get_time_seconds(),
            self.settings.interval_seconds,
        )
        return math.ceil(max(now, self.site.decided_until) / interval_seconds) * interval_seconds

    async def _decide_intervals(
        self, on_decision: Callable[[Decision], None], is_single: bool
    ) -> None:
        site, catch_up_count, is_call_deferred = self.site, 0, False
        async with contextlib.AsyncExitStack() as stack:
            stack.push_async_callback(site.close)
            remaining_seconds = self._get_next_start() - site.clock.get_time_seconds()
            await site.start(min(_WARM_UP_SECONDS, remaining_seconds))
            if is_single:
                await self._wait_for_writer()
            while True:
                await site.align_with_clock()
                now = site.clock.get_time_seconds()
                if is_single:
                    step = self.settings.interval_seconds
                    site.withdraw_setpoints(math.ceil(now / step) * step)
                start, change_count = self._get_next_start(), self._change_count
                has_setpoint = is_single or int(now) < site.decided_until
                is_decision_due = is_single or self._is_decision_due(start - now, start)
                if is_call_deferred and has_setpoint and not is_decision_due:
                    site.start_synchronization()
                # One call then covers both intervals. A second one could end after `start`.
                is_call_deferred = is_decision_due and not has_setpoint
                if has_setpoint and is_decision_due:
                    decision = await measure_loop_time(
                        self._make_decision(start), self._record_loop_time
                    )
                    if is_single and self.settings.kind == "battery_bank":
                        # A call that outlasts the decision may still idle the bank.
                        await self._wait_for_equipment()
                        setpoint = site.get_decided_setpoint()
                        decision = msgspec.structs.replace(decision, setpoint=setpoint)
                    is_repeated = is_single and catch_up_count < _MAX_CATCH_UP_COUNT
                    if is_repeated and site.take_idle_decision(start):
                        catch_up_count += 1
                        continue
                    catch_up_count = 0
                    on_decision(decision)
                    if is_single:
                        await self._revise_after_writer()
                        await self._finish_single_run()
                        return
                    continue
                has_new_inputs = not has_setpoint or change_count > self._planned_change_count
                if site.is_equipment_failing:
                    # The next success needs a revision, which ends a bank's idle setpoints.
                    catch_up_count = 0
                is_catch_up = site.is_behind_plan and catch_up_count < _MAX_CATCH_UP_COUNT
                is_due = has_new_inputs or is_catch_up or site.has_improved_plan
                if not (is_due and self._may_start_revision()):
                    await self._wait_for_poll_or_request()
                    continue
                catch_up_count = 0 if has_new_inputs else catch_up_count + is_catch_up
                revision = self._make_revision(has_new_inputs, is_call_deferred)
                await measure_loop_time(revision, self._record_loop_time)
                self._planned_change_count = change_count
                site.changes.notify_waiters()

    async def _make_decision(self, start: int) -> Decision:
        await self._update_inputs(start)
        return await self.site.decide_interval(start)

    async def _make_revision(self, has_new_inputs: bool, defers_call: bool = False) -> None:
        start = self.site.get_revision_start()
        await self._update_inputs(start)
        await self.site.revise_setpoints(
            start, has_new_inputs=has_new_inputs, defers_call=defers_call
        )

    def _may_start_revision(self) -> bool:
        """In a fleet, only an urgent revision or the first under new settings may delay others."""
        is_first = not self._planned_change_count or self._has_new_settings
        if (member := self._membership) is None or is_first:
            return True
        return self._is_plan_urgent() or member.pacer.try_start_revision(member.site_index)

    def _record_loop_time(self, seconds: float) -> None:
        if member := self._membership:
            member.pacer.record_plan(member.site_index, seconds + self.site.publication_seconds)

    async def _wait_for_equipment(self) -> None:
        """Return once the equipment follows the setpoints, or a call has failed."""
        site = self.site
        if not site.has_call_failed:
            synchronization = site.start_synchronization()
            # The call for these setpoints may follow another. Each has its own timeout.
            while not (synchronization.done() or site.has_call_failed):
                await asyncio.wait([synchronization], timeout=APPLY_TIMEOUT_SECONDS)

    async def _finish_single_run(self) -> None:
        """Raise CeriseError unless the equipment confirms the setpoints of a valid `jobs.toml`."""
        site = self.site
        if site.has_unconfirmed_shifts and not site.has_call_failed:
            # A single run has no later listing.
            await site.reconcile_shifts()
        await self._wait_for_equipment()
        if site.is_equipment_failing:
            await site.suspend_shifts()
        # After the decision, which an unreachable operator must not delay.
        await self.renewer.renew_if_due()
        if not site.is_equipment_current:
            raise CeriseError(
                f"the equipment has not confirmed {self.directory.setpoints_path}; see the log, "
                f"and check apply_command={list(self.settings.apply_command)}"
            )
        if self._job_file_error:
            raise InputError(f"{self.directory.inputs_path} was ignored: {self._job_file_error}")

    async def _watch_inputs(self) -> None:
        """Request a plan once a changed `jobs.toml` has stayed the same for one poll.

        An import changes the history's file when it closes its connection.
        """
        inputs_path, history_path = self.directory.inputs_path, self.directory.history.path
        history_time_ns = _get_file_time_ns(history_path)
        planned_time_ns = previous_time_ns = _get_file_time_ns(inputs_path)
        while True:
            await asyncio.sleep(self._get_poll_seconds())
            time_ns = _get_file_time_ns(inputs_path)
            if planned_time_ns != time_ns == previous_time_ns:
                planned_time_ns = time_ns
                self.request_plan()
            previous_time_ns = time_ns
            if self._writer_deadline is not None and not self._poll_writer():
                if self._is_read_deferred:
                    self.request_plan()
                self._is_read_deferred = False
            if (time_ns := _get_file_time_ns(history_path)) != history_time_ns:
                history_time_ns = time_ns
                self.check_history()
                self.forwarder.has_new_readings.set()

    async def _maintain_shifts(self) -> None:
        """Release capacity whenever a setpoint ends, and list the shifts once in each interval.

        The listing has a random phase, so that the sites of a region do not all list at once.
        It is repeated after a reconnection, because an acknowledged revocation is not pushed.
        A failed listing is repeated soon, or the next decisions of many sites would list at once.
        """
        site, step = self.site, self.settings.interval_seconds
        phase_seconds = random.uniform(0.1, 0.8) * step
        previous = site.clock.get_time_seconds()
        was_connected, retry_time, failure_retry_time = True, math.inf, math.inf
        while True:
            await asyncio.sleep(self._get_poll_seconds())
            now = site.clock.get_time_seconds()
            is_connected = site.is_gateway_connected
            if is_connected and site.has_unconfirmed_shifts and retry_time == math.inf:
                retry_time = time.monotonic() + _LISTING_RETRY_SECONDS * random.uniform(0.5, 1)
            if not (is_connected and site.has_listing_failed):
                failure_retry_time = math.inf
            elif failure_retry_time == math.inf:
                failure_retry_time = time.monotonic() + site.watch.draw_retry_delay()
            has_reconnected = is_connected and not was_connected and site.has_shifts
            was_connected = is_connected
            is_periodic = (now - phase_seconds) // step > (previous - phase_seconds) // step
            is_retry_due = time.monotonic() >= min(retry_time, failure_retry_time)
            if is_periodic or has_reconnected or is_retry_due:
                await site.reconcile_shifts()
                retry_time = failure_retry_time = math.inf
            elif site.ends_setpoint(previous, now):
                site.start_synchronization()
            previous = now

    async def _confirm_unstarted_shifts(self) -> None:
        """Confirm decided remote load shortly before it starts, and after a disconnection.

        It has its own task, because a listing waits for the running plan.
        """
        site, was_connected = self.site, True
        previous = site.clock.get_time_seconds()
        while True:
            await asyncio.sleep(self._get_poll_seconds())
            now, is_connected = site.clock.get_time_seconds(), site.is_gateway_connected
            if (
                was_connected and not is_connected and self._has_unstarted_remote_load()
            ) or site.starts_remote_load(
                previous + DECISION_LEAD_SECONDS, now + DECISION_LEAD_SECONDS
            ):
                await site.confirm_shifts()
            previous, was_connected = now, is_connected

    async def _poll_shifts(self) -> None:
        await asyncio.sleep(random.uniform(0, _SHIFT_POLL_SECONDS))
        while True:
            await self.site.poll_running_shifts()
            await asyncio.sleep(_SHIFT_POLL_SECONDS)

    async def _list_changed_shifts(self) -> None:
        while True:
            await self.site.watch.wait_until_listing_is_due()
            is_change = self.site.watch.has_other_shifts_changed
            await self.site.reconcile_shifts()
            if is_change:
                await asyncio.sleep(_MIN_CHANGE_LISTING_SECONDS)

    def _has_unstarted_remote_load(self) -> bool:
        now, is_applied = self.site.clock.get_time_seconds(), self.site.is_equipment_current
        return any(
            each.remote_loads and (each.start if is_applied else each.end).timestamp() > now
            for each in self.site.get_setpoints()
        )

    def _get_inputs_time_ns(self) -> int:
        return _get_file_time_ns(self.directory.inputs_path)

    def _load_inputs(self) -> tuple[Inputs, str]:
        """Return `jobs.toml`, and a measurement ID that changes whenever the file is written."""
        time_ns = self._get_inputs_time_ns()
        inputs = self.directory.load_inputs()
        return inputs, f"{time_ns} {inputs.stored_kwh}"

    def _record_writer(self, has_writer: bool) -> bool:
        """Return whether `jobs.toml` has a writer whose timeout has not expired."""
        now = time.monotonic()
        if not has_writer:
            self._writer_deadline = None
        elif self._writer_deadline is None:
            self._writer_deadline = now + _WRITER_TIMEOUT_SECONDS
        return self._writer_deadline is not None and now < self._writer_deadline

    def _poll_writer(self) -> bool:
        with exclude_writers(self.directory.inputs_path) as has_writer:
            return self._record_writer(has_writer)

    async def _wait_for_writer(self) -> None:
        """Wait for a writer of `jobs.toml`, at most until the next interval's decision is due."""
        get_time, step = self.site.clock.get_time_seconds, self.settings.interval_seconds
        while self._poll_writer() and -get_time() % step > DECISION_LEAD_SECONDS:
            await asyncio.sleep(_POLL_SECONDS)

    async def _revise_after_writer(self) -> None:
        """Revise a single decision that was due while `jobs.toml` had a writer."""
        while self._is_read_deferred:
            _logger.warning("job_file_has_writer", reason="the setpoints will be revised")
            while self._poll_writer():
                await asyncio.sleep(_POLL_SECONDS)
            await self._make_revision(has_new_inputs=True)

    def _read_job_file(self, start: int) -> None:
        try:
            with exclude_writers(self.directory.inputs_path) as has_writer:
                self._is_read_deferred = self._record_writer(has_writer)
                if self._is_read_deferred:
                    return
                inputs, measurement_id = self._load_inputs()
            if measurement_id != self.site.measurement_id:
                # The measurement precedes the rest of the running setpoint.
                measurement_time = min(start, self.site.get_revision_start())
                self.site.set_stored_energy(inputs.stored_kwh, measurement_id, measurement_time)
            self.site.check_jobs(inputs.jobs + self._posted_jobs, start)
            self._file_jobs, self._job_file_error = inputs.jobs, ""
            if inputs.jobs != self._saved_file_jobs:
                self.directory.save_file_jobs(inputs.jobs)
                self._saved_file_jobs = inputs.jobs
        except InputError as error:
            self._job_file_error = str(error)
            _logger.error("jobs_not_updated", reason=str(error))
        except OSError as error:
            _logger.error("jobs_not_saved", reason=str(error))

    async def _update_inputs(self, start: int) -> None:
        if self._has_new_settings:
            self._has_new_settings = False
            await self.site.replace_settings(self.settings)
        for source in self._sources:
            source.discard_forecasts()
        self._read_job_file(start)
        try:
            jobs = self._file_jobs + self._posted_jobs
            reasons = await self.site.update_jobs(jobs, start, self._get_apply_delay())
            for name, reason in reasons.items():
                _logger.error("job_not_admitted", job=name, reason=reason)
        except InputError as error:
            _logger.error("jobs_not_updated", reason=str(error))

    def _read_history(self, kind: SeriesKind, start: int) -> Mapping[str, Series]:
        try:
            return self.directory.read_history(kind, start, self.site.region)
        except CeriseError as error:
            _logger.error("history_not_read", reason=str(error))
            return {}

    async def _apply_setpoints(self, setpoints: list[Setpoint]) -> None:
        path = self.directory.setpoints_path
        document = {
            "format_version": SETPOINTS_FORMAT_VERSION,
            "time": self.get_datetime(),
            "setpoints": setpoints,
        }
        write_file_atomically(path, msgspec.json.encode(document))
        if self.settings.apply_command:
            start_seconds = time.monotonic()
            await self._command.run_command(path)
            duration_seconds = time.monotonic() - start_seconds
            self._apply_durations.append(min(duration_seconds, APPLY_TIMEOUT_SECONDS))
