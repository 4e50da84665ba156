"""Kernels that call Linux and OpenSSL for a batch of streams. They never interpret the bytes.

A large batch is divided among threads by descriptor. The calling thread returns only when all
have finished, so no stream is used by two threads at once, and none needs a lock.
"""

import select
import socket
from typing import Any

import numpy as np
from numba import from_dtype, int64, types
from numba.extending import intrinsic

from cerise.jit import compile_cold_subroutine, compile_kernel, compile_loop_kernel
from cerise.native.libc import ADDRESS, INT, declare_function
from cerise.transport import system
from cerise.transport.batch.openssl import (
    BIO_CTRL_INFO,
    ERROR_WANT_READ,
    MAX_RECORD_SIZE,
)
from cerise.transport.batch.segments import NO_OWNER, SEGMENT_DTYPE, Outcome

MAX_READ_COUNT = 256
MAX_THREAD_COUNT = 8
# A stream with a higher descriptor is left to Python.
DESCRIPTOR_COUNT = 1 << 18
_RECEIVE_SIZE = 65_536
# One read also completes a record that began earlier. The odd number of cache lines keeps the
# segments out of each other's cache sets.
READ_STRIDE = _RECEIVE_SIZE + 2 * MAX_RECORD_SIZE + 64
# For fewer segments, waking another thread costs more than it saves.
_MIN_SHARD_SIZE = 80
_READ, _WRITE, _STOP = range(3)
_EPOLLIN, _MSG_NOSIGNAL = select.EPOLLIN, int(socket.MSG_NOSIGNAL)

_STREAM_DTYPE = np.dtype(
    [
        # `SSL *`, or 0 while kernels must not use the stream, and its two `BIO *`.
        ("session", "<i8"),
        ("incoming", "<i8"),
        ("outgoing", "<i8"),
        ("owner", "<i4"),
        ("has_unsent_output", "<i4"),
    ]
)
_THREAD_DTYPE = np.dtype(
    [
        # Two of sem_t.
        ("start_semaphore", "<i8", (8,)),
        ("end_semaphore", "<i8", (8,)),
        ("pending_address", "<i8", (8,)),
        ("ciphertext", "u1", (_RECEIVE_SIZE,)),
    ]
)
TABLE_DTYPE = np.dtype(
    [
        ("poller", "<i8"),
        ("thread_count", "<i8"),
        # The batch in progress.
        ("operation", "<i8"),
        ("segment_count", "<i8"),
        ("segments_address", "<i8"),
        ("data_address", "<i8"),
        ("shard_count", "<i8"),
        ("padding", "<i8"),
        ("events", system.EVENT_DTYPE, (MAX_READ_COUNT,)),
        ("threads", _THREAD_DTYPE, (MAX_THREAD_COUNT,)),
        ("streams", _STREAM_DTYPE, (DESCRIPTOR_COUNT,)),
    ]
)

_SEGMENT_TYPE, _SEGMENT_SIZE = from_dtype(SEGMENT_DTYPE), SEGMENT_DTYPE.itemsize

_initialize_semaphore = declare_function("sem_init", INT(ADDRESS, INT, INT))
_post_semaphore = declare_function("sem_post", INT(ADDRESS))
_wait_for_semaphore = declare_function("sem_wait", INT(ADDRESS))
_try_semaphore = declare_function("sem_trywait", INT(ADDRESS))


def _type_get_segment_at(_typing_context: Any, _address: Any) -> Any:
    def generate(context: Any, builder: Any, _signature: Any, arguments: Any) -> Any:
        return builder.inttoptr(arguments[0], context.get_value_type(_SEGMENT_TYPE))

    return _SEGMENT_TYPE(types.int64), generate


_get_segment_at: Any = intrinsic(_type_get_segment_at)


@compile_cold_subroutine
def _read_stream(stream: Any, segment: Any, address: int, thread: Any) -> None:
    """Read the socket once and decrypt to `address`. Python handles any other socket event."""
    if segment.event_mask != _EPOLLIN:
        return
    size = system.receive_bytes(segment.descriptor, thread.ciphertext.ctypes.data, _RECEIVE_SIZE, 0)
    if size <= 0:
        return
    segment.owner, segment.outcome = stream.owner, Outcome.ENDED
    if system.write_bio(stream.incoming, thread.ciphertext.ctypes.data, size) != size:
        return
    while segment.size + MAX_RECORD_SIZE <= READ_STRIDE:
        size = system.read_session(stream.session, address + segment.size, MAX_RECORD_SIZE)
        if size > 0:
            segment.size += size
            if system.get_bio_size(stream.incoming):
                continue
        elif system.get_session_error(stream.session, size) != ERROR_WANT_READ:
            system.clear_errors()
            return
        segment.outcome = Outcome.RECEIVED
        return


