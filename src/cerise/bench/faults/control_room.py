"""The control room of a run: it changes limits, closures and quotas, and attests revocations."""

import asyncio
import contextlib
import itertools
import random
import time
from collections.abc import Awaitable, Callable
from functools import partial
from pathlib import Path
from typing import TypeVar

from msgspec.structs import replace

from cerise.bench.load.contended_mix import CONTENDED_INTERVAL_COUNT, WINDOW_INTERVAL_COUNT
from cerise.bench.load.counters import list_counters
from cerise.bench.load.line_state import get_interval_time, list_sink_intervals
from cerise.bench.load.record import Attestation, LineReading, LineUpdate, Observations
from cerise.client import AsyncClient
from cerise.config.alliance import load_alliance
from cerise.config.version_rules import stores_line_changes_at_peers
from cerise.errors import UnavailableError
from cerise.identity.credentials import load_default_token
from cerise.identity.principal import TokenRole
from cerise.protocol.changes import (
    ClosureChange,
    LimitChange,
    LimitStep,
    LineChange,
    QuotaChange,
    ScheduleChange,
    SinkOffer,
    SiteAttestation,
)
from cerise.protocol.codes import INTERVAL_SECONDS
from cerise.protocol.lines import LineChangeResult, LineInterval, LineStatus

_Result = TypeVar("_Result")
_POLL_SECONDS = 0.2
_POLL_COUNT = 10
_HORIZON_INTERVAL_COUNT = 570
# The window starts this far ahead, so that no interval passes during a run.
_LEAD_INTERVAL_COUNT = 48
WINDOW_COUNT = (_HORIZON_INTERVAL_COUNT - _LEAD_INTERVAL_COUNT) // WINDOW_INTERVAL_COUNT - 1
MAX_RUN_SECONDS = (_LEAD_INTERVAL_COUNT - 12) * INTERVAL_SECONDS
# Offsets in the window, and interval counts. A closure affects both large and small shifts.
_CLOSED_INTERVALS = CONTENDED_INTERVAL_COUNT - 1, 4
_CLEARED_INTERVALS = WINDOW_INTERVAL_COUNT // 2, WINDOW_INTERVAL_COUNT // 2
# A cap's schedule also has this many steps of one interval, this far beyond its window.
_MARKED_STEP_COUNT, _MARKED_OFFSET = 24, 10_000


def locate_window(window_index: int) -> range:
    """Return intervals that are aligned in absolute time, so that no two windows ever overlap."""
    earliest = int(time.time()) // INTERVAL_SECONDS + _LEAD_INTERVAL_COUNT
    period = WINDOW_COUNT * WINDOW_INTERVAL_COUNT
    first = earliest + (window_index * WINDOW_INTERVAL_COUNT - earliest) % period
    return range(first, first + WINDOW_INTERVAL_COUNT)


def create_client(cluster_directory: Path, role: TokenRole, operator_index: int) -> AsyncClient:
    alliance = load_alliance(cluster_directory)
    return AsyncClient(
        alliance, load_default_token(cluster_directory, alliance, role, operator_index)
    )


async def retry_call(call: Callable[[], Awaitable[_Result]]) -> _Result:
    while True:
        with contextlib.suppress(UnavailableError):
            return await call()
        await asyncio.sleep(_POLL_SECONDS)


