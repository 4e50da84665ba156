"""The clients of one run: sites, the control room and the model observer."""

import asyncio
import math
import random
import tempfile
import threading
import time
from collections.abc import Coroutine, Iterator
from concurrent.futures import Future
from contextlib import ExitStack, contextmanager
from dataclasses import dataclass
from pathlib import Path
from typing import Any, TypeVar

import numpy as np

from cerise.bench.faults.control_room import MAX_RUN_SECONDS, ControlRoom, locate_window
from cerise.bench.faults.operator_reads import OperatorReader
from cerise.bench.load.generator import GeneratorPlan
from cerise.bench.load.line_state import offer_sinks, read_line_state
from cerise.bench.load.pool import LoadPool
from cerise.bench.load.record import ModelRecord, Observations, Record, create_marker
from cerise.bench.load.workload import Mix, Workload, compute_site_keys, split_workload
from cerise.bench.workers import WorkerProcess
from cerise.config.alliance import load_alliance
from cerise.errors import InputError, UnavailableError
from cerise.protocol.codes import SITE_INDEX_BITS

_Result = TypeVar("_Result")
RECOVERY_TIMEOUT_SECONDS = 120.0
SETTLE_TIMEOUT_SECONDS = 120.0
MAX_SITE_COUNT = 100_000
_SCAN_TIMEOUT_SECONDS = 900.0
_GENERATOR_RATE = 4500
# Above the indexes of real sites.
_FIRST_SITE_INDEX = 15_000_000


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
    is_flexible: bool = True
    # Whether a local cluster's topology gets those of interfaces.toml.
    has_interfaces: bool = False
    has_sinks: bool = False
    has_fleets: bool = False
    record_directory: Path | None = None

    @property
    def sink_name(self) -> str | None:
        return f"fault-benchmark-{self.window_index}" if self.has_sinks else None


