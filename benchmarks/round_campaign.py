"""Run many consecutive rounds on real processes, and check every published model byte for byte.

    python -m benchmarks.round_campaign --rounds 1000

Each model must equal a recomputation from the plain integer sum of the quantized updates. The
output is JSON: the precision margin in each tenth of the run shows whether the error grows.
"""

import argparse
import json
import statistics
import tempfile
import time
from pathlib import Path

from cerise.bench.resources import ResourceMonitor
from cerise.cluster.roles import TRAINING_ROLES
from cerise.rounds.operator.trainers import create_true_parameters
from tests.rounds.training_cluster import run_training_cluster


def measure_disk_mib(path: Path) -> float:
    sizes = [item.stat().st_size for item in path.glob("nodes/*/data/**/*") if item.is_file()]
    return round(sum(sizes) / 2**20, 1)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument("--rounds", type=int, default=1000)
    parser.add_argument("--parameter-set", choices=("secure", "insecure-test"), default="secure")
    arguments = parser.parse_args()

    with (
        tempfile.TemporaryDirectory() as directory,
        run_training_cluster(
            Path(directory), parameter_set=arguments.parameter_set, hidden_width=8
        ) as cluster,
    ):
        true_parameters = create_true_parameters(cluster.expected_state.layout.parameter_count)

        def compute_training_error() -> float:
            return float(abs(cluster.expected_state.parameters - true_parameters).mean())

        initial_error, start_time = compute_training_error(), time.monotonic()
        monitor = ResourceMonitor({s.pid: s.role for s in cluster.get_status(TRAINING_ROLES)})
        # run_round raises if a published model differs from the recomputation.
        summaries = [cluster.run_round() for _ in range(arguments.rounds)]
        margins = [item.precision_margin_bits for item in summaries if item.phase == "published"]
        step = max(1, len(margins) // 10)
        tenths = [margins[start : start + step] for start in range(0, len(margins), step)]
        result = {
            "exact_round_count": len(margins),
            "aborted_round_count": len(summaries) - len(margins),
            "elapsed_seconds": round(time.monotonic() - start_time),
            "median_margin_bits_by_tenth": [round(statistics.median(item), 2) for item in tenths],
            "lowest_margin_bits": round(min(margins), 2),
            "training_error": [initial_error, compute_training_error()],
            "memory_mib": {role: item.memory_series_mib for role, item in monitor.stop().items()},
        }
        time.sleep(1)
        print(json.dumps({**result, "disk_mib": measure_disk_mib(Path(directory))}))


if __name__ == "__main__":
    main()
