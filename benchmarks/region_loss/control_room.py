"""Line owners and operators: they change and read lines, follow the feed, and export."""

import asyncio
import random
import time
from collections.abc import Awaitable, Callable
from contextlib import suppress
from datetime import UTC, datetime
from typing import TypeVar

import msgspec

from benchmarks.region_loss.deployment import OPERATORS, Deployment
from benchmarks.region_loss.record import (
    Change,
    Direction,
    Event,
    Export,
    LineReading,
    Record,
    Row,
    get_interval,
)
from benchmarks.region_loss.sites import get_start
from cerise import client as api
from cerise.client.export import ExportQuery
from cerise.errors import UnavailableError
from cerise.protocol.lines import LineStatus, find_direction
from cerise.protocol.shifts import ShiftCodec

_Result = TypeVar("_Result")


async def repeat_call(call: Callable[[], Awaitable[_Result]]) -> _Result:
    while True:
        with suppress(UnavailableError):
            return await call()
        await asyncio.sleep(0.3)


class ControlRoom:
    def __init__(self, deployment: Deployment, record: Record, slow_sites: dict[str, str]) -> None:
        """`slow_sites` has the site of each source region for which owners attest."""
        self.deployment, self.record, self.slow_sites = deployment, record, slow_sites
        self.directions = [(line, end) for line in deployment.lines for end in line.split("-")]
        self.owner = self._create_client(OPERATORS[0], "control")
        self.operators = {name: self._create_client(name, "operator") for name in OPERATORS}
        self.is_draining = False
        self._cursors: dict[str, str] = {}

    def _create_client(self, operator: str, role: str) -> api.AsyncClient:
        token = (self.deployment.authority.path / f"operators/{operator}/{role}.token").read_text()
        return api.AsyncClient(self.deployment.alliance, token, timeout_seconds=2)

    async def fetch_line(self, direction: Direction) -> LineStatus:
        listing = await repeat_call(lambda: self.owner.list_lines(None, 12, direction[1]))
        return next(each for each in listing.lines if each.line == direction[0])

    async def read_line(self, direction: Direction) -> None:
        sent, status = time.time(), await self.fetch_line(direction)
        cells = {
            get_interval(each.start): (each.limit_kw, each.closed, each.booked_kw, each.held_kw)
            for each in status.intervals
        }
        quotas_kw = status.quota_kw_by_operator
        self.record.readings.append(
            LineReading(direction, sent, time.time(), status.unconfirmed, quotas_kw, cells)
        )

    def _choose_change(self, direction: Direction) -> tuple[Change, api.LimitChange]:
        # It is still a future interval after any outage of the campaign.
        first = get_interval(datetime.now(UTC)) + random.randint(2, 5)
        intervals = first, first + random.randint(1, 3)
        window = {"start": get_start(intervals[0]), "end": get_start(intervals[1])}
        choice, now = random.random(), time.time()
        if choice < 0.6:
            limit_kw = random.choice((30, 100, 200, 400, 600)) * 1000 + random.randrange(1000)
            call = api.LimitChange(limit_kw=limit_kw, curtail=choice < 0.5, **window)
            return Change(direction, "limit", now, limit_kw, intervals), call
        if choice < 0.8:
            call = api.ClosureChange(closed=choice < 0.63, **window)
            return Change(direction, "closure", now, int(call.closed), intervals), call
        quota_kw = random.choice((None, None, random.randrange(60_000, 300_000)))
        call = api.QuotaChange(operator=random.choice(OPERATORS), quota_kw=quota_kw)
        return Change(direction, "quota", now, quota_kw, subject=call.operator), call

    async def _apply_change(self, change: Change, call: api.LimitChange) -> None:
        self.record.changes.append(change)
        while True:
            result = await repeat_call(lambda: self.owner.change_line(*change.direction, call))
            if result.status != "pending" or (change.kind == "attestation" and result.shifts):
                change.status, change.received = result.status, time.time()
                return
            if result.excess and random.random() < 0.1:
                site = random.choice(list(self.slow_sites.values()))
                operator, site_index = site.split("/")
                await self._apply_change(
                    Change(change.direction, "attestation", time.time(), subject=site),
                    api.SiteAttestation(operator=operator, site_index=int(site_index)),
                )
            await asyncio.sleep(0.3)

    async def run_changes(self, direction: Direction) -> None:
        while not self.is_draining:
            await self._apply_change(*self._choose_change(direction))
            # The last change before a loss must not be overwritten before it is read.
            await asyncio.sleep(random.uniform(0, 1.5))
            await self.read_line(direction)

    async def confirm_lines(self, region: str) -> None:
        for direction in self.directions:
            if direction[1] == region and (status := await self.fetch_line(direction)).unconfirmed:
                call = api.LimitConfirmation(recovery_epoch=status.recovery_epoch)
                await self._apply_change(Change(direction, "confirmation", time.time()), call)

    async def read_events(self, operator: str) -> None:
        client, has_more = self.operators[operator], True
        while has_more:
            batch = await repeat_call(lambda: client.read_events(self._cursors.get(operator)))
            self.record.events += [
                Event(each.time.timestamp(), time.time(), each.shift, each.attested_line)
                for each in batch.events
            ]
            self._cursors[operator], has_more = batch.cursor, batch.has_more

    async def follow_events(self, operator: str) -> None:
        while not self.is_draining:
            await self.read_events(operator)
            await asyncio.sleep(0.1)

    def list_export_scopes(self) -> list[tuple[str, str | None, str | None]]:
        """Return the source, operator and line of every export."""
        scopes = [(source, name, None) for source in self.deployment.machines for name in OPERATORS]
        return scopes + [(source, None, line) for line, source in self.directions]

    async def read_export(self, source: str, operator: str | None, line: str | None) -> Export:
        client, sent, rows = self.operators.get(operator, self.owner), time.time(), []
        topology, query = client.alliance.topology, ExportQuery()
        direction = line and find_direction(topology, line, source)
        async for page in client.scan_pages(source, query.create_filter(direction)):
            rows += query.create_table(ShiftCodec(topology), page).to_pylist()
        export = Export(source, operator, line, sent, time.time(), msgspec.convert(rows, list[Row]))
        self.record.exports.append(export)
        return export

    async def run_exports(self) -> None:
        while not self.is_draining:
            with suppress(UnavailableError):
                await self.read_export(*random.choice(self.list_export_scopes()))
            await asyncio.sleep(0.7)

    async def read_final_export(self, source: str, operator: str | None, line: str | None) -> None:
        export = await repeat_call(lambda: self.read_export(source, operator, line))
        options = ("--line", line) if line else ("--operator", operator)
        result = await self.deployment.run_authority(
            "shift", "export", "--summary", "--start", "-1h", "--end", "+2h", "--from", source,
            "--timeout", "30s", *options,
        )  # fmt: skip
        names = "shift_count", "energy_mwh", "held_mwh", "overlap_mwh"
        export.summary = [sum(row[name] for row in result["rows"]) for name in names]
