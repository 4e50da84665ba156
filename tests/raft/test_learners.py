"""Learners, and the move of a member to a learner's machine."""

import dataclasses
from collections import Counter, defaultdict
from contextlib import nullcontext

import pytest

from cerise.config.raft import STANDBY_SLOT
from cerise.raft.core.core import RaftCore
from cerise.raft.core.messages import Append, VoteRequest
from cerise.raft.core.timing import RaftOptions
from cerise.raft.kernels import commitment
from tests.raft.membership_scenarios import run_move_scenario
from tests.raft.planted_bugs import SAFETY_VIOLATION, mutate_function, mutate_kernel
from tests.raft.scenario import Scenario
from tests.raft.scripting import finish_scenario, hold_also, permit_campaigns
from tests.simulation.events import InvariantError
from tests.simulation.faults import DAY_MS
from tests.simulation.membership import SUCCESSOR_SLOT, Move, add_learner
from tests.simulation.simulation import SIMULATION_OPTIONS


def expect_violation(is_expected):
    return pytest.raises(InvariantError, match=SAFETY_VIOLATION) if is_expected else nullcontext()


def start_move(scenario, node):
    move = Move(scenario.group, node.slot)
    scenario.commit_payload(b"before the move")
    scenario.run_until(lambda: scenario.has_final_state(move.successor))
    return move


@pytest.mark.parametrize("first_seed", [0, 10])
def test_moves_under_random_faults_preserve_safety_and_progress(first_seed):
    counts = sum(map(run_move_scenario, range(first_seed, first_seed + 10)), Counter())
    assert counts["moves"] > 20 and counts["reinstatements"] > 5


def test_learners_get_a_snapshot_and_the_log_but_no_admission():
    scenario = Scenario(snapshot_interval=7)
    scenario.start_load()
    scenario.run_for(1.0)
    learners = [add_learner(scenario.group, slot) for slot in (SUCCESSOR_SLOT, STANDBY_SLOT)]
    scenario.run_for(0.5)
    scenario.get_leader().restart()
    scenario.check_progress()
    for learner in learners:
        scenario.run_until(lambda node=learner: scenario.has_final_state(node))
        assert learner.raft.get_status().installed_snapshot_count > 0
        assert learner.raft.is_recovering and learner.raft.core.is_settled()
        assert sorted(learner.raft.state.log.admission_by_slot) == [0, 1, 2]


def test_group_never_waits_for_a_learner_or_fences_it():
    options = dataclasses.replace(SIMULATION_OPTIONS, fence_after_silence_seconds=0.0)
    scenario = Scenario(options=options)
    leader = scenario.get_leader()
    learner = start_move(scenario, leader).successor
    learner.raft.begin_stop()
    scenario.run_for(0.05)
    assert not learner.raft.core.is_stop_pending() and leader.raft.state.stopping_member is None
    learner.crash()
    scenario.run_for(1.0)
    scenario.commit_payload(b"without the learner", timeout_seconds=0.01)
    assert leader.raft.state.log.fence_index_by_slot == {}
    assert leader.raft.core.leader.has_only_healthy_followers()


def test_learner_gets_entries_once_a_heartbeat():
    # With the simulator's small cache, some would be read back from the disk.
    scenario = Scenario(options=RaftOptions())
    learner = start_move(scenario, scenario.nodes[0]).successor
    times_by_name = defaultdict(set)
    scenario.network.should_hold = lambda packet: (
        isinstance(packet.message, Append)
        and times_by_name[packet.destination].add(scenario.simulation.now)
    )
    scenario.start_load(mean_gap_seconds=0.001)
    scenario.run_for(1.0)
    max_count = 1 + 1.0 / SIMULATION_OPTIONS.heartbeat_seconds
    assert len(times_by_name.pop(learner.name)) <= max_count
    assert min(map(len, times_by_name.values())) > 2 * max_count


def test_learner_clocks_do_not_count():
    scenario = Scenario()
    leader, follower, _ = scenario.list_nodes_leader_first()
    for slot in (SUCCESSOR_SLOT, STANDBY_SLOT):
        add_learner(scenario.group, slot).clock_offset_ms = follower.clock_offset_ms = DAY_MS
    scenario.run_for(1.0)
    assert leader.raft.clock.get_later_wall_time_ms(scenario.simulation.now) == 0


