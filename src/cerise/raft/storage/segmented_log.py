"""The log store of a real member: group commits appended to preallocated segment files."""

import contextlib
import fcntl
import os
from bisect import bisect_left, bisect_right
from collections import deque
from collections.abc import Callable
from functools import partial
from operator import itemgetter
from pathlib import Path
from typing import Protocol

import structlog

from cerise.errors import StorageError
from cerise.raft.core.log import HardState, LogWrite, RaftLog
from cerise.raft.core.messages import Record
from cerise.raft.host import ResultT, StoredLog, is_disk_full_error
from cerise.raft.storage import segments
from cerise.raft.storage.block_buffer import BLOCK_BYTES, BlockBuffer
from cerise.raft.storage.directory import MemberDirectory
from cerise.raft.storage.end_marker import (
    END_MARKER_NAME,
    LogEnd,
    allocate_end_marker,
    check_log_end,
    encode_end_marker,
)
from cerise.raft.storage.segment_format import HEADER_BYTES, decode_frame, encode_frame, seal_frame
from cerise.raft.storage.segments import CorruptSegmentError, Segment
from cerise.raft.storage.syncer import Syncer

# Segments start small and double, so that an idle or short-lived member takes little space.
MIN_SEGMENT_BYTES = 1 << 20
MAX_SEGMENT_BYTES = 16 << 20
_MAX_SPARE_COUNT = 32
# Above this mean frame size, zero-filling would double the disk traffic and could not keep up.
_LARGE_FRAME_BYTES = 32 << 10
_FULL_DISK_RETRY_SECONDS = 0.25

# First log index, segment sequence, offset and size of a frame with entries.
_FrameLocation = tuple[int, int, int, int]
_get_first_index = itemgetter(0)

_logger = structlog.get_logger(__name__)


class Scheduler(Protocol):
    """Runs the log's callbacks. An exception in one of them must stop the member."""

    def run_in_background(
        self, function: Callable[[], ResultT], callback: Callable[[Callable[[], ResultT]], None]
    ) -> None: ...

    def run_guarded(self, function: Callable[[], None]) -> None: ...

    def call_later(self, delay_seconds: float, callback: Callable[[], None]) -> None: ...

    def report_failure(self, error: Exception) -> None: ...


