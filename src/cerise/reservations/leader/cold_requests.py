"""Serves the requests that name sealed shifts.

A request whose rows the event loop can read at once enters the log together with them. The rows of
any other are read in the background. If it changes nothing, it is then answered after a ReadIndex,
without the log. Each group of such requests costs the event loop about the same whatever its size,
so a flood is served in few groups, at a bounded rate. journal/cold-shifts.md has the measurements.
"""

from collections import deque
from collections.abc import Callable
from functools import partial
from itertools import groupby
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from cerise.protocol.codes import Kind, Reason, Status
from cerise.protocol.overload import KIND_OFFSET, URGENT_KINDS
from cerise.protocol.records import (
    REQUEST_DTYPE,
    Records,
    create_responses,
    view_bytes,
    view_records,
)
from cerise.protocol.replica_wire import CONTINUES_BATCH_MASK
from cerise.raft.member.member import RaftMember
from cerise.reservations.host import ReplicaHost
from cerise.reservations.leader.stored_rows import ReadResult, RowReader
from cerise.reservations.state.state_machine import StateMachine
from cerise.reservations.table import residency

_REQUEST_SIZE = REQUEST_DTYPE.itemsize
_MAX_WAITING_COUNT = 4096
_MAX_WAITING_COUNT_PER_SITE = 2048
_GROUP_SIZE = 256
_MAX_GROUP_COUNT = 2
# A participant reads its own rows, and defers a bounded number of messages meanwhile. So only this
# many cancellations from the queues may await a reachable region.
_MAX_UNRELEASED_COUNT = 2048
# A token bucket for each site and kind of queue. A cancellation also costs every region of its
# route a read and a log entry.
_SITE_BURST_COUNT = 2048
_SITE_READS_PER_SECOND = 12_800
_SITE_RELEASES_PER_SECOND = 3200
# A site whose bucket is empty is served again once it has this many tokens.
_MIN_TOKEN_COUNT = 32


class _SiteQueue:
    """One site's requests, as (expiry time, requests) for each arrival."""

    def __init__(self) -> None:
        self.parts: deque[tuple[float, bytes]] = deque()
        self.request_count = 0

    def take_requests(self, count: int) -> bytes:
        self.request_count -= count
        taken, size = [], count * _REQUEST_SIZE
        while size > 0:
            expiry_seconds, requests = self.parts.popleft()
            if len(requests) > size:
                self.parts.appendleft((expiry_seconds, requests[size:]))
            taken.append(requests[:size])
            size -= len(requests)
        return b"".join(taken)


