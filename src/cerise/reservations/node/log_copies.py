"""The copies of a region's log on one replica's disk, and that disk's move to a new epoch.

`data/raft` is the log in use, and `data/raft-before-*` are those that recoveries set aside. A
recovery starts from `data/founder-ID`, a frozen copy whose ID the manifest names. Renaming it to
`data/raft` consumes it, so an epoch is founded at most once. Every function blocks.
"""

import itertools
import os
import secrets
import shutil
import time
from contextlib import suppress
from pathlib import Path

import msgspec
import structlog
from msgspec.structs import replace

from cerise.config.alliance import RegionRecovery
from cerise.config.layout import FOUNDER_PREFIX, REPLACED_LOG_PREFIX, NodeDirectory
from cerise.errors import InputError, StorageError
from cerise.files import is_content_lost, sync_directory
from cerise.paths import is_directory, list_paths, path_exists
from cerise.raft.core.clock import MAX_TIME_ERROR_MS
from cerise.raft.core.log import HardState, LogWrite
from cerise.raft.core.messages import DiskState
from cerise.raft.storage.backup import BACKUP_FILE_NAME, create_backup
from cerise.raft.storage.directory import MemberDirectory
from cerise.raft.storage.force_recovery import MAX_CACHED_BYTES, CommitRecord, create_forced_write
from cerise.raft.storage.inspection import read_storage
from cerise.raft.storage.segments import append_hard_state, append_write, replay_segments
from cerise.raft.storage.snapshots import SnapshotStore, UnsupportedVersionError
from cerise.reservations.state.entry_codec import decode_commit_record
from cerise.runtime.copying import create_directory_atomically

# A running replica can retire a file while it is read.
_MAX_READ_ATTEMPT_COUNT = 3

_logger = structlog.get_logger(__name__)


class LogCopy(msgspec.Struct, frozen=True):
    """A directory with a log. The other fields describe the last entry known to be committed."""

    name: str
    epoch: int = 0
    log_index: int = 0
    time_ms: int = 0
    # Whether the copy is the first of its epoch, and has committed nothing in it yet.
    is_founder: bool = False
    # Why no recovery can start from it.
    problem: str | None = None


class DiskReport(msgspec.Struct, frozen=True):
    """The copies on a disk, and the IDs of its frozen copies."""

    copies: list[LogCopy]
    founder_ids: list[str]


class FrozenCopy(msgspec.Struct, frozen=True):
    founder_id: str
    copy: LogCopy


def inspect_disk(directory: NodeDirectory) -> DiskReport:
    """Read every log, without verifying the contents of sealed files."""
    founder_paths = list_paths(directory.data_directory, f"{FOUNDER_PREFIX}*")
    return DiskReport(
        [_read_copy(path, verify_contents=False) for path in _list_copy_paths(directory)],
        [path.name.removeprefix(FOUNDER_PREFIX) for path in founder_paths],
    )


def verify_copy(directory: NodeDirectory, name: str) -> LogCopy:
    """Read every byte of the copy `name`."""
    return _read_copy(_get_copy_path(directory, name), verify_contents=True)


def freeze_copy(directory: NodeDirectory, name: str | None) -> FrozenCopy:
    """Prepare a recovery from the copy `name`, or from an empty log. The replica may be running."""
    founder_id = secrets.token_hex(8)
    path = directory.data_directory / f"{FOUNDER_PREFIX}{founder_id}"
    if name is None:
        with create_directory_atomically(path):
            pass
        return FrozenCopy(founder_id, LogCopy(path.name))
    # Sealed files never change, so links need no space, and `verify_copy` has just read them.
    source_path = _get_copy_path(directory, name)
    create_backup(source_path, path, group="", copy_snapshot_file=os.link, verify_contents=False)
    (path / BACKUP_FILE_NAME).unlink()
    return FrozenCopy(founder_id, _read_copy(path, verify_contents=False))


def is_founder_disk(directory: NodeDirectory, recovery: RegionRecovery) -> bool:
    """Return whether `directory` has the frozen copy that `enter_epoch` has yet to consume."""
    return bool(recovery.founder_id) and path_exists(_get_founder_path(directory, recovery))


