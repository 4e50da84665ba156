"""Measure ordinary load while one site asks for old shifts that are not in the page cache.

Usage: python benchmarks/cold_shifts.py [SCENARIO...]

Two regions, 30 ms apart. Each scenario has its own old shifts, because the kernel does not evict
pages that a replica has mapped. TMPDIR must be on a disk, with 2 GB free for each scenario.
"""

import json
import os
import socket
import subprocess
import sys
import tempfile
import time
from collections import Counter
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager, suppress
from pathlib import Path
from typing import NamedTuple

import numpy as np

from cerise.bench.network import WideAreaNetwork
from cerise.cluster.local import LocalCluster
from cerise.cluster.provisioning import initialize_cluster
from cerise.config.alliance import Role
from cerise.config.topology_file import parse_topology
from cerise.identity.credentials import load_default_token
from cerise.identity.principal import TokenRole
from cerise.identity.tls import create_site_context, get_server_name
from cerise.protocol import wire
from cerise.protocol.codes import INTERVAL_SECONDS, Kind, Reason, Status
from cerise.protocol.records import (
    ANSWER_DTYPE,
    REQUEST_DTYPE,
    Records,
    join_records,
)

TOPOLOGY = parse_topology("""
region = [{ name = "north", gateway_count = 1 }, { name = "south", gateway_count = 1 }]
line = [{ name = "north-south", regions = ["north", "south"], limit_mw = 2000000 }]
operator = [{ name = "alder" }, { name = "beech" }, { name = "birch" }]
training = { enabled = false }
reservations = { admission_window_seconds = 10 }
""")
ROUND_TRIP_MS = 30
FRAMES_PER_SCENARIO = 360
FILL_CONNECTION_COUNT = 6
LOAD_SECONDS = 5
LOAD_OPTIONS = f"--rate 2000 --sites 60 --duration {LOAD_SECONDS} --format json"
REPORT_KEYS = (
    *("accepted_p50_ms", "accepted_p99_ms", "late_count", "count_by_reason", "longest_gap_ms"),
    *("election_count", "violation_count"),
)


class Scenario(NamedTuple):
    """Each connection sends its next frame when the previous one is answered."""

    kind: Kind
    frame_size: int
    connection_count: int
    evicted_regions: tuple[str, ...] = ("north", "south")


SCENARIOS = {
    "none": Scenario(Kind.LOOKUP, 1, 0),
    "lookups": Scenario(Kind.LOOKUP, 1, 8),
    "cancellations": Scenario(Kind.CANCEL, 1, 8),
    "lookup-batches": Scenario(Kind.LOOKUP, 4000, 1),
    "cancellation-batches": Scenario(Kind.CANCEL, 4000, 1),
    "cold-destination": Scenario(Kind.CANCEL, 4000, 1, ("south",)),
    "resident-batches": Scenario(Kind.LOOKUP, 500, 1, ()),
}


@contextmanager
def connect_site(cluster: LocalCluster) -> Iterator[Callable[[Records], Records]]:
    """Yield a function that sends one frame to north and returns its answers, in any order."""
    alliance = cluster.alliance
    gateway = alliance.list_nodes(Role.GATEWAY, 0)[0]
    token = load_default_token(cluster.path, alliance, TokenRole.SITE)
    connection = create_site_context(alliance).wrap_socket(
        socket.create_connection((gateway.host, gateway.port)),
        server_hostname=get_server_name(gateway),
    )

    def read_payload() -> bytes:
        return reader.read(wire.FRAME_HEADER.unpack(reader.read(wire.FRAME_HEADER.size))[0])

    def exchange_frame(requests: Records) -> Records:
        records = requests.view(np.uint8).reshape(len(requests), -1)[:, : wire.REQUEST_RECORD.size]
        connection.sendall(wire.encode_frame(wire.SiteFrame.REQUESTS, records.tobytes()))
        payload = b""
        while len(payload) < len(requests) * ANSWER_DTYPE.itemsize:
            payload += read_payload()
        return np.frombuffer(payload, ANSWER_DTYPE)

    with connection, connection.makefile("rb") as reader:
        connection.sendall(wire.encode_frame(wire.SiteFrame.HELLO, token.encode()))
        read_payload()
        yield exchange_frame


def book_shifts(cluster: LocalCluster) -> Records:
    """Return the answers of one connection's accepted shifts."""
    requests = np.zeros(wire.MAX_RECORDS_PER_FRAME, REQUEST_DTYPE)
    requests[["kind", "power_kw", "interval_count", "destination"]] = (Kind.RESERVE, 1, 1, 1)
    requests["start_interval"] = time.time() // INTERVAL_SECONDS + 500
    generator = np.random.default_rng()
    parts = []
    with connect_site(cluster) as exchange_frame:
        while len(parts) < FRAMES_PER_SCENARIO // FILL_CONNECTION_COUNT:
            random_bits = generator.integers(0, 2**62, len(requests), np.uint64)
            requests["id_high"] = time.time_ns() // 10**6 << 16 | 0x7000 | random_bits >> 50
            requests["id_low"] = 1 << 63 | random_bits
            answers = exchange_frame(requests)
            if len(accepted := answers[answers["status"] == Status.ACCEPTED]):
                parts.append(accepted)
            else:
                time.sleep(0.05)
    return join_records(parts, ANSWER_DTYPE)


