"""Simulated time."""

import heapq
import itertools
import random
from collections.abc import Callable


class InvariantError(AssertionError):
    """A safety or progress property does not hold."""


class EventQueue:
    """Runs callbacks in order of time. All randomness of a run comes from `random`."""

    def __init__(self, seed: int) -> None:
        self.seed = seed
        self.random = random.Random(seed)
        self.now = 0.0
        self._events: list[tuple[float, int, Callable[..., None], tuple[object, ...]]] = []
        self._sequence = itertools.count()

    def call_later(
        self, delay_seconds: float, callback: Callable[..., None], *arguments: object
    ) -> None:
        self.call_at(self.now + delay_seconds, callback, *arguments)

    def call_at(
        self, time_seconds: float, callback: Callable[..., None], *arguments: object
    ) -> None:
        event = max(time_seconds, self.now), next(self._sequence), callback, arguments
        heapq.heappush(self._events, event)

    def run_for(self, duration_seconds: float) -> None:
        self._run_events(self.now + duration_seconds, None)

    def run_until(self, is_done: Callable[[], object], timeout_seconds: float = 20.0) -> None:
        """Run until `is_done()`, which is tested after every event, or raise InvariantError."""
        if not is_done() and not self._run_events(self.now + timeout_seconds, is_done):
            raise InvariantError(f"seed={self.seed}: no progress within {timeout_seconds} s")

    def _run_events(self, end_time: float, is_done: Callable[[], object] | None) -> bool:
        events = self._events
        try:
            while events and events[0][0] <= end_time:
                self.now, _, callback, arguments = heapq.heappop(events)
                callback(*arguments)
                if is_done is not None and is_done():
                    return True
        except Exception as error:
            error.add_note(f"simulation seed={self.seed} time={self.now:.6f}")
            raise
        self.now = end_time
        return False
