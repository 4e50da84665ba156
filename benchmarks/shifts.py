"""Run scenarios of `cerise bench shifts`, and print two lines of figures for each.

Usage: python benchmarks/shifts.py SCENARIO... [-- OPTIONS FOR EVERY RUN]
"""

import json
import subprocess
import sys
from pathlib import Path

RADIAL_TOPOLOGY_PATH = Path(__file__).with_name("radial.toml")
OPTIONS_BY_SCENARIO = {
    "accepted": "",
    "young": "--traffic young",
    "stored": "--stored 5000000",
    **{
        f"flood-{kind}": f"--flood {kind}"
        for kind in ("unfit", "lookups", "cancellations", "plain")
    },
    "refused": "--mix refused",
    "flexible": "--flexible",
    "flexible-refused": "--flexible --mix refused",
    "idle": "--rate 250",
    "rounds": "--rounds",
    "rounds-refused": "--rounds --mix refused",
    "radial": f"--topology {RADIAL_TOPOLOGY_PATH}",
    "kill": "--fault kill-leader",
    "pause": "--fault pause-leader",
    "machine": "--fault pause-machine",
    "slow": "--fault slow-machine",
    "throttled": "--fault throttled-machine",
    "stalls": "--fault repeated-stalls",
    "restart": "--fault rolling-restart",
    "partition": "--fault partition-region",
    "burst": "--burst 3",
    "storm": "--reconnect-storm 9000",
    "singles": "--rate 250000",
    "singles-refused": "--rate 250000 --mix refused",
    "batches": "--rate 1700000 --batch-size 500",
    "batches-refused": "--rate 1700000 --batch-size 500 --mix refused",
}
REPORT_KEYS = (
    *("disturbed", "steal_cores", "timeout_count", "late_count_by_stage", "flood"),
    *("burst_timely_per_second", "snapshot_accepted_p99_ms", "no_snapshot_accepted_p99_ms"),
    *("decided_per_second", "server_cores", "late_count", "overdue_count"),
    *("late_unknown_count", "late_cancelling_count", "unresolved_count", "repeat_count"),
    *("count_by_reason", "accepted_p50_ms", "accepted_p99_ms", "decided_p999_ms"),
    *("source_refused_p50_ms", "source_refused_p99_ms", "refused_p99_ms", "longest_gap_ms"),
    *(
        "accepted_energy_ratio",
        "election_count",
        "published_round_count",
        "model_download_count",
        "reconnect_seconds",
    ),
    *("generator_lag_p99_ms", "violations", "error"),
)


def run_scenario(name: str, extra_options: list[str]) -> int:
    """Print the non-zero figures, then cores (busiest process) and MiB by role."""
    options = [*OPTIONS_BY_SCENARIO[name].split(), *extra_options, "--format", "json"]
    result = subprocess.run(
        [sys.executable, "-m", "cerise", "bench", "shifts", *options], stdout=subprocess.PIPE
    )
    report = json.loads(result.stdout)
    figures = [f"{key}={report[key]}" for key in REPORT_KEYS if report.get(key)]
    usages = [
        f"{role} {usage['cpu_cores']} ({usage['busiest_process_cpu_cores']}) "
        f"waiting {usage['waiting_cores']} {usage['peak_memory_mib']:.0f} MiB"
        for role, usage in report.get("usage_by_role", {}).items()
    ]
    print(name, *extra_options, *figures, "\n   ", ", ".join(usages), flush=True)
    return result.returncode


def main() -> None:
    arguments = [*sys.argv[1:], "--"]
    names, extra_options = (
        arguments[: arguments.index("--")],
        arguments[arguments.index("--") + 1 : -1],
    )
    if not names or not set(names) <= set(OPTIONS_BY_SCENARIO):
        sys.exit(f"{__doc__}\nScenarios: {', '.join(OPTIONS_BY_SCENARIO)}")
    sys.exit(max(run_scenario(name, extra_options) for name in names))


if __name__ == "__main__":
    main()
