"""A member suggests `cerise node resume` only if that command would let the group elect."""

import pytest

from cerise.raft.core.messages import VoteResponse
from cerise.raft.core.timing import RaftOptions
from cerise.raft.driver.administrator_calls import describe_member
from tests.raft.scenario import Scenario
from tests.raft.scripting import is_vote_message


def is_resumption_suggested(scenario: Scenario, nodes, duration_seconds: float) -> bool:
    actions = set()
    for _ in range(round(duration_seconds / 0.05)):
        scenario.run_for(0.05)
        actions.update(describe_member(node.raft)["action"] or "" for node in nodes)
    return any("node resume" in action for action in actions)


@pytest.mark.parametrize("rank", [0, 1], ids=["leader", "follower"])
def test_cut_off_member_suggests_no_resumption_while_its_group_works(rank: int) -> None:
    scenario = Scenario(options=RaftOptions())
    others = scenario.list_nodes_leader_first()
    isolated = others.pop(rank)

    scenario.network.isolate([isolated.name])

    assert not is_resumption_suggested(scenario, [isolated], 10.0)
    assert any(node.raft.is_leader for node in others)


def test_slow_elections_among_voters_suggest_no_resumption() -> None:
    """Votes are also late while a long step, such as a recount, blocks the members' loops."""
    scenario = Scenario(options=RaftOptions(max_election_timeout_seconds=0.2))
    leader, *followers = scenario.list_nodes_leader_first()
    scenario.network.should_hold = lambda packet: is_vote_message(packet, VoteResponse)

    leader.crash()

    assert not is_resumption_suggested(scenario, followers, 4.0)
    assert all(node.raft.core.election_count > 0 for node in followers)
