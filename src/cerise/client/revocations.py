"""Tells a site of the end of its shifts, and acknowledges once it knows."""

import asyncio
import contextlib
import inspect
import itertools
import logging
import time
from collections import Counter, OrderedDict
from collections.abc import Awaitable, Callable, Collection, Coroutine, Iterator, Sequence
from contextvars import ContextVar
from typing import Any

from msgspec.structs import replace

from cerise.client.callbacks import start_callback
from cerise.client.request_log import Claim, RequestLog
from cerise.concurrency import ChangeSignal, cancel_tasks
from cerise.errors import AuthorizationError
from cerise.protocol.shifts import Shift, has_daemon_mark

RevocationCallback = Callable[[Shift], Awaitable[None] | None]
RevocationFilter = Callable[[Shift], Awaitable[bool] | bool]
# The source region and the ID.
ShiftKey = tuple[str | None, str]

_RETRY_SECONDS = 1.0
_DELIVERY_POLL_SECONDS = 0.001
_WAIT_WARNING_SECONDS = 30.0
_BATCH_SIZE = 500
# With more, a burst of revocations keeps the event loop from reading its connections in time.
_MAX_CALLBACK_COUNT = 128
_MAX_KNOWN_COUNT = 16_384
_ENDED_STATUSES = frozenset(("cancelling", "cancelled", "revoked"))
_logger = logging.getLogger("cerise.client")


class ResultDelivery:
    """Whether a blocking call returned its result, or None while it is in progress.

    The calling thread only assigns it: a signal handler could raise in a notification.
    """

    is_returned: bool | None = None


# Set in the task of a blocking call.
current_delivery: ContextVar[ResultDelivery | None] = ContextVar("current_delivery", default=None)


def _lacks_grant(ending: Shift) -> bool:
    """The acceptance of a replacement does not name the replaced shift's grant."""
    return ending.reason == "replaced" and ending.power_kw is None


class EndingTracker:
    """Makes a shift's ending win over an older answer that reaches its caller later.

    The capacity may be free by then, so `accepted` would start a load that has none.
    """

    def __init__(self) -> None:
        self._numbers = itertools.count()
        self._call_numbers: OrderedDict[int, None] = OrderedDict()
        # Each is kept until the calls that were in progress at its arrival have ended.
        self._endings: OrderedDict[ShiftKey, tuple[int, Shift]] = OrderedDict()

    def start_call(self) -> int:
        """Return the number to pass to `finish_call`."""
        number = next(self._numbers)
        self._call_numbers[number] = None
        return number

    def finish_call(self, number: int, shifts: list[Shift], keeps_responses: bool = False) -> None:
        """Record the ended `shifts`, and replace the outdated ones unless `keeps_responses`."""
        del self._call_numbers[number]
        for index, shift in enumerate(shifts):
            if shift.status in _ENDED_STATUSES:
                self.record_ending(shift)
            elif self._endings and not keeps_responses and shift.status in ("accepted", "unknown"):
                _, ending = self._endings.get((shift.source, shift.id), (0, shift))
                if not _lacks_grant(ending):
                    shifts[index] = ending
                elif shift.status == "accepted":
                    shifts[index] = replace(shift, status=ending.status, reason=ending.reason)
        oldest_number = next(iter(self._call_numbers), float("inf"))
        while self._endings and next(iter(self._endings.values()))[0] < oldest_number:
            self._endings.popitem(last=False)

    def record_ending(self, shift: Shift) -> None:
        if self._call_numbers:
            key = shift.source, shift.id
            number, ending = self._endings.setdefault(key, (next(self._numbers), shift))
            if _lacks_grant(ending):
                self._endings[key] = number, shift


