"""Measure one operator's requests beside the other operators' stored shifts.

Usage: python -m benchmarks.stored_shifts --shifts 20000000 --days 2 idle lookups at wipe

Three regions, 30 ms apart. TMPDIR must be on a disk, with 80 bytes free for each shift. The last
two scenarios use up the shifts, so each needs its own run. With --template and no scenario, the
store is only generated.
"""

import argparse
import json
import shutil
import tempfile
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, closing, contextmanager, suppress
from dataclasses import dataclass
from functools import partial
from pathlib import Path

import numpy as np
import pyarrow.parquet

from benchmarks.stored_shifts.generation import (
    NORTH,
    OPERATOR_COUNT,
    SOUTH,
    copy_cluster,
    generate_history,
)
from benchmarks.stored_shifts.load import StoredSites, run_ordinary_load, use_server_cores
from cerise.bench.network import WideAreaNetwork
from cerise.bench.shifts.eviction import evict_files
from cerise.client import LimitChange
from cerise.cluster.local import LocalCluster
from cerise.cluster.provisioning import initialize_cluster
from cerise.config.alliance import Role
from cerise.config.topology_file import parse_topology
from cerise.errors import UnavailableError
from cerise.identity.principal import TokenRole
from cerise.protocol.codes import Kind
from cerise.protocol.records import Records
from cerise.reservations.node.allocator import retain_freed_memory
from cerise.runtime.steal import read_steal_seconds
from tests.gateway.support import create_client
from tests.support.clusters import run_cerise_json, wait_until

OPERATORS = ", ".join(f'{{ name = "op{index}" }}' for index in range(OPERATOR_COUNT + 1))
TOPOLOGY = f"""
region = [
    {{ name = "north", gateway_count = 2 }},
    {{ name = "south", gateway_count = 1 }},
    {{ name = "east", gateway_count = 1 }},
]
line = [
    {{ name = "north-south", regions = ["north", "south"], limit_mw = 2000000 }},
    {{ name = "north-east", regions = ["north", "east"], limit_mw = 2000000 }},
]
operator = [{OPERATORS}]
training = {{ enabled = false }}
"""
ROUND_TRIP_MS = 30
HISTORY_RATE = 15_000
LOOKUP_RATE = 7900
CANCELLATION_RATE = 5000
TIMEOUT_SECONDS = 1200


@dataclass
class Run:
    cluster: LocalCluster
    # Stored shifts that no scenario has used yet.
    sample: Records
    seconds: float

    def take_requests(self, rate: float) -> Records:
        count = int(rate * self.seconds)
        requests, self.sample = self.sample[:count], self.sample[count:]
        return requests

    def list_names(self, region: int, role: Role = Role.REPLICA) -> list[str]:
        return [node.name for node in self.cluster.alliance.list_nodes(role, region)]

    def start_node(self, name: str) -> None:
        with use_server_cores():
            self.cluster.start_node(name, wait=False)

    def find_leader(self) -> str:
        names = self.list_names(NORTH)
        get_status = self.cluster.get_node_status
        return wait_until(lambda: [name for name in names if get_status(name).get("leader")])[0]

    def count_open_shifts(self) -> int:
        time.sleep(0.5)
        return self.cluster.get_node_status(self.find_leader())["open_count"]

    def list_files(self, name: str) -> list[Path]:
        return list((self.cluster.get_node_directory(name).raft_directory / "files").iterdir())

    def evict_stores(self) -> None:
        for name in self.list_names(NORTH) + self.list_names(SOUTH):
            evict_files(self.list_files(name))

    @contextmanager
    def measure_phase(self, name: str) -> Iterator[dict[str, object]]:
        """Print the ordinary load's figures during the block, which starts with a cold cache."""
        self.evict_stores()
        term = self.cluster.get_node_status(self.find_leader())["term"]
        with run_ordinary_load(self.cluster) as figures:
            start_seconds, start_steal_seconds = time.monotonic(), read_steal_seconds() or 0
            yield figures
            figures["seconds"] = round(seconds := time.monotonic() - start_seconds, 2)
            steal_seconds = (read_steal_seconds() or 0) - start_steal_seconds
            figures["steal_cores"] = round(steal_seconds / seconds, 2)
        leader = self.find_leader()
        status = Path(f"/proc/{self.cluster.get_pid(leader)}/status").read_text()
        figures["leader_peak_mb"] = int(status.partition("VmHWM:")[2].split()[0]) // 1000
        figures["term_count"] = self.cluster.get_node_status(leader)["term"] - term
        print(name, json.dumps(figures), flush=True)


