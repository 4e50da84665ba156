"""Random runs in which a group keeps fencing, restarting and readmitting members."""

import dataclasses
from collections import Counter

from tests.raft.scenario import NO_SNAPSHOTS, Scenario, run_with_faults
from tests.simulation.faults import RandomFaults
from tests.simulation.node import SimulatedNode
from tests.simulation.simulation import SIMULATION_OPTIONS

# Silent members are fenced as soon as they count as absent.
EAGER_FENCING_OPTIONS = dataclasses.replace(SIMULATION_OPTIONS, fence_after_silence_seconds=0.0)


class PairedAbsences(RandomFaults):
    """For a group of five: two members are absent at once, and others stop, restart or hang."""

    def _restart_second_member(self, node: SimulatedNode) -> None:
        second, third = self._random.sample([n for n in node.group.nodes if n is not node], 2)
        super()._restart_second_member(node)
        super()._restart_second_member(second)
        inject = self._random.choice([self._stop_node, self._stall_disk, self._crash_node])
        delay_seconds = self._random.uniform(0.2, 1.0)
        self._simulation.call_later(delay_seconds, self._inject_unless_healed, inject, third)


def run_random_scenario(seed: int, member_count: int = 3) -> Counter[str]:
    scenario = Scenario(
        seed,
        member_count,
        snapshot_interval=(3, 10, NO_SNAPSHOTS)[seed % 3],
        options=EAGER_FENCING_OPTIONS,
    )
    # Longer than it takes to fence a member and compact the log.
    scenario.network.max_delay_seconds = 1.0
    scenario.start_load(mean_gap_seconds=0.015)
    faults = (RandomFaults if member_count == 3 else PairedAbsences)(
        scenario.simulation,
        mean_gap_seconds=(0.2, 0.5)[seed // 3 % 2] * (member_count // 2),
        excluded_kinds=("clock_jump", "majority_clock_step", "group_isolation", "full_disk"),
        required_kinds=("second_restart",) * 5 + ("lossy_network",),
    )
    return run_with_faults(scenario, faults, 5.0)
