"""Open bugs of moves, and of the `action` that a member reports."""

import pytest

from cerise.raft.core.timing import RaftOptions
from cerise.raft.driver.administrator_calls import describe_member
from tests.raft.scenario import Scenario
from tests.raft.test_promotion import commit_alone, start_members, start_standby
from tests.simulation.membership import InheritingMove, promote_standby
from tests.support.known_bugs import KnownBugError, check_required_behavior


@pytest.mark.xfail(strict=True, raises=KnownBugError, reason="a leaving member is not eligible")
def test_promoted_standby_hands_back_while_a_move_is_approved():
    """Case `pending_move_blocks_handback`."""
    scenario, standby = start_standby()
    promote_standby(scenario.group)
    commit_alone(scenario, standby, b"without a member")

    start_members(scenario)
    scenario.nodes[1].raft.is_leaving = True
    scenario.run_for(5.0)

    assert {node.raft.applied_index for node in scenario.nodes} == {standby.raft.applied_index}
    with check_required_behavior():
        assert not standby.raft.state.is_sole_voter


@pytest.mark.xfail(strict=True, raises=KnownBugError, reason="a move has no joint configuration")
def test_group_commits_if_another_member_fails_during_a_handover():
    """The slot has no vote between the retirement of its predecessor and the handover."""
    scenario = Scenario()
    leader = scenario.get_leader()
    moving, failing = (node for node in scenario.nodes if node is not leader)
    move = InheritingMove(scenario.group, moving.slot)
    scenario.commit_payload(b"before the move")
    scenario.run_until(lambda: scenario.has_final_state(move.successor))
    move.retire_predecessor()
    scenario.commit_payload(b"before the failure")

    failing.crash()
    leader.application.propose(b"during the handover")
    scenario.run_for(0.2)

    with check_required_behavior():
        assert scenario.is_committed(b"during the handover")


@pytest.mark.xfail(strict=True, raises=KnownBugError, reason="recent contact reads as a majority")
def test_cut_off_leader_suggests_no_resumption_while_its_group_works():
    """Replicas have also given this suggestion while a recount blocked their event loops."""
    scenario, actions = Scenario(options=RaftOptions()), set()
    leader = scenario.get_leader()
    others = [node for node in scenario.nodes if node is not leader]

    scenario.network.partition([leader.name], [node.name for node in others])
    for _ in range(200):
        scenario.run_for(0.05)
        actions.add(describe_member(leader.raft)["action"] or "")

    assert any(node.raft.is_leader for node in others)
    with check_required_behavior():
        assert not [action for action in actions if "node resume" in action]
