"""Whatever is reported as durable has been synced. Killing a process cannot show that."""

import asyncio
import ctypes
import fcntl
import os
import struct

import pytest
import uvloop

from cerise.files import write_file_atomically
from cerise.raft.storage import ring_syncer
from cerise.raft.storage.syncer import ThreadSyncer
from cerise.reservations.store.directory import DirectoryStorage
from tests.raft.real_group import RealGroup

_SYSCALL_CACHESTAT = 451
_RWF_DSYNC = 2


def count_unsynced_pages(path):
    """Return the file's pages that are dirty or under writeback, or 0 before Linux 6.5."""
    whole_file, counts = (ctypes.c_uint64 * 2)(), (ctypes.c_uint64 * 5)()
    with path.open("rb") as file:
        ctypes.CDLL(None).syscall(_SYSCALL_CACHESTAT, file.fileno(), whole_file, counts, 0)
    return counts[1] + counts[2]


@pytest.fixture
def observed_directory(tmp_path):
    (tmp_path / "control").write_bytes(b"unsynced")
    if count_unsynced_pages(tmp_path / "control") == 0:
        pytest.skip("this kernel or file system does not report dirty pages")
    return tmp_path


@pytest.fixture(params=["io_uring", "thread"])
def _each_syncer(request, monkeypatch):
    if request.param == "thread":
        monkeypatch.setattr(ring_syncer, "RingSyncer", ThreadSyncer)


def run_group(path):
    """Commit entries and take a snapshot. Return the members' directories."""

    async def commit_and_stop():
        group = RealGroup(path)
        group.start_members(0, 1, 2)
        try:
            await group.commit_payloads(3)
            await (await group.get_leader()).save_snapshot()
            await group.wait_converged()
        finally:
            await group.kill_members()
        return group.paths

    return uvloop.run(asyncio.wait_for(commit_and_stop(), 60))


@pytest.mark.usefixtures("_each_syncer")
def test_member_leaves_no_dirty_page(observed_directory):
    directories = run_group(observed_directory / "cluster")
    paths = [path for directory in directories for path in directory.rglob("*") if path.is_file()]

    assert {path.parent.name for path in paths} == {"raft", "log", "files"}
    assert [path for path in paths if count_unsynced_pages(path)] == []


def test_file_writers_leave_no_dirty_page(observed_directory):
    write_file_atomically(observed_directory / "atomic", b"data")
    DirectoryStorage(observed_directory).write_file("sealed", [b"data"])

    assert count_unsynced_pages(observed_directory / "atomic") == 0
    assert count_unsynced_pages(observed_directory / "sealed") == 0


@pytest.mark.usefixtures("_each_syncer")
def test_every_log_write_asks_the_kernel_to_sync(tmp_path, monkeypatch):
    """Unlike the page counts, this works on every kernel, and covers direct writes."""
    is_synced_by_inode = {}
    write_buffers, submission = os.pwritev, ring_syncer._SUBMISSION

    def record_write(descriptor, flags):
        open_flags = fcntl.fcntl(descriptor, fcntl.F_GETFL)
        is_synced = bool(flags & _RWF_DSYNC or open_flags & os.O_DSYNC)
        is_synced_by_inode[os.fstat(descriptor).st_ino] = is_synced

    def record_pwritev(descriptor, buffers, offset, flags=0):
        record_write(descriptor, flags)
        return write_buffers(descriptor, buffers, offset, flags)

    def record_sync(descriptor):
        is_synced_by_inode[os.fstat(descriptor).st_ino] = True

    class RecordingSubmission(struct.Struct):
        def pack_into(self, buffer, offset, *fields):
            super().pack_into(buffer, offset, *fields)
            # Of io_uring_sqe: fd and rw_flags.
            record_write(*struct.unpack_from("=4xi20xI", buffer, offset))

    monkeypatch.setattr(os, "pwritev", record_pwritev)
    monkeypatch.setattr(os, "fsync", record_sync)
    monkeypatch.setattr(os, "fdatasync", record_sync)
    monkeypatch.setattr(ring_syncer, "_SUBMISSION", RecordingSubmission(submission.format))
    segments = [path for directory in run_group(tmp_path) for path in directory.glob("log/*.log")]

    assert {is_synced_by_inode[path.stat().st_ino] for path in segments} == {True}
