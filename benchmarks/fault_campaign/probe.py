"""A probe makes one call at a time, so the manual determines each answer exactly."""

import asyncio
import random
import time
from collections.abc import Awaitable, Callable
from contextlib import AsyncExitStack
from functools import partial
from pathlib import Path

import msgspec
from msgspec.structs import replace

from benchmarks.fault_campaign.probe_checks import compute_loads_kw
from benchmarks.fault_campaign.probe_record import (
    Change,
    Listing,
    ProbeRecord,
    Reading,
    ShiftCall,
    get_start,
)
from benchmarks.region_loss.control_room import repeat_call
from benchmarks.region_loss.record import Row, get_interval
from cerise import client as api
from cerise.bench.load.generator import issue_site_tokens
from cerise.client.export import ExportQuery
from cerise.protocol.codes import SITE_INDEX_BITS
from cerise.protocol.shifts import ShiftCodec

_POLL_SECONDS = 0.2
# Above the longest outage and the 120 s in which everything must recover.
_RELEASE_TIMEOUT_SECONDS = 200
_MAX_LIVE_SHIFT_COUNT = 30


class Probe:
    def __init__(self, cluster_directory: Path, record: ProbeRecord, seed: int) -> None:
        self.record, self._directory = record, cluster_directory
        self._generator = random.Random(f"{seed}-{record.site_index}")
        self._requests: list[api.ShiftRequest] = []
        self._granted_requests: list[api.ShiftRequest] = []
        self._live_shifts: dict[str, api.Shift] = {}
        self._changes: list[api.LimitChange | api.SinkOffer] = []
        self._cursor: str | None = None
        self._window = dict(zip(("start", "end"), map(get_start, record.intervals), strict=True))
        alliance = api.load_alliance(cluster_directory)
        site_key = alliance.topology.get_operator_index(record.operator) << SITE_INDEX_BITS
        region_index = alliance.topology.get_region_index(record.source)
        keys = [(site_key | record.site_index + x) << 8 | region_index for x in (0, 1)]
        token, foreign_token = issue_site_tokens(cluster_directory, keys).values()
        self._site = api.AsyncClient(alliance, token, on_revocation=self._stop_load)
        self._foreign_site = api.AsyncClient(alliance, foreign_token)
        self._owner, self._operator, self._owning_operator = (
            api.AsyncClient(alliance, (cluster_directory / f"operators/{name}.token").read_text())
            for name in (
                f"{record.owner}/control",
                f"{record.operator}/operator",
                f"{record.owner}/operator",
            )
        )

    async def run(self, is_stopping: Callable[[], bool]) -> None:
        record = self.record
        async with AsyncExitStack() as stack:
            clients = self._owner, self._operator, self._owning_operator
            for client in (self._site, self._foreign_site, *clients):
                await stack.enter_async_context(client)
            if record.is_running:
                await self._offer_prices()
            else:
                await self._send_change(self._create_change(3000, "refuse", 10))
            weights = {
                self._request_new_shift: 8,
                self._cancel_shift: 2,
                self._query_old_shift: 6,
                self._list_shifts: 1,
                self._read_events: record.kind == "sink",
                self._change_limit: 3 * (not record.is_running),
                self._repeat_change: not record.is_running,
            }
            while not is_stopping():
                await self._generator.choices(list(weights), list(weights.values()))[0]()
                await asyncio.sleep(self._generator.uniform(0, 0.8 if record.is_running else 0.4))
            await self._read_settlement()

    async def _stop_load(self, shift: api.Shift) -> None:
        await asyncio.sleep(random.uniform(0, 0.3))
        self.record.stop_times.setdefault(shift.id, time.time())

    async def _call_site(
        self, kind: str, request: api.ShiftRequest, call: Callable[[], Awaitable[api.Shift]]
    ) -> api.Shift:
        sent = time.time()
        while (shift := await call()).status in ("unknown", "cancelling", "rejected"):
            if shift.reason in ("not_found", "invalid"):
                break
            await asyncio.sleep(_POLL_SECONDS)
        self.record.steps.append(ShiftCall(kind, request, shift, sent=sent, received=time.time()))
        if shift.status == "accepted":
            if request not in self._granted_requests:
                self._granted_requests.append(request)
                self._live_shifts.pop(request.replaces, None)
            self._live_shifts[request.id] = shift
        elif kind not in ("conflict", "foreign"):
            self._live_shifts.pop(request.id, None)
        return shift

    async def _send_request(self, request: api.ShiftRequest) -> api.Shift:
        return (await self._site.request_shifts([request]))[0]

    async def _look_up(self, request: api.ShiftRequest) -> api.Shift:
        call = partial(self._site.get_shift, request.id, request.source)
        return await self._call_site("lookup", request, call)

    def _list_live_requests(self) -> list[api.ShiftRequest]:
        return [
            each
            for each in self._granted_requests
            if each.id in self._live_shifts and each.end.timestamp() > time.time()
        ]

    async def _request_new_shift(self) -> None:
        record, generator, live_requests = self.record, self._generator, self._list_live_requests()
        if len(live_requests) > _MAX_LIVE_SHIFT_COUNT:
            await self._cancel_shift()
            return
        first, end = record.intervals
        if record.is_running:
            first = int(time.time()) // 300
            end = first + 2
        else:
            await self._read_counter()
        start = generator.randrange(first, end)
        is_replacement = live_requests and generator.random() < 0.3
        request = api.ShiftRequest(
            source=record.source,
            destination=record.destination,
            power_kw=generator.randint(1, 900),
            start=get_start(start),
            end=get_start(generator.randint(start + 1, end)),
            replaces=generator.choice(live_requests).id if is_replacement else None,
            sink=record.name if record.kind == "sink" else None,
        )
        shift = await self._call_site("request", request, partial(self._send_request, request))
        if shift.status != "rejected":
            self._requests.append(request)

    async def _cancel_shift(self) -> None:
        if live_requests := self._list_live_requests():
            request = self._generator.choice(live_requests)
            call = partial(self._site.cancel_shift, request.id, request.source)
            await self._call_site("cancel", request, call)

    async def _query_old_shift(self) -> None:
        """Most of these shifts are in sealed files."""
        if not self._granted_requests:
            return
        generator = self._generator
        request, granted = map(generator.choice, (self._requests, self._granted_requests))
        kind = generator.choice(("lookup", "repeat", "repeat", "conflict", "foreign"))
        if kind == "lookup":
            await self._look_up(request)
        elif kind == "repeat":
            await self._call_site(kind, request, partial(self._send_request, request))
        elif kind == "conflict":
            conflict = replace(granted, power_kw=granted.power_kw + 1)
            await self._call_site(kind, conflict, partial(self._send_request, conflict))
        else:
            granted = generator.choice(self._list_live_requests() or [granted])
            method = generator.choice(
                (self._foreign_site.get_shift, self._foreign_site.cancel_shift)
            )
            await self._call_site(kind, granted, partial(method, granted.id, granted.source))

    async def _list_shifts(self) -> None:
        sent = time.time()
        listing = await repeat_call(partial(self._site.list_shifts, self.record.source))
        self.record.steps.append(Listing(listing.shifts, sent=sent, received=time.time()))

    async def _fetch_cells(self) -> list[tuple[int, int, float]]:
        """Return the limit, the reserved power and the price of each interval."""
        record, (first, end) = self.record, self.record.intervals
        arguments = get_start(first), end - first, record.region
        if record.kind != "sink":
            listing = await repeat_call(partial(self._owner.list_lines, *arguments))
            line = next(x for x in listing.lines + listing.interfaces if x.line == record.name)
            return [(x.limit_kw, x.booked_kw + x.held_kw, 0) for x in line.intervals]
        listing = await repeat_call(partial(self._owner.list_sinks, *arguments))
        cells = {
            interval: (period.power_kw, period.reserved_kw, period.price)
            for sink in listing.sinks
            for period in sink.periods
            if sink.sink == record.name
            for interval in range(get_interval(period.start), get_interval(period.end))
        }
        return [cells.get(interval, (0, 0, 0)) for interval in range(first, end)]

    async def _read_counter(self) -> None:
        """Wait until the ended shifts are released. The checks judge the last reading."""
        sent = time.time()
        loads_kw = compute_loads_kw(self.record, self._live_shifts.values())
        while True:
            limits_kw, reserved_kw, prices = map(list, zip(*await self._fetch_cells(), strict=True))
            has_excess = any(x > y for x, y in zip(reserved_kw, loads_kw, strict=True))
            is_short = any(x < y for x, y in zip(reserved_kw, loads_kw, strict=True))
            if is_short or not has_excess or time.time() > sent + _RELEASE_TIMEOUT_SECONDS:
                break
            await asyncio.sleep(_POLL_SECONDS)
        prices = prices if self.record.kind == "sink" else []
        reading = Reading(limits_kw, reserved_kw, prices, sent=sent, received=time.time())
        self.record.steps.append(reading)

    def _create_change(
        self, limit_kw: int, on_excess: str, price: float | None
    ) -> api.LimitChange | api.SinkOffer:
        if self.record.kind == "sink":
            return api.SinkOffer(
                power_kw=limit_kw, on_excess=on_excess, price=price, **self._window
            )
        return api.LimitChange(limit_kw=limit_kw, on_excess=on_excess, **self._window)

    async def _change_limit(self) -> None:
        generator = self._generator
        await self._read_counter()
        on_excess = generator.choice(("refuse", "curtail", "cap"))
        limit_kw = generator.choice((1, generator.randint(1, 2000), generator.randint(2000, 6000)))
        # Only a lower price can be applied, and only while nothing is booked.
        price = round(10 - len(self._changes) / 10 + generator.uniform(-1, 2), 3)
        price = generator.choice((None, None, price))
        await self._send_change(self._create_change(limit_kw, on_excess, price))

    async def _repeat_change(self) -> None:
        await self._read_counter()
        await self._send_change(self._generator.choice(self._changes[-30:]))

    async def _resolve_change(self, change: api.LimitChange | api.SinkOffer) -> str:
        record = self.record
        method = self._owner.change_sink if record.kind == "sink" else self._owner.change_line
        deadline = time.time() + _RELEASE_TIMEOUT_SECONDS
        # Only a new curtailment can end an excess. The checks judge any other one.
        is_curtailing = change.on_excess == "curtail" and change not in self._changes
        while True:
            result = await repeat_call(partial(method, record.name, record.region, change))
            is_final = bool(result.excess) and not is_curtailing and result.stored is not False
            if result.status != "pending" or is_final or time.time() > deadline:
                return result.status
            await asyncio.sleep(_POLL_SECONDS)

    async def _send_change(self, change: api.LimitChange | api.SinkOffer) -> None:
        sent, status = time.time(), await self._resolve_change(change)
        is_offer = isinstance(change, api.SinkOffer)
        terms = (change.power_kw, change.price) if is_offer else (change.limit_kw, None)
        step = Change(
            change.change_id, change.on_excess, *terms, status, sent=sent, received=time.time()
        )
        if change not in self._changes:
            self._changes.append(change)
        self.record.steps.append(step)
        for request in self._list_live_requests():
            if (await self._look_up(request)).status != "accepted":
                step.revoked_ids.append(request.id)
        await self._read_counter()

    async def _offer_prices(self) -> None:
        for interval, price in enumerate(self.record.prices, self.record.intervals[0]):
            window = {"start": get_start(interval), "end": get_start(interval + 1)}
            if window["end"].timestamp() > time.time() + 60:
                await self._resolve_change(api.SinkOffer(power_kw=100_000, price=price, **window))

    async def _read_events(self) -> None:
        record, has_more = self.record, True
        while has_more:
            batch = await repeat_call(
                partial(
                    self._owner.read_events, self._cursor, source=record.region, sink=record.name
                )
            )
            events = [each.shift for each in batch.events if each.attested_line is None]
            record.events += [(each.id, each.status) for each in events]
            self._cursor, has_more = batch.cursor, batch.has_more

    async def _export_rows(self) -> list[Row]:
        record, topology = self.record, self._operator.alliance.topology
        query = ExportQuery(start=self._window["start"], end=self._window["end"])
        rows = []
        async for page in self._operator.scan_pages(record.source, query.create_filter(None)):
            rows += query.create_table(ShiftCodec(topology), page).to_pylist()
        return msgspec.convert([x for x in rows if x["site_index"] == record.site_index], list[Row])

    async def _read_settlement(self) -> None:
        record = self.record
        # The last acknowledgement and the copies of the last outcomes are still under way.
        await asyncio.sleep(3)
        await self._list_shifts()
        record.rows = await repeat_call(self._export_rows)
        if record.kind != "sink":
            return
        await self._read_events()
        for client in self._operator, self._owning_operator:
            rows = await repeat_call(partial(client.settle_sinks, **self._window))
            rows = [
                each for each in rows if (each.sink, each.region) == (record.name, record.region)
            ]
            energy_mwh, amount = sum(x.energy_mwh for x in rows), sum(x.amount for x in rows)
            record.settlements.append((energy_mwh, amount))