def enter_epoch(directory: NodeDirectory, recovery: RegionRecovery) -> None:
    """Move a stopped replica's disk to the epoch of `recovery`, unless it is there already.

    An older log is set aside. After a crash at any point, another call completes the move.
    """
    current = MemberDirectory(directory.raft_directory)
    founder = MemberDirectory(_get_founder_path(directory, recovery))
    is_founder = is_founder_disk(directory, recovery)
    if not is_founder and _has_reached_epoch(current, recovery.epoch):
        return
    try:
        if is_founder:
            founder.create()
            _, write = _plan_truncation(founder.path, verify_contents=False)
            hard_state = replace(
                write.hard_state, epoch=recovery.epoch, disk_state=DiskState.FORCED
            )
            append_write(founder.log_directory, replace(write, hard_state=hard_state))
        previous_path = set_log_aside(current, recovery.epoch)
        if is_founder:
            founder.path.rename(current.path)
            sync_directory(directory.data_directory)
        else:
            # An empty disk of epoch 0 would follow a replaced group.
            current.create()
            append_hard_state(current.log_directory, HardState(epoch=recovery.epoch))
        for path in list_paths(directory.data_directory, f"{FOUNDER_PREFIX}*"):
            # Interrupted commands left them. They are copies of logs that are kept.
            shutil.rmtree(path)
    except OSError as error:
        raise StorageError(
            f"cannot move {directory.data_directory} to epoch={recovery.epoch}: {error}; "
            "repair the disk or free space on it, and start the node again"
        ) from error
    _logger.warning(
        "epoch_entered",
        epoch=recovery.epoch,
        is_founder=is_founder,
        previous_log=previous_path and str(previous_path),
    )


def _get_founder_path(directory: NodeDirectory, recovery: RegionRecovery) -> Path:
    return directory.data_directory / f"{FOUNDER_PREFIX}{recovery.founder_id}"


def _list_copy_paths(directory: NodeDirectory) -> list[Path]:
    replaced_paths = list_paths(directory.data_directory, f"{REPLACED_LOG_PREFIX}*")
    paths = [directory.raft_directory, *reversed(replaced_paths)]
    return [path for path in paths if is_directory(MemberDirectory(path).files_directory)]


def _get_copy_path(directory: NodeDirectory, name: str) -> Path:
    path = directory.data_directory / name
    if name not in (each.name for each in _list_copy_paths(directory)):
        raise InputError(f"{directory.data_directory} has no log {name[:64]!r}; repeat the command")
    return path


def _decode_commit_record(payload: bytes) -> CommitRecord:
    """If an entry records no commit index, only the snapshot is known to be committed."""
    return decode_commit_record(payload) or CommitRecord(0, b"")


def _plan_truncation(path: Path, *, verify_contents: bool) -> tuple[LogCopy, LogWrite]:
    """Return what the log has committed, and a write that drops the entries after that."""
    report, hard_state, log = read_storage(
        path, verify_contents=verify_contents, max_cached_bytes=MAX_CACHED_BYTES
    )
    write = create_forced_write(hard_state, log, _decode_commit_record)
    end = log.get_position(write.previous_index if write.records else report.snapshot_index)
    is_ahead = log.last_time_ms > 1000 * time.time() + MAX_TIME_ERROR_MS
    copy = LogCopy(
        path.name,
        hard_state.epoch,
        end.log_index,
        end.time_ms,
        hard_state.disk_state is DiskState.FORCED,
        "its log time is ahead of the clock" if is_ahead else None,
    )
    return copy, write


def _read_copy(path: Path, *, verify_contents: bool) -> LogCopy:
    problem = ""
    for _ in range(_MAX_READ_ATTEMPT_COUNT):
        try:
            return _plan_truncation(path, verify_contents=verify_contents)[0]
        except UnsupportedVersionError:
            raise
        except (StorageError, OSError) as error:
            if isinstance(error, OSError) and not is_content_lost(error):
                raise StorageError(f"cannot read {path}: {error}") from error
            problem = str(error)
    return LogCopy(path.name, problem=problem)


def _has_reached_epoch(directory: MemberDirectory, epoch: int) -> bool:
    """Epochs never decrease within a log, so the first record of `epoch` ends the search."""
    if not is_directory(directory.files_directory):
        return False
    try:
        for _, frames in replay_segments(directory.log_directory):
            if frames and frames[-1].write.hard_state.epoch >= epoch:
                return True
    except UnsupportedVersionError:
        raise
    except StorageError:
        pass
    with suppress(StorageError):
        metadata = SnapshotStore(directory).read_metadata()
        return metadata is not None and metadata.epoch >= epoch
    return False


def set_log_aside(directory: MemberDirectory, epoch: int) -> Path | None:
    """Rename the log in use, if there is one, and return its new path."""
    if not path_exists(directory.path):
        return None
    names = (f"{REPLACED_LOG_PREFIX}{epoch}-{number}" for number in itertools.count(1))
    path = next(each for each in map(directory.path.with_name, names) if not path_exists(each))
    directory.path.rename(path)
    sync_directory(path.parent)
    return path