class _SiteQueues:
    """A bounded FIFO for each site. Sites are served round-robin, each at a bounded rate."""

    def __init__(self, site_requests_per_second: float) -> None:
        self._rate = site_requests_per_second
        # In the order of service. No queue is empty.
        self._queues: dict[int, _SiteQueue] = {}
        # By site, the time at which its token bucket is full again.
        self._refill_seconds: dict[int, float] = {}
        self.request_count = 0
        # The sites that are not served until the caller removes them.
        self.busy_site_keys: set[int] = set()

    def has_site(self, site_key: int) -> bool:
        """Return whether the site has queued requests or is busy."""
        return site_key in self._queues or site_key in self.busy_site_keys

    def add_requests(self, site_key: int, expiry_seconds: float, requests: bytes) -> bytes:
        """Return those of `requests` for which there is no free capacity."""
        queue = self._queues.get(site_key) or _SiteQueue()
        count = min(
            len(requests) // _REQUEST_SIZE,
            _MAX_WAITING_COUNT - self.request_count,
            _MAX_WAITING_COUNT_PER_SITE - queue.request_count,
        )
        if count > 0:
            self._queues[site_key] = queue
            queue.parts.append((expiry_seconds, requests[: count * _REQUEST_SIZE]))
            queue.request_count += count
            self.request_count += count
        return requests[count * _REQUEST_SIZE :]

    def take_requests(self, max_count: int, now: float) -> bytes:
        """Take an equal share of `max_count` from each site, or one request from the first ones."""
        parts, site_keys = [], list(self._queues)
        for index, site_key in enumerate(site_keys):
            if max_count <= 0:
                break
            queue = self._queues[site_key]
            refill_seconds = max(self._refill_seconds.get(site_key, now), now)
            token_count = _SITE_BURST_COUNT - round((refill_seconds - now) * self._rate)
            if token_count < _MIN_TOKEN_COUNT or site_key in self.busy_site_keys:
                continue
            share_count = -(-max_count // (len(site_keys) - index))
            count = min(queue.request_count, token_count, share_count)
            self._refill_seconds[site_key] = refill_seconds + count / self._rate
            parts.append(queue.take_requests(count))
            self.request_count, max_count = self.request_count - count, max_count - count
            del self._queues[site_key]
            if queue.request_count > 0:
                self._queues[site_key] = queue
        return b"".join(parts)

    def take_expired(self, now: float) -> bytes:
        parts = []
        for site_key, queue in list(self._queues.items()):
            while queue.parts and queue.parts[0][0] < now:
                count = len(queue.parts[0][1]) // _REQUEST_SIZE
                parts.append(queue.take_requests(count))
                self.request_count -= count
            if queue.request_count == 0:
                del self._queues[site_key]
        return b"".join(parts)


class _Group(NamedTuple):
    """Requests, their rows as of `read_timestamp`, and the index of each row's request."""

    requests: Records
    rows: Records
    indexes: Records
    read_timestamp: int

    def select_requests(self, is_selected: NDArray[np.bool_]) -> "_Group":
        if is_selected.all():
            return self
        is_kept = is_selected[self.indexes]
        return _Group(
            view_records(view_bytes(self.requests.compress(is_selected)), REQUEST_DTYPE),
            self.rows.compress(is_kept),
            (is_selected.cumsum() - 1)[self.indexes[is_kept]],
            self.read_timestamp,
        )


class ColdRequests:
    """While its replica leads, every request is answered, submitted or rejected."""

    def __init__(
        self,
        machine: StateMachine,
        raft: RaftMember,
        host: ReplicaHost,
        reader: RowReader,
        send_responses: Callable[[Records], None],
        max_wait_seconds: float,
    ) -> None:
        self._machine = machine
        self._raft = raft
        self._host = host
        self._reader = reader
        self._send_responses = send_responses
        # Their rows are attached to the next entry.
        self._ready_requests = bytearray()
        self._max_wait_seconds = max_wait_seconds
        self._lookups = _SiteQueues(_SITE_READS_PER_SECOND)
        self._reservations = _SiteQueues(_SITE_READS_PER_SECOND)
        self._releases = _SiteQueues(_SITE_RELEASES_PER_SECOND)
        self._all_queues = (self._lookups, self._reservations, self._releases)
        self._queues_by_kind = [
            self._releases if kind in URGENT_KINDS else self._reservations for kind in range(256)
        ]
        self._queues_by_kind[Kind.LOOKUP] = self._lookups
        # Only a reservation starts a group at once. The others wait for a tick, so that many share
        # a job and a ReadIndex.
        self._are_all_due = False
        self._group_count = self._unreleased_count = 0
        # (timeout, rows) of the submitted requests that may still await a participant.
        self._unreleased: list[tuple[float, Records]] = []
        # `site_key << 8 | gateway_index` of each sender whose latest reservation was queued.
        self._waiting_keys: set[int] = set()
        self._is_closed = False

    def close(self) -> None:
        """Drop all requests. The gateways send them to the next leader."""
        self._is_closed = True

    def exchange_requests(self, payload: bytearray) -> bytearray:
        """Take new requests. Return those, new or earlier, that can enter the log now."""
        if payload:
            requests = view_records(memoryview(payload), REQUEST_DTYPE)
            rows, indexes = self._reader.find_request_rows(requests)
            unread = self._reader.attach_rows_in_memory(rows)
            if len(unread) > 0 or self._waiting_keys:
                is_cold = np.zeros(len(requests), np.bool_)
                is_cold[indexes[unread]] = True
                self._mark_rest_of_batches(requests, is_cold)
                payload = bytearray(view_bytes(requests.compress(~is_cold)))
                self._queue_requests(requests.compress(is_cold))
        if self._ready_requests:
            payload, self._ready_requests = self._ready_requests + payload, bytearray()
        return payload

    def _mark_rest_of_batches(self, requests: Records, is_cold: NDArray[np.bool_]) -> None:
        """Mark the reservations that follow a cold one in its batch, so that none overtakes it."""
        # A batch can span payloads, with the requests of other gateways and sites in between.
        waiting_keys = {key for key in self._waiting_keys if self._reservations.has_site(key >> 8)}
        is_reservation = requests["kind"] == Kind.RESERVE
        keys = requests["site_key"].astype(np.int64) << 8 | requests["gateway_index"]
        affected_keys = list(waiting_keys.union(keys[is_cold & is_reservation].tolist()))
        indexes = np.flatnonzero(is_reservation & np.isin(keys, affected_keys))
        is_continuation = requests["route_mask"] == CONTINUES_BATCH_MASK
        for index, key in zip(indexes.tolist(), keys[indexes].tolist(), strict=True):
            if is_cold[index] or (is_continuation[index] and key in waiting_keys):
                is_cold[index] = True
                waiting_keys.add(key)
            else:
                waiting_keys.discard(key)
        self._waiting_keys = waiting_keys

    def _queue_requests(self, cold: Records) -> None:
        expiry_seconds = self._host.get_monotonic_seconds() + self._max_wait_seconds
        data, rejected, start = cold.tobytes(), [], 0
        # A site's batch is one run, so a flood costs no Python step for each request.
        keys = zip(cold["site_key"].tolist(), data[KIND_OFFSET::_REQUEST_SIZE], strict=True)
        for (site_key, kind), run in groupby(keys):
            end = start + len(list(run)) * _REQUEST_SIZE
            queues = self._queues_by_kind[kind]
            rejected.append(queues.add_requests(site_key, expiry_seconds, data[start:end]))
            start = end
        self._reject_requests(b"".join(rejected))
        self._start_groups()

    def _reject_requests(self, payload: bytes | memoryview) -> None:
        if payload:
            requests, region = view_records(payload, REQUEST_DTYPE), self._machine.region
            self._send_responses(
                create_responses(requests, region, Status.REJECTED, Reason.OVERLOADED)
            )

    def handle_tick(self) -> None:
        """Reject the requests that have waited `max_wait_seconds`, and continue reading."""
        if not (self._unreleased or any(queues.request_count for queues in self._all_queues)):
            return
        now, machine = self._host.get_monotonic_seconds(), self._machine
        self._reject_requests(b"".join(queues.take_expired(now) for queues in self._all_queues))
        self._are_all_due = True
        unreleased, self._unreleased = self._unreleased, []
        routing = machine.routing.importers, machine.get_register("unreachable_mask")
        for timeout_seconds, rows in unreleased:
            self._unreleased_count -= len(rows)
            if now < timeout_seconds:
                count = residency.retain_unreleased(machine.table, rows, *routing)
                self._await_releases(timeout_seconds, rows[:count])
        self._start_groups()

    def _await_releases(self, timeout_seconds: float, rows: Records) -> None:
        if len(rows) > 0:
            self._unreleased.append((timeout_seconds, rows))
            self._unreleased_count += len(rows)

    def _start_groups(self) -> None:
        while self._group_count < _MAX_GROUP_COUNT:
            now = self._host.get_monotonic_seconds()
            releases, others = b"", self._reservations.take_requests(_GROUP_SIZE, now)
            if self._are_all_due:
                releases = self._releases.take_requests(
                    min(_MAX_UNRELEASED_COUNT - self._unreleased_count, _GROUP_SIZE), now
                )
                free_count = _GROUP_SIZE - len(others) // _REQUEST_SIZE
                others += self._lookups.take_requests(free_count, now)
                self._are_all_due = _GROUP_SIZE * _REQUEST_SIZE in (len(releases), len(others))
            if not (releases or others):
                return
            requests = view_records(releases + others, REQUEST_DTYPE)
            self._read_group(requests, len(releases) // _REQUEST_SIZE)

    def _read_group(self, requests: Records, release_count: int) -> None:
        rows, indexes = (array.copy() for array in self._reader.find_request_rows(requests))
        # Groups can finish out of order.
        site_keys = set(requests["site_key"][requests["kind"] == Kind.RESERVE].tolist())
        self._reservations.busy_site_keys |= site_keys

        def finish_read(result: ReadResult) -> None:
            self._reservations.busy_site_keys -= site_keys
            self._group_count -= 1
            self._unreleased_count -= release_count
            if self._is_closed:
                return
            group = _Group(requests, result.rows, indexes[result.indexes], result.timestamp)
            if not result.is_read.all():
                is_failed = np.zeros(len(requests), np.bool_)
                is_failed[group.indexes[~result.is_read]] = True
                self._reject_requests(view_bytes(requests.compress(is_failed)))
                group = group.select_requests(~is_failed)
            if reads := self._submit_writes(group):
                self._raft.request_read(partial(self._serve_reads, reads))
            self._start_groups()

        self._group_count += 1
        self._unreleased_count += release_count
        self._reader.read_rows(rows, finish_read)

    def _serve_reads(self, group: _Group, is_current: bool) -> None:
        if self._is_closed:
            return
        if not is_current:
            self._reject_requests(view_bytes(group.requests))
        # A row may have changed during the ReadIndex.
        elif reads := self._submit_writes(group):
            self._send_responses(self._machine.serve_reads(reads.requests, reads.rows))

    def _submit_writes(self, group: _Group) -> _Group | None:
        """Refresh the rows, and log the requests that may change them. Return any others."""
        machine, (requests, rows, indexes, read_timestamp) = self._machine, group
        is_read = np.zeros(len(requests), np.bool_)
        if (
            machine.get_register("rebuilding_mask") == 0
            and machine.streams.get_own_epoch() == self._raft.epoch
            and residency.refresh_rows(machine.table, rows, read_timestamp)
        ):
            floor_ms = machine.get_register("admission_floor_ms")
            residency.mark_reads(requests, rows, indexes, floor_ms, is_read)
        read_count = np.count_nonzero(is_read)
        if read_count < len(requests):
            rows = rows.compress(~is_read[indexes])
            self._reader.attach_rows(rows, read_timestamp)
            timeout_seconds = self._host.get_monotonic_seconds() + self._max_wait_seconds
            self._await_releases(timeout_seconds, rows)
            self._ready_requests += view_bytes(requests.compress(~is_read))
            self._raft.request_proposal()
        return group.select_requests(is_read) if read_count > 0 else None