class ControlRoom:
    """Calls are repeated until they are answered, so the caller sets the timeout."""

    def __init__(self, cluster_directory: Path, observations: Observations) -> None:
        self._directory = cluster_directory
        self._observations = observations
        self._topology = observations.topology
        self._initial_limits_kw = observations.initial_lines.limit_kw
        self._counters = list_counters(self._topology, observations.sink_name)
        self._directions = range(len(self._counters))
        self._locks = [asyncio.Lock() for _ in self._directions]
        self._pending_attestations: list[tuple[int, SiteAttestation]] = []

    async def change_lines(self, seed: int, gap_seconds: float) -> None:
        """Restrict and release every direction until the run ends, and then restore it."""
        await asyncio.gather(
            *(self._change_direction(each, seed, gap_seconds) for each in self._directions)
        )

    async def curtail_all_lines(self, generator: random.Random) -> None:
        """Curtail every shift in the second half of the window. Half of the owners then attest."""
        updates = [self._create_cleared_update(each, 0) for each in self._directions]
        line_count = self._topology.direction_count
        attested_directions = generator.sample(range(line_count), line_count // 2)
        await asyncio.gather(*(self._apply_as_owner(each, poll_count=3) for each in updates))
        await asyncio.gather(*map(self._attest_revocations, attested_directions))

        async def poll_update(update: LineUpdate) -> None:
            async with self._connect_owner(update.direction) as client:
                await self._poll_update(client, update, 3)

        await asyncio.gather(*map(poll_update, updates))

    async def finish_attestations(self) -> None:
        """Repeat each pending attestation until it is `applied`. Sites must have acknowledged."""
        for direction, change in self._pending_attestations:
            async with self._connect_owner(direction) as client:
                while (await self._change_line(client, direction, change)).status != "applied":
                    await asyncio.sleep(_POLL_SECONDS)

    async def restore_all_lines(self) -> None:
        """Undo the limits of `curtail_all_lines`."""
        limits_kw = [each[_CLEARED_INTERVALS[0]] for each in self._initial_limits_kw]
        updates = map(self._create_cleared_update, self._directions, limits_kw)
        await asyncio.gather(*map(self._apply_as_owner, updates))

    async def repeat_limit(self, region: int) -> None:
        """Have `region` commit a change: the limit that one of its directions already has."""
        direction = self._list_directions(region)[0]
        async with self._connect_owner(direction) as client, self._locks[direction]:
            initial = self._create_initial_limit(direction)
            key = "limit", initial.start, 0
            latest = self._get_latest_updates(direction).get(key, initial)
            repetition = replace(latest, in_force_time=None, is_cap=False, stored_time=None)
            await self._send_update(client, repetition, True)

    async def raise_limits(self, region: int, interval: int) -> None:
        """Add 1 kW in `interval` to each direction that leaves `region`."""
        column = interval - self._observations.initial_lines.first_interval
        for direction in self._list_directions(region):
            limit_kw = self._initial_limits_kw[direction][column] + 1
            await self._apply_as_owner(LineUpdate("limit", direction, interval, 1, limit_kw))

    async def read_latest_settings(self, region: int) -> None:
        """Read each setting of the directions that leave `region`, once it has been recovered."""

        async def read_settings(direction: int) -> None:
            async with self._locks[direction], self._connect_owner(direction) as client:
                for update in self._get_latest_updates(direction).values():
                    update.recovered_values.append((await self._read_setting(client, update))[0])
                    if update.is_cap:
                        await self._read_schedule(client, update)

        await asyncio.gather(*map(read_settings, self._list_directions(region)))

    async def _change_direction(self, direction: int, seed: int, gap_seconds: float) -> None:
        generator = random.Random(f"{seed}-{direction}")
        first, initial_kw = self._observations.first_interval, self._initial_limits_kw[direction][0]
        offset, closed_count = _CLOSED_INTERVALS
        # Applying these restores the direction.
        limit = self._create_initial_limit(direction)
        closure = LineUpdate("closure", direction, first + offset, closed_count, 0)
        quota = LineUpdate("quota", direction, first, WINDOW_INTERVAL_COUNT, -1)
        restrictions = [(closure, 1)]
        # A quota covers every interval, so only one of several concurrent runs may change it.
        if first % (WINDOW_COUNT * WINDOW_INTERVAL_COUNT) == 0:
            restrictions.append((quota, initial_kw // 20))
        releases: list[LineUpdate] = []
        cap_generator = random.Random(f"{seed}-{direction}-caps")
        async with self._connect_owner(direction) as client:
            while await self._wait_unless_ended(generator.uniform(0, 2 * gap_seconds)):
                update = replace(limit, value=int(initial_kw * generator.uniform(0.1, 1)))
                await self._apply_update(client, update, curtail=generator.random() < 0.7)
                if self._counters[direction].kind == "sink":
                    continue
                if releases:
                    await self._apply_update(client, releases.pop())
                else:
                    quota.operator_index = generator.randrange(len(self._topology.operators))
                    release, value = generator.choice(restrictions)
                    releases.append(replace(release))
                    await self._apply_update(client, replace(release, value=value))
                has_caps = stores_line_changes_at_peers(client.alliance.active_version)
                if has_caps and cap_generator.random() < 0.5:
                    value = int(initial_kw * cap_generator.uniform(0.05, 1))
                    await self._apply_update(client, replace(limit, value=value, is_cap=True))
            for update in (limit, *releases):
                await self._apply_update(client, update, curtail=False)

    def _create_initial_limit(self, direction: int) -> LineUpdate:
        first, limit_kw = self._observations.first_interval, self._initial_limits_kw[direction][0]
        return LineUpdate("limit", direction, first, CONTENDED_INTERVAL_COUNT, limit_kw)

    def _create_cleared_update(self, direction: int, limit_kw: int) -> LineUpdate:
        offset, count = _CLEARED_INTERVALS
        start = self._observations.first_interval + offset
        return LineUpdate("limit", direction, start, count, limit_kw)

    def _get_latest_updates(self, direction: int) -> dict[tuple[str, int, int], LineUpdate]:
        return {
            (each.kind, each.start, each.operator_index): each
            for each in self._observations.line_updates
            if each.direction == direction and each.status != "refused"
        }

    async def _attest_revocations(self, direction: int) -> None:
        async def attest_operator(client: AsyncClient, operator_index: int) -> None:
            name = self._topology.operators[operator_index].name
            attestation = Attestation(direction, operator_index, time.monotonic())
            self._observations.attestations.append(attestation)
            # With a new `change_id`, a repetition would also await the newest revocations.
            change = SiteAttestation(operator=name, site_index=None)
            result = await self._change_line(client, direction, change)
            while result.status == "pending" and not result.shifts:
                await asyncio.sleep(_POLL_SECONDS)
                result = await self._change_line(client, direction, change)
            # A result lists shifts once it has freed all others. These were revoked about as
            # late as the first call, and more of them keep arriving.
            attestation.status, attestation.uncovered_count = result.status, len(result.shifts)
            attestation.response_time = time.monotonic()
            if result.status != "applied":
                self._pending_attestations.append((direction, change))

        # The operator whose feed is checked goes first, before its sites have acknowledged.
        indexes = [*self._observations.events_by_operator, *range(len(self._topology.operators))]
        async with self._connect_owner(direction) as client:
            await asyncio.gather(*(attest_operator(client, x) for x in dict.fromkeys(indexes)))

    async def _wait_unless_ended(self, delay_seconds: float) -> bool:
        end_time = time.monotonic() + delay_seconds
        while time.monotonic() < end_time and not self._observations.end:
            await asyncio.sleep(0.05)
        return not self._observations.end

    def _connect_owner(self, direction: int) -> AsyncClient:
        owner_index = self._counters[direction].owner_index
        return create_client(self._directory, TokenRole.CONTROL, owner_index)

    def _get_names(self, direction: int) -> tuple[str, str]:
        counter = self._counters[direction]
        return counter.name, self._topology.regions[counter.region].name

    def _list_directions(self, region: int) -> list[int]:
        return [each for each in self._directions if self._counters[each].region == region]

    async def _read_line(
        self, client: AsyncClient, direction: int, first: int, count: int
    ) -> LineStatus:
        name, source = self._get_names(direction)
        listing = await retry_call(
            lambda: client.list_lines(get_interval_time(first), count, source)
        )
        return next(line for line in listing.lines + listing.interfaces if line.line == name)

    async def _read_sink(self, client: AsyncClient, update: LineUpdate) -> list[LineInterval]:
        name, region = self._get_names(update.direction)
        start, count = update.start, update.interval_count
        listing = await retry_call(
            lambda: client.list_sinks(get_interval_time(start), count, region)
        )
        sink = next(each for each in listing.sinks if each.sink == name)
        return list_sink_intervals(sink, range(start, start + count))

    async def _send_offer(
        self, client: AsyncClient, update: LineUpdate, offer: SinkOffer, poll_count: int
    ) -> LineChangeResult:
        """A sink has no audit trail, so only a repetition tells when the offer is in force."""
        call = partial(client.change_sink, *self._get_names(update.direction), offer)
        result = await retry_call(call)
        for _ in range(poll_count):
            if result.status != "pending":
                break
            await asyncio.sleep(_POLL_SECONDS)
            result = await retry_call(call)
        return result

    async def _change_line(
        self, client: AsyncClient, direction: int, change: LineChange
    ) -> LineChangeResult:
        names, change = self._get_names(direction), replace(change, reason="Fault benchmark")
        return await retry_call(lambda: client.change_line(*names, change))

    async def _apply_as_owner(self, update: LineUpdate, poll_count: int = _POLL_COUNT) -> None:
        async with self._connect_owner(update.direction) as client, self._locks[update.direction]:
            await self._send_update(client, update, True, poll_count)

    async def _apply_update(
        self, client: AsyncClient, update: LineUpdate, *, curtail: bool = True
    ) -> None:
        async with self._locks[update.direction]:
            await self._send_update(client, update, curtail)

    async def _send_update(
        self, client: AsyncClient, update: LineUpdate, curtail: bool, poll_count: int = _POLL_COUNT
    ) -> None:
        start, end = (get_interval_time(update.start + each) for each in (0, update.interval_count))
        operator = self._topology.operators[update.operator_index].name
        changes: dict[str, LineChange] = {
            "limit": LimitChange(limit_kw=update.value, start=start, end=end, curtail=curtail),
            "closure": ClosureChange(closed=bool(update.value), start=start, end=end),
            "quota": QuotaChange(
                operator=operator, quota_kw=None if update.value < 0 else update.value
            ),
        }
        if update.is_cap:
            first = update.start + _MARKED_OFFSET
            times = map(get_interval_time, range(first, first + _MARKED_STEP_COUNT + 1))
            steps = [LimitStep(*each, update.value) for each in itertools.pairwise(times)]
            changes["limit"] = ScheduleChange(steps=[LimitStep(start, end, update.value), *steps])
        update.sent_time, update.recovered_values = time.monotonic(), []
        self._observations.line_updates.append(update)
        if self._counters[update.direction].kind == "sink":
            offer = SinkOffer(power_kw=update.value, start=start, end=end, curtail=curtail)
            result, poll_count = await self._send_offer(client, update, offer, poll_count), 1
        else:
            result = await self._change_line(client, update.direction, changes[update.kind])
        update.status = result.status
        if update.status == "applied":
            update.in_force_time = time.monotonic()
        if result.stored:
            update.stored_time = time.monotonic()
        # Only cancellations end a cap's wait.
        await self._poll_update(client, update, 1 if update.is_cap else poll_count)
        if update.is_cap:
            await self._read_schedule(client, update)

    async def _read_schedule(self, client: AsyncClient, update: LineUpdate) -> None:
        """Record if the cap of `update` and the marked steps come from different changes."""
        first = update.start + _MARKED_OFFSET
        start, marked_start, end = map(
            get_interval_time, (update.start, first, first + _MARKED_STEP_COUNT)
        )
        names = self._get_names(update.direction)
        steps = (await retry_call(lambda: client.read_schedule(*names, start, end))).steps
        marked = [(each.limit_kw, each.changed_at) for each in steps if each.start >= marked_start]
        expected = [(steps[0].limit_kw, steps[0].changed_at)] * _MARKED_STEP_COUNT
        # The initial limit of an interface is a cap too.
        is_schedule = steps[0].cap and steps[0].changed_at is not None
        update.was_incomplete |= is_schedule and marked != expected

    async def _read_setting(self, client: AsyncClient, update: LineUpdate) -> tuple[int, bool]:
        """Return the value of what `update` changes, and whether a change may be pending."""
        sent_time = time.monotonic()
        if self._counters[update.direction].kind == "sink":
            intervals = await self._read_sink(client, update)
            value, is_pending = intervals[0].limit_kw, True
        else:
            line = await self._read_line(
                client, update.direction, update.start, update.interval_count
            )
            intervals, value = line.intervals, self._get_value(line, update)
            # Its record also stays pending until other regions store it.
            records = [each for each in line.changes if each.action != "attest"][-1:]
            is_pending = any(x.pending for x in intervals) or any(x.pending for x in records)
        if update.kind == "limit":
            reserved_kw = [each.booked_kw + each.held_kw for each in intervals]
            self._observations.line_readings.append(
                LineReading(
                    update.direction, update.start, sent_time, time.monotonic(), reserved_kw
                )
            )
        return value, is_pending

    def _get_value(self, line: LineStatus, update: LineUpdate) -> int:
        operator = self._topology.operators[update.operator_index].name
        return {
            "limit": line.intervals[0].limit_kw,
            "closure": int(line.intervals[0].closed),
            "quota": line.quota_kw_by_operator.get(operator, -1),
        }[update.kind]

    async def _poll_update(self, client: AsyncClient, update: LineUpdate, poll_count: int) -> None:
        """Read the line until `update` is no longer pending, at most `poll_count` times."""
        for _ in range(poll_count):
            update.observed_value, is_pending = await self._read_setting(client, update)
            if update.status != "pending" or update.in_force_time is not None:
                return
            # A recovery may have lost the change.
            if update.observed_value != update.value:
                return
            if not is_pending:
                update.in_force_time = time.monotonic()
                return
            await asyncio.sleep(_POLL_SECONDS)
