"""Loads a member's storage, and sets damaged parts aside so that a peer can replace them."""

from typing import NamedTuple

import structlog
from msgspec.structs import replace

from cerise.errors import StorageError
from cerise.raft.host import LogStore
from cerise.raft.log import HardState, RaftLog
from cerise.raft.messages import DiskState, LogPosition, Manifest
from cerise.raft.snapshots import SnapshotStore, UnsupportedVersionError

_logger = structlog.get_logger(__name__)


class StoredState(NamedTuple):
    hard_state: HardState
    log: RaftLog
    manifest: Manifest | None
    # If true, `hard_state` differs from the stored one and must be written.
    is_damaged: bool


def load_state(
    log_store: LogStore, snapshot_store: SnapshotStore, max_cached_bytes: int
) -> StoredState:
    """Read and verify the log and the snapshot. Raise only if their version is unsupported."""
    hard_state, log, damage = log_store.load_log(max_cached_bytes)
    try:
        manifest = snapshot_store.read_manifest()
        if manifest is not None:
            snapshot_store.verify_files(manifest)
        position = manifest.position if manifest else LogPosition()
        check_continuity(log, position)
    except UnsupportedVersionError:
        raise
    except StorageError as error:
        return discard_state(log_store, snapshot_store, hard_state, error)
    if manifest is not None and (
        hard_state.term < position.term or hard_state.epoch < manifest.epoch
    ):
        damage = damage or f"the log ends in term {hard_state.term}, before the snapshot's term"
        hard_state = HardState(
            max(hard_state.epoch, manifest.epoch), max(hard_state.term, position.term)
        )
    log.attach_snapshot(position)
    snapshot_store.delete_unnamed_files(manifest)
    if damage is not None:
        _logger.error("log damaged; the rest will be fetched from a peer", reason=damage)
        hard_state = replace(hard_state, disk_state=DiskState.UNVERIFIED)
    return StoredState(hard_state, log, manifest, damage is not None)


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
    return StoredState(replace(hard_state, disk_state=DiskState.UNVERIFIED), RaftLog(), None, True)
