"""A recovering member counts although the third one is absent or cannot write.

Each trap runs twice: the real rules must survive it, and a named weakening must be caught.
"""

import dataclasses
from functools import partial

import pytest

from cerise.raft.core import absence, fencing
from cerise.raft.core.leader import Leader
from cerise.raft.core.messages import Append, ChunkResponse, VoteResponse
from cerise.raft.core.resumption import attest_members
from cerise.raft.driver.administrator_calls import describe_member
from tests.raft.planted_bugs import SAFETY_VIOLATION, mutate_function
from tests.raft.scenario import Scenario
from tests.raft.scripting import finish_scenario
from tests.raft.test_fencing import commit_then_wipe, isolate_only, start_group, wait_for_fence
from tests.raft.test_transfer import create_idle_scenario
from tests.simulation.events import InvariantError
from tests.simulation.simulation import SIMULATION_OPTIONS


def start_delayed_download(downtime_seconds):
    scenario = create_idle_scenario()
    leader, wiped, follower = scenario.list_nodes_leader_first()
    scenario.network.should_hold = lambda packet: isinstance(packet.message, ChunkResponse)
    wiped.wipe_disk()
    scenario.run_for(downtime_seconds)
    wiped.start()
    scenario.run_for(1.0)
    return scenario, leader, follower


@pytest.mark.parametrize("fault", ["crash", "pause"])
def test_status_names_the_recovery_if_the_leader_fails_while_a_fenced_member_downloads(fault):
    scenario, leader, _ = start_delayed_download(1.0)
    survivors = [node for node in scenario.nodes if node is not leader]
    committed_entries = list(scenario.group.checker.entries)

    getattr(leader, fault)()
    scenario.run_for(5.0)

    for node in survivors:
        assert node.raft.core.leader is None
        action = describe_member(node.raft, "cerise region recover north")["action"]
        assert "start the absent members" in action and "`cerise region recover north`" in action
    scenario.network.heal()
    leader.start() if fault == "crash" else leader.resume()
    scenario.commit_payload(b"with the former leader")
    scenario.run_until(scenario.group.is_converged)
    assert scenario.group.checker.entries[: len(committed_entries)] == committed_entries
    assert [describe_member(node.raft)["action"] for node in survivors] == [None, None]


@pytest.mark.parametrize("fault", ["crash", "pause"])
def test_group_elects_a_leader_while_a_wiped_member_downloads(fault):
    scenario, leader, follower = start_delayed_download(0.0)

    getattr(leader, fault)()
    scenario.run_for(2.0)

    # No second disk can store an entry before the download ends.
    assert follower.raft.core.leader is not None and not follower.raft.is_leader
    scenario.network.heal()
    scenario.commit_payload(b"without the former leader")


@pytest.mark.parametrize("downtime_seconds", [0.0, 1.0])
def test_leader_that_returns_does_not_wait_for_the_download(downtime_seconds):
    scenario, leader, _ = start_delayed_download(downtime_seconds)
    leader.crash()
    scenario.run_for(2.0)

    leader.start()

    scenario.run_until(scenario.group.get_leader, 1.0)


def may_exit(raft):
    return not (raft.leader_slot in (None, raft.state.slot) or raft.core.is_stop_pending())


@pytest.mark.parametrize("stopping_index", [0, 1])
@pytest.mark.parametrize("stall_seconds", [0.0, 5.0])
def test_fenced_member_replaces_a_stopped_one_repeatedly(stopping_index, stall_seconds):
    scenario = Scenario()
    for index in range(2):
        *running, stalled = scenario.list_nodes_leader_first()
        stalled.pause()
        raft = running[stopping_index].raft
        raft.begin_stop()
        scenario.run_until(partial(may_exit, raft))
        running[stopping_index].crash()
        scenario.run_for(stall_seconds)
        stalled.resume()
        scenario.run_for(2.0)

        scenario.commit_payload(b"without the stopped member %d" % index)
        finish_scenario(scenario)


