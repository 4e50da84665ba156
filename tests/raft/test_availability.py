"""Failover times, restarts and recovery, in simulated time."""

import pytest
from msgspec.structs import replace

from cerise.errors import StorageError
from cerise.raft.core.messages import CHUNK_BYTES, AppendResponse
from cerise.raft.core.timing import WIDE_AREA_OPTIONS
from tests.raft.scenario import Scenario

member_counts = pytest.mark.parametrize("member_count", [3, 5])


@member_counts
@pytest.mark.parametrize(
    ("fault", "limit_seconds"), [("crash", 0.015), ("begin_stop", 0.015), ("pause", 0.09)]
)
def test_failover_takes_one_election(member_count: int, fault: str, limit_seconds: float) -> None:
    for seed in range(15):
        scenario = Scenario(seed, member_count)
        scenario.start_load(mean_gap_seconds=0.001)
        scenario.run_for(0.05)
        old_leader = scenario.get_leader()
        term = old_leader.raft.term
        getattr(old_leader.raft if fault == "begin_stop" else old_leader, fault)()
        scenario.run_until(
            lambda group=scenario.group, old=old_leader: group.get_leader() not in (None, old),
            limit_seconds,
        )
        assert scenario.get_leader().raft.term == term + 1, f"seed={seed}"


@pytest.mark.parametrize("seed", range(5))
def test_new_leader_needs_no_probe_although_its_voter_is_behind(seed: int) -> None:
    scenario = Scenario(seed)
    old_leader, current, behind = scenario.list_nodes_leader_first()
    scenario.network.should_hold = lambda packet: packet.destination == behind.name
    scenario.commit_payload(b"missing on the voter")
    old_leader.pause()
    scenario.network.should_hold = lambda packet: (
        isinstance(packet.message, AppendResponse) and packet.message.conflict is not None
    )

    scenario.run_until(lambda: current.raft.is_leader, timeout_seconds=0.1)

    assert 20 < current.raft.takeover_times_ms["silence_ms"] < 40


@member_counts
def test_one_long_stall_does_not_delay_the_next_failover(member_count: int) -> None:
    for seed in range(10):
        scenario = Scenario(seed, member_count)
        scenario.start_load(mean_gap_seconds=0.005)
        for node in scenario.nodes:
            node.pause()
            scenario.simulation.call_later(0.2, node.resume)
        scenario.run_for(0.5)
        old_leader = scenario.get_leader()
        old_leader.pause()
        scenario.run_until(
            lambda group=scenario.group, old=old_leader: group.get_leader() not in (None, old),
            0.125,
        )


@member_counts
def test_repeated_stalls_of_leaders_do_not_delay_the_next_failover(member_count: int) -> None:
    scenario = Scenario(member_count=member_count)
    scenario.start_load(mean_gap_seconds=0.005)
    for _ in range(10):
        stalled = scenario.get_leader()
        stalled.pause()
        scenario.simulation.call_later(0.3, stalled.resume)
        scenario.run_until(scenario.group.get_leader, timeout_seconds=0.06)
        scenario.run_for(1.0)


def test_timeout_backs_off_until_an_election_commits() -> None:
    scenario = Scenario()
    base_seconds = scenario.group.options.election_timeout_seconds
    old_leader, *others = scenario.list_nodes_leader_first()
    scenario.network.should_hold = lambda packet: isinstance(packet.message, AppendResponse)
    old_leader.crash()
    scenario.run_for(3.0)
    assert all(x.raft.get_status().election_timeout_seconds > 2 * base_seconds for x in others)

    scenario.network.heal()
    scenario.commit_payload(b"first commit")
    scenario.run_for(0.02)

    assert {node.raft.get_status().election_timeout_seconds for node in others} == {base_seconds}


def test_starved_processes_cause_few_elections() -> None:
    scenario = Scenario()
    random = scenario.simulation.random

    def starve_node(slot: int) -> None:
        node = scenario.nodes[slot]
        node.pause()
        stall_seconds = random.uniform(0.02, 0.2)
        scenario.simulation.call_later(stall_seconds, node.resume)
        scenario.simulation.call_later(stall_seconds + 0.004, starve_node, slot)

    for slot in range(3):
        starve_node(slot)
    scenario.start_load(mean_gap_seconds=0.05)
    scenario.run_for(60.0)

    assert len(scenario.group.checker.leaders) <= 3
    assert len(scenario.group.checker.entries) > 100


