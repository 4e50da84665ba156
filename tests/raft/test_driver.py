"""Real drivers: TLS, files, restarts, repair, backup and forced recovery."""

import asyncio
import errno
import os
import shutil
from collections.abc import Awaitable, Callable
from pathlib import Path
from unittest.mock import patch

import pytest
import uvloop

from cerise.errors import InputError, StorageError
from cerise.raft.core import messages, wire
from cerise.raft.storage.backup import create_backup, restore_backup, verify_backup
from cerise.raft.storage.force_recovery import force_recover
from cerise.raft.storage.segment_format import HEADER_BYTES
from cerise.raft.storage.segments import list_segment_paths
from cerise.raft.storage.snapshots import SnapshotStore
from cerise.transport import Router, open_connection
from tests.raft.real_group import RealGroup
from tests.raft.storage import flip_bit
from tests.support.event_loop import wait_until_true


def run_with_group(test: Callable[[RealGroup, Path], Awaitable[None]]) -> Callable[[Path], None]:
    def run_test(tmp_path: Path) -> None:
        async def run_group() -> None:
            group = RealGroup(tmp_path / "cluster")
            group.start_members(0, 1, 2)
            try:
                await group.commit_payloads(5)
                await group.wait_converged()
                await test(group, tmp_path)
            finally:
                await group.kill_members()

        uvloop.run(run_group())

    return run_test


async def save_snapshots(group: RealGroup) -> None:
    for _ in range(2):
        await group.commit_payloads(5, size=200_000)
        await group.wait_converged()
        for member in group.list_running():
            await member.save_snapshot()


@run_with_group
async def test_commits_survive_failover_and_a_restart_of_all(group: RealGroup, _: Path) -> None:
    for action in ("kill", "stop"):
        leader = await group.get_leader()
        await getattr(leader, action)()
        # More than the cache holds, so the returning member is served from the log files.
        await group.commit_payloads(4, size=1_500_000)
        group.start_members(leader.slot)
        await group.wait_converged()
    await group.kill_members()
    group.start_members(0, 1, 2)
    await group.wait_converged()
    await group.commit_payloads(1, size=messages.MAX_ENTRY_BYTES)
    await group.wait_converged()


@run_with_group
async def test_writes_overlap_from_the_first_segment_on(group: RealGroup, _: Path) -> None:
    steps = [member.raft.state.step for member in group.list_running()]

    await wait_until_true(lambda: all(step.max_write_count > 1 for step in steps))


@run_with_group
async def test_wiped_or_damaged_member_is_rebuilt(group: RealGroup, _: Path) -> None:
    await save_snapshots(group)
    path = group.paths[1]
    for corruption in (
        lambda: shutil.rmtree(path),
        lambda: flip_bit(next((path / "files").glob("raft-data-*")), 1),
        lambda: next((path / "files").glob("part-*")).write_bytes(b"short"),
        # The parity block would repair one of these.
        lambda: [
            flip_bit(list_segment_paths(path / "log")[0], block_count * HEADER_BYTES + 30)
            for block_count in (1, 2)
        ],
    ):
        await group.members[1].kill()
        corruption()
        group.start_members(1)
        assert group.members[1].raft.get_status().disk_state == "unverified"
        await group.wait_converged()
        await group.commit_payloads(3)
        await group.wait_converged()
        # Otherwise the next start would be unverified without any corruption.
        await wait_until_true(lambda: not (path / "damaged").exists())
    assert len(list((path / "files").glob("part-*"))) == 2


@run_with_group
async def test_failed_sync_stops_the_member(group: RealGroup, _: Path) -> None:
    leader = await group.get_leader()
    failing = group.members[(leader.slot + 1) % 3]
    # A read-only descriptor in place of the segment's makes the next write fail.
    with Path(os.devnull).open("rb") as file:
        os.dup2(file.fileno(), failing.driver._log._writer.segment.descriptor)
    await group.commit_payloads(2)
    with pytest.raises(StorageError, match=os.strerror(errno.EBADF)):
        await failing.task


@run_with_group
async def test_failed_callback_stops_the_compiled_step_at_once(group: RealGroup, _: Path) -> None:
    leader = await group.get_leader()
    leader.driver._run_guarded(lambda: 1 / 0)
    step_time = leader.raft.state.now
    # The event loop runs the engine before the task that closes the member.
    leader.driver.engine._run_pass()

    assert leader.raft.state.now == step_time
    with pytest.raises(ZeroDivisionError):
        await leader.task


@run_with_group
async def test_invalid_frames_close_only_their_connection(group: RealGroup, _: Path) -> None:
    def encode_heartbeat(slot: int) -> bytes:
        return messages.encode_message(messages.Append(0, 10**6, slot, 1, 0, 0, 0, 0, 0, []))

    def encode_fixed_heartbeat(slot: int) -> tuple[int, bytes]:
        return wire.encode_frame(messages.decode_message(encode_heartbeat(slot)))

    # The test speaks for slot 0, whose own link would displace these connections.
    await group.members[0].kill()
    for sender, kind, payload in [
        (3, 2, encode_heartbeat(1)),
        (0, 2, encode_heartbeat(1)),
        (0, 2, encode_heartbeat(7)),
        (0, 2, b"\xc1"),
        (0, 1, encode_heartbeat(0)),
        (0, 3, encode_heartbeat(0)),
        (0, 4, b""),
        (0, *encode_fixed_heartbeat(1)),
        (3, *encode_fixed_heartbeat(0)),
        (0, 3, encode_fixed_heartbeat(0)[1] + b"partial record"),
    ]:
        connection = await open_connection(*group.peers[2], group.tls[sender].peer_client)
        connection.send(2)
        connection.send(kind, payload)
        await wait_until_true(lambda connection=connection: connection.is_closed)
    await group.commit_payloads(1)
    assert group.members[2].raft.term < 10**6


