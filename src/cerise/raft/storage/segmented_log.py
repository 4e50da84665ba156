"""The log store of a real member: group commits appended to preallocated segment files.

`log_writer.py` writes the frames. This module loads the log, changes segments and handles failures.
"""

import os
from collections import deque
from collections.abc import Callable
from functools import partial
from typing import Any, cast

import numba
import numpy as np
import structlog

from cerise.errors import StorageError
from cerise.native.buffers import BYTES_TYPE, copy_to_array, create_sparse_array
from cerise.native.reference import create_reference
from cerise.native.registers import view_for_kernels
from cerise.native.stages import Stage
from cerise.paths import path_exists
from cerise.raft.core.log import HardState, LogWrite, RaftLog
from cerise.raft.core.messages import Record
from cerise.raft.core.records import encode_records
from cerise.raft.host import StoredLog, is_disk_full_error
from cerise.raft.storage import frame_index, log_writer, segments
from cerise.raft.storage.block_buffer import BLOCK_BYTES, BlockBuffer
from cerise.raft.storage.directory import MemberDirectory
from cerise.raft.storage.end_marker import EndMarker, LogEnd, read_end_marker, reset_end_marker
from cerise.raft.storage.frame_index import LOCATION_DTYPE, IndexedSegment
from cerise.raft.storage.log_writer import MARKER_REQUEST, MAX_WRITE_COUNT, FrameEnd, LogWriter
from cerise.raft.storage.parity_frames import FRAME_HEADER_DTYPE, NO_VOTE, get_frame_bytes
from cerise.raft.storage.segment_format import (
    HEADER_BYTES,
    PARITY_VERSION,
    encode_frame,
    seal_frame,
)
from cerise.raft.storage.segment_supply import (
    FULL_DISK_RETRY_SECONDS,
    MAX_SPARE_COUNT,
    Scheduler,
    SegmentSupply,
)
from cerise.raft.storage.segments import CorruptSegmentError, Segment
from cerise.raft.storage.write_queue import WriteQueue, submit_request

# Until a marker covers a frame, only the loss of one of its blocks is survived or noticed.
MARKER_INTERVAL_NS = 20_000_000
# A larger frame gets a buffer of its own.
_BUFFER_BYTES = 1 << 20
_MAX_FRAMES_PER_SEGMENT = 1 << 16

_logger = structlog.get_logger(__name__)


