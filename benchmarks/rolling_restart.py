"""Restart the replicas or gateways of the default topology under load, 30 ms between regions.

Usage: python benchmarks/rolling_restart.py MODE [OPTIONS OF `cerise bench shifts`]

MODE is replica, gateway, both, wiped (one follower restarts with an empty disk) or outage (every
node is killed and started again, so only the phase "after" is of interest).
Prints the late answers by the node that was restarting when they were sent.
Exits with 1 if an answer was late, or if the load ended before the last restart.
"""

import json
import math
import shutil
import subprocess
import sys
import tempfile
import time
from collections.abc import Callable
from functools import partial
from pathlib import Path

import numpy as np
import pyarrow.parquet

from cerise.bench.network import WideAreaNetwork
from cerise.cluster.local import LocalCluster
from cerise.cluster.provisioning import initialize_cluster
from cerise.cluster.roles import RESERVATION_ROLES
from cerise.cluster.rolling_restart import restart_nodes
from cerise.config.alliance import Role
from cerise.config.topology_file import load_topology

ROUND_TRIP_MS = 30
# Separates the late answers of a cold cluster from those of the first restart. Both count.
WARM_UP_SECONDS = 2
# The load that a wiped replica must fetch.
WIPE_DELAY_SECONDS = 15
REPORT_KEYS = (
    *("decided_per_second", "late_count", "unknown_count", "rejected_count", "count_by_reason"),
    *("accepted_p99_ms", "accepted_p999_ms", "longest_gap_ms", "violation_count", "error"),
    *("disconnect_count", "generator_lag_max_ms"),
)
DEADLINE_SECONDS = 0.2

ReportRestart = Callable[[str], None]
Restart = Callable[[LocalCluster, ReportRestart], None]


def restart_roles(roles: list[Role], cluster: LocalCluster, report_restart: ReportRestart) -> None:
    restart_nodes(cluster, roles, report_restart)


def wipe_follower(cluster: LocalCluster, report_restart: ReportRestart) -> None:
    time.sleep(WIPE_DELAY_SECONDS)
    leader = cluster.wait_for_leader(0)
    names = (node.name for node in cluster.alliance.list_nodes(Role.REPLICA, 0))
    name = next(name for name in names if name != leader)
    report_restart(name)
    cluster.kill_node(name)
    shutil.rmtree(cluster.get_node_directory(name).data_directory)
    cluster.start_node(name)


def restart_after_outage(cluster: LocalCluster, report_restart: ReportRestart) -> None:
    report_restart("north-replica-0")
    cluster.kill_node(*(node.name for node in cluster.list_nodes(RESERVATION_ROLES)))
    cluster.start(RESERVATION_ROLES)


RESTART_AND_LOAD_SECONDS_BY_MODE: dict[str, tuple[Restart, int]] = {
    "replica": (partial(restart_roles, [Role.REPLICA]), 60),
    "gateway": (partial(restart_roles, [Role.GATEWAY]), 90),
    "both": (partial(restart_roles, [Role.REPLICA, Role.GATEWAY]), 135),
    "wiped": (wipe_follower, 30),
    "outage": (restart_after_outage, 20),
}


def print_late_answers(history_path: Path, phases: list[tuple[float, str]]) -> None:
    """`phases` holds the start of each phase in seconds of load, and its name."""
    columns = ["send_time_s", "answer_time_s", "status"]
    table = pyarrow.parquet.read_table(
        history_path, columns=columns, filters=[("action", "!=", "lookup")]
    )
    send_seconds = table["send_time_s"].to_numpy()
    latencies = np.nan_to_num(table["answer_time_s"].to_numpy() - send_seconds, nan=math.inf)
    is_undecided = np.isin(table["status"].to_numpy(), ["unknown", "rejected"])
    is_late = (latencies > DEADLINE_SECONDS) | is_undecided
    phase_indexes = np.searchsorted([start for start, _ in phases], send_seconds, "right") - 1
    for index in np.unique(phase_indexes[is_late]):
        selected = is_late & (phase_indexes == index)
        offsets = send_seconds[selected] - phases[index][0]
        print(
            f"{phases[index][1]}: {len(offsets)} late at {offsets.min():.1f}-{offsets.max():.1f} s,"
            f" max {latencies[selected].max():.2f} s"
        )


def measure_restart(path: Path, restart: Restart, load_seconds: int) -> bool:
    initialize_cluster(path, load_topology())
    with WideAreaNetwork(path, ROUND_TRIP_MS), LocalCluster(path) as cluster:
        cluster.start(RESERVATION_ROLES)
        options = ["--cluster", str(path), "--duration", str(load_seconds), "--format", "json"]
        options += ["--history", str(path / "history.parquet")]
        command = [sys.executable, "-m", "cerise", "bench", "shifts", *options, *sys.argv[2:]]
        with subprocess.Popen(command, stdout=subprocess.PIPE) as load:
            while not cluster.get_node_status("north-replica-0").get("accepted_count"):
                if load.poll() is not None:
                    return False
                time.sleep(0.1)
            start_seconds = time.monotonic()
            phases = [(0.0, "before")]

            def record_restart(name: str) -> None:
                suffix = " (leader)" if cluster.get_node_status(name).get("leader") else ""
                phases.append((time.monotonic() - start_seconds, name + suffix))

            time.sleep(WARM_UP_SECONDS)
            restart(cluster, record_restart)
            restart_seconds = time.monotonic() - start_seconds
            phases.append((restart_seconds, "after"))
            report = json.loads(load.communicate()[0])
    if "error" not in report:
        print_late_answers(path / "history.parquet", phases)
    figures = [f"{key}={report[key]}" for key in REPORT_KEYS if key in report]
    print(f"restart_seconds={restart_seconds:.1f}", *figures)
    return load.returncode == 0 and not report["late_count"] and restart_seconds < load_seconds


if __name__ == "__main__":
    if len(sys.argv) < 2 or sys.argv[1] not in RESTART_AND_LOAD_SECONDS_BY_MODE:
        sys.exit(__doc__)
    with tempfile.TemporaryDirectory() as directory:
        is_met = measure_restart(Path(directory), *RESTART_AND_LOAD_SECONDS_BY_MODE[sys.argv[1]])
    sys.exit(0 if is_met else 1)
