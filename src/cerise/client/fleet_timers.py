"""Bounds the timers that a fleet's sites run in one iteration of the event loop.

An iteration reads only a part of a shared connection's input. If all due timers ran in it, sites
whose replies are still unread would reconnect, and that work would keep the iterations long.
"""

import asyncio
import weakref
from collections import deque
from collections.abc import Callable

MAX_TIMER_COUNT = 128
# The due timers in order. Each queue belongs to its loop's pending call of `_run_timers`.
_queues: weakref.WeakValueDictionary[asyncio.AbstractEventLoop, deque[Callable[[], None]]]
_queues = weakref.WeakValueDictionary()


def queue_timer(callback: Callable[[], None]) -> None:
    """Call `callback` in the next iteration in which it is among the first MAX_TIMER_COUNT."""
    loop = asyncio.get_running_loop()
    if (queue := _queues.get(loop)) is None:
        queue = _queues[loop] = deque()
        loop.call_soon(_run_timers, loop, queue)
    queue.append(callback)


def _run_timers(loop: asyncio.AbstractEventLoop, queue: deque[Callable[[], None]]) -> None:
    try:
        for _ in range(min(len(queue), MAX_TIMER_COUNT)):
            queue.popleft()()
    finally:
        if queue:
            loop.call_soon(_run_timers, loop, queue)
        else:
            del _queues[loop]
