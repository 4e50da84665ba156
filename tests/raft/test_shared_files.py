"""A download reuses a stored file only while nothing suggests that it is corrupt."""

import pytest

from cerise.raft.core.messages import LogPosition
from cerise.raft.interface import Snapshot
from cerise.raft.storage.directory import MemberDirectory
from cerise.raft.storage.snapshots import SnapshotStore


@pytest.mark.parametrize(
    ("has_lost_file", "expected_names"), [(False, set()), (True, {"lost", "corrupt"})]
)
def test_member_that_lost_a_file_downloads_its_corrupt_ones_too(
    tmp_path, has_lost_file, expected_names
):
    """Case `corrupt_shared_files_cause_restart_loop`."""
    directory, names = MemberDirectory(tmp_path), ("lost", "corrupt", "intact")
    directory.files_directory.mkdir()
    store = SnapshotStore(directory)
    for name in names:
        directory.write_file(name, 0, b"rows")
    stored = store.save_snapshot(
        0, LogPosition(term=1, log_index=1), Snapshot(1, b"x", names), None
    )
    store.write_downloaded_chunks(stored.metadata_file, 0, [stored.encoded_metadata])
    directory.write_file("corrupt", 0, b"ROWS")
    if has_lost_file:
        directory.delete_file("lost")

    plan = store.plan_download(stored.metadata_file, set(), epoch=0)

    assert {file.name for file in plan.missing_files} == expected_names
