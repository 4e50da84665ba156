"""Open bugs of recovery."""

import contextlib
from pathlib import Path

import pytest

from cerise.errors import StorageError
from cerise.raft.storage.force_recovery import force_recover
from tests.raft.real_group import RealGroup
from tests.raft.scenario import Scenario
from tests.raft.storage import flip_bit
from tests.raft.test_driver import run_with_group, save_snapshots
from tests.raft.test_fencing import wait_for_fence


@pytest.mark.xfail(reason="KR13: only line changes are kept", raises=AssertionError, strict=True)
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


@pytest.mark.xfail(reason="KR24: only a commit ends a fence", raises=AssertionError, strict=True)
def test_fenced_member_rejoins_beside_a_hung_disk() -> None:
    scenario = Scenario()
    _, hung, fenced = scenario.list_nodes_leader_first()
    fenced.crash()
    wait_for_fence(scenario, hung, fenced)
    hung.is_disk_stalled = True

    fenced.start()
    scenario.run_for(10.0)

    assert fenced.raft.is_ready


@pytest.mark.xfail(
    reason="KR25: the silent member has no fence", raises=AssertionError, strict=True
)
def test_member_rejoins_after_a_crash_beside_a_recently_silent_one() -> None:
    scenario = Scenario()
    _, crashed, silent = scenario.list_nodes_leader_first()
    silent.pause()
    scenario.run_for(5.0)

    crashed.restart()
    scenario.run_for(40.0)

    assert crashed.raft.is_ready
