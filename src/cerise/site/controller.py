"""The site as a library."""

import asyncio
import contextlib
import re
from collections.abc import Awaitable, Callable, Coroutine, Sequence
from datetime import UTC, datetime
from pathlib import Path
from typing import Any, Self

import msgspec
import numpy as np
import structlog

from cerise.client import AsyncClient, Shift
from cerise.concurrency import ChangeSignal
from cerise.config.alliance import Alliance, Role
from cerise.errors import AuthorizationError, InputError
from cerise.identity.principal import TokenRole, read_unverified_principal
from cerise.learning import sites
from cerise.learning.model.dimensions import QUANTILE_COUNT
from cerise.learning.outlook import create_outlook
from cerise.protocol.codes import HORIZON_INTERVAL_COUNT, INTERVAL_SECONDS
from cerise.site.billing import compute_current_tariff, record_home_energy
from cerise.site.bookings import Bookings
from cerise.site.follower import ModelFollower
from cerise.site.forecasts import ForecastSource
from cerise.site.freshness import Clocks, FallbackReason, Selection
from cerise.site.settings import Job, SiteSettings
from cerise.site.state import STATE_FILE_NAME, Commitment, Progress, load_state, save_state
from cerise.site.view import AllianceView
from cerise.site.workload import HORIZON_SECONDS, Schedule, Workload, sum_by_name

# Later shifts are planned but not yet requested, because their forecasts will still change.
BOOKING_WINDOW_SECONDS = 3600
# After a refusal or a partial grant the planner tries its next best option, up to this often.
MAX_REQUEST_ROUND_COUNT = 3
SHIFT_TIMEOUT_SECONDS = 2.0
DECISION_LEAD_SECONDS = 15.0
_RETRY_SECONDS = 1.0
_logger = structlog.get_logger(__name__)


class RemoteLoad(msgspec.Struct, frozen=True):
    """Load that runs in `region` under an accepted shift."""

    shift_id: str
    region: str
    power_kw: float


class Setpoint(msgspec.Struct, frozen=True):
    """What to run in one interval. `home_kw` is negative while a battery discharges."""

    start: datetime
    end: datetime
    home_kw: float
    remote_loads: list[RemoteLoad]
    job_power_kw: dict[str, float]


class Decision(msgspec.Struct, frozen=True):
    """One decided interval. Without `model_version`, the local policy decided it."""

    setpoint: Setpoint
    current_round: int
    model_version: int | None
    model_age_rounds: int | None
    fallback_reason: FallbackReason | None
    # The energy that each job will lack at its deadline, or lacked if that has just passed.
    missed_kwh: dict[str, float]


class SitePlan(msgspec.Struct, frozen=True):
    """The undecided intervals as last planned, with the shifts that the site holds for them."""

    intervals: list[Setpoint]
    missed_kwh: dict[str, float]


ApplySetpoints = Callable[[list[Setpoint]], Awaitable[None]]


def get_home_region(alliance: Alliance, token: str) -> str:
    """Return the home region in `token`, which must claim to be a site's of `alliance`."""
    principal = read_unverified_principal(token)
    regions = alliance.topology.regions
    is_own = principal.cluster_id == alliance.cluster_id and principal.region_index < len(regions)
    if (
        principal.role is not TokenRole.SITE
        or not is_own
        or not re.fullmatch(r"[\w.-]+", token, re.ASCII)
    ):
        raise AuthorizationError(
            "the token is not a site token of this alliance; issue one with `cerise token issue`"
        )
    return regions[principal.region_index].name


