"""The site as a daemon: it decides each interval in real time and writes `setpoints.json`."""

import asyncio
import functools
import math
import random
import time
from collections.abc import Callable, Collection, Mapping

import msgspec
import structlog

from cerise.concurrency import run_until_first
from cerise.config.alliance import Role, load_alliance
from cerise.config.units import format_time
from cerise.errors import CeriseError, InputError
from cerise.files import write_file_atomically
from cerise.identity.manifests import install_manifest
from cerise.learning.history.series import Series, SeriesKind
from cerise.site.apply_command import ApplyCommand
from cerise.site.controller import DECISION_LEAD_SECONDS, Site
from cerise.site.directory import Inputs, SiteDirectory
from cerise.site.forecasts import ForecastSource
from cerise.site.forwarding import ReadingForwarder
from cerise.site.freshness import Clocks
from cerise.site.setpoints import Decision, Setpoint, SitePlan
from cerise.site.settings import Job
from cerise.site.state import STATE_FILE_NAME
from cerise.site.token_renewer import TokenRenewer
from cerise.site.view import AllianceView
from cerise.site.workload import HORIZON_SECONDS

SETPOINTS_FORMAT_VERSION = 1
# The clock is read again this often, because it may be set or the machine suspended.
_POLL_SECONDS = 0.25
# Time for the operator to confirm a model before the first decision.
_WARM_UP_SECONDS = 2.0
# Bounds the revisions that make up for a late `apply_command`, since each of them is late too.
_MAX_CATCH_UP_COUNT = 2
_LISTING_RETRY_SECONDS = 10.0
_logger = structlog.get_logger(__name__)


