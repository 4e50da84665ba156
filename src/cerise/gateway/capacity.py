"""Computes what each caller can book, from one copy of the leader's hints.

The copy is fetched at most once a second, and only while callers ask. So their number adds no work
for the leader.
"""

import asyncio
import math
import time
from collections.abc import Awaitable, Callable

import msgspec
import numpy as np
from numpy.typing import NDArray

from cerise.config.routes import Route
from cerise.config.topology import FULL_WEIGHT, Topology
from cerise.identity.principal import Principal, TokenRole
from cerise.protocol.capacity import (
    BOOKABLE_INTERVAL_COUNT,
    REFRESH_SECONDS,
    CapacityReport,
    HintTable,
    ReadCapacity,
    ReadHints,
    RoutePower,
)
from cerise.protocol.codes import INTERVAL_MS, MAX_POWER_KW, SITE_INDEX_BITS
from cerise.protocol.hints import (
    OMITTED_SITE_KEY,
    RUN_DTYPE,
    SEPARATOR_INDEX,
    SHARE_ROW,
    SITE_RANGE_DTYPE,
)
from cerise.protocol.records import Records
from cerise.protocol.site_peaks import compute_peak_kw, read_peak_level

_Powers = NDArray[np.int64]
_POWERS_OF_TEN = 10 ** np.arange(10)

# (operator_index, site_key or None). Callers with the same one can book the same.
Account = tuple[int, int | None]


