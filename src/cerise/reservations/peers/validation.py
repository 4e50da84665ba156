"""Checks a peer's frame before any of it can enter the log, where it would stay for good."""

from enum import IntEnum
from typing import Any

from cerise.jit import compile_loop_kernel, compile_subroutine
from cerise.native.buffers import view_bytes, view_record
from cerise.protocol.codes import NO_DIRECTION, NO_REGION, Kind
from cerise.protocol.records import Records
from cerise.reservations.capacity.received_hints import is_valid_hint
from cerise.reservations.peers.frame import (
    FRAME_MARKER,
    HEADER_SIZE,
    HINT_HEADER_DTYPE,
    HINT_HEADER_SIZE,
    KEY_SIZE,
    MAX_FRAME_KEY_COUNT,
    MESSAGE_SIZE,
    FrameType,
    get_frame_size,
    get_header,
    get_hint_offset,
    get_key_offset,
    is_clock_frame,
)
from cerise.reservations.peers.layout import Peers
from cerise.reservations.table.memory import Record
from cerise.reservations.table.packing import Bytes, unpack_into
from cerise.reservations.table.shifts import count_hops

# Far above any real epoch, term or sequence, and far from an overflow.
_MAX_POSITION = 2**60
_RESTORING_KINDS = (
    Kind.RELEASE.value,
    Kind.RESTORE.value,
    Kind.REPORT.value,
    Kind.REPORT_HOLD.value,
    Kind.REPORT_RELEASE.value,
    Kind.REPORT_REFUSAL.value,
    Kind.TOTAL.value,
)


class FrameError(IntEnum):
    """The part of a frame that is invalid."""

    LAYOUT = -1
    SENDER = -2
    LOG_VERSION = -3
    POSITIONS = -4
    HINT = -5
    MESSAGES = -6


@compile_loop_kernel
def unpack_frame(peers: Peers, frame: Bytes, peer: int) -> int:
    """Write the messages of a frame that is not empty to `peers.messages`, and return their count.

    Return a FrameError unless `frame` is well formed and speaks for `peer` alone.
    """
    if frame[0] != FRAME_MARKER or not (is_clock_frame(frame) or _has_chunk_layout(frame)):
        return FrameError.LAYOUT.value
    if frame[2] != peer or peer == peers.state.registers[0].region:
        return FrameError.SENDER.value
    if is_clock_frame(frame):
        return 0
    header = get_header(frame)
    if not peers.control.first_version <= header.log_version <= peers.control.max_version:
        return FrameError.LOG_VERSION.value
    if not _has_valid_positions(header):
        return FrameError.POSITIONS.value
    if not _are_valid_hints(peers, frame[get_hint_offset(header) :], peer, int(header.log_version)):
        return FrameError.HINT.value
    data = frame[HEADER_SIZE : get_key_offset(header)]
    size = unpack_into(data, MESSAGE_SIZE, view_bytes(peers.messages))
    return FrameError.MESSAGES.value if size < 0 else size // MESSAGE_SIZE


@compile_subroutine
def _has_chunk_layout(frame: Bytes) -> Any:
    if len(frame) < HEADER_SIZE:
        return False
    header = get_header(frame)
    key_count, remainder = divmod(int(header.key_size), KEY_SIZE)
    has_keys = remainder == 0 and key_count <= MAX_FRAME_KEY_COUNT
    is_chunk = header.frame_type == FrameType.CHUNK
    return is_chunk and has_keys and get_frame_size(header) == len(frame)


@compile_subroutine
def _has_valid_positions(header: Record) -> Any:
    positions = (
        header.term,
        header.sender_epoch,
        header.receiver_epoch,
        header.received_sequence,
        header.trimmed_sequence,
        header.first_sequence,
        header.applied_sequence,
        header.next_sequence,
    )
    return min(positions) >= 0 and max(positions) <= _MAX_POSITION


@compile_subroutine
def _are_valid_hints(peers: Peers, data: Bytes, peer: int, version: int) -> bool:
    routing, offset = peers.state.routing, 0
    while offset + HINT_HEADER_SIZE <= len(data):
        hint = view_record(data, offset, HINT_HEADER_DTYPE)
        direction, start = int(hint.direction), offset + HINT_HEADER_SIZE
        offset = start + int(hint.size)
        if direction >= NO_DIRECTION or not is_valid_hint(data[start:offset], version):
            return False
        if routing.owners[direction] != peer and routing.owners[direction] != NO_REGION:
            return False
    return offset == len(data)


@compile_subroutine
def restores_unknown_direction(messages: Records, direction_count: int) -> bool:
    """Return whether one of `messages` restores a shift or total on a line beyond the manifest."""
    for message in messages:
        if int(message.kind) in _RESTORING_KINDS:
            for hop in range(count_hops(message.route)):
                if message.route[hop] >= direction_count:
                    return True
    return False
