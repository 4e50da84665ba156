"""The rated load, whose record is checked, and the requests for stored shifts beside it."""

import asyncio
import time
from collections import Counter
from contextlib import ExitStack
from pathlib import Path

import numpy as np
import uvloop

from benchmarks.stored_shifts.generation import NORTH, SITES_PER_OPERATOR
from cerise.bench.checker.history import ShiftHistory
from cerise.bench.load.generator import issue_site_tokens
from cerise.bench.load.line_state import read_line_state
from cerise.bench.load.pool import LoadPool
from cerise.bench.load.record import Observations, create_marker
from cerise.bench.load.workload import Mix, Traffic, Workload
from cerise.bench.shifts.options import RunOptions
from cerise.bench.shifts.planning import plan_generators
from cerise.cluster.local import LocalCluster
from cerise.config.alliance import Role
from cerise.identity.tls import create_site_context, get_server_name
from cerise.protocol import wire
from cerise.protocol.codes import INTERVAL_SECONDS, Kind, Reason, Status
from cerise.protocol.records import Records

RATED_RATE = 25_000
DEADLINE_SECONDS = 0.2
_RATED_SITE_COUNT = 9000
_START_DELAY_SECONDS = 0.5
_DRAIN_TIMEOUT_SECONDS = 60
# The slowest generator has scheduled its share of this many requests, and still sends those.
_SCHEDULED_REQUEST_COUNT = 250_000
_CONCURRENT_HANDSHAKE_COUNT = 8


class RatedLoad:
    """The default traffic of `cerise bench shifts`, from sites that have no stored shifts.

    It lasts until `finish_load`, or at most `max_seconds`. Its processes end with `stack`.
    """

    def __init__(
        self, stack: ExitStack, cluster: LocalCluster, directory: Path, rate: int, max_seconds: int
    ) -> None:
        workload = Workload(
            mix=Mix.ACCEPTED,
            rate=rate,
            site_count=max(_RATED_SITE_COUNT * rate // RATED_RATE, 30),
            duration_seconds=max_seconds,
            batch_size=1,
            seed=0,
            first_site=SITES_PER_OPERATOR,
            traffic=Traffic.REAL,
        )
        options, topology = RunOptions(workload=workload), cluster.alliance.topology
        self.pool = LoadPool(stack, plan_generators(options, topology, directory, cluster.path)[1])
        self._cluster, self._rate, self._max_seconds = cluster, rate, max_seconds

    def start_load(self) -> Observations:
        alliance, initial_lines = self._cluster.alliance, read_line_state(self._cluster.path)
        self.pool.connect_sites()
        start, offset = time.monotonic() + _START_DELAY_SECONDS, time.time() - time.monotonic()
        observations = Observations(
            topology=alliance.topology,
            active_version=alliance.active_version,
            marker=create_marker(),
            first_interval=int(start + offset) // INTERVAL_SECONDS + 1,
            unix_offset_seconds=offset,
            initial_lines=initial_lines,
            start=start,
            end=start + self._max_seconds,
        )
        self.pool.start_load(observations)
        return observations

    def finish_load(self, observations: Observations) -> ShiftHistory:
        """Replace the rest of the schedule by lookups of a sample, and return the history."""
        observations.end = min(observations.end, time.monotonic())
        timeout_seconds = _DRAIN_TIMEOUT_SECONDS + _SCHEDULED_REQUEST_COUNT / self._rate
        if not self.pool.wait_for_responses("verify", time.monotonic() + timeout_seconds):
            observations.recovery_failures.append("some shifts got no final answer")
        return ShiftHistory(self.pool.collect_record(observations))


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
        tokens = issue_site_tokens(cluster.path, [key << 8 | NORTH for key in site_keys])
        semaphore = asyncio.Semaphore(_CONCURRENT_HANDSHAKE_COUNT)

        async def connect_site(site_key: int, token: str) -> None:
            gateway = gateways[site_key % len(gateways)]
            async with semaphore:
                transport, site = await asyncio.get_running_loop().create_connection(
                    lambda: _Site(self._counts),
                    gateway.host,
                    gateway.port,
                    ssl=context,
                    server_hostname=get_server_name(gateway),
                )
                transport.write(wire.encode_frame(wire.SiteFrame.HELLO, token.encode()))
                self._transports[site_key] = transport
                await asyncio.wait_for(site.welcome, _DRAIN_TIMEOUT_SECONDS)

        await asyncio.gather(*map(connect_site, site_keys, tokens.values()))

    async def _send_requests(self, requests: Records, kind: Kind, rate: float) -> None:
        start_seconds, sent_count = time.monotonic(), 0
        while sent_count < len(requests):
            due = requests[sent_count : int((time.monotonic() - start_seconds) * rate)]
            for id_high, id_low, site_key in due[["id_high", "id_low", "site_key"]].tolist():
                record = wire.REQUEST_RECORD.pack(id_high, id_low, sent_count, 0, 0, 0, kind, 0)
                self._transports[site_key].write(wire.encode_frame(wire.SiteFrame.REQUESTS, record))
                sent_count += 1
            await asyncio.sleep(0.001)
        await asyncio.sleep(2 * DEADLINE_SECONDS)
