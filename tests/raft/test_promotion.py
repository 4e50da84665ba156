"""A standby: its share of the log, its promotion, and the handback to the members."""

from collections import Counter

import pytest

from cerise.raft.core import promotion
from cerise.raft.core.core import RaftCore
from cerise.raft.core.follower import Follower, ForkedLogError
from cerise.raft.core.leader import Leader
from cerise.raft.core.messages import Append, TimeoutNow
from cerise.raft.core.timing import RaftOptions
from tests.raft.planted_bugs import mutate_function
from tests.raft.promotion_scenario import run_random_scenario
from tests.raft.scenario import Scenario
from tests.raft.scripting import finish_scenario
from tests.raft.test_learners import expect_violation
from tests.simulation.membership import add_standby, promote_standby


def start_standby(**options):
    scenario = Scenario(**options)
    standby = add_standby(scenario.group)
    scenario.commit_payload(b"before the loss")
    scenario.run_until(lambda: scenario.has_final_state(standby))
    return scenario, standby


def commit_alone(scenario, standby, payload):
    scenario.run_until(lambda: standby.raft.is_leader)
    standby.application.propose(payload)
    scenario.run_until(lambda: scenario.is_committed(payload), 0.01)


def start_members(scenario, count=3):
    for node in scenario.nodes[:count]:
        node.start()


def test_promotions_under_random_faults_preserve_safety_and_progress():
    counts = sum(map(run_random_scenario, range(4)), Counter())
    assert counts["promotions"] > counts["handbacks"] == 8


def test_standby_gets_entries_ten_times_a_second_and_keeps_its_leader():
    # With the simulator's small cache, some would be read back from the disk.
    scenario, standby = start_standby(options=RaftOptions())
    send_times = set()
    scenario.network.should_hold = lambda packet: (
        isinstance(packet.message, Append)
        and packet.destination == standby.name
        and send_times.add(scenario.simulation.now)
    )
    scenario.start_load(mean_gap_seconds=0.001)
    for _ in range(100):
        scenario.run_for(0.01)
        assert standby.raft.leader_slot is not None
    assert 9 <= len(send_times) <= 11
    assert scenario.get_leader().raft.applied_index - standby.raft.applied_index < 130


@pytest.mark.parametrize("member_count", [3, 5])
def test_standby_serves_alone_until_every_member_has_caught_up(member_count):
    scenario, standby = start_standby(member_count=member_count, snapshot_interval=7)
    promote_standby(scenario.group)
    commit_alone(scenario, standby, b"without a member")
    scenario.start_load()
    start_members(scenario, member_count - 1)
    scenario.run_for(2.0)
    assert standby.raft.is_leader and scenario.group.get_leader() is None

    finish_scenario(scenario)

    scenario.run_until(lambda: scenario.has_final_state(standby))
    assert not standby.raft.is_leader and scenario.is_committed(b"before the loss")
    assert sum(entry.is_cold_start for entry in scenario.group.checker.entries) == 1


@pytest.mark.parametrize("leaving_slot", range(3))
def test_promoted_standby_hands_back_while_a_move_is_approved(leaving_slot):
    """Case `pending_move_blocks_handback`."""
    scenario, standby = start_standby()
    promote_standby(scenario.group)
    commit_alone(scenario, standby, b"without a member")

    start_members(scenario)
    scenario.nodes[leaving_slot].raft.is_leaving = True
    scenario.run_for(5.0)

    assert {node.raft.applied_index for node in scenario.nodes} == {standby.raft.applied_index}
    assert not standby.raft.state.is_sole_voter
    assert scenario.get_leader().slot != leaving_slot


def test_handback_takes_two_round_trips():
    scenario, standby = start_standby()
    promote_standby(scenario.group)
    scenario.start_load()
    scenario.run_for(1.0)
    start_members(scenario)
    scenario.run_until(lambda: not standby.raft.state.is_sole_voter)
    scenario.run_until(
        scenario.group.get_leader, 4 * scenario.network.remote_latency_seconds + 0.01
    )


def test_sole_voter_outlasts_a_stalled_disk():
    scenario, standby = start_standby()
    promote_standby(scenario.group)
    standby.is_disk_stalled = True
    scenario.run_for(2.0)
    standby.is_disk_stalled = False
    commit_alone(scenario, standby, b"after the stall")


def test_restarted_standby_leads_only_after_another_promotion():
    scenario, standby = start_standby()
    promote_standby(scenario.group)
    start_members(scenario, 2)
    commit_alone(scenario, standby, b"before the restart")
    scenario.run_for(0.5)
    standby.restart()
    start_members(scenario)
    leader_count = len(scenario.group.checker.leaders)
    scenario.run_for(3.0)
    assert len(scenario.group.checker.leaders) == leader_count

    promote_standby(scenario.group)
    finish_scenario(scenario)


