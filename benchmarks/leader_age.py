"""Run `cerise bench shifts`, and print what its busiest leader does in each period of the load.

Usage: python benchmarks/leader_age.py --period 60 --duration 610

Options other than `--period` go to that command. Reading the metrics pauses each replica's event
loop once in each period.
"""

import argparse
import json
import os
import subprocess
import sys
import tempfile
import time
from collections import Counter
from pathlib import Path

from prometheus_client.parser import text_string_to_metric_families

from cerise.cluster.local import LocalCluster
from cerise.config.alliance import Role


def read_counters(cluster: LocalCluster, name: str) -> Counter:
    """Return the node's counters of searches and decisions, and its threads' CPU time."""
    counters, pid = Counter(), cluster.get_pid(name)
    page = cluster.fetch_admin_page(name, "/metrics") or b""
    for family in text_string_to_metric_families(page.decode()):
        if family.name.startswith(("cerise_row_search", "cerise_shift_decisions")):
            for sample in family.samples:
                counters[family.name, sample.labels.get("thread")] += sample.value
    for path in Path(f"/proc/{pid}/task").glob("*/schedstat"):
        seconds = int(path.read_text().split()[0]) / 1e9
        counters["loop" if path.parent.name == str(pid) else "threads"] += seconds
    return counters


def find_loaded_cluster(directory: Path) -> LocalCluster | None:
    for path in directory.glob("cerise-shifts-*/cluster"):
        if not any(path.glob("**/raft")):
            continue
        cluster = LocalCluster(path)
        name = cluster.list_nodes([Role.REPLICA])[0].name
        return cluster if read_counters(cluster, name)["cerise_shift_decisions", None] else None
    return None


def describe_period(counters: Counter, seconds: float) -> dict[str, float]:
    loop_count = counters["cerise_row_searches", "loop"]
    search_seconds = counters["cerise_row_search_seconds", "loop"]
    return {
        "loop_cores": round(counters["loop"] / seconds, 3),
        "other_cores": round(counters["threads"] / seconds, 3),
        "search_cores": round(search_seconds / seconds, 3),
        "loop_rows": round(loop_count / seconds),
        "thread_rows": round(counters["cerise_row_searches", "background"] / seconds),
        "row_us": round(1e6 * search_seconds / max(loop_count, 1), 1),
    }


def watch_leaders(cluster: LocalCluster, period_seconds: float, period_count: int) -> None:
    names = [node.name for node in cluster.list_nodes([Role.REPLICA])]
    previous = {name: read_counters(cluster, name) for name in names}
    start_seconds = time.monotonic()
    for number in range(1, period_count + 1):
        time.sleep(max(start_seconds + number * period_seconds - time.monotonic(), 0))
        current = {name: read_counters(cluster, name) for name in names}
        name = max(names, key=lambda x: current[x]["loop"] - previous[x]["loop"])
        figures = describe_period(current[name] - previous[name], period_seconds)
        print(number, name, json.dumps(figures), flush=True)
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
            watch_leaders(
                cluster, arguments.period, int((arguments.duration - 1) / arguments.period)
            )
    sys.exit(bench.returncode)


if __name__ == "__main__":
    main()
