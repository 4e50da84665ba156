"""Promotions of a standby under random faults, which also hit the standby and the handback."""

from collections import Counter

from tests.raft.membership_scenarios import disturb_learner
from tests.raft.scenario import Scenario, create_random_scenario
from tests.simulation.faults import RandomFaults
from tests.simulation.membership import add_standby, promote_standby
from tests.simulation.node import SimulatedNode

# A fault of the standby usually needs another promotion, so later epochs have none.
_MAX_DISTURBED_COUNT = 5
_MAX_PROMOTION_COUNT = 10


def _run_epoch(scenario: Scenario, standby: SimulatedNode, counts: Counter[str]) -> None:
    """Promote `standby`, and return some time after the last fault."""
    simulation, random, old_disks = scenario.simulation, scenario.simulation.random, []
    promote_standby(scenario.group)
    counts["promotions"] += 1
    may_disturb = counts["promotions"] <= _MAX_DISTURBED_COUNT
    faults = RandomFaults(simulation, random.choice((0.03, 0.1, 0.3)))
    for node in scenario.nodes:
        simulation.call_later(0.5 * random.random(), node.start)

    def inject_at_handback() -> None:
        """It takes milliseconds, so faults at random times would rarely meet it."""
        if faults.is_healed:
            return
        if standby.raft.state.is_sole_voter:
            simulation.call_later(0.001, inject_at_handback)
            return
        counts["faults_at_a_handback"] += 1
        for _ in range(2):
            simulation.call_later(0.05 * random.random(), faults.inject_random_fault)
        if may_disturb and random.random() < 0.5:
            simulation.call_later(0.05 * random.random(), disturb_learner, standby, old_disks)

    inject_at_handback()
    for _ in range(10):
        faults.run(0.15)
        if standby.raft.state.is_hard_state_durable:
            old_disks.append(standby.copy_disk())
            if may_disturb and random.random() < 0.1:
                disturb_learner(standby, old_disks)
    scenario.run_for(0.1)
    faults.heal()
    scenario.run_for(2.0)
    faults.heal()
    counts += faults.counts


def run_random_scenario(seed: int) -> Counter[str]:
    """Repeat the promotion until the members serve, and then lose them once more."""
    scenario, faults = create_random_scenario(seed)
    group, counts = scenario.group, Counter[str]()
    standby = add_standby(group)
    faults.run(0.5)
    scenario.run_for(1.3)
    faults.heal()
    scenario.run_until(lambda: group.is_healthy() and standby.raft.applied_index > 0)
    # The standby's log may end with a fence.
    scenario.nodes[seed % 3].crash()
    scenario.run_for(0.5 * scenario.simulation.random.random())
    while counts["handbacks"] < 2:
        assert counts["promotions"] < _MAX_PROMOTION_COUNT, f"seed={seed}: no progress"
        _run_epoch(scenario, standby, counts)
        if standby.raft.state.is_sole_voter or group.get_leader():
            scenario.check_progress()
            scenario.run_until(lambda: scenario.has_final_state(standby))
            scenario.start_load(mean_gap_seconds=0.008)
            counts["handbacks"] += 1
    return counts + Counter(entries=len(group.checker.entries))