def check_responses(counts: dict[str, int], *expected: str) -> dict[str, int]:
    if not set(counts) <= {*expected, "overloaded", "no_leader", "unknown"}:
        raise RuntimeError(f"stored shifts got the answers {counts}; expected {expected}")
    return counts


def run_idle(run: Run) -> None:
    with run.measure_phase("idle"):
        time.sleep(run.seconds)


def run_lookups(run: Run) -> None:
    requests = run.take_requests(LOOKUP_RATE)
    with closing(StoredSites(run.cluster, run.sample)) as sites:
        with run.measure_phase("lookups") as figures:
            counts = sites.send_requests(requests, Kind.LOOKUP, LOOKUP_RATE)
            figures["stored"] = check_responses(counts, "accepted")
        with run.measure_phase("cancellations") as figures:
            requests = run.take_requests(CANCELLATION_RATE)
            counts = sites.send_requests(requests, Kind.CANCEL, CANCELLATION_RATE)
            # A shift whose window has passed stays accepted.
            figures["stored"] = check_responses(counts, "cancelling", "cancelled", "accepted")


def run_polling(run: Run) -> None:
    """One site reads its events from the start with a short timeout, in a loop."""

    def poll_events() -> None:
        with create_client(run.cluster, timeout_seconds=0.1) as site:
            while time.monotonic() < end_seconds:
                with suppress(UnavailableError):
                    site.read_events(source="north")

    with (
        run.measure_phase("polling") as figures,
        ThreadPoolExecutor() as executor,
        create_client(run.cluster, TokenRole.OPERATOR, 1) as operator,
    ):
        end_seconds = time.monotonic() + run.seconds
        polling, durations_seconds, cursor = executor.submit(poll_events), [], None
        while (start_seconds := time.monotonic()) < end_seconds:
            cursor = operator.read_events(cursor, source="north").cursor
            durations_seconds.append(time.monotonic() - start_seconds)
        polling.result()
        figures["other_read_count"] = len(durations_seconds)
        figures["other_read_max_ms"] = round(1000 * max(durations_seconds))


def run_exports(run: Run, **options_by_name: str) -> None:
    path = run.cluster.path / "export.parquet"
    for name, options in options_by_name.items():
        with run.measure_phase(name) as figures:
            command = ("shift", "export", "--cluster", run.cluster.path, "--output", path)
            figures["row_count"] = run_cerise_json(*command, *options.split())["row_count"]
        table, start_seconds = pyarrow.parquet.read_table(path), time.monotonic()
        pyarrow.parquet.write_table(table, path)
        print(f"{name}: writing its rows alone takes {time.monotonic() - start_seconds:.2f} s")
        path.unlink()


def run_queries(run: Run) -> None:
    run_exports(run, export_operator="--operator op3 --start +12h")
    with create_client(run.cluster) as site, run.measure_phase("site_events") as figures:
        batches = [site.read_events(source="north")]
        while batches[-1].has_more:
            batches.append(site.read_events(batches[-1].cursor, source="north"))
        figures["row_count"] = sum(len(batch.events) for batch in batches)


def run_wipe(run: Run) -> None:
    name = next(name for name in run.list_names(NORTH) if name != run.find_leader())
    run.cluster.kill_node(name)
    shutil.rmtree(run.cluster.get_node_directory(name).raft_directory)
    (run.cluster.get_node_directory(name).raft_directory / "files").mkdir(parents=True)
    with run.measure_phase("wipe") as figures:
        start_seconds = time.monotonic()
        run.start_node(name)
        wait_until(lambda: run.list_files(name))
        figures["start_seconds"] = round(time.monotonic() - start_seconds, 2)
        get_status = run.cluster.get_node_status
        wait_until(lambda: get_status(name).get("is_recovering") is False, TIMEOUT_SECONDS)