@pytest.mark.parametrize("has_bug", [False, True])
def test_leader_and_learner_commit_nothing(has_bug, monkeypatch):
    if has_bug:
        # The learner's acknowledgements count for the slot after the leader's.
        old, new = "values[slot] = 0", "values[(member.slot + 1) % 3] = values[slot]"
        mutate_kernel(monkeypatch, commitment.compute_quorum_value, old, new)
    scenario = Scenario()
    leader, *followers = scenario.list_nodes_leader_first()
    with expect_violation(has_bug):
        start_move(scenario, leader)
        scenario.run_for(0.1)
        for follower in followers:
            follower.pause()
        leader.application.propose(b"on two disks")
        scenario.run_for(1.0)
        assert not scenario.is_committed(b"on two disks") and not leader.raft.is_leader
        finish_scenario(scenario)


@pytest.mark.parametrize("has_bug", [False, True])
def test_learner_is_not_elected_in_place_of_an_absent_member(has_bug, monkeypatch):
    if has_bug:
        mutate_function(
            monkeypatch, RaftCore._handle_election_timeout, " and not state.is_learner", ""
        )
    scenario = Scenario()
    leader, first, second = scenario.list_nodes_leader_first()
    learner = start_move(scenario, leader).successor
    old_disk = first.copy_disk()
    scenario.network.partition([leader.name], [second.name, learner.name])
    permit_campaigns(scenario, learner)
    scenario.commit_payload(b"on the leader and the first follower")
    leader.pause()
    first.restore_old_disk(old_disk)
    first.start()
    with expect_violation(has_bug):
        scenario.run_for(2.0)
        finish_scenario(scenario)


@pytest.mark.parametrize("waits_for_successor", [True, False])
def test_successor_has_the_entries_of_its_predecessor(waits_for_successor):
    """Otherwise a move beside one rolled-back disk would lose an entry."""
    scenario = Scenario()
    leader, predecessor, third = scenario.list_nodes_leader_first()
    move = start_move(scenario, predecessor)
    old_disk = leader.copy_disk()
    scenario.network.partition([leader.name], [third.name, move.successor.name])
    permit_campaigns(scenario)
    scenario.commit_payload(b"on the leader and the predecessor")
    move.retire_predecessor()
    leader.restore_old_disk(old_disk)
    assert not move.is_successor_current()
    with expect_violation(not waits_for_successor):
        move.reinstate_predecessor() if waits_for_successor else move.hand_over()
        finish_scenario(scenario)


@pytest.mark.parametrize("retires_predecessor", [True, False])
def test_predecessor_ends_before_its_successor_votes(retires_predecessor):
    """One member has the revision that hands over the slot, and the other does not."""
    scenario = Scenario()
    leader, predecessor, outdated = scenario.list_nodes_leader_first()
    move = start_move(scenario, predecessor)
    permit_campaigns(scenario, leader)
    hold_also(
        scenario,
        lambda packet: packet.destination == outdated.name and isinstance(packet.message, Append),
    )
    if retires_predecessor:
        move.retire_predecessor()
    predecessor.pause()
    move.hand_over()
    leader.restart()
    scenario.commit_payload(b"on the leader and the successor")
    leader.pause()
    # The outdated member's connection for the slot still leads to the predecessor.
    scenario.network.register(predecessor.name, "group", predecessor.receive_message)
    move.successor.pause()
    scenario.network.should_hold = lambda packet: (
        isinstance(packet.message, VoteRequest) and packet.source != outdated.name
    )
    predecessor.resume()
    with expect_violation(not retires_predecessor):
        scenario.run_for(1.0)
        scenario.network.register(predecessor.name, "group", move.successor.receive_message)
        finish_scenario(scenario)


@pytest.mark.parametrize("victim_index", range(4))
@pytest.mark.parametrize("step_index", range(5))
def test_move_survives_a_kill_at_every_step(step_index, victim_index):
    scenario = Scenario(seed=4 * step_index + victim_index, snapshot_interval=30)
    scenario.start_load()
    scenario.run_for(0.5)
    nodes = scenario.list_nodes_leader_first()
    move = Move(scenario.group, nodes[step_index % 2].slot)
    victim = [*nodes, move.successor][victim_index]

    def kill_at(index):
        if index == step_index:
            victim.crash()
            scenario.simulation.call_later(0.1, victim.start)

    kill_at(0)
    scenario.run_for(0.5)
    kill_at(1)
    while True:
        scenario.run_until(scenario.group.is_healthy)
        move.retire_predecessor()
        kill_at(2)
        scenario.run_for(0.05)
        if move.is_successor_current():
            break
        move.reinstate_predecessor()
        step_index = None
    kill_at(3)
    move.hand_over()
    scenario.run_for(0.002)
    kill_at(4)
    scenario.check_progress()
    assert move.successor in scenario.nodes


def test_leaving_leader_hands_over():
    scenario = Scenario()
    leader = scenario.get_leader()
    leader.raft.is_leaving = True
    scenario.run_until(lambda: scenario.group.get_leader() not in (None, leader), 0.2)
