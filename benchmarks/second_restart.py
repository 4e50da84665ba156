"""Time a region's return when a second of three replicas restarts while the first stays dead.

Usage: python benchmarks/second_restart.py
"""

import tempfile
import time
from datetime import UTC, datetime, timedelta
from pathlib import Path

from cerise.client import Client, ShiftRequest
from cerise.cluster.local import LocalCluster
from cerise.cluster.provisioning import initialize_cluster
from cerise.cluster.roles import RESERVATION_ROLES
from cerise.config.topology_file import load_topology
from cerise.identity.credentials import load_default_token
from cerise.identity.principal import TokenRole

DEAD_SECONDS = 60
TRIAL_COUNT = 10


def wait_for_acceptance(client: Client) -> None:
    start = datetime.now(UTC) + timedelta(hours=1)
    while True:
        request = ShiftRequest(
            source="north",
            destination="central",
            power_kw=1,
            start=start,
            end=start + timedelta(hours=1),
        )
        if client.request_shift(request).status == "accepted":
            return


def measure_restarts(cluster: LocalCluster, client: Client) -> None:
    cluster.kill_node("north-replica-2")
    time.sleep(DEAD_SECONDS)
    for trial in range(TRIAL_COUNT):
        wait_for_acceptance(client)
        name = f"north-replica-{trial % 2}"
        role = "leader" if name == cluster.wait_for_leader(0) else "follower"
        stop_time = time.monotonic()
        cluster.kill_node(name)
        cluster.start_node(name, wait=False)
        while "has_leader" not in cluster.get_node_status(name):
            time.sleep(0.005)
        up_time = time.monotonic()
        wait_for_acceptance(client)
        print(
            f"{role}: up after {up_time - stop_time:.2f} s, "
            f"accepted {time.monotonic() - up_time:.2f} s later"
        )


def main() -> None:
    with tempfile.TemporaryDirectory() as directory:
        initialize_cluster(Path(directory), load_topology())
        with LocalCluster(Path(directory)) as cluster:
            cluster.start(RESERVATION_ROLES)
            token = load_default_token(cluster.path, cluster.alliance, TokenRole.SITE)
            with Client(cluster.alliance, token) as client:
                measure_restarts(cluster, client)


if __name__ == "__main__":
    main()
