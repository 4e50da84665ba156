"""Training processes leave cores to the other work of their machine."""

import os
import subprocess
import sys
import threading
from pathlib import Path

import pytest

from cerise.cluster.local import LocalCluster
from cerise.cluster.provisioning import initialize_cluster
from cerise.config.alliance import Role
from cerise.config.topology_file import load_topology
from cerise.runtime import core_limit
from cerise.runtime.core_limit import CoreLimiter, select_training_cores
from tests.support.clusters import wait_until


@pytest.mark.parametrize(
    ("core_count", "user_core_count", "expected_count"),
    [(32, 0, 32), (32, 1, 28), (32, 32, 8), (4, 0.2, 3), (4, 4, 2), (2, 2, 2), (1, 1, 1)],
)
def test_training_gets_the_last_spare_cores_and_never_too_few(
    core_count, user_core_count, expected_count
) -> None:
    actual_cores = select_training_cores(range(core_count), user_core_count)

    assert actual_cores == set(range(core_count - expected_count, core_count))


class SimulatedMachine:
    """Has 16 cores, and replaces /proc/stat and the affinity of this process's threads."""

    def __init__(self, path: Path, monkeypatch: pytest.MonkeyPatch) -> None:
        self.path, self.seconds, self.ticks = path, 0, [[0, 0] for _ in range(16)]
        self.cores_by_thread = {os.getpid(): set(range(16))}
        monkeypatch.setattr(core_limit.os, "sched_getaffinity", lambda _pid: self.get_cores())
        monkeypatch.setattr(core_limit.os, "sched_setaffinity", self.cores_by_thread.__setitem__)
        self._write_statistics()
        self.limiter = CoreLimiter(self.seconds, path)

    def get_cores(self) -> set[int]:
        return self.cores_by_thread[os.getpid()]

    def run_second(self, user_cores=(), niced_cores=()) -> set[int]:
        for column, cores in enumerate((user_cores, niced_cores)):
            for core in cores:
                self.ticks[core][column] += os.sysconf("SC_CLK_TCK")
        self._write_statistics()
        self.seconds += 1
        self.limiter.update_affinity(self.seconds)
        return self.get_cores()

    def _write_statistics(self) -> None:
        rows = [f"cpu{core} {user} {nice} 0 0" for core, (user, nice) in enumerate(self.ticks)]
        self.path.write_text("\n".join(["cpu  0 0 0 0", *rows, "intr 1 2"]))


@pytest.fixture
def machine(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> SimulatedMachine:
    return SimulatedMachine(tmp_path / "stat", monkeypatch)


def test_all_threads_follow_the_load_that_is_not_niced(machine: SimulatedMachine) -> None:
    stop_event = threading.Event()
    thread = threading.Thread(target=stop_event.wait, daemon=True)
    thread.start()

    assert machine.run_second(user_cores=[0, 15]) == set(range(8, 16))
    assert machine.cores_by_thread[thread.native_id] == set(range(8, 16))
    assert machine.run_second(niced_cores=range(16)) == set(range(16))
    stop_event.set()


def test_cores_that_an_administrator_sets_are_never_left(machine: SimulatedMachine) -> None:
    machine.run_second(user_cores=range(16))
    machine.cores_by_thread[os.getpid()] = set(range(8))

    assert machine.run_second(user_cores=[0, 9, 10]) == set(range(4, 8))
    assert machine.run_second(user_cores=[9, 10]) == set(range(8))


def test_hidden_statistics_limit_nothing(machine: SimulatedMachine) -> None:
    machine.path.unlink()
    machine.limiter.update_affinity(1)

    assert machine.get_cores() == set(range(16))


def test_aggregator_leaves_cores_to_a_busy_process(tmp_path: Path) -> None:
    allowed_cores = os.sched_getaffinity(0)
    ticks_by_core = CoreLimiter(0)._read_user_ticks()
    if len(allowed_cores) <= 2 or os.nice(0) > 0 or not all(map(ticks_by_core.get, allowed_cores)):
        pytest.skip("needs three cores with statistics, and a process that is not niced")
    initialize_cluster(tmp_path, load_topology())
    with (
        LocalCluster(tmp_path) as cluster,
        subprocess.Popen([sys.executable, "-c", "while True: pass"]) as busy_process,
    ):
        try:
            name = cluster.list_nodes([Role.AGGREGATOR])[0].name
            cluster.start_node(name, wait=False)

            wait_until(lambda: os.sched_getaffinity(cluster.get_pid(name)) < allowed_cores, 300)
        finally:
            busy_process.kill()
