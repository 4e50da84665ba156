"""Moves and growths under random faults, which also hit the learners."""

from collections import Counter
from collections.abc import Iterator

from tests.raft.scenario import Scenario, create_random_scenario, run_with_faults
from tests.simulation.disk import DiskImage
from tests.simulation.membership import Move, add_future_members, begin_growth
from tests.simulation.node import SimulatedNode

_FAULT_SECONDS = 3.0


def disturb_learner(learner: SimulatedNode, old_disks: list[DiskImage]) -> None:
    simulation = learner.simulation
    old_disks.append(learner.copy_disk())
    disturb, undo = simulation.random.choice(
        [
            (learner.crash, learner.start),
            (lambda: learner.crash(is_power_loss=True), learner.start),
            (learner.wipe_disk, learner.start),
            (lambda: learner.restore_old_disk(simulation.random.choice(old_disks)), learner.start),
            (learner.pause, learner.resume),
            (lambda: simulation.network.isolate([learner.name]), simulation.network.heal),
        ]
    )
    disturb()
    simulation.call_later(0.1 * simulation.random.random(), undo)


def _move_members(
    scenario: Scenario, counts: Counter[str], move_class: type[Move]
) -> Iterator[None]:
    """Yield between the steps. Unlike the command, it does not wait for a healthy group."""
    group, random = scenario.group, scenario.simulation.random
    end_time = scenario.simulation.now + _FAULT_SECONDS
    while scenario.simulation.now < end_time:
        move = move_class(group, random.randrange(len(group.nodes)))
        predecessor, old_disks = move.predecessor, []
        is_retired = False
        while scenario.simulation.now < end_time:
            if random.random() < 0.1:
                disturb_learner(move.successor, old_disks)
            yield
            if not is_retired:
                is_retired = predecessor.is_running and random.random() < 0.3
                if is_retired:
                    move.retire_predecessor()
                continue
            # Until its Rejoin the successor's disk is not established, so most others must be.
            lost_count = sum(
                node is predecessor or node.has_lost_data or node.is_corrupted
                for node in group.nodes
            )
            if move.is_successor_current() and 2 * lost_count < len(group.nodes):
                move.hand_over()
                move.successor.has_lost_data = True
                counts["moves"] += 1
                is_retired = False
                break
            if random.random() < 0.3:
                move.reinstate_predecessor()
                counts["reinstatements"] += 1
                is_retired = False
        if is_retired:
            move.reinstate_predecessor()
        yield


def run_steps(scenario: Scenario, steps: Iterator[None]) -> None:
    """Advance `steps` at random times until it ends."""
    if next(steps, True) is None:
        delay_seconds = scenario.simulation.random.expovariate(1 / 0.02)
        scenario.simulation.call_later(delay_seconds, run_steps, scenario, steps)


def run_move_scenario(seed: int, move_class: type[Move] = Move) -> Counter[str]:
    scenario, faults = create_random_scenario(seed)
    counts: Counter[str] = Counter()
    run_steps(scenario, _move_members(scenario, counts, move_class))
    counts += run_with_faults(scenario, faults, _FAULT_SECONDS + 0.5)
    for learner in scenario.group.learner_by_slot.values():
        scenario.run_until(lambda node=learner: scenario.has_final_state(node))
    return counts


def run_growth_scenario(seed: int) -> Counter[str]:
    """Grow from three members to five at a random time."""
    scenario, faults = create_random_scenario(seed, member_count=3)
    simulation, counts = scenario.simulation, Counter[str]()
    add_future_members(scenario.group)
    scenario.run_for(0.1)
    simulation.call_later(simulation.random.random(), begin_growth, scenario.group)

    def inject_at_each_step(states: set[tuple[int, int]]) -> None:
        """The steps take milliseconds, so faults at random times would rarely meet them."""
        leader = scenario.group.get_leader()
        if leader is not None and not faults.is_healed:
            state = leader.raft.state
            if (state.member_count, state.old_member_count) not in states:
                states.add((state.member_count, state.old_member_count))
                counts["faults_at_a_step"] += 1
                faults.inject_random_fault()
                faults.inject_random_fault()
        if not faults.is_healed:
            simulation.call_later(0.0005, inject_at_each_step, states)

    inject_at_each_step({(3, 3)})
    counts += run_with_faults(scenario, faults, _FAULT_SECONDS)
    scenario.run_until(lambda: scenario.group.checker.old_member_count is None)
    return counts
