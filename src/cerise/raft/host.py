"""What the loop needs from its environment. The socket driver and the simulator both provide it."""

import errno
from collections.abc import Callable
from typing import NamedTuple, Protocol, TypeVar

from cerise.raft.core.clock import TimeServiceStatus
from cerise.raft.core.log import HardState, LogWrite, RaftLog
from cerise.raft.core.messages import Message, Record
from cerise.raft.core.slowdown import LoopTimes

ResultT = TypeVar("ResultT")


def is_disk_full_error(error: OSError) -> bool:
    """Whether `error` calls for a later retry. Any other storage error stops the member."""
    return error.errno in (errno.ENOSPC, errno.EDQUOT)


class Host(Protocol):
    """Network, clocks and scheduling. Only `read_input` calls back before it returns."""

    def read_clocks(self) -> tuple[float, int, float]:
        """Return the monotonic seconds, the wall time in ms, and the seconds in suspension.

        The monotonic clock omits the time for which the machine has been suspended.
        """

    def read_time_service(self) -> TimeServiceStatus: ...

    def get_clock_offset_ms(self) -> float | None:
        """Return the last `save_clock_offset` of any process since the machine booted, or None."""

    def save_clock_offset(self, offset_ms: float) -> None:
        """Store the log clock minus the monotonic and suspended time. It never blocks or raises."""

    def get_cpu_seconds(self) -> float:
        """Return the processor time that this process has used."""

    def read_loop_times(self) -> LoopTimes: ...

    def has_free_disk(self) -> bool:
        """Return False while the disk is so nearly full that the application sheds new work."""

    def send_message(self, slot: int, message: Message) -> None:
        """Send without any guarantee of delivery or order."""

    def send_frame(self, slot: int, kind: int, payload: bytes) -> None:
        """Send a frame of the kernels (`core/wire.py`), like a message."""

    def set_input_paused(self, is_paused: bool) -> None:
        """While paused, the application's network input waits for `read_input`."""

    def read_input(self) -> None:
        """Hand the application its waiting network input now."""

    def schedule_step(self) -> None:
        """Call `RaftLoop.run_step` as soon as possible."""

    def set_timer(self, deadline_seconds: float) -> None:
        """Replace the timer that calls `RaftLoop.handle_timer`."""

    def run_in_background(
        self, function: Callable[[], ResultT], callback: Callable[[Callable[[], ResultT]], None]
    ) -> None:
        """Run blocking functions in submission order, without delaying the caller's thread.

        `callback` runs on that thread. Its argument returns the result or raises the exception.
        """


class StoredLog(NamedTuple):
    hard_state: HardState
    log: RaftLog
    # Why part of the log was set aside, or None if all of it was read.
    corruption: str | None


class LogStore(Protocol):
    """The durable sequence of group commits."""

    @property
    def max_write_count(self) -> int:
        """How many writes may be pending. Read it again after each call and callback."""

    def load_log(self, max_cached_bytes: int) -> StoredLog:
        """Replay the stored writes. Call once, before `write_log`."""

    def write_log(self, write: LogWrite, callback: Callable[[], None]) -> None:
        """Call back once this and all earlier writes are durable, unless `reap` counts it."""

    def finish_writes(self) -> None:
        """Call back for the finished writes, after a `reap` stage has returned NEEDS_PYTHON."""

    def prepare_read(self, first_index: int, max_bytes: int) -> Callable[[], list[Record]]:
        """Return a blocking function that reads durable entries, or raises StorageError."""

    def compact_log(self, log_index: int) -> None:
        """Permit the removal of the entries up to `log_index`."""

    def quarantine_log(self) -> None:
        """Set every stored write aside. Call only before the first `write_log`."""


class FileStore(Protocol):
    """A directory of snapshot files. Methods block, and may raise OSError."""

    def list_names(self) -> list[str]: ...

    def get_file_size(self, name: str) -> int: ...

    def read_file(self, name: str, offset: int, size: int) -> bytes:
        """Return `size` bytes, or fewer at the end of the file."""

    def write_file(self, name: str, offset: int, data: bytes | memoryview) -> None:
        """Write durably. A write at offset 0 creates or empties the file first."""

    def rename_file(self, name: str, new_name: str) -> None:
        """Rename atomically and durably, together with all earlier changes of the directory."""

    def delete_file(self, name: str) -> None:
        """Delete the file if it exists."""

    def quarantine_files(self) -> None:
        """Set every file aside."""

    def delete_quarantined_files(self) -> None:
        """Delete what `quarantine_files` has set aside."""
