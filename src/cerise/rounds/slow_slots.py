"""Finds the aggregators whose link is much slower than the others', so that uploads avoid them."""

import asyncio
import time
from collections import Counter
from collections.abc import Callable, Coroutine
from typing import Any

from cerise.concurrency import Result, cancel_tasks
from cerise.errors import UnavailableError

# A call is abandoned after this long without a call to the faster slots.
_LAG_TIMEOUT_SECONDS = 2.0
_POLL_SECONDS = 0.5
_SLOW_DURATION_SECONDS = 300.0


class SlowSlots:
    """Compares slots with each other, so a uniformly slow uplink abandons few calls."""

    def __init__(self, slot_count: int, list_connected_slots: Callable[[], list[int]]) -> None:
        self._minority_count = slot_count // 2
        self._list_connected_slots = list_connected_slots
        self._pending_counts: Counter[int] = Counter()
        self._finish_seconds_by_slot: dict[int, float] = {}
        self._expiry_seconds_by_slot: dict[int, float] = {}

    def is_slow(self, slot: int) -> bool:
        """Return whether a call to `slot` was abandoned recently. Only a minority can be slow."""
        now_seconds = time.monotonic()
        return now_seconds < self._expiry_seconds_by_slot.get(slot, now_seconds)

    async def run_call(
        self, slot: int, call: Coroutine[Any, Any, Result], is_optional: bool
    ) -> Result:
        """Return the result of `call`, or raise UnavailableError if it lags behind other slots.

        Callers try a slow slot last, so a call to one is abandoned only if it `is_optional`.
        """
        can_abandon = is_optional or not self.is_slow(slot)
        start_seconds, task = time.monotonic(), asyncio.create_task(call)
        self._pending_counts[slot] += 1
        try:
            while not (await asyncio.wait([task], timeout=_POLL_SECONDS))[0]:
                if can_abandon and self._is_lagging(slot, start_seconds):
                    self._expiry_seconds_by_slot[slot] = time.monotonic() + _SLOW_DURATION_SECONDS
                    raise UnavailableError(f"aggregator {slot} is much slower than the others")
            return task.result()
        finally:
            self._pending_counts[slot] -= 1
            self._finish_seconds_by_slot[slot] = time.monotonic()
            await cancel_tasks([task])

    def _is_lagging(self, slot: int, start_seconds: float) -> bool:
        others = [each for each in self._list_connected_slots() if each != slot]
        cutoff_seconds = time.monotonic() - _LAG_TIMEOUT_SECONDS
        idle_count = sum(
            not self._pending_counts[each]
            and self._finish_seconds_by_slot.get(each, cutoff_seconds) <= cutoff_seconds
            for each in others
        )
        return (
            start_seconds <= cutoff_seconds
            and idle_count > self._minority_count
            and sum(map(self.is_slow, others)) < self._minority_count
        )
