"""Whatever is reported as durable has been synced. Killing a process cannot show that."""

import asyncio
import contextlib
import ctypes
import fcntl
import os
from pathlib import Path

import pytest
import uvloop

from cerise.files import write_file_atomically
from cerise.raft.storage import io_ring
from cerise.raft.storage.clock_offset import CLOCK_OFFSET_NAME
from cerise.raft.storage.segmented_log import SegmentedLog
from cerise.reservations.store.directory import DirectoryStorage
from tests.raft.real_group import RealGroup
from tests.support.event_loop import wait_until_true

_SYSCALL_CACHESTAT = 451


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
def _each_backend(request, monkeypatch):
    if request.param == "thread":
        monkeypatch.setattr(io_ring, "create_ring", io_ring.create_absent_ring)


def run_group(path):
    """Commit entries and take a snapshot. Return the members' directories."""

    async def commit_and_stop():
        group = RealGroup(path)
        group.start_members(0, 1, 2)
        try:
            await group.commit_payloads(3)
            await (await group.get_leader()).save_snapshot()
            await group.wait_converged()
            await wait_until_true(lambda: any(path.rglob(CLOCK_OFFSET_NAME)))
        finally:
            await group.kill_members()
        return group.paths

    return uvloop.run(asyncio.wait_for(commit_and_stop(), 60))


@pytest.mark.usefixtures("_each_backend")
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


@pytest.mark.usefixtures("_each_backend")
def test_every_log_write_asks_the_kernel_to_sync(tmp_path, monkeypatch):
    """Unlike the page counts, this works on every kernel, and covers direct writes."""
    is_synced_by_path = {}
    close_log = SegmentedLog.close

    def record_descriptors(log):
        for request in log._queue.requests:
            with contextlib.suppress(OSError):
                path = Path(f"/proc/self/fd/{request.descriptor}").readlink()
                if request.size and path.parent.name == "log":
                    flags = fcntl.fcntl(request.descriptor, fcntl.F_GETFL)
                    is_synced_by_path[path] = flags & os.O_DSYNC != 0
        close_log(log)

    monkeypatch.setattr(SegmentedLog, "close", record_descriptors)
    directories = run_group(tmp_path)

    expected_paths = [
        path
        for directory in directories
        for path in (directory / "log/end-marker", *directory.glob("log/*2.log"))
    ]
    assert is_synced_by_path == dict.fromkeys(expected_paths, True)
