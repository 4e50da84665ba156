"""Shares the event loop's time among callers, however many connections each has."""

import asyncio
import time
from collections import OrderedDict, deque
from collections.abc import Callable, Hashable

# A caller's steps run at once while they take at most this share of the time, after a burst.
_TIME_SHARE = 0.5
_BURST_SECONDS = 0.004
# Deferred steps run for this long in each iteration of the event loop.
_SLICE_SECONDS = 0.002
_MAX_CALLER_COUNT = 4096


class CallerScheduler:
    """Defers the steps of busy callers, and runs them in turns between the loop's other work."""

    def __init__(self) -> None:
        # When each caller's recent steps are within its share.
        self._ready_times: dict[Hashable, float] = {}
        self._deferred: OrderedDict[Hashable, deque[Callable[[], None]]] = OrderedDict()
        self._task: asyncio.Task[None] | None = None

    def is_ready(self, caller: Hashable) -> bool:
        """Return whether `caller` may run a step now."""
        return caller not in self._deferred and self._ready_times.get(caller, 0) <= time.monotonic()

    def run_step(self, caller: Hashable, step: Callable[[], None]) -> None:
        """Call `step`, and count its time for `caller`."""
        start_time = time.monotonic()
        step()
        ready_time = max(self._ready_times.get(caller, 0), start_time - _BURST_SECONDS)
        if len(self._ready_times) >= _MAX_CALLER_COUNT:
            self._ready_times.clear()
        now = time.monotonic()
        # Deferred steps also use idle time, which must not count against the caller later.
        self._ready_times[caller] = min(
            ready_time + (now - start_time) / _TIME_SHARE, 2 * now - start_time + _BURST_SECONDS
        )

    def defer_call(self, caller: Hashable, callback: Callable[[], None]) -> None:
        """Call `callback`, which must not raise, in the caller's turn."""
        self._deferred.setdefault(caller, deque()).append(callback)
        if self._task is None:
            self._task = asyncio.create_task(self._run_deferred())

    async def _run_deferred(self) -> None:
        while self._deferred:
            end_time = time.monotonic() + _SLICE_SECONDS
            while self._deferred and time.monotonic() < end_time:
                caller, callbacks = next(iter(self._deferred.items()))
                callbacks.popleft()()
                if callbacks:
                    self._deferred.move_to_end(caller)
                else:
                    del self._deferred[caller]
            await asyncio.sleep(0)
        self._task = None
