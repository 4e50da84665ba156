"""Kernels that frame the log's writes, keep several in flight, and confirm them in order.

A frame is *durable* once its own write and all earlier ones have completed. It is *confirmed* once
its loss would also be noticed. For a frame with a parity block that needs only an end marker that
names its segment. For a packed frame it needs a marker that covers the frame itself.
"""

from typing import Any, NamedTuple

import numpy as np

from cerise.jit import compile_loop_kernel, compile_subroutine, register_functions
from cerise.native.buffers import compute_crc32, copy_bytes, view_record, view_records
from cerise.native.clocks import read_monotonic_ns
from cerise.native.registers import Registers, define_registers
from cerise.native.stages import NEEDS_PYTHON, OK
from cerise.raft.storage import parity_frames
from cerise.raft.storage.block_buffer import BLOCK_BYTES
from cerise.raft.storage.end_marker import END_BYTES, MARKER_BYTES, MARKER_DTYPE
from cerise.raft.storage.parity_frames import (
    BLOCK_WORD_COUNT,
    FRAME_HEADER_BYTES,
    FRAME_HEADER_DTYPE,
    get_checked_range,
    get_frame_bytes,
    weigh_checksum,
)
from cerise.raft.storage.write_queue import QueueState, collect_completions, start_write

register_functions(parity_frames)

# Frame `number` uses request, buffer and `frame_ends` element `number % MAX_WRITE_COUNT`.
MAX_WRITE_COUNT = 32
MARKER_REQUEST = MAX_WRITE_COUNT
_WORD_DTYPE = np.dtype(np.int64)


@define_registers
class FrameEnd(Registers):
    sequence: int
    offset: int


@define_registers
class SegmentRegisters(Registers):
    """The segment that takes the next frame. Its `size` is 0 before the first one."""

    descriptor: int
    sequence: int
    size: int
    salt: int
    has_parity: bool
    offset: int
    first_number: int


@define_registers
class FrameCounts(Registers):
    """Numbers of frames since the log began. None exceeds the one before it."""

    submitted: int
    durable: int
    confirmed: int
    reported: int


@define_registers
class MarkerRegisters(Registers):
    descriptor: int
    block_index: int
    # A marker is due once this long has passed since the last, and more frames are durable.
    interval_ns: int
    submission_time_ns: int
    # The durable frames that the last submitted marker covers, and the segment that it requires.
    submitted_count: int
    submitted_sequence: int
    # The same for the last completed one.
    completed_count: int
    completed_sequence: int


@define_registers
class Attention(Registers):
    # Python has queued writes, which go first.
    has_backlog: bool
    # Python has seen the failure of a request, and will repeat it or stop the member.
    is_failure_known: bool


class LogWriter(NamedTuple):
    queue: QueueState
    segment: SegmentRegisters
    counts: FrameCounts
    marker: MarkerRegisters
    attention: Attention
    # The end of the last durable frame.
    durable_end: FrameEnd
    frame_ends: Any
    # One record of FRAME_HEADER_DTYPE, with the hard state.
    next_header: Any
    # The rows of `frame_index.LOCATION_DTYPE` for the current segment.
    locations: Any
    # Block-aligned bytes: a row for each frame in flight, and the marker's block.
    buffers: Any
    marker_block: Any


@compile_loop_kernel
def has_room(writer: LogWriter, frame_bytes: int) -> bool:
    """Return whether the current segment can take a frame of `frame_bytes`."""
    segment = writer.segment
    frame_count = writer.counts.submitted - segment.first_number
    return segment.offset + frame_bytes <= segment.size and frame_count < len(writer.locations)


@compile_loop_kernel
def write_records(
    writer: LogWriter, records: Any, previous_index: int, previous_term: int, record_count: int
) -> int:
    """The stage that writes encoded `records`, with the hard state of the previous frame."""
    counts, frame_bytes = writer.counts, get_frame_bytes(len(records))
    buffer = writer.buffers[counts.submitted % MAX_WRITE_COUNT]
    if (
        writer.attention.has_backlog
        or not writer.segment.has_parity
        or counts.submitted - counts.confirmed == MAX_WRITE_COUNT
        or frame_bytes > len(buffer)
        or not has_room(writer, frame_bytes)
    ):
        return NEEDS_PYTHON
    write_parity_frame(writer, buffer, records, previous_index, previous_term, record_count)
    return OK


