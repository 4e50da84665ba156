"""Helpers for tests that are coroutines."""

import asyncio
import functools
import selectors
import time
from collections.abc import Callable, Coroutine
from typing import Any
from unittest import mock

import uvloop


class _IdleClockSelector(selectors.DefaultSelector):
    """Keeps a clock that advances only while the loop waits, by at most 2 ms for each wait."""

    def __init__(self) -> None:
        super().__init__()
        self.now = time.monotonic()

    def select(self, timeout: float | None = None) -> list[tuple[selectors.SelectorKey, int]]:
        step_seconds = 0.002 if timeout is None else min(timeout, 0.002)
        events = super().select(step_seconds)
        self.now += 1e-6 if events else max(step_seconds, 1e-6)
        return events


def run_with_idle_clock(coroutine: Coroutine[Any, Any, Any]) -> Any:
    """Run a client and its servers in one loop, whose timeouts no stall of the machine can fire."""
    selector = _IdleClockSelector()
    with (
        mock.patch("time.monotonic", lambda: selector.now),
        asyncio.Runner(loop_factory=lambda: asyncio.SelectorEventLoop(selector)) as runner,
    ):
        return runner.run(coroutine)


def run_in_loop(test: Callable[..., Coroutine[Any, Any, None]]) -> Callable[..., None]:
    """Let pytest call a coroutine function."""

    @functools.wraps(test)
    def run_test(*arguments: Any, **fixtures: Any) -> None:
        uvloop.run(test(*arguments, **fixtures))

    return run_test


async def wait_until_true(predicate: Callable[[], object]) -> None:
    async with asyncio.timeout(60):
        while not predicate():
            await asyncio.sleep(0.002)