@compile_cold_subroutine
def _write_stream(stream: Any, segment: Any, address: int, thread: Any) -> None:
    """Encrypt from `address` and send. What the socket does not take stays in `outgoing`."""
    if stream.has_unsent_output:
        return
    if system.write_session(stream.session, address, segment.size) <= 0:
        system.clear_errors()
        segment.outcome = Outcome.ENDED
        return
    size = system.control_bio(stream.outgoing, BIO_CTRL_INFO, 0, thread.pending_address.ctypes.data)
    sent_size = system.send_bytes(
        segment.descriptor, thread.pending_address[0], size, _MSG_NOSIGNAL
    )
    for offset in range(0, sent_size, _RECEIVE_SIZE):
        discarded_size = min(sent_size - offset, _RECEIVE_SIZE)
        system.read_bio(stream.outgoing, thread.ciphertext.ctypes.data, discarded_size)
    stream.has_unsent_output = sent_size != size
    segment.outcome = Outcome.COMPLETE if sent_size == size else Outcome.PARTIALLY_SENT


@compile_cold_subroutine
def _process_shard(table: Any, shard_index: int, shard_count: int) -> None:
    thread = table.threads[shard_index]
    for index in range(table.segment_count):
        segment = _get_segment_at(table.segments_address + index * _SEGMENT_SIZE)
        descriptor = segment.descriptor
        if not 0 <= descriptor < DESCRIPTOR_COUNT or descriptor % shard_count != shard_index:
            continue
        stream, address = table.streams[descriptor], table.data_address + segment.offset
        if stream.session and table.operation == _READ:
            _read_stream(stream, segment, address, thread)
        elif stream.session:
            _write_stream(stream, segment, address, thread)


@compile_cold_subroutine
def _process_batch(table: Any, operation: int, segments: Any, data_address: int) -> None:
    table.operation, table.data_address = operation, data_address
    table.segments_address, table.segment_count = segments.ctypes.data, len(segments)
    shard_count = max(min(table.thread_count, len(segments) // _MIN_SHARD_SIZE), 1)
    table.shard_count = shard_count
    for index in range(1, shard_count):
        _post_semaphore(table.threads[index].start_semaphore.ctypes.data)
    # SSL_get_error reads this thread's error queue, which the `ssl` module also uses.
    system.clear_errors()
    _process_shard(table, int64(0), shard_count)
    for index in range(1, shard_count):
        thread = table.threads[index]
        # A thread that has not got a core yet loses its shard, so that it delays nothing.
        if _try_semaphore(thread.start_semaphore.ctypes.data) == 0:
            _process_shard(table, index, shard_count)
        else:
            while _wait_for_semaphore(thread.end_semaphore.ctypes.data):
                pass


@compile_loop_kernel
def read_streams(tables: Any, segments: Any, data: Any) -> int:
    """Read each ready stream into a segment, and return their number.

    `segments` has MAX_READ_COUNT elements, and `data` has READ_STRIDE bytes for each.
    """
    table = tables[0]
    count = max(
        system.wait_for_events(table.poller, table.events.ctypes.data, MAX_READ_COUNT, 0), 0
    )
    for index in range(count):
        segment, event = segments[index], table.events[index]
        # The `select` module stores the descriptor in the low half.
        segment.descriptor, segment.event_mask = np.int32(event.data), event.mask
        segment.offset, segment.size = index * READ_STRIDE, 0
        segment.owner, segment.outcome = NO_OWNER, Outcome.UNTOUCHED
    _process_batch(table, int64(_READ), segments[:count], data.ctypes.data)
    return int(count)


@compile_loop_kernel
def write_streams(tables: Any, segments: Any, data: Any, count: int) -> int:
    """Write the first `count` segments, and return how many of them are not COMPLETE."""
    _process_batch(tables[0], int64(_WRITE), segments[:count], data.ctypes.data)
    incomplete_count = 0
    for index in range(count):
        incomplete_count += segments[index].outcome != Outcome.COMPLETE.value
    return incomplete_count


@compile_loop_kernel
def initialize_threads(tables: Any) -> None:
    for index in range(MAX_THREAD_COUNT):
        thread = tables[0].threads[index]
        _initialize_semaphore(thread.start_semaphore.ctypes.data, 0, 0)
        _initialize_semaphore(thread.end_semaphore.ctypes.data, 0, 0)


@compile_kernel
def serve_shard(tables: Any, shard_index: int) -> None:
    """Process one shard of every large batch, without the GIL, until `stop_threads`."""
    table = tables[0]
    thread = table.threads[shard_index]
    while True:
        while _wait_for_semaphore(thread.start_semaphore.ctypes.data):
            pass
        if table.operation == _STOP:
            return
        _process_shard(table, shard_index, table.shard_count)
        _post_semaphore(thread.end_semaphore.ctypes.data)


@compile_loop_kernel
def stop_threads(tables: Any) -> None:
    """End every `serve_shard`. No batch may follow before they have returned."""
    table = tables[0]
    table.operation = _STOP
    for index in range(MAX_THREAD_COUNT):
        _post_semaphore(table.threads[index].start_semaphore.ctypes.data)
