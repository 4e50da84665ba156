"""A timer with microsecond resolution. The event loop's own are up to 1 ms early or late."""

import asyncio
import ctypes
import os
import struct
import time
from collections.abc import Callable

# Python has timerfd functions from version 3.13 on. These calls keep the GIL.
_libc = ctypes.PyDLL(None, use_errno=True)
_TIMER_ABSTIME = 1
# struct itimerspec: seconds and nanoseconds of the interval, then of the first expiry.
_TIMER_SPECIFICATION = struct.Struct("4l")


class Timer:
    """Calls `callback` on the running loop, once for each deadline that is not replaced."""

    def __init__(self, callback: Callable[[], None]) -> None:
        self._callback = callback
        self._descriptor = _libc.timerfd_create(time.CLOCK_MONOTONIC, os.O_NONBLOCK | os.O_CLOEXEC)
        if self._descriptor < 0:
            raise OSError(ctypes.get_errno(), os.strerror(ctypes.get_errno()))
        self._loop = asyncio.get_running_loop()
        self._loop.add_reader(self._descriptor, self._handle_expiry)

    def set_deadline(self, deadline_seconds: float) -> None:
        """Replace the deadline, which is a value of `time.monotonic`."""
        seconds, nanoseconds = divmod(int(deadline_seconds * 1e9) + 1, 1_000_000_000)
        specification = _TIMER_SPECIFICATION.pack(0, 0, seconds, nanoseconds)
        _libc.timerfd_settime(self._descriptor, _TIMER_ABSTIME, specification, None)

    def close(self) -> None:
        self._loop.remove_reader(self._descriptor)
        os.close(self._descriptor)
        self._descriptor = -1

    def _handle_expiry(self) -> None:
        try:
            os.read(self._descriptor, 8)
        except BlockingIOError:
            return
        self._callback()
