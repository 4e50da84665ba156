"""Time a region's return from its standby, and the handback to empty replicas, under load.

Usage: python -m benchmarks.promotion --stored 30000000
"""

import argparse
import itertools
import json
import shutil
import socket
import subprocess
import sys
import tempfile
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, contextmanager
from pathlib import Path

from benchmarks.second_restart import wait_for_acceptance
from cerise.bench.faults.promotion import list_lost_nodes
from cerise.bench.network import WideAreaNetwork
from cerise.client import Client
from cerise.cluster.local import LocalCluster
from cerise.cluster.provisioning import initialize_cluster
from cerise.config.alliance import Node
from cerise.config.topology_file import parse_topology
from cerise.identity.credentials import load_default_token
from cerise.identity.principal import TokenRole

# Every shift is stored in both regions.
TOPOLOGY = """
region = [{ name = "north", standby_region = "central" }, { name = "central" }]
line = [{ name = "north-central", regions = ["north", "central"], limit_mw = 2_000_000 }]
"""
STANDBY = "north-replica-standby"
ROUND_TRIP_MS = 30


def start_command(*arguments: object) -> subprocess.Popen[bytes]:
    command = [sys.executable, "-m", "cerise", *map(str, arguments), "--format", "json"]
    return subprocess.Popen(command, stdout=subprocess.PIPE)


@contextmanager
def lose_machines(cluster: LocalCluster, nodes: list[Node]) -> Iterator[None]:
    """Kill `nodes`, and drop connection attempts to them. They return with empty disks."""
    cluster.kill_node(*(node.name for node in nodes))
    directories = [cluster.get_node_directory(node.name) for node in nodes]
    with ExitStack() as stack:
        for node, directory in zip(nodes, directories, strict=True):
            hidden_path = directory.path.rename(directory.path.with_suffix(".lost"))
            stack.callback(hidden_path.rename, directory.path)
            for address in ((node.host, node.port), (node.host, node.manifest_port)):
                # A listener whose backlog is full does not answer.
                stack.enter_context(socket.create_server(address, backlog=0))
                # A site may fill it first, so this must not wait.
                connection = stack.enter_context(socket.socket())
                connection.setblocking(False)
                connection.connect_ex(address)
        yield
    for node, directory in zip(nodes, directories, strict=True):
        shutil.rmtree(directory.data_directory)
        cluster.start_node(node.name, wait=False)


def measure_promotion(cluster: LocalCluster, client: Client) -> dict[str, float]:
    with lose_machines(cluster, list_lost_nodes(cluster, cluster.alliance.get_node(STANDBY))):
        time.sleep(3)
        start_time = time.monotonic()
        command = start_command(
            "region", "recover", "north", "--cluster", cluster.path, "--confirm"
        )
        wait_for_acceptance(client)
        serving_time = time.monotonic()
        if json.loads(command.communicate()[0])["source_node"] != STANDBY:
            raise RuntimeError("the recovery did not start from the standby")
        end_time = time.monotonic()
    times = [time.monotonic()]
    with ThreadPoolExecutor(1) as executor:
        handback = executor.submit(wait_for_handback, cluster)
        while not handback.done():
            wait_for_acceptance(client)
            times.append(time.monotonic())
    return {
        "first_acceptance_seconds": serving_time - start_time,
        "command_seconds": end_time - start_time,
        "handback_seconds": handback.result() - times[0],
        "max_gap_seconds": max(later - earlier for earlier, later in itertools.pairwise(times)),
    }


def wait_for_handback(cluster: LocalCluster) -> float:
    while cluster.wait_for_leader(0) == STANDBY:
        time.sleep(0.25)
    handback_time = time.monotonic()
    time.sleep(2)
    return handback_time


def run_trial(cluster: LocalCluster, client: Client, arguments: argparse.Namespace) -> None:
    """Print the times, and the result of checking the load's history."""
    stored_count = cluster.get_node_status(STANDBY)["accepted_count"]
    with tempfile.TemporaryDirectory() as name:
        record_path, timeline_path = Path(name, "record"), Path(name, "timeline.json")
        options = ["--rate", arguments.rate, "--duration", arguments.duration, "--sites", 100]
        load = start_command(
            "bench", "shifts", "--cluster", cluster.path, "--keep", record_path, *options
        )
        while cluster.get_node_status(STANDBY)["accepted_count"] < stored_count + arguments.rate:
            time.sleep(0.1)
        start_time = time.time()
        times = measure_promotion(cluster, client)
        fault = {"kind": "promote-standby", "start": start_time, "end": time.time(), "regions": [0]}
        is_under_load = load.poll() is None
        load.communicate()
        timeline_path.write_text(json.dumps([fault]))
        check = start_command(
            "bench", "shifts", "--merge", record_path, "--timeline", timeline_path
        )
        violations = json.loads(check.communicate()[0])["violations"]
    result = {key: round(seconds, 2) for key, seconds in times.items()}
    print(json.dumps({**result, "ended_under_load": is_under_load, "violations": violations}))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--stored", type=int, default=1_000_000)
    parser.add_argument("--rate", type=int, default=2000)
    parser.add_argument("--duration", type=int, default=40, help="seconds of load in each trial")
    parser.add_argument("--trials", type=int, default=3)
    arguments = parser.parse_args()
    with ExitStack() as stack:
        path = Path(stack.enter_context(tempfile.TemporaryDirectory()))
        initialize_cluster(path, parse_topology(TOPOLOGY))
        stack.enter_context(WideAreaNetwork(path, ROUND_TRIP_MS))
        cluster = stack.enter_context(LocalCluster(path))
        cluster.start()
        options = ["--stored", arguments.stored, "--rate", 100, "--duration", 1, "--sites", 100]
        start_command("bench", "shifts", "--cluster", path, *options).communicate()
        counts = [
            cluster.get_node_status(x)["accepted_count"] for x in (STANDBY, "central-replica-0")
        ]
        print(json.dumps({"stored_count": sum(counts)}), flush=True)
        token = load_default_token(path, cluster.alliance, TokenRole.SITE)
        client = stack.enter_context(Client(cluster.alliance, token, timeout_seconds=0.5))
        for _ in range(arguments.trials):
            wait_for_acceptance(client)
            run_trial(cluster, client, arguments)
            sys.stdout.flush()


if __name__ == "__main__":
    main()
