"""Runs the calls that read the state on the event loop, for a bounded time in each tick."""

from collections.abc import Callable, Generator, Hashable
from dataclasses import dataclass

import msgspec

from cerise.errors import InputError, UnavailableError
from cerise.reservations.queries.scheduler import (
    MAX_WAIT_SECONDS,
    NOT_LEADER_MESSAGE,
    Reply,
    Result,
)

# It yields wherever it may be suspended, and True if it cannot continue before the next tick.
LoopTask = Generator[bool, None, msgspec.Struct]

_MAX_SECONDS_PER_TICK = 0.002


@dataclass
class _Entry:
    task: LoopTask
    replies: list[Reply]
    expiry_seconds: float = 0.0


class LoopScheduler:
    """Runs one task of each tenant at a time. Equal calls that have not started share a task."""

    def __init__(
        self,
        get_seconds: Callable[[], float],
        call_at_next_tick: Callable[[Callable[[bool], None]], None],
    ) -> None:
        self._get_seconds = get_seconds
        self._call_at_next_tick = call_at_next_tick
        # By tenant in the order of service, and then by call in the order of arrival.
        self._waiting: dict[Hashable, dict[Hashable, _Entry]] = {}
        self._running: dict[Hashable, _Entry] = {}
        self._spent_seconds = 0.0
        self._is_tick_requested = False

    def add_task(self, tenant: Hashable, call: Hashable, task: LoopTask, reply: Reply) -> None:
        entry = self._waiting.setdefault(tenant, {}).setdefault(call, _Entry(task, []))
        entry.replies.append(reply)
        entry.expiry_seconds = self._get_seconds() + MAX_WAIT_SECONDS
        self._run_tasks()

    def _handle_tick(self, is_leading: bool) -> None:
        self._is_tick_requested, self._spent_seconds = False, 0.0
        if is_leading:
            self._run_tasks()
            return
        entries = [
            *self._running.values(),
            *(x for y in self._waiting.values() for x in y.values()),
        ]
        self._running, self._waiting = {}, {}
        for entry in entries:
            _send_replies(entry, UnavailableError(NOT_LEADER_MESSAGE))

    def _run_tasks(self) -> None:
        if self._waiting and not self._is_tick_requested:
            self._is_tick_requested = True
            self._call_at_next_tick(self._handle_tick)
        blocked_tenants = set()
        while self._spent_seconds < _MAX_SECONDS_PER_TICK:
            tenant = next((x for x in self._waiting if x not in blocked_tenants), None)
            if tenant is None:
                return
            start_seconds = self._get_seconds()
            if self._run_step(tenant, start_seconds):
                blocked_tenants.add(tenant)
            self._spent_seconds += self._get_seconds() - start_seconds

    def _run_step(self, tenant: Hashable, now: float) -> bool:
        """Return whether the task of `tenant` awaits the next tick."""
        entries = self._waiting[tenant] = self._waiting.pop(tenant)
        result: Result
        try:
            if tenant not in self._running:
                self._running[tenant] = entries.pop(next(iter(entries)))
                if now > self._running[tenant].expiry_seconds:
                    raise UnavailableError("other listings took too long; retry later")
            return next(self._running[tenant].task)
        except StopIteration as stop:
            result = stop.value
        except (InputError, UnavailableError) as error:
            result = error
        if not entries:
            del self._waiting[tenant]
        _send_replies(self._running.pop(tenant), result)
        return False


def _send_replies(entry: _Entry, result: Result) -> None:
    for reply in entry.replies:
        reply(result)
