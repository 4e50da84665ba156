"""A replica's disk moves to a new epoch, and which copies of its log a recovery may start from."""

import itertools
import os
import time
from contextlib import contextmanager
from pathlib import Path
from unittest import mock

import pytest

from cerise.cluster.recovery_plan import is_committed_prefix
from cerise.config.alliance import RegionRecovery
from cerise.config.layout import NodeDirectory
from cerise.errors import InputError, StorageError
from cerise.raft.core.messages import DiskState, Record
from cerise.raft.interface import Snapshot
from cerise.raft.storage.directory import MemberDirectory
from cerise.raft.storage.inspection import inspect_storage, read_storage
from cerise.raft.storage.snapshots import SnapshotStore
from cerise.reservations.node.log_copies import (
    LogCopy,
    enter_epoch,
    freeze_copy,
    inspect_disk,
    verify_copy,
)
from tests.raft.storage import SynchronousLog
from tests.reservations.test_commit_records import read_batches, write_log

EPOCH = 7


def create_node(path, commit_indexes=(1, 2, 3, 3)):
    """The default log has two committed batches, and two that it does not show as committed."""
    directory = NodeDirectory(path)
    write_log(directory.raft_directory, commit_indexes)
    return directory


def count_requests(path):
    return sum(bool(batch.requests) for batch in read_batches(path))


def get_epoch_and_disk_state(directory):
    hard_state = inspect_storage(directory.raft_directory)[1]
    return hard_state.epoch, hard_state.disk_state


def list_names(directory):
    return sorted(path.name for path in directory.data_directory.iterdir())


@pytest.mark.parametrize(
    ("commit_indexes", "log_index", "request_count"), [([1, 2, 3, 3], 3, 2), ([0, 0, 0, 0], 0, 0)]
)
def test_founder_keeps_only_the_entries_that_are_known_to_be_committed(
    tmp_path, commit_indexes, log_index, request_count
):
    directory = create_node(tmp_path, commit_indexes)
    frozen = freeze_copy(directory, "raft")

    enter_epoch(directory, RegionRecovery(0, EPOCH, frozen.founder_id))

    assert frozen.copy.log_index == log_index
    assert get_epoch_and_disk_state(directory) == (EPOCH, DiskState.FORCED)
    assert count_requests(directory.raft_directory) == request_count
    assert count_requests(directory.data_directory / f"raft-before-{EPOCH}-1") == 4


def test_verifying_and_freezing_a_copy_reads_each_sealed_file_once(tmp_path):
    directory = create_node(tmp_path)
    member, name = MemberDirectory(directory.raft_directory), "accepted-1.shifts"
    member.write_file(name, 0, b"rows")
    position = read_storage(member.path, verify_contents=True, max_cached_bytes=0)[2].get_position(
        1
    )
    SnapshotStore(member).save_snapshot(0, position, Snapshot(1, b"state", (name,)), None)
    read_file = MemberDirectory.read_file

    with mock.patch.object(
        MemberDirectory, "read_file", autospec=True, side_effect=read_file
    ) as read:
        problems = (
            verify_copy(directory, "raft").problem,
            freeze_copy(directory, "raft").copy.problem,
        )

    assert problems == (None, None)
    assert [call.args[1] for call in read.call_args_list].count(name) == 1


def test_other_replica_starts_empty_in_the_epoch_and_stays_there(tmp_path):
    directory = create_node(tmp_path)
    freeze_copy(directory, "raft")

    for _ in range(2):
        enter_epoch(directory, RegionRecovery(0, EPOCH, "of another replica"))

    assert get_epoch_and_disk_state(directory) == (EPOCH, DiskState.UNVERIFIED)
    assert inspect_storage(directory.raft_directory)[0].last_index == 0
    assert list_names(directory) == ["raft", f"raft-before-{EPOCH}-1"]


def test_founder_that_gets_its_old_log_back_does_not_found_the_epoch_again(tmp_path):
    directory = create_node(tmp_path)
    recovery = RegionRecovery(0, EPOCH, freeze_copy(directory, "raft").founder_id)
    enter_epoch(directory, recovery)
    directory.raft_directory.rename(tmp_path / "lost")
    write_log(directory.raft_directory, [1, 2, 3, 3])

    enter_epoch(directory, recovery)

    assert get_epoch_and_disk_state(directory) == (EPOCH, DiskState.UNVERIFIED)
    assert list_names(directory) == ["raft", f"raft-before-{EPOCH}-1", f"raft-before-{EPOCH}-2"]