class SiteDaemon:
    """Runs the site in `directory`. A bad job or history file is logged and does not stop it."""

    def __init__(self, directory: SiteDirectory, clocks: Clocks | None = None) -> None:
        self.directory = directory
        self.settings = directory.load_site_settings()
        self._file_jobs = directory.load_inputs().jobs
        self._posted_jobs = directory.load_posted_jobs()
        # The plan is current while these counts of input changes are equal.
        self._change_count, self._planned_change_count = 1, 0
        directory.read_history(SeriesKind.PRICE, 0)
        directory.data_directory.mkdir(mode=0o700, exist_ok=True)
        self._command = ApplyCommand(
            self.settings.apply_command, directory.data_directory / "apply.lock"
        )
        self.view = view = AllianceView(
            load_alliance(directory.path),
            lambda manifest: install_manifest(directory.path, manifest, "the served manifest"),
        )
        self._sources = prices, meter = tuple(
            ForecastSource(
                functools.partial(self._read_history, kind),
                self.settings.interval_seconds,
                is_meter=kind is SeriesKind.LOAD,
            )
            for kind in (SeriesKind.PRICE, SeriesKind.LOAD)
        )
        token = directory.load_token()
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
        )
        self.forwarder = ReadingForwarder(view, token, directory.history)
        self.renewer = TokenRenewer(
            view, directory, token, self.site.follower.guard.get_time_seconds, self._replace_token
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
            tasks += [self._watch_inputs(), self._maintain_shifts(), self.renewer.run()]
        if self.settings.forward_readings and self.view.alliance.list_nodes(Role.AGGREGATOR):
            tasks.append(self.forwarder.run())
        await run_until_first(*tasks)

    def request_plan(self) -> None:
        """Plan again soon, because an input has changed."""
        self._change_count += 1

    async def wait_for_plan(self) -> SitePlan | None:
        """Return a plan that reflects every change so far."""
        change_count = self._change_count
        await self.site.changes.wait_until(lambda: self._planned_change_count >= change_count)
        return self.site.get_plan()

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

    async def _replace_token(self, token: str) -> None:
        self.forwarder.replace_token(token)
        await self.site.replace_token(token)
        # The previous token may have been refused, which brought all load home.
        self.request_plan()

    def _get_next_start(self) -> int:
        now, interval_seconds = (
            self.site.follower.guard.get_time_seconds(),
            self.settings.interval_seconds,
        )
        return math.ceil(max(now, self.site.decided_until) / interval_seconds) * interval_seconds

    async def _decide_intervals(
        self, on_decision: Callable[[Decision], None], is_single: bool
    ) -> None:
        site, is_warm, catch_up_count = self.site, False, 0
        warm_up_end = time.monotonic() + _WARM_UP_SECONDS
        async with site:
            while True:
                now = site.follower.guard.get_time_seconds()
                start, change_count = self._get_next_start(), self._change_count
                if start - now > HORIZON_SECONDS:
                    raise InputError(
                        f"the site has decided until {format_time(start)}, but the time is "
                        f"{format_time(now)}; correct the clock, or delete data/state.json"
                    )
                has_setpoint = is_single or now < site.decided_until
                if has_setpoint and (is_single or now >= start - DECISION_LEAD_SECONDS):
                    if not is_warm:
                        timeout_seconds = min(warm_up_end - time.monotonic(), start - now)
                        await site.follower.wait_for_first_poll(timeout_seconds)
                        is_warm = True
                        continue
                    catch_up_count = 0
                    self._update_inputs(start)
                    on_decision(await site.decide_interval(start))
                    if is_single:
                        # After the decision, which an unreachable operator must not delay.
                        await self.renewer.renew_if_due()
                        return
                    continue
                if not has_setpoint or change_count > self._planned_change_count:
                    catch_up_count = 0
                elif site.is_behind_plan and catch_up_count < _MAX_CATCH_UP_COUNT:
                    catch_up_count += 1
                else:
                    await asyncio.sleep(_POLL_SECONDS)
                    continue
                start = site.get_revision_start()
                self._update_inputs(start)
                await site.revise_setpoints(start)
                self._planned_change_count = change_count
                site.changes.notify_waiters()

    async def _watch_inputs(self) -> None:
        """Request a plan once a changed `jobs.toml` has stayed the same for one poll."""
        planned_time_ns = previous_time_ns = self._get_inputs_time_ns()
        while True:
            await asyncio.sleep(_POLL_SECONDS)
            time_ns = self._get_inputs_time_ns()
            if planned_time_ns != time_ns == previous_time_ns:
                planned_time_ns = time_ns
                self.request_plan()
            previous_time_ns = time_ns

    async def _maintain_shifts(self) -> None:
        """Release capacity whenever a setpoint ends, and list the shifts once in each interval.

        The listing has a random phase, so that the sites of a region do not all list at once.
        It is repeated after a reconnection, because an acknowledged revocation is not pushed.
        """
        site, step = self.site, self.settings.interval_seconds
        phase_seconds = random.uniform(0.1, 0.8) * step
        previous = site.follower.guard.get_time_seconds()
        was_connected, retry_time = True, math.inf
        while True:
            await asyncio.sleep(_POLL_SECONDS)
            now = site.follower.guard.get_time_seconds()
            is_connected = site.is_gateway_connected
            if is_connected and site.has_unconfirmed_shifts and retry_time == math.inf:
                retry_time = time.monotonic() + _LISTING_RETRY_SECONDS * random.uniform(0.5, 1)
            is_reconnected = is_connected and not was_connected and site.has_shifts
            was_connected = is_connected
            is_periodic = (now - phase_seconds) // step > (previous - phase_seconds) // step
            if is_periodic or is_reconnected or time.monotonic() >= retry_time:
                await site.reconcile_shifts()
                retry_time = math.inf
            elif any(previous < each.end.timestamp() <= now for each in site.get_setpoints()):
                site.start_synchronization()
            previous = now

    def _get_inputs_time_ns(self) -> int:
        try:
            return self.directory.inputs_path.stat().st_mtime_ns
        except FileNotFoundError:
            return 0

    def _load_inputs(self) -> tuple[Inputs, str]:
        """Return `jobs.toml`, and a measurement ID that changes whenever the file is written."""
        time_ns = self._get_inputs_time_ns()
        inputs = self.directory.load_inputs()
        return inputs, f"{time_ns} {inputs.stored_kwh}"

    def _update_inputs(self, start: int) -> None:
        for source in self._sources:
            source.discard_forecasts()
        try:
            inputs, measurement_id = self._load_inputs()
            if measurement_id != self.site.measurement_id:
                self.site.set_stored_energy(inputs.stored_kwh, measurement_id, start)
            self.site.check_jobs(inputs.jobs + self._posted_jobs, start)
            self._file_jobs = inputs.jobs
        except InputError as error:
            _logger.error("jobs_not_updated", reason=str(error))
        try:
            jobs = self._file_jobs + self._posted_jobs
            for name, reason in self.site.replace_jobs(jobs, start).items():
                _logger.error("job_not_admitted", job=name, reason=reason)
        except InputError as error:
            _logger.error("jobs_not_updated", reason=str(error))

    def _read_history(self, kind: SeriesKind, start: int) -> Mapping[str, Series]:
        try:
            return self.directory.read_history(kind, start)
        except CeriseError as error:
            _logger.error("history_not_read", reason=str(error))
            return {}

    async def _apply_setpoints(self, setpoints: list[Setpoint]) -> None:
        path = self.directory.setpoints_path
        document = {"format_version": SETPOINTS_FORMAT_VERSION, "setpoints": setpoints}
        write_file_atomically(path, msgspec.json.encode(document))
        if self.settings.apply_command:
            await self._command.run_command(path)
