"""A running cluster with stored shifts, and the calls that its operations share."""

import os
import threading
import time
from collections.abc import Iterable, Iterator, Sequence
from contextlib import contextmanager, suppress
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any

from benchmarks.stored_shifts.generation import NORTH, SOUTH
from cerise.bench.load.record import Observations
from cerise.bench.shifts.eviction import evict_files
from cerise.cluster.local import LocalCluster
from cerise.config.alliance import Role
from cerise.protocol.records import Records
from tests.support.clusters import run_cerise_json, wait_until

TIMEOUT_SECONDS = 300
_MEMORY_SAMPLE_SECONDS = 0.1


class WrongAnswerError(Exception):
    pass


def check_equal(name: str, actual: object, expected: object) -> None:
    if actual != expected:
        raise WrongAnswerError(f"{name} is {actual}; expected {expected}")


@dataclass
class Run:
    cluster: LocalCluster
    observations: Observations
    # Stored shifts that no operation has used yet.
    sample: Records
    # The duration of the operations that have no end of their own.
    seconds: float
    server_cores: Sequence[int]
    # The topology file, as the operations have changed it.
    topology_text: str
    # What the current operation reports. `seconds` replaces its duration.
    figures: dict[str, Any] = field(default_factory=dict)

    @contextmanager
    def time_step(self, name: str = "seconds") -> Iterator[None]:
        start_time = time.monotonic()
        yield
        self.figures[name] = round(time.monotonic() - start_time, 2)

    def run_command(self, text: str, *arguments: object, exit_code: int = 0) -> Any:
        """Run `cerise` with the words of `text` on the cluster, and return its JSON document."""
        words = (*text.split(), *arguments, "--cluster", self.cluster.path)
        return run_cerise_json(*words, exit_code=exit_code)

    def take_requests(self, rate: float) -> Records:
        count = int(rate * self.seconds)
        requests, self.sample = self.sample[:count], self.sample[count:]
        return requests

    def list_replicas(self, region: int = NORTH) -> list[str]:
        return [node.name for node in self.cluster.alliance.list_nodes(Role.REPLICA, region)]

    def find_leader(self) -> str:
        return self.cluster.wait_for_leader(NORTH, timeout_seconds=TIMEOUT_SECONDS)

    def find_follower(self) -> str:
        leader = self.find_leader()
        return next(name for name in self.list_replicas() if name != leader)

    def count_open_shifts(self) -> int:
        return wait_until(lambda: self.cluster.get_node_status(self.find_leader()))["open_count"]

    def sum_terms(self) -> int:
        terms: dict[str, int] = {}
        for status in self.cluster.get_status([Role.REPLICA]):
            terms[status.region] = max(terms.get(status.region, 0), status.details.get("term", 0))
        return sum(terms.values())

    def start_nodes(self, *names: str) -> None:
        """Return once the nodes are ready, and have all data."""
        with use_cores(self.server_cores):
            for name in names:
                self.cluster.start_node(name, wait=False)
        self.cluster.wait_until_ready(names, TIMEOUT_SECONDS)

    def list_files(self, name: str) -> list[Path]:
        return list((self.cluster.get_node_directory(name).raft_directory / "files").iterdir())

    def measure_store_mb(self, name: str, excluded_paths: Iterable[Path] = ()) -> int:
        byte_count = 0
        for path in set(self.list_files(name)).difference(excluded_paths):
            with suppress(FileNotFoundError):
                byte_count += path.stat().st_size
        return byte_count // 10**6

    def evict_stores(self) -> None:
        for name in self.list_replicas(NORTH) + self.list_replicas(SOUTH):
            evict_files(self.list_files(name))

    @contextmanager
    def monitor_memory(self) -> Iterator[None]:
        """Report the largest resident memory of any node during the block as `node_mb`."""

        def sample_memory() -> None:
            while not stop_event.wait(_MEMORY_SAMPLE_SECONDS):
                for name in names:
                    with suppress(OSError):
                        statm = Path(f"/proc/{self.cluster.get_pid(name)}/statm").read_text()
                        page_counts.append(int(statm.split()[1]))

        names = [node.name for node in self.cluster.alliance.nodes]
        stop_event, page_counts = threading.Event(), [0]
        (thread := threading.Thread(target=sample_memory)).start()
        try:
            yield
        finally:
            stop_event.set()
            thread.join()
            self.figures["node_mb"] = max(page_counts) * os.sysconf("SC_PAGE_SIZE") // 10**6


@contextmanager
def use_cores(cores: Sequence[int]) -> Iterator[None]:
    """Have the processes that this thread starts in the block run on `cores`."""
    previous_cores = os.sched_getaffinity(0)
    os.sched_setaffinity(0, cores)
    try:
        yield
    finally:
        os.sched_setaffinity(0, previous_cores)
