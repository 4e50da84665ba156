"""A site's background tasks."""

import asyncio
import contextlib
from collections.abc import Awaitable, Callable, Coroutine
from typing import Any


class BackgroundTasks:
    """Keeps each task until `raise_errors` has seen its result."""

    def __init__(self) -> None:
        self._tasks: set[asyncio.Task[None]] = set()

    def start_task(self, coroutine: Coroutine[Any, Any, None]) -> asyncio.Task[None]:
        task = asyncio.create_task(coroutine)
        self._tasks.add(task)
        return task

    def raise_errors(self) -> None:
        """Raise the exception of a task that has failed."""
        for task in [task for task in self._tasks if task.done()]:
            self._tasks.remove(task)
            task.result()

    async def cancel_tasks(self, close: Callable[[], Awaitable[None]]) -> None:
        """Cancel every task, also those that start while `close` runs, and wait for them."""
        tasks, self._tasks = self._tasks, set()
        for task in tasks:
            task.cancel()
        await close()
        for task in tasks | self._tasks:
            task.cancel()
            with contextlib.suppress(asyncio.CancelledError):
                await task
