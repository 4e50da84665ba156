"""Shares the event loop's time among callers, however many connections each has."""

import asyncio
import functools
import time
import types
from collections import OrderedDict, deque
from collections.abc import Callable, Coroutine, Generator, Hashable
from typing import Any, TypeVar

# A caller's steps run at once while they take at most this share of the time, after a burst.
_TIME_SHARE = 0.5
_BURST_SECONDS = 0.004
# Deferred steps run for this long in each iteration of the event loop.
_SLICE_SECONDS = 0.002
_MAX_CALLER_COUNT = 4096

_Result = TypeVar("_Result")


class CallerScheduler:
    """Defers the steps of busy callers, and runs them in turns between the loop's other work."""

    def __init__(self) -> None:
        # When each caller's recent steps are within its share.
        self._ready_times: dict[Hashable, float] = {}
        self._deferred: OrderedDict[Hashable, deque[Callable[[], None]]] = OrderedDict()
        # For each deferred step of a coroutine, the future that its task awaits.
        self._turns: OrderedDict[Hashable, deque[asyncio.Future[None]]] = OrderedDict()
        self._task: asyncio.Task[None] | None = None

    def is_ready(self, caller: Hashable) -> bool:
        """Return whether `caller` may run a step now."""
        return caller not in self._deferred and self._ready_times.get(caller, 0) <= time.monotonic()

    def run_step(self, caller: Hashable, step: Callable[[], _Result]) -> _Result:
        """Call `step`, and count its time for `caller`."""
        start_time = time.monotonic()
        try:
            return step()
        finally:
            self._charge_time(caller, start_time)

    def start_task(
        self, caller: Hashable, coroutine: Coroutine[Any, Any, _Result]
    ) -> asyncio.Task[_Result]:
        """Run `coroutine`, with the code between each two suspensions as a step of `caller`."""

        async def run_coroutine() -> _Result:
            return await self._drive_coroutine(caller, coroutine)

        task = asyncio.create_task(run_coroutine())
        # A task that is cancelled before its first step never starts the coroutine.
        task.add_done_callback(lambda _task: coroutine.close())
        return task

    @types.coroutine
    def _drive_coroutine(
        self, caller: Hashable, coroutine: Coroutine[Any, Any, _Result]
    ) -> Generator[Any, None, _Result]:
        awaited: list[Any] = []
        while True:
            step = functools.partial(coroutine.send, None)
            try:
                yield from awaited
                if caller in self._turns or not self.is_ready(caller):
                    yield from self._request_turn(caller)
            except GeneratorExit:
                coroutine.close()
                raise
            except BaseException as error:
                # A cancellation, or the exception of the awaited future, waits for no turn.
                step = functools.partial(coroutine.throw, error)
            try:
                awaited = [self.run_step(caller, step)]
            except StopIteration as stop:
                result: _Result = stop.value
                return result
            finally:
                # An exception's traceback would otherwise form a cycle with this frame.
                del step

    def _request_turn(self, caller: Hashable) -> asyncio.Future[None]:
        turn = asyncio.get_running_loop().create_future()
        self._turns.setdefault(caller, deque()).append(turn)
        self._start_deferred()
        return turn

    def _charge_time(self, caller: Hashable, start_time: float) -> None:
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
        self._start_deferred()

    def _start_deferred(self) -> None:
        if self._task is None:
            self._task = asyncio.create_task(self._run_deferred())

    async def _run_deferred(self) -> None:
        while self._deferred or self._turns:
            end_time = time.monotonic() + _SLICE_SECONDS
            while self._deferred and time.monotonic() < end_time:
                caller, callbacks = next(iter(self._deferred.items()))
                callbacks.popleft()()
                if callbacks:
                    self._deferred.move_to_end(caller)
                else:
                    del self._deferred[caller]
            self._grant_turn()
            await asyncio.sleep(0)
        self._task = None

    def _grant_turn(self) -> None:
        """Wake one task. Its step runs in the next iteration, so no slice could bound several."""
        while self._turns:
            caller, turns = self._turns.popitem(last=False)
            turn = turns.popleft()
            if turns:
                self._turns[caller] = turns
            if not turn.cancelled():
                turn.set_result(None)
                return
