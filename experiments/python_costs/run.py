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

_REPORT_KEYS = ("server_cores", "accepted_p50_ms", "accepted_p99_ms", "late_count", "steal_cores")
_COST_COUNT = 6


def _read_typical_window(path: Path) -> dict:
    """Return the third busiest window, since the sites' handshakes may fill two."""
    windows = map(json.loads, path.read_text().splitlines())
    return sorted(windows, key=lambda window: window["loop_cores"])[-3] | {"name": path.name}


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
        windows = map(_read_typical_window, Path(directory).iterdir())
        by_load = sorted(windows, key=lambda window: window["loop_cores"])
    replicas = [window for window in by_load if "replica" in window["name"]]
    gateways = [window for window in by_load if "gateway" in window["name"]]
    for window in (replicas[-1], replicas[len(replicas) // 2], gateways[-1]):
        _print_window(window)
    report = json.loads(result.stdout)
    print(*(f"{key}={report[key]}" for key in _REPORT_KEYS))


if __name__ == "__main__":
    main()
