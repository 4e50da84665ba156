"""A simulated disk: the durable log writes and snapshot files of one node."""

import errno
from collections import deque
from collections.abc import Callable
from dataclasses import dataclass, field

from cerise.raft.core.log import HardState, LogWrite, RaftLog, take_records
from cerise.raft.core.messages import Record
from cerise.raft.core.ring import MAX_PENDING_WRITE_COUNT
from cerise.raft.host import StoredLog


class SimulatedCrash(BaseException):
    """Interrupts background work between two file operations."""


@dataclass
class DiskImage:
    writes: list[LogWrite] = field(default_factory=list)
    files: dict[str, bytes] = field(default_factory=dict)
    # Until the next write, every start finds that writes after the remaining ones are unreadable.
    log_corruption: str | None = None
    # The clock offset file: the boot ID and the offset in ms.
    clock_offset: tuple[int, float | None] = (0, None)

    def copy(self) -> "DiskImage":
        return DiskImage(
            list(self.writes), dict(self.files), self.log_corruption, self.clock_offset
        )


class SimulatedDisk:
    """Implements `LogStore` and `FileStore`. `start_sync` must arrange for `finish_write`."""

    max_write_count = MAX_PENDING_WRITE_COUNT

    def __init__(self, start_sync: Callable[[Callable[[], None]], None]) -> None:
        self.image = DiskImage()
        self._start_sync = start_sync
        self.unsynced_writes: deque[LogWrite] = deque()
        # (index, term) of every entry that has ever been durable here. Faults do not erase it.
        self.synced_entries: set[tuple[int, int]] = set()
        self.is_full = False
        self.quarantined_bytes = 0
        # File operations that succeed before SimulatedCrash is raised.
        self.remaining_operation_count: int | None = None
        self._records: dict[int, Record] = {}
        self._last_index = 0

    def load_log(self, max_cached_bytes: int) -> StoredLog:
        hard_state = HardState()
        log = RaftLog()
        self._records = {}
        for write in self.image.writes:
            hard_state = write.hard_state
            log.replay_write(write, max_cached_bytes)
            self._index_records(write)
        return StoredLog(hard_state, log, self.image.log_corruption)

    def write_log(self, write: LogWrite, callback: Callable[[], None]) -> None:
        assert len(self.unsynced_writes) < self.max_write_count, "too many log writes are pending"
        self.unsynced_writes.append(write)
        self._start_sync(callback)

    def finish_write(self) -> None:
        """Make the oldest pending write durable."""
        write = self.unsynced_writes.popleft()
        self.image.writes.append(write)
        self.image.log_corruption = None
        self._index_records(write)

    def prepare_read(self, first_index: int, max_bytes: int) -> Callable[[], list[Record]]:
        stored = (self._records[index] for index in range(first_index, self._last_index + 1))
        records, _ = take_records(stored, max_bytes)
        return lambda: records

    def compact_log(self, log_index: int) -> None:
        writes = self.image.writes
        obsolete_count = 0
        for write in writes[:-1]:
            if write.records and write.previous_index + len(write.records) > log_index:
                break
            obsolete_count += 1
        del writes[:obsolete_count]
        self._records = {i: record for i, record in self._records.items() if i > log_index}

    def quarantine_log(self) -> None:
        self.image.writes.clear()

    def list_names(self) -> list[str]:
        return list(self.image.files)

    def get_file_size(self, name: str) -> int:
        return len(self.image.files[name])

    def read_file(self, name: str, offset: int, size: int) -> bytes:
        if name not in self.image.files:
            raise FileNotFoundError(errno.ENOENT, "no such file", name)
        return bytes(self.image.files[name][offset : offset + size])

    def write_file(self, name: str, offset: int, data: bytes | memoryview) -> None:
        self._count_operation()
        if self.is_full:
            raise OSError(errno.ENOSPC, "no space left on device", name)
        prefix = self.read_file(name, 0, offset).ljust(offset, b"\0") if offset else b""
        self.image.files[name] = prefix + bytes(data)

    def rename_file(self, name: str, new_name: str) -> None:
        self._count_operation()
        if name not in self.image.files:
            raise FileNotFoundError(errno.ENOENT, "no such file", name)
        self.image.files[new_name] = self.image.files.pop(name)

    def delete_file(self, name: str) -> None:
        self._count_operation()
        self.image.files.pop(name, None)

    def quarantine_files(self) -> None:
        self.quarantined_bytes += sum(map(len, self.image.files.values()))
        self.image.files.clear()

    def delete_quarantined_files(self) -> None:
        self.quarantined_bytes = 0

    def _index_records(self, write: LogWrite) -> None:
        for log_index, record in enumerate(write.records, write.previous_index + 1):
            self._records[log_index] = record
            self._last_index = log_index
            self.synced_entries.add((log_index, record.term))

    def _count_operation(self) -> None:
        if self.remaining_operation_count == 0:
            raise SimulatedCrash
        if self.remaining_operation_count is not None:
            self.remaining_operation_count -= 1
