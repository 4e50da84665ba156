"""Reads and verifies a member's directory without changing it."""

from pathlib import Path

import msgspec

from cerise.errors import InputError, StorageError
from cerise.raft.core.log import HardState, RaftLog
from cerise.raft.core.messages import LogPosition
from cerise.raft.storage.directory import MemberDirectory
from cerise.raft.storage.segments import list_segment_paths, replay_segments
from cerise.raft.storage.snapshots import IncompleteSnapshotError, SnapshotStore
from cerise.raft.storage.startup import check_continuity


class CorruptFileError(StorageError):
    """One of the application's files is corrupt or missing, which a start does not repair."""


class StorageReport(msgspec.Struct, frozen=True):
    """What a directory holds. Of two members, the higher (last_term, last_index) has more."""

    epoch: int
    last_term: int
    last_index: int
    # Log time of the last entry. Anything acknowledged later is not in this directory.
    last_time_ms: int
    snapshot_index: int
    snapshot_file_count: int


def check_log_exists(directory: MemberDirectory) -> None:
    if not list_segment_paths(directory.log_directory):
        raise InputError(f"{directory.path} holds no Raft log; pass a node that has run before")


def inspect_storage(path: Path, *, verify_contents: bool = True) -> tuple[StorageReport, HardState]:
    """Verify every checksum under `path`, which no member may be writing, or raise StorageError.

    Without `verify_contents`, the application's files may be corrupt or missing.
    """
    return read_storage(path, verify_contents=verify_contents, max_cached_bytes=0)[:2]


def read_storage(
    path: Path, *, verify_contents: bool, max_cached_bytes: int
) -> tuple[StorageReport, HardState, RaftLog]:
    """Like `inspect_storage`, and also return the log with `max_cached_bytes` of its payloads."""
    directory = MemberDirectory(path)
    hard_state = HardState()
    log = RaftLog()
    for _, frames in replay_segments(directory.log_directory):
        for frame in frames:
            hard_state = frame.write.hard_state
            log.replay_write(frame.write, max_cached_bytes)
    store = SnapshotStore(directory)
    try:
        metadata = store.read_metadata()
    except OSError as error:
        raise StorageError(f"cannot read {directory.files_directory}: {error}") from error
    files = metadata.files if metadata else ()
    try:
        if metadata is not None:
            store.verify_files(metadata)
    except IncompleteSnapshotError as error:
        if verify_contents:
            raise CorruptFileError(str(error)) from error
    for file in files if verify_contents else ():
        try:
            store.verify_file(file)
        except StorageError as error:
            raise CorruptFileError(str(error)) from error
    position = metadata.position if metadata else LogPosition()
    check_continuity(log, position)
    log.attach_snapshot(position)
    report = StorageReport(
        epoch=hard_state.epoch,
        last_term=log.last_term,
        last_index=log.last_index,
        last_time_ms=log.last_time_ms,
        snapshot_index=position.log_index,
        snapshot_file_count=len(files),
    )
    return report, hard_state, log
