"""The ordinary load, whose latency is measured, and the requests for stored shifts beside it."""

import asyncio
import gc
import multiprocessing
import os
import time
from collections import Counter
from collections.abc import Iterator
from contextlib import contextmanager
from datetime import UTC, datetime, timedelta
from multiprocessing.connection import Connection
from pathlib import Path

import numpy as np
import uvloop

from benchmarks.stored_shifts.generation import NORTH, OPERATOR_COUNT
from cerise.client import AsyncClient, ShiftRequest
from cerise.cluster.local import LocalCluster
from cerise.config.alliance import Role
from cerise.identity.tls import create_site_context, get_server_name
from cerise.protocol import wire
from cerise.protocol.codes import SITE_INDEX_BITS, Kind, Reason, Status
from cerise.protocol.records import Records
from tests.support.clusters import issue_test_token

ORDINARY_RATE = 2000
_ORDINARY_SITE_COUNT = 20
_DEADLINE_SECONDS = 0.2
# The ordinary load has the first core, the other clients the next eighth, and servers the rest.
_CORES = sorted(os.sched_getaffinity(0))
_FIRST_SERVER_INDEX = 1 + max(len(_CORES) // 8, 1)


@contextmanager
def use_server_cores() -> Iterator[None]:
    """Have the processes that the block starts run on the servers' cores."""
    os.sched_setaffinity(0, _CORES[_FIRST_SERVER_INDEX:] or _CORES)
    yield
    os.sched_setaffinity(0, _CORES[1:_FIRST_SERVER_INDEX] or _CORES)


async def _send_ordinary_load(cluster: LocalCluster, pipe: Connection) -> None:
    tokens = [
        issue_test_token(cluster, operator_index=OPERATOR_COUNT, site_index=index)
        for index in range(_ORDINARY_SITE_COUNT)
    ]
    clients = [AsyncClient(cluster.alliance, token) for token in tokens]
    start = datetime.now(UTC) + timedelta(hours=2)
    fields = {"source": "north", "destination": "east", "power_kw": 1, "start": start}
    latencies_seconds, statuses, tasks = [], Counter(), set()

    async def request_shift(index: int, scheduled_seconds: float) -> None:
        request = ShiftRequest(**fields, end=start + timedelta(minutes=15))
        shift = await clients[index % len(clients)].request_shift(request)
        latencies_seconds.append(time.monotonic() - scheduled_seconds)
        statuses[shift.reason or shift.status] += 1

    for index in range(3 * len(clients)):
        await request_shift(index, 0)
    latencies_seconds.clear()
    statuses.clear()
    gc.freeze()
    pipe.send(None)
    start_seconds, sent_count = time.monotonic(), 0
    while not pipe.poll():
        while (due_seconds := start_seconds + sent_count / ORDINARY_RATE) <= time.monotonic():
            tasks.add(task := asyncio.create_task(request_shift(sent_count, due_seconds)))
            task.add_done_callback(tasks.discard)
            sent_count += 1
        await asyncio.sleep(0.001)
    await asyncio.gather(*tasks)
    latencies = np.array(latencies_seconds)
    figures = {f"p{x}_ms": round(1000 * np.percentile(latencies, x)) for x in (50, 99, 100)}
    late_count = int(np.count_nonzero(latencies > _DEADLINE_SECONDS))
    pipe.send(figures | {"late_count": late_count, "answers": statuses})


def _run_ordinary_load(path: Path, cores: list[int], pipe: Connection) -> None:
    os.sched_setaffinity(0, cores)
    uvloop.run(_send_ordinary_load(LocalCluster(path), pipe))


@contextmanager
def run_ordinary_load(cluster: LocalCluster) -> Iterator[dict[str, object]]:
    """Book north to east with the Python client. The dictionary gets the figures at the end."""
    context = multiprocessing.get_context("spawn")
    pipe, child_pipe = context.Pipe()
    process = context.Process(
        target=_run_ordinary_load, args=(cluster.path, _CORES[:1], child_pipe)
    )
    process.start()
    child_pipe.close()
    try:
        pipe.recv()
        yield (figures := {})
        pipe.send(None)
        figures.update(pipe.recv())
    finally:
        process.kill()
        process.join()


class _Site(asyncio.Protocol):
    def __init__(self, counts: Counter[str]) -> None:
        self.welcome = asyncio.get_running_loop().create_future()
        self._counts = counts
        self._buffer = b""

    def data_received(self, data: bytes) -> None:
        self._buffer += data
        while len(self._buffer) >= (header_size := wire.FRAME_HEADER.size):
            size, kind, _ = wire.FRAME_HEADER.unpack_from(self._buffer)
            if len(self._buffer) < header_size + size:
                return
            payload = self._buffer[header_size : header_size + size]
            self._buffer = self._buffer[header_size + size :]
            if kind == wire.SiteFrame.WELCOME:
                self.welcome.set_result(None)
            elif kind == wire.SiteFrame.ANSWERS:
                for fields in wire.RESPONSE_RECORD.iter_unpack(payload):
                    response = wire.ShiftResponse(*fields)
                    is_rejected = response.status == Status.REJECTED
                    code = Reason(response.reason) if is_rejected else Status(response.status)
                    self._counts[code.name.lower()] += 1


class StoredSites:
    """One connection for each site that has stored shifts. No request is repeated."""

    def __init__(self, cluster: LocalCluster, requests: Records) -> None:
        self._runner = asyncio.Runner(loop_factory=uvloop.new_event_loop)
        self._counts: Counter[str] = Counter()
        self._transports: dict[int, asyncio.Transport] = {}
        self._runner.run(self._connect(cluster, np.unique(requests["site_key"]).tolist()))

    def close(self) -> None:
        for transport in self._transports.values():
            transport.abort()
        self._runner.close()

    def send_requests(self, requests: Records, kind: Kind, rate: float) -> dict[str, int]:
        """Send each of `requests` as `kind`, and return the number of answers by outcome."""
        self._counts.clear()
        self._runner.run(self._send_requests(requests, kind, rate))
        return dict(self._counts)

    async def _connect(self, cluster: LocalCluster, site_keys: list[int]) -> None:
        context = create_site_context(cluster.alliance)
        gateways = cluster.alliance.list_nodes(Role.GATEWAY, NORTH)
        for site_key in site_keys:
            gateway = gateways[site_key % len(gateways)]
            operator_index, site_index = divmod(site_key, 1 << SITE_INDEX_BITS)
            token = issue_test_token(cluster, operator_index=operator_index, site_index=site_index)
            transport, site = await asyncio.get_running_loop().create_connection(
                lambda: _Site(self._counts),
                gateway.host,
                gateway.port,
                ssl=context,
                server_hostname=get_server_name(gateway),
            )
            transport.write(wire.encode_frame(wire.SiteFrame.HELLO, token.encode()))
            await site.welcome
            self._transports[site_key] = transport

    async def _send_requests(self, requests: Records, kind: Kind, rate: float) -> None:
        start_seconds, sent_count = time.monotonic(), 0
        while sent_count < len(requests):
            due = requests[sent_count : int((time.monotonic() - start_seconds) * rate)]
            for id_high, id_low, site_key in due[["id_high", "id_low", "site_key"]].tolist():
                record = wire.REQUEST_RECORD.pack(id_high, id_low, sent_count, 0, 0, 0, kind, 0)
                self._transports[site_key].write(wire.encode_frame(wire.SiteFrame.REQUESTS, record))
                sent_count += 1
            await asyncio.sleep(0.001)
        await asyncio.sleep(2 * _DEADLINE_SECONDS)
