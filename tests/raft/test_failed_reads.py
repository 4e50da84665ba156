"""A read that fails at a start must not discard intact storage, or hide a lost write."""

import errno
import os
from pathlib import Path

import pytest

from cerise import files
from cerise.raft.core.messages import DiskState, LogPosition, Record
from cerise.raft.interface import Snapshot
from cerise.raft.storage.snapshots import SnapshotStore
from cerise.raft.storage.startup import load_state
from tests.raft.storage import SynchronousLog, create_reader

FILE_PATTERNS = ["log/*1.log", "log/end-marker", "files/raft-manifest", "files/raft-data-*"]


@pytest.fixture
def log(tmp_path, monkeypatch):
    """A closed log of three entries, with a snapshot of the first."""
    monkeypatch.setattr(files, "_READ_RETRY_DELAYS_SECONDS", (0, 0, 0))
    log = SynchronousLog(tmp_path)
    assert log.write_records((0, 0), [Record(1, index, b"x") for index in (1, 2, 3)])
    log.close()
    snapshot = Snapshot(1, b"state", ())
    SnapshotStore(log.directory).save_snapshot(0, LogPosition(term=1, log_index=1), snapshot, None)
    return log


def fail_reads(monkeypatch, log, pattern, error_number, failure_count):
    """Return the errors that have yet to be raised."""
    (failing_path,) = log.directory.path.glob(pattern)
    errors = [OSError(error_number, os.strerror(error_number))] * failure_count
    open_file = Path.open

    def open_or_fail(path, *arguments, **options):
        if path == failing_path and errors:
            raise errors.pop()
        return open_file(path, *arguments, **options)

    monkeypatch.setattr(Path, "open", open_or_fail)
    return errors


def load_storage(log):
    return load_state(create_reader(log.directory), SnapshotStore(log.directory), 1000)


def assert_intact(log):
    state = load_storage(log)
    assert (state.hard_state.disk_state, state.log.last_index) == (DiskState.ESTABLISHED, 3)
    assert not log.directory.quarantine_directory.exists()


@pytest.mark.parametrize("pattern", FILE_PATTERNS)
@pytest.mark.parametrize("error_number", [errno.ENFILE, errno.EACCES, errno.ESTALE])
def test_error_outside_the_disk_ends_the_start(log, monkeypatch, pattern, error_number):
    fail_reads(monkeypatch, log, pattern, error_number, 1)

    with pytest.raises(OSError, match=os.strerror(error_number)):
        load_storage(log)

    assert_intact(log)


@pytest.mark.parametrize("pattern", FILE_PATTERNS)
def test_transient_disk_error_is_retried(log, monkeypatch, pattern):
    remaining_errors = fail_reads(monkeypatch, log, pattern, errno.EIO, 3)

    assert_intact(log)
    assert remaining_errors == []


@pytest.mark.parametrize("pattern", FILE_PATTERNS)
def test_permanent_disk_error_makes_the_disk_unverified(log, monkeypatch, pattern):
    fail_reads(monkeypatch, log, pattern, errno.EIO, 100)

    assert load_storage(log).hard_state.disk_state == DiskState.UNVERIFIED
