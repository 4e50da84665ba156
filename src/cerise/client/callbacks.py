"""Calls the user's callbacks whose completion the client does not await."""

import asyncio
import inspect
import logging
from collections.abc import Awaitable, Callable

# An event loop holds only weak references to its tasks.
_tasks: set[asyncio.Task[None]] = set()
_logger = logging.getLogger("cerise.client")


def start_callback(name: str, callback: Callable[..., object], *arguments: object) -> None:
    """Call `callback`. An awaitable result runs in a task that closing a client does not cancel."""
    if inspect.isawaitable(result := callback(*arguments)):
        task = asyncio.create_task(_await_result(name, result))
        _tasks.add(task)
        task.add_done_callback(_tasks.discard)


async def _await_result(name: str, result: Awaitable[object]) -> None:
    try:
        await result
    except Exception:
        _logger.exception("%s failed", name)
