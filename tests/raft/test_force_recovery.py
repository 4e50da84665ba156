"""A forced recovery from a disk that is itself corrupt."""

import errno
import itertools
import os
import shutil
from pathlib import Path
from unittest.mock import patch

import pytest

from cerise.errors import StorageError
from cerise.raft.core.messages import DiskState
from cerise.raft.storage.clock_offset import read_clock_offset_ms, write_clock_offset
from cerise.raft.storage.force_recovery import force_recover
from cerise.raft.storage.inspection import inspect_storage
from tests.raft.real_group import RealGroup
from tests.raft.storage import flip_bit
from tests.raft.test_driver import run_with_group, save_snapshots


@run_with_group
async def test_corrupt_file_does_not_block_a_forced_recovery(group: RealGroup, _path: Path) -> None:
    await save_snapshots(group)
    await group.kill_members()
    files = (group.paths[0] / "files").iterdir()
    for path in (each for each in files if not each.name.startswith("raft-")):
        flip_bit(path, 0)

    with pytest.raises(StorageError, match="pass --discard-log"):
        force_recover(group.paths[0])
    epoch = force_recover(group.paths[0], discard_log=True).epoch

    assert any((group.paths[0] / f"damaged-before-{epoch}").iterdir())


@run_with_group
async def test_discarded_log_leaves_no_saved_time(group: RealGroup, _path: Path) -> None:
    await save_snapshots(group)
    await group.kill_members()
    write_clock_offset(group.paths[0], 1 << 50)

    force_recover(group.paths[0], discard_log=True, is_dry_run=True)
    assert read_clock_offset_ms(group.paths[0]) is not None
    force_recover(group.paths[0], discard_log=True)
    assert read_clock_offset_ms(group.paths[0]) is None


def discard_log_until_failure(path: Path, call_count: int, **options) -> bool:
    """Fail each open and rename after `call_count` of them. Return whether the command failed."""
    call_indexes = itertools.count()

    def wrap_function(function):
        def call_function(*arguments, **options):
            if next(call_indexes) >= call_count:
                raise OSError(errno.ENOSPC, "No space left on device")
            return function(*arguments, **options)

        return call_function

    with patch.multiple(os, open=wrap_function(os.open), rename=wrap_function(os.rename)):
        try:
            force_recover(path, discard_log=True, **options)
        except (OSError, StorageError):
            return True
    return False


@run_with_group
async def test_interrupted_discard_can_be_repeated(group: RealGroup, path: Path) -> None:
    await save_snapshots(group)
    await group.kill_members()

    for call_count in itertools.count():
        copy = shutil.copytree(group.paths[0], path / "copy")
        if not discard_log_until_failure(copy, call_count):
            break
        epoch = force_recover(copy, discard_log=True).epoch

        report, hard_state = inspect_storage(copy)
        assert (report.last_index, report.epoch) == (0, epoch)
        assert hard_state.disk_state == DiskState.FORCED
        shutil.rmtree(copy)
    assert call_count > 5