class SegmentedLog:
    """Implements `LogStore`. Each start continues in a new segment, so no file is truncated."""

    def __init__(self, directory: MemberDirectory, syncer: Syncer, scheduler: Scheduler) -> None:
        self._directory = directory
        self._syncer = syncer
        self._scheduler = scheduler
        self._clear_index()
        self._next_sequence = 1
        self._next_size = MIN_SEGMENT_BYTES
        self._current: Segment | None = None
        self._descriptor = self._marker_descriptor = -1
        self._offset = 0
        self._blocks = BlockBuffer()
        self._marker_path = directory.log_directory / END_MARKER_NAME
        self._marker_blocks = BlockBuffer()
        self._mean_frame_size = 0.0
        self._prepared: deque[Segment] = deque()
        self._is_preparing = False
        self._is_disk_full = False
        self._blocked_write: Callable[[], None] | None = None

    def load_log(self, max_cached_bytes: int) -> StoredLog:
        hard_state = HardState()
        log = RaftLog()
        corruption = None
        # The start that found the corruption may have ended before it recorded that in the log.
        if self._directory.quarantine_directory.exists():
            corruption = f"an earlier start moved files to {self._directory.quarantine_directory}"
        empty_paths = []
        end = LogEnd()
        try:
            for segment, frames in segments.replay_segments(self._directory.log_directory):
                self._next_sequence = segment.header.sequence + 1
                if not frames:
                    empty_paths.append(segment.path)
                    continue
                self._add_segment(segment)
                offset = HEADER_BYTES
                for frame in frames:
                    hard_state = frame.write.hard_state
                    log.replay_write(frame.write, max_cached_bytes)
                    self._index_frame(segment, frame.write, offset, frame.end_offset - offset)
                    offset = frame.end_offset
                self._frame_number = frames[-1].number + 1
                end = LogEnd(segment.header.sequence, offset)
        except CorruptSegmentError as error:
            corruption = str(error)
            paths = segments.list_segment_paths(self._directory.log_directory)
            self._directory.quarantine_paths(path for path in paths if path >= error.path)
        corruption = corruption or check_log_end(self._directory.log_directory, end)
        for path in empty_paths:
            segments.retire_segment(path, _MAX_SPARE_COUNT)
        return StoredLog(hard_state, log, corruption)

    def quarantine_log(self) -> None:
        self._directory.quarantine_paths(segments.list_segment_paths(self._directory.log_directory))
        self._clear_index()

    def write_log(self, write: LogWrite, callback: Callable[[], None]) -> None:
        frame = encode_frame(write)
        self._mean_frame_size += (len(frame) - self._mean_frame_size) / 8
        self._write_frame(write, frame, callback)

    def prepare_read(self, first_index: int, max_bytes: int) -> Callable[[], list[Record]]:
        start = bisect_right(self._locations, first_index, key=_get_first_index) - 1
        reads = []
        for position in range(start, len(self._locations)):
            _, sequence, offset, size = self._locations[position]
            reads.append((self._segments[sequence], offset, size))
            max_bytes -= size
            if max_bytes <= 0:
                break
        end = start + len(reads)
        end_index = self._locations[end][0] if end < len(self._locations) else None
        return partial(_read_records, reads, first_index, end_index)

    def compact_log(self, log_index: int) -> None:
        for sequence in list(self._segments):
            # The segment with the last durable frame stays, because it holds the hard state.
            if self._max_indexes[sequence] > log_index or sequence >= self._durable_sequence:
                break
            segment = self._segments.pop(sequence)
            del self._max_indexes[sequence]
            del self._locations[: bisect_right(self._locations, sequence, key=itemgetter(1))]
            self._scheduler.run_in_background(
                partial(segments.retire_segment, segment.path, _MAX_SPARE_COUNT),
                lambda get_result: get_result(),
            )

    def close(self) -> None:
        self._syncer.close()
        for descriptor in (self._descriptor, self._marker_descriptor):
            if descriptor >= 0:
                os.close(descriptor)
        self._descriptor = self._marker_descriptor = -1

    def _clear_index(self) -> None:
        self._segments: dict[int, Segment] = {}
        self._max_indexes: dict[int, int] = {}
        # Frames whose entries are still part of the log, ordered by index and by sequence.
        self._locations: list[_FrameLocation] = []
        self._frame_number = 0
        self._durable_sequence = 0

    def _add_segment(self, segment: Segment) -> None:
        self._segments[segment.header.sequence] = segment
        self._max_indexes[segment.header.sequence] = 0

    def _index_frame(self, segment: Segment, write: LogWrite, offset: int, size: int) -> None:
        sequence = self._durable_sequence = segment.header.sequence
        if not write.records:
            return
        locations = self._locations
        first_index = write.previous_index + 1
        if locations and locations[-1][0] >= first_index:
            del locations[bisect_left(locations, first_index, key=_get_first_index) :]
        locations.append((first_index, sequence, offset, size))
        last_index = write.previous_index + len(write.records)
        self._max_indexes[sequence] = max(self._max_indexes[sequence], last_index)

    def _write_frame(self, write: LogWrite, frame: bytearray, callback: Callable[[], None]) -> None:
        segment = self._current
        if segment is None or self._offset + len(frame) > segment.header.size:
            segment = self._open_next_segment(HEADER_BYTES + len(frame))
            if segment is None:
                self._blocked_write = partial(self._write_frame, write, frame, callback)
                return
        seal_frame(frame, segment.header.salt, self._frame_number)
        self._frame_number += 1
        offset = self._offset
        self._offset += len(frame)

        def write_marker() -> None:
            marker = encode_end_marker(LogEnd(segment.header.sequence, offset + len(frame)))
            blocks = self._marker_blocks.align_append(marker, 0)
            self._write_blocks(self._marker_path, self._marker_descriptor, *blocks, finish_write)

        def finish_write() -> None:
            self._index_frame(segment, write, offset, len(frame))
            callback()

        blocks = self._blocks.align_append(frame, offset)
        self._write_blocks(segment.path, self._descriptor, *blocks, write_marker)

    def _write_blocks(
        self,
        path: Path,
        descriptor: int,
        blocks: memoryview,
        offset: int,
        callback: Callable[[], None],
    ) -> None:
        def handle_result(error: OSError | None) -> None:
            if error is None:
                self._scheduler.run_guarded(callback)
            else:
                # After a failed fsync the kernel may have dropped the data, so no retry is safe.
                failure = StorageError(f"cannot write {path}: {error}; check the disk")
                self._scheduler.report_failure(failure)

        self._syncer.write_durably(descriptor, blocks, offset, handle_result)

    def _open_next_segment(self, min_size: int) -> Segment | None:
        while self._prepared and self._prepared[0].header.size < min_size:
            # With no spare file kept, the next segment cannot be made from this one again.
            self._scheduler.run_in_background(
                partial(segments.retire_segment, self._prepared.popleft().path, 0),
                lambda get_result: get_result(),
            )
        if not self._prepared:
            self._prepare_segment(min_size)
            return None
        segment = self._current = self._prepared.popleft()
        if self._descriptor >= 0:
            os.close(self._descriptor)
        self._descriptor = _open_for_writing(segment.path)
        if self._marker_descriptor < 0:
            self._marker_descriptor = _open_for_writing(self._marker_path)
        self._offset = HEADER_BYTES
        self._add_segment(segment)
        self._next_size = min(2 * segment.header.size, MAX_SEGMENT_BYTES)
        self._prepare_segment(min_size)
        return segment

    def _prepare_segment(self, min_size: int) -> None:
        if self._is_preparing:
            return
        self._is_preparing = True
        has_large_frames = self._mean_frame_size > _LARGE_FRAME_BYTES and not self._is_disk_full
        log_directory, sequence = self._directory.log_directory, self._next_sequence
        size = max(MAX_SEGMENT_BYTES if has_large_frames else self._next_size, min_size)

        def create_segment() -> Segment:
            allocate_end_marker(log_directory)
            return segments.create_segment(log_directory, sequence, size, not has_large_frames)

        self._scheduler.run_in_background(create_segment, self._finish_preparation)

    def _finish_preparation(self, get_segment: Callable[[], Segment]) -> None:
        try:
            self._prepared.append(get_segment())
        except OSError as error:
            if not is_disk_full_error(error):
                raise StorageError(f"cannot create a log segment: {error}") from error
            if not self._is_disk_full:
                _logger.error("disk full; log writes will wait for free space", reason=str(error))
            self._is_disk_full = True
            self._next_size = MIN_SEGMENT_BYTES
            self._scheduler.call_later(_FULL_DISK_RETRY_SECONDS, self._resume_writing)
            return
        self._is_disk_full = False
        self._next_sequence += 1
        self._resume_writing()

    def _resume_writing(self) -> None:
        self._is_preparing = False
        blocked_write, self._blocked_write = self._blocked_write, None
        if blocked_write is not None:
            blocked_write()
        elif not self._prepared:
            self._prepare_segment(0)


