"""Restart every replica and gateway of the default topology under load, 30 ms between regions.

Usage: python benchmarks/rolling_restart.py [OPTIONS OF `cerise bench shifts`]

Exits with 1 if an answer was late, or if the load ended before the last restart.
"""

import json
import subprocess
import sys
import tempfile
import time
from pathlib import Path

from cerise.bench.network import WideAreaNetwork
from cerise.cluster.local import LocalCluster
from cerise.cluster.provisioning import initialize_cluster
from cerise.cluster.roles import RESERVATION_ROLES
from cerise.cluster.rolling_restart import restart_nodes
from cerise.config.topology_file import load_topology

ROUND_TRIP_MS = 30
LOAD_SECONDS = 85
REPORT_KEYS = (
    *("decided_per_second", "late_count", "unknown_count", "rejected_count", "count_by_reason"),
    *("accepted_p99_ms", "accepted_p999_ms", "longest_gap_ms", "violation_count", "error"),
)


def measure_restart(path: Path) -> bool:
    initialize_cluster(path, load_topology())
    with WideAreaNetwork(path, ROUND_TRIP_MS), LocalCluster(path) as cluster:
        cluster.start(RESERVATION_ROLES)
        options = ["--cluster", str(path), "--duration", str(LOAD_SECONDS), "--format", "json"]
        command = [sys.executable, "-m", "cerise", "bench", "shifts", *options, *sys.argv[1:]]
        with subprocess.Popen(command, stdout=subprocess.PIPE) as load:
            while not cluster.get_node_status("north-replica-0").get("accepted_count"):
                if load.poll() is not None:
                    return False
                time.sleep(0.1)
            start_seconds = time.monotonic()
            restart_nodes(cluster, RESERVATION_ROLES)
            restart_seconds = time.monotonic() - start_seconds
            report = json.loads(load.communicate()[0])
    figures = [f"{key}={report[key]}" for key in REPORT_KEYS if key in report]
    print(f"restart_seconds={restart_seconds:.1f}", *figures)
    return load.returncode == 0 and not report["late_count"] and restart_seconds < LOAD_SECONDS


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as directory:
        sys.exit(0 if measure_restart(Path(directory)) else 1)
