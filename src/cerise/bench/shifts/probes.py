"""Observes the machines and servers during a run, without a request while the load lasts."""

import contextlib
import threading
import time
from collections import defaultdict
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from prometheus_client.parser import text_string_to_metric_families

from cerise.bench.load.record import MachineSteal, Observations
from cerise.cluster.admin_client import fetch_page
from cerise.cluster.local import LocalCluster
from cerise.cluster.roles import RESERVATION_ROLES
from cerise.config.alliance import LOOPBACK_HOST, Node, Role
from cerise.raft.storage.directory import MemberDirectory
from cerise.runtime.steal import read_steal_seconds

_STEAL_METRIC = "cerise_cpu_steal_seconds_total"
_STAGE_BY_HISTOGRAM = {"cerise_stage_seconds": "", "cerise_gateway_answer_seconds": "gateway"}
_SLOW_BOUND = "0.1"
_WATCH_INTERVAL_SECONDS = 0.05
# A snapshot writes several files within this time.
_SNAPSHOT_SECONDS = 1.0

# By stage and statistic. The steal time has the stage "".
_Metrics = dict[tuple[str, str], float]


def _fetch_metrics(node: Node) -> _Metrics:
    page = fetch_page(node.host, node.admin_port, "/metrics") or b""
    metrics: _Metrics = {}
    for family in text_string_to_metric_families(page.decode()):
        for name, labels, value, *_ in family.samples:
            if name == _STEAL_METRIC:
                metrics["", "steal"] = value
            elif family.name in _STAGE_BY_HISTOGRAM and labels.get("le") in (None, _SLOW_BOUND):
                stage = labels.get("stage", _STAGE_BY_HISTOGRAM[family.name])
                metrics[stage, name.rpartition("_")[2]] = value
    return metrics


class ServerProbe:
    """Reads the servers' metrics at construction and in `record_results`."""

    def __init__(self, cluster: LocalCluster) -> None:
        self._nodes = [node for node in cluster.alliance.nodes if node.role in RESERVATION_ROLES]
        self._start_time = time.monotonic()
        self._initial_metrics = self._fetch_all_metrics()

    def record_results(self, observations: Observations) -> None:
        """Add the steal time of the other machines, and the time in each stage by region."""
        elapsed_seconds = time.monotonic() - self._start_time
        totals: dict[tuple[str, str], dict[str, float]] = defaultdict(lambda: defaultdict(float))
        machines: dict[str, MachineSteal] = {}
        for node, before, after in zip(
            self._nodes, self._initial_metrics, self._fetch_all_metrics(), strict=True
        ):
            if node.host != LOOPBACK_HOST:
                machine = machines.setdefault(node.host, MachineSteal(node.host))
                machine.regions.add(node.region_index)
                if ("", "steal") in before.keys() & after.keys():
                    seconds = max(after["", "steal"] - before["", "steal"], 0)
                    machine.cores = round(seconds / elapsed_seconds, 2)
            # The counters of a restarted process begin at zero.
            has_restarted = any(after[key] < before.get(key, 0) for key in after if key[0])
            region_name = observations.topology.regions[node.region_index].name
            for (stage, statistic), value in after.items():
                initial = 0 if has_restarted else before.get((stage, statistic), 0)
                totals[region_name, stage][statistic] += value - initial
        observations.steal_times += machines.values()
        stages = observations.details["stages_by_region"] = {}
        for (region_name, stage), total in totals.items():
            if total["count"]:
                stages.setdefault(region_name, {})[stage] = {
                    "count": int(total["count"]),
                    "mean_ms": round(1000 * total["sum"] / total["count"], 2),
                    "over_100_ms_count": int(total["count"] - total["bucket"]),
                }

    def _fetch_all_metrics(self) -> list[_Metrics]:
        with ThreadPoolExecutor(len(self._nodes)) as executor:
            return list(executor.map(_fetch_metrics, self._nodes))


def find_snapshot_directory(cluster: LocalCluster, region_index: int) -> Path | None:
    """Return where the region's leader stores its snapshots, if it runs on this machine."""
    region_name = cluster.alliance.topology.regions[region_index].name
    for status in cluster.get_status([Role.REPLICA]):
        if status.leader and status.region == region_name:
            raft_directory = cluster.get_node_directory(status.name).raft_directory
            return MemberDirectory(raft_directory).files_directory
    return None


def start_machine_probe(observations: Observations, directory: Path | None) -> threading.Thread:
    """Until the load ends, record this machine's steal time and the snapshots in `directory`."""
    thread = threading.Thread(target=_probe_machine, args=(observations, directory), daemon=True)
    thread.start()
    return thread


def _probe_machine(observations: Observations, directory: Path | None) -> None:
    start_time, initial_steal_seconds = time.monotonic(), read_steal_seconds()
    times = observations.snapshot_times
    known_names = None
    while (now := time.monotonic()) < observations.end:
        with contextlib.suppress(FileNotFoundError):
            names = set(directory.iterdir() if directory else ())
            has_new_file = known_names is not None and not names <= known_names
            if has_new_file and not (times and now < times[-1] + _SNAPSHOT_SECONDS):
                times.append(now)
            known_names = names
        time.sleep(_WATCH_INTERVAL_SECONDS)
    machine = MachineSteal(f"load-{observations.shard_indexes[0] + 1}")
    if initial_steal_seconds is not None and (steal_seconds := read_steal_seconds()) is not None:
        seconds = max(steal_seconds - initial_steal_seconds, 0)
        machine.cores = round(seconds / (time.monotonic() - start_time), 2)
    observations.steal_times.append(machine)
