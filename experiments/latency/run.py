"""Run `cerise bench shifts` with patched replicas, and print where the time goes.

Usage: python experiments/latency/run.py VARIANT[+VARIANT...]... [-- OPTIONS FOR EVERY RUN]
"""

import json
import os
import subprocess
import sys
import tempfile
from pathlib import Path

import numpy as np
from alternation import WINDOW_SECONDS

from cerise.bench.shifts.history import REQUEST_DTYPE, Action, map_rows
from cerise.protocol.codes import Status

# A request that is sent this close to the end of a window may be decided in the next one.
_SWITCH_MARGIN_SECONDS = 0.05


def format_quantiles(seconds) -> str:
    """Return p50/p99/maximum in milliseconds."""
    return "/".join(f"{1000 * value:.1f}" for value in np.quantile(seconds, [0.5, 0.99, 1]))


def describe_probes(directory: Path, start_seconds: float, duration_seconds: float) -> str:
    """Summarize the leader with the most CPU time, and then all nodes."""
    replicas = []
    for path in directory.glob("*.npz"):
        samples = {}
        for name, rows in np.load(path).items():
            offsets = rows[:, 0] - start_seconds
            samples[name] = np.column_stack([offsets, rows[:, 1]])[
                (offsets > 0) & (offsets < duration_seconds)
            ]
        replicas.append({name: rows for name, rows in samples.items() if len(rows)})
    leaders = [each for each in replicas if "total_user" in each and "commit" in each]
    busiest = max(leaders, key=lambda each: np.ptp(each["total_user"][:, 1]))
    parts = [f"entries/s {len(busiest['write']) / duration_seconds:.0f}"]
    for name in ("user", "system", "wait"):
        elapsed_seconds, total_seconds = np.ptp(busiest[f"total_{name}"], axis=0)
        parts.append(f"{name} {total_seconds / elapsed_seconds:.2f}")
    for name in ("batch", "commit", "write", "peer"):
        parts.append(f"{name} {format_quantiles(busiest[name][:, 1])}")
    parts.append("all:")
    for name in ("commit", "follower_write", "gateway_tick", "gc", "freeze", "slow_step"):
        if rows := [each[name][:, 1] for each in replicas if name in each]:
            parts.append(f"{name} {sum(map(len, rows))}x{format_quantiles(np.concatenate(rows))}")
    for name in ("stall_cpu", "stall_wait", "stall_other"):
        durations = [seconds for each in replicas if name in each for seconds in each[name][:, 1]]
        parts.append(f"{name} {len(durations)}x{1000 * sum(durations):.0f}")
    freeze_times = busiest.get("freeze", np.empty((0, 2)))[:, 0]
    return " ".join([*parts, "freeze_at", *(f"{seconds:.1f}" for seconds in freeze_times)])


def describe_windows(directory: Path, start_seconds: float, is_alternating: bool) -> str:
    """Return the acceptances' p99 in each window, or how the patched windows differ."""
    rows = np.concatenate([map_rows(path, REQUEST_DTYPE) for path in directory.glob("*.history")])
    rows = rows[(rows["action"] == Action.RESERVE) & (rows["status"] == Status.ACCEPTED)]
    latencies_ms = (rows["response_us"] - rows["send_us"]) / 1000
    windows, offsets = np.divmod(start_seconds + rows["send_us"] / 1e6, WINDOW_SECONDS)
    if is_alternating:
        windows[offsets > WINDOW_SECONDS - _SWITCH_MARGIN_SECONDS] = np.nan
    numbers = np.arange(np.nanmin(windows), np.nanmax(windows) + 1)
    quantiles_ms = np.array(
        [np.quantile(latencies_ms[windows == number], [0.5, 0.99]) for number in numbers]
    )
    if not is_alternating:
        return "p99_series " + " ".join(f"{value:.0f}" for value in quantiles_ms[:, 1])
    is_patched = numbers % 2 == 1
    # Each difference is between two adjacent windows, patched minus shipped.
    differences_ms = np.diff(quantiles_ms, axis=0) * np.where(is_patched[1:], 1, -1)[:, None]
    return " ".join(
        f"window_{name} shipped {np.median(quantiles_ms[~is_patched, column]):.1f} "
        f"patched {np.median(quantiles_ms[is_patched, column]):.1f} "
        f"difference {np.median(differences_ms[:, column]):+.1f} "
        f"faster {np.mean(differences_ms[:, column] < 0):.0%}"
        for column, name in enumerate(("p50", "p99"))
    )


def run_variant(variant: str, options: list[str]) -> int:
    with tempfile.TemporaryDirectory(prefix="cerise-latency-") as name:
        directory = Path(name)
        environment = os.environ | {
            "PYTHONPATH": str(Path(__file__).resolve().parent),
            "CERISE_VARIANTS": variant,
            "CERISE_PROBE_DIRECTORY": name,
        }
        command = [sys.executable, "-m", "cerise", "bench", "shifts", *options, "--format", "json"]
        result = subprocess.run(
            [*command, "--keep", directory / "history"], stdout=subprocess.PIPE, env=environment
        )
        report = json.loads(result.stdout)
        if "error" in report:
            print(variant, report["error"])
            return result.returncode
        record = json.loads((directory / "history" / "run.json").read_bytes())
        start_seconds = record["start_unix_us"] / 1e6
        print(
            variant,
            *options,
            f"decided/s {report['decided_per_second']}",
            *(
                f"{kind} {report[f'{kind}_p50_ms']}/{report[f'{kind}_p99_ms']}"
                for kind in ("accepted", "source_refused")
                if report[f"{kind}_p50_ms"]
            ),
            *(f"{kind} {report[f'{kind}_count']}" for kind in ("late", "election", "violation")),
            f"lag {report['generator_lag_p99_ms']}",
            "cores/waiting",
            *(
                f"{role} {usage['cpu_cores']}/{usage['waiting_cores']}"
                for role, usage in report["usage_by_role"].items()
            ),
            describe_probes(directory, start_seconds, record["duration_seconds"]),
            describe_windows(directory / "history", start_seconds, "alternate" in variant),
            flush=True,
        )
        return result.returncode


def main() -> None:
    arguments = [*sys.argv[1:], "--"]
    separator_index = arguments.index("--")
    if separator_index == 0:
        sys.exit(__doc__)
    options = arguments[separator_index + 1 : -1]
    sys.exit(max(run_variant(variant, options) for variant in arguments[:separator_index]))


if __name__ == "__main__":
    main()