class SegmentedLog:
    """Implements `LogStore`. Each start continues in a new segment, so no file is truncated.

    New segments have parity frames while `uses_parity` returns True. The owner calls `reap_stage`
    or `finish_writes` whenever one of `queue.descriptors` is readable, and periodically.
    """

    def __init__(
        self,
        directory: MemberDirectory,
        queue: WriteQueue,
        scheduler: Scheduler,
        uses_parity: Callable[[], bool] = lambda: True,
    ) -> None:
        self._directory = directory
        self._queue = queue
        self._scheduler = scheduler
        self._supply = SegmentSupply(
            directory.log_directory,
            scheduler,
            uses_parity,
            self._submit_backlog,
            self._get_used_share,
        )
        load_kernels(queue)
        self._writer = _create_writer(queue)
        self._reference = create_reference(view_for_kernels(self._writer))
        self.write_stage = Stage(log_writer.write_records, self._reference)
        self.reap_stage = Stage(log_writer.reap_writes, self._reference)
        # The segments with frames before the current one, oldest first.
        self._closed_segments: deque[IndexedSegment] = deque()
        self._current: Segment | None = None
        self._previous_descriptor = -1
        self._backlog: deque[LogWrite] = deque()
        self._callback: Callable[[], None] = lambda: None
        self._packed_blocks = BlockBuffer()
        self._large_buffer_by_number: dict[int, Any] = {}
        self._is_disk_full = False

    @property
    def max_write_count(self) -> int:
        """Packed frames share blocks, so only one of them may be in flight."""
        return MAX_WRITE_COUNT if self._writer.segment.has_parity else 1

    def load_log(self, max_cached_bytes: int) -> StoredLog:
        hard_state = HardState()
        log = RaftLog()
        corruption = None
        # The start that found the corruption may have ended before it recorded that in the log.
        if path_exists(self._directory.quarantine_directory):
            corruption = f"an earlier start moved files to {self._directory.quarantine_directory}"
        unused_segments = []
        end = LogEnd()
        try:
            for segment, frames in segments.replay_segments(self._directory.log_directory):
                self._supply.next_sequence = segment.header.sequence + 1
                if not frames:
                    unused_segments.append(segment)
                    continue
                for frame in frames:
                    hard_state = frame.write.hard_state
                    log.replay_write(frame.write, max_cached_bytes)
                self._closed_segments.append(frame_index.index_frames(segment, frames))
                self._set_frame_count(frames[-1].number + 1)
                end = LogEnd(segment.header.sequence, frames[-1].end_offset)
        except CorruptSegmentError as error:
            corruption = str(error)
            paths = segments.list_segment_paths(self._directory.log_directory)
            self._directory.quarantine_paths(path for path in paths if path >= error.path)
        loss = self._check_end(end, {segment.header.sequence for segment in unused_segments})
        for segment in unused_segments:
            segments.retire_segment(segment.path, MAX_SPARE_COUNT)
        return StoredLog(hard_state, log, corruption or loss)

    def quarantine_log(self) -> None:
        self._directory.quarantine_paths(segments.list_segment_paths(self._directory.log_directory))
        self._closed_segments.clear()
        self._set_frame_count(0)

    def write_log(self, write: LogWrite, callback: Callable[[], None]) -> None:
        self._callback = callback
        self._backlog.append(write)
        self._submit_backlog()

    def finish_writes(self) -> None:
        """Call back for each confirmed write that `reap_stage` has not reported."""
        counts, attention = self._writer.counts, self._writer.attention
        if not log_writer.confirm_frames(self._reference):
            self._is_disk_full &= counts.confirmed < counts.submitted
        elif not attention.is_failure_known:
            attention.is_failure_known = True
            self._handle_failures()
        self._submit_backlog()
        while counts.reported < counts.confirmed:
            counts.reported += 1
            self._callback()

    def prepare_read(self, first_index: int, max_bytes: int) -> Callable[[], list[Record]]:
        newest_first = [*self._index_current_segment(), *reversed(self._closed_segments)]
        confirmed_count = self._writer.counts.confirmed
        return frame_index.prepare_read(newest_first, confirmed_count, first_index, max_bytes)

    def compact_log(self, log_index: int) -> None:
        while self._closed_segments:
            oldest = self._closed_segments[0]
            # The segment with the last confirmed frame stays, because it holds the hard state.
            has_successor = (
                oldest.first_number + len(oldest.locations) < self._writer.counts.confirmed
            )
            if not has_successor or oldest.get_max_index() > log_index:
                break
            self._supply.retire_segment(self._closed_segments.popleft().segment)

    def close(self) -> None:
        """Wait for the writes in flight, but report none. The scheduler must have stopped."""
        self._writer.marker.interval_ns = 0
        log_writer.write_marker_if_due(self._reference)
        self._queue.close()
        self._supply.close()

    def _set_frame_count(self, count: int) -> None:
        counts, marker = self._writer.counts, self._writer.marker
        counts.submitted = counts.durable = counts.confirmed = counts.reported = count
        marker.submitted_count = marker.completed_count = self._writer.segment.first_number = count

    def _check_end(self, end: LogEnd, unused_sequences: set[int]) -> str | None:
        """Return why a log that ends at `end` may have lost a confirmed frame, or None."""
        loss = None
        try:
            marker = read_end_marker(self._directory.log_directory)
        except StorageError as error:
            marker, loss = EndMarker(), str(error)
        min_end = marker.get_min_end(unused_sequences)
        if end < min_end:
            loss = f"the log ends at {end}, but was durable up to {min_end}"
        # Each new marker shows the same loss, until a frame has recorded it.
        end = max(end, min_end)
        if marker.required_sequence in unused_sequences:
            reset_end_marker(self._directory.log_directory, end)
            marker = EndMarker(end)
        self._writer.durable_end.sequence, self._writer.durable_end.offset = end
        self._writer.marker.block_index = marker.block_index
        self._supply.next_sequence = max(self._supply.next_sequence, end.sequence + 1)
        return loss

    def _get_used_share(self) -> float:
        """Return how full the current segment is, or 1 if a write may await the next one."""
        segment = self._writer.segment
        if segment.size == 0 or (self._backlog and not self._has_pending_frames()):
            return 1.0
        return segment.offset / segment.size

    def _has_pending_frames(self) -> bool:
        return self._writer.counts.confirmed < self._writer.counts.submitted

    def _index_current_segment(self) -> list[IndexedSegment]:
        if self._current is None:
            return []
        first_number = self._writer.segment.first_number
        locations = self._writer.locations[: self._writer.counts.submitted - first_number]
        return [IndexedSegment(self._current, first_number, locations)]

    def _submit_backlog(self) -> None:
        counts = self._writer.counts
        for number in [each for each in self._large_buffer_by_number if each < counts.durable]:
            del self._large_buffer_by_number[number]
        while (
            self._backlog
            and counts.submitted - counts.confirmed < self.max_write_count
            and self._submit_write(self._backlog[0])
        ):
            self._backlog.popleft()
        self._writer.attention.has_backlog = bool(self._backlog)

    def _submit_write(self, write: LogWrite) -> bool:
        """Return False if `write` must wait for the next segment."""
        if self._current is not None and self._append_frame(self._current, write):
            return True
        if self._supply.get_next_version() == PARITY_VERSION:
            frame_bytes = get_frame_bytes(len(encode_records(write.records)))
        else:
            frame_bytes = len(encode_frame(write))
        self._supply.prepare_segment(HEADER_BYTES + frame_bytes)
        segment = self._supply.get_prepared_segment()
        if segment is None or not self._may_change_to(segment):
            return False
        self._change_segment()
        return self._append_frame(segment, write)

    def _may_change_to(self, segment: Segment) -> bool:
        """Only a marker that ends in the current segment shows that this one must exist too."""
        counts, current = self._writer.counts, self._writer.segment
        has_parity = current.has_parity and segment.header.version == PARITY_VERSION
        is_idle = counts.confirmed == counts.submitted
        return is_idle or (has_parity and counts.confirmed > current.first_number)

    def _change_segment(self) -> None:
        registers = self._writer.segment
        if self._previous_descriptor >= 0:
            self._supply.close_descriptor(self._previous_descriptor)
        for indexed in self._index_current_segment():
            self._closed_segments.append(indexed._replace(locations=indexed.locations.copy()))
            self._supply.mean_frame_bytes = registers.offset // len(indexed.locations)
            self._previous_descriptor = registers.descriptor
        self._current, registers.descriptor = self._supply.take_segment()
        header = self._current.header
        registers.sequence, registers.size = header.sequence, header.size
        registers.salt = int.from_bytes(header.salt, "little", signed=True)
        registers.has_parity = header.version == PARITY_VERSION
        registers.offset, registers.first_number = HEADER_BYTES, self._writer.counts.submitted
        self._writer.marker.descriptor = self._supply.marker_descriptor

    def _append_frame(self, segment: Segment, write: LogWrite) -> bool:
        """Return False if the current `segment` has no room."""
        if segment.header.version == PARITY_VERSION:
            return self._append_parity_frame(write)
        frame = encode_frame(write)
        if not log_writer.has_room(self._reference, len(frame)):
            return False
        seal_frame(frame, segment.header.salt, self._writer.counts.submitted)
        blocks = self._packed_blocks.align_append(frame, self._writer.segment.offset)
        sizes, entries = (len(frame), len(frame)), (write.previous_index, len(write.records))
        log_writer.submit_frame(self._reference, np.frombuffer(blocks, np.uint8), *sizes, *entries)
        return True

    def _append_parity_frame(self, write: LogWrite) -> bool:
        records = copy_to_array(encode_records(write.records))
        frame_bytes, number = get_frame_bytes(len(records)), self._writer.counts.submitted
        if not log_writer.has_room(self._reference, frame_bytes):
            return False
        header, state = self._writer.next_header, write.hard_state
        header["epoch"], header["term"] = state.epoch, state.term
        header["vote_slot"], header["vote_incarnation_id"] = state.vote or (NO_VOTE, 0)
        header["disk_state"] = state.disk_state
        buffer = self._writer.buffers[number % MAX_WRITE_COUNT]
        if frame_bytes > len(buffer):
            buffer = self._large_buffer_by_number[number] = create_sparse_array(
                frame_bytes, np.uint8
            )
        previous = write.previous_index, write.previous_term
        log_writer.write_parity_frame(
            self._reference, buffer, records, *previous, len(write.records)
        )
        return True

    def _handle_failures(self) -> None:
        requests = enumerate(self._queue.requests)
        indexes = [index for index, each in requests if each.error_number and not each.is_in_flight]
        for index in indexes:
            error_number = self._queue.requests[index].error_number
            error = OSError(error_number, os.strerror(error_number))
            if not is_disk_full_error(error):
                # After a failed fsync the kernel may have dropped the data, so no retry is safe.
                name = "the end marker" if index == MARKER_REQUEST else "a segment"
                raise StorageError(
                    f"cannot write {name} in {self._directory.log_directory}: {error}; "
                    "check the disk"
                )
            if not self._is_disk_full:
                _logger.error("disk full; log writes will wait for free space", reason=str(error))
            self._is_disk_full = True
        self._scheduler.call_later(FULL_DISK_RETRY_SECONDS, partial(self._repeat_requests, indexes))

    def _repeat_requests(self, request_indexes: list[int]) -> None:
        """Repeat overwrites for which a copy-on-write file system had no space."""
        self._writer.attention.is_failure_known = False
        for index in request_indexes:
            submit_request(self._queue.state, index)


