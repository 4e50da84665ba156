"""Shares a fleet worker's event loop among its sites' plans, by their measured times."""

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

_Result = TypeVar("_Result")


@types.coroutine
def measure_loop_time(
    coroutine: Coroutine[Any, Any, _Result], on_end: Callable[[float], None]
) -> Generator[Any, Any, _Result]:
    """Await `coroutine`, and give `on_end` the seconds for which it has occupied the event loop."""
    total_seconds, resume = 0.0, functools.partial(coroutine.send, None)
    while True:
        start_seconds = time.perf_counter()
        try:
            future = resume()
        except StopIteration as stop:
            on_end(total_seconds + time.perf_counter() - start_seconds)
            result: _Result = stop.value
            return result
        total_seconds += time.perf_counter() - start_seconds
        try:
            resume = functools.partial(coroutine.send, (yield future))
        except BaseException as error:
            resume = functools.partial(coroutine.throw, error)


class Pacer:
    """Spreads the decisions so that each ends in time, and keeps revisions from delaying them."""

    def __init__(self, get_time_seconds: Callable[[], float] = time.monotonic) -> None:
        self._get_time = get_time_seconds
        # By site index, the time that is reserved for a plan, and the lead that results.
        self._plan_seconds: dict[int, float] = {}
        self._lead_seconds: dict[int, float] = {}
        self._next_update_time = self._next_revision_time = -float("inf")

    def record_plan(self, site_index: int, loop_seconds: float) -> None:
        earlier_seconds = _DECAY_FACTOR * self._plan_seconds.get(site_index, 0)
        self._plan_seconds[site_index] = max(_TIME_FACTOR * loop_seconds, earlier_seconds)

    def remove_site(self, site_index: int) -> None:
        self._plan_seconds.pop(site_index, None)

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
        self._next_revision_time = start_time + self._plan_seconds.get(site_index, 0)
        return True
