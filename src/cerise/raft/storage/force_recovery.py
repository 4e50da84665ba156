"""Restarts a group from one surviving disk after a majority of its disks were lost."""

import shutil
import time
from pathlib import Path

from msgspec.structs import replace

from cerise.errors import StorageError
from cerise.files import sync_directory
from cerise.raft.core.log import HardState
from cerise.raft.core.messages import DiskState
from cerise.raft.storage.directory import MemberDirectory
from cerise.raft.storage.inspection import (
    CorruptFileError,
    StorageReport,
    check_log_exists,
    inspect_storage,
)
from cerise.raft.storage.segments import append_hard_state, replay_segments

# 2025-01-01T00:00:00Z. Epochs counted in seconds from here fit 31 bits until 2093.
_EPOCH_ORIGIN_SECONDS = 1_735_689_600


def create_forced_state(hard_state: HardState, now_seconds: float) -> HardState:
    """Return `hard_state` in a new epoch.

    The epoch follows the clock, so two recoveries from the same backup do not share one.
    """
    epoch = max(hard_state.epoch + 1, int(now_seconds) - _EPOCH_ORIGIN_SECONDS)
    return replace(hard_state, epoch=epoch, disk_state=DiskState.FORCED)


def force_recover(
    path: Path, *, is_dry_run: bool = False, discard_log: bool = False
) -> StorageReport:
    """Declare the stopped member's directory `path` authoritative, and return what it holds.

    Whatever the group acknowledged after `last_index` is lost. Every other slot must then start
    with an empty directory; the group elects a leader once all of them run. With `discard_log`
    the log and the snapshot are set aside, and the new epoch starts empty.
    """
    directory, replacement = MemberDirectory(path), MemberDirectory(path / "replacement")
    # An interrupted call may have set aside any part of the log and the snapshot.
    is_resumed = discard_log and any(
        frames for _, frames in replay_segments(replacement.log_directory)
    )
    surviving_directory = replacement if is_resumed else directory
    check_log_exists(surviving_directory)
    directory.acquire()
    try:
        try:
            report, hard_state = inspect_storage(
                surviving_directory.path, verify_contents=not discard_log
            )
        except CorruptFileError as error:
            # Dropping the page could revive an older state of a shift, whose power is already free.
            raise StorageError(
                f"{error}; choose another survivor, or pass --discard-log to rebuild a region's "
                "shifts and totals from the other regions"
            ) from error
        except StorageError as error:
            raise StorageError(
                f"{error}; choose another survivor, or start this node once so that it sets "
                "the damaged part aside"
            ) from error
        if is_dry_run:
            return report
        hard_state = create_forced_state(hard_state, time.time())
        if discard_log:
            replacement.create()
            append_hard_state(replacement.log_directory, hard_state)
            directory.quarantine_paths(sorted(directory.log_directory.iterdir()))
            directory.quarantine_files()
        # No peer will replace what was set aside, so the end of recovery must not delete it.
        if directory.quarantine_directory.exists():
            directory.quarantine_directory.rename(path / f"damaged-before-{hard_state.epoch}")
            sync_directory(path)
        if discard_log:
            replacement.log_directory.rename(directory.log_directory)
            sync_directory(path)
            shutil.rmtree(replacement.path)
        else:
            append_hard_state(directory.log_directory, hard_state)
        return replace(report, epoch=hard_state.epoch)
    finally:
        directory.release()
