"""A group grows from one member to three, and from three to five."""

import dataclasses
from collections import Counter

import pytest

from cerise.raft.core import fencing
from cerise.raft.core.growth import Growth
from cerise.raft.core.resumption import has_lost_most_disks
from cerise.raft.core.state import MemberState
from cerise.raft.kernels import commitment
from tests.raft.membership_scenarios import run_growth_scenario
from tests.raft.planted_bugs import mutate_function, mutate_kernel
from tests.raft.scenario import Scenario
from tests.raft.scripting import finish_scenario
from tests.raft.test_learners import expect_violation
from tests.simulation.membership import add_future_members, begin_growth
from tests.simulation.simulation import SIMULATION_OPTIONS

FENCING_OPTIONS = dataclasses.replace(SIMULATION_OPTIONS, fence_after_silence_seconds=0.0)


def get_counts(node):
    return node.raft.state.old_member_count, node.raft.state.member_count


def prepare_growth(scenario):
    """Return the leader, the other old members and the two learners, which have caught up."""
    old_members = scenario.list_nodes_leader_first()
    learners = add_future_members(scenario.group)
    scenario.commit_payload(b"before the growth")
    scenario.run_until(lambda: all(map(scenario.has_final_state, learners)))
    return *old_members, *learners


def run_until_joint(scenario, leader):
    begin_growth(scenario.group)
    scenario.run_until(lambda: get_counts(leader) == (3, 5))


def isolate_at_counts(scenario, leader, counts, nodes):
    """Begin the growth. `nodes` get no message of the others once the leader has `counts`."""
    names = [node.name for node in nodes]
    scenario.network.should_hold = lambda packet: (
        get_counts(leader) == counts and packet.destination in names
    )
    begin_growth(scenario.group)
    scenario.run_until(lambda: get_counts(leader) == counts)
    scenario.network.should_hold = None
    scenario.network.isolate(names)


def finish_growth(scenario):
    finish_scenario(scenario)
    count = len(scenario.nodes)
    scenario.run_until(lambda: all(get_counts(node) == (count, count) for node in scenario.nodes))
    scenario.check_progress()


@pytest.mark.parametrize("first_seed", [0, 10])
def test_growth_under_random_faults_preserves_safety_and_progress(first_seed):
    counts = sum(map(run_growth_scenario, range(first_seed, first_seed + 10)), Counter())
    assert counts["faults_at_a_step"] > 5


def test_one_member_grows_to_five_which_tolerate_two_failures():
    scenario = Scenario(member_count=1, snapshot_interval=7)
    for _ in range(2):
        scenario.start_load()
        scenario.run_for(0.5)
        add_future_members(scenario.group)
        begin_growth(scenario.group)
        finish_growth(scenario)
    for node in scenario.nodes:
        node.restart()
    scenario.check_progress()
    assert all(get_counts(node) == (5, 5) for node in scenario.nodes)
    for node in scenario.nodes[:2]:
        node.crash()
    scenario.commit_payload(b"without the first two")


@pytest.mark.parametrize("victim_index", range(5))
@pytest.mark.parametrize("step", ["admitted", "joint", "joint elsewhere", "grown"])
def test_growth_serves_without_any_member_from_any_step_on(step, victim_index):
    scenario = Scenario(seed=victim_index, snapshot_interval=30, options=FENCING_OPTIONS)
    leader, first, *_ = nodes = prepare_growth(scenario)
    scenario.start_load()
    begin_growth(scenario.group)
    scenario.run_until(
        {
            "admitted": lambda: 3 in leader.raft.state.log.admission_by_slot,
            "joint": lambda: get_counts(leader) == (3, 5),
            "joint elsewhere": lambda: get_counts(first) == (3, 5),
            "grown": lambda: get_counts(leader) == (5, 5),
        }[step]
    )
    nodes[victim_index].crash(is_power_loss=True)
    scenario.run_for(0.2)
    scenario.commit_payload(b"without one member", timeout_seconds=0.1)
    finish_growth(scenario)


@pytest.mark.parametrize("has_bug", [False, True])
def test_joint_commit_needs_most_old_members(has_bug, monkeypatch):
    if has_bug:
        old = "2 * old_count > member.old_member_count"
        mutate_kernel(monkeypatch, commitment.compute_quorum_value, old, "True")
    scenario = Scenario()
    leader, first, second, *_ = prepare_growth(scenario)
    isolate_at_counts(scenario, leader, (3, 5), [first, second])
    with expect_violation(has_bug):
        scenario.run_until(lambda: first.raft.is_leader or second.raft.is_leader)
        scenario.commit_payload(b"among the old members")
        finish_growth(scenario)


@pytest.mark.parametrize("has_bug", [False, True])
def test_joint_election_needs_most_old_members(has_bug, monkeypatch):
    if has_bug:
        old = "2 * old_count > self.old_member_count"
        mutate_function(monkeypatch, MemberState.is_quorum, old, "True")
    scenario = Scenario()
    leader, first, second, *_ = prepare_growth(scenario)
    isolate_at_counts(scenario, leader, (3, 5), [first, second])
    with expect_violation(has_bug):
        scenario.run_for(0.01)
        leader.raft.core.step_down()
        scenario.run_for(1.0)
        finish_growth(scenario)


