"""A group of three survives a second restart, and resumes by an operator's command.

Each trap runs twice: the real rules must survive it, and a named weakening must be caught.
"""

import dataclasses

import pytest

from cerise.errors import UnavailableError
from cerise.raft.core.fencing import find_fenced_slots
from cerise.raft.core.messages import (
    FENCED_INCARNATION_ID,
    Append,
    AppendResponse,
    TimeoutNow,
    VoteResponse,
)
from cerise.raft.core.resumption import attest_members
from cerise.raft.core.timing import WIDE_AREA_OPTIONS, RaftOptions
from tests.raft import planted_bugs
from tests.raft.fencing_scenario import EAGER_FENCING_OPTIONS, run_random_scenario
from tests.raft.scenario import NO_SNAPSHOTS, Scenario
from tests.raft.scripting import finish_scenario, hold_also, is_vote_message, permit_campaigns
from tests.simulation.events import InvariantError


def start_group(snapshot_interval=NO_SNAPSHOTS):
    options = dataclasses.replace(EAGER_FENCING_OPTIONS, max_retained_bytes=0)
    scenario = Scenario(options=options, snapshot_interval=snapshot_interval)
    return scenario, *scenario.list_nodes_leader_first()


def has_fence(node, fenced):
    return node.raft.state.log.is_admitted(fenced.slot, FENCED_INCARNATION_ID)


def wait_for_fence(scenario, node, fenced):
    scenario.run_until(lambda: find_fenced_slots(node.raft.state) == [fenced.slot])


def compact_logs(scenario):
    """Commit until no log remembers the incarnation IDs that have been superseded."""
    leader = scenario.get_leader()
    last_index = leader.raft.state.log.last_index
    logs = [node.raft.state.log for node in scenario.nodes]
    scenario.start_load()
    scenario.run_until(
        lambda: not any(log.base.log_index < last_index <= log.last_index for log in logs)
    )
    scenario.stop_load()
    scenario.run_for(0.05)


def isolate_only(scenario, node):
    scenario.network.heal()
    scenario.network.isolate([node.name])


def commit_then_wipe(scenario, wiped, survivor, third):
    """Let `wiped` and `third` commit if they can, then leave `survivor` beside an empty disk."""
    isolate_only(scenario, survivor)
    scenario.start_load()
    scenario.run_for(0.15)
    scenario.stop_load()
    isolate_only(scenario, third)
    wiped.wipe_disk()
    wiped.start()
    scenario.run_for(1.0)
    finish_scenario(scenario)


def run_fence_is_overwritten():
    """A appends a fence of C that B never gets; B and C commit; B restarts empty beside A."""
    scenario, a, b, c = start_group()
    isolate_only(scenario, c)
    scenario.network.should_hold = lambda packet: packet.source == a.name and has_fence(a, c)
    scenario.run_until(lambda: has_fence(a, c))
    isolate_only(scenario, a)
    scenario.run_until(lambda: b.raft.is_leader or c.raft.is_leader)
    commit_then_wipe(scenario, b, a, c)


def run_old_disk_has_fence():
    """A returns to a copy from the time of C's fence, after it committed with C but without B."""
    scenario, a, b, c = start_group(snapshot_interval=5)
    c.crash()
    wait_for_fence(scenario, a, c)
    compact_logs(scenario)
    old_disk = a.copy_disk()
    c.start()
    scenario.run_until(scenario.group.is_converged)
    isolate_only(scenario, b)
    scenario.commit_payload(b"kept")
    isolate_only(scenario, c)
    a.restore_old_disk(old_disk)
    a.start()
    scenario.run_for(1.0)

    assert scenario.group.get_leader() is None
    finish_scenario(scenario)


def run_rejoin_commits_unnoticed():
    """B acknowledges C's Rejoin, and is cut off before it learns of the commit."""
    scenario, a, b, c = start_group()
    c.crash()
    wait_for_fence(scenario, b, c)
    c.start()
    scenario.network.should_hold = lambda packet: (
        packet.destination == b.name and not has_fence(b, c)
    )
    scenario.run_until(lambda: not c.raft.is_recovering)
    commit_then_wipe(scenario, a, b, c)


