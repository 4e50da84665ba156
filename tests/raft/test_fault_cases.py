"""One scripted test for each kind of fault that replicated logs have shipped."""

import dataclasses

import pytest

from cerise.raft.core.messages import Append, VoteRequest
from cerise.raft.driver.administrator_calls import describe_member
from cerise.raft.storage.snapshots import METADATA_NAME
from tests.raft import planted_bugs
from tests.raft.scenario import Scenario
from tests.simulation.events import InvariantError
from tests.simulation.faults import DAY_MS
from tests.simulation.simulation import SIMULATION_OPTIONS

member_counts = pytest.mark.parametrize("member_count", [3, 5])


@member_counts
def test_entry_is_not_committed_before_a_majority_synced_it(member_count: int) -> None:
    scenario = Scenario(member_count=member_count)
    nodes = scenario.list_nodes_leader_first()
    for node in nodes[member_count // 2 :]:
        node.is_disk_stalled = True
    nodes[0].application.propose(b"waiting")
    scenario.run_for(0.2)
    assert not scenario.is_committed(b"waiting")

    nodes[-1].is_disk_stalled = False
    scenario.run_until(lambda: scenario.is_committed(b"waiting"))
    for node in nodes:
        node.crash(is_power_loss=True)
        node.is_disk_stalled = False
        node.start()
    scenario.check_progress()


@pytest.mark.parametrize("seed", range(3))
@pytest.mark.parametrize("target", ["log", "metadata", "data", "application file"])
def test_damaged_minority_is_repaired_from_a_peer(target: str, seed: int) -> None:
    scenario = Scenario(seed, snapshot_interval=10)
    scenario.start_load()
    scenario.run_for(0.3)
    scenario.stop_load()
    scenario.run_for(0.1)
    corrupt, intact, lagging = scenario.list_nodes_leader_first()
    lagging.crash()
    scenario.commit_payload(b"on two disks")
    scenario.run_for(0.1)
    intact.crash()
    if target == "log":
        corrupt.corrupt_log()
    else:
        prefix = {"metadata": METADATA_NAME, "data": "raft-data"}.get(target, "ledger")
        corrupt.corrupt_file(next(name for name in corrupt.files if name.startswith(prefix)))
    corrupt.start()
    lagging.start()
    scenario.run_for(1.0)
    assert corrupt.raft.get_status().disk_state == "unverified"
    assert scenario.group.get_leader() is None

    intact.start()
    scenario.check_progress()
    assert corrupt.raft.get_status().disk_state == "established"


def test_leader_that_finds_its_file_damaged_during_a_transfer_is_repaired() -> None:
    scenario = Scenario(member_count=5, snapshot_interval=10)
    scenario.start_load()
    scenario.run_for(0.3)
    scenario.stop_load()
    scenario.run_for(0.1)
    leader, wiped, *_ = scenario.list_nodes_leader_first()
    name = leader.application.state.file_names[-1]
    leader.files[name] = bytes(len(leader.files[name]))
    leader.is_corrupted = True
    wiped.wipe_disk()
    wiped.start()
    scenario.run_until(lambda: leader.failure)

    assert name in str(leader.failure)
    scenario.check_progress()


@pytest.mark.parametrize("delay_ms", range(8))
def test_crash_during_a_snapshot_keeps_state_and_applied_index_together(delay_ms: int) -> None:
    scenario = Scenario(delay_ms, snapshot_interval=3)
    scenario.start_load(mean_gap_seconds=0.001)
    scenario.run_for(0.05 + delay_ms / 1000)
    for node in scenario.nodes:
        node.crash(is_power_loss=True)
        node.start()
    assert all(node.raft.applied_index > 0 for node in scenario.nodes)
    scenario.check_progress()


def test_duplicated_and_delayed_messages_apply_a_proposal_once() -> None:
    scenario = Scenario()
    scenario.network.duplicate_probability = scenario.network.delay_probability = 0.5
    scenario.network.max_delay_seconds = 0.02
    scenario.commit_payload(b"once")
    scenario.run_for(0.5)
    scenario.check_progress()
    assert sum(entry.payload.count(b"once") for entry in scenario.group.checker.entries) == 1


def test_deposed_leader_fails_its_reads_instead_of_answering_or_hanging() -> None:
    scenario = Scenario()
    old_leader = scenario.get_leader()
    results: list[bool] = []
    old_leader.raft.request_read(results.append)
    scenario.run_until(lambda: results)
    old_leader.pause()
    scenario.network.isolate([old_leader.name])
    scenario.commit_payload(b"newer")
    old_leader.resume()
    assert old_leader.raft.is_leader
    old_leader.raft.request_read(results.append)
    scenario.run_until(lambda: len(results) == 2, timeout_seconds=2.0)
    old_leader.raft.request_read(results.append)
    scenario.run_for(0.001)

    assert results == [True, False, False]


@pytest.mark.parametrize("fault", ["stalled", "full"])
def test_leader_with_unusable_disk_hands_over_without_stopping_commits(fault: str) -> None:
    scenario = Scenario(snapshot_interval=10)
    old_leader = scenario.get_leader()
    old_leader.is_disk_stalled = fault == "stalled"
    old_leader.disk.is_full = fault == "full"
    scenario.commit_payload(b"by the followers", timeout_seconds=0.01)
    scenario.start_load()
    scenario.run_for(0.5)

    assert scenario.get_leader() is not old_leader
    assert old_leader.raft.get_status().is_disk_stalled
    old_leader.is_disk_stalled = old_leader.disk.is_full = False
    scenario.check_progress()


def test_status_names_an_action_when_a_member_restarts_beside_a_hung_disk() -> None:
    scenario = Scenario(member_count=5)
    leader, hung, restarted, dead, _ = scenario.list_nodes_leader_first()
    # Only if every member runs can an election admit the restarted one without a commit.
    dead.crash()
    restarted.crash()
    scenario.run_for(1)
    hung.is_disk_stalled = True
    restarted.start()
    scenario.run_for(1)

    assert restarted.raft.get_status().is_recovering
    assert "repair its disk" in describe_member(hung.raft)["action"]
    assert "cerise_raft_is_disk_stalled" in describe_member(restarted.raft)["action"]
    hung.is_disk_stalled = False
    dead.start()
    scenario.check_progress()
    assert [describe_member(x.raft)["action"] for x in (leader, hung, restarted)] == [None] * 3


def test_full_disk_during_snapshot_installation_only_delays_it() -> None:
    scenario = Scenario(snapshot_interval=10)
    scenario.start_load()
    scenario.run_for(0.3)
    _, wiped, _ = scenario.list_nodes_leader_first()
    wiped.wipe_disk()
    wiped.start()
    scenario.run_until(lambda: wiped.raft._snapshots.is_installing)
    wiped.disk.is_full = True
    scenario.run_for(0.2)
    assert wiped.raft.applied_index == 0

    wiped.disk.is_full = False
    scenario.check_progress()


def test_heartbeat_does_not_commit_obsolete_entries() -> None:
    scenario = Scenario()
    old_leader = scenario.get_leader()
    scenario.network.isolate([old_leader.name])
    old_leader.application.propose(b"obsolete")
    scenario.run_until(lambda: scenario.group.get_leader() not in (None, old_leader))
    scenario.commit_payload(b"current")
    applied_index = old_leader.raft.applied_index
    scenario.network.heal()
    scenario.network.should_hold = lambda packet: (
        isinstance(packet.message, Append) and bool(packet.message.records)
    )
    scenario.run_for(0.5)

    assert old_leader.raft.state.log.last_index > old_leader.raft.applied_index == applied_index
    scenario.network.heal()
    scenario.check_progress()
    assert not scenario.is_committed(b"obsolete")


def run_restart_after_overwrite_scenario() -> None:
    scenario = Scenario()
    old_leader = scenario.get_leader()
    scenario.network.isolate([old_leader.name])
    old_leader.application.propose(b"obsolete")
    scenario.run_until(lambda: scenario.group.get_leader() not in (None, old_leader))
    scenario.network.heal()
    scenario.run_until(scenario.group.is_converged)
    scenario.run_for(0.01)
    # The whole group restarts, so nobody but its own disk tells each member what its log is.
    for node in scenario.nodes:
        node.crash(is_power_loss=True)
    for node in scenario.nodes:
        node.start()
    scenario.check_progress()


def test_overwritten_entries_stay_overwritten_after_a_restart(
    monkeypatch: pytest.MonkeyPatch,
) -> None:
    run_restart_after_overwrite_scenario()
    planted_bugs.keep_overwritten_entries_on_replay(monkeypatch)
    with pytest.raises(InvariantError):
        run_restart_after_overwrite_scenario()


def test_append_with_compacted_previous_index_is_no_conflict() -> None:
    scenario = Scenario(snapshot_interval=5)
    _, follower, _ = scenario.list_nodes_leader_first()
    scenario.network.should_hold = lambda packet: packet.destination == follower.name
    scenario.commit_payload(b"delayed")
    scenario.network.heal()
    scenario.start_load()
    scenario.run_for(0.3)
    scenario.stop_load()
    scenario.run_until(scenario.group.is_converged)
    log = follower.raft.state.log
    last_index = log.last_index
    old_append = next(p for p in scenario.network.held_packets if p.message.records)
    assert old_append.message.previous_index < log.base.log_index
    # Without its generation, the follower would drop the old message before looking at the log.
    follower.raft.core.follower.generation = old_append.message.generation
    scenario.network.deliver_packets([old_append])
    scenario.run_for(0.0001)

    assert log.last_index == last_index
    scenario.check_progress()


def run_earlier_term_entry_scenario() -> None:
    """Figure 8 of the Raft paper: an entry on a majority can still be overwritten."""
    scenario = Scenario()
    a, b, c = scenario.list_nodes_leader_first()
    network = scenario.network
    network.isolate([a.name])
    # It fills a message, so that it is later replicated without the next term's first entry.
    a.application.propose(b"old" + bytes(scenario.group.options.max_message_bytes))
    network.should_hold = lambda packet: (
        packet.source != a.name
        and (
            isinstance(packet.message, Append)
            or (isinstance(packet.message, VoteRequest) and packet.source == b.name)
        )
    )
    scenario.run_until(lambda: c.raft.core.leader is not None)
    scenario.run_for(0.005)
    network.heal()
    network.isolate([c.name])
    c_term = c.raft.term
    network.should_hold = lambda packet: (
        isinstance(packet.message, Append)
        and any(record.term > c_term for record in packet.message.records)
    )
    scenario.run_until(lambda: b.raft.state.log.last_index == c.raft.state.log.last_index)
    scenario.run_for(0.02)
    network.heal()
    network.isolate([a.name])
    scenario.run_until(lambda: c.raft.is_leader)
    network.heal()
    scenario.check_progress()
    assert not scenario.is_committed(b"old")


def test_entry_of_an_earlier_term_is_not_committed_by_counting(
    monkeypatch: pytest.MonkeyPatch,
) -> None:
    run_earlier_term_entry_scenario()
    planted_bugs.commit_earlier_term_by_count(monkeypatch)
    with pytest.raises(InvariantError, match=planted_bugs.SAFETY_VIOLATION):
        run_earlier_term_entry_scenario()


@member_counts
@pytest.mark.parametrize(
    "fault", ["one link", "leader deaf", "leader mute", "follower deaf", "follower mute", "star"]
)
def test_partial_partition_leaves_a_stable_leader(member_count: int, fault: str) -> None:
    scenario = Scenario(member_count=member_count)
    leader, follower, *others = [node.name for node in scenario.list_nodes_leader_first()]
    partition = scenario.network.partition
    if fault == "one link":
        partition([leader], [follower])
    elif fault == "star":
        partition([leader, *others], [leader, *others])
    else:
        name = leader if fault.startswith("leader") else follower
        rest = [other for other in scenario.group.node_names if other != name]
        partition(*((rest, [name]) if fault.endswith("deaf") else ([name], rest)), one_way=True)
    scenario.start_load()
    scenario.run_for(1.0)
    checker = scenario.group.checker
    leader_count, entry_count = len(checker.leaders), len(checker.entries)
    scenario.run_for(2.0)

    assert len(checker.leaders) == leader_count
    assert len(checker.entries) > entry_count + 200


@pytest.mark.parametrize("is_power_loss", [False, True])
def test_dead_follower_costs_neither_latency_nor_memory(is_power_loss: bool) -> None:
    scenario = Scenario()
    leader, _, dead = scenario.list_nodes_leader_first()
    dead.crash(is_power_loss)
    for number in range(300):
        scenario.commit_payload(b"%d." % number + bytes(500), timeout_seconds=0.004)

    options = scenario.group.options
    assert leader.raft.state.log.cached_bytes <= 2 * options.max_cached_bytes
    inflight_bytes = leader.raft.core.leader.progress_by_slot[dead.slot].inflight_bytes
    assert inflight_bytes <= options.max_inflight_bytes + options.max_message_bytes
    dead.start()
    scenario.check_progress()


def test_wiped_follower_catches_up_through_a_small_window() -> None:
    scenario = Scenario()
    leader, _, wiped = scenario.list_nodes_leader_first()
    for number in range(100):
        scenario.commit_payload(b"%d." % number + bytes(500))
    wiped.wipe_disk()
    wiped.start()
    progress = leader.raft.core.leader.progress_by_slot[wiped.slot]
    inflight_sizes = []

    def has_caught_up() -> bool:
        inflight_sizes.append(progress.inflight_bytes)
        return scenario.group.is_converged()

    scenario.run_until(has_caught_up)

    # A message ends with the entry that fills the window.
    assert 0 < max(inflight_sizes) < 2 * scenario.group.options.catch_up_window_bytes


def test_follower_that_the_majority_needs_catches_up_at_full_speed() -> None:
    scenario = Scenario()
    leader, current, lagging = scenario.list_nodes_leader_first()
    scenario.network.partition([lagging.name], [leader.name, current.name])
    for number in range(200):
        scenario.commit_payload(b"%d." % number + bytes(500))
    current.crash()
    scenario.network.heal()
    progress = leader.raft.core.leader.progress_by_slot[lagging.slot]
    window_bytes = scenario.group.options.catch_up_window_bytes

    scenario.run_until(
        lambda: progress.is_catching_up and progress.inflight_bytes > 2 * window_bytes
    )

    scenario.commit_payload(b"after catching up")
    assert scenario.get_leader() is leader


def test_follower_catches_up_although_the_log_grows_faster_than_its_window() -> None:
    options = dataclasses.replace(SIMULATION_OPTIONS, max_message_bytes=32_768)
    scenario = Scenario(options=options)
    leader, _, wiped = scenario.list_nodes_leader_first()
    wiped.wipe_disk()
    for number in range(1000):
        if number == 100:
            wiped.start()
        leader.call_later(0, leader.application.propose, b"%d." % number + bytes(2100))
        scenario.run_for(0.0005)

    assert wiped.raft.applied_index > 0.95 * leader.raft.applied_index


@member_counts
def test_minority_of_fast_clocks_does_not_advance_log_time(member_count: int) -> None:
    scenario = Scenario(member_count=member_count)
    nodes = scenario.list_nodes_leader_first()
    for node in nodes[: member_count // 2]:
        node.clock_offset_ms = DAY_MS
    scenario.run_for(0.1)
    scenario.commit_payload(b"now")

    lag_ms = nodes[-1].get_wall_time_ms() - scenario.group.checker.entries[-1].time_ms
    assert 0 <= lag_ms <= 20


@pytest.mark.parametrize("idle_ms", range(100, 130, 3))
def test_log_time_lags_by_at_most_the_interval_between_responses(idle_ms: int) -> None:
    """An idle follower reports its clock at every third heartbeat, and a busy one at each entry."""
    scenario = Scenario()
    leader = scenario.get_leader()
    scenario.run_for(idle_ms / 1000)
    for payload, max_lag_ms in ((b"after idling", 35), (b"under load", 6)):
        scenario.commit_payload(payload)
        lag_ms = leader.get_wall_time_ms() - scenario.group.checker.entries[-1].time_ms
        assert 0 <= lag_ms <= max_lag_ms


def test_first_entry_of_a_new_leader_has_the_current_time() -> None:
    scenario = Scenario()
    old_leader = scenario.get_leader()
    scenario.run_for(3.0)
    old_leader.crash()
    new_leader = scenario.get_leader()

    assert 0 <= new_leader.get_wall_time_ms() - scenario.group.checker.entries[-1].time_ms <= 10
