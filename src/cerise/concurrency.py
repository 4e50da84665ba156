"""Small asyncio helpers."""

import asyncio
import contextlib
from collections.abc import Awaitable, Callable, Collection, Coroutine, Iterable
from concurrent.futures import ThreadPoolExecutor
from typing import Any, TypeVar

Item = TypeVar("Item")
Result = TypeVar("Result")


class ChangeSignal:
    """Wakes the tasks that wait for some state to change."""

    def __init__(self) -> None:
        self._event = asyncio.Event()

    def notify_waiters(self) -> None:
        """Wake every task that is waiting now."""
        self._event.set()
        self._event = asyncio.Event()

    async def wait_for_change(self, timeout_seconds: float | None = None) -> None:
        """Return after the next notification or the timeout."""
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(timeout_seconds):
                await self._event.wait()

    async def wait_until(
        self, predicate: Callable[[], object], timeout_seconds: float | None = None
    ) -> bool:
        """Return True once `predicate()` is true, or False after the timeout."""
        try:
            async with asyncio.timeout(timeout_seconds):
                while not predicate():
                    await self._event.wait()
        except TimeoutError:
            return False
        return True


def limit_worker_threads(thread_count: int) -> None:
    """Bound the threads of `asyncio.to_thread`. Each keeps a malloc arena of freed chunks."""
    asyncio.get_running_loop().set_default_executor(ThreadPoolExecutor(thread_count, "worker"))


async def cancel_tasks(tasks: Collection[asyncio.Task[Any]]) -> None:
    """Cancel `tasks` and wait until they have ended."""
    for task in tasks:
        task.cancel()
    await asyncio.gather(*tasks, return_exceptions=True)


async def run_all(*coroutines: Coroutine[Any, Any, Result]) -> list[Result]:
    """Return all results in order. The first exception cancels the rest and is raised as it is."""
    tasks = [asyncio.create_task(coroutine) for coroutine in coroutines]
    try:
        return await asyncio.gather(*tasks)
    finally:
        await cancel_tasks(tasks)


async def run_until_first(*coroutines: Coroutine[Any, Any, object]) -> None:
    """Run until one coroutine returns or raises, then cancel the rest."""
    tasks = [asyncio.create_task(coroutine) for coroutine in coroutines]
    try:
        finished, _ = await asyncio.wait(tasks, return_when=asyncio.FIRST_COMPLETED)
        for task in finished:
            task.result()
    finally:
        await cancel_tasks(tasks)


async def map_concurrently(
    function: Callable[[Item], Awaitable[Result]], items: Iterable[Item], limit: int
) -> list[Result]:
    """Return `function(item)` for each item in order, with at most `limit` calls in progress."""
    pending = enumerate(items)
    results: dict[int, Result] = {}

    async def process_items() -> None:
        for index, item in pending:
            results[index] = await function(item)

    await run_all(*(process_items() for _ in range(limit)))
    return [results[index] for index in range(len(results))]