@pytest.mark.parametrize("fault", ["crash_fenced", "wipe_stopped"])
@pytest.mark.parametrize("is_wiped", [False, True])
def test_planned_stop_keeps_the_fence_of_a_member_that_downloads(fault, is_wiped):
    scenario = create_idle_scenario()
    leader, fenced, stopping = scenario.list_nodes_leader_first()
    scenario.network.should_hold = lambda packet: (
        isinstance(packet.message, ChunkResponse) and packet.destination == fenced.name
    )
    last_index = fenced.raft.state.log.last_index
    (fenced.wipe_disk if is_wiped else fenced.crash)()
    wait_for_fence(scenario, stopping, fenced)
    while leader.raft.state.log.base.log_index <= last_index:
        scenario.commit_payload(b"entry %d" % leader.raft.state.log.last_index)
    fenced.start()
    scenario.run_for(1.0)
    stopping.raft.begin_stop()
    scenario.run_until(partial(may_exit, stopping.raft))
    (stopping.wipe_disk if fault == "wipe_stopped" else stopping.crash)()
    scenario.run_for(4.0)

    if fault == "crash_fenced":
        fenced.crash()
    stopping.start()
    scenario.run_for(2.0)

    assert scenario.group.get_leader() is not None
    scenario.commit_payload(b"without the fenced member")
    finish_scenario(scenario)


def test_planned_stop_keeps_the_fence_of_a_wiped_member_that_needs_no_snapshot():
    scenario, a, b, c = start_group()
    c.wipe_disk()
    wait_for_fence(scenario, b, c)
    b.raft.begin_stop()
    scenario.run_until(partial(may_exit, b.raft))
    b.wipe_disk()
    scenario.network.should_hold = lambda packet: (
        isinstance(packet.message, Append) and packet.destination == c.name
    )
    c.start()
    scenario.run_for(4.0)
    assert a.raft.state.log.base.log_index == 0

    b.start()
    scenario.run_for(2.0)

    assert scenario.group.get_leader() is not None
    finish_scenario(scenario)


@pytest.mark.parametrize("rank", [0, 1])
@pytest.mark.parametrize("has_second_failure", [False, True])
def test_member_restarts_while_a_formerly_fenced_one_replays_the_log(rank, has_second_failure):
    scenario, *running, replaying = start_group()
    replaying.crash()
    wait_for_fence(scenario, running[1], replaying)
    fence_index = running[0].raft.state.log.last_index
    for index in range(12):
        scenario.commit_payload(b"<%d>" % index + bytes(200_000))
    scenario.network.should_hold = lambda packet: (
        isinstance(packet.message, Append)
        and packet.destination == replaying.name
        and bool(packet.message.records)
        and packet.message.previous_index > fence_index
    )
    replaying.start()
    scenario.run_until(lambda: not fencing.may_rely_on_fence(running[1].raft.state, replaying.slot))
    assert replaying.raft.is_recovering
    if has_second_failure:
        replaying.crash()
        scenario.run_for(1.0)

    running[rank].restart()
    scenario.run_for(2.0)

    scenario.commit_payload(b"without the replaying member")


def test_group_commits_after_each_restart_beside_a_hung_disk():
    scenario = Scenario()
    _, restarted, hung = scenario.list_nodes_leader_first()
    hung.is_disk_stalled = True
    for index in range(2):
        restarted.wipe_disk()
        scenario.run_for(1.0)
        restarted.start()
        scenario.run_for(2.0)
        scenario.commit_payload(b"without the hung disk %d" % index)
    hung.is_disk_stalled = False
    finish_scenario(scenario)