def elect_with_every_vote(scenario, candidate):
    """Return once `candidate` has won, having received both votes together. Appends are held."""
    permit_campaigns(scenario, candidate)
    hold_also(scenario, lambda packet: isinstance(packet.message, VoteResponse | Append))
    for is_pre_vote in (True, False):
        scenario.network.held_packets.clear()

        def list_votes(is_pre_vote=is_pre_vote):
            return [
                packet
                for packet in scenario.network.held_packets
                if isinstance(packet.message, VoteResponse)
                and packet.message.is_granted
                and is_vote_message(packet, VoteResponse) != is_pre_vote
            ]

        scenario.run_until(lambda: len({packet.source for packet in list_votes()}) == 2)
        scenario.network.deliver_packets(list_votes())
    scenario.run_until(lambda: candidate.raft.core.leader is not None)


def run_unanimous_election_beside_fence():
    """B relies on C's fence and votes for A, like C. B never gets A's first entry."""
    scenario, a, b, c = start_group()
    c.crash()
    wait_for_fence(scenario, b, c)
    a.restart()
    c.start()
    elect_with_every_vote(scenario, a)
    commit_then_wipe(scenario, a, b, c)


def run_fence_commits_after_unanimous_vote():
    """B learns that C's fence is committed from a unanimous winner, whose first entry it lacks."""
    scenario, a, b, c = start_group()
    c.crash()
    scenario.network.should_hold = lambda packet: packet.destination == b.name and has_fence(b, c)
    wait_for_fence(scenario, a, c)
    fence_index = a.raft.state.commit_index
    a.restart()
    c.start()
    elect_with_every_vote(scenario, a)
    scenario.network.should_hold = lambda packet: (
        packet.destination == b.name
        and isinstance(packet.message, Append)
        and packet.message.records
    )
    scenario.run_until(lambda: b.raft.state.commit_index >= fence_index)
    commit_then_wipe(scenario, a, b, c)


def run_fenced_member_returns_after_compaction():
    """C, which never restarted, answers A when only a snapshot records its fence."""
    scenario, a, b, c = start_group(snapshot_interval=5)
    isolate_only(scenario, c)
    wait_for_fence(scenario, b, c)
    compact_logs(scenario)
    commit_then_wipe(scenario, a, b, c)


def run_fenced_member_campaigns():
    """C receives every entry but cannot answer, is fenced, and then asks for A's vote."""
    scenario, b, a, c = start_group(snapshot_interval=5)
    scenario.network.partition([c.name], [a.name, b.name], one_way=True)
    wait_for_fence(scenario, b, c)
    compact_logs(scenario)
    isolate_only(scenario, b)
    permit_campaigns(scenario, c)
    scenario.run_for(0.3)
    commit_then_wipe(scenario, a, b, c)


def run_fenced_member_gets_both_votes():
    """A and B rely on C's fence, and both vote for C, whose log is complete."""
    scenario, a, b, c = start_group()
    scenario.network.partition([c.name], [a.name, b.name], one_way=True)
    wait_for_fence(scenario, b, c)
    scenario.network.heal()
    c.restart()
    a.restart()
    permit_campaigns(scenario, c)
    scenario.run_for(0.3)
    commit_then_wipe(scenario, a, b, c)


def run_fenced_member_recovers_by_earlier_rejoin():
    """C recovers and is fenced. Then A gets a delayed answer from the time of its recovery."""
    scenario, a, b, c = start_group(snapshot_interval=5)
    c.restart()
    scenario.network.should_hold = lambda packet: (
        isinstance(packet.message, AppendResponse) and packet.source == c.name
    )
    scenario.run_until(lambda: scenario.network.held_packets)
    delayed_response = scenario.network.held_packets[0]
    scenario.network.heal()
    scenario.run_until(lambda: not c.raft.is_recovering)
    isolate_only(scenario, c)
    wait_for_fence(scenario, b, c)
    compact_logs(scenario)
    scenario.network.deliver_packets([delayed_response])
    commit_then_wipe(scenario, a, b, c)


