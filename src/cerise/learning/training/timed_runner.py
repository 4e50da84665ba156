"""Limits how long a round waits for the trainer, whose thread cannot be interrupted."""

import threading
from collections.abc import Callable
from typing import TypeVar

_Result = TypeVar("_Result")


class TimedRunner:
    """Runs one call at a time. Use it from one thread at a time."""

    def __init__(self) -> None:
        self._thread: threading.Thread | None = None

    def run_call(
        self, call: Callable[[], _Result], timeout_seconds: float | None
    ) -> _Result | None:
        """Return the result of `call`, or None on a timeout or while an earlier call still runs."""
        if self._thread is not None and self._thread.is_alive():
            return None
        if timeout_seconds is None:
            return call()
        results: list[_Result] = []
        # A hung daemon thread does not keep the process from exiting.
        self._thread = threading.Thread(target=lambda: results.append(call()), daemon=True)
        self._thread.start()
        self._thread.join(timeout_seconds)
        return None if self._thread.is_alive() or not results else results[0]
