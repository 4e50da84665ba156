"""Limits the share of a replica's event loop that queries take from the request path.

Each query costs the loop Python callbacks, and waits for the GIL while its thread runs. A caller
has few calls in progress, so later starts also slow the arrivals (journal/query-isolation.md).
"""

import threading
import time
from collections.abc import Callable

from cerise.reservations.host import Result
from cerise.transport.engine.python_timer import PythonTimer

# Without queries, a leader's loop spends about 4% of its time in Python.
_MAX_PYTHON_SHARE = 1 / 3
# Other work can exceed that share for minutes, as in a curtailment or before an activation.
_MAX_DELAY_SECONDS = 0.01
# Unlike `time.sleep`, it also works under libfaketime.
_sleep = threading.Event().wait


class JobPacer:
    """`timer` is that of the event loop."""

    def __init__(self, timer: PythonTimer) -> None:
        self._timer = timer
        self._lock = threading.Lock()
        # The total before the last job's delay, and that job's start.
        self._python_seconds, self._start_seconds = timer.total_seconds, time.monotonic()

    def run_job(self, job: Callable[[], Result]) -> Result:
        """Call it in a background thread. A job on an otherwise idle loop starts at once."""
        with self._lock:
            python_seconds, now = self._timer.total_seconds, time.monotonic()
            period_seconds = (python_seconds - self._python_seconds) / _MAX_PYTHON_SHARE
            delay_seconds = min(self._start_seconds + period_seconds - now, _MAX_DELAY_SECONDS)
            self._python_seconds, self._start_seconds = python_seconds, now + max(delay_seconds, 0)
            if delay_seconds > 0:
                _sleep(delay_seconds)
        return job()
