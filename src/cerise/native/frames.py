"""The queue through which kernels send frames, without I/O.

The engine empties it into sockets, and a simulator with `take_frames`. A destination is a small
integer that the host assigns to a peer.
"""

import struct
from typing import Any, NamedTuple

import numpy as np

from cerise.jit import compile_view_subroutine
from cerise.native.buffers import copy_bytes, create_sparse_array, view_record
from cerise.native.reference import create_reference

# It holds a Raft message with the largest entry for each of two followers. Unused pages are free.
DEFAULT_QUEUE_SIZE = 40 << 20
# It precedes each payload, which is padded to a multiple of its size.
QUEUED_HEADER_DTYPE = np.dtype([("size", "<u4"), ("destination", "<u2"), ("kind", "<u2")])
QUEUED_HEADER_SIZE = QUEUED_HEADER_DTYPE.itemsize
_QUEUED_HEADER = struct.Struct("<IHH")
_DESTINATION_DTYPE = np.dtype(
    [
        # The bytes of committed frames that no socket has taken yet.
        ("backlog_size", "<i8"),
        # A larger frame is sent too, but packet loss may delay it.
        ("max_payload_size", "<i8"),
        # Frames for a destination without a connection are dropped.
        ("is_connected", "?"),
    ],
    align=True,
)


class FrameQueue(NamedTuple):
    # One element: how many bytes of `data` hold committed frames.
    used_sizes: Any
    destinations: Any
    data: Any


def create_frame_queue(destination_count: int, size: int = DEFAULT_QUEUE_SIZE) -> FrameQueue:
    """Return a reference to an empty queue, whose destinations are all connected."""
    destinations = np.zeros(destination_count, (np.record, _DESTINATION_DTYPE))
    destinations["max_payload_size"], destinations["is_connected"] = size, True
    data = create_sparse_array(get_queued_size(size), np.uint8)
    return create_reference(FrameQueue(np.zeros(1, np.int64), destinations, data))


@compile_view_subroutine
def get_queued_size(payload_size: int) -> int:
    """Return the bytes that a frame occupies in a queue."""
    return QUEUED_HEADER_SIZE + (payload_size + QUEUED_HEADER_SIZE - 1 & -QUEUED_HEADER_SIZE)


@compile_view_subroutine
def has_room(queue: FrameQueue, payload_size: int) -> bool:
    return bool(queue.used_sizes[0] + QUEUED_HEADER_SIZE + payload_size <= len(queue.data))


@compile_view_subroutine
def reserve_frame(queue: FrameQueue, max_size: int) -> Any:
    """Return the next frame's payload, to fill in place. It is shorter if the queue is too full.

    It is aligned to 8 bytes and not zeroed, and is sent only if `commit_frame` follows.
    """
    start = queue.used_sizes[0] + QUEUED_HEADER_SIZE
    return queue.data[start : start + max_size]


@compile_view_subroutine
def commit_frame(queue: FrameQueue, destination: int, kind: int, size: int) -> None:
    """Send the first `size` bytes of the reserved payload."""
    if size < 0 or not has_room(queue, size) or not 0 <= destination < len(queue.destinations):
        raise IndexError("a frame exceeds its reservation, or its destination does not exist")
    header = view_record(queue.data, queue.used_sizes[0], QUEUED_HEADER_DTYPE)
    header["size"], header["destination"], header["kind"] = size, destination, kind
    queue.used_sizes[0] += get_queued_size(size)
    queue.destinations[destination]["backlog_size"] += size


@compile_view_subroutine
def append_frame(queue: FrameQueue, destination: int, kind: int, payload: Any) -> bool:
    """Send a copy of the contiguous array `payload`. Return False if the queue is too full."""
    if not has_room(queue, payload.nbytes):
        return False
    size = copy_bytes(reserve_frame(queue, payload.nbytes), 0, payload)
    commit_frame(queue, destination, kind, size)
    return True


def take_frames(queue: FrameQueue) -> list[tuple[int, int, bytes]]:
    """Empty the queue, and return each frame's destination, kind and payload. Not for kernels."""
    used_size = queue.used_sizes.item()
    if used_size == 0:
        return []
    frames = parse_queued_frames(queue.data.data[:used_size])
    backlog_sizes = queue.destinations["backlog_size"]
    for destination, _, payload in frames:
        backlog_sizes[destination] -= len(payload)
    queue.used_sizes[0] = 0
    return frames


def parse_queued_frames(data: bytes | memoryview) -> list[tuple[int, int, bytes]]:
    """Return the destination, kind and payload of each frame in `data`. Not for kernels."""
    frames, offset = [], 0
    while offset < len(data):
        size, destination, kind = _QUEUED_HEADER.unpack_from(data, offset)
        start = offset + QUEUED_HEADER_SIZE
        frames.append((destination, kind, bytes(data[start : start + size])))
        offset += get_queued_size(size)
    return frames