class RevocationHandler:
    """Acknowledges a revocation after the callback, and a replacement after its answer.

    `acknowledge(keys)` sends the acknowledgements and returns their answers. A shift with the site
    daemon's mark is acknowledged only if `is_site_daemon`, since no other program stops its load.
    Any other shift is left to the program that `requests` names, once it is set.
    """

    def __init__(
        self,
        callback: RevocationCallback | None,
        acknowledge: Callable[[Sequence[ShiftKey]], Awaitable[list[Shift]]],
        revocation_filter: RevocationFilter = lambda _: True,
        on_token_refused: Callable[[], object] = lambda: None,
        is_site_daemon: bool = False,
        acknowledges_foreign_shifts: bool = False,
    ) -> None:
        self.callback = callback
        self._acknowledges_foreign_shifts = acknowledges_foreign_shifts or is_site_daemon
        # The log of requests, and the site's key in it.
        self.requests: tuple[RequestLog, int] | None = None
        # The shifts whose load another open client must stop, or whose entry is unreadable: since
        # when, and if this one has replaced them.
        self._awaited: dict[ShiftKey, tuple[float, bool]] = {}
        self._is_site_daemon = is_site_daemon
        # While it returns False, a shift's acknowledgement waits after its callback.
        # The second argument is whether this process has replaced the shift.
        self.can_acknowledge: Callable[[ShiftKey, bool], bool] = lambda *_: True
        self._postponed_keys: set[ShiftKey] = set()
        self._loop: asyncio.AbstractEventLoop | None = None
        # Notified after acknowledgements.
        self._signal = ChangeSignal()
        self._revocation_filter = revocation_filter
        self._on_token_refused = on_token_refused
        self.endings = EndingTracker()
        self._acknowledge = acknowledge
        self._tasks: dict[object, asyncio.Task[None]] = {}
        # The latest shifts whose end the site knows. Both connections push each revocation.
        self._known_keys: OrderedDict[ShiftKey, None] = OrderedDict()
        self._queued: OrderedDict[ShiftKey, Shift] = OrderedDict()
        self._callback_keys: set[ShiftKey] = set()
        self._workers: set[asyncio.Task[Any]] = set()
        self._unacknowledged_by_source: dict[str | None, dict[ShiftKey, None]] = {}
        # The shifts that calls in progress would replace, and their withheld revocations.
        self._replacement_counts: Counter[ShiftKey] = Counter()
        self._withheld: dict[ShiftKey, Shift] = {}
        # For each replaced and unacknowledged shift, its successor.
        self._successors: dict[ShiftKey, ShiftKey] = {}
        # The replaced shift and its successor, for blocking calls that have not returned them yet.
        self._undelivered: dict[tuple[ShiftKey, ShiftKey, ResultDelivery], None] = {}

    def handle_revocation(self, shift: Shift) -> None:
        """Process a pushed revocation, which may be a repetition."""
        key = (shift.source, shift.id)
        self.endings.record_ending(shift)
        if (
            key in self._known_keys
            or key in self._awaited
            or key in self._unacknowledged_by_source.get(key[0], ())
        ):
            self._queue_acknowledgement(key)
        elif shift.reason == "replaced" and key in self._replacement_counts:
            self._withheld[key] = shift
        elif (
            (callback := self.callback) is not None
            and key not in self._callback_keys
            and key not in self._postponed_keys
            and (key not in self._tasks or self._tasks[key].done())
        ):
            if inspect.isawaitable(result := self._revocation_filter(shift)):
                self.start_task(key, lambda: self._await_filter(result, callback, shift))
            else:
                self._apply_filter_result(result, callback, shift)

    @contextlib.contextmanager
    def expect_replacements(self, keys: Collection[ShiftKey]) -> Iterator[None]:
        """Keep the replacement of these shifts from the callback while a caller awaits it."""
        self._replacement_counts.update(keys)
        try:
            yield
        finally:
            for key in keys:
                self._release_revocation(key)

    def confirm_replacement(self, key: ShiftKey, successor: Shift) -> None:
        """Acknowledge the shift `key` in the background, once the caller has `successor`."""
        self.endings.record_ending(Shift(key[1], "revoked", "replaced", source=key[0]))
        successor_key = successor.source, successor.id
        if (delivery := current_delivery.get()) is None:
            self._acknowledge_replacement(key, successor_key)
        elif (key, successor_key, delivery) not in self._undelivered:
            self._undelivered[key, successor_key, delivery] = None
            self._replacement_counts[key] += 1
            self.start_task(ResultDelivery, self._poll_deliveries)

    async def wait_for_replacements(
        self,
        timeout_seconds: float,
        successor_keys: Collection[ShiftKey] | None = None,
        *,
        includes_postponed: bool = False,
    ) -> None:
        """Wait until the shifts that `successor_keys` replaced are acknowledged.

        By default, wait for every replaced shift that does not depend on another process.
        With `includes_postponed`, wait for every replaced shift.
        """
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(timeout_seconds):
                await self._wait_for_deliveries(successor_keys)
                keys = [
                    key
                    for key, successor_key in self._successors.items()
                    if includes_postponed
                    or successor_key in (successor_keys or ())
                    or (successor_keys is None and key not in self._postponed_keys)
                ]
                for key in keys:
                    # An earlier event loop may have ended before it was sent.
                    self._acknowledge_or_postpone(key)
                await self._signal.wait_until(lambda: self._successors.keys().isdisjoint(keys))

    def start_task(self, key: object, run: Callable[[], Coroutine[Any, Any, None]]) -> None:
        """Run a background task until `close`, unless one with the same `key` is running."""
        self._follow_event_loop()
        if key not in self._tasks or self._tasks[key].done():
            self._tasks[key] = asyncio.create_task(self._run_task(key, run))

    async def close(self, timeout_seconds: float) -> None:
        """Acknowledge the replaced shifts, and cancel everything else."""
        self.callback = None
        self._follow_event_loop()
        await self.wait_for_replacements(timeout_seconds, includes_postponed=True)
        awaited_keys = [key for key, (_, has_replaced) in self._awaited.items() if has_replaced]
        for _, shift_id in dict.fromkeys([*self._successors, *awaited_keys]):
            _logger.warning("the replaced shift %s may still hold capacity; cancel it", shift_id)
        await cancel_tasks([*self._tasks.values(), *self._workers])
        self.callback = None

    def _follow_event_loop(self) -> None:
        """Forget the tasks of a closed loop, which never end. The gateways repeat their shifts."""
        if (loop := asyncio.get_running_loop()) is not self._loop:
            if self._loop is not None and self._loop.is_closed():
                self._tasks, self._workers, self._callback_keys = {}, set(), set()
            self._loop, self._signal = loop, ChangeSignal()

    def _release_revocation(self, key: ShiftKey) -> None:
        self._replacement_counts[key] -= 1
        if not self._replacement_counts[key]:
            del self._replacement_counts[key]
            if shift := self._withheld.pop(key, None):
                self.handle_revocation(shift)

    def _acknowledge_replacement(self, key: ShiftKey, successor_key: ShiftKey) -> None:
        self._successors.setdefault(key, successor_key)
        self._acknowledge_or_postpone(key)

    async def _poll_deliveries(self) -> None:
        while self._undelivered:
            await asyncio.sleep(_DELIVERY_POLL_SECONDS)
            self._process_deliveries()

    async def _wait_for_deliveries(self, successor_keys: Collection[ShiftKey] | None) -> None:
        for _, successor_key, delivery in list(self._undelivered):
            if successor_keys is None or successor_key in successor_keys:
                while delivery.is_returned is None:
                    await asyncio.sleep(_DELIVERY_POLL_SECONDS)
        self._process_deliveries()

    def _process_deliveries(self) -> None:
        """Acknowledge what ended calls replaced, or leave it to the callback if they raised."""
        for entry in [each for each in self._undelivered if each[2].is_returned is not None]:
            key, successor_key, delivery = entry
            del self._undelivered[entry]
            if delivery.is_returned:
                self._acknowledge_replacement(key, successor_key)
            self._release_revocation(key)

    async def _run_task(self, key: object, run: Callable[[], Coroutine[Any, Any, None]]) -> None:
        tasks = self._tasks
        try:
            await run()
        except AuthorizationError as error:
            _logger.error("no revocation can be received while the token is refused: %s", error)
            start_callback("on_token_refused", self._on_token_refused)
        finally:
            del tasks[key]

    async def _await_filter(
        self, result: Awaitable[bool], callback: RevocationCallback, shift: Shift
    ) -> None:
        while True:
            try:
                # In this task, a failing TaskGroup would look like a cancellation by `close`.
                self._apply_filter_result(await asyncio.ensure_future(result), callback, shift)
                return
            except (Exception, asyncio.CancelledError):
                if (task := asyncio.current_task()) and task.cancelling():
                    raise
                _logger.exception("revocation_filter failed for shift %s; retrying", shift.id)
                result = self._repeat_filter(shift)

    def _apply_filter_result(
        self, result: bool, callback: RevocationCallback, shift: Shift
    ) -> None:
        if result:
            self._queue_callback(callback, shift)
        elif self.requests is not None and not self._is_site_daemon:
            log, site_key = self.requests
            log.resolve_claim(site_key, shift.id, has_stopped=False, source=shift.source)

    async def _repeat_filter(self, shift: Shift) -> bool:
        await asyncio.sleep(_RETRY_SECONDS)
        result = self._revocation_filter(shift)
        return await result if inspect.isawaitable(result) else result

    def _queue_callback(self, callback: RevocationCallback, shift: Shift) -> None:
        self._follow_event_loop()
        self._queued[shift.source, shift.id] = shift
        if len(self._workers) < _MAX_CALLBACK_COUNT:
            worker = asyncio.create_task(self._run_callbacks(callback))
            self._workers.add(worker)
            worker.add_done_callback(self._workers.discard)

    async def _run_callbacks(self, callback: RevocationCallback) -> None:
        callback_keys = self._callback_keys
        while self._queued:
            key, shift = self._queued.popitem(last=False)
            callback_keys.add(key)
            try:
                await self._notify_site(callback, shift)
            finally:
                callback_keys.remove(key)
            await asyncio.sleep(0)
        # The done callback runs later, and a revocation that arrives before it needs a worker.
        self._workers -= {asyncio.current_task()}

    async def _notify_site(self, callback: RevocationCallback, shift: Shift) -> None:
        key = shift.source, shift.id
        try:
            result = callback(shift)
            if inspect.isawaitable(result):
                # In this task, a failing TaskGroup would look like the worker's cancellation.
                await asyncio.ensure_future(result)
        except (Exception, asyncio.CancelledError):
            if (worker := asyncio.current_task()) and worker.cancelling():
                raise
            _logger.exception("on_revocation failed for shift %s; calling it again", shift.id)
            # The delay occupies no worker, so failing callbacks cannot block the others.
            self.start_task(key, lambda: self._repeat_callback(callback, shift))
        else:
            self._acknowledge_or_postpone(key)

    def _acknowledge_or_postpone(self, key: ShiftKey) -> None:
        if self.can_acknowledge(key, key in self._successors):
            self._postponed_keys.discard(key)
            self._queue_acknowledgement(key)
        else:
            self._postponed_keys.add(key)
            self.start_task(self._acknowledge_postponed, self._acknowledge_postponed)

    async def _acknowledge_postponed(self) -> None:
        while self._postponed_keys:
            await asyncio.sleep(_RETRY_SECONDS)
            for key in list(self._postponed_keys):
                self._acknowledge_or_postpone(key)

    async def _repeat_callback(self, callback: RevocationCallback, shift: Shift) -> None:
        await asyncio.sleep(_RETRY_SECONDS)
        self._queue_callback(callback, shift)

    def _queue_acknowledgement(self, key: ShiftKey) -> None:
        is_repetition = key in self._known_keys
        self._known_keys[key] = None
        if len(self._known_keys) > _MAX_KNOWN_COUNT:
            self._known_keys.popitem(last=False)
        self._acknowledge_unless_left(key, is_repetition)

    def _acknowledge_unless_left(self, key: ShiftKey, is_repetition: bool) -> None:
        if self._is_left_to_other_client(key, is_repetition):
            self._successors.pop(key, None)
            self._signal.notify_waiters()
            return
        keys = self._unacknowledged_by_source.setdefault(key[0], {})
        keys[key] = None
        self.start_task(key[0], lambda: self._send_acknowledgements(keys))

    def _is_left_to_other_client(self, key: ShiftKey, is_repetition: bool) -> bool:
        """This client's callback says nothing of a load that another one may still run."""
        has_replaced = key in self._successors
        if has_daemon_mark(key[1]):
            if has_replaced and not self._is_site_daemon:
                _logger.warning(
                    "the replaced shift %s holds capacity until the site daemon acknowledges it; "
                    "if the daemon and its load have stopped, cancel that shift",
                    key[1],
                )
            return not self._is_site_daemon
        if self.requests is None or key in self._unacknowledged_by_source.get(key[0], ()):
            return False
        log, site_key = self.requests
        start_seconds, had_replaced = self._awaited.get(key, (time.monotonic(), False))
        has_replaced |= had_replaced
        claim = log.resolve_claim(
            site_key, key[1], has_stopped=True, source=key[0], has_replaced=has_replaced
        )
        if claim is Claim.UNREADABLE and key not in self._awaited:
            _logger.warning("cannot read %s for the shift %s; retrying", log.directory, key[1])
        if claim in (Claim.OPEN_CLIENT, Claim.UNREADABLE):
            self._awaited[key] = start_seconds, has_replaced
            self.start_task(log, self._poll_awaited_shifts)
            return True
        was_awaited = self._awaited.pop(key, None) is not None
        if claim is Claim.OWN or has_replaced or self._acknowledges_foreign_shifts:
            return False
        if was_awaited or not is_repetition:
            _logger.warning(
                "the revoked shift %s is left to the program that requested it, since %s has no "
                "record that this one did; if this program's command line or working directory "
                "changes between runs, pass a program_name; if on_revocation stops every load of "
                "the site, pass acknowledges_foreign_shifts=True",
                key[1],
                log.directory,
            )
        return True

    async def _poll_awaited_shifts(self) -> None:
        """Follow each shift until its client has stopped the load, disclaimed it or ended."""
        warning_seconds = busy_seconds = 0.0
        while self._awaited:
            # Many shifts take at most a quarter of the event loop's time.
            await asyncio.sleep(_RETRY_SECONDS + min(3 * busy_seconds, _WAIT_WARNING_SECONDS))
            now_seconds = time.monotonic()
            for key in list(self._awaited):
                if key in self._awaited:
                    self._acknowledge_unless_left(key, is_repetition=True)
                await asyncio.sleep(0)
            busy_seconds = time.monotonic() - now_seconds
            for (_, shift_id), (start_seconds, _) in itertools.islice(self._awaited.items(), 1):
                if now_seconds - max(start_seconds, warning_seconds) >= _WAIT_WARNING_SECONDS:
                    warning_seconds = now_seconds
                    _logger.warning(
                        "%d revoked shifts, such as %s, hold capacity until on_revocation returns "
                        "in another open client on this machine, that client or the requesting "
                        "process ends, or the request log is readable again; processes that stop "
                        "each other's loads need the same program_name",
                        len(self._awaited),
                        shift_id,
                    )

    async def _send_acknowledgements(self, keys: dict[ShiftKey, None]) -> None:
        while batch := list(itertools.islice(keys, _BATCH_SIZE)):
            for key, response in zip(batch, await self._acknowledge(batch), strict=True):
                if response.reason == "unauthorized":
                    raise AuthorizationError(response.detail)
                if response.status not in ("unknown", "rejected") or response.reason == "not_found":
                    del keys[key]
                    self._successors.pop(key, None)
            self._signal.notify_waiters()
            if not keys.keys().isdisjoint(batch):
                await asyncio.sleep(_RETRY_SECONDS)
