"""The blocking client."""

import asyncio
import concurrent.futures
import contextlib
import contextvars
import functools
import inspect
import os
import threading
from collections.abc import Callable, Coroutine, Iterable, Sequence
from pathlib import Path
from typing import Any, Concatenate, ParamSpec, Self, TypeVar

from cerise.client.async_client import DEFAULT_TIMEOUT_SECONDS, AsyncClient
from cerise.client.forks import ForkSelector, fork_lock, get_fork_depth
from cerise.client.ownership import OwnershipFile, ShiftOwnership
from cerise.client.request_log import RequestLog
from cerise.client.revocations import ResultDelivery, ShiftKey, current_delivery
from cerise.concurrency import cancel_tasks
from cerise.config.alliance import Alliance
from cerise.protocol.codes import Kind
from cerise.protocol.shifts import RequestFields, Shift, format_shift_id

_Parameters = ParamSpec("_Parameters")
_Result = TypeVar("_Result")
_ADOPTION_POLL_SECONDS = 1.0


def _get_process_key() -> tuple[int, int]:
    """Distinguish this process from its ancestors. It may reuse the ID of one that has ended."""
    return os.getpid(), get_fork_depth()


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


class _ProcessClient(AsyncClient):
    """One process's client. It acknowledges only the shifts that the process owns.

    The callback of another process has a copy of its state, and may return while the load runs.
    """

    _ownership: ShiftOwnership | None = None

    def track_ownership(self, file: OwnershipFile) -> None:
        self._ownership = ShiftOwnership(file)
        self._revocations.can_acknowledge = self._can_acknowledge

    def inherit_state(self, parent: AsyncClient) -> None:
        self.adopt_alliance(parent.alliance)
        self._subscribed_indexes |= parent._subscribed_indexes

    async def __aenter__(self) -> Self:
        await super().__aenter__()
        self._revocations.start_task(self._adopt_regions, self._adopt_regions)
        return self

    async def subscribe_regions(self, regions: Iterable[str]) -> None:
        """Like `subscribe`, but look for a newer manifest before a name is refused."""
        for name in regions:
            self._subscribe_region(await self._resolve_region_index(name))

    async def close(self) -> None:
        await super().close()
        if self._ownership is not None:
            self._ownership.release_locks()
            self._ownership = None

    async def _adopt_regions(self) -> None:
        """Subscribe to the regions whose subscribers have all ended or closed their clients."""
        while (ownership := self._ownership) is not None:
            await asyncio.sleep(_ADOPTION_POLL_SECONDS)
            for index in ownership.list_adoptable_regions(self._principal.region_index):
                if index >= len(self.alliance.topology.regions):
                    await self.refresh_manifest()
                elif self._revocations.callback is not None:
                    # It is None during `close`, which a subscription would undo.
                    self._subscribe_region(index)

    def _can_acknowledge(self, key: ShiftKey, has_replaced: bool) -> bool:
        region_index = self._tracker.codec.get_region_index(key[0] or "")
        return self._ownership is not None and self._ownership.can_acknowledge(
            region_index, key[1], has_replaced
        )

    def _subscribe_region(self, region_index: int) -> None:
        if self._ownership is not None:
            self._ownership.record_subscription(region_index)
        super()._subscribe_region(region_index)

    async def _resolve_requests(self, requests: Sequence[tuple[int, RequestFields]]) -> list[Shift]:
        if self._ownership is not None:
            for region_index, fields in requests:
                if fields[5] == Kind.RESERVE:
                    self._ownership.record_request(region_index, format_shift_id(*fields[:2]))
                elif fields[5] == Kind.ACKNOWLEDGE_REVOCATION:
                    self._ownership.record_stop(region_index, format_shift_id(*fields[:2]))
        return await super()._resolve_requests(requests)


class _ClientThread:
    """Runs an AsyncClient's event loop."""

    def __init__(self, client: _ProcessClient) -> None:
        self.client = client
        self._selector = ForkSelector()
        self._loop = asyncio.SelectorEventLoop(self._selector)
        self._stop_event = asyncio.Event()
        # No call is submitted after the stop. It is reentrant for signal handlers.
        self._submission_lock = threading.RLock()
        self._is_stopping = False
        # It runs before any call.
        self.entry: concurrent.futures.Future[AsyncClient] = asyncio.run_coroutine_threadsafe(
            client.__aenter__(), self._loop
        )
        self._thread = threading.Thread(target=self._run_loop, name="cerise", daemon=True)
        self._thread.start()

    def run_coroutine(self, coroutine: Coroutine[Any, Any, _Result]) -> _Result:
        delivery, future = ResultDelivery(), None
        try:
            future = self._submit_coroutine(coroutine, delivery)
            result = future.result()
        except BaseException:
            delivery.is_returned = False
            if future is not None:
                future.cancel()
            raise
        # No function call may follow, because a signal handler could raise in it.
        delivery.is_returned = True
        return result

    def stop(self) -> None:
        # The loop is already closed if another call stopped it.
        with self._submission_lock, contextlib.suppress(RuntimeError):
            self._is_stopping = True
            self._loop.call_soon_threadsafe(self._stop_event.set)
        self._thread.join()

    def _submit_coroutine(
        self, coroutine: Coroutine[Any, Any, _Result], delivery: ResultDelivery
    ) -> concurrent.futures.Future[_Result]:
        context = contextvars.copy_context()
        context.run(current_delivery.set, delivery)
        with self._submission_lock:
            if self._is_stopping:
                coroutine.close()
                raise RuntimeError("the client is closed; create another")
            return context.run(asyncio.run_coroutine_threadsafe, coroutine, self._loop)

    def _run_loop(self) -> None:
        with self._selector.exclude_forks(), contextlib.closing(self._loop):
            self._loop.run_until_complete(self._close_after_stop())

    async def _close_after_stop(self) -> None:
        await self._stop_event.wait()
        await cancel_tasks(asyncio.all_tasks() - {asyncio.current_task()})
        await self.client.close()


