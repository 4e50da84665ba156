"""Reads the home region's log time for a site's clock."""

import asyncio
import contextlib
import math
import random
from collections.abc import Awaitable, Callable

import structlog

from cerise.errors import CeriseError
from cerise.site.clock import CLOCK_TOLERANCE_SECONDS, MAX_READING_AGE_SECONDS, SchedulingClock

# The site's clock and the log time may each have the tolerated error.
_MAX_CLOCK_SKEW_SECONDS = 2 * CLOCK_TOLERANCE_SECONDS
# One read may fail before the previous one stops counting.
_MAX_READ_INTERVAL_SECONDS = MAX_READING_AGE_SECONDS / 2
_logger = structlog.get_logger(__name__)


def _draw_delay_seconds() -> float:
    """All sites of an operator see its wrong clock at once, and a gateway limits their calls."""
    return random.uniform(0.25, 1) * _MAX_READ_INTERVAL_SECONDS


class LogTimeReader:
    """Gives `clock` the results of `fetch_log_time`, which is None while the region has no time.

    `on_skew` gets whether the site's clocks are too far from it for shifts, whenever that changes.
    `fetch_operator_time` is the third clock if the region's disagrees. Its result is None if
    the site has another source of that time.
    """

    def __init__(
        self,
        clock: SchedulingClock,
        fetch_log_time: Callable[[], Awaitable[float | None]],
        fetch_operator_time: Callable[[], Awaitable[float | None]],
        on_skew: Callable[[bool], None],
    ) -> None:
        self._clock = clock
        self._get_boot_seconds = clock.clocks.get_boot_seconds
        self._fetch_log_time = fetch_log_time
        self._fetch_operator_time = fetch_operator_time
        self._on_skew = on_skew
        self._has_skew = False
        self._lock = asyncio.Lock()
        # The boot time of the next read of a lasting disagreement, and the steps before the last.
        self._next_read_seconds = -math.inf
        self._wall_step_count = 0

    async def read_first_time(self) -> None:
        """Return once the region has answered."""
        while True:
            with contextlib.suppress(CeriseError):
                return await self._read_time()
            await asyncio.sleep(_draw_delay_seconds())

    async def resolve_disagreement(self) -> None:
        """Read the log time if clocks have begun to disagree, and at intervals while they do."""
        async with self._lock:
            clock, now = self._clock, self._get_boot_seconds()
            if not clock.has_disagreement:
                self._next_read_seconds = -math.inf
            elif now >= self._next_read_seconds or clock.wall_step_count > self._wall_step_count:
                self._next_read_seconds = now + _draw_delay_seconds()
                self._wall_step_count = clock.wall_step_count
                try:
                    await self._read_time()
                except CeriseError as error:
                    _logger.warning("log_time_not_read", reason=str(error))

    async def check_skew(self) -> None:
        """Read the log time unless a recent one shows no skew. Raises CeriseError in an outage."""
        reading = self._clock.readings.get("region")
        if (
            reading is None
            or self._has_skew
            or self._get_boot_seconds() - reading.boot_seconds > _MAX_READ_INTERVAL_SECONDS
            or abs(self._clock.compute_skew_seconds()) > _MAX_CLOCK_SKEW_SECONDS
        ):
            await self._read_time()

    async def _read_time(self) -> None:
        sent_seconds = self._get_boot_seconds()
        log_seconds = await self._fetch_log_time()
        transit_seconds = self._get_boot_seconds() - sent_seconds
        if log_seconds is not None and 0 <= transit_seconds <= CLOCK_TOLERANCE_SECONDS:
            self._clock.record_reading("region", log_seconds - sent_seconds, transit_seconds)
        elif not self._has_skew:
            # The previous reading can end a skew, but not start one.
            return
        skew_seconds = self._clock.compute_skew_seconds()
        if has_skew := abs(skew_seconds) > _MAX_CLOCK_SKEW_SECONDS:
            _logger.error("clock_differs_from_region", lead_seconds=round(skew_seconds))
        if has_skew != self._has_skew:
            self._has_skew = has_skew
            self._on_skew(has_skew)
        if self._clock.has_disagreement:
            await self._read_operator_time()

    async def _read_operator_time(self) -> None:
        sent_seconds = self._get_boot_seconds()
        try:
            operator_seconds = await self._fetch_operator_time()
        except CeriseError as error:
            _logger.warning("operator_time_not_read", reason=str(error))
            return
        transit_seconds = self._get_boot_seconds() - sent_seconds
        if operator_seconds is not None and 0 <= transit_seconds <= CLOCK_TOLERANCE_SECONDS:
            self._clock.record_reading("operator", operator_seconds - sent_seconds, transit_seconds)
