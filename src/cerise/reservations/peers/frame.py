"""The frames that regions exchange, from cluster version 6.

A chunk frame is its header, the messages (plain or packed), the keys to prefetch, and the hints.
A clock frame has a fixed size. An empty frame is a failover notice.
"""

from enum import IntEnum
from typing import Any

import numpy as np

from cerise.jit import compile_subroutine, compile_view_subroutine
from cerise.native.buffers import view_record
from cerise.reservations.entry.layout import CHUNK_DTYPE
from cerise.reservations.records import KEY_DTYPE, MESSAGE_DTYPE

# Kinds 32 and 33 carried the messages of earlier versions.
STREAM_FRAME_KIND = 34
# No MessagePack value starts with this byte, and so no frame of an earlier version does.
FRAME_MARKER = 0xC1
MAX_FRAME_MESSAGE_COUNT = 8192
MAX_FRAME_KEY_COUNT = 256
MESSAGE_SIZE = MESSAGE_DTYPE.itemsize
KEY_SIZE = KEY_DTYPE.itemsize


class FrameType(IntEnum):
    CHUNK = 0
    CLOCK = 1


_PREFIX_FIELDS = [("marker", "u1"), ("frame_type", "u1"), ("sender", "u1")]
HEADER_DTYPE = np.dtype(
    [
        *_PREFIX_FIELDS,
        # The version of the sender's log. The receiver logs the chunk under that or a later one.
        ("log_version", "u1"),
        # How many regions the sender's log knows.
        ("region_count", "u1"),
        # 0 while the sender rebuilds or its log may be an old copy, since `next_sequence` then
        # omits what it has lost.
        ("has_echo", "u1"),
        # The bytes of the three parts after the header.
        ("key_size", "<u2"),
        ("message_size", "<u4"),
        ("hint_size", "<u4"),
        ("term", "<i8"),
        *CHUNK_DTYPE.descr,
        # From these three, the receiver detects its own rollback: the running hash after
        # `received_sequence` of its messages, and the latest of its leaders that the sender knows.
        ("received_hash", "<u8"),
        ("known_epoch", "<i8"),
        ("known_term", "<i8"),
        # The end of the sender's committed messages, at its monotonic time `sent_ms`.
        ("next_sequence", "<i8"),
        ("sent_ms", "<i8"),
        # The latest `sent_ms` from the leader of `known_epoch` and `known_term`, or 0. From cluster
        # version 7 it is also set without `has_echo`, for that leader's lease.
        ("echoed_ms", "<i8"),
    ]
)
HEADER_SIZE = HEADER_DTYPE.itemsize
# It precedes the bytes of each hint (`capacity/received_hints.py`).
HINT_HEADER_DTYPE = np.dtype([("direction", "<u2"), ("size", "<u2")])
HINT_HEADER_SIZE = HINT_HEADER_DTYPE.itemsize
# The times are those of a `ClockReading`.
CLOCK_FRAME_DTYPE = np.dtype(
    [*_PREFIX_FIELDS, ("known_time_ms", "<i8"), ("unconfirmed_time_ms", "<i8")]
)
CLOCK_FRAME_SIZE = CLOCK_FRAME_DTYPE.itemsize


@compile_subroutine
def is_clock_frame(frame: Any) -> bool:
    return len(frame) == CLOCK_FRAME_SIZE and bool(frame[1] == FrameType.CLOCK.value)


@compile_view_subroutine
def get_header(frame: Any) -> Any:
    return view_record(frame, 0, HEADER_DTYPE)


@compile_view_subroutine
def get_key_offset(header: Any) -> int:
    return HEADER_SIZE + int(header["message_size"])


@compile_view_subroutine
def get_hint_offset(header: Any) -> int:
    return get_key_offset(header) + int(header["key_size"])


@compile_view_subroutine
def get_frame_size(header: Any) -> int:
    return get_hint_offset(header) + int(header["hint_size"])


def join_hints(hints: dict[int, bytes]) -> bytes:
    """Return the last part of a frame that has `hints`, by direction."""
    headers = np.array([(key, len(hint)) for key, hint in hints.items()], HINT_HEADER_DTYPE)
    parts = zip(headers, hints.values(), strict=True)
    return b"".join([header.tobytes() + hint for header, hint in parts])


def split_hints(data: bytes) -> dict[int, bytes]:
    """Reverse `join_hints`."""
    hints, offset = {}, 0
    while offset < len(data):
        direction, size = np.frombuffer(data, HINT_HEADER_DTYPE, 1, offset).item()
        offset += HINT_HEADER_SIZE + size
        hints[direction] = data[offset - size : offset]
    return hints
