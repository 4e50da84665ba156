"""Run `cerise bench shifts`, and print where its servers' time goes in each period of the load.

Usage: python benchmarks/leader_age.py --period 60 --duration 610

Options other than `--period` go to that command. Reading the metrics pauses each server's event
loop once in each period. Each period has these lines, with times in cores unless stated:

- `loop`, for the busiest replicas: the main thread running and waiting for a core, the other
  threads, the row searches on the loop, thousands of rows a second there, in the lookahead and
  in the background, and µs for a row in the first two;
- `machine`: the busiest gateway and load generator, rejections a second, and /proc/stat;
- `phases`: p50/p99 in ms of the median and of the slowest region.
"""

import argparse
import os
import subprocess
import sys
import tempfile
import time
from collections import Counter
from pathlib import Path

import numpy as np
from prometheus_client.parser import text_string_to_metric_families

from cerise.cluster.local import LocalCluster
from cerise.cluster.roles import RESERVATION_ROLES
from cerise.config.alliance import Role

COUNTER_PREFIXES = ("cerise_row_search", "cerise_shift_decisions", "cerise_gateway_shed")
HISTOGRAM_NAMES = ("cerise_stage_seconds_bucket", "cerise_gateway_answer_seconds_bucket")
CPU_FIELDS = ("user", "nice", "system", "idle", "iowait", "irq", "softirq", "steal")
SEARCH_THREADS = ("loop", "lookahead", "background")
LOOP_COUNT = 3


def read_thread_seconds(pid: int | None) -> Counter:
    counters = Counter()
    for path in Path(f"/proc/{pid}/task").glob("*/schedstat"):
        run_ns, wait_ns, _ = map(int, path.read_text().split())
        is_loop = path.parent.name == str(pid)
        counters["loop" if is_loop else "threads"] += run_ns / 1e9
        counters["wait"] += is_loop * wait_ns / 1e9
    return counters


def read_counters(cluster: LocalCluster, name: str) -> Counter:
    """Return the node's counters and histogram buckets, and its threads' CPU time."""
    counters = read_thread_seconds(cluster.get_pid(name))
    page = cluster.fetch_admin_page(name, "/metrics") or b""
    for family in text_string_to_metric_families(page.decode()):
        for sample_name, labels, value, *_ in family.samples:
            if family.name.startswith(COUNTER_PREFIXES):
                counters[family.name, labels.get("thread")] += value
            elif sample_name in HISTOGRAM_NAMES:
                counters["bucket", labels.get("stage", "gateway"), float(labels["le"])] += value
    return counters


def read_machine_counters(bench_pid: int, server_pids: set[int | None]) -> Counter:
    """Return the seconds of /proc/stat, and by pid those of the benchmark's other children."""
    ticks = map(int, Path("/proc/stat").read_text().split()[1:])
    counters = Counter(dict(zip(CPU_FIELDS, (each / 100 for each in ticks), strict=False)))
    children = Path(f"/proc/{bench_pid}/task/{bench_pid}/children").read_text().split()
    for pid in set(map(int, children)) - server_pids:
        counters[pid] = read_thread_seconds(pid)["loop"]
    return counters


def find_loaded_cluster(directory: Path) -> LocalCluster | None:
    for path in directory.glob("cerise-shifts-*/cluster"):
        if not any(path.glob("**/raft")):
            continue
        cluster = LocalCluster(path)
        name = cluster.list_nodes([Role.REPLICA])[0].name
        return cluster if read_counters(cluster, name)["cerise_shift_decisions", None] else None
    return None


def describe_loop(counters: Counter, seconds: float) -> str:
    search_seconds = counters["cerise_row_search_seconds", "loop"]
    cores = (counters["loop"], counters["wait"], counters["threads"], search_seconds)
    row_counts = [counters["cerise_row_searches", name] for name in SEARCH_THREADS]
    row_seconds = search_seconds + counters["cerise_row_search_seconds", "lookahead"]
    return " ".join(
        [
            *(f"{each / seconds:.2f}" for each in cores),
            "+".join(f"{each / seconds / 1000:.0f}" for each in row_counts),
            f"{1e6 * row_seconds / max(sum(row_counts[:2]), 1):.1f}",
        ]
    )