@compile_loop_kernel
def write_parity_frame(
    writer: LogWriter,
    buffer: Any,
    records: Any,
    previous_index: int,
    previous_term: int,
    record_count: int,
) -> None:
    """Build a frame in the block-aligned `buffer`, and submit it."""
    body_bytes = len(records)
    frame = buffer[: get_frame_bytes(body_bytes)]
    copy_bytes(frame, 0, writer.next_header)
    padding = frame[copy_bytes(frame, FRAME_HEADER_BYTES, records) :]
    for index in range(len(padding)):
        padding[index] = 0
    header = view_record(frame, 0, FRAME_HEADER_DTYPE)
    header.salt, header.body_bytes = writer.segment.salt, body_bytes
    header.number, header.durable_count = writer.counts.submitted, writer.counts.durable
    header.previous_index, header.previous_term = previous_index, previous_term
    header.checksum = _compute_checksum(frame, body_bytes, writer.segment.offset // BLOCK_BYTES)
    _add_parity(frame)
    submit_frame(writer, frame, len(frame), body_bytes, previous_index, record_count)


@compile_subroutine
def _compute_checksum(frame: Any, body_bytes: int, initial_crc: int) -> int:
    checksum = 0
    for block_index in range(len(frame) // BLOCK_BYTES - 1):
        start, end = get_checked_range(block_index, body_bytes)
        block = frame[block_index * BLOCK_BYTES :]
        checksum += weigh_checksum(block_index, compute_crc32(block[start:end], initial_crc))
    return checksum


@compile_subroutine
def _add_parity(frame: Any) -> None:
    """XOR the other blocks into the last one."""
    parity_offset = len(frame) - BLOCK_BYTES
    parity = view_records(frame, parity_offset, BLOCK_WORD_COUNT, _WORD_DTYPE)
    for offset in range(0, parity_offset, BLOCK_BYTES):
        block = view_records(frame, offset, BLOCK_WORD_COUNT, _WORD_DTYPE)
        for index in range(BLOCK_WORD_COUNT):
            parity[index] ^= block[index]


@compile_loop_kernel
def submit_frame(
    writer: LogWriter,
    blocks: Any,
    frame_bytes: int,
    body_bytes: int,
    previous_index: int,
    record_count: int,
) -> None:
    """Write the whole `blocks` that hold the segment's next frame, and record its location."""
    segment, number = writer.segment, writer.counts.submitted
    location = writer.locations[number - segment.first_number]
    location.offset, location.frame_bytes = segment.offset, frame_bytes
    location.first_index, location.record_count = previous_index + 1, record_count
    location.body_bytes = body_bytes
    block_offset = segment.offset - segment.offset % BLOCK_BYTES
    segment.offset += frame_bytes
    end = writer.frame_ends[number % MAX_WRITE_COUNT]
    end.sequence, end.offset = segment.sequence, segment.offset
    writer.counts.submitted += 1
    start_write(writer.queue, number % MAX_WRITE_COUNT, segment.descriptor, blocks, block_offset)
    if number == segment.first_number:
        write_marker_if_due(writer)


@compile_loop_kernel
def reap_writes(writer: LogWriter, _data: Any) -> int:
    """The stage that returns the number of newly confirmed frames, and keeps the marker current."""
    counts, attention = writer.counts, writer.attention
    has_failure = confirm_frames(writer)
    count = counts.confirmed - counts.reported
    if (has_failure and not attention.is_failure_known) or (count > 0 and attention.has_backlog):
        return NEEDS_PYTHON
    counts.reported = counts.confirmed
    return count


@compile_loop_kernel
def confirm_frames(writer: LogWriter) -> bool:
    """Advance `counts.confirmed`. Return whether a request that it awaits has failed."""
    counts, marker, requests = writer.counts, writer.marker, writer.queue.requests
    collect_completions(writer.queue)
    while counts.durable < counts.submitted:
        if not _has_succeeded(requests[counts.durable % MAX_WRITE_COUNT]):
            break
        end = writer.frame_ends[counts.durable % MAX_WRITE_COUNT]
        writer.durable_end.sequence, writer.durable_end.offset = end.sequence, end.offset
        counts.durable += 1
    if _has_succeeded(requests[MARKER_REQUEST]):
        marker.completed_count = marker.submitted_count
        marker.completed_sequence = marker.submitted_sequence
    write_marker_if_due(writer)
    while counts.confirmed < counts.durable and _is_marked(writer, counts.confirmed):
        counts.confirmed += 1
    next_request = requests[counts.durable % MAX_WRITE_COUNT]
    return _has_failed(next_request) or _has_failed(requests[MARKER_REQUEST])


@compile_subroutine
def _has_succeeded(request: Any) -> bool:
    return not request.is_in_flight and request.error_number == 0


@compile_subroutine
def _has_failed(request: Any) -> bool:
    return not request.is_in_flight and request.error_number != 0


@compile_subroutine
def _is_marked(writer: LogWriter, number: int) -> bool:
    """Frames of the two formats are never unconfirmed together."""
    if not writer.segment.has_parity:
        return number < writer.marker.completed_count
    sequence: int = writer.frame_ends[number % MAX_WRITE_COUNT].sequence
    return sequence <= writer.marker.completed_sequence


@compile_loop_kernel
def write_marker_if_due(writer: LogWriter) -> None:
    segment, marker = writer.segment, writer.marker
    sequence = segment.sequence if segment.has_parity else 0
    is_awaited = sequence > marker.submitted_sequence
    has_new_frames = writer.counts.durable > marker.submitted_count
    is_idle = _has_succeeded(writer.queue.requests[MARKER_REQUEST])
    if not (is_idle and (is_awaited or has_new_frames)):
        return
    now_ns = read_monotonic_ns()
    is_awaited |= not segment.has_parity
    if not is_awaited and now_ns - marker.submission_time_ns < marker.interval_ns:
        return
    marker.submission_time_ns = now_ns
    marker.submitted_count, marker.submitted_sequence = writer.counts.durable, sequence
    block = writer.marker_block
    fields = view_record(block, 0, MARKER_DTYPE)
    fields.sequence, fields.offset = writer.durable_end.sequence, writer.durable_end.offset
    fields.end_checksum = compute_crc32(block[:END_BYTES], 0)
    fields.required_sequence = sequence
    fields.checksum = compute_crc32(block[END_BYTES + 4 : MARKER_BYTES - 4], 0)
    # A torn marker must leave the previous one intact. Release 0.4.0 reads only the first block.
    marker.block_index = 1 - marker.block_index if segment.has_parity else 0
    offset = marker.block_index * BLOCK_BYTES
    start_write(writer.queue, MARKER_REQUEST, marker.descriptor, block, offset)