@pytest.mark.parametrize("hung_index", [0, 1])
@pytest.mark.parametrize("is_window_full", [False, True])
def test_fenced_member_rejoins_beside_a_hung_disk(hung_index, is_window_full):
    options = dataclasses.replace(SIMULATION_OPTIONS, max_inflight_bytes=20_000)
    scenario = Scenario(options=options)
    *running, fenced = scenario.list_nodes_leader_first()
    fenced.crash()
    wait_for_fence(scenario, running[1], fenced)
    running[hung_index].is_disk_stalled = True
    running[0].application.propose(bytes(30_000 if is_window_full else 1))
    scenario.run_for(0.01)

    fenced.start()
    scenario.run_for(10.0)

    assert fenced.raft.is_ready
    scenario.commit_payload(b"without the hung disk")
    running[hung_index].is_disk_stalled = False
    finish_scenario(scenario)


def test_status_names_no_recovery_before_a_starting_member_has_reported_its_disk():
    scenario = Scenario()
    for node in scenario.nodes:
        node.crash(is_power_loss=True)
    first, second, _ = scenario.nodes
    first.start()
    scenario.run_for(3.0)
    scenario.network.should_hold = lambda packet: isinstance(packet.message, VoteResponse)

    second.start()
    scenario.run_for(0.2)

    assert describe_member(first.raft)["action"] is None


def test_status_names_the_resumption_after_a_crash_beside_a_recently_silent_member():
    scenario = Scenario()
    survivor, crashed, silent = scenario.list_nodes_leader_first()
    silent.pause()
    scenario.commit_payload(b"kept")
    scenario.run_for(5.0)
    crashed.restart()
    scenario.run_for(3.0)
    for node in (survivor, crashed):
        assert "`cerise node resume NODE`" in describe_member(node.raft)["action"]

    silent.crash()
    attest_members(survivor.raft.state)

    scenario.commit_payload(b"resumed")
    assert crashed.raft.is_ready
    finish_scenario(scenario)


def test_group_elects_a_leader_after_its_restart_beside_a_hung_disk() -> None:
    scenario = Scenario()
    leader, _, hung = scenario.list_nodes_leader_first()
    hung.is_disk_stalled = True
    scenario.commit_payload(b"without the hung disk")

    leader.restart()
    scenario.run_for(10.0)

    assert scenario.group.get_leader() is not None


@pytest.mark.parametrize("seed", range(8))
@pytest.mark.parametrize("fault", ["crash", "wipe_disk"])
def test_group_commits_after_restarts_of_any_role_beside_a_hung_disk(fault, seed):
    scenario = Scenario(seed)
    scenario.start_load()
    hung = scenario.nodes[seed % 3]
    hung.is_disk_stalled = True
    scenario.run_for(2.0)
    for index, rank in enumerate((0, 1, 0)):
        node = [each for each in scenario.list_nodes_leader_first() if each is not hung][rank]
        getattr(node, fault)()
        scenario.run_for(0.5)
        node.start()
        scenario.run_for(2.0)
        scenario.commit_payload(b"without the hung disk %d" % index)
    # It forgets every term since its disk hung.
    hung.crash(is_power_loss=True)
    hung.is_disk_stalled = False
    finish_scenario(scenario)


def test_unwritten_entry_of_a_hung_disk_blocks_no_election():
    scenario = Scenario()
    leader, follower, hung = scenario.list_nodes_leader_first()
    hung.is_disk_stalled = True
    scenario.commit_payload(b"without the hung disk")
    scenario.run_for(0.02)
    isolate_only(scenario, follower)
    leader.application.propose(b"never committed")
    scenario.run_until(lambda: hung.raft.state.log.last_index > follower.raft.state.log.last_index)

    leader.wipe_disk()
    scenario.run_for(0.1)
    scenario.network.held_packets.clear()
    scenario.network.heal()
    leader.start()

    scenario.commit_payload(b"after the election")


