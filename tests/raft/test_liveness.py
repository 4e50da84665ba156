"""A healthy majority keeps committing, whatever the other members do."""

import dataclasses

import pytest

from cerise.raft.core.messages import VoteResponse
from cerise.raft.core.resumption import ATTESTATION_LIFETIME_SECONDS, attest_members
from tests.raft import planted_bugs
from tests.raft.ledger import Ledger
from tests.raft.liveness_scenario import require_commits, run_random_scenario
from tests.raft.scenario import NO_SNAPSHOTS, Scenario
from tests.raft.scripting import finish_scenario
from tests.raft.test_fencing import has_fence
from tests.simulation.events import InvariantError
from tests.simulation.liveness import MinorityFaults
from tests.simulation.simulation import SIMULATION_OPTIONS, Simulation

# The real code passes these seeds, so a failure among them is due to the planted bug.
SEED_COUNT = 40


def test_majority_commits_and_returning_members_cause_no_election():
    counts = [run_random_scenario(seed) for seed in range(SEED_COUNT)]
    assert sum(count["returns_without_election"] for count in counts) > 0.9 * SEED_COUNT


def test_liveness_mode_catches_a_fence_after_a_disk_fault(monkeypatch):
    planted_bugs.fence_after_disk_fault(monkeypatch)
    with pytest.raises(InvariantError, match="no progress"):
        for seed in range(SEED_COUNT):
            run_random_scenario(seed)


def test_liveness_mode_catches_a_missing_pre_vote(monkeypatch):
    def run_with_isolated_minority():
        scenario = Scenario()
        scenario.start_load(mean_gap_seconds=0.015)
        faults = MinorityFaults(scenario.simulation, mean_gap_seconds=0.2)
        faults._inject_fault = lambda _kind, _node: None
        faults._choose_permanent_fault = lambda node: lambda: scenario.network.isolate([node.name])
        faults.check_liveness(lambda: require_commits(scenario))

    run_with_isolated_minority()
    planted_bugs.skip_pre_vote(monkeypatch)
    with pytest.raises(InvariantError, match="causes an election"):
        run_with_isolated_minority()


@pytest.mark.parametrize("pause_seconds", [0.3, 3.0])
@pytest.mark.parametrize("is_disk_full", [False, True])
def test_paused_member_is_not_fenced_beside_a_faulty_disk(is_disk_full, pause_seconds):
    options = dataclasses.replace(SIMULATION_OPTIONS, fence_after_silence_seconds=2.0)
    scenario = Scenario(options=options)
    leader, faulty, paused = scenario.list_nodes_leader_first()
    scenario.start_load()
    faulty.disk.is_full, faulty.is_disk_stalled = is_disk_full, not is_disk_full
    scenario.run_for(0.5)
    paused.pause()
    scenario.run_for(pause_seconds)
    paused.resume()
    require_commits(scenario)

    assert not has_fence(leader, paused)
    assert len(scenario.group.checker.leaders) == 1


@pytest.mark.parametrize("fault", ["begin_stop", "nearly_full_disk"])
def test_briefly_paused_member_replaces_one_that_was_unfit_to_lead(fault):
    scenario = Scenario()
    _, unfit, paused = scenario.list_nodes_leader_first()
    scenario.start_load()
    paused.pause()
    scenario.run_for(0.3)
    if fault == "begin_stop":
        unfit.raft.begin_stop()
    else:
        unfit.is_disk_nearly_full = True
    scenario.run_for(0.1)
    unfit.crash()
    paused.resume()
    require_commits(scenario)


