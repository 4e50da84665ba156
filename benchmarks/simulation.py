"""Run a deterministic simulation over many seeds, and print what happened as JSON.

Usage: python -m benchmarks.simulation --scenario raft --count 100000
"""

import argparse
import functools
import importlib
import json
import logging
import os
import sys
import time
import traceback
from collections import Counter
from concurrent.futures import ProcessPoolExecutor

import structlog

# Each module has `run_random_scenario(seed) -> Counter`, which raises on a violation.
MODULE_BY_SCENARIO = {
    "raft": "tests.raft.scenario",
    "fencing": "tests.raft.fencing_scenario",
    "fencing-five": "tests.raft.fencing_scenario",
    "promotion": "tests.raft.promotion_scenario",
    "liveness": "tests.raft.liveness_scenario",
    "reservations-liveness": "tests.reservations.simulation.liveness_scenario",
    "reservations": "tests.reservations.simulation.scenario",
    "flexible": "tests.reservations.simulation.scenario",
    "early-answers": "tests.reservations.simulation.early_response_scenario",
    "lost-votes": "tests.reservations.simulation.early_response_scenario",
    "region-loss": "tests.reservations.simulation.region_loss.scenario",
    "region-loss-counters": "tests.reservations.simulation.region_loss.scenario",
    "region-loss-schedules": "tests.reservations.simulation.region_loss.schedules",
    "region-loss-clocks": "tests.reservations.simulation.region_loss.fast_clocks",
    "region-loss-retention": "tests.reservations.simulation.region_loss.retention",
    "rounds": "tests.rounds.simulated_log",
    "operators": "tests.rounds.simulation.scenario",
}
OPTIONS_BY_SCENARIO = {
    "fencing-five": {"member_count": 5},
    "region-loss-counters": {"has_further_counters": True},
    "flexible": {"is_flexible": True},
    "lost-votes": {"has_early_responses": False},
}


def run_seed(scenario: str, seed: int) -> Counter[str]:
    structlog.configure(wrapper_class=structlog.make_filtering_bound_logger(logging.CRITICAL))
    module = importlib.import_module(MODULE_BY_SCENARIO[scenario])
    try:
        return module.run_random_scenario(seed, **OPTIONS_BY_SCENARIO.get(scenario, {}))
    except Exception:
        print(f"seed {seed} failed:\n{traceback.format_exc(limit=-3)}", file=sys.stderr)
        return Counter(failed_seeds=1)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--scenario", choices=MODULE_BY_SCENARIO, required=True)
    parser.add_argument("--first-seed", type=int, default=0)
    parser.add_argument("--count", type=int, default=1000)
    parser.add_argument("--step", type=int, default=1, help="difference between two seeds")
    parser.add_argument("--processes", type=int, default=os.cpu_count())
    arguments = parser.parse_args()
    seeds = range(arguments.first_seed, sys.maxsize, arguments.step)[: arguments.count]
    start_time = time.monotonic()
    totals = Counter(seeds=len(seeds), failed_seeds=0)
    run_scenario_seed = functools.partial(run_seed, arguments.scenario)
    with ProcessPoolExecutor(arguments.processes) as executor:
        chunk_size = 1 if arguments.scenario.startswith(("operators", "region-loss")) else 20
        for counts in executor.map(run_scenario_seed, seeds, chunksize=chunk_size):
            totals.update(counts)
    print(json.dumps({**totals, "seconds": round(time.monotonic() - start_time)}))
    sys.exit(1 if totals["failed_seeds"] else 0)


if __name__ == "__main__":
    main()
