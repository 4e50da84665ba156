"""A worker process that keeps one HTTPS request in flight on each of its connections."""

import asyncio
import time
from collections import Counter
from pathlib import Path
from typing import Any

import httptools
import msgspec
import numpy as np
import uvloop

from cerise.bench.http.histogram import BIN_COUNT, compute_bins
from cerise.bench.workers import receive_from_parent, send_to_parent
from cerise.config.alliance import load_alliance
from cerise.identity.tls import create_site_context, get_server_name
from cerise.protocol.shifts import create_shift_id

_FINISH_TIMEOUT_SECONDS = 10.0


class SenderPlan(msgspec.Struct, frozen=True):
    """One connection is opened for each token. `shift` holds every field but the ID."""

    cluster_directory: str
    gateway_name: str
    tokens: list[str]
    shift: dict[str, Any]
    batch_size: int
    duration_seconds: float


class SenderResult(msgspec.Struct, frozen=True):
    """Shifts by status. `wrong` counts answers that do not describe their request."""

    counts: dict[str, int]
    latency_histogram: list[int]


class _Response(msgspec.Struct, gc=False):
    id: str
    status: str
    power_kw: int


class _Responses(msgspec.Struct, gc=False):
    shifts: list[_Response]


class _Tally:
    def __init__(self) -> None:
        self.counts: Counter[str] = Counter()
        self.latencies_seconds: list[float] = []
        self.end_time = 0.0


class _Connection(asyncio.Protocol):
    _decode_response = msgspec.json.Decoder(_Response).decode
    _decode_responses = msgspec.json.Decoder(_Responses).decode

    def __init__(self, plan: SenderPlan, token: str, tally: _Tally) -> None:
        self._plan = plan
        self._tally = tally
        path = "/v1/shifts" if plan.batch_size == 1 else "/v1/shift-batches"
        self._head = (
            f"POST {path} HTTP/1.1\r\nHost: {plan.gateway_name}\r\nAccept: */*\r\n"
            f"Authorization: Bearer {token}\r\nContent-Type: application/json\r\n"
        ).encode()
        self._parser = httptools.HttpResponseParser(self)
        self._body = b""
        self._shift_ids: list[str] = []
        self._send_time = 0.0
        self.finished = asyncio.Event()

    def connection_made(self, transport: Any) -> None:
        self._transport = transport

    def connection_lost(self, exc: Exception | None) -> None:
        if not self.finished.is_set():
            self._tally.counts["wrong"] += len(self._shift_ids)
            self.finished.set()

    def data_received(self, data: bytes) -> None:
        self._parser.feed_data(data)

    def send_request(self) -> None:
        self._shift_ids = [create_shift_id() for _ in range(self._plan.batch_size)]
        shifts = [{"id": shift_id, **self._plan.shift} for shift_id in self._shift_ids]
        body = msgspec.json.encode(shifts[0] if len(shifts) == 1 else {"shifts": shifts})
        self._send_time = time.monotonic()
        self._transport.write(b"%bContent-Length: %d\r\n\r\n%b" % (self._head, len(body), body))

    def on_body(self, body: bytes) -> None:
        self._body += body

    def on_message_complete(self) -> None:
        now = time.monotonic()
        body, self._body = self._body, b""
        self._tally.latencies_seconds.append(now - self._send_time)
        counts = self._tally.counts
        status_code = self._parser.get_status_code()
        if status_code < 300:
            is_single = self._plan.batch_size == 1
            responses = (
                [self._decode_response(body)] if is_single else self._decode_responses(body).shifts
            )
            for response, shift_id in zip(responses, self._shift_ids, strict=True):
                is_right = (
                    response.id == shift_id and response.power_kw == self._plan.shift["power_kw"]
                )
                counts[response.status if is_right else "wrong"] += 1
        else:
            counts["rejected" if status_code in (429, 503) else "wrong"] += len(self._shift_ids)
        if now < self._tally.end_time:
            self.send_request()
        else:
            self.finished.set()


async def _run_sender() -> None:
    plan = receive_from_parent(SenderPlan)
    alliance = load_alliance(Path(plan.cluster_directory))
    gateway = alliance.get_node(plan.gateway_name)
    tls_context = create_site_context(alliance)
    tally = _Tally()
    connections = [_Connection(plan, token, tally) for token in plan.tokens]
    for connection in connections:
        await asyncio.get_running_loop().create_connection(
            lambda protocol=connection: protocol,  # type: ignore[misc]
            gateway.host,
            gateway.http_port,
            ssl=tls_context,
            server_hostname=get_server_name(gateway),
        )
        # One untimed request authenticates the connection. Its shift is still counted.
        connection.send_request()
        await connection.finished.wait()
        connection.finished.clear()
    tally.latencies_seconds.clear()
    send_to_parent(tally.counts)
    tally.counts.clear()
    receive_from_parent(bool)
    tally.end_time = time.monotonic() + plan.duration_seconds
    for connection in connections:
        connection.send_request()
    async with asyncio.timeout(plan.duration_seconds + _FINISH_TIMEOUT_SECONDS):
        for connection in connections:
            await connection.finished.wait()
    bins = compute_bins(np.array(tally.latencies_seconds) * 1e6)
    send_to_parent(SenderResult(tally.counts, np.bincount(bins, minlength=BIN_COUNT).tolist()))


if __name__ == "__main__":
    uvloop.run(_run_sender())
