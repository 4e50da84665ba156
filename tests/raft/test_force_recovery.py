"""A forced recovery from a disk that is itself corrupt."""

from pathlib import Path

import pytest

from cerise.errors import StorageError
from cerise.raft.storage.force_recovery import force_recover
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
