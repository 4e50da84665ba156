"""Snapshot transfers of many files, and of a file that the application repairs."""

import pytest

from cerise.raft.core.messages import CHUNK_BYTES, ChunkResponse, encode_message
from cerise.raft.core.timing import RaftOptions
from cerise.raft.driver.administrator_calls import describe_member
from cerise.raft.member import snapshot_manager
from cerise.raft.member.effects import LogRead
from tests.raft.scenario import Scenario


def create_idle_scenario(seed: int = 0) -> Scenario:
    scenario = Scenario(seed, snapshot_interval=10)
    scenario.start_load()
    scenario.run_for(0.3)
    scenario.stop_load()
    scenario.run_for(0.1)
    return scenario


def test_no_message_grows_with_the_number_of_files() -> None:
    scenario = create_idle_scenario()
    leader, wiped, _ = scenario.list_nodes_leader_first()
    names = tuple(f"{index:0200}" for index in range(2000))
    leader.files.update(dict.fromkeys(names, b""))
    save_snapshot, send_message, sizes = leader.raft.save_snapshot, leader.send_message, [0]

    def record_size(slot, message):
        sizes.append(len(encode_message(message)))
        send_message(slot, message)

    leader.send_message = record_size
    leader.raft.save_snapshot = lambda snapshot: save_snapshot(
        snapshot._replace(file_names=snapshot.file_names + names)
    )
    for index in range(12):
        scenario.commit_payload(b"entry %d;" % index)
    scenario.run_for(0.1)
    wiped.wipe_disk()
    wiped.start()
    restore_snapshot = wiped.application.restore_snapshot
    wiped.application.restore_snapshot = lambda snapshot: restore_snapshot(
        snapshot._replace(file_names=snapshot.file_names[: -len(names)])
    )

    scenario.run_until(lambda: wiped.raft.applied_index > 0)

    assert set(names) <= set(wiped.files)
    assert CHUNK_BYTES < max(sizes) < CHUNK_BYTES + 1000 < len(wiped.files["raft-manifest"])


@pytest.mark.parametrize("retry_count", [1.7, 5])
def test_download_on_a_slow_link_repeats_few_chunks(retry_count: float) -> None:
    scenario = create_idle_scenario()
    leader, wiped, _ = scenario.list_nodes_leader_first()
    chunk_seconds = retry_count * leader.raft.state.options.transfer_retry_seconds
    leader.files["large"], chunk_count = bytes(30 * CHUNK_BYTES), 30
    save_snapshot, send_message = leader.raft.save_snapshot, leader.send_message
    arrival_times = [0.0]

    def send_slowly(slot, message):
        if isinstance(message, ChunkResponse) and message.file_name == "large":
            now = leader.get_monotonic_seconds()
            arrival_times.append(max(arrival_times[-1], now) + chunk_seconds)
            leader.call_later(arrival_times[-1] - now, send_message, slot, message)
        else:
            send_message(slot, message)

    leader.send_message = send_slowly
    leader.raft.save_snapshot = lambda snapshot: save_snapshot(
        snapshot._replace(file_names=(*snapshot.file_names, "large"))
    )
    for index in range(12):
        scenario.commit_payload(b"entry %d;" % index)
    scenario.run_for(0.1)
    wiped.wipe_disk()
    wiped.start()
    restore_snapshot = wiped.application.restore_snapshot
    wiped.application.restore_snapshot = lambda snapshot: restore_snapshot(
        snapshot._replace(file_names=snapshot.file_names[:-1])
    )

    scenario.run_for(1.5 * chunk_count * chunk_seconds)

    assert wiped.raft.applied_index > 0
    assert chunk_count < len(arrival_times) < 1.4 * chunk_count


def test_leader_asks_its_application_to_replace_a_damaged_file() -> None:
    scenario = create_idle_scenario()
    leader, wiped, _ = scenario.list_nodes_leader_first()
    corrupt_names: set[str] = set()
    leader.raft.snapshot_store.request_repair = corrupt_names.add
    name = leader.application.state.file_names[-1]
    leader.files[name] = bytes(len(leader.files[name]))
    wiped.wipe_disk()
    wiped.start()

    scenario.run_until(lambda: corrupt_names)

    assert (corrupt_names, wiped.raft.applied_index) == ({name}, 0)
    scenario.start_load()
    scenario.run_until(lambda: wiped.raft.applied_index > 0)
    assert leader.failure is None


