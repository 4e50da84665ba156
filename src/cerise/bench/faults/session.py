"""The clients of one run: sites, the control room and the model observer."""

import asyncio
import secrets
import tempfile
import threading
import time
from collections.abc import Coroutine
from concurrent.futures import Future
from contextlib import ExitStack
from dataclasses import dataclass
from pathlib import Path
from typing import Any, TypeVar

from cerise.bench.faults.control_room import ControlRoom
from cerise.bench.faults.injector import RECOVERY_TIMEOUT_SECONDS
from cerise.bench.faults.load_pool import LoadPool, issue_sites
from cerise.bench.faults.record import ModelRecord, Observations, Record
from cerise.bench.workers import WorkerProcess
from cerise.config.alliance import load_alliance
from cerise.errors import UnavailableError

_Result = TypeVar("_Result")
SETTLE_TIMEOUT_SECONDS = 120.0
_SCAN_TIMEOUT_SECONDS = 900.0


@dataclass(frozen=True, kw_only=True)
class RunOptions:
    """With `record_directory`, the record and a local cluster's directory are kept there."""

    rate: float
    site_count: int
    seed: int
    # The mean time between two changes of one direction's limit.
    limit_gap_seconds: float = 2.0
    # Runs with different indexes share no interval and no site, so they can run concurrently.
    window_index: int = 0
    should_check_models: bool = True
    record_directory: Path | None = None


class ClientSession:
    """Starts the load on a running cluster. Its processes and thread end with `stack`."""

    def __init__(self, stack: ExitStack, cluster_directory: Path, options: RunOptions) -> None:
        directory = Path(stack.enter_context(tempfile.TemporaryDirectory(prefix="cerise-load-")))
        self._loop = asyncio.new_event_loop()
        threading.Thread(target=self._loop.run_forever, daemon=True).start()
        stack.callback(self._loop.call_soon_threadsafe, self._loop.stop)
        self._control_room = ControlRoom(cluster_directory)
        self.observations = observations = Observations(
            topology=load_alliance(cluster_directory).topology,
            # The two highest bits are the UUID's variant.
            marker=0b10 << 30 | secrets.randbits(30),
            first_interval=self._run_call(self._control_room.locate_window(options.window_index)),
            unix_offset_seconds=time.time() - time.monotonic(),
        )
        observations.initial_lines = self._run_call(
            self._control_room.read_lines(observations.first_interval)
        )
        self.load = LoadPool(
            stack,
            cluster_directory,
            directory,
            observations,
            rate=options.rate,
            sites=issue_sites(cluster_directory, options.site_count, options.window_index),
            seed=options.seed,
        )
        self._observer = None
        if observations.topology.training.enabled and options.should_check_models:
            self._observer = stack.enter_context(WorkerProcess("cerise.bench.faults.models"))
            self._observer.send_message((str(cluster_directory), str(directory)))
            self._observer.receive_message(bool)
        if not self.load.wait_until_quiet("idle", RECOVERY_TIMEOUT_SECONDS):
            raise UnavailableError("some sites cannot connect; start every region's gateways")
        self._limit_changes: Future[None] = asyncio.run_coroutine_threadsafe(
            self._control_room.change_limits(observations, options.seed, options.limit_gap_seconds),
            self._loop,
        )
        self.load.set_phase("load")
        observations.start = time.monotonic()

    def finish_run(self) -> Record:
        """End the load, once every fault is repaired, and record what the cluster then holds."""
        observations, failures = self.observations, self.observations.recovery_failures
        statuses = self.load.set_phase("drain")
        observations.end = time.monotonic()
        observations.generator_lag_ms = round(1000 * max(s.max_lag_seconds for s in statuses), 1)
        if self._observer is not None:
            period_seconds = observations.topology.training.period_seconds
            self._observer.send_message(RECOVERY_TIMEOUT_SECONDS + 3 * period_seconds)
        try:
            self._limit_changes.result(RECOVERY_TIMEOUT_SECONDS)
        except TimeoutError:
            failures.append("a change of a limit got no answer")
        self._wait_until_settled()
        self.load.set_phase("exit")
        stored = self._run_call(self._control_room.read_shifts(observations), _SCAN_TIMEOUT_SECONDS)
        if self._observer is not None:
            has_progress, observations.models = self._observer.receive_message(
                tuple[bool, ModelRecord]
            )
            if not has_progress:
                failures.append("no new model reached every site")
        return Record(observations, *self.load.collect_logs(), stored, [])

    def _wait_until_settled(self) -> None:
        """Wait until every shift has a final answer and no line holds or changes anything."""
        observations = self.observations
        deadline = time.monotonic() + SETTLE_TIMEOUT_SECONDS
        while True:
            if not self.load.wait_until_quiet("drain", deadline - time.monotonic()):
                observations.recovery_failures.append("some shifts got no final answer")
            previous_lines = observations.final_lines
            observations.final_lines = lines = self._run_call(
                self._control_room.read_lines(observations.first_interval)
            )
            is_settled = lines == previous_lines and not any(any(line.held_kw) for line in lines)
            if is_settled or time.monotonic() > deadline:
                return
            time.sleep(1)

    def _run_call(
        self, call: Coroutine[Any, Any, _Result], timeout_seconds: float = RECOVERY_TIMEOUT_SECONDS
    ) -> _Result:
        try:
            return asyncio.run_coroutine_threadsafe(call, self._loop).result(timeout_seconds)
        except TimeoutError:
            raise UnavailableError(
                f"a region did not answer a read within {timeout_seconds:g} s; see its logs"
            ) from None
