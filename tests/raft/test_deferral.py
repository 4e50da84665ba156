"""An application that defers committed entries."""

from tests.raft.scenario import Scenario
from tests.simulation.node import SimulatedNode


def defer_next_entry(node: SimulatedNode, duration_seconds: float) -> None:
    node.application.defer_entries(node.raft.applied_index + 1, duration_seconds)


def test_group_commits_and_keeps_its_leader_while_every_member_defers() -> None:
    scenario = Scenario()
    leader = scenario.get_leader().raft
    term, applied_index = leader.term, leader.applied_index
    for node in scenario.nodes:
        defer_next_entry(node, 2.0)
    scenario.start_load()

    scenario.run_for(1.9)

    assert (leader.is_leader, leader.term, leader.applied_index) == (True, term, applied_index)
    assert leader.state.commit_index > applied_index + 100
    scenario.check_progress()


def test_leader_whose_deferral_does_not_end_hands_over() -> None:
    scenario = Scenario()
    leader = scenario.get_leader()
    defer_next_entry(leader, 100.0)

    scenario.run_for(1.0)

    assert scenario.get_leader() is not leader
    scenario.commit_payload(b"after the handover")


def test_snapshot_replaces_deferred_entries() -> None:
    scenario = Scenario(snapshot_interval=7)
    *others, follower = scenario.list_nodes_leader_first()
    defer_next_entry(follower, 5.0)
    scenario.network.partition([follower.name], [node.name for node in others])
    scenario.start_load()
    scenario.run_for(3.0)

    scenario.network.heal()
    scenario.run_until(lambda: follower.raft.get_status().installed_snapshot_count > 0)

    assert follower.raft.is_deferring
    scenario.check_progress()