def test_election_finishes_although_every_sync_outlasts_the_timeout() -> None:
    scenario = Scenario()
    for node in scenario.nodes:
        node.sync_seconds = 0.12
    scenario.get_leader().crash()
    scenario.commit_payload(b"slow")
    assert scenario.get_leader().raft.term <= 5


def test_load_costs_two_messages_for_each_entry_and_follower() -> None:
    scenario = Scenario()
    sent_count = scenario.network.sent_count
    for number in range(200):
        scenario.commit_payload(b"%d." % number)
    assert scenario.network.sent_count - sent_count <= 1.2 * 200 * 2 * 2

    # The next heartbeat carries the commit index.
    scenario.run_until(scenario.group.is_converged, timeout_seconds=0.011)


@member_counts
def test_wiped_member_rejoins_under_load_without_delaying_commits(member_count: int) -> None:
    scenario = Scenario(member_count=member_count, snapshot_interval=10, file_size=3 * CHUNK_BYTES)
    scenario.start_load(mean_gap_seconds=0.002)
    scenario.run_for(0.2)
    leader, wiped, *_ = scenario.list_nodes_leader_first()
    wiped.wipe_disk()
    # The leader takes many more snapshots than this member can download in the same time.
    wiped.sync_seconds = 0.01
    wiped.start()
    for number in range(1000):
        scenario.commit_payload(b"%d." % number, timeout_seconds=0.008)
        if not wiped.raft.is_recovering:
            break

    assert not wiped.raft.is_recovering
    assert wiped.raft.get_status().installed_snapshot_count == 1
    assert scenario.get_leader() is leader
    scenario.check_progress()


def test_snapshots_bound_the_log_and_the_files() -> None:
    scenario = Scenario(snapshot_interval=10)
    scenario.start_load(mean_gap_seconds=0.002)
    scenario.run_for(1.0)
    scenario.check_progress()
    scenario.run_for(0.1)
    for node in scenario.nodes:
        assert len(node.disk.image.writes) < 30 < len(scenario.group.checker.entries) / 10
        # The metadata, the data file and the three files that the ledger retains.
        assert len(node.files) == 5


def test_two_simultaneous_crashes_stop_three_members_until_both_are_back() -> None:
    scenario = Scenario()
    _, absent, restarted = scenario.list_nodes_leader_first()
    absent.crash()
    restarted.restart()
    scenario.run_for(2.0)
    assert scenario.group.get_leader() is None

    absent.start()
    scenario.check_progress()


def test_member_whose_nonce_is_superseded_draws_another() -> None:
    scenario = Scenario()
    _, follower, _ = scenario.list_nodes_leader_first()
    incarnation_id = follower.raft.state.incarnation_id
    scenario.network.should_hold = lambda packet: (
        isinstance(packet.message, AppendResponse) and packet.source == follower.name
    )
    scenario.run_until(lambda: scenario.network.held_packets)
    scenario.network.heal()
    packet = scenario.network.held_packets[0]
    # The delayed first message of an incarnation that crashed before the leader heard of it.
    delayed_message = replace(packet.message, incarnation_id=incarnation_id + 1, is_recovering=True)
    scenario.network.deliver_packets([packet._replace(message=delayed_message)])
    scenario.run_for(0.1)

    assert follower.raft.state.incarnation_id not in (incarnation_id, incarnation_id + 1)
    scenario.check_progress()