def lose_power_while_b_lags():
    """Return a group whose last entry is on A and C, with only B running, and an old disk of A."""
    scenario, a, b, c = start_group()
    old_disk = a.copy_disk()
    isolate_only(scenario, b)
    scenario.commit_payload(b"kept")
    scenario.network.heal()
    for node in (a, b, c):
        node.crash(is_power_loss=True)
    b.start()
    return scenario, a, b, old_disk


def run_old_disk_after_power_loss():
    scenario, a, _, old_disk = lose_power_while_b_lags()
    a.restore_old_disk(old_disk)
    a.start()
    scenario.run_for(2.0)

    assert scenario.group.get_leader() is None
    finish_scenario(scenario)


def run_disk_is_replaced_after_attestation():
    scenario, a, b, old_disk = lose_power_while_b_lags()
    a.start()
    scenario.run_for(0.5)
    attest_members(b.raft.state)
    a.restore_old_disk(old_disk)
    a.start()
    scenario.run_for(2.0)

    assert scenario.group.get_leader() is None
    finish_scenario(scenario)


def run_operator_vouches_for_empty_disk():
    scenario, a, b, _ = lose_power_while_b_lags()
    a.wipe_disk()
    a.start()
    scenario.run_for(0.5)
    with pytest.raises(UnavailableError, match="force-recover"):
        attest_members(b.raft.state)
        scenario.run_for(2.0)
    finish_scenario(scenario)


def run_operator_vouches_for_initial_disk():
    """A is copied again from the output of `cerise init`."""
    scenario, a, b, _ = lose_power_while_b_lags()
    a.restore_old_disk(a.initial_disk)
    a.start()
    scenario.run_for(0.5)
    with pytest.raises(UnavailableError, match="force-recover"):
        attest_members(b.raft.state)
        scenario.run_for(2.0)
    assert not b.raft.core.needs_resumption()
    finish_scenario(scenario)


def run_initial_disk_receives_delayed_transfer():
    """A gets a TimeoutNow that was meant for its previous process."""
    scenario, a, b, _ = lose_power_while_b_lags()
    a.restore_old_disk(a.initial_disk)
    a.start()
    a.receive_message(b.name, TimeoutNow(*b.raft.state.get_header()))
    scenario.run_for(0.5)
    with pytest.raises(UnavailableError, match="force-recover"):
        attest_members(b.raft.state)
        scenario.run_for(2.0)
    finish_scenario(scenario)


def run_two_initial_disks_beside_lagging_one():
    scenario, _, b, _ = lose_power_while_b_lags()
    for node in scenario.nodes:
        if node is not b:
            node.restore_old_disk(node.initial_disk)
            node.start()
    scenario.run_for(2.0)

    assert scenario.group.get_leader() is None


def run_attestation_outlives_its_outage():
    """B is attested and cut off. A and C recover and fence it. Then B meets A without C."""
    scenario, a, b, c = start_group(snapshot_interval=5)
    for node in (a, b, c):
        node.restart()
    elect_with_every_vote(scenario, a)
    b.raft.state.attested_incarnation_ids = (
        a.raft.state.incarnation_id,
        b.raft.state.incarnation_id,
    )
    b.raft.state.attested_term = a.raft.state.hard_state.term - 1
    isolate_only(scenario, b)
    wait_for_fence(scenario, c, b)
    compact_logs(scenario)
    scenario.network.isolate([c.name])
    scenario.run_for(0.5)
    isolate_only(scenario, c)
    scenario.run_for(1.0)
    commit_then_wipe(scenario, a, c, b)


