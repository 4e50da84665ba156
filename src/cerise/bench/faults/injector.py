"""Runs overlapping faults, and restarts nodes that exit, as a service manager would."""

import random
import threading
import time
from collections.abc import Callable
from concurrent.futures import Future, ThreadPoolExecutor

from cerise.bench.faults.actions import FaultActions
from cerise.bench.faults.catalog import (
    DISK_LOSS_KINDS,
    EXCLUSIVE_KINDS,
    FaultCatalog,
    PlannedFault,
    iterate_kinds,
)
from cerise.bench.faults.session import RECOVERY_TIMEOUT_SECONDS
from cerise.bench.load.record import Fault, Observations
from cerise.cluster.local import LocalCluster

_MAX_OVERLAP_COUNT = 3
_POLL_SECONDS = 0.1
# Beyond the 30 s after which a silent member is fenced, and the 60 s after which an ID expires.
_LONG_OUTAGE_SECONDS = (35, 70)


class FaultInjector:
    """Appends to `observations.faults` and `observations.recovery_failures`."""

    def __init__(
        self, cluster: LocalCluster, actions: FaultActions, observations: Observations
    ) -> None:
        self._cluster = cluster
        self._actions = actions
        self._catalog = FaultCatalog(cluster, actions)
        self._observations = observations
        self._names = {node.name for node in cluster.alliance.nodes}
        self._running: dict[Future[None], PlannedFault] = {}
        self._is_interrupted = threading.Event()

    def inject_faults(
        self, kinds: tuple[str, ...], fault_count: int, gap_seconds: float, seed: int
    ) -> None:
        """Start a fault every `gap_seconds` on average, and return once every node is ready."""
        self._is_interrupted.clear()
        with ThreadPoolExecutor(_MAX_OVERLAP_COUNT) as executor:
            try:
                kind_sequence = iterate_kinds(kinds, random.Random(seed))
                for index, kind in zip(range(fault_count), kind_sequence, strict=False):
                    generator = random.Random(f"{seed}-{index}")
                    self._wait_for_turn(frozenset(), gap_seconds * generator.uniform(0.2, 1.8))
                    duration_seconds = generator.choice((0.1, 0.5, 1, 2, 4))
                    if kind == "long-outage":
                        duration_seconds = generator.choice(_LONG_OUTAGE_SECONDS)
                    if kind in EXCLUSIVE_KINDS:
                        self._wait_for_recovery(f"before {kind}")
                    fault = self._catalog.plan_fault(kind, generator)
                    self._wait_for_turn(fault.claims, 0)
                    future = executor.submit(self._run_fault, kind, fault, duration_seconds)
                    self._running[future] = fault
                    if kind in EXCLUSIVE_KINDS:
                        self._supervise_until(lambda: not self._running)
                self._wait_for_recovery("after the last fault")
            finally:
                self._is_interrupted.set()

    def _wait_for_recovery(self, moment: str) -> None:
        self._supervise_until(lambda: not self._running)
        deadline = time.monotonic() + RECOVERY_TIMEOUT_SECONDS
        while names := [status.name for status in self._cluster.get_status() if not status.ready]:
            if time.monotonic() > deadline:
                self._observations.recovery_failures.append(f"{names} are not ready {moment}")
                return
            self._wait_for_turn(frozenset(), _POLL_SECONDS)

    def _wait_for_turn(self, claims: frozenset[str], delay_seconds: float) -> None:
        start_time = time.monotonic() + delay_seconds
        self._supervise_until(
            lambda: (
                time.monotonic() >= start_time
                and len(self._running) < _MAX_OVERLAP_COUNT
                and not any(claims & fault.claims for fault in self._running.values())
            )
        )

    def _supervise_until(self, is_done: Callable[[], bool]) -> None:
        while True:
            for future in [future for future in self._running if future.done()]:
                future.result()
                del self._running[future]
                self._names.update(node.name for node in self._cluster.alliance.nodes)
            for name in sorted(self._names):
                if not any(name in fault.claims for fault in self._running.values()):
                    self._restart_if_exited(name)
            if is_done():
                return
            time.sleep(_POLL_SECONDS)

    def _restart_if_exited(self, name: str) -> None:
        if self._cluster.get_pid(name) is not None:
            return
        log = self._cluster.get_node_directory(name).log_path.read_text(errors="replace")
        if not self._actions.excuse_exit(name, log[-400:]):
            self._observations.recovery_failures.append(f"{name} exited: {log[-400:]}")
        self._cluster.start_node(name, wait=False)

    def _run_fault(self, kind: str, fault: PlannedFault, duration_seconds: float) -> None:
        start = time.monotonic()
        with fault.action:
            self._is_interrupted.wait(duration_seconds)
        self._observations.faults.append(
            Fault(
                kind,
                start,
                time.monotonic(),
                fault.target or " ".join(node.name for node in fault.nodes),
                tuple(sorted({node.region_index for node in fault.nodes})),
            )
        )
        # A disk counts as lost until its member has recovered. After a crash of everything, the
        # wait lets the next faults meet a cluster that works.
        if kind in (*DISK_LOSS_KINDS, "kill-all"):
            self._wait_until_ready([node.name for node in fault.nodes], kind)

    def _wait_until_ready(self, names: list[str], kind: str) -> None:
        deadline = time.monotonic() + RECOVERY_TIMEOUT_SECONDS
        while names := [n for n in names if not self._cluster.get_node_status(n).get("ready")]:
            for name in names:
                self._restart_if_exited(name)
            if time.monotonic() > deadline:
                self._observations.recovery_failures.append(f"{names} are not ready after {kind}")
                return
            if self._is_interrupted.wait(_POLL_SECONDS):
                return