@member_counts
def test_forced_recovery_restarts_the_group_from_one_disk(member_count: int) -> None:
    scenario = Scenario(member_count=member_count, snapshot_interval=10)
    scenario.start_load()
    scenario.run_for(0.3)
    scenario.check_progress()
    _, survivor, *_ = nodes = scenario.list_nodes_leader_first()
    survivor.crash()
    surviving_count = len(scenario.group.checker.entries)
    scenario.commit_payload(b"lost")
    old_disk = nodes[0].copy_disk()
    for node in nodes:
        if node is not survivor:
            node.wipe_disk()
    survivor.force_recover()
    scenario.group.checker.discard_entries_after(surviving_count)
    for node in nodes:
        node.start()
    scenario.check_progress()
    assert {node.raft.epoch for node in nodes} == {survivor.raft.epoch} != {0}
    assert survivor.raft.get_status().disk_state == "established"

    # The snapshot remembers the epoch when no log write is left.
    scenario.start_load()
    scenario.run_for(0.3)
    nodes[2].corrupt_log()
    nodes[2].disk.image.writes.clear()
    nodes[2].start()
    scenario.check_progress()

    nodes[0].restore_old_disk(old_disk)
    nodes[0].start()
    with pytest.raises(StorageError, match="move the data directory aside"):
        scenario.run_for(1.0)


def test_wide_area_group_is_stable_and_fails_over() -> None:
    scenario = Scenario(member_count=5, options=WIDE_AREA_OPTIONS, is_wide_area=True)
    scenario.network.remote_latency_seconds = 0.15
    scenario.network.loss_probability = 0.02
    scenario.start_load(mean_gap_seconds=0.2)
    scenario.run_for(30.0)
    assert len(scenario.group.checker.leaders) == 1

    old_leader = scenario.get_leader()
    old_leader.crash(is_power_loss=True)
    scenario.run_until(scenario.group.get_leader, timeout_seconds=5.0)
    old_leader.start()
    scenario.check_progress()


def test_snapshot_ahead_of_the_log_is_no_damage() -> None:
    scenario = Scenario(member_count=5, snapshot_interval=5)
    old_leader, *_, slow = scenario.list_nodes_leader_first()
    # Its next log write never finishes, while its snapshots are still stored.
    slow.disk.write_log = lambda _write, _callback: None
    old_leader.restart()
    scenario.start_load()
    scenario.run_for(0.2)
    slow.crash(is_power_loss=True)
    del slow.disk.write_log
    slow.start()

    assert slow.raft.state.log.last_term > slow.disk.image.writes[-1].hard_state.term
    assert slow.raft.get_status().disk_state == "established"
    scenario.check_progress()


def test_member_that_returns_soon_needs_no_snapshot_even_from_another_leader() -> None:
    scenario = Scenario(member_count=5, snapshot_interval=2)
    old_leader, absent, *_ = scenario.list_nodes_leader_first()
    absent.crash()
    for number in range(6):
        scenario.commit_payload(b"%d." % number)
    scenario.run_for(0.05)
    old_leader.crash()
    assert scenario.get_leader().raft.get_status().snapshot_index > absent.raft.state.log.last_index
    absent.start()
    scenario.run_until(lambda: not absent.raft.is_recovering)

    assert absent.raft.get_status().installed_snapshot_count == 0


@member_counts
def test_leadership_moves_to_the_only_member_with_free_disk(member_count: int) -> None:
    scenario = Scenario(member_count=member_count)
    old_leader, *_, spacious = scenario.list_nodes_leader_first()
    for node in scenario.nodes:
        node.is_disk_nearly_full = node is not old_leader
    scenario.start_load()
    scenario.run_for(0.1)
    old_leader.is_disk_nearly_full = True
    scenario.run_for(0.5)
    assert scenario.get_leader() is old_leader

    spacious.is_disk_nearly_full = False
    scenario.run_until(lambda: spacious.raft.is_leader, timeout_seconds=0.06)
    scenario.run_for(0.5)
    assert len(scenario.group.checker.leaders) == 2


def test_stopping_leader_avoids_a_successor_that_still_replays_its_log() -> None:
    scenario = Scenario()
    leader, current, restarted = scenario.list_nodes_leader_first()
    scenario.start_load(mean_gap_seconds=0.002)
    scenario.run_until(lambda: leader.raft.applied_index > 2000)
    scenario.stop_load()
    current.sync_seconds = 0.003
    restarted.restart()
    scenario.run_until(lambda: not restarted.raft.is_recovering)
    scenario.commit_payload(b"acknowledged first by the restarted member")
    leader.raft.begin_stop()
    scenario.run_until(lambda: scenario.group.get_leader() not in (None, leader))

    assert scenario.get_leader() is current
