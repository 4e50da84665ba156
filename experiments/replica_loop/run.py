"""Run `benchmarks/shifts.py` with a variant of the replica, and print where its time goes.

Usage: python experiments/replica_loop/run.py SETTING[=VALUE],... SCENARIO [-- OPTIONS]
The settings are in `sitecustomize.py`. Any other word, such as `shipped`, changes nothing.
Run it in a checkout of 74eac43.
"""

import json
import os
import re
import subprocess
import sys
import tempfile
from pathlib import Path

import numpy as np

BIN_SECONDS = 0.2
FIGURE_PATTERN = (
    r"\w*(?:cores|p50_ms|p99_ms|late_count|per_second|violations|error)=\S+|\w+ [\d.]+ \(.*?\)"
)


def main() -> None:
    variant, *arguments = sys.argv[1:]
    with tempfile.TemporaryDirectory() as directory:
        environment = os.environ | {
            "PYTHONPATH": str(Path(__file__).parent.resolve()),
            "REPLICA_VARIANT": variant,
            "SAMPLE_DIRECTORY": directory,
        }
        command = [sys.executable, "benchmarks/shifts.py", *arguments]
        output = subprocess.run(command, env=environment, text=True, stdout=subprocess.PIPE).stdout
        replicas = [json.loads(path.read_text()) for path in Path(directory).iterdir()]
    print(variant, *arguments, *re.findall(FIGURE_PATTERN, output))
    times = sorted(sample[0] for replica in replicas for sample in replica.get("batch", ()))

    def select_samples(name: str) -> np.ndarray:
        samples = np.array([sample for replica in replicas for sample in replica.get(name, ())])
        return samples[(samples[:, 0] > times[len(times) // 5]) & (samples[:, 0] < times[-50])]

    for name in ("write", "commit", "answer"):
        percentiles_ms = 1000 * np.percentile(select_samples(name)[:, 1], [50, 99, 100])
        print(f" {name}", "/".join(f"{value:.1f}" for value in percentiles_ms), end="")
    responses = select_samples("answer")
    bins = responses[:, 0] // BIN_SECONDS
    p95_ms = (1000 * np.percentile(responses[bins == each, 1], 95) for each in np.unique(bins))
    print("\n answer p95 over time:", *map(round, p95_ms), end="")
    stalls = select_samples("stall")
    total_ms, running_ms, queued_ms = (1000 * stalls[:, 1:].sum(axis=0)).round()
    print(f"\n {len(stalls)} stalls: {total_ms} ms, running {running_ms}, queued {queued_ms}")


if __name__ == "__main__":
    main()
