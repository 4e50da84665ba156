"""Restart the replicas or gateways of the default topology under load, 30 ms between regions.

Usage: python benchmarks/rolling_restart.py replica|gateway|both [OPTIONS OF `cerise bench shifts`]

Prints the late answers by the node that was restarting when they were sent.
Exits with 1 if an answer was late, or if the load ended before the last restart.
"""

import json
import math
import subprocess
import sys
import tempfile
import time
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
ROLES_AND_LOAD_SECONDS = {
    "replica": ([Role.REPLICA], 60),
    "gateway": ([Role.GATEWAY], 90),
    "both": ([Role.REPLICA, Role.GATEWAY], 135),
}
REPORT_KEYS = (
    *("decided_per_second", "late_count", "unknown_count", "rejected_count", "count_by_reason"),
    *("accepted_p99_ms", "accepted_p999_ms", "longest_gap_ms", "violation_count", "error"),
    *("disconnect_count", "generator_lag_max_ms"),
)
DEADLINE_SECONDS = 0.2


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


def measure_restart(path: Path, roles: list[Role], load_seconds: int) -> bool:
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
            restart_nodes(cluster, roles, record_restart)
            restart_seconds = time.monotonic() - start_seconds
            phases.append((restart_seconds, "after"))
            report = json.loads(load.communicate()[0])
    if "error" not in report:
        print_late_answers(path / "history.parquet", phases)
    figures = [f"{key}={report[key]}" for key in REPORT_KEYS if key in report]
    print(f"restart_seconds={restart_seconds:.1f}", *figures)
    return load.returncode == 0 and not report["late_count"] and restart_seconds < load_seconds


if __name__ == "__main__":
    if len(sys.argv) < 2 or sys.argv[1] not in ROLES_AND_LOAD_SECONDS:
        sys.exit(__doc__)
    with tempfile.TemporaryDirectory() as directory:
        sys.exit(0 if measure_restart(Path(directory), *ROLES_AND_LOAD_SECONDS[sys.argv[1]]) else 1)