@pytest.mark.parametrize("seed", range(10))
def test_resumed_leader_does_not_depose_its_successor(seed):
    scenario = Scenario(seed)
    old_leader = scenario.get_leader()
    scenario.start_load(mean_gap_seconds=0.001)
    # Its write looks stalled afterwards, and one follower's acknowledgement is the first input.
    old_leader.sync_seconds = 0.01
    scenario.run_for(0.1)
    old_leader.pause()
    scenario.run_for(3.0)
    successor = scenario.get_leader()
    term, incarnation_id = successor.raft.term, successor.raft.state.incarnation_id
    scenario.network.should_hold = lambda packet: (
        packet.source == successor.name and (packet.destination == old_leader.name)
    )
    old_leader.resume()
    scenario.run_for(0.05)
    scenario.network.heal()
    scenario.check_progress()

    assert (successor.raft.term, successor.raft.state.incarnation_id) == (term, incarnation_id)


def run_deposed_leader_holds_uncommitted_fence(snapshot_interval):
    """A appends a fence of C that B never gets. C is elected, and A returns."""
    options = dataclasses.replace(
        SIMULATION_OPTIONS, fence_after_silence_seconds=0.0, max_retained_bytes=0
    )
    scenario = Scenario(options=options, snapshot_interval=snapshot_interval)
    a, b, c = scenario.list_nodes_leader_first()
    scenario.network.isolate([c.name])
    scenario.network.should_hold = lambda packet: packet.source == a.name and has_fence(a, c)
    scenario.run_until(lambda: has_fence(a, c))
    scenario.network.heal()
    scenario.network.isolate([a.name])
    scenario.start_load()
    scenario.run_until(lambda: b.raft.is_leader)
    b.is_disk_nearly_full = True
    scenario.run_until(lambda: c.raft.is_leader)
    scenario.run_for(0.1)
    term, incarnation_id = c.raft.term, c.raft.state.incarnation_id
    # A's pre-vote gets C's refusal before C's next heartbeat arrives.
    scenario.network.heal()
    scenario.network.should_hold = lambda packet: (
        packet.destination == a.name and not is_vote_response(packet)
    )
    scenario.run_for(0.5)
    finish_scenario(scenario)

    assert (c.raft.term, c.raft.state.incarnation_id) == (term, incarnation_id), (
        "the successor is deposed"
    )


def is_vote_response(packet):
    return isinstance(packet.message, VoteResponse)


@pytest.mark.parametrize("snapshot_interval", [3, NO_SNAPSHOTS])
def test_uncommitted_fence_does_not_depose_a_later_leader(snapshot_interval, monkeypatch):
    run_deposed_leader_holds_uncommitted_fence(snapshot_interval)
    planted_bugs.obey_older_log(monkeypatch)
    with pytest.raises(AssertionError, match="the successor is deposed"):
        run_deposed_leader_holds_uncommitted_fence(snapshot_interval)


def test_pre_votes_do_not_renew_a_vouching():
    scenario = Scenario(member_count=5)
    for node in scenario.nodes:
        node.crash(is_power_loss=True)
    first, second, third = scenario.nodes[:3]
    for node in (first, second, third):
        node.start()
    scenario.run_until(first.raft.core.needs_resumption)
    scenario.network.isolate([third.name])
    attest_members(first.raft.state)
    scenario.run_until(lambda: second.raft.state.attested_incarnation_ids)
    scenario.run_for(ATTESTATION_LIFETIME_SECONDS + 0.5)
    scenario.network.heal()
    scenario.run_for(1.0)

    assert scenario.group.get_leader() is None


@pytest.mark.parametrize("member_count", [3, 5])
def test_new_group_survives_a_power_loss_during_its_first_election(member_count):
    for seed in range(60):
        simulation = Simulation(seed)
        group = simulation.add_group(
            "group", member_count, lambda node: Ledger(node, NO_SNAPSHOTS, 0)
        )
        simulation.run_for(0)
        simulation.run_until(lambda g=group: any(x.raft.state.hard_state.term for x in g.nodes))
        simulation.run_for(seed * 0.0001)
        for node in group.nodes:
            node.crash(is_power_loss=True)
            node.start()
        simulation.run_until(group.is_converged)