def _open_for_writing(path: Path) -> int:
    descriptor = os.open(path, os.O_WRONLY)
    # Not every file system can bypass the page cache (journal/raft-fsync-placement.md).
    # One with larger blocks may have larger sectors, to which a direct write must be aligned.
    with contextlib.suppress(OSError):
        if os.fstatvfs(descriptor).f_bsize <= BLOCK_BYTES:
            fcntl.fcntl(descriptor, fcntl.F_SETFL, os.O_DIRECT)
    return descriptor


def _read_records(
    reads: list[tuple[Segment, int, int]], first_index: int, end_index: int | None
) -> list[Record]:
    records: list[Record] = []
    descriptors: dict[int, int] = {}
    try:
        for segment, offset, size in reads:
            sequence = segment.header.sequence
            if sequence not in descriptors:
                descriptors[sequence] = os.open(segment.path, os.O_RDONLY)
            data = os.pread(descriptors[sequence], size, offset)
            frame = decode_frame(data, 0, segment.header.salt)
            if frame is None:
                raise CorruptSegmentError(segment.path, f"the frame at offset {offset} is damaged")
            # A frame replaces the entries from its first index on.
            position = frame.write.previous_index + 1 - first_index
            records[max(0, position) :] = frame.write.records[max(0, -position) :]
    except OSError as error:
        raise StorageError(f"cannot read the log at index {first_index}: {error}") from error
    finally:
        for descriptor in descriptors.values():
            os.close(descriptor)
    return records if end_index is None else records[: end_index - first_index]
