"""Run `cerise fleet run` under faults, and check each site's guarantees.

    python -m benchmarks.fleet_check run DIRECTORY --seed 1 --duration 1500
    python -m benchmarks.fleet_check run DIRECTORY --depots 1000 --workers 1
    python -m benchmarks.fleet_check check DIRECTORY
    python -m benchmarks.fleet_check plant DIRECTORY

The check compares what each site's equipment applied with the export of the shifts, and exits with
1 on a violation. `plant` falsifies the record, and exits with 1 if a check misses that.
"""

import argparse
import json
import sys
from pathlib import Path

from benchmarks.fleet_check.campaign import DATA_CENTERS_BY_REGION, Campaign
from benchmarks.fleet_check.checks import find_violations, summarize_record
from benchmarks.fleet_check.depots import DepotCampaign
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
    parser.add_argument("--depots", type=int, help="run this many depots, and banks among them")
    parser.add_argument("--workers", type=int, default=1, help="of the depots' fleet, up to 4")
    parser.add_argument("--vehicles", type=int, default=20, help="at each depot")
    arguments = parser.parse_args()
    common = arguments.directory, arguments.seed, arguments.duration
    if arguments.command == "run" and arguments.depots:
        DepotCampaign(*common, arguments.depots, arguments.workers, arguments.vehicles).run_faults()
    elif arguments.command == "run":
        Campaign(*common, DATA_CENTERS_BY_REGION).run_faults()
    if arguments.command == "plant":
        sys.exit(not plant_violations(arguments.directory))
    record = load_record(arguments.directory)
    violations = find_violations(record)
    has_data_centers = any(x["kind"] == "data_center" for x in record.settings_by_site.values())
    if has_data_centers and not any(x["reason"] == "curtailed" for x in record.shifts.values()):
        violations["no_coverage"] = ["no shift was curtailed"]
    examples = {name: [len(each), *each[:5]] for name, each in violations.items()}
    print(json.dumps({**summarize_record(record), "violations": examples}))
    sys.exit(bool(violations))


if __name__ == "__main__":
    main()
