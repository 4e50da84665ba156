"""Runs a member's callbacks on the event loop and its blocking work on a thread."""

import asyncio
from collections.abc import Callable
from concurrent.futures import Future, ThreadPoolExecutor
from typing import TypeVarTuple

from cerise.raft.host import ResultT

ArgumentsT = TypeVarTuple("ArgumentsT")


class LoopScheduler:
    """Completes `outcome` with the first exception. After that, no callback runs.

    It calls `stop_stages` at once, since the engine would run them before `outcome` is awaited.
    """

    def __init__(
        self, thread_name: str, outcome: asyncio.Future[None], stop_stages: Callable[[], None]
    ) -> None:
        self._stop_stages = stop_stages
        self._loop = asyncio.get_running_loop()
        self._outcome = outcome
        self._executor = ThreadPoolExecutor(1, thread_name)

    def run_guarded(self, function: Callable[[*ArgumentsT], None], *arguments: *ArgumentsT) -> None:
        if self._outcome.done():
            return
        try:
            function(*arguments)
        except Exception as error:
            self.report_failure(error)

    def report_failure(self, error: Exception) -> None:
        if not self._outcome.done():
            self._outcome.set_exception(error)
            self._stop_stages()

    def call_later(self, delay_seconds: float, callback: Callable[[], None]) -> None:
        self._loop.call_later(delay_seconds, self.run_guarded, callback)

    def run_in_background(
        self, function: Callable[[], ResultT], callback: Callable[[Callable[[], ResultT]], None]
    ) -> None:
        def deliver_result(future: Future[ResultT]) -> None:
            if not future.cancelled():
                self._loop.call_soon_threadsafe(self.run_guarded, callback, future.result)

        self._executor.submit(function).add_done_callback(deliver_result)

    def close(self) -> None:
        """Drop the queued work and wait for the running function."""
        self._executor.shutdown(cancel_futures=True)
