"""Keeps requests for cold keys out of the log until their pages are resident."""

from collections import defaultdict, deque
from collections.abc import Callable, Iterable, Iterator
from itertools import groupby
from typing import NamedTuple

import numpy as np

from cerise.protocol.codes import Kind, Reason, Status
from cerise.protocol.records import (
    REQUEST_DTYPE,
    Records,
    create_answers,
    view_bytes,
    view_records,
)
from cerise.protocol.replica_wire import FrameKind
from cerise.reservations.host import Host
from cerise.reservations.leader.leader import TICK_SECONDS
from cerise.reservations.prefetcher import Prefetcher

_RECORD_SIZE = REQUEST_DTYPE.itemsize
_KIND_OFFSET = REQUEST_DTYPE.fields["kind"][1]  # type: ignore[index]
# At most MAX_REQUESTS_PER_FRAME, so that the rejections of all waiting requests fit in one frame.
_MAX_WAITING_COUNT = 2048
_MAX_WAITING_COUNT_PER_SITE = 512
# Followers and participants apply nothing while they read the same group, so groups are small and
# reading takes only a share of the time.
_GROUP_SIZE = 16
_READ_TIME_SHARE = 0.5
# A participant may need its disk even if this replica does not. So more old cancellations than this
# in one frame all wait, and reading pauses while a group's worth of cancellations is unfinished.
_MAX_UNPACED_CANCELLATION_COUNT = 64


class _Request(NamedTuple):
    site_key: int
    gateway_index: int
    expiry_seconds: float
    record: bytes


def _join_by_gateway(requests: Iterable[_Request]) -> Iterator[tuple[int, bytes]]:
    for gateway_index, run in groupby(requests, lambda request: request.gateway_index):
        yield gateway_index, b"".join(request.record for request in run)


class ColdRequests:
    """A FIFO for each site, served round-robin. Every request is submitted or rejected."""

    def __init__(
        self,
        prefetcher: Prefetcher,
        host: Host,
        submit_requests: Callable[[int, bytes], None],
        max_wait_seconds: float,
    ) -> None:
        self._prefetcher = prefetcher
        self._host = host
        self._submit_requests = submit_requests
        self._max_wait_seconds = max_wait_seconds
        # By site key, in the order of service. No queue is empty.
        self._queues: dict[int, deque[_Request]] = defaultdict(deque)
        self._waiting_count = 0
        # The requests whose pages are being read.
        self._group: list[_Request] = []
        self._next_read_seconds = 0.0
        # (timeout, record) of the cancellations that were submitted from groups.
        self._cancellations: list[tuple[float, bytes]] = []

    def close(self) -> None:
        """Drop all requests. The gateways send them to the next leader."""
        self._queues.clear()
        self._group.clear()

    def add_requests(self, gateway_index: int, payload: bytes) -> None:
        """Submit the requests that need no disk, and queue or reject the others."""
        if not self._prefetcher.has_old_keys(payload):
            self._submit_requests(gateway_index, payload)
            return
        requests = view_records(payload, REQUEST_DTYPE)
        must_wait = self._prefetcher.mark_cold_keys(requests, self._prefetcher.region)
        indexes = self._prefetcher.mark_old_keys(requests).nonzero()[0]
        cancellation_indexes = indexes[requests["kind"][indexes] == Kind.CANCEL.value]
        if len(cancellation_indexes) > _MAX_UNPACED_CANCELLATION_COUNT:
            must_wait[cancellation_indexes] = True
        site_keys = requests["site_key"][indexes].tolist()
        reading_site_keys = {request.site_key for request in self._group}
        expiry_seconds = self._host.get_monotonic_seconds() + self._max_wait_seconds
        rejected_indexes = []
        for index, site_key in zip(indexes.tolist(), site_keys, strict=True):
            queued_count = len(self._queues.get(site_key, ()))
            # A resident key must not overtake an earlier request for the same shift.
            if not (queued_count or site_key in reading_site_keys or must_wait[index]):
                continue
            must_wait[index] = True
            if (
                queued_count < _MAX_WAITING_COUNT_PER_SITE
                and self._waiting_count < _MAX_WAITING_COUNT
            ):
                record = payload[index * _RECORD_SIZE : (index + 1) * _RECORD_SIZE]
                request = _Request(site_key, gateway_index, expiry_seconds, record)
                self._queues[site_key].append(request)
                self._waiting_count += 1
            else:
                rejected_indexes.append(index)
        if ready := requests.compress(~must_wait).tobytes():
            self._submit_requests(gateway_index, ready)
        if rejected_indexes:
            self._reject_requests(gateway_index, requests.take(rejected_indexes))
        self._start_read()

    def handle_tick(self) -> None:
        """Reject the requests that have waited `max_wait_seconds`, and continue reading."""
        now = self._host.get_monotonic_seconds()
        expired = []
        for site_key, queue in list(self._queues.items()):
            while queue and queue[0].expiry_seconds < now:
                expired.append(queue.popleft())
            if not queue:
                del self._queues[site_key]
        self._waiting_count -= len(expired)
        for gateway_index, payload in _join_by_gateway(expired):
            self._reject_requests(gateway_index, view_records(payload, REQUEST_DTYPE))
        self._cancellations = [
            (timeout_seconds, record)
            for timeout_seconds, record in self._cancellations
            if now < timeout_seconds and not self._prefetcher.is_cancellation_finished(record)
        ]
        self._start_read()

    def _start_read(self) -> None:
        now = self._host.get_monotonic_seconds()
        group_size = _GROUP_SIZE - len(self._cancellations)
        if self._group or not self._queues or group_size == 0 or now < self._next_read_seconds:
            return
        while self._queues and len(self._group) < group_size:
            site_key = next(iter(self._queues))
            queue = self._queues.pop(site_key)
            self._group.append(queue.popleft())
            if queue:
                self._queues[site_key] = queue
        self._waiting_count -= len(self._group)
        records = bytearray().join(request.record for request in self._group)
        keys = np.frombuffer(records, REQUEST_DTYPE)
        self._prefetcher.read_keys(
            "requests", [(keys, self._prefetcher.region)], lambda: self._finish_read(now)
        )

    def _finish_read(self, start_seconds: float) -> None:
        now = self._host.get_monotonic_seconds()
        timeout_seconds = now + self._max_wait_seconds
        # A pause may last until the next tick, so up to one tick of unused time carries over.
        due_seconds = max(self._next_read_seconds, start_seconds - TICK_SECONDS)
        cycle_seconds = (now - start_seconds) / _READ_TIME_SHARE
        self._next_read_seconds = min(due_seconds + cycle_seconds, timeout_seconds)
        group, self._group = self._group, []
        self._cancellations += [
            (timeout_seconds, request.record)
            for request in group
            if request.record[_KIND_OFFSET] == Kind.CANCEL
        ]
        for gateway_index, payload in _join_by_gateway(group):
            self._submit_requests(gateway_index, payload)
        self._start_read()

    def _reject_requests(self, gateway_index: int, requests: Records) -> None:
        region = self._prefetcher.region
        answers = create_answers(requests, region, Status.REJECTED, Reason.OVERLOADED)
        self._host.send_to_gateway(gateway_index, FrameKind.ANSWERS, view_bytes(answers))
