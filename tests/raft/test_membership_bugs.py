"""Open bugs of moves."""

import pytest

from tests.raft.scenario import Scenario
from tests.simulation.membership import InheritingMove
from tests.support.known_bugs import KnownBugError, check_required_behavior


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
