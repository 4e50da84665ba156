"""Reads the sealed rows that an entry will need, so that no replica's apply waits for a disk."""

from collections import defaultdict, deque
from collections.abc import Callable, Hashable
from dataclasses import dataclass
from functools import partial
from typing import Generic, TypeVar

import numpy as np

from cerise.protocol.codes import Kind
from cerise.protocol.records import Records, view_bytes, view_records
from cerise.reservations.kernels.residency import find_cold_keys, find_cold_messages, refresh_rows
from cerise.reservations.node.host import ReplicaHost
from cerise.reservations.records import KEY_DTYPE, MESSAGE_DTYPE, ROW_DTYPE
from cerise.reservations.state.batch import Chunk, Directive
from cerise.reservations.state.state_machine import StateMachine
from cerise.reservations.store.file_set import Catalog
from cerise.reservations.store.sealed_file import UnreadableFileError

ItemT = TypeVar("ItemT")

_ROWS_PER_JOB = 64
# An entry takes no further delayed item once it has this many rows.
_MAX_ENTRY_ROW_COUNT = 2048


def _fill_rows(catalog: Catalog, rows: Records) -> bool:
    try:
        catalog.fill_rows(rows)
    except UnreadableFileError:
        return False
    return True


class RowReader:
    """Collects the rows for the leader's next entry."""

    def __init__(self, machine: StateMachine, host: ReplicaHost) -> None:
        self._machine = machine
        self._host = host
        self._scratch_rows = np.empty(0, ROW_DTYPE)
        self._parts: list[Records] = []
        self._read_stamp = 0
        self.attached_count = 0

    def get_scratch_rows(self, row_count: int) -> Records:
        """Return at least `row_count` rows, which the next caller overwrites."""
        if len(self._scratch_rows) < row_count:
            self._scratch_rows = np.empty(2 * row_count, ROW_DTYPE)
        return self._scratch_rows

    def find_chunk_rows(self, chunk: Chunk) -> Records:
        """Return scratch rows with the chunk's cold keys."""
        machine, messages = self._machine, view_records(chunk.messages, MESSAGE_DTYPE)
        rows = self.get_scratch_rows(len(messages))
        table = machine.table
        return rows[
            : find_cold_messages(
                table, machine.warm_stamp, messages, chunk.sender, machine.region, rows
            )
        ]

    def find_directive_rows(self, directive: Directive) -> Records:
        if directive.kind in (Kind.RESEND_TOTALS, Kind.FINISH_RESEND):
            return self._scratch_rows[:0]
        machine, keys = self._machine, view_records(directive.keys, KEY_DTYPE)
        source = machine.region if directive.kind == Kind.RESEND_AS_SOURCE else directive.region
        rows = self.get_scratch_rows(len(keys))
        return rows[: find_cold_keys(machine.table, machine.warm_stamp, keys, source, rows)]

    def read_rows(self, rows: Records, callback: Callable[[int | None], None]) -> None:
        """Fill `rows`, which are cold now. Call back with the current stamp, or None for damage."""
        stamp: int | None = self._machine.get_register("stamp")
        starts = range(0, len(rows), _ROWS_PER_JOB)
        remaining_count = len(starts)

        def finish_job(is_read: bool) -> None:
            nonlocal stamp, remaining_count
            stamp, remaining_count = stamp if is_read else None, remaining_count - 1
            if remaining_count == 0:
                callback(stamp)

        catalog = self._machine.store.file_set.rows
        for start in starts:
            job = partial(_fill_rows, catalog, rows[start : start + _ROWS_PER_JOB])
            self._host.run_job("rows", job, finish_job)

    def attach_rows(self, rows: Records, read_stamp: int) -> None:
        self._read_stamp = min(self._read_stamp, read_stamp) if self._parts else read_stamp
        self._parts.append(rows)
        self.attached_count += len(rows)

    def attach_resident_rows(self, rows: Records) -> bool:
        """Fill and attach cold `rows` now, or return False if one is not in the last sealed table.

        That table has the shifts of the last moments, which are the ones most often named again.
        """
        if self.attached_count + len(rows) > _MAX_ENTRY_ROW_COUNT:
            return False
        rows = np.frombuffer(bytearray(view_bytes(rows)), ROW_DTYPE)
        if is_resident := refresh_rows(self._machine.table, rows, 0):
            self.attach_rows(rows, self._machine.get_register("stamp"))
        return is_resident

    def take_rows(self) -> bytes:
        """Return the `stored_rows` of the next entry."""
        if not self._parts:
            return b""
        parts, self._parts, self.attached_count = self._parts, [], 0
        return b"".join([self._read_stamp.to_bytes(8, "little"), *map(view_bytes, parts)])


@dataclass(slots=True)
class _DelayedItem(Generic[ItemT]):
    item: ItemT
    rows: Records | None = None
    is_reading: bool = False
    read_stamp: int | None = None


class ColdItems(Generic[ItemT]):
    """Delays chunks or directives until their rows are read. Each queue keeps its order."""

    def __init__(
        self,
        reader: RowReader,
        get_queue_key: Callable[[ItemT], Hashable],
        find_cold_rows: Callable[[ItemT], Records],
        wake: Callable[[], None],
    ) -> None:
        self._reader = reader
        self._get_queue_key = get_queue_key
        self._find_cold_rows = find_cold_rows
        self._wake = wake
        # No queue is empty.
        self.queues: dict[Hashable, deque[_DelayedItem[ItemT]]] = defaultdict(deque)

    def exchange_items(self, items: list[ItemT]) -> list[ItemT]:
        """Take new `items`. Return those that can enter the log now, with their rows attached."""
        ready = []
        for key, queue in list(self.queues.items()) if self.queues else ():
            while queue and self._release_item(queue[0]):
                ready.append(queue.popleft().item)
            if not queue:
                del self.queues[key]
        for item in items:
            rows = self._find_cold_rows(item)
            is_next = not (self.queues and self._get_queue_key(item) in self.queues)
            if is_next and (len(rows) == 0 or self._reader.attach_resident_rows(rows)):
                ready.append(item)
            else:
                self.queues[self._get_queue_key(item)].append(delayed := _DelayedItem(item))
                self._start_read(delayed, rows)
        return ready

    def _start_read(self, delayed: _DelayedItem[ItemT], rows: Records) -> None:
        def finish_read(read_stamp: int | None) -> None:
            delayed.is_reading, delayed.read_stamp = False, read_stamp
            if read_stamp is not None:
                self._wake()

        delayed.rows = rows.copy() if len(rows) > 0 else None
        if delayed.rows is not None:
            delayed.is_reading = True
            self._reader.read_rows(delayed.rows, finish_read)

    def _release_item(self, delayed: _DelayedItem[ItemT]) -> bool:
        if delayed.rows is None or delayed.is_reading:
            return not delayed.is_reading
        if delayed.read_stamp is None:
            self._start_read(delayed, self._find_cold_rows(delayed.item))
            return delayed.rows is None
        if self._reader.attached_count >= _MAX_ENTRY_ROW_COUNT:
            self._wake()
            return False
        self._reader.attach_rows(delayed.rows, delayed.read_stamp)
        return True
