"""Restart the replicas or gateways of the default topology under load, 30 ms between regions.

Usage: python benchmarks/rolling_restart.py replica|gateway|both [OPTIONS OF `cerise bench shifts`]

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
from cerise.config.alliance import Role
from cerise.config.topology_file import load_topology

ROUND_TRIP_MS = 30
ROLES_AND_LOAD_SECONDS = {
    "replica": ([Role.REPLICA], 70),
    "gateway": ([Role.GATEWAY], 60),
    "both": ([Role.REPLICA, Role.GATEWAY], 110),
}
REPORT_KEYS = (
    *("decided_per_second", "late_count", "unknown_count", "rejected_count", "count_by_reason"),
    *("accepted_p99_ms", "accepted_p999_ms", "longest_gap_ms", "violation_count", "error"),
)


def measure_restart(path: Path, roles: list[Role], load_seconds: int) -> bool:
    initialize_cluster(path, load_topology())
    with WideAreaNetwork(path, ROUND_TRIP_MS), LocalCluster(path) as cluster:
        cluster.start(RESERVATION_ROLES)
        options = ["--cluster", str(path), "--duration", str(load_seconds), "--format", "json"]
        command = [sys.executable, "-m", "cerise", "bench", "shifts", *options, *sys.argv[2:]]
        with subprocess.Popen(command, stdout=subprocess.PIPE) as load:
            while not cluster.get_node_status("north-replica-0").get("accepted_count"):
                if load.poll() is not None:
                    return False
                time.sleep(0.1)
            start_seconds = time.monotonic()
            restart_nodes(cluster, roles)
            restart_seconds = time.monotonic() - start_seconds
            report = json.loads(load.communicate()[0])
    figures = [f"{key}={report[key]}" for key in REPORT_KEYS if key in report]
    print(f"restart_seconds={restart_seconds:.1f}", *figures)
    return load.returncode == 0 and not report["late_count"] and restart_seconds < load_seconds


if __name__ == "__main__":
    if len(sys.argv) < 2 or sys.argv[1] not in ROLES_AND_LOAD_SECONDS:
        sys.exit(__doc__)
    with tempfile.TemporaryDirectory() as directory:
        sys.exit(0 if measure_restart(Path(directory), *ROLES_AND_LOAD_SECONDS[sys.argv[1]]) else 1)
