"""What Python still costs the engine's loops under load (journal/engine-loop.md).

It prints a typical window of the busiest replica, the median replica and the busiest gateway.

Usage: python experiments/python_costs/run.py [OPTIONS OF `cerise bench shifts`]
"""

import json
import os
import subprocess
import sys
import tempfile
from pathlib import Path
from statistics import median_high

_REPORT_KEYS = ("server_cores", "accepted_p50_ms", "accepted_p99_ms", "late_count", "steal_cores")
_COST_COUNT = 6


def _read_windows(path: Path) -> list[dict]:
    return [json.loads(line) | {"name": path.name} for line in path.read_text().splitlines()]


def _select_windows(windows_by_node: list[list[dict]]) -> list[dict]:
    """Return each node's window from the middle of the load."""
    replicas = (windows for windows in windows_by_node if "replica" in windows[0]["name"])
    busiest = max(replicas, key=lambda windows: sum(each["loop_cores"] for each in windows))
    min_cores = 0.7 * max(window["loop_cores"] for window in busiest)
    start = median_high(each["start"] for each in busiest if each["loop_cores"] >= min_cores)
    return [min(windows, key=lambda x: abs(x["start"] - start)) for windows in windows_by_node]


def _print_window(window: dict) -> None:
    costs = sorted(window["costs"].items(), key=lambda item: -item[1][0] * item[1][1])
    python_cores = sum(rate * ns for name, (rate, ns, _) in costs if name[0] != "(") / 1e9
    print(
        f"{window['name']}: process {window['process_cores']:.3f}, loop {window['loop_cores']:.3f},"
        f" Python {python_cores:.3f} cores; longest {window['longest_ms']:.1f} ms;",
        window["calls"],
    )
    for name, (rate, mean_ns, max_ns) in costs[:_COST_COUNT]:
        print(f" {rate:.0f}/s x {mean_ns / 1000:.0f} us (max {max_ns / 1000:.0f}) {name}")


def main() -> None:
    with tempfile.TemporaryDirectory() as directory:
        variables = {"PYTHONPATH": str(Path(__file__).parent), "PYTHON_COSTS_DIRECTORY": directory}
        command = [sys.executable, "-m", "cerise", "bench", "shifts", "--format", "json"]
        result = subprocess.run(
            command + sys.argv[1:], env=os.environ | variables, stdout=subprocess.PIPE, check=True
        )
        windows = _select_windows(list(map(_read_windows, Path(directory).iterdir())))
        by_load = sorted(windows, key=lambda window: window["loop_cores"])
    replicas = [window for window in by_load if "replica" in window["name"]]
    gateways = [window for window in by_load if "gateway" in window["name"]]
    for window in (replicas[-1], replicas[len(replicas) // 2], gateways[-1]):
        _print_window(window)
    report = json.loads(result.stdout)
    print(*(f"{key}={report[key]}" for key in _REPORT_KEYS))


if __name__ == "__main__":
    main()