@pytest.mark.parametrize("has_bug", [False, True])
def test_joint_election_needs_most_of_all_members(has_bug, monkeypatch):
    if has_bug:
        old = "2 * len(slots) > self.member_count"
        mutate_function(monkeypatch, MemberState.is_quorum, old, "True")
    scenario = Scenario()
    leader, first, second, *_ = prepare_growth(scenario)
    isolate_at_counts(scenario, leader, (5, 5), [first, second])
    with expect_violation(has_bug):
        scenario.commit_payload(b"among the new members")
        scenario.run_for(1.0)
        finish_growth(scenario)


@pytest.mark.parametrize("has_bug", [False, True])
def test_growth_ends_only_once_every_old_member_knows_it(has_bug, monkeypatch):
    """Otherwise two old disks, a minority of five, would form a group of three with the third."""
    if has_bug:
        old = "if slot < state.old_member_count"
        mutate_function(monkeypatch, Growth._is_joint_entry_everywhere, old, "if False")
    scenario = Scenario()
    leader, first, second, *learners = prepare_growth(scenario)
    old_disks = [(node, node.copy_disk()) for node in (leader, first)]
    isolate_at_counts(scenario, leader, (3, 5), [second])
    scenario.run_for(0.2)
    scenario.commit_payload(b"without the third")
    if not has_bug:
        assert get_counts(leader) == (3, 5)
        scenario.network.heal()
    scenario.run_until(lambda: scenario.group.checker.old_member_count is None)
    scenario.network.heal()
    scenario.network.isolate([node.name for node in learners])
    for node, disk in old_disks:
        node.restore_old_disk(disk)
        node.start()
    with expect_violation(has_bug):
        scenario.run_for(1.0)
        finish_growth(scenario)


@pytest.mark.parametrize("has_bug", [False, True])
def test_new_members_are_established_before_they_count(has_bug, monkeypatch):
    """Otherwise a power loss that also destroys one disk would leave two of five."""
    if has_bug:
        mutate_function(monkeypatch, Growth._admit_learner, "not learner.is_recovering", "True")
        mutate_function(monkeypatch, Growth.advance, "== 2", ">= 0")
    scenario = Scenario()
    leader, first, *_ = prepare_growth(scenario)
    run_until_joint(scenario, leader)
    scenario.run_until(
        lambda: leader.raft.state.log.durable_index == leader.raft.state.log.last_index
    )
    for node in scenario.nodes:
        node.crash(is_power_loss=True)
    first.wipe_disk()
    with pytest.raises(AssertionError, match="no progress") if has_bug else expect_violation(False):
        finish_growth(scenario)


def test_fences_and_growth_exclude_each_other():
    scenario = Scenario(options=FENCING_OPTIONS)
    leader, _, second, learner, _ = prepare_growth(scenario)
    second.crash()
    scenario.run_until(lambda: fencing.is_fence_committed(learner.raft.state, second.slot))
    begin_growth(scenario.group)
    scenario.run_for(0.5)
    assert get_counts(leader) == (3, 3)
    learner.raft.state.is_recovering = False
    assert fencing.find_fenced_slots(learner.raft.state) == []
    second.start()
    scenario.run_until(lambda: get_counts(leader) == (3, 5))
    second.crash()
    scenario.run_for(1.0)
    assert get_counts(leader) == (3, 5)
    assert not leader.raft.state.log.is_admitted(second.slot, fencing.FENCED_INCARNATION_ID)
    finish_growth(scenario)


@pytest.mark.parametrize("founder_slot", [0, 4])
def test_recovery_from_a_copy_that_precedes_the_growth_has_five_members(founder_slot):
    scenario = Scenario()
    prepare_growth(scenario)
    founder = scenario.nodes[founder_slot]
    scenario.run_for(0.1)
    old_disk, last_index = founder.copy_disk(), founder.raft.state.log.last_index
    begin_growth(scenario.group)
    finish_growth(scenario)
    for node in scenario.nodes:
        node.wipe_disk()
    founder.restore_old_disk(old_disk)
    founder.force_recover()
    scenario.group.checker.discard_entries_after(last_index)
    finish_growth(scenario)
    assert scenario.is_committed(b"before the growth")


@pytest.mark.parametrize("founder_slot", range(3))
def test_recovery_from_an_empty_log_waits_for_all_five_members(founder_slot):
    scenario = Scenario()
    prepare_growth(scenario)
    begin_growth(scenario.group)
    finish_growth(scenario)
    for node in scenario.nodes:
        node.wipe_disk()
    scenario.nodes[founder_slot].force_recover()
    scenario.group.checker.discard_entries_after(0)
    for node in scenario.nodes[:3]:
        node.start()
    scenario.run_for(3)

    assert scenario.group.get_leader() is None
    finish_growth(scenario)


@pytest.mark.parametrize("wiped_count", [2, 3])
def test_wiped_member_of_a_grown_group_counts_the_lost_disks_among_five(wiped_count):
    scenario = Scenario()
    prepare_growth(scenario)
    begin_growth(scenario.group)
    finish_growth(scenario)
    for node in scenario.nodes:
        node.crash()
    for node in scenario.nodes[:wiped_count]:
        node.wipe_disk()
        node.start()
    scenario.run_for(3)

    assert has_lost_most_disks(scenario.nodes[0].raft.state) == (wiped_count == 3)


def test_only_a_restart_of_all_five_is_a_cold_start():
    scenario = Scenario()
    prepare_growth(scenario)
    scenario.nodes[0].restart()
    begin_growth(scenario.group)
    finish_growth(scenario)
    entries = scenario.group.checker.entries
    assert sum(entry.is_cold_start for entry in entries) == 1
    for node in scenario.nodes:
        node.restart()
    finish_growth(scenario)
    assert sum(entry.is_cold_start for entry in entries) == 2
