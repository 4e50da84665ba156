"""Delivers pushed revocations to a site's callback, and acknowledges them afterwards."""

import asyncio
import contextlib
import inspect
import logging
from collections.abc import Awaitable, Callable, Coroutine, Iterator
from typing import Any

from cerise.concurrency import cancel_tasks
from cerise.errors import AuthorizationError
from cerise.protocol.shifts import Shift

RevocationCallback = Callable[[Shift], Awaitable[None] | None]

_RETRY_SECONDS = 1.0
_logger = logging.getLogger("cerise.client")


class RevocationHandler:
    """Runs one task for each revocation until it is acknowledged."""

    def __init__(
        self, callback: RevocationCallback | None, acknowledge: Callable[[Shift], Awaitable[Shift]]
    ) -> None:
        self.callback = callback
        self._acknowledge = acknowledge
        self._tasks: dict[object, asyncio.Task[None]] = {}
        self._observers: dict[object, dict[tuple[str | None, str], Shift]] = {}

    @contextlib.contextmanager
    def observe_revocations(self) -> Iterator[dict[tuple[str | None, str], Shift]]:
        """Yield a dictionary that collects the revocations that arrive, by source and ID."""
        key = object()
        self._observers[key] = {}
        try:
            yield self._observers[key]
        finally:
            del self._observers[key]

    def handle_revocation(self, shift: Shift) -> None:
        """Process a pushed revocation, which may be a repetition."""
        for revocations in self._observers.values():
            revocations[shift.source, shift.id] = shift
        if (callback := self.callback) is not None:
            self.start_task((shift.source, shift.id), lambda: self._settle_shift(callback, shift))

    def start_task(self, key: object, run: Callable[[], Coroutine[Any, Any, None]]) -> None:
        """Run a background task until `cancel_tasks`, unless one with the same `key` is running."""
        if key not in self._tasks:
            self._tasks[key] = asyncio.create_task(self._run_task(key, run))

    async def cancel_tasks(self) -> None:
        self.callback = None
        await cancel_tasks(list(self._tasks.values()))

    async def _run_task(self, key: object, run: Callable[[], Coroutine[Any, Any, None]]) -> None:
        try:
            await run()
        except AuthorizationError as error:
            _logger.error("revocations can no longer be received: %s", error)
        finally:
            del self._tasks[key]

    async def _settle_shift(self, callback: RevocationCallback, shift: Shift) -> None:
        while True:
            try:
                result = callback(shift)
                if inspect.isawaitable(result):
                    await result
                break
            except Exception:
                _logger.exception("on_revocation failed for shift %s; calling it again", shift.id)
                await asyncio.sleep(_RETRY_SECONDS)
        while True:
            answer = await self._acknowledge(shift)
            if answer.status not in ("unknown", "rejected") or answer.reason == "not_found":
                return
            await asyncio.sleep(_RETRY_SECONDS)
