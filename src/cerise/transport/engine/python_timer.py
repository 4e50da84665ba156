"""Accounts for the time that an engine's thread spends in Python, between two calls of passes."""

import resource
import sys
import time

# A thread that awaits the GIL sleeps for one switch interval at a time, and Linux's timer slack.
_TIMER_SLACK_SECONDS = 0.0001


def _count_sleeps() -> int:
    return resource.getrusage(resource.RUSAGE_THREAD).ru_nvcsw


class PythonTimer:
    """Call its methods in the engine's thread. Any thread may read `total_seconds`.

    Unless the engine is the loop's waiter, the periods include the idle time.
    """

    def __init__(self) -> None:
        self.total_seconds = 0.0
        # The part in which other threads had the GIL. A stop of the process is only one sleep.
        self._gil_seconds = 0.0
        self.start_period()

    def read_gil_seconds(self) -> float:
        """Return the total wait for the GIL, with that of the present period."""
        self.finish_period()
        self.start_period()
        return self._gil_seconds

    def start_period(self) -> None:
        self._start_seconds, self._cpu_seconds = time.monotonic(), time.thread_time()
        self._sleep_count = _count_sleeps()

    def finish_period(self) -> None:
        seconds = time.monotonic() - self._start_seconds
        self.total_seconds += seconds
        if sleep_count := _count_sleeps() - self._sleep_count:
            waiting_seconds = seconds - (time.thread_time() - self._cpu_seconds)
            max_seconds = sleep_count * (sys.getswitchinterval() + _TIMER_SLACK_SECONDS)
            self._gil_seconds += min(waiting_seconds, max_seconds)
