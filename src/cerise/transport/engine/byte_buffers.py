"""Byte queues that grow on demand, so that an idle or slow peer costs only what it has sent."""

from typing import Any

from cerise.jit import compile_cold_subroutine, compile_subroutine, compile_view_subroutine
from cerise.native.buffers import copy_bytes, view_address
from cerise.transport import system
from cerise.transport.engine.layout import ByteBuffer

_MIN_CAPACITY = 64 << 10
# A larger buffer is freed when it becomes empty.
_MAX_RETAINED_CAPACITY = 4 << 20


@compile_view_subroutine
def get_size(buffer: ByteBuffer) -> int:
    return buffer.end - buffer.start


@compile_view_subroutine
def view_content(buffer: ByteBuffer) -> Any:
    return view_address(buffer.address + buffer.start, buffer.end - buffer.start)


@compile_cold_subroutine
def _make_room(buffer: ByteBuffer, size: int) -> None:
    """Move the content to the front. Half of the buffer is then free, which bounds the moves."""
    memory = view_address(buffer.address, buffer.capacity)
    buffer.start, buffer.end = 0, copy_bytes(memory, 0, view_content(buffer))
    capacity = max(2 * buffer.end + size, _MIN_CAPACITY)
    if capacity > buffer.capacity:
        address = system.resize_memory(buffer.address, capacity)
        if address == 0:
            raise MemoryError("cannot grow the buffer of a connection")
        buffer.address, buffer.capacity = address, capacity


@compile_subroutine
def reserve_bytes(buffer: ByteBuffer, size: int) -> int:
    """Return the address of `size` free bytes. The caller adds those that it fills to `end`.

    It may move the content, so `start` and `end` must be read afterwards.
    """
    if buffer.end + size > buffer.capacity:
        _make_room(buffer, size)
    return buffer.address + buffer.end


@compile_subroutine
def append_bytes(buffer: ByteBuffer, data: Any) -> None:
    space = view_address(reserve_bytes(buffer, len(data)), len(data))
    buffer.end += copy_bytes(space, 0, data)


@compile_subroutine
def free_buffer(buffer: ByteBuffer) -> None:
    system.free_memory(buffer.address)
    buffer.address = buffer.capacity = buffer.start = buffer.end = 0


@compile_subroutine
def rewind_buffer(buffer: ByteBuffer) -> None:
    """Reuse the front of an empty buffer, which is in the cache."""
    if buffer.start == buffer.end:
        buffer.start = buffer.end = 0
        if buffer.capacity > _MAX_RETAINED_CAPACITY:
            free_buffer(buffer)
