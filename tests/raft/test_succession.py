"""A successor that continues its predecessor's incarnation."""

from collections import Counter

import pytest

from cerise.raft.core import fencing, succession
from cerise.raft.core.messages import Append, VoteRequest
from cerise.raft.member.member import RaftMember
from tests.raft.membership_scenarios import run_move_scenario
from tests.raft.planted_bugs import mutate_function
from tests.raft.scenario import Scenario
from tests.raft.scripting import finish_scenario, is_vote_message, permit_campaigns
from tests.raft.test_learners import expect_violation
from tests.simulation.membership import InheritingMove


def start_move(**options):
    scenario = Scenario(**options)
    leader, predecessor, third = scenario.list_nodes_leader_first()
    move = InheritingMove(scenario.group, predecessor.slot)
    scenario.commit_payload(b"before the move")
    scenario.run_until(lambda: scenario.has_final_state(move.successor))
    return scenario, move, leader, third


def test_moves_under_random_faults_preserve_safety_and_progress():
    counts = sum((run_move_scenario(seed, InheritingMove) for seed in range(8)), Counter())
    assert counts["moves"] > 20 and counts["reinstatements"] > 5


@pytest.mark.parametrize("is_leader_lost", [False, True])
@pytest.mark.parametrize("delay_seconds", [0.0, 0.004, 0.1, 0.3])
def test_group_serves_without_a_member_that_is_lost_during_the_handover(
    is_leader_lost, delay_seconds
):
    scenario, move, leader, third = start_move()
    scenario.start_load(mean_gap_seconds=0.001)
    scenario.run_for(0.1)
    move.retire_predecessor()
    scenario.run_for(delay_seconds)
    (leader if is_leader_lost else third).crash()
    scenario.run_for(0.3 - delay_seconds)

    move.hand_over() if move.is_successor_current() else move.reinstate_predecessor()

    entry_count = len(scenario.group.checker.entries)
    scenario.run_until(lambda: len(scenario.group.checker.entries) > entry_count + 10, 0.5)


@pytest.mark.parametrize("has_bug", [False, True])
def test_retired_slot_is_fenced_only_if_no_successor_comes(has_bug, monkeypatch):
    if has_bug:
        mutate_function(monkeypatch, fencing.has_process_ended, "peer.handover_end_time", "0")
    scenario, move, leader, _ = start_move()
    move.retire_predecessor()
    scenario.run_for(1.0)
    assert bool(leader.raft.state.log.fence_index_by_slot) == has_bug
    move.successor.crash()
    move.hand_over()
    scenario.run_until(lambda: leader.raft.state.log.fence_index_by_slot, 3.0)


@pytest.mark.parametrize("has_bug", [False, True])
def test_successor_keeps_the_vote_of_its_predecessor(has_bug, monkeypatch):
    if has_bug:
        old = "state.term > hard_state.term"
        mutate_function(monkeypatch, succession.inherit_incarnation, old, "True")
    scenario, move, leader, third = start_move()
    term = leader.raft.term + 1
    # The former leader's requests for that term wait, while the third member wins it.
    scenario.network.should_hold = lambda packet: (
        isinstance(packet.message, Append)
        or (is_vote_message(packet, VoteRequest) and packet.source == leader.name)
    )
    scenario.network.partition([leader.name], [third.name])
    for node in (leader, third):
        node.raft.core._start_campaign(is_pre_vote=False, incarnation_id_by_slot={})
        node.raft.request_step()
    scenario.run_until(lambda: third.raft.core.leader)
    assert leader.raft.state.term == third.raft.state.term == term
    move.retire_predecessor()
    assert move.is_successor_current()
    move.hand_over()
    held_packets = scenario.network.held_packets
    with expect_violation(has_bug):
        scenario.network.deliver_packets(x for x in held_packets if is_vote_message(x, VoteRequest))
        scenario.run_for(0.01)
        finish_scenario(scenario)


@pytest.mark.parametrize("has_bug", [False, True])
def test_successor_inherits_only_with_the_entries_of_its_predecessor(has_bug):
    """Unlike a successor that rejoins, it would lose them without any disk fault."""
    scenario, move, leader, third = start_move()
    scenario.network.partition([leader.name], [third.name, move.successor.name])
    permit_campaigns(scenario, third)
    scenario.commit_payload(b"on the leader and the predecessor")
    move.retire_predecessor()
    leader.pause()
    assert not move.is_successor_current()
    with expect_violation(has_bug):
        move.hand_over() if has_bug else move.reinstate_predecessor()
        scenario.run_for(1.0)
        finish_scenario(scenario)


@pytest.mark.parametrize("has_bug", [False, True])
def test_successor_needs_the_entries_that_a_retired_leader_is_still_writing(has_bug, monkeypatch):
    """The leader may commit them after its report, with an earlier acknowledgement."""
    if has_bug:
        monkeypatch.setattr(RaftMember, "get_final_position", RaftMember.get_durable_position)
    scenario = Scenario()
    predecessor, holder, third = scenario.list_nodes_leader_first()
    move = InheritingMove(scenario.group, predecessor.slot)
    scenario.commit_payload(b"before the move")
    scenario.run_until(lambda: scenario.has_final_state(move.successor))
    scenario.network.partition([predecessor.name, holder.name], [third.name, move.successor.name])
    predecessor.sync_seconds = 0.02
    predecessor.application.propose(b"late")
    scenario.run_for(0.005)
    move.retire_predecessor()
    assert not scenario.is_committed(b"late")
    scenario.run_until(lambda: scenario.is_committed(b"late"))
    holder.pause()
    scenario.network.heal()

    assert move.is_successor_current() == has_bug
    with expect_violation(has_bug):
        move.hand_over() if has_bug else move.reinstate_predecessor()
        scenario.run_for(1.0)
        finish_scenario(scenario)