TRAPS = [
    (run_attestation_outlives_its_outage, planted_bugs.adopt_attestation_after_later_leader),
    (run_operator_vouches_for_initial_disk, planted_bugs.establish_new_disks),
    (run_two_initial_disks_beside_lagging_one, planted_bugs.establish_new_disks),
    (run_initial_disk_receives_delayed_transfer, planted_bugs.accept_transfer_while_recovering),
    (run_fence_is_overwritten, planted_bugs.rely_on_uncommitted_fence),
    (run_old_disk_has_fence, planted_bugs.rely_on_fence_after_restart),
    (run_rejoin_commits_unnoticed, planted_bugs.keep_fence_until_rejoin_commits),
    (run_unanimous_election_beside_fence, planted_bugs.end_fence_by_election),
    (run_fence_commits_after_unanimous_vote, planted_bugs.rely_on_fence_after_unfenced_vote),
    (run_fenced_member_returns_after_compaction, planted_bugs.keep_counting_fenced_member),
    (run_fenced_member_returns_after_compaction, planted_bugs.admit_recovered_member),
    (run_fenced_member_campaigns, planted_bugs.elect_fenced_candidate),
    (run_fenced_member_gets_both_votes, planted_bugs.let_fence_elect_fenced_member),
    (run_fenced_member_recovers_by_earlier_rejoin, planted_bugs.admit_member_that_lacks_its_fence),
    (run_old_disk_after_power_loss, planted_bugs.resume_without_operator),
    (run_disk_is_replaced_after_attestation, planted_bugs.attest_later_incarnations),
    (run_operator_vouches_for_empty_disk, planted_bugs.attest_unverified_disks),
]


@pytest.mark.parametrize(("run_trap", "plant_bug"), TRAPS)
def test_rules_survive_trap_that_breaks_weaker_rule(run_trap, plant_bug, monkeypatch):
    run_trap()
    plant_bug(monkeypatch)
    with pytest.raises(InvariantError, match=planted_bugs.SAFETY_VIOLATION):
        run_trap()


def test_random_fencing_preserves_safety_and_progress():
    assert (
        sum(run_random_scenario(seed)["recoveries_without_every_member"] for seed in range(30)) > 10
    )


@pytest.mark.parametrize("restart", ["restart", "wipe_disk"])
@pytest.mark.parametrize("is_power_loss", [False, True])
@pytest.mark.parametrize(("dead_index", "second_index"), [(0, 0), (0, 1), (1, 0), (1, 1)])
def test_second_member_restarts_beside_dead_one(dead_index, second_index, is_power_loss, restart):
    scenario = Scenario(snapshot_interval=5)
    compact_logs(scenario)
    scenario.list_nodes_leader_first()[dead_index].crash(is_power_loss)
    scenario.run_for(31.0 if is_power_loss else 0.3)
    for number in range(3):
        running = [node for node in scenario.list_nodes_leader_first() if node.is_running]
        second = running[second_index]
        second.crash(is_power_loss)
        scenario.run_for(2.0)
        getattr(second, restart)()
        second.start()
        scenario.run_until(scenario.group.get_leader, timeout_seconds=0.3)
        scenario.commit_payload(b"resumed %d." % number, timeout_seconds=0.02)
    finish_scenario(scenario)


@pytest.mark.parametrize("silence_seconds", [0.3, 1.0])
@pytest.mark.parametrize("stopping_index", [0, 1])
def test_planned_stop_first_fences_a_silent_member(stopping_index, silence_seconds):
    scenario = Scenario()
    *running, silent = scenario.list_nodes_leader_first()
    silent.crash(is_power_loss=True)
    scenario.run_for(silence_seconds)
    stopping = running[stopping_index]
    stopping.raft.begin_stop()
    scenario.run_until(
        lambda: (
            stopping.raft.leader_slot not in (stopping.slot, None)
            and not stopping.raft.core.is_stop_pending()
        ),
        timeout_seconds=scenario.group.options.fence_before_stop_seconds - silence_seconds + 0.1,
    )
    stopping.restart()
    scenario.run_until(lambda: not stopping.raft.is_recovering, timeout_seconds=0.5)
    scenario.commit_payload(b"resumed")


def test_member_that_was_briefly_silent_replaces_another_that_dies():
    scenario = Scenario()
    leader, _, silent = scenario.list_nodes_leader_first()
    scenario.network.isolate([silent.name])
    scenario.run_for(20.0)
    leader.crash()
    scenario.network.heal()
    scenario.commit_payload(b"served", timeout_seconds=0.02)


