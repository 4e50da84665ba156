"""A worker process whose sites send open-loop load, and log every request and answer.

Most shifts are small and always fit. One in ten is large and competes for the contended intervals.
Sites cancel, look up and repeat shifts, acknowledge revocations, and retry unknown outcomes.
"""

import asyncio
import gc
import heapq
import itertools
import random
import struct
import time
from pathlib import Path
from typing import BinaryIO, Literal, NamedTuple

import msgspec
import uvloop

from cerise.bench.faults.record import CONTENDED_INTERVAL_COUNT, WINDOW_INTERVAL_COUNT
from cerise.bench.faults.site_link import SiteLink
from cerise.bench.workers import receive_from_parent, send_to_parent
from cerise.config.alliance import Role, load_alliance
from cerise.identity.tls import create_site_context
from cerise.protocol.codes import Kind, Reason, Status
from cerise.protocol.wire import REQUEST_RECORD, SiteFrame

Phase = Literal["idle", "load", "storm", "drain", "exit"]

_REQUEST_SUFFIX = struct.Struct("<dIBBBx")
_ANSWER_SUFFIX = struct.Struct("<dq")
_ANSWER_SIZE = 64
_UNDECIDED_STATUSES = (Status.REJECTED, Status.UNKNOWN, Status.CANCELLING)
_STORM_COPY_COUNT = 4


class Site(msgspec.Struct, frozen=True):
    token: str
    site_key: int
    region: int


class LoadPlan(msgspec.Struct, frozen=True):
    cluster_directory: str
    output_prefix: str
    sites: list[Site]
    rate: float
    seed: int
    marker: int
    first_interval: int
    worker_index: int
    worker_count: int


class LoadStatus(msgspec.Struct, frozen=True):
    disconnected_count: int
    unresolved_count: int
    max_lag_seconds: float


class _Shift(NamedTuple):
    id_high: int
    id_low: int
    power_kw: int = 0
    start: int = 0
    interval_count: int = 0
    destination: int = 0


class _Request(NamedTuple):
    site_index: int
    kind: int
    shift: _Shift
    # A probe repeats or reads a shift, and its answer causes no further request.
    is_probe: bool = False
    retry_count: int = 0


