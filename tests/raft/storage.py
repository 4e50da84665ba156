"""Drives a real `SegmentedLog` without an event loop."""

import os
from collections import deque
from collections.abc import Callable
from concurrent.futures import Future
from pathlib import Path
from typing import Any

from cerise.raft.core.log import HardState, LogWrite
from cerise.raft.core.messages import DiskState, Record
from cerise.raft.storage.directory import MemberDirectory, write_fully
from cerise.raft.storage.segmented_log import SegmentedLog
from cerise.raft.storage.segments import SEGMENT_SUFFIX
from cerise.raft.storage.syncer import SyncCallback

HARD_STATE = HardState(term=9, vote=(1, 7), disk_state=DiskState.ESTABLISHED)


class SynchronousLog:
    """An opened log. It serves as its own `Syncer` and `Scheduler`."""

    def __init__(self, path: Path) -> None:
        self.directory = MemberDirectory(path)
        self.directory.create()
        self.sync_error: OSError | None = None
        self.failure: Exception | None = None
        self.timers: list[Callable[[], None]] = []
        self._calls: deque[Callable[[], None]] = deque()
        self._is_closed = False
        self.store = SegmentedLog(self.directory, self, self)
        self.stored = self.store.load_log(max_cached_bytes=1000)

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
        return self.store._locations[-1][2:]

    def run_calls(self) -> None:
        while self._calls:
            self._calls.popleft()()

    def write_durably(
        self, descriptor: int, data: memoryview, offset: int, callback: SyncCallback
    ) -> None:
        write_fully(descriptor, data, offset)
        path = Path(os.readlink(f"/proc/self/fd/{descriptor}"))  # noqa: PTH115
        if path.suffix == SEGMENT_SUFFIX:
            self.last_path = path
        self._calls.append(lambda: callback(self.sync_error))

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

    def run_guarded(self, function: Callable[[], None]) -> None:
        function()

    def call_later(self, _delay_seconds: float, callback: Callable[[], None]) -> None:
        self.timers.append(callback)

    def report_failure(self, error: Exception) -> None:
        self.failure = error


def overwrite_bytes(path: Path, offset: int, data: bytes) -> None:
    with path.open("r+b") as file:
        file.seek(offset)
        file.write(data)


def flip_bit(path: Path, offset: int) -> None:
    overwrite_bytes(path, offset, bytes([path.read_bytes()[offset] ^ 1]))
