"""Scripted executions that break weaker recovery rules.

Each runs twice: the real rules must survive it, and a named weakening must be caught.
"""

from collections.abc import Callable

import pytest

from cerise.raft.core.messages import Append, VoteRequest, VoteResponse
from tests.raft import planted_bugs
from tests.raft.scenario import Scenario
from tests.raft.scripting import (
    end_term,
    finish_scenario,
    hold_also,
    is_vote_message,
    permit_campaigns,
)
from tests.simulation.events import InvariantError
from tests.simulation.faults import DAY_MS
from tests.simulation.network import Packet


def run_stale_leader_restores_wiped_member() -> None:
    """A is paused; B and C commit; B restarts empty; A must not bring B back."""
    scenario = Scenario()
    a, b, c = scenario.list_nodes_leader_first()
    a.pause()
    scenario.network.isolate([a.name])
    scenario.commit_payload(b"kept")
    scenario.run_for(0.05)
    scenario.network.heal()
    scenario.network.isolate([c.name])
    b.wipe_disk()
    b.start()
    a.resume()
    a.application.propose(b"overwriting")
    scenario.run_for(2.0)

    assert b.raft.is_recovering
    finish_scenario(scenario)
    assert not scenario.is_committed(b"overwriting")


def run_wiped_candidate_reuses_votes() -> None:
    """C campaigns in a term, restarts empty, and gets the old votes in the same term."""
    scenario = Scenario()
    scenario.commit_payload(b"kept")
    scenario.run_until(scenario.group.is_converged)
    a, b, c = scenario.list_nodes_leader_first()
    term = a.raft.term + 1
    end_term(scenario, a)
    permit_campaigns(scenario, c)
    hold_also(scenario, lambda packet: is_vote_message(packet, VoteResponse))
    held_packets = scenario.network.held_packets

    def list_old_votes() -> list[Packet]:
        return [packet for packet in held_packets if is_vote_message(packet, VoteResponse)]

    scenario.run_until(lambda: len(list_old_votes()) == 2)
    old_votes = list_old_votes()
    scenario.network.should_hold = lambda _packet: True
    c.wipe_disk()
    c.start()
    # Pre-votes are bypassed: the new incarnation reaches the same term by its own campaigns.
    while c.raft.state.hard_state.term < term:
        c.raft.core._start_campaign(is_pre_vote=False, incarnation_id_by_slot={})
    scenario.network.deliver_packets(old_votes)
    scenario.run_for(0.02)

    assert {vote.source for vote in old_votes} == {a.name, b.name}
    assert c.raft.core.leader is None
    finish_scenario(scenario)


def run_wiped_voter_grants_delayed_request() -> None:
    """C votes for A, then wins the next term and commits with B. B restarts empty and gets A's
    delayed request, which would give A three votes of three."""
    scenario = Scenario()
    c, a, b = scenario.list_nodes_leader_first()
    end_term(scenario, c)
    # As a recovering candidate, A can win only with every vote.
    a.restart()
    permit_campaigns(scenario, a)
    hold_also(scenario, lambda p: is_vote_message(p, VoteRequest) and p.destination == b.name)
    hold_also(scenario, lambda packet: is_vote_message(packet, VoteResponse))
    held_packets = scenario.network.held_packets
    scenario.run_until(lambda: any(is_vote_message(p, VoteResponse) for p in held_packets))
    a.pause()
    delayed_request = next(p for p in held_packets if is_vote_message(p, VoteRequest))
    delayed_vote = next(p for p in held_packets if is_vote_message(p, VoteResponse))
    scenario.network.isolate([a.name])
    permit_campaigns(scenario, c)
    scenario.commit_payload(b"kept")
    scenario.network.heal()
    scenario.network.isolate([c.name])
    b.wipe_disk()
    b.start()
    scenario.network.deliver_packets([delayed_request, delayed_vote])
    scenario.run_for(0.02)
    a.resume()
    scenario.run_for(0.02)

    assert a.raft.core.leader is None
    finish_scenario(scenario)


def run_restored_voter_campaigns_again() -> None:
    """Of five, A votes for E, forgets that in a restart, and campaigns with the other two."""
    scenario = Scenario(member_count=5)
    d, a, b, c, e = scenario.list_nodes_leader_first()
    old_disk = a.copy_disk()
    end_term(scenario, d)
    permit_campaigns(scenario, e)
    scenario.network.partition([e.name, d.name], [b.name, c.name])
    hold_also(scenario, lambda packet: isinstance(packet.message, Append))
    scenario.run_until(lambda: e.raft.core.leader is not None)
    scenario.network.isolate([e.name, d.name])
    permit_campaigns(scenario, a)
    # The old copy has forgotten the vote, but its log is as long as those of B and C.
    a.restore_old_disk(old_disk)
    a.start()
    scenario.run_for(2.0)

    assert a.raft.core.leader is None
    finish_scenario(scenario)


