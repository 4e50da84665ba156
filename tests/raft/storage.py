"""Drives a real `SegmentedLog` without an event loop."""

import os
from collections import deque
from collections.abc import Callable
from concurrent.futures import Future
from contextlib import suppress
from pathlib import Path
from typing import Any

from cerise.errors import StorageError
from cerise.native.buffers import view_address
from cerise.raft.core.log import HardState, LogWrite
from cerise.raft.core.messages import DiskState, Record
from cerise.raft.storage.directory import MemberDirectory, write_fully
from cerise.raft.storage.segmented_log import SegmentedLog
from cerise.raft.storage.segments import SEGMENT_SUFFIX
from cerise.raft.storage.write_queue import WriteQueue

HARD_STATE = HardState(term=9, vote=(1, 7), disk_state=DiskState.ESTABLISHED)


class ManualQueue(WriteQueue):
    """A queue without a ring or threads, whose requests the test completes in any order."""

    def __init__(self) -> None:
        super().__init__(uses_ring=False, thread_count=0)
        os.set_blocking(self.pipes.request_reader, False)
        self._pending_indexes: list[int] = []

    def list_pending_indexes(self) -> list[int]:
        """Return the requests in flight, oldest first."""
        with suppress(BlockingIOError):
            self._pending_indexes += os.read(self.pipes.request_reader, 256)
        return list(self._pending_indexes)

    def describe_request(self, index: int) -> tuple[Path, int, memoryview]:
        request = self.requests[index]
        path = Path(f"/proc/self/fd/{request.descriptor}").readlink()
        return path, request.offset, view_address(request.address, request.size).data

    def complete_request(self, index: int, error_number: int = 0) -> None:
        request = self.requests[index]
        if error_number == 0:
            write_fully(request.descriptor, self.describe_request(index)[2], request.offset)
        request.error_number = error_number
        self._pending_indexes.remove(index)
        os.write(self.pipes.completion_writer, bytes([index]))

    def close(self) -> None:
        for index in self.list_pending_indexes():
            self.complete_request(index)
        super().close()


class SynchronousLog:
    """An opened log. It serves as its own `Scheduler`."""

    def __init__(self, path: Path, uses_parity: bool = False) -> None:
        self.directory = MemberDirectory(path)
        self.directory.create()
        self.uses_parity = uses_parity
        self.write_error_number = 0
        self.failure: Exception | None = None
        self.timers: list[Callable[[], None]] = []
        self._calls: deque[Callable[[], None]] = deque()
        self._is_closed = False
        self.queue = ManualQueue()
        self.store = SegmentedLog(self.directory, self.queue, self, lambda: self.uses_parity)
        try:
            self.stored = self.store.load_log(max_cached_bytes=1000)
        except BaseException:
            self.close()
            raise

    def write_records(self, previous: tuple[int, int], records: list[Record]) -> bool:
        """Write after the entry `previous` (index, term). Return whether that became durable."""
        self.results: list[None] = []
        write = LogWrite(HARD_STATE, *previous, records)
        self.store.write_log(write, lambda: self.results.append(None))
        self.run_calls()
        return bool(self.results)

    def read_records(self, first_index: int, last_index: int, max_bytes: int) -> list[Record]:
        records: list[Record] = []
        while first_index + len(records) <= last_index:
            records += self.store.prepare_read(first_index + len(records), max_bytes)()
        return records

    def get_last_frame(self) -> tuple[int, int]:
        """Return the offset and size of the bytes that the last write changed."""
        return self.store._index_current_segment()[0].locations[-1].item()[:2]

    def run_background_calls(self) -> None:
        while self._calls:
            self._calls.popleft()()

    def run_calls(self) -> None:
        """Complete all background work and writes."""
        self.run_background_calls()
        while indexes := self.queue.list_pending_indexes():
            if (path := self.queue.describe_request(indexes[0])[0]).suffix == SEGMENT_SUFFIX:
                self.last_path = path
            self.queue.complete_request(indexes[0], self.write_error_number)
            try:
                self.store.finish_writes()
            except StorageError as error:
                self.failure = error
            self.run_background_calls()

    def close(self) -> None:
        if not self._is_closed:
            self._is_closed = True
            self.store.close()

    def run_in_background(self, function: Callable[[], Any], callback: Callable[..., None]) -> None:
        def run_function() -> None:
            future: Future[Any] = Future()
            try:
                future.set_result(function())
            except OSError as error:
                future.set_exception(error)
            callback(future.result)

        self._calls.append(run_function)

    def call_later(self, _delay_seconds: float, callback: Callable[[], None]) -> None:
        self.timers.append(callback)


def create_reader(directory: MemberDirectory) -> SegmentedLog:
    """Return a log that has yet to be loaded, and that takes no writes."""
    queue = ManualQueue()
    queue.close()
    return SegmentedLog(directory, queue, None, lambda: False)


def overwrite_bytes(path: Path, offset: int, data: bytes) -> None:
    with path.open("r+b") as file:
        file.seek(offset)
        file.write(data)


def flip_bit(path: Path, offset: int) -> None:
    overwrite_bytes(path, offset, bytes([path.read_bytes()[offset] ^ 1]))
