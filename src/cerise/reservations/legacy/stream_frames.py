"""Converts between the MessagePack stream frames of cluster version 5 and `peers/frame.py`."""

import struct

import msgspec
import numpy as np

from cerise.config.cluster_version import FIRST_CLUSTER_VERSION
from cerise.raft.core.clock import ClockReading
from cerise.reservations.peers.frame import (
    CLOCK_FRAME_DTYPE,
    CLOCK_FRAME_SIZE,
    FRAME_MARKER,
    HEADER_DTYPE,
    HEADER_SIZE,
    FrameType,
    join_hints,
    split_hints,
)
from cerise.reservations.state.batch import Chunk, encode_message
from cerise.transport import ProtocolError

# Below the epochs of any stream and of an empty inbox, so that a clock frame changes neither.
_NO_EPOCHS = (-2, -2)


class ReceiverState(msgspec.Struct, frozen=True, array_like=True, gc=False):
    received_hash: int
    known_leadership: tuple[int, int]
    # Release 0.4.0 omits it.
    region_count: int = 0


class StreamProgress(msgspec.Struct, frozen=True, array_like=True, gc=False):
    next_sequence: int
    sent_ms: int
    echoed_ms: int | None


class StreamFrame(msgspec.Struct, frozen=True, array_like=True, gc=False):
    """It has either `clock`, or `receiver_state` and `progress`."""

    term: int
    chunk: Chunk
    hints: dict[int, bytes] | None = None
    clock: ClockReading | None = None
    log_version: int = FIRST_CLUSTER_VERSION
    receiver_state: ReceiverState | None = None
    progress: StreamProgress | None = None
    # In place of a negative `ClockReading.known_time_ms`.
    objection_time_ms: int = 0


def _create_struct(dtype: np.dtype[np.void]) -> struct.Struct:
    codes = {"|u1": "B", "<u2": "H", "<u4": "I", "<u8": "Q", "<i8": "q"}
    return struct.Struct("<" + "".join(codes[str(field[1])] for field in dtype.descr))


_HEADER, _CLOCK_FRAME = _create_struct(HEADER_DTYPE), _create_struct(CLOCK_FRAME_DTYPE)
_decode_frame = msgspec.msgpack.Decoder(StreamFrame).decode


def convert_from_version_5(payload: bytes) -> bytes:
    """Return the frame with a fixed header. Packed messages stay packed, and are not checked."""
    try:
        return _join_frame(_decode_frame(payload))
    except (msgspec.DecodeError, struct.error, OverflowError) as error:
        raise ProtocolError(f"invalid stream frame: {error}") from None


def _join_frame(frame: StreamFrame) -> bytes:
    chunk, state, progress = frame.chunk, frame.receiver_state, frame.progress
    if frame.clock is not None:
        time_ms = -frame.objection_time_ms or frame.clock.known_time_ms
        prefix = FRAME_MARKER, FrameType.CLOCK, chunk.sender
        return _CLOCK_FRAME.pack(*prefix, time_ms, frame.clock.unconfirmed_time_ms)
    if state is None or progress is None:
        raise ProtocolError("invalid stream frame: it lacks receiver_state or progress")
    hints = join_hints(frame.hints) if frame.hints else b""
    header = _HEADER.pack(
        *(FRAME_MARKER, FrameType.CHUNK, chunk.sender, frame.log_version, state.region_count),
        *(progress.echoed_ms is not None, 0, len(chunk.messages), len(hints), frame.term),
        *(*chunk.epochs, chunk.received_sequence, chunk.trimmed_sequence, chunk.first_sequence),
        *(chunk.applied_sequence, chunk.running_hash, state.received_hash, *state.known_leadership),
        *(progress.next_sequence, progress.sent_ms, progress.echoed_ms or 0),
    )
    return b"".join([header, chunk.messages, hints])


def convert_to_version_5(payload: bytes, term: int) -> bytes:
    """Reverse `convert_from_version_5`, for a frame of the leader of `term`."""
    if len(payload) == 0:
        return payload
    if len(payload) == CLOCK_FRAME_SIZE:
        _, _, sender, time_ms, unconfirmed_time_ms = _CLOCK_FRAME.unpack(payload)
        chunk = Chunk(sender, _NO_EPOCHS, 0, 0, 0, 0, memoryview(b""))
        reading = ClockReading(max(time_ms, 0), unconfirmed_time_ms)
        frame = StreamFrame(term, chunk, None, reading, objection_time_ms=max(-time_ms, 0))
        return encode_message(frame)
    values = _HEADER.unpack_from(payload)
    sender, log_version, region_count, has_echo, _, message_size, _, term = values[2:10]
    received_sequence, trimmed_sequence, first_sequence, applied_sequence = values[12:16]
    running_hash, received_hash = values[16:18]
    next_sequence, sent_ms, echoed_ms = values[20:]
    hint_offset = HEADER_SIZE + message_size
    chunk = Chunk(
        sender,
        values[10:12],
        received_sequence,
        trimmed_sequence,
        first_sequence,
        running_hash,
        memoryview(payload)[HEADER_SIZE:hint_offset],
        applied_sequence,
    )
    hints = split_hints(payload[hint_offset:]) or None
    state = ReceiverState(received_hash, values[18:20], region_count)
    progress = StreamProgress(next_sequence, sent_ms, echoed_ms if has_echo else None)
    return encode_message(StreamFrame(term, chunk, hints, None, log_version, state, progress))