@pytest.mark.parametrize("is_third_member_running", [False, True])
def test_in_memory_vote_needs_every_member_and_a_durable_majority(is_third_member_running):
    scenario = Scenario()
    leader, candidate, hung = scenario.list_nodes_leader_first()
    leader.is_disk_stalled = hung.is_disk_stalled = True
    leader.application.propose(b"never committed")
    scenario.run_for(0.05)
    if not is_third_member_running:
        leader.crash()

    for _ in range(500):
        scenario.run_for(0.01)
        assert candidate.raft.core.leader is None


def run_stopping_member_outlives_the_fence():
    """A ends C's fence while B is stopping and cut off; A and C commit; A restarts beside B."""
    scenario, a, b, c = start_group()
    c.pause()
    wait_for_fence(scenario, b, c)
    b.raft.begin_stop()
    scenario.run_for(0.1)
    old_disk = a.copy_disk()
    isolate_only(scenario, b)
    c.resume()
    scenario.run_for(2.0)
    scenario.commit_payload(b"kept")
    isolate_only(scenario, c)
    a.restore_old_disk(old_disk)
    a.start()
    scenario.run_for(2.0)
    finish_scenario(scenario)


def run_isolated_leader_outlives_the_fence():
    """C returns while A is cut off; B and C commit if they can; B restarts empty beside A."""
    scenario, a, b, c = start_group()
    c.crash()
    wait_for_fence(scenario, b, c)
    isolate_only(scenario, a)
    c.start()
    scenario.run_for(2.0)
    commit_then_wipe(scenario, b, a, c)


def run_deposed_leader_appends_a_rejoin():
    """B and C commit while A is paused; B restarts empty beside A, which cannot reach C."""
    scenario = Scenario()
    a, b, c = scenario.list_nodes_leader_first()
    a.pause()
    isolate_only(scenario, a)
    scenario.run_until(lambda: b.raft.is_leader or c.raft.is_leader)
    scenario.run_for(0.1)
    b.wipe_disk()
    scenario.run_for(0.01)
    isolate_only(scenario, c)
    b.start()
    # No safety property may depend on the time of check-quorum.
    deadline = scenario.simulation.now + 2.0
    a.raft.core.leader.may_continue = lambda: scenario.simulation.now < deadline
    a.resume()
    scenario.run_for(4.0)
    finish_scenario(scenario)


def run_third_member_misses_the_end_of_a_fence():
    """B responds but receives no entries; A and C commit if they can; A restarts beside B."""
    scenario, a, b, c = start_group()
    c.crash()
    wait_for_fence(scenario, b, c)
    progress = a.raft.core.leader.progress_by_slot[b.slot]
    # As after many entries that a hung disk has not acknowledged.
    progress.inflight_bytes += a.raft.state.options.max_inflight_bytes
    c.start()
    scenario.run_for(2.0)
    commit_then_wipe(scenario, a, b, c)


TRAPS = [
    (
        run_isolated_leader_outlives_the_fence,
        (absence._end_fence, "state.stopping_member", "(state.slot, state.incarnation_id)"),
    ),
    (
        run_stopping_member_outlives_the_fence,
        (fencing.find_fenced_slots, "state.has_announced_stop", "False"),
    ),
    (
        run_deposed_leader_appends_a_rejoin,
        (absence._count_committed_rejoins, "state.commit_index", "log.last_index"),
    ),
    (
        run_deposed_leader_appends_a_rejoin,
        (Leader._confirm_rejoin, "self.get_confirmed_read_sequence()", "self.read_sequence"),
    ),
    (
        run_third_member_misses_the_end_of_a_fence,
        (Leader._bypass_hung_disk, "fencing.may_rely_on_fence(state, progress.slot)", "False"),
    ),
]


@pytest.mark.parametrize(("run_trap", "mutation"), TRAPS)
def test_trap_breaks_only_the_weaker_rule(run_trap, mutation, monkeypatch):
    run_trap()
    mutate_function(monkeypatch, *mutation)
    with pytest.raises(InvariantError, match=SAFETY_VIOLATION):
        run_trap()