@pytest.mark.parametrize("seed", range(6))
def test_group_that_needs_a_download_does_not_stay_with_a_damaged_leader(seed: int) -> None:
    scenario = create_idle_scenario(seed)
    corrupt, intact, wiped = scenario.list_nodes_leader_first()
    names = corrupt.application.state.file_names
    wiped.wipe_disk()
    for node in (corrupt, intact, wiped):
        node.crash()
        node.start()
    corrupt.raft.snapshot_store.request_repair = lambda _name: None
    corrupt.files.update({x: bytes(len(corrupt.files[x])) for x in names if x in corrupt.files})

    scenario.run_until(scenario.group.is_healthy)

    assert wiped.raft.get_status().installed_snapshot_count == 1


@pytest.mark.parametrize("seed", range(6))
def test_restarted_member_succeeds_a_damaged_leader_that_campaigns_first(seed: int) -> None:
    scenario = create_idle_scenario(seed)
    corrupt, restarted, lagging = scenario.list_nodes_leader_first()
    scenario.network.partition([lagging.name], [corrupt.name, restarted.name])
    scenario.start_load()
    scenario.run_until(
        lambda: corrupt.raft.state.log.base.log_index > lagging.raft.state.log.last_index
    )
    scenario.stop_load()
    scenario.run_for(0.1)
    names = corrupt.application.state.file_names
    corrupt.raft.snapshot_store.request_repair = lambda _name: None
    corrupt.files.update({x: bytes(len(corrupt.files[x])) for x in names if x in corrupt.files})
    restarted.crash()
    restarted.start()
    # After stalls, a member's election timeout is longer than that of the others.
    timeout_seconds = 4 * restarted.raft.state.options.election_timeout_seconds
    restarted.raft.state.detector.get_timeout_seconds = lambda: timeout_seconds
    scenario.network.heal()

    scenario.run_until(scenario.group.is_converged, 20)

    assert lagging.raft.get_status().installed_snapshot_count == 1


@pytest.mark.parametrize(("max_bytes", "padding_bytes"), [(20_000, 0), (10**6, 10**5)])
def test_follower_with_a_hung_disk_holds_back_no_more_log_than_an_absent_one(
    max_bytes, padding_bytes
):
    options = RaftOptions(max_retained_bytes=max_bytes, entry_padding_bytes=padding_bytes)
    scenario = Scenario(options=options, snapshot_interval=20)
    leader, hung, _ = scenario.list_nodes_leader_first()
    hung.is_disk_stalled = True
    for _ in range(200):
        scenario.commit_payload(bytes(1000) + str(scenario.simulation.now).encode())
        scenario.run_for(0.02)

    log = leader.raft.state.log
    assert log.last_index - log.base.log_index < 100


def add_large_file(node) -> None:
    """Give the node's snapshots a file of their own, whose download takes 4 s."""
    name, save_snapshot, send_message = (
        f"large{node.slot}",
        node.raft.save_snapshot,
        node.send_message,
    )
    node.files[name], arrival_times = bytes(40 * CHUNK_BYTES), [0.0]

    def send_slowly(slot, message):
        if isinstance(message, ChunkResponse) and message.file_name == name:
            now = node.get_monotonic_seconds()
            arrival_times.append(max(arrival_times[-1], now) + 0.1)
            node.call_later(arrival_times[-1] - now, send_message, slot, message)
        else:
            send_message(slot, message)

    node.send_message = send_slowly
    node.raft.save_snapshot = lambda snapshot: save_snapshot(
        snapshot._replace(file_names=(*snapshot.file_names, name))
    )


def start_large_download():
    scenario = Scenario(member_count=5, snapshot_interval=10)
    *others, wiped = scenario.list_nodes_leader_first()
    for node in others:
        add_large_file(node)
    for index in range(60):
        scenario.commit_payload(b"entry %d;" % index)
    scenario.run_for(0.5)
    wiped.wipe_disk()
    wiped.start()
    restore_snapshot = wiped.application.restore_snapshot
    wiped.application.restore_snapshot = lambda snapshot: restore_snapshot(
        snapshot._replace(file_names=snapshot.file_names[:-1])
    )
    return scenario, wiped


