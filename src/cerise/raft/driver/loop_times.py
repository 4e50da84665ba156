"""Accounts for the time of the thread that runs an engine."""

import os
import time

from cerise.raft.core.slowdown import LoopTimes
from cerise.transport.engine.engine import Engine

# Its second number is the time in the run queue, in nanoseconds.
_SCHEDULER_STATISTICS_PATH = "/proc/thread-self/schedstat"


class LoopTimer:
    """Create and use it in that thread."""

    def __init__(self, engine: Engine) -> None:
        self._statistics = engine.state.statistics
        self._python_timer = engine.start_python_timer()
        try:
            self._descriptor: int | None = os.open(_SCHEDULER_STATISTICS_PATH, os.O_RDONLY)
        except FileNotFoundError:
            # The kernel was built without CONFIG_SCHED_INFO.
            self._descriptor = None

    def read_times(self) -> LoopTimes:
        cpu_seconds, loop_seconds = time.process_time(), time.thread_time()
        withheld_seconds = time.monotonic() - self._statistics.idle_ns / 1e9 - loop_seconds
        # A successor would run the same threads, and await the GIL as well.
        withheld_seconds -= self._python_timer.read_gil_seconds()
        # Without the file, any wait may be due to this process's own load.
        queued_seconds = withheld_seconds
        if self._descriptor is not None:
            queued_seconds = int(os.pread(self._descriptor, 128, 0).split()[1]) / 1e9
        return LoopTimes(cpu_seconds, withheld_seconds, queued_seconds, cpu_seconds - loop_seconds)

    def close(self) -> None:
        if self._descriptor is not None:
            os.close(self._descriptor)
