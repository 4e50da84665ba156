"""Decides which messages of one stream are deferred, reads their rows and has them applied.

Messages keep their order only within a shift and its replacement. Those of other shifts commute,
except that a deferred release frees its capacity later.
"""

from collections import deque
from collections.abc import Callable
from itertools import accumulate
from typing import NamedTuple

import numpy as np

from cerise.protocol.codes import Kind
from cerise.protocol.records import Records, view_records
from cerise.reservations.leader.stored_rows import ROWS_PER_JOB, ReadResult, RowReader
from cerise.reservations.records import KEY_DTYPE, MESSAGE_DTYPE
from cerise.reservations.state.batch import Chunk
from cerise.reservations.state.deferral import (
    MESSAGE_SIZE,
    get_last_kind,
    get_trailing_terms,
    get_unit,
)
from cerise.reservations.state.streams import Streams

# Beyond this the stream itself waits, which bounds the snapshot.
_MAX_DEFERRED_COUNT = 8192
_MAX_JOB_COUNT = 4
_RETRY_SECONDS = 0.1
_KEY = slice(0, KEY_DTYPE.itemsize)
_NO_KEY = bytes(16)
_TERMS = Kind.TERMS.value
_BARRIER_KINDS = (Kind.REPORTS_FINISHED.value, Kind.RESEND_FINISHED.value)
# A site awaits these. Other messages are read at the next tick, so that many share a job.
_URGENT_KINDS = (Kind.PREPARE.value, Kind.VOTE.value)


class _Unit(NamedTuple):
    sequence: int
    data: bytes
    keys: set[bytes]


def _get_keys(data: bytes) -> set[bytes]:
    """Return the keys of a unit's shift, and of the shift that it replaces."""
    keys = {data[-MESSAGE_SIZE:][_KEY]}
    if len(data) > MESSAGE_SIZE and not data.startswith(_NO_KEY):
        keys.add(data[_KEY])
    return keys


class ColdMessages:
    """Mirrors the stream's deferred messages as they will be once every proposed entry applies."""

    def __init__(
        self,
        streams: Streams,
        peer: int,
        reader: RowReader,
        wake: Callable[[], None],
    ) -> None:
        self._peer = peer
        self._reader = reader
        self._wake = wake
        self._terms = streams.get_received_terms(peer)
        self._deferred_count = 0
        # By key, the deferred units in order. A unit is read once it is the first of all its keys.
        self._queues: dict[bytes, deque[_Unit]] = {}
        # The units of _BARRIER_KINDS, which must follow every earlier message.
        self._barriers: deque[_Unit] = deque()
        self._unread: deque[_Unit] = deque()
        self._failed: list[_Unit] = []
        self._read_results: deque[tuple[list[_Unit], Records, int]] = deque()
        self._job_count = 0
        self._is_read_due = False
        self._retry_seconds = 0.0
        for sequence, data in streams.get_deferred_units(peer).items():
            self._add_unit(sequence, data)

    @property
    def is_full(self) -> bool:
        return self._deferred_count >= _MAX_DEFERRED_COUNT

    def defer_messages(self, chunk: Chunk) -> list[int]:
        """Attach the rows of the next `chunk`, and return the sequences that must be deferred."""
        data = self._terms + chunk.messages if self._terms else chunk.messages
        first_sequence = chunk.first_sequence - len(self._terms) // MESSAGE_SIZE
        self._terms = get_trailing_terms(data)
        messages = view_records(data, MESSAGE_DTYPE)
        rows, indexes = self._reader.find_message_rows(self._peer, messages)
        unread = self._reader.attach_rows_in_memory(rows)
        if len(unread) == 0 and self._deferred_count == 0:
            return []
        content, cold_indexes, sequences = bytes(data), set(indexes[unread].tolist()), []
        keys = np.ndarray(len(messages), f"V{_KEY.stop}", content, 0, (MESSAGE_SIZE,)).tolist()
        is_replaced_deferred = False
        for index, kind in enumerate(messages["kind"].tolist()):
            is_deferred = keys[index] in self._queues
            if kind != _TERMS and (
                is_deferred
                or is_replaced_deferred
                or index in cold_indexes
                or (kind in _BARRIER_KINDS and self._deferred_count > 0)
            ):
                sequences.append(first_sequence + index)
                self._add_unit(first_sequence + index, get_unit(content, index))
            is_replaced_deferred = is_deferred and kind == _TERMS
        self._start_reads()
        return sequences

    def take_ready_sequences(self) -> list[int]:
        """Return the deferred messages that the next entry applies, and attach their rows."""
        if self._deferred_count == 0:
            return []
        sequences = []
        while self._read_results and not self._reader.is_entry_full:
            units, rows, read_timestamp = self._read_results.popleft()
            self._reader.attach_rows(rows, read_timestamp)
            for unit in units:
                sequences.append(unit.sequence)
                self._remove_unit(unit)
        while self._barriers and not any(
            queue[0].sequence < self._barriers[0].sequence for queue in self._queues.values()
        ):
            sequences.append(self._barriers.popleft().sequence)
            self._deferred_count -= 1
        self._start_reads()
        if self._read_results:
            self._wake()
        return sequences

    def handle_tick(self, now: float) -> None:
        """Read the waiting rows, and again those whose files awaited a repair."""
        if self._failed and now >= self._retry_seconds:
            self._retry_seconds = now + _RETRY_SECONDS
            self._unread += self._failed
            self._failed = []
        if self._unread:
            self._is_read_due = True
            self._start_reads()

    def _add_unit(self, sequence: int, data: bytes) -> None:
        self._deferred_count += 1
        unit = _Unit(sequence, data, _get_keys(data))
        if get_last_kind(data) in _BARRIER_KINDS:
            self._barriers.append(unit)
            return
        self._is_read_due |= get_last_kind(data) in _URGENT_KINDS
        for key in unit.keys:
            self._queues.setdefault(key, deque()).append(unit)
        self._read_if_first(unit)

    def _remove_unit(self, unit: _Unit) -> None:
        self._deferred_count -= 1
        for key in unit.keys:
            queue = self._queues[key]
            queue.popleft()
            if queue:
                self._read_if_first(queue[0])
            else:
                del self._queues[key]

    def _read_if_first(self, unit: _Unit) -> None:
        if all(self._queues[key][0] is unit for key in unit.keys):
            self._unread.append(unit)

    def _start_reads(self) -> None:
        while self._unread and self._job_count < _MAX_JOB_COUNT:
            count = min(len(self._unread), ROWS_PER_JOB)
            if not (self._is_read_due or count == ROWS_PER_JOB):
                return
            self._is_read_due &= count < len(self._unread)
            self._start_read([self._unread.popleft() for _ in range(count)])

    def _start_read(self, units: list[_Unit]) -> None:
        messages = view_records(b"".join([unit.data for unit in units]), MESSAGE_DTYPE)
        rows, indexes = (
            each.copy() for each in self._reader.find_message_rows(self._peer, messages)
        )

        def finish_read(result: ReadResult) -> None:
            read_timestamp, all_rows, row_indexes, is_read = result
            self._job_count -= 1
            failed_indexes, ready = set(indexes[row_indexes[~is_read]].tolist()), list[_Unit]()
            end_indexes = accumulate(len(unit.data) // MESSAGE_SIZE for unit in units)
            for unit, end_index in zip(units, end_indexes, strict=True):
                (self._failed if end_index - 1 in failed_indexes else ready).append(unit)
            self._read_results.append((ready, all_rows.compress(is_read), read_timestamp))
            self._wake()

        self._job_count += 1
        self._reader.read_rows(rows, finish_read)
