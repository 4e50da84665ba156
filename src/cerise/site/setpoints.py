"""What a site tells its equipment, and what it knows of the equipment's state."""

import asyncio
import sys
from collections import defaultdict
from collections.abc import Awaitable, Callable, Coroutine
from datetime import datetime
from typing import Any

import msgspec
import structlog

from cerise.concurrency import ChangeSignal, run_until_first
from cerise.errors import CeriseError
from cerise.site.freshness import FallbackReason
from cerise.site.state import Booking, Commitment, RemoteLoad

_RETRY_SECONDS = 1.0
_logger = structlog.get_logger(__name__)

WaitForRetry = Callable[[], Coroutine[Any, Any, None]]


class EquipmentUnchangedError(CeriseError):
    """`apply_setpoints` has failed, and is certain that no equipment got any of the setpoints."""


class Setpoint(msgspec.Struct, frozen=True):
    """What to run from `start` to `end`. `home_kw` is negative while a battery discharges."""

    start: datetime
    end: datetime
    home_kw: float
    remote_loads: list[RemoteLoad]
    job_power_kw: dict[str, float]


class Decision(msgspec.Struct, frozen=True):
    """One decided interval's mean powers. Without `model_version`, the local policy decided it."""

    setpoint: Setpoint
    current_round: int
    model_version: int | None
    model_age_rounds: int | None
    fallback_reason: FallbackReason | None
    # The energy that each job will lack at its deadline, or lacked if that has just passed.
    missed_kwh: dict[str, float]
    # The last round that changed the model's parameters, if a model decided and that is known.
    model_learned_round: int | None = None


class SitePlan(msgspec.Struct, frozen=True):
    """The mean powers of the undecided intervals, with the shifts that the site holds for them."""

    intervals: list[Setpoint]
    missed_kwh: dict[str, float]


ApplySetpoints = Callable[[list[Setpoint]], Awaitable[None]]
# The setpoints in order, each with its part of a commitment.
Update = list[tuple[Commitment, Setpoint]]


