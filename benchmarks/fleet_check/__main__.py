"""Run `cerise fleet run` under faults, and check each site's guarantees.

    python -m benchmarks.fleet_check run DIRECTORY --seed 1 --duration 1500
    python -m benchmarks.fleet_check check DIRECTORY
    python -m benchmarks.fleet_check plant DIRECTORY

The check compares what each site's equipment applied with the export of the shifts, and exits with
1 on a violation. `plant` falsifies the record, and exits with 1 if a check misses that.
"""

import argparse
import json
import sys
from pathlib import Path

from benchmarks.fleet_check.campaign import Campaign
from benchmarks.fleet_check.checks import find_violations, summarize_record
from benchmarks.fleet_check.planting import plant_violations
from benchmarks.fleet_check.record import load_record


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("command", choices=("run", "check", "plant"))
    parser.add_argument("directory", type=lambda text: Path(text).resolve())
    parser.add_argument("--seed", type=int, default=0)
    parser.add_argument("--duration", type=float, default=1500, help="seconds of faults")
    arguments = parser.parse_args()
    if arguments.command == "run":
        Campaign(arguments.directory, arguments.seed, arguments.duration).run_faults()
    if arguments.command == "plant":
        sys.exit(not plant_violations(arguments.directory))
    record = load_record(arguments.directory)
    violations = find_violations(record)
    examples = {name: [len(each), *each[:5]] for name, each in violations.items()}
    print(json.dumps({**summarize_record(record), "violations": examples}))
    sys.exit(bool(violations))


if __name__ == "__main__":
    main()