def set_residency(paths: list[Path], is_resident: bool) -> None:
    for path in paths:
        # A replica may have merged the file since it was listed.
        with suppress(FileNotFoundError), path.open("rb") as file:
            if is_resident:
                file.read()
            else:
                os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)


def send_old_requests(cluster: LocalCluster, scenario: Scenario, shifts: Records) -> Counter[str]:
    """Ask for random `shifts` during the load, check the answers and count them by status."""
    generator = np.random.default_rng()
    is_lookup = scenario.kind == Kind.LOOKUP
    expected = [Status.ACCEPTED] if is_lookup else [Status.CANCELLING, Status.CANCELLED]
    counts: Counter[int] = Counter()
    end_seconds = time.monotonic() + LOAD_SECONDS
    with connect_site(cluster) as exchange_frame:
        while time.monotonic() < end_seconds:
            requests = shifts[generator.integers(len(shifts), size=scenario.frame_size)]
            requests["kind"] = scenario.kind
            answers = exchange_frame(requests)
            is_shed = np.isin(answers["reason"], [Reason.OVERLOADED, Reason.NO_LEADER])
            if not np.all(is_shed | np.isin(answers["status"], [*expected, Status.UNKNOWN])):
                raise RuntimeError(f"an old shift got a wrong answer to {scenario.kind.name}")
            counts.update(answers["status"].tolist())
            if np.all(is_shed):
                time.sleep(0.005)
    return Counter({Status(status).name.lower(): count for status, count in counts.items()})


def count_loop_faults(cluster: LocalCluster) -> int:
    """Return the major page faults of all replicas' main threads."""
    pids = [cluster.get_pid(node.name) for node in cluster.list_nodes([Role.REPLICA])]
    lines = [Path(f"/proc/{pid}/task/{pid}/stat").read_text() for pid in pids]
    return sum(int(line.rpartition(")")[2].split()[9]) for line in lines)


def measure_scenario(cluster: LocalCluster, scenario: Scenario, shifts: Records) -> dict:
    def get_accepted_count() -> int:
        return cluster.get_node_status("south-replica-0").get("accepted_count", 0)

    initial_accepted_count, initial_fault_count = get_accepted_count(), count_loop_faults(cluster)
    command = [sys.executable, "-m", "cerise", "bench", "shifts", "--cluster", str(cluster.path)]
    with subprocess.Popen([*command, *LOAD_OPTIONS.split()], stdout=subprocess.PIPE) as load:
        while get_accepted_count() <= initial_accepted_count and load.poll() is None:
            time.sleep(0.05)
        with ThreadPoolExecutor(max(scenario.connection_count, 1)) as executor:
            futures = [
                executor.submit(send_old_requests, cluster, scenario, shifts)
                for _ in range(scenario.connection_count)
            ]
        report = json.loads(load.communicate()[0])
    if load.returncode != 0:
        raise RuntimeError(f"the ordinary load failed: {report}")
    return {key: report[key] for key in REPORT_KEYS} | {
        "loop_fault_count": count_loop_faults(cluster) - initial_fault_count,
        "old_answers": sum((future.result() for future in futures), Counter()),
    }


def run_scenarios(cluster: LocalCluster, names: list[str]) -> None:
    shifts_by_name = {}
    with ThreadPoolExecutor(FILL_CONNECTION_COUNT) as executor:
        for name in names:
            connection_count = FILL_CONNECTION_COUNT if SCENARIOS[name].connection_count else 0
            parts = executor.map(book_shifts, [cluster] * connection_count)
            shifts_by_name[name] = join_records(list(parts), ANSWER_DTYPE)
    time.sleep(TOPOLOGY.reservations.admission_window_seconds)
    paths_by_region = {
        region.name: list(cluster.path.glob(f"nodes/{region.name}-replica-*/**/*.shifts"))
        for region in TOPOLOGY.regions
    }
    for name in names:
        for region, paths in paths_by_region.items():
            set_residency(paths, region not in SCENARIOS[name].evicted_regions)
        figures = measure_scenario(cluster, SCENARIOS[name], shifts_by_name[name])
        print(name, json.dumps(figures), flush=True)


if __name__ == "__main__":
    if not set(sys.argv[1:]) <= set(SCENARIOS):
        sys.exit(f"{__doc__}\nScenarios: {', '.join(SCENARIOS)}")
    with tempfile.TemporaryDirectory() as directory_name:
        directory = Path(directory_name)
        initialize_cluster(directory, TOPOLOGY)
        with WideAreaNetwork(directory, ROUND_TRIP_MS), LocalCluster(directory) as local_cluster:
            local_cluster.start()
            run_scenarios(local_cluster, sys.argv[1:] or list(SCENARIOS))
