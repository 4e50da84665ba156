"""Segment files on disk: creating, recycling and replaying them. Every function blocks."""

import os
import select
import time
from collections.abc import Callable, Iterator
from functools import partial
from pathlib import Path
from typing import NamedTuple

import structlog

from cerise.errors import StorageError
from cerise.files import is_disk_error, retry_read, sync_directory
from cerise.paths import list_paths
from cerise.raft.core.log import HardState, LogWrite
from cerise.raft.storage import parity_frames
from cerise.raft.storage.block_buffer import BLOCK_BYTES, round_up_to_block
from cerise.raft.storage.directory import prefer_overwrites, write_fully
from cerise.raft.storage.end_marker import END_MARKER_NAME
from cerise.raft.storage.segment_format import (
    HEADER_BYTES,
    PACKED_VERSION,
    PARITY_VERSION,
    SALT_BYTES,
    Frame,
    SegmentHeader,
    decode_frame,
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
# A fill at the disk's full speed delays the log's writes (journal/acceptance-tail.md).
_ZERO_FILL_PAUSE_SECONDS = 0.01
# The fill is paced to end before this share of the current segment is used.
_TARGET_USED_SHARE = 0.625
# A fill that exceeds both limits ends early, or the log would be full before its next segment.
_MAX_USED_SHARE = 0.75
_MAX_ZERO_FILL_SECONDS = 0.2

_logger = structlog.get_logger(__name__)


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
    return list_paths(log_directory, f"*{SEGMENT_SUFFIX}")


def has_frames(path: Path) -> bool:
    """Return whether the write of any frame has begun. The first one's block may be corrupt."""
    data = path.read_bytes()
    return data.find(decode_header(data).salt, HEADER_BYTES) >= 0


def create_segment(
    log_directory: Path,
    sequence: int,
    size: int,
    is_zero_filled: bool = True,
    version: int = PACKED_VERSION,
    get_used_share: Callable[[], float] = lambda: 1.0,
) -> Segment:
    """Create a durable empty segment of at least `size` bytes, from a spare file if there is one.

    Its blocks are allocated. If they are also zero-filled, a later sync has no metadata to commit.
    `get_used_share` returns how full the preceding segment is, and 1 if a write awaits this one.
    """
    path = log_directory / f"{sequence:016d}{SEGMENT_SUFFIX}"
    spare_paths = list_paths(log_directory, f"*{SPARE_SUFFIX}")
    spare_path = spare_paths[0] if spare_paths else path.with_suffix(SPARE_SUFFIX)
    # Where the file system lacks fallocate(2), glibc's emulation reads the file.
    descriptor = os.open(spare_path, os.O_RDWR | os.O_CREAT | os.O_DSYNC, 0o600)
    try:
        prefer_overwrites(descriptor)
        size = round_up_to_block(size)
        existing_size = os.fstat(descriptor).st_size // BLOCK_BYTES * BLOCK_BYTES
        filled_size = existing_size
        if is_zero_filled:
            filled_size = _fill_zeros(descriptor, existing_size, size, get_used_share)
        if filled_size < size:
            os.posix_fallocate(descriptor, 0, size)
            os.fsync(descriptor)
        header = SegmentHeader(sequence, max(size, existing_size), os.urandom(SALT_BYTES), version)
        write_fully(descriptor, encode_header(header), 0)
        # A direct write would otherwise have to evict each page first.
        os.posix_fadvise(descriptor, 0, 0, os.POSIX_FADV_DONTNEED)
    finally:
        os.close(descriptor)
    spare_path.rename(path)
    sync_directory(log_directory)
    return Segment(path, header)


def _fill_zeros(
    descriptor: int, offset: int, size: int, get_used_share: Callable[[], float]
) -> int:
    """Write zeros from `offset` up to `size`, or until the log needs them. Return their end."""
    zeros = memoryview(bytes(_ZERO_FILL_STEP_BYTES))
    deadline = time.monotonic() + _MAX_ZERO_FILL_SECONDS
    while offset < size and (get_used_share() < _MAX_USED_SHARE or time.monotonic() < deadline):
        if get_used_share() < _TARGET_USED_SHARE * offset / size:
            # `time.sleep` has an absolute deadline, which libfaketime 0.9.10 makes invalid.
            select.select((), (), (), _ZERO_FILL_PAUSE_SECONDS)
        write_fully(descriptor, zeros[: size - offset], offset)
        offset += len(zeros)
    return offset


def retire_segment(path: Path, max_spare_count: int) -> None:
    """Keep an obsolete segment for reuse, or delete it if there are enough spare files."""
    if len(list_paths(path.parent, f"*{SPARE_SUFFIX}")) < max_spare_count:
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


def decode_any_frame(data: bytes, header: SegmentHeader, offset: int) -> Frame | None:
    """Return the frame in `data`, which was read at `offset` of its segment, if it is usable."""
    if header.version == PARITY_VERSION:
        return parity_frames.decode_frame(data, 0, header.salt, offset)
    return decode_frame(data, 0, header.salt)


def decode_segment(data: bytes, header: SegmentHeader, next_number: int | None) -> list[Frame]:
    """Return the frames that continue the log at `next_number`, which is None at its start.

    Writes in flight at a crash complete in any order, so unconfirmed frames can follow a gap. They
    are dropped. Raise StorageError if one of them shows that the missing frame had been durable.
    """
    if len(data) < header.size:
        raise StorageError(f"the segment has {len(data)} of {header.size} bytes")
    frames, later_durable_count = [], 0
    if header.version == PARITY_VERSION:
        offset = HEADER_BYTES
        while (frame := parity_frames.decode_frame(data, offset, header.salt)) is not None:
            frames.append(frame)
            offset = frame.end_offset
        later_durable_count = parity_frames.find_durable_count(data, offset, header.salt)
    else:
        frames = decode_frames(data, header)
    if next_number is None:
        next_number = frames[0].number if frames else 0
    if frames and frames[0].number > next_number:
        later_durable_count = max(later_durable_count, frames[-1].durable_count)
        frames = []
    for frame in frames:
        if frame.number != next_number:
            raise StorageError(f"expected frame {next_number}, found {frame.number}")
        next_number += 1
    if later_durable_count > next_number:
        raise StorageError(f"frame {next_number} is damaged or missing, but had been durable")
    return frames


def replay_segments(log_directory: Path) -> Iterator[tuple[Segment, list[Frame]]]:
    """Yield each intact segment, oldest first. Raise CorruptSegmentError at the first other one.

    One without frames must be retired before the log continues, since it may have dropped ones.
    """
    next_number = None
    for path in list_segment_paths(log_directory):
        try:
            data = retry_read(partial(_read_durable_content, path))
            header = decode_header(data[:HEADER_BYTES])
            if path.stem != f"{header.sequence:016d}":
                raise StorageError(f"the header has sequence={header.sequence}")
            frames = decode_segment(data, header, next_number)
        except UnsupportedVersionError:
            raise
        except (StorageError, OSError) as error:
            if isinstance(error, OSError) and not is_disk_error(error):
                raise
            raise CorruptSegmentError(path, error) from error
        if frames:
            next_number = frames[-1].number + 1
        if repaired_numbers := [frame.number for frame in frames if frame.is_repaired]:
            _logger.warning(
                "log frames restored from parity; unless the power failed, check the disk",
                path=str(path),
                frame_numbers=repaired_numbers[:8],
            )
        yield Segment(path, header), frames


def append_hard_state(log_directory: Path, hard_state: HardState) -> None:
    """Record `hard_state` in a new segment of a log that no member has open."""
    append_write(log_directory, LogWrite(hard_state))


def append_write(log_directory: Path, write: LogWrite) -> None:
    """Record `write` in a new segment of a log that no member has open."""
    sequence = 1
    frame_number = 0
    unused_paths = []
    for segment, frames in replay_segments(log_directory):
        sequence = segment.header.sequence + 1
        if frames:
            frame_number = frames[-1].number + 1
        else:
            unused_paths.append(segment.path)
    # It may be past a lost end of the log, and would then override `write` at the next start.
    (log_directory / END_MARKER_NAME).unlink(missing_ok=True)
    for path in unused_paths:
        retire_segment(path, 0)
    segment = create_segment(log_directory, sequence, 2 * HEADER_BYTES)
    frame = encode_frame(write)
    seal_frame(frame, segment.header.salt, frame_number)
    descriptor = os.open(segment.path, os.O_WRONLY | os.O_DSYNC)
    try:
        write_fully(descriptor, frame, HEADER_BYTES)
    finally:
        os.close(descriptor)
