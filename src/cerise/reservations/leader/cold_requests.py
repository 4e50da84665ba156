"""Serves the requests that name sealed shifts.

A request whose rows the event loop can read at once enters the log together with them. The rows of
any other are read in the background, after a ReadIndex. If it changes nothing, it is then answered
without the log.
"""

from collections import defaultdict, deque
from functools import partial

import numpy as np
from numpy.typing import NDArray

from cerise.protocol.codes import Kind
from cerise.protocol.records import REQUEST_DTYPE, Records, view_bytes, view_records
from cerise.protocol.replica_wire import FrameKind
from cerise.raft.member.member import RaftMember
from cerise.reservations.host import ReplicaHost
from cerise.reservations.kernels import residency
from cerise.reservations.leader.intake import reject_requests, split_by_gateway
from cerise.reservations.leader.stored_rows import RowReader
from cerise.reservations.state.state_machine import StateMachine

_REQUEST_SIZE = REQUEST_DTYPE.itemsize
_MAX_WAITING_COUNT = 4096
_MAX_WAITING_COUNT_PER_SITE = 2048
_GROUP_SIZE = 256
_MAX_GROUP_COUNT = 2
# A participant reads its own rows, and defers a bounded number of messages meanwhile. So only this
# many cancellations from the queues may await a reachable region.
_MAX_UNRELEASED_COUNT = 2048
_RELEASING_KINDS = (Kind.CANCEL, Kind.ACKNOWLEDGE_REVOCATION)


class _SiteQueues:
    """A bounded FIFO of (expiry time, request) for each site, served round-robin."""

    def __init__(self) -> None:
        # In the order of service. No queue is empty.
        self._queues: dict[int, deque[tuple[float, bytes]]] = defaultdict(deque)
        self.request_count = 0

    def add_request(self, site_key: int, expiry_seconds: float, request: bytes) -> bool:
        if (
            self.request_count >= _MAX_WAITING_COUNT
            or len(self._queues.get(site_key, ())) >= _MAX_WAITING_COUNT_PER_SITE
        ):
            return False
        self._queues[site_key].append((expiry_seconds, request))
        self.request_count += 1
        return True

    def take_requests(self, max_count: int) -> list[bytes]:
        requests: list[bytes] = []
        while self._queues and len(requests) < max_count:
            site_key = next(iter(self._queues))
            queue = self._queues.pop(site_key)
            requests.append(queue.popleft()[1])
            if queue:
                self._queues[site_key] = queue
        self.request_count -= len(requests)
        return requests

    def take_expired(self, now: float) -> list[bytes]:
        requests = []
        for site_key, queue in list(self._queues.items()):
            while queue and queue[0][0] < now:
                requests.append(queue.popleft()[1])
            if not queue:
                del self._queues[site_key]
        self.request_count -= len(requests)
        return requests


