"""Reads the sealed rows that an entry will need, so that no replica's apply waits for a disk.

The event loop reads a bounded number of rows whose pages are in memory. Threads read the others,
and only the requests, messages and directives that need those wait.
"""

from collections import defaultdict, deque
from collections.abc import Callable, Hashable
from dataclasses import dataclass
from functools import partial
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from cerise.native.reference import create_reference
from cerise.protocol.codes import Kind
from cerise.protocol.records import Records, view_bytes, view_records
from cerise.reservations.host import ReplicaHost
from cerise.reservations.records import KEY_DTYPE, ROW_DTYPE, join_rows
from cerise.reservations.state.batch import Directive
from cerise.reservations.state.state_machine import StateMachine
from cerise.reservations.store.kernels.lookup import (
    Searcher,
    add_index_pages,
    create_searcher,
    search_memory,
)
from cerise.reservations.store.kernels.page_cache import FAIL_ON_MISS, NO_SHARED_PAGES, IndexPages
from cerise.reservations.table import residency
from cerise.transport.batch.segments import create_sparse_array

# A job overlaps its disk reads, and handing one to a thread costs the event loop ten rows' time.
ROWS_PER_JOB = 256
# An entry takes no further delayed item once it has this many rows.
_MAX_ENTRY_ROW_COUNT = 2048
# 64 MiB, which hold the index of about 15 million rows. Only used slots take memory.
_CACHE_SLOT_COUNT = 2**14
# The event loop earns one read budget in this time, and saves up to this many for a large batch.
_BUDGET_SECONDS = 0.002
_BURST_BUDGET_COUNT = 5
_NO_INDEXES = np.empty(0, np.int64)


class ReadResult(NamedTuple):
    """The requested rows, followed by the cold rows of their paired shifts."""

    # The timestamp at which the read began.
    timestamp: int
    rows: Records
    # For each row, the index of the requested row that needs it, and whether it could be read.
    indexes: NDArray[np.int64]
    is_read: NDArray[np.bool_]


def _create_loop_searcher() -> Searcher:
    """Avoid huge pages, whose faults stalled a new leader for 20 to 35 ms (journal/stalls.md)."""
    searcher = create_searcher(_CACHE_SLOT_COUNT, FAIL_ON_MISS, NO_SHARED_PAGES)
    pages = searcher.cache.pages
    pages = create_sparse_array(pages.size, pages.dtype).reshape(pages.shape)
    return searcher._replace(cache=searcher.cache._replace(pages=pages))


