"""Time the cryptography of one round of 14 operators on one core. The output is JSON.

taskset -c 0 python benchmarks/aggregation.py --layout hybrid --parameter-count 3000000
"""

import argparse
import json

from cerise.bench.rounds.compute import measure_compute
from cerise.crypto import UpdateFormat


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument("--layout", choices=("hybrid", "direct"), default="hybrid")
    parser.add_argument("--parameter-count", type=int, default=3_000_000)
    parser.add_argument("--repeats", type=int, default=3)
    arguments = parser.parse_args()
    update_format = UpdateFormat(arguments.parameter_count, 1.0, layout=arguments.layout)
    report = measure_compute(update_format, "secure", arguments.repeats)
    print(json.dumps({**vars(arguments), **report}))


if __name__ == "__main__":
    main()
