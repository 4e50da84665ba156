"""What the kernel tells about the time service that sets this machine's wall clock."""

import contextlib
import ctypes
import time
from pathlib import Path

from cerise.files import write_file_atomically
from cerise.paths import path_exists
from cerise.raft.core.clock import TimeServiceStatus
from cerise.raft.driver.scheduler import LoopScheduler

MARKER_NAME = "time-service"
# The result of adjtimex(2) for a clock that no service has synchronized.
_TIME_ERROR = 5
# At least the size of `struct timex`. A zeroed one changes nothing.
_TIMEX_BYTES = 512
_LIBC = ctypes.CDLL(None)


def is_clock_synchronized() -> bool | None:
    """Return None if the process may not call adjtimex."""
    result: int = _LIBC.adjtimex(ctypes.create_string_buffer(_TIMEX_BYTES))
    return None if result < 0 else result != _TIME_ERROR


class TimeService:
    """An empty file in `directory` records that the machine has had a time service."""

    def __init__(self, directory: Path, scheduler: LoopScheduler) -> None:
        self._marker_path = directory / MARKER_NAME
        self._scheduler = scheduler
        self._has_service = path_exists(self._marker_path)

    def read_status(self) -> TimeServiceStatus:
        is_synchronized = is_clock_synchronized()
        if is_synchronized and not self._has_service:
            self._has_service = True
            self._scheduler.run_in_background(self._write_marker, lambda get_result: get_result())
        correction_seconds = time.monotonic() - time.clock_gettime(time.CLOCK_MONOTONIC_RAW)
        return TimeServiceStatus(is_synchronized if self._has_service else None, correction_seconds)

    def _write_marker(self) -> None:
        # A full disk must not stop the member. The next start tries again.
        with contextlib.suppress(OSError):
            write_file_atomically(self._marker_path, b"")
