"""Open bugs of recovery."""

import contextlib
from pathlib import Path

import pytest

from cerise.errors import StorageError
from cerise.raft.core.messages import CHUNK_BYTES, ChunkResponse
from cerise.raft.storage.force_recovery import force_recover
from tests.raft.real_group import RealGroup
from tests.raft.scenario import Scenario
from tests.raft.storage import flip_bit
from tests.raft.test_driver import run_with_group, save_snapshots
from tests.raft.test_transfer import create_idle_scenario


@pytest.mark.xfail(reason="KR13: only --discard-log proceeds", raises=AssertionError, strict=True)
@run_with_group
async def test_corrupt_sole_survivor_keeps_its_log(group: RealGroup, _path: Path) -> None:
    await save_snapshots(group)
    await group.kill_members()
    files = (group.paths[0] / "files").iterdir()
    for path in (each for each in files if not each.name.startswith("raft-")):
        flip_bit(path, 0)

    last_index = 0
    with contextlib.suppress(StorageError):
        last_index = force_recover(group.paths[0]).last_index

    assert last_index > 0


@pytest.mark.xfail(reason="KR28: a wiped member cannot vote", raises=AssertionError, strict=True)
def test_group_elects_a_leader_while_a_wiped_member_downloads() -> None:
    scenario = create_idle_scenario()
    leader, wiped, _ = scenario.list_nodes_leader_first()
    scenario.network.should_hold = lambda packet: isinstance(packet.message, ChunkResponse)
    wiped.wipe_disk()
    wiped.start()
    scenario.run_for(1.0)

    leader.crash()
    scenario.run_for(2.0)

    assert scenario.group.get_leader() is not None


@pytest.mark.xfail(reason="KT41: old disks look intact", raises=AssertionError, strict=True)
def test_group_whose_disks_were_rolled_back_elects_no_leader() -> None:
    scenario = Scenario()
    images = [node.copy_disk() for node in scenario.nodes]
    scenario.commit_payload(b"lost;")
    for node, image in zip(scenario.nodes, images, strict=True):
        node.restore_old_disk(image)
    for node in scenario.nodes:
        node.start()

    scenario.run_for(2.0)

    assert scenario.group.get_leader() is None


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


RESTARTED_DOWNLOAD = pytest.mark.xfail(
    reason="KR29: each leader offers other files", raises=AssertionError, strict=True
)


@pytest.mark.parametrize("has_elections", [False, pytest.param(True, marks=RESTARTED_DOWNLOAD)])
def test_download_survives_changes_of_leader(has_elections: bool) -> None:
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

    for _ in range(6):
        scenario.run_for(1.5)
        leader = scenario.get_leader()
        if has_elections:
            leader.pause()
            scenario.run_for(0.5)
            leader.resume()

    assert wiped.raft.applied_index > 0