class Site:
    """Plans one site's flexible load. Use it as an async context manager.

    `apply_setpoints` gets the last two decided intervals whenever either changes, and must return
    only once the equipment follows them: a revocation is acknowledged after it returns. If it
    raises, it is called again. `on_shift` gets the answer to each request, and each revocation.
    Without `data_directory`, nothing survives a restart.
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
    ) -> None:
        self._token = token.strip()
        self.settings = settings
        self.region = get_home_region(view.alliance, self._token)
        self._view = view
        self._prices, self._meter = prices, meter
        self._apply_setpoints = apply_setpoints
        self._on_shift = on_shift
        self._state_path = data_directory and data_directory / STATE_FILE_NAME
        self._state = load_state(self._state_path)
        self.follower = ModelFollower(
            view, self._token, model_path=data_directory and data_directory / "model", clocks=clocks
        )
        self._workload = Workload(settings, self._state)
        self._bookings = Bookings(
            self._state, self.region, settings.interval_seconds, self._save_state
        )
        self._client = AsyncClient(
            view.alliance,
            self._token,
            on_revocation=self._handle_revocation,
            on_manifest=view.adopt_manifest,
            timeout_seconds=SHIFT_TIMEOUT_SECONDS,
        )
        # Notified when the plan or the setpoints may have changed.
        self.changes = ChangeSignal()
        self._latest_schedule: tuple[int, Schedule] | None = None
        self._planning_lock = asyncio.Lock()
        self._setpoint_lock = asyncio.Lock()
        self._applied_setpoints: list[Setpoint] | None = None
        self._tasks: set[asyncio.Task[None]] = set()

    async def __aenter__(self) -> Self:
        if self._view.alliance.list_nodes(Role.OPERATOR):
            self._start_task(self.follower.run())
        if self._state.bookings:
            self._start_task(self._confirm_stored_shifts())
        self._connect_client()
        return self

    async def __aexit__(self, *_exception: object) -> None:
        await self.close()

    async def close(self) -> None:
        """Stop the background tasks and close the connections. Accepted shifts stay booked."""
        await self._client.close()
        tasks, self._tasks = self._tasks, set()
        for task in tasks:
            task.cancel()
        for task in tasks:
            with contextlib.suppress(asyncio.CancelledError):
                await task

    @property
    def decided_until(self) -> int:
        """The Unix time at which the last decided interval ends, or 0."""
        return self._state.commitments[-1].end if self._state.commitments else 0

    def replace_jobs(self, jobs: Sequence[Job], start: int) -> dict[str, str]:
        """Make `jobs` the workload from Unix time `start`. Returns why any is not admitted.

        An admitted job meets its deadline if `decide_interval` is called for every interval.
        Any other job gets the capacity that is left.
        """
        self._check_start(start)
        return self._workload.replace_jobs(jobs, start)

    @property
    def measurement_id(self) -> str | None:
        """The caller's name for the latest energy correction. It is saved with that correction."""
        return self._state.measurement_id

    def set_stored_energy(self, stored_kwh: float | None, measurement_id: str = "") -> None:
        """Correct a battery bank's energy at the end of the last decided interval, unless None."""
        if stored_kwh is not None:
            self.settings.create_planner_site([], stored_kwh)
            self._state.stored_kwh = stored_kwh
        self._state.measurement_id = measurement_id

    def check_jobs(self, jobs: Sequence[Job], start: int) -> None:
        """Raise the InputError that `replace_jobs` would."""
        self._workload.select_open_jobs(jobs, start)

    def list_jobs(self) -> list[Progress]:
        return [progress for progress in self._state.jobs if progress.is_active]

    def record_progress(self, name: str, delivered_kwh: float) -> None:
        """Durably correct the energy that the job `name` has received until now."""
        self._workload.record_progress(name, delivered_kwh, self.follower.guard.get_time_seconds())
        self._save_state()

    def record_stored_energy(self, stored_kwh: float) -> None:
        """Durably correct the energy that a battery bank holds now."""
        self._workload.record_stored_energy(stored_kwh, self.follower.guard.get_time_seconds())
        self._save_state()

    async def update_plan(self, start: int) -> None:
        """Plan from Unix time `start` and request shifts, without deciding an interval."""
        async with self._planning_lock:
            self._check_start(start)
            await self._negotiate_plan(start, [])

    def get_plan(self) -> SitePlan | None:
        """Return the latest plan, if there is one."""
        if self._latest_schedule is None:
            return None
        start, schedule = self._latest_schedule
        plan, intervals = schedule.plan, []
        for power_kw, job_kw in zip(
            plan.power_kw.tolist(), plan.job_power_kw.T.tolist(), strict=True
        ):
            end = start + self.settings.interval_seconds
            if start >= self.decided_until:
                job_power_kw = sum_by_name(zip(schedule.jobs, job_kw, strict=True))
                intervals.append(
                    self._create_setpoint(Commitment(start, end, power_kw, job_power_kw))
                )
            start = end
        return SitePlan(intervals, sum_by_name(schedule.list_shortfalls()))

    async def decide_interval(self, start: int) -> Decision:
        """Plan 24 hours from Unix time `start`, request shifts, and fix the first interval.

        Call it DECISION_LEAD_SECONDS before `start`, which covers a cluster that does not answer.
        """
        self._raise_task_errors()
        async with self._planning_lock:
            self._check_start(start)
            self._connect_client()
            shortfalls = self._workload.remove_expired_jobs(start)
            self._bookings.remove_ended(start - self.settings.interval_seconds)
            await self._bookings.settle_bookings(self._client)
            selection, schedule = await self._negotiate_plan(start, [])
            commitment = self._workload.commit_interval(start, schedule)
            self._state.commitments = [*self._state.commitments[-1:], commitment]
            if self.settings.demand_price:
                hours = self.settings.interval_seconds / 3600
                record_home_energy(self._state, start, hours * self.get_setpoints()[-1].home_kw)
            now, power_kw = self.follower.guard.get_time_seconds(), schedule.plan.power_kw
            for answer in await self._bookings.release_unused(self._client, power_kw, now):
                self._on_shift(answer)
            self._save_state()
        # Equipment that fails to follow must not hold up later decisions.
        publishing = self._start_task(self._publish_setpoints())
        await asyncio.wait([publishing], timeout=DECISION_LEAD_SECONDS)
        version = selection.model.version if selection.model else None
        return Decision(
            self.get_setpoints()[-1],
            selection.current_round,
            version,
            None if version is None else selection.current_round - version,
            selection.fallback_reason,
            sum_by_name(shortfalls + schedule.list_shortfalls()),
        )

    def get_setpoints(self) -> list[Setpoint]:
        """Return the last two decided intervals, as the shifts that the site holds now allow."""
        return list(map(self._create_setpoint, self._state.commitments))

    def _create_setpoint(self, commitment: Commitment) -> Setpoint:
        assignments = self._bookings.assign_remote_power(commitment)
        remote_loads = [RemoteLoad(key, *value) for key, value in assignments.items()]
        return Setpoint(
            datetime.fromtimestamp(commitment.start, UTC),
            datetime.fromtimestamp(commitment.end, UTC),
            commitment.power_kw - sum(load.power_kw for load in remote_loads),
            remote_loads,
            commitment.job_power_kw,
        )

    async def release_shifts(self) -> None:
        """Bring all load home and cancel every shift, as before the site is shut down for good."""
        async with self._planning_lock:
            self._bookings.release_all()
            await self._publish_setpoints()
            await self._bookings.settle_bookings(self._client)

    async def _negotiate_plan(
        self, start: int, refused: list[sites.Shift]
    ) -> tuple[Selection, Schedule]:
        """Request the plan's next shifts and plan again, until it needs no more or none is left."""
        remaining_count = MAX_REQUEST_ROUND_COUNT
        window_count = BOOKING_WINDOW_SECONDS // self.settings.interval_seconds
        tariff = self.settings.create_tariff()
        if tariff.demand_price:
            meters = self._meter.read_history(start).values()
            tariff = compute_current_tariff(self.settings, self._state, meters, start)
        while True:
            # The model is selected for each plan, because a request may outlast its validity.
            selection = self.follower.guard.select_model()
            outlook = self._create_outlook(selection, start, 0 if remaining_count else window_count)
            accepted = self._bookings.list_accepted(start)
            schedule = self._workload.create_schedule(start, outlook, tariff, accepted, refused)
            self._latest_schedule = start, schedule
            shifts = [shift for shift in schedule.plan.shifts if shift.start_index < window_count]
            if not shifts:
                return selection, schedule
            remaining_count -= 1
            answers = await self._bookings.request_shifts(self._client, start, shifts)
            for shift, answer in zip(shifts, answers, strict=True):
                self._on_shift(answer)
                refused += self._bookings.list_exhausted(start, shift, answer)
                if answer.status in ("unknown", "rejected"):
                    remaining_count = 0

    def _create_outlook(self, selection: Selection, start: int, home_count: int) -> sites.Outlook:
        """Return the forecasts. No new shift is possible in the first `home_count` intervals."""
        interval_seconds = self.settings.interval_seconds
        starts = np.arange(start, start + HORIZON_SECONDS, interval_seconds)
        base_load_kw = np.zeros((len(starts), QUANTILE_COUNT))
        prices = self._prices.compute_forecasts(selection.model, start)
        if self.settings.overrun_price or self.settings.demand_price:
            base_load_kw = sum(
                self._meter.compute_forecasts(selection.model, start).values(), base_load_kw
            )
        if self.region not in prices:
            return create_outlook(interval_seconds, np.zeros(len(starts)), base_load_kw)
        now = self.follower.guard.get_time_seconds()
        first_start = max(now - now % INTERVAL_SECONDS, start + home_count * interval_seconds)
        last_start = now + HORIZON_INTERVAL_COUNT * INTERVAL_SECONDS - interval_seconds
        is_bookable = (first_start <= starts) & (starts <= last_start)
        remote_prices = {
            region: np.where(is_bookable, prices[region], np.nan)
            for region in prices
            if self.settings.movable_kw and region in self._view.list_destinations(self.region)
        }
        return create_outlook(interval_seconds, prices[self.region], base_load_kw, remote_prices)

    async def _handle_revocation(self, shift: Shift) -> None:
        start = self.decided_until
        revoked = self._bookings.remove_revoked(shift.id, start)
        if revoked is not None:
            self._on_shift(shift)
            self._start_task(self._replace_shift(start, revoked))
        await self._publish_setpoints()

    async def _replace_shift(self, start: int, revoked: sites.Shift) -> None:
        async with self._planning_lock:
            # A decision that ran in the meantime has already planned without the shift.
            if start == self.decided_until:
                await self._negotiate_plan(start, [revoked])

    async def _confirm_stored_shifts(self) -> None:
        self._start_task(self._publish_setpoints())
        async with self._planning_lock:
            await self._bookings.settle_bookings(self._client)
        await self._publish_setpoints()

    async def _publish_setpoints(self) -> None:
        """Return once `apply_setpoints` has succeeded with the present setpoints or later ones."""
        self.changes.notify_waiters()
        async with self._setpoint_lock:
            while (setpoints := self.get_setpoints()) != self._applied_setpoints:
                self._applied_setpoints = None
                try:
                    await self._apply_setpoints(setpoints)
                    self._applied_setpoints = setpoints
                except Exception as error:
                    _logger.error("setpoints_not_applied", reason=repr(error))
                    await asyncio.sleep(_RETRY_SECONDS)

    def _connect_client(self) -> None:
        """Follow the gateways of the latest manifest, if the site can hold a shift."""
        self._client.adopt_alliance(self._view.alliance)
        if self.settings.movable_kw or self._state.bookings:
            self._client.subscribe([self.region])

    def _check_start(self, start: int) -> None:
        if start % self.settings.interval_seconds or start < self.decided_until:
            raise InputError(
                f"start={start} must be a multiple of {self.settings.interval_seconds} and not "
                f"before the end of the last decided interval, {self.decided_until}"
            )

    def _save_state(self) -> None:
        save_state(self._state_path, self._state)

    def _start_task(self, coroutine: Coroutine[Any, Any, None]) -> asyncio.Task[None]:
        task = asyncio.create_task(coroutine)
        self._tasks.add(task)
        return task

    def _raise_task_errors(self) -> None:
        for task in [task for task in self._tasks if task.done()]:
            self._tasks.remove(task)
            task.result()
