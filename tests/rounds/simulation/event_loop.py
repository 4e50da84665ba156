"""An asyncio event loop for one simulated process, and the clocks and entropy that it sees."""

import asyncio
import contextlib
import contextvars
import itertools
import os
import random
import sys
import time
from collections import deque
from collections.abc import Callable, Coroutine, Iterator
from pathlib import Path
from types import SimpleNamespace
from typing import Any, Protocol
from unittest import mock

from cryptography.hazmat.primitives.asymmetric.x25519 import X25519PrivateKey

from cerise.files import write_file_atomically
from tests.simulation.disk import SimulatedCrash
from tests.simulation.events import EventQueue, InvariantError

_STEP_SECONDS = 0.00002
_STALL_POLL_SECONDS = 0.2
_MAX_CALLBACKS_PER_STEP = 100_000
# Each quorum that a holder tries advances the clock of the search by this much.
_QUORUM_SECONDS = 0.25


class Machine(Protocol):
    """Hosts a process. It defers `call_later` during a pause, and drops it after a crash."""

    name: str
    simulation: EventQueue

    def call_later(
        self, delay_seconds: float, callback: Callable[..., None], *arguments: object
    ) -> None: ...

    def get_wall_time_ms(self) -> int: ...

    def crash(self, is_power_loss: bool = False) -> None: ...


class SimulatedLoop(asyncio.AbstractEventLoop):
    """Runs callbacks as events of the simulation. An executor's job is one later event."""

    def __init__(self, machine: Machine) -> None:
        self.machine = machine
        # Called in place of each fsync of this process.
        self.handle_sync: Callable[[], None] = lambda: None
        # A stalled disk blocks every worker thread, so no job runs while this returns True.
        self.is_disk_stalled: Callable[[], bool] = lambda: False
        self._simulation = machine.simulation
        self._ready: deque[asyncio.Handle] = deque()
        self._is_scheduled = self._is_stopped = False
        self._tasks: dict[asyncio.Task[Any], None] = {}
        self._failure: BaseException | None = None

    def start_process(self, main: Coroutine[Any, Any, None]) -> None:
        """Run `main`. If it raises, so does the simulation."""
        self.create_task(main).add_done_callback(self._check_exit)

    def report_failure(self, error: BaseException) -> None:
        """Raise `error` outside this process, where no handler of the product can catch it."""
        error.add_note(f"in process {self.machine.name}")
        self._failure = self._failure or error

    def stop_process(self) -> None:
        """Unwind every task. From now on, no timer fires and no job runs."""
        self._is_stopped = True
        with self.enter_loop():
            # A task can start others while it unwinds.
            while self._tasks:
                for task in list(self._tasks):
                    task.cancel()
                self._run_ready()

    def get_debug(self) -> bool:
        return False

    def is_closed(self) -> bool:
        return False

    def time(self) -> float:
        return self._simulation.now

    def create_future(self) -> asyncio.Future[Any]:
        return asyncio.Future(loop=self)

    def create_task(self, coro: Any, **options: Any) -> asyncio.Task[Any]:
        task = asyncio.Task(coro, loop=self, **options)
        self._tasks[task] = None
        task.add_done_callback(self._tasks.pop)
        return task

    def call_soon(
        self, callback: Any, *arguments: Any, context: contextvars.Context | None = None
    ) -> asyncio.Handle:
        handle = asyncio.Handle(callback, arguments, self, context)
        self._ready.append(handle)
        if not self._is_scheduled and not self._is_stopped:
            self._is_scheduled = True
            self.machine.call_later(_STEP_SECONDS, self._run_step)
        return handle

    def call_later(self, delay: float, callback: Any, *arguments: Any, **options: Any) -> Any:
        return self.call_at(self.time() + delay, callback, *arguments, **options)

    def call_at(
        self, when: float, callback: Any, *arguments: Any, context: Any = None
    ) -> asyncio.TimerHandle:
        handle = asyncio.TimerHandle(when, callback, arguments, self, context)
        if not self._is_stopped:
            self.machine.call_later(when - self.time() + _STEP_SECONDS, self._fire_timer, handle)
        return handle

    def run_in_executor(self, executor: Any, func: Any, *arguments: Any) -> asyncio.Future[Any]:
        future, generator = self.create_future(), self._simulation.random
        limit_seconds = 1.0 if generator.random() < 0.002 else 0.02
        self.call_later(limit_seconds * generator.random(), self._run_job, future, func, arguments)
        return future

    def call_exception_handler(self, context: dict[str, Any]) -> None:
        # Reports of unretrieved results depend on the garbage collector, so they are left out.
        if "handle" in context:
            self.report_failure(context["exception"])

    def _timer_handle_cancelled(self, _handle: asyncio.TimerHandle) -> None:
        """The timer stays in the simulation's queue, and `_fire_timer` skips it."""

    def _check_exit(self, task: asyncio.Task[None]) -> None:
        if not task.cancelled() and (error := task.exception()) is not None:
            self.report_failure(error)

    def _run_job(self, future: asyncio.Future[Any], function: Any, arguments: Any) -> None:
        # Like a thread, a job runs to its end although its caller was cancelled.
        if self._is_stopped:
            return
        if self.is_disk_stalled():
            self.call_later(_STALL_POLL_SECONDS, self._run_job, future, function, arguments)
            return
        try:
            result = function(*arguments)
        except Exception as error:
            if not future.done():
                future.set_exception(error)
        except SimulatedCrash:
            self.machine.crash()
        else:
            if not future.done():
                future.set_result(result)

    def _fire_timer(self, handle: asyncio.TimerHandle) -> None:
        if not handle.cancelled():
            self._ready.append(handle)
            self._run_step()

    def _run_step(self) -> None:
        self._is_scheduled = True
        with self.enter_loop():
            self._run_ready()
        self._is_scheduled = False
        if self._failure is not None:
            raise self._failure

    def _run_ready(self) -> None:
        for _ in range(_MAX_CALLBACKS_PER_STEP):
            if not self._ready:
                return
            if not (handle := self._ready.popleft()).cancelled():
                handle._run()
        raise InvariantError(f"{self.machine.name} is in a busy loop")

    @contextlib.contextmanager
    def enter_loop(self) -> Iterator[None]:
        previous = asyncio._get_running_loop()
        asyncio._set_running_loop(self)
        try:
            yield
        finally:
            asyncio._set_running_loop(previous)