def load_kernels(queue: WriteQueue) -> None:
    """Compile the kernels, or load them from the cache, so that no write waits for that."""
    state = numba.typeof(create_reference(view_for_kernels(_create_writer(queue))))
    data, integer = BYTES_TYPE, numba.types.int64
    for kernel, signature in [
        (log_writer.has_room, (state, integer)),
        (log_writer.write_records, (state, data, *[integer] * 3)),
        (log_writer.write_parity_frame, (state, data, data, *[integer] * 3)),
        (log_writer.submit_frame, (state, data, *[integer] * 4)),
        (log_writer.reap_writes, (state, data)),
        (log_writer.confirm_frames, (state,)),
        (log_writer.write_marker_if_due, (state,)),
        (submit_request, (numba.typeof(queue.state), integer)),
    ]:
        cast(Any, kernel).compile(signature)


def _create_writer(queue: WriteQueue) -> LogWriter:
    buffers = create_sparse_array(MAX_WRITE_COUNT * _BUFFER_BYTES, np.uint8)
    return LogWriter(
        queue=queue.state,
        segment=log_writer.SegmentRegisters(),
        counts=log_writer.FrameCounts(),
        marker=log_writer.MarkerRegisters(interval_ns=MARKER_INTERVAL_NS),
        attention=log_writer.Attention(),
        durable_end=FrameEnd(),
        frame_ends=(FrameEnd * MAX_WRITE_COUNT)(),
        next_header=np.zeros(1, FRAME_HEADER_DTYPE),
        locations=create_sparse_array(_MAX_FRAMES_PER_SEGMENT, LOCATION_DTYPE),
        buffers=buffers.reshape(MAX_WRITE_COUNT, _BUFFER_BYTES),
        marker_block=create_sparse_array(BLOCK_BYTES, np.uint8),
    )
