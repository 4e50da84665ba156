"""The blocking client."""

import asyncio
import functools
import threading
from collections.abc import Callable, Coroutine, Iterable
from pathlib import Path
from typing import Any, Concatenate, ParamSpec, Self, TypeVar

from cerise.client.async_client import DEFAULT_TIMEOUT_SECONDS, AsyncClient
from cerise.concurrency import cancel_tasks
from cerise.config.alliance import Alliance
from cerise.protocol.shifts import Shift

_Parameters = ParamSpec("_Parameters")
_Result = TypeVar("_Result")


def _create_blocking_method(
    method: Callable[Concatenate[AsyncClient, _Parameters], Coroutine[Any, Any, _Result]],
) -> Callable[Concatenate["Client", _Parameters], _Result]:
    def call_method(
        client: "Client", /, *args: _Parameters.args, **kwargs: _Parameters.kwargs
    ) -> _Result:
        return client._run_coroutine(method(client._client, *args, **kwargs))

    functools.update_wrapper(call_method, method)
    return call_method


class Client:
    """AsyncClient on a background thread. Any number of threads may call it.

    `on_revocation` runs on a worker thread, so it may call the client.
    """

    def __init__(
        self,
        alliance: Alliance | Path,
        token: str,
        *,
        on_revocation: Callable[[Shift], None] | None = None,
        timeout_seconds: float = DEFAULT_TIMEOUT_SECONDS,
    ) -> None:
        self._client = AsyncClient(
            alliance,
            token,
            on_revocation=None
            if on_revocation is None
            else lambda shift: asyncio.to_thread(on_revocation, shift),
            timeout_seconds=timeout_seconds,
        )
        self._loop = asyncio.new_event_loop()
        self._thread = threading.Thread(target=self._loop.run_forever, name="cerise", daemon=True)
        self._thread.start()
        self._run_coroutine(self._client.__aenter__())

    request_shift = _create_blocking_method(AsyncClient.request_shift)
    request_shifts = _create_blocking_method(AsyncClient.request_shifts)
    get_shift = _create_blocking_method(AsyncClient.get_shift)
    cancel_shift = _create_blocking_method(AsyncClient.cancel_shift)
    acknowledge_revocation = _create_blocking_method(AsyncClient.acknowledge_revocation)
    list_lines = _create_blocking_method(AsyncClient.list_lines)
    change_line = _create_blocking_method(AsyncClient.change_line)
    read_events = _create_blocking_method(AsyncClient.read_events)
    get_health = _create_blocking_method(AsyncClient.get_health)

    def subscribe(self, regions: Iterable[str]) -> None:
        """See `AsyncClient.subscribe`."""

        async def subscribe_regions() -> None:
            self._client.subscribe(regions)

        self._run_coroutine(subscribe_regions())

    def close(self) -> None:
        """Close the connections and stop the thread. Calls in progress raise CancelledError."""
        if self._loop.is_closed():
            return
        self._run_coroutine(self._shut_down())
        self._loop.call_soon_threadsafe(self._loop.stop)
        self._thread.join()
        self._loop.close()

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_exception: object) -> None:
        self.close()

    async def _shut_down(self) -> None:
        await cancel_tasks(asyncio.all_tasks() - {asyncio.current_task()})
        await self._client.close()

    def _run_coroutine(self, coroutine: Coroutine[Any, Any, _Result]) -> _Result:
        return asyncio.run_coroutine_threadsafe(coroutine, self._loop).result()
