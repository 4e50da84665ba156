"""Reads the MessagePack stream frames of release 0.5.0, and converts them for `peers/frame.py`.

That release sends them under cluster version 6 too, until its log has an entry of that version. A
new or recovered region needs its peers to read them before it can write that entry.
"""

import struct

import msgspec
import numpy as np

from cerise.config.cluster_version import FIRST_CLUSTER_VERSION
from cerise.raft.core.clock import ClockReading
from cerise.reservations.peers.frame import (
    CLOCK_FRAME_DTYPE,
    FRAME_MARKER,
    HEADER_DTYPE,
    FrameType,
    join_hints,
)
from cerise.reservations.state.batch import Chunk
from cerise.transport import ProtocolError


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
