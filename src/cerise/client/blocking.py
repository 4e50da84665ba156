"""The blocking client."""

import asyncio
import concurrent.futures
import functools
import inspect
import os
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
        thread = client._get_thread()
        return thread.run_coroutine(method(thread.client, *args, **kwargs))

    functools.update_wrapper(call_method, method)
    return call_method


async def _run_callback(callback: Callable[[Shift], object], shift: Shift) -> None:
    """Run `callback` on a new thread. An executor refuses work once the main thread has ended."""
    future: concurrent.futures.Future[None] = concurrent.futures.Future()
    future.set_running_or_notify_cancel()

    def call_callback() -> None:
        try:
            if inspect.isawaitable(result := callback(shift)):
                asyncio.run(asyncio.wait_for(result, None))
        except BaseException as error:
            # SystemExit would stop the loop, and StopIteration cannot be set on its futures.
            failure = RuntimeError(f"on_revocation raised {type(error).__name__}")
            failure.__cause__ = error
            future.set_exception(failure)
        else:
            future.set_result(None)

    threading.Thread(target=call_callback, name="cerise-callback", daemon=False).start()
    await asyncio.wrap_future(future)


class _ClientThread:
    """Runs an AsyncClient's event loop."""

    def __init__(self, client: AsyncClient) -> None:
        self.client = client
        self._loop = asyncio.new_event_loop()
        self._thread = threading.Thread(target=self._loop.run_forever, name="cerise", daemon=True)
        self._thread.start()
        self.run_coroutine(client.__aenter__())

    def run_coroutine(self, coroutine: Coroutine[Any, Any, _Result]) -> _Result:
        future = asyncio.run_coroutine_threadsafe(coroutine, self._loop)
        try:
            return future.result()
        finally:
            # After a signal handler's exception, nobody would get the result of a replacement.
            future.cancel()

    def stop(self) -> None:
        if self._loop.is_closed():
            return
        self.run_coroutine(self._shut_down())
        self._loop.call_soon_threadsafe(self._loop.stop)
        self._thread.join()
        self._loop.close()

    async def _shut_down(self) -> None:
        await cancel_tasks(asyncio.all_tasks() - {asyncio.current_task()})
        await self.client.close()


class Client:
    """AsyncClient on a background thread. Any number of threads may call it.

    `on_revocation` runs on a worker thread, so it may call the client. A forked process opens its
    own connections on first use.
    """

    def __init__(
        self,
        alliance: Alliance | Path,
        token: str,
        *,
        on_revocation: Callable[[Shift], None] | None = None,
        timeout_seconds: float = DEFAULT_TIMEOUT_SECONDS,
    ) -> None:
        self._create_client: Callable[[], AsyncClient] = lambda: AsyncClient(
            alliance,
            token,
            on_revocation=None
            if on_revocation is None
            else lambda shift: _run_callback(on_revocation, shift),
            timeout_seconds=timeout_seconds,
        )
        # A forked child keeps its parent's entry, whose finalizers would disturb shared sockets.
        self._threads_by_process = {os.getpid(): _ClientThread(self._create_client())}
        self._fork_lock = threading.Lock()

    request_shift = _create_blocking_method(AsyncClient.request_shift)
    request_shifts = _create_blocking_method(AsyncClient.request_shifts)
    list_shifts = _create_blocking_method(AsyncClient.list_shifts)
    get_shift = _create_blocking_method(AsyncClient.get_shift)
    cancel_shift = _create_blocking_method(AsyncClient.cancel_shift)
    acknowledge_revocation = _create_blocking_method(AsyncClient.acknowledge_revocation)
    list_lines = _create_blocking_method(AsyncClient.list_lines)
    change_line = _create_blocking_method(AsyncClient.change_line)
    read_events = _create_blocking_method(AsyncClient.read_events)
    get_health = _create_blocking_method(AsyncClient.get_health)

    def subscribe(self, regions: Iterable[str]) -> None:
        """See `AsyncClient.subscribe`."""

        thread = self._get_thread()

        async def subscribe_regions() -> None:
            thread.client.subscribe(regions)

        thread.run_coroutine(subscribe_regions())

    def close(self) -> None:
        """Close the connections and stop the thread. Calls in progress raise CancelledError."""
        if thread := self._threads_by_process.get(os.getpid()):
            thread.stop()

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_exception: object) -> None:
        self.close()

    def _get_thread(self) -> _ClientThread:
        process_id = os.getpid()
        if process_id not in self._threads_by_process:
            with self._fork_lock:
                if process_id not in self._threads_by_process:
                    *_, parent_thread = self._threads_by_process.values()
                    client = self._create_client()
                    client.adopt_alliance(parent_thread.client.alliance)
                    client._subscribed_indexes |= parent_thread.client._subscribed_indexes
                    self._threads_by_process[process_id] = _ClientThread(client)
        return self._threads_by_process[process_id]