@run_with_group
async def test_connection_that_does_not_answer_is_replaced(group: RealGroup, _: Path) -> None:
    await group.members[0].kill()
    # The connections of a machine that has lost power stay open, and answer no call.
    router = Router()
    router.add_frame_handler((2, 3, 4), lambda *_arguments: None)
    probed_connections = []
    router.add_call_handler(30, lambda x, _: probed_connections.append(x) or asyncio.Future())
    connections = []
    for peer in group.peers[1:]:
        connections.append(await open_connection(*peer, group.tls[0].peer_client, router))
        connections[-1].send(2)
    await group.commit_payloads(1)
    # The second one also sends no keepalive, so it needs no probe.
    connections[1].channel._timer.cancel()
    await wait_until_true(lambda: group.members[2].driver._connections[0].idle_seconds > 1)
    group.start_members(0)
    await group.wait_converged()

    await wait_until_true(lambda: all(connection.is_closed for connection in connections))
    assert probed_connections == connections[:1]
    assert not any(x.driver.duplicate_detector.get_action() for x in group.list_running())


@run_with_group
async def test_backup_under_load_restores_a_member(group: RealGroup, tmp_path: Path) -> None:
    await save_snapshots(group)
    path, backup_path = group.paths[0], tmp_path / "backup"
    durable_index = group.members[0].raft.get_status().durable_index
    load_task = asyncio.create_task(save_snapshots(group))
    report = await asyncio.to_thread(create_backup, path, backup_path, group="north")
    await load_task
    assert report.storage.last_index >= durable_index
    assert verify_backup(backup_path) == report

    await group.members[0].kill()
    with pytest.raises(InputError, match="is not empty"):
        restore_backup(backup_path, path, group="north")
    shutil.rmtree(path)
    with pytest.raises(InputError, match="group='south'"):
        restore_backup(backup_path, path, group="south")
    restore_backup(backup_path, path, group="north")
    group.start_members(0)
    assert group.members[0].raft.get_status().disk_state == "unverified"
    await group.wait_converged()


@run_with_group
async def test_backup_verifies_each_file_once_although_its_log_was_compacted(
    group: RealGroup, tmp_path: Path
) -> None:
    await save_snapshots(group)
    gaps = [StorageError("the log starts after the snapshot")] * 3
    verify_file = SnapshotStore.verify_file
    with (
        patch("cerise.raft.storage.inspection.check_continuity", side_effect=[*gaps, None, None]),
        patch.object(SnapshotStore, "verify_file", autospec=True, side_effect=verify_file) as read,
    ):
        create_backup(group.paths[0], tmp_path / "backup", group="north")

    names = [call.args[1].name for call in read.call_args_list]
    expected_names = sorted(path.name for path in (tmp_path / "backup" / "files").glob("part-*"))
    assert expected_names
    assert sorted(name for name in names if name.startswith("part-")) == expected_names


@run_with_group
async def test_backup_of_a_damaged_file_fails(group: RealGroup, tmp_path: Path) -> None:
    await save_snapshots(group)
    await group.members[0].kill()
    for path in (group.paths[0] / "files").glob("part-*"):
        flip_bit(path, 300_000)

    with pytest.raises(StorageError, match="is damaged; back up another member"):
        create_backup(group.paths[0], tmp_path / "backup", group="north")
    assert not (tmp_path / "backup").exists()


@run_with_group
async def test_damaged_backup_is_refused(group: RealGroup, tmp_path: Path) -> None:
    await save_snapshots(group)
    await group.commit_payloads(1)
    await group.wait_converged()
    create_backup(group.paths[0], tmp_path / "backup", group="north")
    path = tmp_path / "copy"
    for corruption in (
        lambda: flip_bit(next((path / "files").glob("part-*")), 300_000),
        lambda: next((path / "files").glob("part-*")).unlink(),
        lambda: (path / "files" / "raft-manifest").unlink(),
        # The parity block would repair one of these.
        lambda: [
            flip_bit(list_segment_paths(path / "log")[-1], block_count * HEADER_BYTES + 30)
            for block_count in (1, 2)
        ],
        lambda: list_segment_paths(path / "log")[-1].unlink(),
    ):
        shutil.copytree(tmp_path / "backup", path)
        corruption()
        with pytest.raises(StorageError):
            restore_backup(path, tmp_path / "restored", group="north")
        assert not (tmp_path / "restored").exists()
        shutil.rmtree(path)


@run_with_group
async def test_forced_recovery_continues_from_one_disk(group: RealGroup, tmp_path: Path) -> None:
    await save_snapshots(group)
    with pytest.raises(InputError, match="in use by a running node"):
        force_recover(group.paths[0])
    await group.kill_members()
    assert force_recover(group.paths[0], is_dry_run=True).epoch == 0
    (group.paths[0] / "damaged").mkdir()
    epoch = force_recover(group.paths[0]).epoch
    shutil.rmtree(group.paths[1])
    group.start_members(0, 1, 2)
    with pytest.raises(StorageError, match=f"epoch={epoch}; move the data directory aside"):
        await group.members[2].task

    group.paths[2].rename(tmp_path / "old")
    group.start_members(2)
    await group.commit_payloads(2)
    await group.wait_converged()
    assert [member.raft.epoch for member in group.list_running()] == [epoch] * 3
    assert (group.paths[0] / f"damaged-before-{epoch}").is_dir()