def round_powers(powers_kw: _Powers) -> _Powers:
    """Round down to two significant digits, so that most bookings change no answer."""
    digit_counts = np.searchsorted(_POWERS_OF_TEN, powers_kw, "right")
    units_kw = _POWERS_OF_TEN[np.maximum(digit_counts - 2, 0)]
    return np.asarray(powers_kw // units_kw * units_kw)


def _split_hint(hint: bytes) -> tuple[Records, Records]:
    """Return the runs and the site ranges."""
    runs = np.frombuffer(hint, RUN_DTYPE, len(hint) // RUN_DTYPE.itemsize)
    separators = np.flatnonzero(runs["index"] == SEPARATOR_INDEX)
    if len(separators) == 0:
        return runs, np.empty(0, SITE_RANGE_DTYPE)
    ranges = hint[(separators[0] + 1) * RUN_DTYPE.itemsize :]
    return runs[: separators[0]], np.frombuffer(ranges, SITE_RANGE_DTYPE)


class CapacitySnapshot:
    """One HintTable. It computes each result on first use, for all bookable intervals."""

    def __init__(self, table: HintTable, topology: Topology) -> None:
        self.topology = topology
        self.time_ms = table.time_ms
        self.first_interval = table.time_ms // INTERVAL_MS
        self._table = table
        intervals = self.first_interval + np.arange(BOOKABLE_INTERVAL_COUNT)
        self._positions = intervals % table.ring_length
        self._hints: dict[int, tuple[Records, Records]] = {}
        self._rows: dict[tuple[int, int], _Powers] = {}
        # By destination, the site ranges of its routes' counters, and the keys in them.
        self._ranges: dict[int, list[Records]] = {}
        self._site_keys: dict[int, set[int]] = {}
        # By a destination and a peak level, the first omitted site.
        self._first_site_keys: dict[tuple[int, int], int] = {}
        self._powers: dict[tuple[int, Account], list[RoutePower]] = {}

    def find_account(self, principal: Principal, destination: int) -> Account:
        """A site has its operator's account, unless its own share limits it on these routes.

        Sites that the hints omit, and that have the same peak level, share the first one's account.
        """
        if destination not in self._site_keys:
            directions = {each for route in self._list_routes(destination) for each in route}
            hints = filter(None, map(self._get_hint, directions))
            self._ranges[destination] = [ranges for _, ranges in hints if len(ranges)]
            keys = (ranges["site_key"].tolist() for ranges in self._ranges[destination])
            self._site_keys[destination] = set().union(*keys)
        site_key = principal.operator_index << SITE_INDEX_BITS | principal.site_index
        site_keys = self._site_keys[destination]
        is_limited = site_key in site_keys or OMITTED_SITE_KEY in site_keys
        if not (principal.role is TokenRole.SITE and is_limited):
            return principal.operator_index, None
        if site_key not in site_keys:
            level = self._find_peak_level(destination, site_key)
            site_key = self._first_site_keys.setdefault((destination, level), site_key)
        return principal.operator_index, site_key

    def list_route_powers(self, destination: int, account: Account) -> list[RoutePower]:
        """Return the powers from `first_interval` on."""
        if (destination, account) not in self._powers:
            level = 0 if account[1] is None else self._find_peak_level(destination, account[1])
            self._powers[destination, account] = [
                RoutePower(route, self._measure_route(route, account, level).tolist())
                for route in self._list_routes(destination)
            ]
        return self._powers[destination, account]

    def create_report(self, principal: Principal, call: ReadCapacity) -> CapacityReport:
        """Intervals that have passed or are beyond the horizon have no power."""
        start = self.first_interval if call.start_interval is None else call.start_interval
        offset, count = start - self.first_interval, call.interval_count
        passed_kw, end = [0] * min(max(-offset, 0), count), max(offset + count, 0)

        def select_window(each: RoutePower) -> RoutePower:
            powers_kw = passed_kw + each.powers_kw[max(offset, 0) : end]
            return RoutePower(each.route, powers_kw + [0] * (count - len(powers_kw)))

        routes = {}
        for destination in range(len(self._table.routes)):
            if call.destination in (None, destination):
                account = self.find_account(principal, destination)
                powers = self.list_route_powers(destination, account)
                routes[destination] = list(map(select_window, powers))
        return CapacityReport(self.time_ms, start, count, routes)

    def _list_routes(self, destination: int) -> list[Route]:
        """The leader may not know a new region yet."""
        routes = self._table.routes
        return routes[destination] if destination < len(routes) else []

    def _find_peak_level(self, destination: int, site_key: int) -> int:
        """One level counts for all counters, since each account is computed once a second."""
        return max((read_peak_level(x, site_key) for x in self._ranges[destination]), default=0)

    def _get_hint(self, counter: int) -> tuple[Records, Records] | None:
        if counter not in self._hints and counter in self._table.hints:
            self._hints[counter] = _split_hint(self._table.hints[counter])
        return self._hints.get(counter)

    def _read_row(self, counter: int, runs: Records, row: int) -> _Powers:
        if (counter, row) not in self._rows:
            first_index = row * self._table.ring_length
            runs = runs[runs["index"] >= first_index]
            indexes = np.searchsorted(runs["index"], first_index + self._positions, "right")
            self._rows[counter, row] = np.append(MAX_POWER_KW, runs["power_kw"])[indexes]
        return self._rows[counter, row]

    def _measure_route(self, route: Route, account: Account, peak_level: int) -> _Powers:
        operator_index, site_key = account
        route_kw = np.full(BOOKABLE_INTERVAL_COUNT, MAX_POWER_KW)
        for counter, weight in self.topology.list_route_counters(route):
            if (hint := self._get_hint(counter)) is None:
                return np.zeros_like(route_kw)
            runs, ranges = hint
            free_kw, allowed_kw, share_kw = (
                self._read_row(counter, runs, x) for x in (0, 1 + operator_index, SHARE_ROW)
            )
            # Under a quota, which replaces the shares, the values are absolute.
            is_shared = (allowed_kw < 0) | (allowed_kw == MAX_POWER_KW)
            allowed_kw = np.where(allowed_kw < 0, share_kw + 1 + allowed_kw, allowed_kw)
            counter_kw = np.minimum(free_kw, allowed_kw)
            # What the site's share leaves at least.
            site_kw = np.full_like(route_kw, MAX_POWER_KW)
            if site_key is not None and len(ranges) and ranges[-1]["site_key"] == OMITTED_SITE_KEY:
                is_shared &= share_kw < MAX_POWER_KW
                _, ceiling_kw, unmeasured_kw, max_omitted_kw = ranges[-1].tolist()
                shared_kw = share_kw[is_shared]
                omitted_kw = compute_peak_kw(peak_level, max_omitted_kw)
                site_kw[is_shared] = np.maximum(
                    shared_kw - omitted_kw, (shared_kw - unmeasured_kw).clip(max=ceiling_kw)
                )
            own_ranges = () if site_key is None else ranges[ranges["site_key"] == site_key].tolist()
            for _, start, end, range_kw in own_ranges:
                start, end = (max(each - self.first_interval, 0) for each in (start, end))
                site_kw[start:end] = range_kw
            counter_kw = np.minimum(counter_kw, site_kw)
            route_kw = np.minimum(route_kw, counter_kw * FULL_WEIGHT // weight)
        return round_powers(route_kw.clip(min=0))


class CapacityCopy:
    """Concurrent callers share one fetch, and its result or error."""

    def __init__(
        self,
        call_leader: Callable[[ReadHints], Awaitable[bytes]],
        get_topology: Callable[[], Topology],
    ) -> None:
        self._call_leader = call_leader
        self._get_topology = get_topology
        self._fetch: asyncio.Task[CapacitySnapshot] | None = None
        self._expiry_seconds = 0.0

    async def get_snapshot(self) -> CapacitySnapshot:
        """Return a recent snapshot, or raise UnavailableError."""
        if self._fetch is None or time.monotonic() >= self._expiry_seconds:
            self._expiry_seconds = math.inf
            self._fetch = asyncio.create_task(self._fetch_snapshot())
            self._fetch.add_done_callback(self._finish_fetch)
        return await asyncio.shield(self._fetch)

    async def _fetch_snapshot(self) -> CapacitySnapshot:
        table = msgspec.msgpack.decode(await self._call_leader(ReadHints()), type=HintTable)
        return CapacitySnapshot(table, self._get_topology())

    def _finish_fetch(self, task: asyncio.Task[CapacitySnapshot]) -> None:
        self._expiry_seconds = time.monotonic() + REFRESH_SECONDS
        # Otherwise asyncio logs an error for which no caller has waited.
        if not task.cancelled():
            task.exception()
