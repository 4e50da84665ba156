"""Random runs in which a group of three keeps fencing, restarting and readmitting members."""

import dataclasses
from collections import Counter

from tests.raft.scenario import NO_SNAPSHOTS, Scenario, run_with_faults
from tests.simulation.faults import RandomFaults
from tests.simulation.simulation import SIMULATION_OPTIONS

# Silent members are fenced as soon as they count as absent.
EAGER_FENCING_OPTIONS = dataclasses.replace(SIMULATION_OPTIONS, fence_after_silence_seconds=0.0)


def run_random_scenario(seed: int) -> Counter[str]:
    scenario = Scenario(
        seed, snapshot_interval=(3, 10, NO_SNAPSHOTS)[seed % 3], options=EAGER_FENCING_OPTIONS
    )
    # Longer than it takes to fence a member and compact the log.
    scenario.network.max_delay_seconds = 1.0
    scenario.start_load(mean_gap_seconds=0.015)
    faults = RandomFaults(
        scenario.simulation,
        mean_gap_seconds=(0.2, 0.5)[seed // 3 % 2],
        excluded_kinds=("clock_jump", "majority_clock_step", "group_isolation", "full_disk"),
        required_kinds=("second_restart",) * 5 + ("lossy_network",),
    )
    return run_with_faults(scenario, faults, 5.0)