class Equipment:
    """Applies the result of `create_update`. Calls `on_attempt`, and `on_applied` or `on_failed`.

    `on_failed` gets whether the call has certainly changed nothing.
    Until the first success, the equipment may follow a former process until `unknown_until`.
    `before_retry` runs between a failure and the creation of the next attempt's setpoints.
    """

    def __init__(
        self,
        apply_setpoints: ApplySetpoints,
        create_update: Callable[[], Update],
        on_attempt: Callable[[Update], None],
        on_applied: Callable[[list[Commitment]], None],
        on_failed: Callable[[bool], None],
        unknown_until: int,
        before_retry: Callable[[], Awaitable[None]] | None = None,
        restrict_update: Callable[[Update], Update] = lambda update: update,
        wait_for_retry: WaitForRetry | None = None,
    ) -> None:
        self._apply_setpoints = apply_setpoints
        self._create_update = create_update
        self._on_attempt = on_attempt
        self._on_applied = on_applied
        self._on_failed = on_failed
        self._before_retry = before_retry
        self._restrict_update = restrict_update
        self._wait_for_retry = wait_for_retry
        # Whether the last call that has ended in this process raised.
        self.has_call_failed = False
        self._unknown_until = unknown_until
        # The shifts that this process booked before its first success. No former one ran them.
        self._new_shift_ids: set[str] = set()
        self._lock = asyncio.Lock()
        # The number of attempts so far, and the number of the last successful one.
        self._attempt_count = self._applied_attempt_number = 0
        self._signal = ChangeSignal()
        # The clock steps so far, and those before the start of the last successful attempt.
        self._step_count = self._applied_step_count = 0
        self._applied: Update | None = None
        # By shift ID, the end of its load in the last success and in any earlier attempt since.
        self._load_ends: dict[str, int] = {}
        # The same for the latest attempt, unless that is known to have changed nothing.
        self._attempt_load_ends: dict[str, int] = {}

    @property
    def is_current(self) -> bool:
        """Whether the equipment has confirmed the present setpoints."""
        return self._applied == self._create_update()

    @property
    def attempt_count(self) -> int:
        """The number of calls of `apply_setpoints` that have started."""
        return self._attempt_count

    def may_run_shift(self, shift_id: str, booking: Booking, now: float) -> bool:
        """Return whether the equipment may run load under this shift at or after `now`."""
        if self._step_count > self._applied_step_count:
            return True
        is_unknown = max(booking.start, now) < min(booking.end, self._get_unknown_until(shift_id))
        return is_unknown or self._get_known_load_end(shift_id) > now

    def get_load_end(self, shift_id: str) -> int:
        """Return the time after which the equipment certainly runs no load under this shift."""
        if self._step_count > self._applied_step_count:
            return sys.maxsize
        return max(self._get_unknown_until(shift_id), self._get_known_load_end(shift_id))

    def record_clock_step(self) -> None:
        """Count every shift as running until the next success, since its end is uncertain."""
        self._step_count += 1
        self._applied = None

    def record_new_shift(self, shift_id: str) -> None:
        """Record that no setpoint of a former process uses `shift_id`."""
        if self._unknown_until:
            self._new_shift_ids.add(shift_id)

    def record_replacement(self, replaced_id: str, shift_id: str) -> None:
        """Record that the load of `replaced_id` now runs under `shift_id`."""
        if replaced_id in self._new_shift_ids:
            self.record_new_shift(shift_id)
        for load_ends in (self._load_ends, self._attempt_load_ends):
            if replaced_id in load_ends:
                load_ends[shift_id] = load_ends[replaced_id]

    async def wait_for_application(self, is_unneeded: Callable[[], bool] = lambda: False) -> None:
        """Return once the present setpoints or later ones are applied, or once `is_unneeded()`."""
        attempt_count = self._attempt_count

        def is_finished() -> bool:
            return self._applied_attempt_number > attempt_count or self.is_current or is_unneeded()

        while not await self._signal.wait_until(is_finished, _RETRY_SECONDS):
            pass

    async def publish_setpoints(self) -> None:
        """Call `apply_setpoints` until it has succeeded with setpoints that are still current."""
        async with self._lock:
            while (update := self._create_update()) != self._applied:
                update = self._restrict_update(update)
                for shift_id in self._attempt_load_ends:
                    self._load_ends[shift_id] = self._get_known_load_end(shift_id)
                self._attempt_load_ends = {
                    load.shift_id: part.end
                    for part, setpoint in update
                    for load in setpoint.remote_loads
                }
                self._applied, step_count = None, self._step_count
                self._attempt_count += 1
                self._on_attempt(update)
                try:
                    await self._apply_setpoints([setpoint for _, setpoint in update])
                except Exception as error:
                    _logger.error("setpoints_not_applied", reason=repr(error))
                    if is_unchanged := isinstance(error, EquipmentUnchangedError):
                        self._attempt_load_ends = {}
                    is_repeated, self.has_call_failed = self.has_call_failed, True
                    self._on_failed(is_unchanged)
                    await asyncio.sleep(_RETRY_SECONDS)
                    if is_repeated and self._wait_for_retry is not None:
                        await run_until_first(self._wait_for_retry(), self._wait_for_change(update))
                    if self._before_retry is not None:
                        await self._before_retry()
                    continue
                self.has_call_failed = False
                if step_count == self._step_count:
                    self._applied_step_count = step_count
                    self._applied, self._load_ends, self._unknown_until = update, {}, 0
                    self._on_applied([record_remote_power(*each) for each in update])
                    self._applied_attempt_number = self._attempt_count
                    self._signal.notify_waiters()
            self._signal.notify_waiters()

    async def _wait_for_change(self, update: Update) -> None:
        while self._create_update() == update:
            await asyncio.sleep(_RETRY_SECONDS)

    def _get_unknown_until(self, shift_id: str) -> int:
        return 0 if shift_id in self._new_shift_ids else self._unknown_until

    def _get_known_load_end(self, shift_id: str) -> int:
        return max(self._load_ends.get(shift_id, 0), self._attempt_load_ends.get(shift_id, 0))


def record_remote_power(commitment: Commitment, setpoint: Setpoint) -> Commitment:
    """Return `commitment` with the remote power of its `setpoint`."""
    return msgspec.structs.replace(commitment, remote_kw=commitment.power_kw - setpoint.home_kw)


def compute_mean_setpoint(setpoints: list[Setpoint]) -> Setpoint:
    """Return the time-weighted mean of consecutive `setpoints`."""
    start, end = setpoints[0].start, setpoints[-1].end
    home_kw = 0.0
    remote_kw: defaultdict[tuple[str, str], float] = defaultdict(float)
    job_kw: defaultdict[str, float] = defaultdict(float)
    job_kw_by_shift: defaultdict[str, dict[str, float]] = defaultdict(dict)
    for setpoint in setpoints:
        weight = (setpoint.end - setpoint.start) / (end - start)
        home_kw += weight * setpoint.home_kw
        for load in setpoint.remote_loads:
            remote_kw[load.shift_id, load.region] += weight * load.power_kw
            powers_kw = job_kw_by_shift[load.shift_id]
            for name, power_kw in load.job_power_kw.items():
                powers_kw[name] = powers_kw.get(name, 0) + weight * power_kw
        for name, power_kw in setpoint.job_power_kw.items():
            job_kw[name] += weight * power_kw
    remote_loads = [RemoteLoad(*key, kw, job_kw_by_shift[key[0]]) for key, kw in remote_kw.items()]
    return Setpoint(start, end, home_kw, remote_loads, dict(job_kw))