@pytest.mark.parametrize("has_elections", [False, True])
def test_download_survives_changes_of_leader(has_elections: bool) -> None:
    scenario, wiped = start_large_download()

    for _ in range(6):
        scenario.run_for(1.5)
        leader = scenario.get_leader()
        if has_elections:
            leader.pause()
            scenario.run_for(0.5)
            leader.resume()

    assert wiped.raft.applied_index > 0


def depose_source(scenario):
    scenario.run_for(2.0)
    source = scenario.get_leader()
    source.pause()
    scenario.run_for(0.5)
    source.resume()
    scenario.run_for(0.2)
    return source


@pytest.mark.parametrize(("fault", "timeout_seconds"), [("crash", 0.6), ("pause", 3.5)])
def test_download_leaves_a_former_leader_that_fails(fault, timeout_seconds):
    scenario, wiped = start_large_download()

    getattr(depose_source(scenario), fault)()

    name = f"raft-download-large{scenario.get_leader().slot}"
    scenario.run_until(lambda: name in wiped.files, timeout_seconds)
    scenario.run_until(lambda: wiped.raft.applied_index > 0)


def test_download_leaves_a_former_leader_with_a_corrupt_file():
    scenario, wiped = start_large_download()
    source = depose_source(scenario)
    source.raft.snapshot_store.request_repair = lambda _name: None

    source.files[f"large{source.slot}"] = b"x" * (40 * CHUNK_BYTES)

    scenario.run_until(lambda: wiped.raft.applied_index > 0, 9)


def test_download_follows_the_later_snapshot_of_a_former_leader(monkeypatch):
    scenario, wiped = start_large_download()
    source = depose_source(scenario)
    offered_index = source.raft.snapshot_index
    monkeypatch.setattr(snapshot_manager, "_MAX_SAVE_DELAY_SECONDS", 0)

    for index in range(20):
        scenario.commit_payload(b"later %d;" % index)
    scenario.run_until(lambda: wiped.raft.applied_index > 0)

    assert f"large{source.slot}" in wiped.files
    assert wiped.raft.snapshot_index > offered_index


def test_leader_reads_no_entry_that_a_compaction_has_just_dropped() -> None:
    """The log store may have retired its segment, and would stop the member with a StorageError."""
    member = create_idle_scenario().get_leader().raft
    progress = next(iter(member.core.leader.progress_by_slot.values()))
    # A step takes its storage effects before it sends, which is where a snapshot is offered.
    progress.next_index = member.state.log.base_index
    assert progress.next_index > 0

    effects = member.take_storage_effects()

    assert [each for each in effects if isinstance(each, LogRead)] == []


def test_save_that_awaits_a_transfer_leaves_the_steps_to_the_kernels() -> None:
    scenario = create_idle_scenario()
    leader = scenario.get_leader()
    snapshots, snapshot_index = leader.raft._snapshots, leader.raft.snapshot_index
    snapshots._transfer_time = scenario.simulation.now
    for index in range(10):
        scenario.commit_payload(b"entry %d;" % index)

    scenario.run_until(lambda: snapshots.has_work and not leader.raft.state.step.needs_control, 0.1)

    assert leader.raft.snapshot_index == snapshot_index
    scenario.run_until(lambda: leader.raft.snapshot_index > snapshot_index)


def test_member_that_downloads_a_snapshot_asks_for_no_action() -> None:
    scenario = Scenario(snapshot_interval=10)
    _, member, _ = scenario.list_nodes_leader_first()
    scenario.commit_payload(b"entry;")
    scenario.run_for(0.1)
    member.crash()
    scenario.start_load()
    scenario.run_for(3)
    scenario.network.should_hold = lambda packet: isinstance(packet.message, ChunkResponse)
    member.start()
    scenario.run_for(1)

    status = member.raft.get_status()
    assert status.leader_slot is not None
    assert status.commit_index < status.durable_index == status.last_index
    assert describe_member(member.raft)["action"] is None


def test_member_that_catches_up_leaves_its_idle_steps_to_the_kernels() -> None:
    scenario = create_idle_scenario()
    _, wiped, _ = scenario.list_nodes_leader_first()
    scenario.network.should_hold = lambda packet: isinstance(packet.message, ChunkResponse)
    wiped.wipe_disk()
    wiped.start()
    scenario.run_until(lambda: scenario.network.held_packets)

    scenario.run_until(lambda: not wiped.raft.state.step.needs_control, 0.1)

    assert wiped.raft.is_recovering
