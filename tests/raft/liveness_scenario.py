"""Random runs in which a minority of one group stays faulty."""

from collections import Counter

from tests.raft.scenario import NO_SNAPSHOTS, Scenario
from tests.simulation.liveness import MinorityFaults


def require_commits(scenario: Scenario) -> None:
    """Require that a running load commits new payloads."""
    entries = scenario.group.checker.entries
    first_index = len(entries)
    scenario.run_until(lambda: sum(bool(x.payload) for x in entries[first_index:]) >= 5, 5.0)


def run_random_scenario(seed: int) -> Counter[str]:
    scenario = Scenario(
        seed,
        member_count=5 if seed % 4 == 3 else 3,
        snapshot_interval=(7, 30, NO_SNAPSHOTS)[seed % 3],
    )
    scenario.start_load(mean_gap_seconds=0.015)
    faults = MinorityFaults(scenario.simulation, (0.03, 0.1, 0.2)[seed // 12 % 3])
    counts = faults.check_liveness(lambda: require_commits(scenario))
    scenario.check_progress()
    return counts
