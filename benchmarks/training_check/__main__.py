"""Run training rounds on real processes under faults, capture their traffic, and check it.

    python -m benchmarks.training_check run DIRECTORY --profile policy --seed 1 --duration 900
    python -m benchmarks.training_check check DIRECTORY
    python -m benchmarks.training_check plant DIRECTORY

`check` exits with 1 on a violation. `plant` falsifies the capture in one way after another, and
exits with 1 if a check misses one. The directory holds every secret of the test cluster.
"""

import argparse
import json
import sys
from pathlib import Path

from benchmarks.training_check.campaign import PROFILES, run_campaign
from benchmarks.training_check.checks import find_violations, summarize_traffic
from benchmarks.training_check.planting import plant_violations
from benchmarks.training_check.record import index_traffic, load_capture


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("command", choices=("run", "check", "plant"))
    parser.add_argument("directory", type=lambda text: Path(text).resolve())
    parser.add_argument("--profile", choices=PROFILES, default="policy")
    parser.add_argument("--seed", type=int, default=0)
    parser.add_argument("--duration", type=float, default=900, help="seconds of faults")
    parser.add_argument("--old-python", help="the interpreter of the previous release")
    arguments = parser.parse_args()
    if arguments.command == "run":
        profile = PROFILES[arguments.profile]
        run_campaign(
            arguments.directory, profile, arguments.seed, arguments.duration, arguments.old_python
        )
    capture = load_capture(arguments.directory)
    if arguments.command == "plant":
        sys.exit(not plant_violations(capture))
    traffic = index_traffic(capture)
    violations = find_violations(traffic)
    examples = {name: [len(each), *each[:5]] for name, each in violations.items()}
    print(json.dumps({**summarize_traffic(traffic), "violations": examples}))
    sys.exit(bool(violations))


if __name__ == "__main__":
    main()