def describe_machine(machine: Counter, gateways: list[Counter], seconds: float) -> str:
    cores = {
        "gateway": max(each["loop"] for each in gateways),
        "generator": max(value for key, value in machine.items() if key not in CPU_FIELDS),
        "user": machine["user"] + machine["nice"],
        "linux": machine["system"] + machine["irq"] + machine["softirq"],
        **{field: machine[field] for field in ("iowait", "idle", "steal")},
    }
    shed_count = sum(each["cerise_gateway_shed_requests", None] for each in gateways)
    figures = [f"{name} {value / seconds:.2f}" for name, value in cores.items()]
    return " ".join([*figures, f"rejected {shed_count / seconds:.0f}"])


def compute_percentiles_ms(counters: Counter, stage: str) -> list[float]:
    """Interpolate the p50 and the p99 in the buckets of `stage`."""
    buckets = sorted((key[2], value) for key, value in counters.items() if key[1:2] == (stage,))
    bounds, counts = np.array([(0, 0), *buckets]).T
    bounds[-1] = bounds[max(len(bounds) - 2, 0)]
    return list(1000 * np.interp(np.array([0.5, 0.99]) * counts[-1], counts, bounds))


def describe_phases(regions: list[Counter]) -> str:
    figures = []
    for stage in ("batch", "commit", "peer", "gateway"):
        percentiles = sorted(compute_percentiles_ms(counters, stage) for counters in regions)
        median, slowest = percentiles[len(percentiles) // 2], percentiles[-1]
        figures.append("{} {:.1f}/{:.0f} {:.1f}/{:.0f}".format(stage, *median, *slowest))
    return " ".join(figures)


def watch_servers(
    cluster: LocalCluster, bench_pid: int, period_seconds: float, period_count: int
) -> None:
    nodes = cluster.list_nodes(RESERVATION_ROLES)
    server_pids = {cluster.get_pid(node.name) for node in nodes}

    def read_all_counters() -> dict[str, Counter]:
        machine = read_machine_counters(bench_pid, server_pids)
        return {"": machine} | {node.name: read_counters(cluster, node.name) for node in nodes}

    start_seconds, previous = time.monotonic(), read_all_counters()
    for number in range(1, period_count + 1):
        time.sleep(max(start_seconds + number * period_seconds - time.monotonic(), 0))
        current = read_all_counters()
        changes = {name: current[name].copy() for name in current}
        regions = [Counter() for _ in cluster.alliance.topology.regions]
        for name, counters in changes.items():
            counters.subtract(previous[name])
        for node in nodes:
            regions[node.region_index].update(changes[node.name])
        replicas = [node.name for node in nodes if node.role is Role.REPLICA]
        replicas.sort(key=lambda name: -changes[name]["loop"])
        loops = (f"{x} {describe_loop(changes[x], period_seconds)}" for x in replicas[:LOOP_COUNT])
        gateways = [changes[node.name] for node in nodes if node.role is Role.GATEWAY]
        print(number, "loop", " | ".join(loops))
        print(number, "machine", describe_machine(changes[""], gateways, period_seconds))
        print(number, "phases", describe_phases(regions), flush=True)
        previous = current


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--period", type=float, default=60, help="seconds")
    parser.add_argument("--duration", type=float, default=610, help="seconds")
    arguments, options = parser.parse_known_args()
    command = [Path(sys.executable).with_name("cerise"), "bench", "shifts", *options]
    with (
        tempfile.TemporaryDirectory() as directory,
        subprocess.Popen(
            [*command, f"--duration={arguments.duration}"], env=os.environ | {"TMPDIR": directory}
        ) as bench,
    ):
        while bench.poll() is None and (cluster := find_loaded_cluster(Path(directory))) is None:
            time.sleep(0.5)
        if bench.poll() is None:
            period_count = int((arguments.duration - 1) / arguments.period)
            watch_servers(cluster, bench.pid, arguments.period, period_count)
    sys.exit(bench.returncode)


if __name__ == "__main__":
    main()