@contextmanager
def fail_disk_step(failed_step):
    """Fail one rename, write or fsync as on a full disk, after `failed_step` of them."""
    steps = itertools.count()

    def fail_once(function):
        def call(*arguments):
            if next(steps) == failed_step:
                raise OSError(28, "No space left on device")
            return function(*arguments)

        return call

    with (
        mock.patch.object(Path, "rename", fail_once(Path.rename)),
        mock.patch.object(os, "pwritev", fail_once(os.pwritev)),
        mock.patch.object(os, "fsync", fail_once(os.fsync)),
    ):
        yield


@pytest.mark.parametrize("name", ["raft", None])
def test_freeze_can_be_repeated_after_a_failure_at_any_step(tmp_path, name):
    for failed_step in itertools.count():
        directory = create_node(tmp_path / str(failed_step))
        expected_copies = inspect_disk(directory).copies
        try:
            with fail_disk_step(failed_step):
                freeze_copy(directory, name)
        except StorageError as error:
            assert "No space left" in str(error)
        else:
            break

        assert inspect_disk(directory).copies == expected_copies
        enter_epoch(directory, RegionRecovery(0, EPOCH, freeze_copy(directory, name).founder_id))

        assert get_epoch_and_disk_state(directory) == (EPOCH, DiskState.FORCED)
        assert count_requests(directory.raft_directory) == (2 if name else 0)
        assert list_names(directory) == ["raft", f"raft-before-{EPOCH}-1"]
    assert failed_step >= 2


@pytest.mark.parametrize("name", ["raft", None])
def test_move_completes_after_a_failure_at_any_step(tmp_path, name):
    for failed_step in itertools.count():
        directory = create_node(tmp_path / str(failed_step))
        recovery = RegionRecovery(0, EPOCH, freeze_copy(directory, name).founder_id)
        try:
            with fail_disk_step(failed_step):
                enter_epoch(directory, recovery)
        except StorageError as error:
            assert "free space" in str(error)
        else:
            break

        enter_epoch(directory, recovery)

        assert get_epoch_and_disk_state(directory) == (EPOCH, DiskState.FORCED)
        assert count_requests(directory.raft_directory) == (2 if name else 0)
        assert list_names(directory) == ["raft", f"raft-before-{EPOCH}-1"]
        assert count_requests(directory.data_directory / f"raft-before-{EPOCH}-1") == 4
    assert failed_step >= 8


def test_log_whose_time_is_ahead_is_unusable(tmp_path):
    directory = NodeDirectory(tmp_path)
    log = SynchronousLog(directory.raft_directory)
    assert log.write_records((0, 0), [Record(1, int(1000 * (time.time() + 86_400)))])
    log.close()

    (copy,) = inspect_disk(directory).copies

    assert "ahead" in copy.problem


@pytest.mark.parametrize("name", ["../data/raft", "owner", "raft/log", "/"])
def test_only_a_listed_copy_can_be_named(tmp_path, name):
    directory = create_node(tmp_path)

    for call in (verify_copy, freeze_copy):
        with pytest.raises(InputError, match="has no log"):
            call(directory, name)


@pytest.mark.parametrize(
    ("epoch", "log_index", "is_usable"),
    [
        (0, 50, True),
        # The recovery to epoch 10 started before these entries.
        (0, 51, False),
        (10, 70, True),
        (10, 71, False),
        (20, 10**6, True),
    ],
)
def test_copy_must_end_before_the_start_of_every_later_epoch(epoch, log_index, is_usable):
    recoveries = [RegionRecovery(0, 10, "a", 0, 50), RegionRecovery(0, 20, "b", 10, 70)]
    copy = LogCopy("raft", epoch, log_index)

    assert is_committed_prefix(copy, recoveries) == is_usable
    assert not is_committed_prefix(copy, [*recoveries, RegionRecovery(0, 30, "from empty disks")])