@pytest.mark.parametrize("has_bug", [False, True])
def test_promotion_drops_entries_that_are_not_known_to_be_committed(has_bug, monkeypatch):
    if has_bug:
        old = "state.log.truncate(state.commit_index)"
        mutate_function(monkeypatch, promotion.enter_sole_epoch, old, "pass")
    scenario, standby = start_standby()
    leader, *followers = scenario.list_nodes_leader_first()
    scenario.network.partition([leader.name, standby.name], [node.name for node in followers])
    leader.application.propose(b"replaced by the next leader")
    last_index = leader.raft.state.log.last_index
    scenario.run_until(lambda: standby.raft.state.log.last_index > last_index)
    scenario.run_until(lambda: scenario.group.get_leader() in followers)
    with expect_violation(has_bug):
        promote_standby(scenario.group)
        finish_scenario(scenario)
        assert not scenario.is_committed(b"replaced by the next leader")


@pytest.mark.parametrize("has_bug", [False, True])
def test_standby_stops_counting_alone_when_it_admits_the_members(has_bug, monkeypatch):
    if has_bug:
        old, new = "self.resign()", "state.set_sole_voter(True)"
        mutate_function(monkeypatch, Leader._hand_back_log, old, new)
    scenario, standby = start_standby()
    promote_standby(scenario.group)
    scenario.network.should_hold = lambda packet: isinstance(packet.message, TimeoutNow)
    start_members(scenario)
    scenario.run_until(lambda: not any(node.raft.is_recovering for node in scenario.nodes))
    scenario.network.isolate([standby.name])
    with expect_violation(has_bug):
        scenario.start_load()
        scenario.run_for(1.0)
        finish_scenario(scenario)


@pytest.mark.parametrize("has_bug", [False, True])
def test_members_are_not_admitted_one_by_one(has_bug, monkeypatch):
    if has_bug:
        mutate_function(monkeypatch, Leader.update_followers, " or state.is_sole_voter", "")
    scenario, standby = start_standby()
    promote_standby(scenario.group)
    start_members(scenario, 2)
    scenario.run_for(1.0)
    scenario.network.isolate([standby.name])
    with expect_violation(has_bug):
        commit_alone(scenario, standby, b"on the standby alone")
        scenario.run_for(1.0)
        finish_scenario(scenario)


@pytest.mark.parametrize("has_bug", [False, True])
def test_rejoin_of_the_previous_epoch_ends_no_recovery(has_bug, monkeypatch):
    """Beside a fence in the same log, that member would vouch for a log that is incomplete."""
    if has_bug:
        mutate_function(monkeypatch, RaftCore._adopt_epoch, "state.begin_recovery()", "pass")
    scenario, standby = start_standby()
    leader, empty, _ = scenario.list_nodes_leader_first()
    empty.wipe_disk()
    empty.start()
    scenario.network.should_hold = lambda packet: (
        packet.destination == empty.name and bool(getattr(packet.message, "records", ()))
    )
    admission = empty.slot, empty.raft.state.incarnation_id
    scenario.run_until(lambda: standby.raft.state.log.is_admitted(*admission))
    scenario.run_for(0.3)
    for node in set(scenario.nodes) - {empty}:
        node.crash()
    scenario.network.heal()
    standby.raft.promote_standby(leader.raft.epoch + 1, 0)
    scenario.run_until(lambda: standby.raft.is_leader)
    scenario.run_until(lambda: empty.raft.applied_index == standby.raft.applied_index)
    scenario.run_for(0.1)
    assert empty.raft.is_recovering != has_bug


@pytest.mark.parametrize("is_connected", [True, False])
def test_standby_finds_that_the_members_were_rolled_back(is_connected, monkeypatch):
    """One that was cut off meanwhile sees the terms that it expects."""
    if is_connected:
        monkeypatch.setattr(Follower, "check_leader_admission", lambda _follower: None)
    scenario, standby = start_standby()
    old_disks = [node.copy_disk() for node in scenario.nodes]
    scenario.get_leader().raft.core.leader.resign()
    scenario.run_for(0.1)
    scenario.check_progress()
    scenario.run_until(lambda: scenario.has_final_state(standby))
    lost_index, term = standby.raft.applied_index, standby.raft.state.log.last_term
    for node, image in zip(scenario.nodes, old_disks, strict=True):
        node.restore_old_disk(image)
    scenario.group.checker.entries.clear()
    monkeypatch.setattr(scenario.group.checker, "check_entry", lambda *_: None)
    monkeypatch.setattr(scenario.group.checker, "check_leader", lambda *_: None)
    if not is_connected:
        scenario.network.isolate([standby.name])
    # A message in flight would tell the members of the later term.
    scenario.run_for(0.1)
    start_members(scenario)
    scenario.start_load()
    if not is_connected:
        scenario.run_until(lambda: scenario.nodes[0].raft.applied_index > lost_index)
        assert scenario.nodes[0].raft.state.log.get_term(lost_index) == term
        scenario.network.heal()
    with pytest.raises(ForkedLogError):
        scenario.run_for(1.0)
