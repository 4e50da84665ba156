"""The control room's part of a run: it curtails lines, and reads totals and stored shifts."""

import asyncio
import contextlib
import random
import time
from collections.abc import AsyncIterator, Awaitable, Callable
from datetime import UTC, datetime
from pathlib import Path
from typing import TypeVar

import numpy as np

from cerise.bench.faults.record import (
    CONTENDED_INTERVAL_COUNT,
    STORED_DTYPE,
    WINDOW_INTERVAL_COUNT,
    LimitUpdate,
    LineTotals,
    Observations,
    Rows,
    concatenate_rows,
    select_rows,
)
from cerise.client import AsyncClient
from cerise.config.alliance import load_alliance
from cerise.errors import InputError, UnavailableError
from cerise.identity.credentials import load_default_token
from cerise.identity.principal import TokenRole
from cerise.protocol.changes import LimitChange
from cerise.protocol.control import ShiftFilter
from cerise.protocol.lines import LineInterval

_Result = TypeVar("_Result")
_INTERVAL_SECONDS = 300
_HORIZON_INTERVAL_COUNT = 570
# The window starts this far ahead, so that no interval passes during a run.
_LEAD_INTERVAL_COUNT = 48
WINDOW_COUNT = (_HORIZON_INTERVAL_COUNT - _LEAD_INTERVAL_COUNT) // WINDOW_INTERVAL_COUNT - 1
MAX_RUN_SECONDS = (_LEAD_INTERVAL_COUNT - 12) * _INTERVAL_SECONDS


def _get_start_time(interval: int) -> datetime:
    return datetime.fromtimestamp(interval * _INTERVAL_SECONDS, UTC)


async def _retry_call(call: Callable[[], Awaitable[_Result]]) -> _Result:
    while True:
        with contextlib.suppress(UnavailableError):
            return await call()
        await asyncio.sleep(0.2)


class ControlRoom:
    """Calls are repeated until they are answered, so the caller sets the timeout."""

    def __init__(self, cluster_directory: Path) -> None:
        self._directory = cluster_directory
        self._alliance = load_alliance(cluster_directory)
        self._topology = self._alliance.topology
        self._directions = range(self._topology.direction_count)

    async def locate_window(self, window_index: int) -> int:
        """Return the first interval of window `window_index`, in which no line may be booked.

        Windows are aligned in absolute time, so runs that start at different times do not overlap.
        """
        earliest = int(time.time()) // _INTERVAL_SECONDS + _LEAD_INTERVAL_COUNT
        period = WINDOW_COUNT * WINDOW_INTERVAL_COUNT
        first = earliest + (window_index * WINDOW_INTERVAL_COUNT - earliest) % period
        if any(any(line.booked_kw) or any(line.held_kw) for line in await self.read_lines(first)):
            raise InputError(
                f"--window {window_index} has bookings; choose another, or use a new cluster"
            )
        return first

    async def read_lines(self, first: int) -> list[LineTotals]:
        async with self._connect_client(TokenRole.VIEWER, 0) as client:
            lines = [
                await self._read_intervals(client, direction, first, WINDOW_INTERVAL_COUNT)
                for direction in self._directions
            ]
        return [
            LineTotals(
                [each.limit_kw for each in line],
                [each.booked_kw for each in line],
                [each.held_kw for each in line],
            )
            for line in lines
        ]

    async def change_limits(
        self, observations: Observations, seed: int, gap_seconds: float
    ) -> None:
        """Lower and raise every limit until the run ends, and then restore it."""

        async def wait_unless_ended(delay_seconds: float) -> bool:
            end_time = time.monotonic() + delay_seconds
            while time.monotonic() < end_time and not observations.end:
                await asyncio.sleep(0.05)
            return not observations.end

        async def change_direction(direction: int) -> None:
            generator = random.Random(f"{seed}-{direction}")
            initial_kw = observations.initial_lines[direction].limit_kw[0]
            owner_index = self._topology.get_direction(direction).owner_index
            async with self._connect_client(TokenRole.CONTROL, owner_index) as client:
                while await wait_unless_ended(generator.uniform(0, 2 * gap_seconds)):
                    limit_kw = int(initial_kw * generator.uniform(0.1, 1))
                    curtail = generator.random() < 0.7
                    await self._set_limit(client, observations, direction, limit_kw, curtail)
                await self._set_limit(client, observations, direction, initial_kw, curtail=False)

        await asyncio.gather(*map(change_direction, self._directions))

    async def read_shifts(self, observations: Observations) -> Rows:
        """Return the run's shifts, refused ones included, as their source regions list them."""
        selection = ShiftFilter(include_refused=True)

        async def read_region(client: AsyncClient, region: str) -> list[Rows]:
            pages = []
            async for page in client.scan_shifts(region, selection):
                rows = np.frombuffer(page, STORED_DTYPE)
                pages.append(select_rows(rows, rows["marker"] == observations.marker))
            return pages

        async def read_operators(region: str) -> list[Rows]:
            pages = []
            for operator_index in range(len(self._topology.operators)):
                async with self._connect_client(TokenRole.OPERATOR, operator_index) as client:
                    pages += await _retry_call(lambda: read_region(client, region))
            return pages

        regions = await asyncio.gather(
            *(read_operators(region.name) for region in self._topology.regions)
        )
        return concatenate_rows([page for pages in regions for page in pages], STORED_DTYPE)

    @contextlib.asynccontextmanager
    async def _connect_client(
        self, role: TokenRole, operator_index: int
    ) -> AsyncIterator[AsyncClient]:
        token = load_default_token(self._directory, self._alliance, role, operator_index)
        async with AsyncClient(self._alliance, token) as client:
            yield client

    def _get_names(self, direction: int) -> tuple[str, str]:
        line = self._topology.get_direction(direction)
        return line.line_name, self._topology.regions[line.source].name

    async def _read_intervals(
        self, client: AsyncClient, direction: int, first: int, count: int
    ) -> list[LineInterval]:
        name, source = self._get_names(direction)
        listing = await _retry_call(
            lambda: client.list_lines(_get_start_time(first), count, source)
        )
        return next(line.intervals for line in listing.lines if line.line == name)

    async def _set_limit(
        self,
        client: AsyncClient,
        observations: Observations,
        direction: int,
        limit_kw: int,
        curtail: bool,
    ) -> None:
        first, count = observations.first_interval, CONTENDED_INTERVAL_COUNT
        change = LimitChange(
            limit_kw=limit_kw,
            start=_get_start_time(first),
            end=_get_start_time(first + count),
            curtail=curtail,
            reason="Fault benchmark",
        )
        update = LimitUpdate(direction, limit_kw, time.monotonic())
        observations.limit_updates.append(update)
        result = await _retry_call(lambda: client.change_line(*self._get_names(direction), change))
        update.status = result.status
        if result.status == "applied":
            update.in_force_time = time.monotonic()
        for _ in range(10):
            intervals = await self._read_intervals(client, direction, first, count)
            update.observed_limit_kw = intervals[0].limit_kw
            if result.status != "pending":
                return
            if not any(interval.pending for interval in intervals):
                update.in_force_time = time.monotonic()
                return
            await asyncio.sleep(0.2)
