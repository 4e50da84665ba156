"""Restarts a group from one surviving disk after a majority of its disks were lost."""

import shutil
import sys
import time
from collections.abc import Callable
from pathlib import Path
from typing import NamedTuple

from msgspec.structs import replace

from cerise.errors import StorageError
from cerise.files import sync_directory
from cerise.paths import path_exists
from cerise.raft.core.log import HardState, LogWrite, RaftLog
from cerise.raft.core.messages import MAX_ENTRY_BYTES, DiskState, Record
from cerise.raft.storage.clock_offset import CLOCK_OFFSET_NAME
from cerise.raft.storage.directory import MemberDirectory
from cerise.raft.storage.inspection import CorruptFileError, StorageReport, inspect_storage
from cerise.raft.storage.segments import append_hard_state, replay_segments

# 2025-01-01T00:00:00Z. Epochs counted in seconds from here fit 31 bits until 2093.
_EPOCH_ORIGIN_SECONDS = 1_735_689_600
# Enough for the last payload and the empty entries after it.
MAX_CACHED_BYTES = 4 * MAX_ENTRY_BYTES


class CommitRecord(NamedTuple):
    """What the payload of an entry records of the entries before it."""

    # The commit index of the leader that proposed the entry.
    commit_index: int
    # A payload that records the same index and decides nothing.
    empty_payload: bytes


# Returns None for a payload that records no commit index.
CommitRecordDecoder = Callable[[bytes], CommitRecord | None]


def choose_next_epoch(epoch: int, now_seconds: float) -> int:
    """The result follows the clock, so two recoveries from the same backup do not share it."""
    return max(epoch + 1, int(now_seconds) - _EPOCH_ORIGIN_SECONDS)


def create_forced_state(hard_state: HardState, now_seconds: float) -> HardState:
    """Return `hard_state` in a new epoch."""
    epoch = choose_next_epoch(hard_state.epoch, now_seconds)
    return replace(hard_state, epoch=epoch, disk_state=DiskState.FORCED)


def create_forced_write(
    hard_state: HardState, log: RaftLog, decode_commit_record: CommitRecordDecoder | None
) -> LogWrite:
    """Return a write of `hard_state` that drops the entries which `log` does not show as committed.

    A later leader may have replaced them, and have told its clients the opposite.
    """
    records, _ = log.get_records(log.first_cached_index, sys.maxsize)
    payload = next((record.payload for record in reversed(records) if record.payload), None)
    commit_record = decode_commit_record(payload) if decode_commit_record and payload else None
    if commit_record is None:
        return LogWrite(hard_state)
    # A snapshot has only committed entries.
    end = log.get_position(max(commit_record.commit_index, log.base.log_index))
    records = [
        # Without this entry, a repeated recovery would find an earlier commit index.
        Record(end.term, end.time_ms, commit_record.empty_payload),
        # The time of the last entry confirms the wall clocks at the next start (`core/clock.py`).
        Record(end.term, log.last_time_ms),
    ]
    return LogWrite(hard_state, end.log_index, end.term, records)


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
        hard_state = create_forced_state(hard_state, time.time())
        if is_dry_run:
            return report
        if discard_log:
            # The saved time is as far ahead as the log, and would object to correct clocks.
            (path / CLOCK_OFFSET_NAME).unlink(missing_ok=True)
            if path_exists(replacement.path) and not is_resumed:
                shutil.rmtree(replacement.path)
            replacement.create()
            append_hard_state(replacement.log_directory, hard_state)
            directory.quarantine_paths(sorted(directory.log_directory.iterdir()))
            directory.quarantine_files()
        # No peer will replace what was set aside, so the end of recovery must not delete it.
        if path_exists(directory.quarantine_directory):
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
