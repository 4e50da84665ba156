"""Collects the gateways' requests into the open batch, and sheds what it cannot answer in time."""

from collections import deque
from collections.abc import Iterator

import numpy as np

from cerise.protocol.codes import Kind, Reason, Status
from cerise.protocol.overload import split_urgent_records
from cerise.protocol.records import (
    REQUEST_DTYPE,
    Records,
    create_responses,
    view_bytes,
    view_records,
)
from cerise.protocol.replica_wire import FrameKind
from cerise.reservations.host import ReplicaHost

_RECORD_SIZE = REQUEST_DTYPE.itemsize
_GATEWAY_INDEX_OFFSET = REQUEST_DTYPE.fields["gateway_index"][1]  # type: ignore[index]
# Applying a batch must take less than the election timeout, and a full one must reach
# `RaftOptions.full_entry_bytes`. Frames are not split, so a batch of one frame can be larger.
_MAX_BATCH_BYTE_COUNT = 2**12 * _RECORD_SIZE
_MAX_UNAPPLIED_BYTE_COUNT = 2**17 * _RECORD_SIZE


def split_by_gateway(requests: Records) -> Iterator[tuple[int, Records]]:
    gateway_indexes = requests["gateway_index"]
    for gateway_index in set(gateway_indexes.tolist()):
        yield gateway_index, requests.compress(gateway_indexes == gateway_index)


def reject_requests(host: ReplicaHost, region: int, payload: bytes | memoryview) -> None:
    """Answer requests, which may come from several gateways, with Reason.OVERLOADED."""
    for gateway_index, requests in split_by_gateway(view_records(payload, REQUEST_DTYPE)):
        responses = create_responses(requests, region, Status.REJECTED, Reason.OVERLOADED)
        host.send_to_gateway(gateway_index, FrameKind.ANSWERS, view_bytes(responses))


_MIN_CALLER_TIME_SECONDS = 10**9


class RequestQueue:
    """Tracks requests from their arrival until their entry is applied."""

    def __init__(self, host: ReplicaHost, max_delay_seconds: float) -> None:
        self._host = host
        self._max_delay_seconds = max_delay_seconds
        # (arrival time of the oldest request, requests). Each becomes one entry.
        self._open: deque[tuple[float, bytearray]] = deque()
        # (arrival time, closing time) of each batch in the log.
        self._proposed: deque[tuple[float, float]] = deque()
        self._byte_count = 0

    def has_requests(self) -> bool:
        return bool(self._open)

    def is_overloaded(self, now: float) -> bool:
        if self._byte_count == 0:
            return False
        oldest_seconds = (self._proposed or self._open)[0][0]
        return self._is_full() or now - oldest_seconds > self._max_delay_seconds

    def split_excess(self, payload: bytes, now: float) -> tuple[bytes, bytes]:
        """Return the requests to add and those to reject. Urgent ones are rejected last."""
        if not self.is_overloaded(now):
            return payload, b""
        return (b"", payload) if self._is_full() else split_urgent_records(payload, _RECORD_SIZE)

    def _is_full(self) -> bool:
        return self._byte_count > _MAX_UNAPPLIED_BYTE_COUNT

    def add_requests(self, gateway_index: int, payload: bytes, now: float) -> None:
        if not self._open or len(self._open[-1][1]) + len(payload) > _MAX_BATCH_BYTE_COUNT:
            self._open.append((now, bytearray()))
        requests = self._open[-1][1]
        first_offset = len(requests) + _GATEWAY_INDEX_OFFSET
        requests += payload
        requests[first_offset::_RECORD_SIZE] = bytes([gateway_index]) * (
            len(payload) // _RECORD_SIZE
        )
        self._byte_count += len(payload)

    def take_requests(self, now: float) -> tuple[float, bytearray]:
        """Close the oldest open batch. Return its arrival time and its requests, possibly none."""
        if not self._open:
            return now, bytearray()
        self._byte_count -= len(self._open[0][1])
        return self._open.popleft()

    def record_proposal(self, byte_count: int, arrival_seconds: float, now: float) -> None:
        """Note that an entry with `byte_count` bytes of requests has entered the log."""
        self._byte_count += byte_count
        self._proposed.append((arrival_seconds, now))

    def finish_requests(self, byte_count: int) -> float:
        """Note that the oldest closed batch has been applied, and return its arrival time."""
        self._byte_count -= byte_count
        arrival_seconds, closing_seconds = self._proposed.popleft()
        self._host.record_latency("batch", closing_seconds - arrival_seconds)
        self._host.record_latency("commit", self._host.get_monotonic_seconds() - closing_seconds)
        return arrival_seconds


def add_cancellation_times(payload: bytes, time_ms: int) -> bytes:
    """Return `payload` with `time_ms` in each cancellation whose caller has stated no time."""
    requests = np.frombuffer(bytearray(payload), REQUEST_DTYPE)
    # A caller may have left the shift's first interval there, which as a time is in 1970.
    has_no_time = requests["start_interval"] < _MIN_CALLER_TIME_SECONDS
    requests["start_interval"][has_no_time & (requests["kind"] == Kind.CANCEL)] = time_ms // 1000
    return bytes(view_bytes(requests))
