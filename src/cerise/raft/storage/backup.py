"""Online backup of a member's directory, and verified restore."""

from collections.abc import Callable, Iterator
from contextlib import contextmanager, suppress
from pathlib import Path

import msgspec
from msgspec.structs import replace

from cerise.errors import InputError, StorageError
from cerise.files import write_file_atomically
from cerise.paths import is_regular_file, path_exists
from cerise.raft.core.log import HardState
from cerise.raft.core.messages import DiskState
from cerise.raft.storage.directory import MemberDirectory
from cerise.raft.storage.inspection import StorageReport, check_log_exists, inspect_storage
from cerise.raft.storage.segment_format import decode_header
from cerise.raft.storage.segments import (
    append_hard_state,
    decode_segment,
    has_frames,
    list_segment_paths,
)
from cerise.raft.storage.snapshots import METADATA_NAME, SnapshotStore, encode_metadata
from cerise.runtime.copying import copy_file, create_directory_atomically
from cerise.versioning import decode_versioned_json

BACKUP_FILE_NAME = "backup.json"
_FORMAT_VERSION = 1
_MAX_ATTEMPT_COUNT = 8


class BackupReport(msgspec.Struct, frozen=True, kw_only=True):
    """The contents of `backup.json`."""

    format_version: int = _FORMAT_VERSION
    # Names the cluster and Raft group. A backup restores only into the same group.
    group: str
    storage: StorageReport


def create_backup(
    path: Path,
    output_directory: Path,
    *,
    group: str,
    copy_snapshot_file: Callable[[Path, Path], None] = copy_file,
    copy_segment: Callable[[Path, Path], None] = copy_file,
    verify_contents: bool = True,
) -> BackupReport:
    """Copy the member directory `path`, which may be in use, to a new verified directory.

    Without `verify_contents`, the application's files are not read.
    """
    source = MemberDirectory(path)
    check_log_exists(source)
    with _create_member_directory(output_directory) as copy:
        try:
            storage = _copy_live_storage(source, copy, copy_snapshot_file, copy_segment)
            if verify_contents:
                inspect_storage(copy.path)
        except (FileNotFoundError, StorageError) as error:
            raise StorageError(
                f"no intact copy of {path}: {error}; back up another member of the group"
            ) from error
        report = BackupReport(group=group, storage=storage)
        content = msgspec.json.format(msgspec.json.encode(report))
        write_file_atomically(copy.path / BACKUP_FILE_NAME, content, b"\n")
    return report


def verify_backup(backup_directory: Path) -> BackupReport:
    """Check every checksum of a backup, and that it is complete. Raise StorageError if not."""
    report_path = backup_directory / BACKUP_FILE_NAME
    if not is_regular_file(report_path):
        raise InputError(f"{backup_directory} has no {BACKUP_FILE_NAME}; pass a backup directory")
    report = decode_versioned_json(
        report_path.read_bytes(), report_path, BackupReport, _FORMAT_VERSION
    )
    _check_storage(backup_directory, report)
    return report


def restore_backup(backup_directory: Path, path: Path, *, group: str) -> BackupReport:
    """Create the member directory `path` from a backup.

    The member then rejoins like one with a wiped disk, but downloads only what it lacks.
    """
    report = verify_backup(backup_directory)
    if report.group != group:
        raise InputError(
            f"{backup_directory} is a backup of group={report.group!r}, but the node belongs to "
            f"group={group!r}; pass a backup of that group"
        )
    with _create_member_directory(path) as copy:
        _copy_storage(MemberDirectory(backup_directory), copy, copy_file, copy_file)
        hard_state = _check_storage(copy.path, report)
        append_hard_state(copy.log_directory, replace(hard_state, disk_state=DiskState.UNVERIFIED))
    return report


def _check_storage(path: Path, report: BackupReport) -> HardState:
    storage, hard_state = inspect_storage(path)
    if storage != report.storage:
        raise StorageError(f"{path} is incomplete: expected {report.storage}, found {storage}")
    return hard_state


@contextmanager
def _create_member_directory(path: Path) -> Iterator[MemberDirectory]:
    with create_directory_atomically(path) as temporary_path:
        directory = MemberDirectory(temporary_path)
        directory.create()
        yield directory


def _copy_live_storage(
    source: MemberDirectory,
    copy: MemberDirectory,
    copy_snapshot_file: Callable[[Path, Path], None],
    copy_segment: Callable[[Path, Path], None],
) -> StorageReport:
    """Repeat the copy while a running member retires a file or a segment during it.

    An attempt reads only the snapshot files that are new, so each is shorter than the previous.
    """

    def attempt_copy() -> StorageReport:
        _copy_storage(source, copy, copy_snapshot_file, copy_segment)
        return inspect_storage(copy.path, verify_contents=False)[0]

    for _ in range(_MAX_ATTEMPT_COUNT - 1):
        with suppress(FileNotFoundError, StorageError):
            return attempt_copy()
    return attempt_copy()


def _copy_storage(
    source: MemberDirectory,
    copy: MemberDirectory,
    copy_snapshot_file: Callable[[Path, Path], None],
    copy_segment: Callable[[Path, Path], None],
) -> None:
    metadata = SnapshotStore(source).read_metadata()
    if metadata is not None:
        for file in metadata.files:
            if not path_exists(copy.files_directory / file.name):
                copy_snapshot_file(
                    source.files_directory / file.name, copy.files_directory / file.name
                )
        write_file_atomically(copy.files_directory / METADATA_NAME, encode_metadata(metadata))
    SnapshotStore(copy).delete_unnamed_files(metadata)
    for path in list_segment_paths(copy.log_directory):
        path.unlink()
    paths = list_segment_paths(source.log_directory)
    # A write in flight in an earlier segment leaves a gap, which only shortens the copy.
    while paths and not has_frames(paths[-1]):
        paths.pop()
    for path in _select_required_segments(paths, metadata.position.log_index if metadata else 0):
        copy_segment(path, copy.log_directory / path.name)


def _select_required_segments(paths: list[Path], snapshot_index: int) -> list[Path]:
    """Omit the segments that only a lagging member needs, since the snapshot covers them."""
    for index in reversed(range(1, len(paths))):
        data = paths[index].read_bytes()
        frames = decode_segment(data, decode_header(data), None)
        if any(x.write.records and x.write.previous_index <= snapshot_index for x in frames):
            return paths[index:]
    return paths
