"""Runs the solver off the event loop, which a fleet's sites share, and bounds each wait for it.

The solver works on a copy of the site's state, so no thread shares mutable state. HiGHS releases
the GIL. journal/site-optimizer.md gives the reasons.
"""

import asyncio
import contextlib
import threading
import time
from collections.abc import Callable, Sequence
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from typing import Any, Generic, TypeVar, cast

import msgspec
import structlog

from cerise.concurrency import ChangeSignal
from cerise.site.settings import Job
from cerise.site.state import SiteState
from cerise.site.tasks import BackgroundTasks

# An admission of this many jobs without a minimum power takes about 10 ms.
_MIN_SLOW_JOB_COUNT = 100
# Even an urgent change waits this long, so that a small site calls its equipment only once.
_MIN_WAIT_SECONDS = 0.5
# A site whose last plan took more processor time uses `_slow_executor`.
_SLOW_SOLVE_SECONDS = 0.1
# A solve starts once the event loop responds within the first time, or after the second.
_MAX_LAG_SECONDS = 0.25
_MAX_BACKLOG_SECONDS = 10.0
# Admissions and fast plans never queue behind slow plans. More threads would share a core, and
# find worse plans within their timeout.
_admission_executor = ThreadPoolExecutor(1, "admission")
_fast_executor = ThreadPoolExecutor(1, "solver")
_slow_executor = ThreadPoolExecutor(1, "slow-solver")
# A monotonic time.
_deferred_until = 0.0
_logger = structlog.get_logger(__name__)

_Result = TypeVar("_Result")


def is_slow_to_solve(jobs: Sequence[Job]) -> bool:
    return len(jobs) >= _MIN_SLOW_JOB_COUNT or any(job.min_power_kw for job in jobs)


def encode_solver_inputs(state: SiteState) -> bytes:
    """Return all fields of `state` that an admission or a plan reads."""
    limits = state.import_limits, state.export_limits
    energies = state.commitments, state.accounted_until, state.stored_kwh
    return msgspec.msgpack.encode((state.jobs, energies, limits))


@dataclass
class SolverWait:
    """A site waits for the solver until `timeout_seconds` have passed, or `is_urgent()`."""

    timeout_seconds: float = 60.0
    is_urgent: Callable[[], bool] = lambda: False

    def compute_deadline(self) -> float:
        """Return the monotonic time at which a wait from now ends."""
        return time.monotonic() + self.timeout_seconds

    async def wait_until(
        self, signal: ChangeSignal, is_finished: Callable[[], bool], deadline: float
    ) -> bool:
        """Return `is_finished()` once that is true, or the wait has ended."""
        while not await signal.wait_until(is_finished, _MIN_WAIT_SECONDS):
            if time.monotonic() >= deadline or self.is_urgent():
                return is_finished()
        return True


async def run_admission(action: Callable[[], object], wait: SolverWait, deadline: float) -> bool:
    """Run `action` in a thread, and return whether it has ended before the wait."""

    def run_action() -> None:
        # The repetition on the event loop raises the same error, unless it was the solver's.
        with contextlib.suppress(Exception):
            action()

    signal = ChangeSignal()
    future = asyncio.get_running_loop().run_in_executor(_admission_executor, run_action)
    future.add_done_callback(lambda _: signal.notify_waiters())
    try:
        return await wait.wait_until(signal, future.done, deadline)
    finally:
        future.cancel()


def defer_solves(seconds: float) -> None:
    """Start no optimization in this process for `seconds`, since more urgent work is late."""
    global _deferred_until
    _deferred_until = time.monotonic() + seconds


def _wait_for_event_loop(loop: asyncio.AbstractEventLoop) -> None:
    """Block this thread while `loop` has a backlog, which a solve on its core would prolong."""
    while (remaining_seconds := _deferred_until - time.monotonic()) > 0:
        time.sleep(remaining_seconds)
    deadline = time.monotonic() + _MAX_BACKLOG_SECONDS
    while time.monotonic() < deadline:
        event = threading.Event()
        loop.call_soon_threadsafe(event.set)
        if event.wait(_MAX_LAG_SECONDS):
            return
        while not (event.wait(_MAX_LAG_SECONDS) or loop.is_closed()):
            pass


class Optimizer(Generic[_Result]):
    """Solves one site's latest request. It takes the turn of an earlier one that still waits."""

    def __init__(self, tasks: BackgroundTasks, wait: SolverWait) -> None:
        self._tasks = tasks
        self._wait = wait
        self._signal = ChangeSignal()
        self._request: Callable[[], _Result] | None = None
        self._result: _Result | None = None
        # The processor time of the last solve.
        self._solve_seconds = 0.0

    @property
    def is_busy(self) -> bool:
        """Whether the latest request is not solved yet."""
        return self._request is not None

    @property
    def has_result(self) -> bool:
        return self._result is not None

    def take_result(self) -> _Result | None:
        """Return each result once. While `is_busy`, it is that of an earlier request."""
        result, self._result = self._result, None
        return result

    async def solve_request(self, request: Callable[[], _Result], deadline: float) -> None:
        """Wait for `request`, which continues in the background after the monotonic `deadline`."""
        if not self.is_busy:
            self._tasks.start_task(self._solve_requests())
        self._request = request
        is_too_slow = self._solve_seconds > self._wait.timeout_seconds
        await self._wait.wait_until(
            self._signal, lambda: not self.is_busy, 0 if is_too_slow else deadline
        )

    async def _solve_requests(self) -> None:
        while self.is_busy:
            is_slow = self._solve_seconds > _SLOW_SOLVE_SECONDS
            loop = asyncio.get_running_loop()
            request, result = await loop.run_in_executor(
                _slow_executor if is_slow else _fast_executor, self._solve_latest_request, loop
            )
            if isinstance(result, Exception):
                _logger.error("plan_not_optimized", reason=repr(result))
            self._result = None if isinstance(result, Exception) else result
            if request is self._request:
                self._request = None
            self._signal.notify_waiters()

    def _solve_latest_request(
        self, loop: asyncio.AbstractEventLoop
    ) -> tuple[object, _Result | Exception]:
        _wait_for_event_loop(loop)
        request, start_seconds = cast(Callable[[], _Result], self._request), time.thread_time()
        try:
            return request, request()
        except Exception as error:
            return request, error
        finally:
            self._solve_seconds = time.thread_time() - start_seconds


class SolverResults:
    """The results of admissions, which change only the jobs' `is_admitted` and `segments`."""

    def __init__(self) -> None:
        self._entries: list[tuple[object, Any, list[Any]]] = []

    def get_or_compute(
        self, state: SiteState, arguments: object, compute: Callable[[], _Result]
    ) -> _Result:
        """Return `compute()`, or repeat the effect of one with equal `arguments` and `state`."""
        key = arguments, encode_solver_inputs(state)
        for stored_key, stored_result, outputs in self._entries:
            if stored_key == key:
                for progress, output in zip(state.jobs, outputs, strict=True):
                    progress.is_admitted, progress.segments = output
                return cast(_Result, stored_result)
        result = compute()
        self._entries.append((key, result, [(x.is_admitted, x.segments) for x in state.jobs]))
        return result
