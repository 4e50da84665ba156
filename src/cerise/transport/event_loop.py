"""An asyncio event loop that lends its waiting time to an engine.

asyncio calls its selector's `select(timeout)` whenever it has nothing to do. This selector then
runs the engine, which returns when one of asyncio's descriptors is ready or the timeout has passed.
"""

import asyncio
import selectors
from collections.abc import Callable

# Takes the timeout in seconds, and returns whether a descriptor of asyncio may be ready.
Waiter = Callable[[float | None], bool]


class EngineSelector(selectors.EpollSelector):
    waiter: Waiter | None = None

    def select(self, timeout: float | None = None) -> list[tuple[selectors.SelectorKey, int]]:
        if self.waiter is None:
            return super().select(timeout)
        return super().select(0) if self.waiter(timeout) else []


class EngineEventLoop(asyncio.SelectorEventLoop):
    """The first Engine that is created on this loop becomes its selector's waiter."""

    def __init__(self) -> None:
        self.selector = EngineSelector()
        super().__init__(self.selector)