class LoadWorker:
    def __init__(self, plan: LoadPlan, request_log: BinaryIO, answer_log: BinaryIO) -> None:
        self._plan = plan
        self._request_log = request_log
        self._answer_log = answer_log
        self._alliance = load_alliance(Path(plan.cluster_directory))
        self._random = random.Random(f"{plan.seed}-{plan.worker_index}")
        self._links: list[SiteLink[_Request]] = [
            SiteLink(
                site.token,
                site.site_key,
                self._alliance.list_nodes(Role.GATEWAY, site.region),
                self._handle_frame,
                self._retry_request,
            )
            for site in plan.sites
        ]
        self._site_indexes = {link: index for index, link in enumerate(self._links)}
        self._lowest_limit_kw = min(min(line.limits_kw) for line in self._alliance.topology.lines)
        self._numbers = itertools.count(plan.worker_index, plan.worker_count)
        self._tags = itertools.count()
        self._scheduled: list[tuple[float, _Request]] = []
        self._phase: Phase = "idle"
        self._next_send_time = 0.0
        self._max_lag_seconds = 0.0

    async def serve_parent(self) -> None:
        """Enter each phase that the parent sends, and reply with a LoadStatus."""
        tls_context = create_site_context(self._alliance)
        tasks = [
            asyncio.create_task(link.maintain_connection(tls_context, self._random.randrange(720)))
            for link in self._links
        ]
        tasks += [asyncio.create_task(self._send_load()), asyncio.create_task(self._watch_links())]
        while self._phase != "exit":
            phase: Phase = await asyncio.to_thread(receive_from_parent, Phase)  # type: ignore[arg-type]
            for task in tasks:
                if task.done():
                    task.result()
            if self._phase == "idle":
                self._next_send_time = time.monotonic()
            if phase == "storm":
                for link in self._links:
                    link.close()
            self._phase = phase
            self._request_log.flush()
            self._answer_log.flush()
            send_to_parent(
                LoadStatus(
                    sum(not link.is_connected for link in self._links),
                    len(self._scheduled) + sum(len(link.unanswered) for link in self._links),
                    self._max_lag_seconds,
                )
            )

    async def _watch_links(self) -> None:
        while True:
            await asyncio.sleep(0.05)
            now = time.monotonic()
            for link in self._links:
                link.close_if_silent(now)

    async def _send_load(self) -> None:
        gap_seconds = 1 / self._plan.rate
        while True:
            await asyncio.sleep(0.001)
            now = time.monotonic()
            while self._scheduled and self._scheduled[0][0] <= now:
                request = heapq.heappop(self._scheduled)[1]
                # Retries come on top of the offered rate.
                self._next_send_time += 0 if request.retry_count else gap_seconds
                self._send_request(request)
            if self._phase in ("load", "storm"):
                self._max_lag_seconds = max(self._max_lag_seconds, now - self._next_send_time)
                while self._next_send_time <= now:
                    self._next_send_time += gap_seconds
                    self._request_shift()

    def _request_shift(self) -> None:
        draw = self._random.random
        site_index = int(len(self._links) * draw() ** 1.5)
        region_count = len(self._alliance.topology.regions)
        distance = 1 + int((region_count - 1) * draw())
        interval_count = 1 + int(3 * draw())
        if draw() < 0.1:
            power_kw = 1 + int(self._lowest_limit_kw * draw() ** 2 / 4)
            first, end = 0, CONTENDED_INTERVAL_COUNT
        else:
            power_kw = 1 + int(8 * draw())
            first, end = CONTENDED_INTERVAL_COUNT, WINDOW_INTERVAL_COUNT
        shift = _Shift(
            int(time.time() * 1000) << 16 | 0x7000 | self._random.getrandbits(12),
            self._plan.marker << 32 | next(self._numbers),
            power_kw,
            self._plan.first_interval + first + int((end - first - interval_count + 1) * draw()),
            interval_count,
            (self._links[site_index].region + distance) % region_count,
        )
        request = _Request(site_index, Kind.RESERVE, shift)
        if not self._links[site_index].is_connected:
            self._log_request(request, time.monotonic(), is_sent=False)
            return
        chance = draw()
        if chance < 0.005:
            self._send_request(_Request(site_index, Kind.CANCEL, shift))
        elif chance < 0.02:
            self._schedule_request(_Request(site_index, Kind.CANCEL, shift), 0.06)
        self._send_request(request)

    def _log_request(self, request: _Request, now: float, *, is_sent: bool) -> tuple[int, bytes]:
        link, shift, tag = self._links[request.site_index], request.shift, next(self._tags)
        data = REQUEST_RECORD.pack(*shift[:2], tag, *shift[2:5], request.kind, shift.destination)
        self._request_log.write(
            data
            + _REQUEST_SUFFIX.pack(
                now, link.site_key, link.region, is_sent, request.retry_count > 0
            )
        )
        return tag, data

    def _send_request(self, request: _Request) -> None:
        link = self._links[request.site_index]
        if not link.is_connected:
            self._retry_request(request)
            return
        copies = [request]
        if self._phase == "storm":
            copies += [request._replace(is_probe=True, retry_count=1)] * _STORM_COPY_COUNT
        for copy in copies:
            now = time.monotonic()
            link.send_request(*self._log_request(copy, now, is_sent=True), copy, now)

    def _schedule_request(self, request: _Request, max_delay_seconds: float) -> None:
        due_time = time.monotonic() + max_delay_seconds * self._random.random()
        heapq.heappush(self._scheduled, (due_time, request))

    def _retry_request(self, request: _Request) -> None:
        if not request.is_probe:
            retry = request._replace(retry_count=request.retry_count + 1)
            self._schedule_request(retry, min(8.0, 0.5 * 2 ** min(retry.retry_count, 4)))

    def _handle_frame(self, link: SiteLink[_Request], frame_kind: int, payload: bytes) -> None:
        now = time.monotonic()
        for offset in range(0, len(payload), _ANSWER_SIZE):
            answer = payload[offset : offset + _ANSWER_SIZE]
            if frame_kind == SiteFrame.REVOCATIONS:
                self._answer_log.write(answer + _ANSWER_SUFFIX.pack(now, -1))
                id_high, id_low = struct.unpack_from("<QQ", answer)
                shift = _Shift(id_high, id_low)
                self._schedule_request(
                    _Request(self._site_indexes[link], Kind.ACKNOWLEDGE_REVOCATION, shift), 0.5
                )
                continue
            tag = int.from_bytes(answer[32:36], "little")
            self._answer_log.write(answer + _ANSWER_SUFFIX.pack(now, tag))
            request = link.unanswered.pop(tag, None)
            if request is not None and not request.is_probe:
                self._handle_answer(request, status=answer[48], reason=answer[37])

    def _handle_answer(self, request: _Request, status: int, reason: int) -> None:
        chance = self._random.random()
        site_index, kind, shift = request[:3]
        if status in _UNDECIDED_STATUSES and reason != Reason.NOT_FOUND:
            # Most rejected shifts are abandoned, which tests that a rejection did nothing.
            is_first_rejection = status == Status.REJECTED and request.retry_count == 0
            if not (kind == Kind.RESERVE and is_first_rejection and chance < 0.9):
                self._retry_request(request)
        elif kind == Kind.RESERVE:
            is_contended = shift.start < self._plan.first_interval + CONTENDED_INTERVAL_COUNT
            if status == Status.ACCEPTED and chance < (0.95 if is_contended else 0.2):
                self._schedule_request(_Request(site_index, Kind.CANCEL, shift), 1.0)
            if self._random.random() < 0.06:
                probe_kind = self._random.choice((Kind.RESERVE, Kind.LOOKUP))
                self._schedule_request(_Request(site_index, probe_kind, shift, is_probe=True), 3.0)


def _run_worker() -> None:
    plan = receive_from_parent(LoadPlan)
    # A full collection over the scheduled requests would stall the load for tens of milliseconds.
    gc.disable()
    with (
        Path(f"{plan.output_prefix}.requests").open("wb", 1 << 18) as request_log,
        Path(f"{plan.output_prefix}.answers").open("wb", 1 << 18) as answer_log,
    ):
        uvloop.run(LoadWorker(plan, request_log, answer_log).serve_parent())


if __name__ == "__main__":
    _run_worker()
