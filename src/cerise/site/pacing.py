"""Shares a fleet worker's event loop among its sites' plans and retries."""

import asyncio
import functools
import itertools
import time
import types
from collections.abc import Callable, Coroutine, Generator
from typing import Any, TypeVar

# A worker's sites start and decide at least this far apart, which is about the time of a small
# site's decision (journal/fleets.md). All at once, their requests would exceed their timeouts.
SPACING_SECONDS = 0.04
# A plan is given this multiple of its time, which leaves room for the sites' other tasks.
_TIME_FACTOR = 2.0
# With the other parts of a decision's lead, this stays within the shortest interval.
_MAX_LEAD_SECONDS = 180.0
# Revisions of this total time start without a pause.
_BURST_SECONDS = 2.0
# One fast plan lowers a site's expected time by at most this factor.
_DECAY_FACTOR = 0.8
_LEAD_UPDATE_SECONDS = 1.0
# Covers a plan's writes. More time without the CPU is a pause or a stall, not that plan's cost.
_MAX_BLOCKED_SECONDS = 0.25

# A worker with more sites polls each of them less often, so that its polls take a constant time.
_FULL_POLL_RATE_SITE_COUNT = 250
_MAX_POLL_FACTOR = 4.0

_Result = TypeVar("_Result")


@types.coroutine
def measure_loop_time(
    coroutine: Coroutine[Any, Any, _Result], on_end: Callable[[float], None]
) -> Generator[Any, Any, _Result]:
    """Await `coroutine`, and give `on_end` the seconds for which it has occupied the event loop."""
    wall_seconds = cpu_seconds = 0.0
    resume = functools.partial(coroutine.send, None)
    while True:
        wall_start, cpu_start = time.perf_counter(), time.thread_time()
        try:
            future = resume()
        except StopIteration as stop:
            result: _Result = stop.value
            break
        finally:
            wall_seconds += time.perf_counter() - wall_start
            cpu_seconds += time.thread_time() - cpu_start
        try:
            resume = functools.partial(coroutine.send, (yield future))
        except BaseException as error:
            resume = functools.partial(coroutine.throw, error)
    on_end(min(wall_seconds, cpu_seconds + _MAX_BLOCKED_SECONDS))
    return result


class Pacer:
    """Spreads the decisions so that each ends in time, and keeps revisions from delaying them."""

    def __init__(self, get_time_seconds: Callable[[], float] = time.monotonic) -> None:
        self._get_time = get_time_seconds
        # By site index, the time that is reserved for a plan, and the lead that results.
        self._plan_seconds: dict[int, float] = {}
        self._lead_seconds: dict[int, float] = {}
        # By site index, the estimate for a running revision. Its measured time replaces it.
        self._reserved_seconds: dict[int, float] = {}
        self._next_update_time = self._next_revision_time = -float("inf")
        self._retry_lock = asyncio.Lock()

    async def wait_for_retry(self) -> None:
        """Space the retries of all sites' failing commands, in the order of their requests."""
        async with self._retry_lock:
            await asyncio.sleep(SPACING_SECONDS)

    def record_plan(self, site_index: int, loop_seconds: float) -> None:
        earlier_seconds = _DECAY_FACTOR * self._plan_seconds.get(site_index, 0)
        self._plan_seconds[site_index] = max(_TIME_FACTOR * loop_seconds, earlier_seconds)
        if (reserved_seconds := self._reserved_seconds.pop(site_index, None)) is not None:
            self._next_revision_time += _TIME_FACTOR * loop_seconds - reserved_seconds

    def remove_site(self, site_index: int) -> None:
        self._plan_seconds.pop(site_index, None)
        self._reserved_seconds.pop(site_index, None)

    def get_poll_factor(self) -> float:
        """Return the multiple of a single site's time between two polls."""
        return min(max(len(self._plan_seconds) / _FULL_POLL_RATE_SITE_COUNT, 1), _MAX_POLL_FACTOR)

    def get_lead_seconds(self, site_index: int) -> float:
        """Return the time beyond their spacing that the sites below `site_index` need to decide."""
        if (now := self._get_time()) >= self._next_update_time:
            self._next_update_time = now + _LEAD_UPDATE_SECONDS
            indexes = sorted(self._plan_seconds)
            excesses = [max(self._plan_seconds[each] - SPACING_SECONDS, 0) for each in indexes]
            scale = _MAX_LEAD_SECONDS / max(sum(excesses), _MAX_LEAD_SECONDS)
            leads = itertools.accumulate((scale * each for each in excesses), initial=0.0)
            self._lead_seconds = dict(zip(indexes, leads, strict=False))
        return self._lead_seconds.get(site_index, 0.0)

    def try_start_revision(self, site_index: int) -> bool:
        """Return whether the event loop has time for a revision, and reserve that time."""
        if (now := self._get_time()) < self._next_revision_time:
            return False
        start_time = max(self._next_revision_time, now - _BURST_SECONDS)
        reserved_seconds = min(self._plan_seconds.get(site_index, 0), _BURST_SECONDS)
        self._reserved_seconds[site_index] = reserved_seconds
        self._next_revision_time = start_time + reserved_seconds
        return True
