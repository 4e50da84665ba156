"""Segment files on disk: creating, recycling and replaying them. Every function blocks."""

import os
from collections.abc import Iterator
from functools import partial
from pathlib import Path
from typing import NamedTuple

from cerise.errors import StorageError
from cerise.files import is_disk_error, retry_read, sync_directory
from cerise.raft.core.log import HardState, LogWrite
from cerise.raft.storage.block_buffer import BLOCK_BYTES, round_up_to_block
from cerise.raft.storage.directory import write_fully
from cerise.raft.storage.end_marker import END_MARKER_NAME
from cerise.raft.storage.segment_format import (
    HEADER_BYTES,
    SALT_BYTES,
    Frame,
    SegmentHeader,
    decode_frames,
    decode_header,
    encode_frame,
    encode_header,
    seal_frame,
)
from cerise.raft.storage.snapshots import UnsupportedVersionError

SEGMENT_SUFFIX = ".log"
SPARE_SUFFIX = ".spare"
# Small synchronous steps keep a group commit from queueing behind a whole segment of zeros.
_ZERO_FILL_STEP_BYTES = 256 << 10


class Segment(NamedTuple):
    path: Path
    header: SegmentHeader


class CorruptSegmentError(StorageError):
    """The segment at `path`, and so everything after it, is unusable."""

    def __init__(self, path: Path, reason: object) -> None:
        super().__init__(f"{path}: {reason}")
        self.path = path


def list_segment_paths(log_directory: Path) -> list[Path]:
    """Return the segments, oldest first."""
    return sorted(log_directory.glob(f"*{SEGMENT_SUFFIX}"))


def has_frames(path: Path) -> bool:
    """Return whether the write of the segment's first frame has begun."""
    with path.open("rb") as file:
        data = file.read(HEADER_BYTES + SALT_BYTES)
    return data[HEADER_BYTES:] == decode_header(data).salt


def create_segment(
    log_directory: Path, sequence: int, size: int, is_zero_filled: bool = True
) -> Segment:
    """Create a durable empty segment of at least `size` bytes, from a spare file if there is one.

    Its blocks are allocated. If they are also zero-filled, a later sync has no metadata to commit.
    """
    path = log_directory / f"{sequence:016d}{SEGMENT_SUFFIX}"
    spare_path = next(log_directory.glob(f"*{SPARE_SUFFIX}"), path.with_suffix(SPARE_SUFFIX))
    descriptor = os.open(spare_path, os.O_WRONLY | os.O_CREAT | os.O_DSYNC, 0o600)
    try:
        size = round_up_to_block(size)
        existing_size = os.fstat(descriptor).st_size // BLOCK_BYTES * BLOCK_BYTES
        if is_zero_filled:
            zeros = memoryview(bytes(_ZERO_FILL_STEP_BYTES))
            for offset in range(existing_size, size, len(zeros)):
                write_fully(descriptor, zeros[: size - offset], offset)
        elif existing_size < size:
            os.posix_fallocate(descriptor, 0, size)
            os.fsync(descriptor)
        header = SegmentHeader(sequence, max(size, existing_size), os.urandom(SALT_BYTES))
        write_fully(descriptor, encode_header(header), 0)
        # A direct write would otherwise have to evict each page first.
        os.posix_fadvise(descriptor, 0, 0, os.POSIX_FADV_DONTNEED)
    finally:
        os.close(descriptor)
    spare_path.rename(path)
    sync_directory(log_directory)
    return Segment(path, header)


def retire_segment(path: Path, max_spare_count: int) -> None:
    """Keep an obsolete segment for reuse, or delete it if there are enough spare files."""
    if len(list(path.parent.glob(f"*{SPARE_SUFFIX}"))) < max_spare_count:
        path.rename(path.with_suffix(SPARE_SUFFIX))
    else:
        path.unlink()
    # Segments must disappear oldest first, or a crash would leave a gap.
    sync_directory(path.parent)


def _read_durable_content(path: Path) -> bytes:
    with path.open("rb") as file:
        try:
            # A killed process can leave a frame that is readable but not yet durable.
            os.fdatasync(file.fileno())
        except OSError:
            # Linux marks the pages of a failed sync as clean, so no later read may use them.
            os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)
            raise
        return file.read()


def replay_segments(log_directory: Path) -> Iterator[tuple[Segment, list[Frame]]]:
    """Yield each intact segment, oldest first. Raise CorruptSegmentError at the first other one."""
    next_number = None
    for path in list_segment_paths(log_directory):
        try:
            data = retry_read(partial(_read_durable_content, path))
            header = decode_header(data[:HEADER_BYTES])
            if path.stem != f"{header.sequence:016d}":
                raise StorageError(f"the header has sequence={header.sequence}")
            frames = decode_frames(data, header)
            for frame in frames:
                if next_number is not None and frame.number != next_number:
                    raise StorageError(f"expected frame {next_number}, found {frame.number}")
                next_number = frame.number + 1
        except UnsupportedVersionError:
            raise
        except (StorageError, OSError) as error:
            if isinstance(error, OSError) and not is_disk_error(error):
                raise
            raise CorruptSegmentError(path, error) from error
        yield Segment(path, header), frames


def append_hard_state(log_directory: Path, hard_state: HardState) -> None:
    """Record `hard_state` in a new segment of a log that no member has open."""
    append_write(log_directory, LogWrite(hard_state))


def append_write(log_directory: Path, write: LogWrite) -> None:
    """Record `write` in a new segment of a log that no member has open."""
    sequence = 1
    frame_number = 0
    for segment, frames in replay_segments(log_directory):
        sequence = segment.header.sequence + 1
        if frames:
            frame_number = frames[-1].number + 1
    # It may be past a lost end of the log, and would then override `write` at the next start.
    (log_directory / END_MARKER_NAME).unlink(missing_ok=True)
    segment = create_segment(log_directory, sequence, 2 * HEADER_BYTES)
    frame = encode_frame(write)
    seal_frame(frame, segment.header.salt, frame_number)
    descriptor = os.open(segment.path, os.O_WRONLY | os.O_DSYNC)
    try:
        write_fully(descriptor, frame, HEADER_BYTES)
    finally:
        os.close(descriptor)