def run_wiped_majority_outvotes_old_disk() -> None:
    """With two of three disks wiped, the third may lack entries and must not be elected."""
    scenario = Scenario()
    a, b, c = scenario.list_nodes_leader_first()
    c.crash()
    scenario.commit_payload(b"only on A and B")
    a.wipe_disk()
    b.wipe_disk()
    for node in (a, b, c):
        node.start()
    scenario.run_for(5.0)

    assert scenario.group.get_leader() is None


def run_deposed_leader_overwrites_acknowledged_entry() -> None:
    """C acknowledges B's first entry, and then gets A's entry of the previous term."""
    scenario = Scenario()
    a, b, c = scenario.list_nodes_leader_first()
    scenario.network.should_hold = lambda packet: packet.source == a.name
    a.application.propose(b"overwriting")
    scenario.run_for(0.005)
    delayed_appends = [p for p in scenario.network.held_packets if p.destination == c.name]
    a.pause()
    scenario.network.isolate([a.name])
    permit_campaigns(scenario, b)
    scenario.run_until(lambda: b.raft.is_leader)
    scenario.network.heal()
    scenario.network.isolate([b.name])
    scenario.network.deliver_packets(delayed_appends)
    a.resume()
    scenario.run_for(1.0)

    finish_scenario(scenario)
    assert not scenario.is_committed(b"overwriting")


def run_deposed_leader_serves_read() -> None:
    """A is cut off, and gets a read after B and C have committed and before it steps down."""
    scenario = Scenario()
    a = scenario.get_leader()
    scenario.network.isolate([a.name])
    scenario.run_until(lambda: scenario.group.get_leader() is not a)
    assert a.raft.is_leader
    a.application.read_state()
    scenario.run_for(0.5)

    finish_scenario(scenario)


def run_group_restarts_with_wrong_clocks() -> None:
    scenario = Scenario()
    for node in scenario.nodes:
        node.clock_offset_ms = 10 * DAY_MS
        node.restart()
    finish_scenario(scenario)


def run_majority_of_clocks_steps_ahead() -> None:
    scenario = Scenario()
    scenario.start_load()
    for node in scenario.list_nodes_leader_first()[:2]:
        node.clock_offset_ms = DAY_MS
    scenario.run_for(0.5)
    finish_scenario(scenario)


TRAPS = [
    (run_majority_of_clocks_steps_ahead, planted_bugs.follow_majority_clock_step),
    (run_group_restarts_with_wrong_clocks, planted_bugs.trust_clocks_after_restart),
    (run_deposed_leader_serves_read, planted_bugs.read_without_quorum),
    (run_deposed_leader_overwrites_acknowledged_entry, planted_bugs.ignore_term_of_append),
    (run_stale_leader_restores_wiped_member, planted_bugs.count_recovering_acknowledgements),
    (run_wiped_candidate_reuses_votes, planted_bugs.ignore_candidate_incarnation_id),
    (run_wiped_voter_grants_delayed_request, planted_bugs.ignore_voter_incarnation_id),
    (run_restored_voter_campaigns_again, planted_bugs.count_recovering_votes),
    (run_wiped_majority_outvotes_old_disk, planted_bugs.trust_unverified_disks),
]


@pytest.mark.parametrize("run_trap", [run_trap for run_trap, _ in TRAPS])
def test_recovery_rules_survive_trap(run_trap: Callable[[], None]) -> None:
    run_trap()


@pytest.mark.parametrize(("run_trap", "plant_bug"), TRAPS)
def test_trap_breaks_weaker_rule(
    run_trap: Callable[[], None], plant_bug: planted_bugs.Bug, monkeypatch: pytest.MonkeyPatch
) -> None:
    plant_bug(monkeypatch)
    with pytest.raises(InvariantError, match=planted_bugs.SAFETY_VIOLATION):
        run_trap()


def test_group_whose_disks_were_rolled_back_awaits_every_member_and_reports_a_cold_start() -> None:
    """The disks look intact, so only the application can find that entries are lost."""
    scenario = Scenario()
    images = [node.copy_disk() for node in scenario.nodes]
    scenario.commit_payload(b"lost;")
    for node, image in zip(scenario.nodes, images, strict=True):
        node.restore_old_disk(image)
    entries = []
    scenario.group.checker.check_leader = lambda *_: None
    scenario.group.checker.check_entry = lambda _node, entry: entries.append(entry)

    for node in scenario.nodes:
        assert scenario.group.get_leader() is None
        node.start()
        scenario.run_for(2.0)

    term = scenario.get_leader().raft.term
    assert next(entry for entry in entries if entry.term == term).is_cold_start