class Client:
    """AsyncClient on a background thread. Any number of threads may call it.

    `on_revocation` runs on a worker thread, so it may call the client. A forked process opens its
    own connections. It does so at its first call, and only then receives revocations.
    """

    def __init__(
        self,
        alliance: Alliance | Path,
        token: str,
        *,
        on_revocation: Callable[[Shift], None] | None = None,
        timeout_seconds: float = DEFAULT_TIMEOUT_SECONDS,
        acknowledges_foreign_shifts: bool = False,
        program_name: str | None = None,
    ) -> None:
        self._arguments = alliance, token
        self._options: dict[str, Any] = {
            "on_revocation": on_revocation and functools.partial(_run_callback, on_revocation),
            "timeout_seconds": timeout_seconds,
            "acknowledges_foreign_shifts": acknowledges_foreign_shifts,
            "program_name": program_name,
        }
        self._request_log: RequestLog | None = None
        # A forked child keeps its parent's entry, whose finalizers would disturb shared sockets.
        self._threads_by_process: dict[tuple[int, int], _ClientThread] = {}
        self._ownership_file = None if on_revocation is None else OwnershipFile()
        self._start_thread().entry.result()

    request_shift = _create_blocking_method(AsyncClient.request_shift)
    request_shifts = _create_blocking_method(AsyncClient.request_shifts)
    list_shifts = _create_blocking_method(AsyncClient.list_shifts)
    get_shift = _create_blocking_method(AsyncClient.get_shift)
    cancel_shift = _create_blocking_method(AsyncClient.cancel_shift)
    acknowledge_revocation = _create_blocking_method(AsyncClient.acknowledge_revocation)
    list_lines = _create_blocking_method(AsyncClient.list_lines)
    change_line = _create_blocking_method(AsyncClient.change_line)
    load_limits = _create_blocking_method(AsyncClient.load_limits)
    read_schedule = _create_blocking_method(AsyncClient.read_schedule)
    read_capacity = _create_blocking_method(AsyncClient.read_capacity)
    list_sinks = _create_blocking_method(AsyncClient.list_sinks)
    change_sink = _create_blocking_method(AsyncClient.change_sink)
    settle_sinks = _create_blocking_method(AsyncClient.settle_sinks)
    read_events = _create_blocking_method(AsyncClient.read_events)
    get_health = _create_blocking_method(AsyncClient.get_health)

    def subscribe(self, regions: Iterable[str]) -> None:
        """See `AsyncClient.subscribe`."""
        thread = self._get_thread()
        thread.run_coroutine(thread.client.subscribe_regions(regions))

    def close(self) -> None:
        """Close the connections and stop the thread. Calls in progress raise CancelledError."""
        if thread := self._threads_by_process.get(_get_process_key()):
            thread.stop()
        if self._request_log is not None:
            self._request_log.release_lock()

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_exception: object) -> None:
        self.close()

    def _get_thread(self) -> _ClientThread:
        return self._threads_by_process.get(_get_process_key()) or self._start_thread()

    def _start_thread(self) -> _ClientThread:
        with fork_lock:
            if _get_process_key() not in self._threads_by_process:
                client = _ProcessClient(*self._arguments, **self._options)
                if self._request_log is None:
                    self._request_log = RequestLog(
                        client.alliance,
                        self._ownership_file is not None,
                        self._options["acknowledges_foreign_shifts"],
                        self._options["program_name"],
                    )
                client.share_request_log(self._request_log)
                if parent_thread := next(reversed(self._threads_by_process.values()), None):
                    client.inherit_state(parent_thread.client)
                if self._ownership_file is not None:
                    if not self._ownership_file.is_open:
                        self._ownership_file = OwnershipFile()
                    client.track_ownership(self._ownership_file)
                self._threads_by_process[_get_process_key()] = _ClientThread(client)
            return self._threads_by_process[_get_process_key()]