@contextlib.contextmanager
def simulate_environment(simulation: EventQueue) -> Iterator[None]:
    """Make the clocks, the entropy and the file system deterministic for `cerise.rounds`."""
    entropy = random.Random(f"entropy {simulation.seed}")
    clock = SimpleNamespace(
        time=lambda: asyncio.get_running_loop().machine.get_wall_time_ms() / 1000,
        monotonic=lambda: simulation.now,
        sleep=lambda _seconds: None,
    )
    search_clock = SimpleNamespace(monotonic=itertools.count(step=_QUORUM_SECONDS).__next__)
    exchange_keys = SimpleNamespace(
        generate=lambda: X25519PrivateKey.from_private_bytes(entropy.randbytes(32))
    )

    modification_times_ns = itertools.count(step=10**9)
    list_directory = Path.iterdir

    def sync_file(descriptor: int) -> None:
        # The key store orders its files by this time, and real ones can be equal.
        os.utime(descriptor, ns=(0, next(modification_times_ns)))
        asyncio.get_running_loop().handle_sync()

    def write_file(path: Path, *parts: Any, is_durable: bool) -> None:
        # Faults are injected in fsync, and an unsynced write can also fail or be interrupted.
        write_file_atomically(path, *parts)

    with contextlib.ExitStack() as stack:
        for name in ("aggregator.chunk_store", "operator.contributor"):
            target = f"cerise.rounds.{name}.write_file_atomically"
            stack.enter_context(mock.patch(target, write_file))
        for name, module in list(sys.modules.items()):
            if name.startswith("cerise.rounds.") and getattr(module, "time", None) is time:
                stack.enter_context(mock.patch.object(module, "time", clock))
        for patch in (
            mock.patch.object(Path, "iterdir", lambda path: iter(sorted(list_directory(path)))),
            mock.patch("cerise.crypto.opening.time", search_clock),
            # Numba draws UUIDs when it compiles, so a cold cache would consume the seeded entropy.
            mock.patch("uuid.os", SimpleNamespace(urandom=os.urandom)),
            mock.patch("cerise.rounds.keys.manager.X25519PrivateKey", exchange_keys),
            mock.patch.multiple(
                os, urandom=entropy.randbytes, fsync=sync_file, fdatasync=sync_file
            ),
        ):
            stack.enter_context(patch)
        yield