def test_leader_waits_for_a_wiped_voter_that_catches_up_slowly():
    scenario, _, wiped, dead = start_group(snapshot_interval=5)
    dead.crash()
    wait_for_fence(scenario, wiped, dead)
    compact_logs(scenario)
    leader_count = len(scenario.group.checker.leaders)
    wiped.wipe_disk()
    scenario.run_for(0.5)
    wiped.sync_seconds = 0.03
    wiped.start()
    scenario.commit_payload(b"resumed")

    assert len(scenario.group.checker.leaders) == leader_count + 1


@pytest.mark.parametrize("member_count", [3, 5])
@pytest.mark.parametrize("commanded_index", [0, 1])
def test_operator_resumes_majority_after_power_loss(member_count, commanded_index):
    scenario = Scenario(member_count=member_count)
    nodes = scenario.list_nodes_leader_first()
    scenario.network.isolate([nodes[1].name])
    scenario.commit_payload(b"kept")
    scenario.network.heal()
    for node in nodes:
        node.crash(is_power_loss=True)
    for node in nodes[: member_count // 2 + 1]:
        node.start()
    commanded = nodes[commanded_index].raft
    scenario.run_until(commanded.core.needs_resumption, timeout_seconds=2.0)
    attest_members(commanded.state)
    scenario.run_until(scenario.group.get_leader, timeout_seconds=0.5)

    assert not commanded.core.needs_resumption()
    finish_scenario(scenario)


def test_operator_resumes_with_fenced_member_after_another_died():
    scenario, dead, survivor, fenced = start_group()
    fenced.crash()
    wait_for_fence(scenario, survivor, fenced)
    dead.crash()
    fenced.start()
    scenario.run_until(survivor.raft.core.needs_resumption, timeout_seconds=2.0)
    attest_members(survivor.raft.state)
    scenario.commit_payload(b"resumed")
    finish_scenario(scenario)


def test_returning_member_ends_the_wait_for_a_voter_that_cannot_catch_up():
    scenario, a, b, _ = lose_power_while_b_lags()
    a.start()
    scenario.run_for(0.5)
    attest_members(a.raft.state)
    scenario.network.should_hold = lambda packet: (
        packet.destination == b.name
        and isinstance(packet.message, Append)
        and packet.message.records
    )
    scenario.run_until(lambda: a.raft.core.leader is not None)
    for node in scenario.nodes:
        node.start()
    scenario.commit_payload(b"resumed")


def test_vouching_that_elects_nobody_expires():
    scenario, a, b, _ = lose_power_while_b_lags()
    a.start()
    scenario.run_for(0.5)
    isolate_only(scenario, b)
    attest_members(b.raft.state)
    scenario.run_for(11.0)
    scenario.network.heal()
    scenario.run_for(1.0)

    assert scenario.group.get_leader() is None


LONG_TIMERS = RaftOptions(heartbeat_seconds=0.25, election_timeout_seconds=1.0)


@pytest.mark.parametrize("options", [RaftOptions(), LONG_TIMERS, WIDE_AREA_OPTIONS])
@pytest.mark.parametrize("silence_seconds", [0.0, 0.05, 0.5, 3.0])
@pytest.mark.parametrize("stopping_index", [0, 1])
def test_planned_stop_awaits_contact_or_a_fence(stopping_index, silence_seconds, options):
    scenario = Scenario(options=options)
    scenario.run_for(2.0)
    *running, silent = scenario.list_nodes_leader_first()
    silent.pause()
    scenario.run_for(silence_seconds + 0.001)
    stopping = running[stopping_index]
    stopping.raft.begin_stop()
    scenario.run_until(
        lambda: not (stopping.raft.core.leader or stopping.raft.core.is_stop_pending()),
        timeout_seconds=4.0,
    )

    assert has_fence(running[1 - stopping_index], silent)
    stopping.restart()
    scenario.run_until(lambda: not stopping.raft.is_recovering, timeout_seconds=10.0)


@pytest.mark.parametrize("options", [LONG_TIMERS, WIDE_AREA_OPTIONS])
def test_ended_member_is_fenced_under_long_timers(options):
    scenario = Scenario(options=options)
    scenario.run_for(2.0)
    leader, _, ended = scenario.list_nodes_leader_first()
    scenario.commit_payload(b"contact")
    ended.crash()
    scenario.run_for(3.0)

    assert has_fence(leader, ended)


def test_member_rejoins_beside_a_hung_disk():
    scenario = Scenario()
    _, restarted, hung = scenario.list_nodes_leader_first()
    hung.is_disk_stalled = True
    scenario.commit_payload(b"without the hung disk")
    scenario.run_for(5.0)
    restarted.restart()
    scenario.run_for(10.0)

    assert not restarted.raft.is_recovering


def test_member_that_stalled_during_a_planned_stop_replaces_the_stopped_one():
    scenario = Scenario()
    _, stopping, stalled = scenario.list_nodes_leader_first()
    stalled.pause()
    stopping.raft.begin_stop()
    scenario.run_for(1.2)
    stopping.crash()
    stalled.resume()
    scenario.run_for(10.0)

    assert scenario.group.get_leader() is not None


@pytest.mark.parametrize("options", [RaftOptions(), LONG_TIMERS, WIDE_AREA_OPTIONS])
@pytest.mark.parametrize("fault", ["pause", "crash"])
@pytest.mark.parametrize("has_newer_log", [False, True])
def test_planned_stop_awaits_the_fence_of_a_lost_leader(has_newer_log, fault, options):
    scenario = Scenario(options=options)
    scenario.run_for(2.0)
    leader, stopping, other = scenario.list_nodes_leader_first()
    if has_newer_log:
        scenario.network.isolate([other.name])
        scenario.commit_payload(b"on two members")
    getattr(leader, fault)()
    scenario.network.heal()
    scenario.network.isolate([leader.name])
    stopping.raft.begin_stop()
    scenario.run_until(
        lambda: not (stopping.raft.core.leader or stopping.raft.core.is_stop_pending()),
        timeout_seconds=2 * options.get_absence_seconds() + options.fence_before_stop_seconds,
    )

    assert has_fence(other, leader)
    stopping.restart()
    scenario.run_until(lambda: not stopping.raft.is_recovering, timeout_seconds=10.0)
    scenario.commit_payload(b"resumed")


@pytest.mark.parametrize("seed", range(10))
@pytest.mark.parametrize("is_restarted_elected", [False, True])
def test_member_can_restart_as_soon_as_a_restarted_one_is_ready(seed, is_restarted_elected):
    scenario = Scenario(seed, options=EAGER_FENCING_OPTIONS)
    first, second, absent = scenario.list_nodes_leader_first()
    absent.crash()
    wait_for_fence(scenario, second, absent)
    first.restart()
    permit_campaigns(scenario, first if is_restarted_elected else second)
    scenario.run_until(lambda: first.raft.is_ready)

    second.restart()
    permit_campaigns(scenario, first, second)
    scenario.run_for(2.0)

    assert first.raft.is_ready and second.raft.is_ready


@pytest.mark.parametrize("seed", range(10))
def test_member_that_was_fenced_during_a_pause_is_ready_only_after_its_rejoin(seed):
    silence_seconds = EAGER_FENCING_OPTIONS.fence_before_stop_seconds
    options = dataclasses.replace(
        EAGER_FENCING_OPTIONS, fence_after_silence_seconds=silence_seconds
    )
    scenario = Scenario(seed, options=options)
    leader, follower, paused = scenario.list_nodes_leader_first()
    paused.pause()
    wait_for_fence(scenario, follower, paused)
    member, pause_time = paused.raft, paused.raft.state.now
    paused.resume()

    scenario.run_until(lambda: member.state.now > pause_time and member.is_ready)

    assert not has_fence(leader, paused)
    follower.crash()
    scenario.run_for(2.0)
    assert leader.raft.is_ready and member.is_ready


def test_member_is_not_ready_before_its_loop_has_noticed_a_stall():
    scenario, _, _, paused = start_group()
    assert paused._raft_loop.is_ready()

    paused.pause()
    scenario.run_for(EAGER_FENCING_OPTIONS.fence_before_stop_seconds)

    assert paused.raft.is_ready and not paused._raft_loop.is_ready()
