"""Bounds the timers that a fleet's sites run in one iteration of the event loop.

An iteration reads only a part of a shared connection's input. If all due timers ran in it, sites
whose replies are still unread would reconnect, and that work would keep the iterations long.
"""

import asyncio
import weakref
from collections import deque
from collections.abc import Callable

MAX_TIMER_COUNT = 128
_Callback = Callable[[], None]


class _Queues:
    """The due timers of idle sites and of those with requests, which take turns."""

    def __init__(self) -> None:
        self.idle: deque[_Callback] = deque()
        self.requesting: deque[_Callback] = deque()


# Each value belongs to its loop's pending call of `_run_timers`.
_queues: weakref.WeakValueDictionary[asyncio.AbstractEventLoop, _Queues]
_queues = weakref.WeakValueDictionary()


def queue_timer(callback: _Callback, has_requests: bool = False) -> None:
    """Call `callback` in the next iteration in which it is among the first MAX_TIMER_COUNT."""
    loop = asyncio.get_running_loop()
    if (queues := _queues.get(loop)) is None:
        queues = _queues[loop] = _Queues()
        loop.call_soon(_run_timers, loop, queues)
    (queues.requesting if has_requests else queues.idle).append(callback)


def _run_timers(loop: asyncio.AbstractEventLoop, queues: _Queues) -> None:
    idle, requesting = queues.idle, queues.requesting
    try:
        for index in range(min(len(idle) + len(requesting), MAX_TIMER_COUNT)):
            queue = (idle or requesting) if index % 2 else (requesting or idle)
            queue.popleft()()
    finally:
        if idle or requesting:
            loop.call_soon(_run_timers, loop, queues)
        else:
            del _queues[loop]