def _plan_load(
    options: RunOptions, region_count: int, cluster_directory: Path, directory: Path
) -> list[GeneratorPlan]:
    workload = Workload(
        mix=Mix.CONTENDED,
        rate=options.rate,
        site_count=options.site_count,
        duration_seconds=MAX_RUN_SECONDS,
        batch_size=1,
        seed=options.seed,
        first_site=_FIRST_SITE_INDEX + options.window_index * MAX_SITE_COUNT,
        is_flexible=options.is_flexible,
        sink_name=options.sink_name,
        has_fleets=options.has_fleets,
    )
    count = min(math.ceil(options.rate / _GENERATOR_RATE), options.site_count // region_count)
    return [
        GeneratorPlan(str(cluster_directory), str(directory / f"load-{each.index}"), each, workload)
        for each in split_workload(workload, region_count, count)
    ]


@contextmanager
def _run_loop_thread() -> Iterator[asyncio.AbstractEventLoop]:
    """Yield a running loop. Its tasks are cancelled when the block ends, which closes clients."""
    loop, stop_event = asyncio.new_event_loop(), asyncio.Event()

    def run_loop() -> None:
        with asyncio.Runner(loop_factory=lambda: loop) as runner:
            runner.run(stop_event.wait())

    thread = threading.Thread(target=run_loop, daemon=True)
    thread.start()
    try:
        yield loop
    finally:
        loop.call_soon_threadsafe(stop_event.set)
        thread.join()


class ClientSession:
    """Starts the load on a running cluster. Its processes and thread end with `stack`."""

    def __init__(self, stack: ExitStack, cluster_directory: Path, options: RunOptions) -> None:
        directory = Path(stack.enter_context(tempfile.TemporaryDirectory(prefix="cerise-load-")))
        self._loop = stack.enter_context(_run_loop_thread())
        self._window = locate_window(options.window_index)
        alliance = load_alliance(cluster_directory)
        if options.sink_name:
            lowest_kw = min(min(line.limits_kw) for line in alliance.topology.lines)
            offer_sinks(cluster_directory, options.sink_name, lowest_kw // 2)
        lines = read_line_state(cluster_directory, self._window, options.sink_name)
        if np.any(lines.booked_kw) or np.any(lines.held_kw):
            raise InputError(
                f"--window {options.window_index} has bookings; choose another or a new cluster"
            )
        self.observations = observations = Observations(
            topology=alliance.topology,
            active_version=alliance.active_version,
            marker=create_marker(),
            sink_name=options.sink_name,
            first_interval=self._window.start,
            unix_offset_seconds=time.time() - time.monotonic(),
            initial_lines=lines,
        )
        self.control_room = ControlRoom(cluster_directory, observations)
        region_count = len(observations.topology.regions)
        plans = _plan_load(options, region_count, cluster_directory, directory)
        self.load = LoadPool(stack, plans)
        self.reader = OperatorReader(cluster_directory, observations)
        site_keys = compute_site_keys(
            np.array(plans[0].partition.sites), len(observations.topology.operators)
        )
        self._event_feed = asyncio.run_coroutine_threadsafe(
            self.reader.follow_events(int(site_keys[0]) >> SITE_INDEX_BITS), self._loop
        )
        self._observer = None
        if observations.topology.training.enabled and options.should_check_models:
            self._observer = stack.enter_context(WorkerProcess("cerise.bench.faults.models"))
            self._observer.send_message((str(cluster_directory), str(directory)))
            self._observer.receive_message(bool)
        self.load.connect_sites()
        self._limit_changes: Future[None] = asyncio.run_coroutine_threadsafe(
            self.control_room.change_lines(options.seed, options.limit_gap_seconds), self._loop
        )
        observations.start = time.monotonic() + 0.1
        self.load.start_load(observations)

    @contextmanager
    def curtail_all_lines(self, generator: random.Random) -> Iterator[None]:
        """Curtail and attest, while the sites are slow to acknowledge their revocations."""
        self.load.set_slow_stops(is_enabled=True)
        self.run_call(self.control_room.curtail_all_lines(generator))
        self.load.set_slow_stops(is_enabled=False)
        yield
        self.run_call(self.control_room.restore_all_lines())

    def finish_run(self) -> Record:
        """End the load, once every fault is repaired, and record what the cluster then holds."""
        observations, failures = self.observations, self.observations.recovery_failures
        self.load.set_phase("drain")
        observations.end = time.monotonic()
        if self._observer is not None:
            period_seconds = observations.topology.training.period_seconds
            self._observer.send_message(RECOVERY_TIMEOUT_SECONDS + 3 * period_seconds)
        self._wait_for_task(self._limit_changes, "a change of a line got no answer")
        deadline = time.monotonic() + SETTLE_TIMEOUT_SECONDS
        observations.final_lines = self.load.wait_for_settled_lines(self._window, deadline)
        if not self.load.wait_for_responses("drain", deadline):
            failures.append("some shifts got no final answer")
        self._wait_for_task(
            asyncio.run_coroutine_threadsafe(self.control_room.finish_attestations(), self._loop),
            "an attestation stayed pending after the sites had acknowledged their revocations",
        )
        record = self.load.collect_record(observations)
        record.stored = self.run_call(self.reader.read_shifts(), _SCAN_TIMEOUT_SECONDS)
        self.run_call(self.reader.record_settlement(self._window))
        self.reader.is_settled = True
        self._wait_for_task(self._event_feed, "the event feed did not catch up")
        if self._observer is not None:
            has_progress, models = self._observer.receive_message(tuple[bool, ModelRecord])
            observations.models.rounds, observations.models.uses = models.rounds, models.uses
            if not has_progress:
                failures.append("no new model reached every site")
        return record

    def _wait_for_task(self, task: Future[None], failure: str) -> None:
        try:
            task.result(RECOVERY_TIMEOUT_SECONDS)
        except TimeoutError:
            self.observations.recovery_failures.append(failure)

    def run_call(
        self, call: Coroutine[Any, Any, _Result], timeout_seconds: float = RECOVERY_TIMEOUT_SECONDS
    ) -> _Result:
        """Run a coroutine of `control_room` from any thread."""
        try:
            return asyncio.run_coroutine_threadsafe(call, self._loop).result(timeout_seconds)
        except TimeoutError:
            raise UnavailableError(
                f"a region did not answer a read within {timeout_seconds:g} s; see its logs"
            ) from None
