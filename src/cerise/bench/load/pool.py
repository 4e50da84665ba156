"""Starts the load generators, steers them and merges their logs."""

import threading
import time
from collections.abc import Sequence
from contextlib import ExitStack
from pathlib import Path

import numpy as np

from cerise.bench.load.generator import Command, GeneratorPlan, Phase, RunStart
from cerise.bench.load.line_state import read_line_state
from cerise.bench.load.record import (
    GeneratorStatus,
    LineState,
    Observations,
    Record,
    join_exchanges,
    read_exchanges,
)
from cerise.bench.workers import WorkerProcess
from cerise.errors import UnavailableError

_POLL_SECONDS = 0.2
_CONNECT_TIMEOUT_SECONDS = 30.0


class LoadPool:
    """The generators end with `stack`. Methods may be called from any thread."""

    def __init__(self, stack: ExitStack, plans: Sequence[GeneratorPlan]) -> None:
        self._lock = threading.RLock()
        self._phase: Phase = "connect"
        self._has_slow_stops = False
        self._plans = plans
        self._workers = []
        for plan in plans:
            Path(plan.directory).mkdir(exist_ok=True)
            module = "library_sites" if plan.partition.uses_library else "session_sites"
            self._workers.append(stack.enter_context(WorkerProcess(f"{__package__}.{module}")))
        for worker, plan in zip(self._workers, plans, strict=True):
            worker.send_message(plan)

    def list_pids(self) -> list[int]:
        return [worker.pid for worker in self._workers]

    def set_phase(self, phase: Phase, start: RunStart | None = None) -> list[GeneratorStatus]:
        with self._lock:
            self._phase = phase
            for worker in self._workers:
                worker.send_message(Command(phase, start, self._has_slow_stops))
            return [worker.receive_message(GeneratorStatus) for worker in self._workers]

    def set_slow_stops(self, *, is_enabled: bool) -> None:
        """Set whether sites are slow to acknowledge revocations, and keep the phase."""
        with self._lock:
            self._has_slow_stops = is_enabled
            self.set_phase(self._phase)

    def connect_sites(self, phase: Phase = "connect") -> None:
        """Return once every site is connected. Raise UnavailableError if that stops advancing."""
        least_count, progress_time = float("inf"), 0.0
        while unready := [each for each in self.set_phase(phase) if each.disconnected_count]:
            count = sum(status.disconnected_count for status in unready)
            if count < least_count:
                least_count, progress_time = count, time.monotonic()
            elif time.monotonic() > progress_time + _CONNECT_TIMEOUT_SECONDS:
                raise UnavailableError(
                    f"{count} sites are not connected ({unready[0].connect_error}); "
                    "check that every gateway runs"
                )
            time.sleep(_POLL_SECONDS)

    def start_load(self, observations: Observations) -> None:
        """Have the schedules begin at `observations.start`."""
        unix_ms = int(1000 * (observations.start + observations.unix_offset_seconds))
        start = RunStart(
            observations.marker, observations.first_interval, observations.start, unix_ms
        )
        self.set_phase("load", start)

    def wait_for_responses(self, phase: Phase, deadline: float) -> bool:
        """Return whether every request had a final answer by the monotonic time `deadline`."""
        while any(status.unresolved_count for status in self.set_phase(phase)):
            if time.monotonic() > deadline:
                return False
            time.sleep(_POLL_SECONDS)
        return True

    def wait_for_settled_lines(self, intervals: range | None, deadline: float) -> LineState:
        """Return the lines once no request is open, and they hold nothing and have not changed."""
        previous_state = None
        while True:
            self.wait_for_responses("drain", deadline)
            plan = self._plans[0]
            state = read_line_state(Path(plan.cluster_directory), intervals, plan.sink_name)
            is_settled = state == previous_state and not np.any(state.held_kw)
            if is_settled or time.monotonic() > deadline:
                return state
            previous_state = state
            time.sleep(2 * _POLL_SECONDS)

    def collect_record(self, observations: Observations) -> Record:
        """End the generators, and return what their sites sent and got."""
        observations.generators += self.set_phase("exit")
        parts = [read_exchanges(Path(plan.directory)) for plan in self._plans]
        return Record(observations, *join_exchanges(parts))