class ColdRequests:
    """While its replica leads, every request is answered, submitted or rejected."""

    def __init__(
        self,
        machine: StateMachine,
        raft: RaftMember,
        host: ReplicaHost,
        reader: RowReader,
        max_wait_seconds: float,
    ) -> None:
        self._machine = machine
        self._raft = raft
        self._host = host
        self._reader = reader
        # Their rows are attached to the next entry.
        self._ready_requests = bytearray()
        self._max_wait_seconds = max_wait_seconds
        self._reads, self._releases = _SiteQueues(), _SiteQueues()
        self._group_count = self._unreleased_count = 0
        # (timeout, rows) of the submitted requests that may still await a participant.
        self._unreleased: list[tuple[float, Records]] = []
        self._is_closed = False

    def close(self) -> None:
        """Drop all requests. The gateways send them to the next leader."""
        self._is_closed = True

    def exchange_requests(self, payload: bytearray) -> bytearray:
        """Take new requests. Return those, new or earlier, that can enter the log now."""
        if payload:
            requests = view_records(memoryview(payload), REQUEST_DTYPE)
            rows, indexes = self._reader.find_request_rows(requests)
            if len(unread := self._reader.attach_rows_in_memory(rows)) > 0:
                is_cold = np.zeros(len(requests), np.bool_)
                is_cold[indexes[unread]] = True
                payload = bytearray(view_bytes(requests.compress(~is_cold)))
                self._queue_requests(requests.compress(is_cold))
        if self._ready_requests:
            payload, self._ready_requests = self._ready_requests + payload, bytearray()
        return payload

    def _queue_requests(self, cold: Records) -> None:
        expiry_seconds = self._host.get_monotonic_seconds() + self._max_wait_seconds
        # A flood must not cost a Python step for each request that finds its queues full.
        is_release = np.isin(cold["kind"], _RELEASING_KINDS)
        is_excess = np.zeros(len(cold), np.bool_)
        for queues, is_member in ((self._releases, is_release), (self._reads, ~is_release)):
            is_excess |= is_member & (queues.request_count >= _MAX_WAITING_COUNT)
        rejected, cold = [cold.compress(is_excess).tobytes()], cold.compress(~is_excess)
        data = cold.tobytes()
        for index, (site_key, kind) in enumerate(cold[["site_key", "kind"]].tolist()):
            request = data[index * _REQUEST_SIZE : (index + 1) * _REQUEST_SIZE]
            queues = self._releases if kind in _RELEASING_KINDS else self._reads
            if not queues.add_request(site_key, expiry_seconds, request):
                rejected.append(request)
        reject_requests(self._host, self._machine.region, b"".join(rejected))
        self._start_group()

    def handle_tick(self) -> None:
        """Reject the requests that have waited `max_wait_seconds`, and continue reading."""
        if not (self._unreleased or self._reads.request_count or self._releases.request_count):
            return
        now, machine = self._host.get_monotonic_seconds(), self._machine
        reject_requests(
            self._host,
            self._machine.region,
            b"".join(self._reads.take_expired(now) + self._releases.take_expired(now)),
        )
        unreleased, self._unreleased = self._unreleased, []
        routing = machine.routing.importers, machine.get_register("unreachable_mask")
        for timeout_seconds, rows in unreleased:
            self._unreleased_count -= len(rows)
            if now < timeout_seconds:
                count = residency.retain_unreleased(machine.table, rows, *routing)
                self._await_releases(timeout_seconds, rows[:count])
        self._start_group()

    def _await_releases(self, timeout_seconds: float, rows: Records) -> None:
        if len(rows) > 0:
            self._unreleased.append((timeout_seconds, rows))
            self._unreleased_count += len(rows)

    def _start_group(self) -> None:
        if self._group_count == _MAX_GROUP_COUNT:
            return
        releases = self._releases.take_requests(
            min(_MAX_UNRELEASED_COUNT - self._unreleased_count, _GROUP_SIZE)
        )
        if payload := b"".join(releases + self._reads.take_requests(_GROUP_SIZE)):
            self._group_count += 1
            self._unreleased_count += len(releases)
            requests = view_records(payload, REQUEST_DTYPE)
            self._raft.request_read(partial(self._read_group, requests, len(releases)))

    def _read_group(self, requests: Records, release_count: int, is_current: bool) -> None:
        if self._is_closed:
            return
        rows, indexes = (array.copy() for array in self._reader.find_request_rows(requests))

        def finish_group(read_timestamp: int, is_read: NDArray[np.bool_]) -> None:
            self._group_count -= 1
            self._unreleased_count -= release_count
            if self._is_closed:
                return
            is_served = np.full(len(requests), is_current)
            is_served[indexes[~is_read]] = False
            if is_served.all():
                self._serve_group(requests, rows, indexes, read_timestamp)
            else:
                reject_requests(
                    self._host, self._machine.region, view_bytes(requests.compress(~is_served))
                )
                is_kept = is_served[indexes]
                new_indexes = (is_served.cumsum() - 1)[indexes[is_kept]]
                served = view_records(view_bytes(requests.compress(is_served)), REQUEST_DTYPE)
                self._serve_group(served, rows.compress(is_kept), new_indexes, read_timestamp)
            self._start_group()

        self._reader.read_rows(rows, finish_group)

    def _serve_group(
        self, requests: Records, rows: Records, indexes: Records, read_timestamp: int
    ) -> None:
        machine = self._machine
        is_read = np.zeros(len(requests), np.bool_)
        if (
            machine.get_register("rebuilding_mask") == 0
            and machine.streams.get_own_epoch() == self._raft.epoch
            and residency.refresh_rows(machine.table, rows, read_timestamp)
        ):
            floor_ms = machine.get_register("admission_floor_ms")
            residency.mark_reads(requests, rows, indexes, floor_ms, is_read)
        if is_read.any():
            responses = machine.serve_reads(requests.compress(is_read), rows)
            for gateway_index, part in split_by_gateway(responses):
                self._host.send_to_gateway(gateway_index, FrameKind.ANSWERS, view_bytes(part))
        if not is_read.all():
            rows = rows.compress(~is_read[indexes])
            self._reader.attach_rows(rows, read_timestamp)
            timeout_seconds = self._host.get_monotonic_seconds() + self._max_wait_seconds
            self._await_releases(timeout_seconds, rows.copy())
            self._ready_requests += view_bytes(requests.compress(~is_read))
            self._raft.request_proposal()