def run_revocations(run: Run) -> None:
    with (
        run.measure_phase("curtailment") as figures,
        create_client(run.cluster, TokenRole.CONTROL) as control,
    ):
        control.change_line("north-south", "north", LimitChange(limit_kw=0, curtail=True))
        wait_until(lambda: run.count_open_shifts() >= len(run.sample), TIMEOUT_SECONDS)
        time.sleep(run.seconds)
        figures["open_count"] = run.count_open_shifts()
    with run.measure_phase("leader_killed"):
        time.sleep(1)
        run.cluster.kill_node(leader := run.find_leader())
        time.sleep(run.seconds)
        run.start_node(leader)
        time.sleep(run.seconds)
    with (
        closing(StoredSites(run.cluster, run.sample)) as sites,
        run.measure_phase("acknowledgements") as figures,
    ):
        requests = run.take_requests(CANCELLATION_RATE)
        counts = sites.send_requests(requests, Kind.ACKNOWLEDGE_REVOCATION, CANCELLATION_RATE)
        figures["stored"] = check_responses(counts, "revoked")
        figures["open_count"] = run.count_open_shifts()


def run_dead_region(run: Run) -> None:
    run.cluster.kill_node(*run.list_names(SOUTH))
    with (
        closing(StoredSites(run.cluster, run.sample)) as sites,
        run.measure_phase("south_down") as figures,
    ):
        requests = run.take_requests(CANCELLATION_RATE)
        counts = sites.send_requests(requests, Kind.CANCEL, CANCELLATION_RATE)
        figures["stored"] = check_responses(counts, "cancelling")
        figures["open_count"] = run.count_open_shifts()
    with run.measure_phase("south_returns"):
        for name in run.list_names(SOUTH):
            run.start_node(name)
        wait_until(lambda: run.count_open_shifts() < 1000, TIMEOUT_SECONDS)


SCENARIOS: dict[str, Callable[[Run], None]] = {
    "idle": run_idle,
    "lookups": run_lookups,
    "polling": run_polling,
    "summary": partial(run_exports, summary="--summary"),
    "at": partial(
        run_exports, export_at="--at +15m", export_at_line="--at +15m --line north-south"
    ),
    "queries": run_queries,
    "wipe": run_wipe,
    "revocations": run_revocations,
    "dead-region": run_dead_region,
}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("scenarios", nargs="*", help=", ".join(SCENARIOS))
    parser.add_argument("--shifts", type=int, default=3_075_000)
    parser.add_argument("--days", type=float, help=f"default: {HISTORY_RATE} shifts a second")
    parser.add_argument("--seconds", type=float, default=15, help="duration of each phase")
    parser.add_argument("--directory", type=Path, help="keep the cluster here, or reuse it")
    parser.add_argument("--template", type=Path, help="generate the store here, or reuse it")
    arguments = parser.parse_args()
    retain_freed_memory()
    with tempfile.TemporaryDirectory() as directory_name:
        directory = arguments.directory or Path(directory_name)
        template_directory = arguments.template or directory
        if not (template_directory / "sample.npy").exists():
            initialize_cluster(template_directory, parse_topology(TOPOLOGY))
            span_seconds = 86_400 * (arguments.days or 0) or arguments.shifts / HISTORY_RATE
            sample = generate_history(
                LocalCluster(template_directory), arguments.shifts, span_seconds
            )
            np.save(template_directory / "sample.npy", sample)
        if not arguments.scenarios:
            return
        cluster, sample_path = LocalCluster(directory), directory / "sample.npy"
        if not sample_path.exists():
            copy_cluster(template_directory, directory)
        run = Run(cluster, np.load(sample_path), arguments.seconds)
        sizes = [path.stat().st_size for path in run.list_files(run.list_names(NORTH)[0])]
        with ExitStack() as stack:
            with use_server_cores():
                stack.enter_context(WideAreaNetwork(directory, ROUND_TRIP_MS))
                start_seconds = time.monotonic()
                stack.enter_context(cluster).start()
            figures = {"file_count": len(sizes), "mb": sum(sizes) // 10**6}
            figures["start_seconds"] = round(time.monotonic() - start_seconds, 1)
            print("store", json.dumps(figures), flush=True)
            for name in arguments.scenarios:
                SCENARIOS[name](run)
        np.save(sample_path, run.sample)


if __name__ == "__main__":
    main()