class RowReader:
    """Collects the rows for the leader's next entry.

    The `find` methods return scratch rows with the cold keys, which the next call overwrites.
    """

    def __init__(self, machine: StateMachine, host: ReplicaHost) -> None:
        self._machine = machine
        self._host = host
        searcher = _create_loop_searcher()
        self._searcher = create_reference(searcher)
        self._index_pages = searcher.cache.pages[:_CACHE_SLOT_COUNT], searcher.cache.tags
        self._allocate_scratch(0)
        self._parts: list[bytes] = []
        self._spent_cost = 0.0
        self._search_seconds = host.get_monotonic_seconds()
        self._read_timestamp = 0
        self._attached_count = 0

    @property
    def is_entry_full(self) -> bool:
        return self._attached_count >= _MAX_ENTRY_ROW_COUNT

    def find_request_rows(self, requests: Records) -> tuple[Records, Records]:
        """Also return the index of each row's request."""
        machine, rows = self._machine, self._get_scratch_rows(2 * len(requests))
        count = residency.find_cold_requests(
            machine.table, machine.warm_timestamp, requests, machine.region, rows, self._indexes
        )
        return rows[:count], self._indexes[:count]

    def find_message_rows(self, peer: int, messages: Records) -> tuple[Records, Records]:
        """Also return the index of each row's message."""
        machine, rows = self._machine, self._get_scratch_rows(2 * len(messages))
        count = residency.find_cold_messages(
            machine.table,
            machine.warm_timestamp,
            messages,
            peer,
            machine.region,
            rows,
            self._indexes,
        )
        return rows[:count], self._indexes[:count]

    def find_directive_rows(self, directive: Directive) -> Records:
        if directive.kind in (Kind.RESEND_TOTALS, Kind.FINISH_RESEND):
            return self._scratch_rows[:0]
        machine, keys = self._machine, view_records(directive.keys, KEY_DTYPE)
        source = machine.region if directive.kind == Kind.RESEND_AS_SOURCE else directive.region
        rows = self._get_scratch_rows(len(keys))
        count = residency.find_cold_keys(machine.table, machine.warm_timestamp, keys, source, rows)
        return rows[:count]

    def attach_rows_in_memory(self, rows: Records) -> NDArray[np.int64]:
        """Fill and attach the cold `rows` that need no disk. Return the indexes of the others.

        That includes the cold rows of their paired shifts.
        """
        if len(rows) == 0:
            return _NO_INDEXES
        unread = self._attach_cached_rows(rows)
        pairs, indexes = self._find_pairs(rows)
        if len(pairs) == 0:
            return unread
        return np.union1d(unread, indexes[self._attach_cached_rows(pairs)])

    def _find_pairs(self, rows: Records) -> tuple[Records, NDArray[np.int64]]:
        """Return the cold keys that are paired with `rows`, and the index of each one's row."""
        machine = self._machine
        pairs, indexes = np.empty(len(rows), ROW_DTYPE), np.empty(len(rows), np.int64)
        count = residency.find_cold_pairs(
            machine.table, machine.warm_timestamp, rows, pairs, indexes
        )
        return pairs[:count], indexes[:count]

    def _attach_cached_rows(self, rows: Records) -> NDArray[np.int64]:
        machine, is_read = self._machine, self._is_read[: len(rows)]
        budget, now = self._host.get_read_budget(), self._host.get_monotonic_seconds()
        refill_cost = budget * (now - self._search_seconds) / _BUDGET_SECONDS
        self._spent_cost, self._search_seconds = max(self._spent_cost - refill_cost, 0.0), now
        max_cost = int(_BURST_BUDGET_COUNT * budget - self._spent_cost)
        files = machine.store.file_set.rows.records
        count, cost = search_memory(
            self._searcher, machine.table, files, rows, (max_cost, now), is_read
        )
        self._spent_cost += cost
        is_complete = count == len(rows)
        self.attach_rows(
            rows if is_complete else rows.compress(is_read), machine.get_register("timestamp")
        )
        return _NO_INDEXES if is_complete else np.flatnonzero(~is_read)

    def read_rows(self, rows: Records, callback: Callable[[ReadResult], None]) -> None:
        """Fill `rows`, which are cold now, in the background. Without rows, call back at once."""
        timestamp = self._machine.get_register("timestamp")

        def read_pairs(is_read: NDArray[np.bool_]) -> None:
            pairs, indexes = self._find_pairs(rows)

            def finish_read(is_pair_read: NDArray[np.bool_]) -> None:
                all_rows = join_rows([rows, pairs]) if len(pairs) > 0 else rows
                all_indexes = np.append(np.arange(len(rows)), indexes)
                callback(
                    ReadResult(timestamp, all_rows, all_indexes, np.append(is_read, is_pair_read))
                )

            self._fill_rows(pairs, finish_read)

        self._fill_rows(rows, read_pairs)

    def _fill_rows(self, rows: Records, callback: Callable[[NDArray[np.bool_]], None]) -> None:
        is_read = np.ones(len(rows), np.bool_)
        starts = range(0, len(rows), ROWS_PER_JOB)
        remaining_count = len(starts)

        def finish_job(start: int, result: tuple[NDArray[np.bool_], IndexPages]) -> None:
            nonlocal remaining_count
            is_read[start : start + ROWS_PER_JOB], index_pages = result
            add_index_pages(self._searcher, index_pages)
            remaining_count -= 1
            if remaining_count == 0:
                callback(is_read)

        catalog = self._machine.store.file_set.rows
        for start in starts:
            part = rows[start : start + ROWS_PER_JOB]
            job = partial(catalog.fill_readable_rows, part, self._index_pages)
            self._host.run_job("rows", job, partial(finish_job, start))
        if not starts:
            callback(is_read)

    def attach_rows(self, rows: Records, read_timestamp: int) -> None:
        if len(rows) > 0:
            self._read_timestamp = (
                min(self._read_timestamp, read_timestamp) if self._parts else read_timestamp
            )
            self._parts.append(bytes(view_bytes(rows)))
            self._attached_count += len(rows)

    def take_rows(self) -> bytes:
        """Return the `stored_rows` of the next entry."""
        if not self._parts:
            return b""
        parts, self._parts, self._attached_count = self._parts, [], 0
        return b"".join([self._read_timestamp.to_bytes(8, "little"), *parts])

    def _allocate_scratch(self, row_count: int) -> None:
        self._scratch_rows = np.empty(row_count, ROW_DTYPE)
        self._indexes, self._is_read = np.empty(row_count, np.int64), np.empty(row_count, np.bool_)

    def _get_scratch_rows(self, row_count: int) -> Records:
        if len(self._scratch_rows) < row_count:
            self._allocate_scratch(2 * row_count)
        return self._scratch_rows


@dataclass(slots=True)
class _DelayedDirective:
    directive: Directive
    is_reading: bool = False
    # The rows and the timestamp of a complete read.
    result: tuple[Records, int] | None = None


class ColdDirectives:
    """Delays directives until their rows are read. Only those of a resend keep their order."""

    def __init__(self, reader: RowReader, wake: Callable[[], None]) -> None:
        self._reader = reader
        self._wake = wake
        # No queue is empty.
        self.queues: dict[Hashable, deque[_DelayedDirective]] = defaultdict(deque)

    def exchange_directives(self, directives: list[Directive]) -> list[Directive]:
        """Take new `directives`. Return those that can enter the log now, and attach their rows."""
        ready = []
        for key, queue in list(self.queues.items()) if self.queues else ():
            while queue and self._release_directive(queue[0]):
                ready.append(queue.popleft().directive)
            if not queue:
                del self.queues[key]
        for directive in directives:
            key = directive.epochs is not None or id(directive)
            rows = self._reader.find_directive_rows(directive)
            if key not in self.queues and len(self._reader.attach_rows_in_memory(rows)) == 0:
                ready.append(directive)
            else:
                self.queues[key].append(delayed := _DelayedDirective(directive))
                self._start_read(delayed)
        return ready

    def _start_read(self, delayed: _DelayedDirective) -> None:
        def finish_read(result: ReadResult) -> None:
            delayed.is_reading = False
            if result.is_read.all():
                delayed.result = result.rows, result.timestamp
                self._wake()

        rows = self._reader.find_directive_rows(delayed.directive).copy()
        delayed.is_reading = True
        self._reader.read_rows(rows, finish_read)

    def _release_directive(self, delayed: _DelayedDirective) -> bool:
        if delayed.result is None:
            if not delayed.is_reading:
                self._start_read(delayed)
            return False
        if self._reader.is_entry_full:
            self._wake()
            return False
        self._reader.attach_rows(*delayed.result)
        return True
