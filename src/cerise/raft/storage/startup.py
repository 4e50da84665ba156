"""Loads a member's storage, and sets corrupt parts aside so that a peer can replace them."""

from collections.abc import Sequence
from typing import NamedTuple

import structlog
from msgspec.structs import replace

from cerise.errors import StorageError
from cerise.raft.core.log import HardState, RaftLog
from cerise.raft.core.messages import DiskState, LogPosition, SnapshotMetadata
from cerise.raft.host import LogStore
from cerise.raft.storage.snapshots import (
    METADATA_NAME,
    FileReadError,
    IncompleteSnapshotError,
    SnapshotStore,
    UnsupportedVersionError,
)

_logger = structlog.get_logger(__name__)


class StoredState(NamedTuple):
    hard_state: HardState
    log: RaftLog
    metadata: SnapshotMetadata | None
    # Whether the log's last write has this `hard_state`.
    is_hard_state_durable: bool
    # Why the snapshot cannot be restored, although the log is intact and continues it.
    snapshot_error: IncompleteSnapshotError | None = None
    # With a `snapshot_error`, the files that stay until another snapshot is installed.
    retained_names: Sequence[str] = ()
    # With a `snapshot_error`, why a missing file, which may be intact, could not be verified.
    read_error: FileReadError | None = None


def load_state(
    log_store: LogStore, snapshot_store: SnapshotStore, max_cached_bytes: int
) -> StoredState:
    """Read and verify the log and the snapshot. Raise only if their version is unsupported."""
    logged_state, log, corruption = log_store.load_log(max_cached_bytes)
    hard_state = logged_state
    snapshot_error = read_error = None
    try:
        metadata = snapshot_store.read_metadata()
        position = metadata.position if metadata else LogPosition()
        try:
            if metadata is not None:
                read_error = snapshot_store.restore_quarantined_files(metadata)
                snapshot_store.verify_files(metadata)
        except IncompleteSnapshotError as error:
            # Otherwise the member may have acknowledged entries that only the snapshot covered.
            if corruption is not None or log.get_term(position.log_index) != position.term:
                raise
            snapshot_error = error
        check_continuity(log, position)
    except UnsupportedVersionError:
        raise
    except StorageError as error:
        return discard_state(log_store, snapshot_store, hard_state, error)
    # A follower may apply and snapshot committed entries before its own log write is durable.
    if hard_state.term < position.term:
        hard_state = replace(hard_state, term=position.term, vote=None)
    if metadata is not None and hard_state.epoch < metadata.epoch:
        hard_state = replace(hard_state, epoch=metadata.epoch)
    log.attach_snapshot(position)
    if snapshot_error is not None:
        names = [name for name in snapshot_store.files.list_names() if name != METADATA_NAME]
        return StoredState(
            hard_state, log, metadata, hard_state is logged_state, snapshot_error, names, read_error
        )
    snapshot_store.delete_unnamed_files(metadata)
    if corruption is not None:
        _logger.error("log damaged; the rest will be fetched from a peer", reason=corruption)
        hard_state = replace(hard_state, disk_state=DiskState.UNVERIFIED)
    return StoredState(hard_state, log, metadata, hard_state is logged_state)


def check_continuity(log: RaftLog, snapshot_position: LogPosition) -> None:
    """Raise StorageError if entries are missing between the snapshot and the replayed log."""
    if log.base.log_index > snapshot_position.log_index:
        raise StorageError(
            f"the log starts after index {log.base.log_index}, "
            f"but the snapshot ends at index {snapshot_position.log_index}"
        )


def discard_state(
    log_store: LogStore, snapshot_store: SnapshotStore, hard_state: HardState, error: StorageError
) -> StoredState:
    """Quarantine an unusable snapshot together with the log that continues it."""
    _logger.error("snapshot damaged; the state will be fetched from a peer", reason=str(error))
    log_store.quarantine_log()
    snapshot_store.files.quarantine_files()
    return StoredState(replace(hard_state, disk_state=DiskState.UNVERIFIED), RaftLog(), None, False)
