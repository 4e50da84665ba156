"""Kernels that move the frame queue to the connections, and encrypt and send their output.

A backlog stays plaintext, because a memory BIO moves its whole content at every write.
"""

import socket
from errno import EAGAIN, EINTR
from typing import Any

from cerise.jit import compile_cold_subroutine, compile_subroutine
from cerise.native.buffers import view_address, view_record
from cerise.native.frames import QUEUED_HEADER_DTYPE, QUEUED_HEADER_SIZE, get_queued_size
from cerise.native.libc import get_errno
from cerise.transport import system
from cerise.transport.engine.byte_buffers import (
    append_bytes,
    get_size,
    reserve_bytes,
    rewind_buffer,
)
from cerise.transport.engine.endpoints import fail_endpoint, set_polled
from cerise.transport.engine.layout import (
    CLOSE,
    FRAME_HEADER_DTYPE,
    NO_DESTINATION,
    NO_ENDPOINT,
    NOTIFY,
    OUTPUT_OVERFLOW,
    OUTPUT_POLLER,
    SEND,
    TLS_FAILURE,
    EngineState,
)
from cerise.transport.frames import FORMAT_VERSION, HEADER_SIZE

# The ciphertext of this much is still in the cache when it is sent.
_ENCRYPTION_SIZE = 128 << 10
# About a millisecond. The rest of a connection's output follows after the next poll.
_MAX_SEND_COUNT = 8
_MSG_NOSIGNAL = int(socket.MSG_NOSIGNAL)


@compile_subroutine
def get_unsent_size(state: EngineState, index: int) -> int:
    return get_size(state.plaintext_buffers[index]) + get_size(state.ciphertext_buffers[index])


@compile_subroutine
def admit_output(state: EngineState, index: int) -> bool:
    """Return whether a frame may be added to a connection's plaintext, and if so plan its send."""
    if get_unsent_size(state, index) > state.endpoints[index].max_buffered_size:
        fail_endpoint(state, index, OUTPUT_OVERFLOW)
    if state.tasks[index] & CLOSE:
        return False
    state.tasks[index] |= SEND
    state.endpoints[index].has_sent = True
    return True


@compile_cold_subroutine
def add_frame(state: EngineState, index: int, kind: int, payload: Any) -> None:
    if admit_output(state, index):
        buffer = state.plaintext_buffers[index]
        space = view_address(reserve_bytes(buffer, HEADER_SIZE), HEADER_SIZE)
        header = view_record(space, 0, FRAME_HEADER_DTYPE)
        header.size, header.kind = len(payload), kind
        header.version, header.reserved = FORMAT_VERSION, 0
        buffer.end += HEADER_SIZE
        append_bytes(buffer, payload)


@compile_cold_subroutine
def route_frames(state: EngineState) -> None:
    """Empty the frame queue into the buffers of the frames' destinations."""
    queue, offset = state.frames, 0
    while offset < queue.used_sizes[0]:
        header = view_record(queue.data, offset, QUEUED_HEADER_DTYPE)
        frame = queue.data[offset : offset + get_queued_size(header.size)]
        index = state.routes[header.destination]
        if state.is_diverted[header.destination]:
            append_bytes(state.diverted_frames, frame)
        elif index != NO_ENDPOINT:
            payload = frame[QUEUED_HEADER_SIZE : QUEUED_HEADER_SIZE + header.size]
            add_frame(state, index, header.kind, payload)
        backlog_size = 0 if index == NO_ENDPOINT else get_unsent_size(state, index)
        queue.destinations[header.destination].backlog_size = backlog_size
        offset += len(frame)
    queue.used_sizes[0] = 0


@compile_subroutine
def _encrypt_output(state: EngineState, index: int) -> None:
    session = state.endpoints[index].session
    plaintext, ciphertext = state.plaintext_buffers[index], state.ciphertext_buffers[index]
    end = min(plaintext.start + _ENCRYPTION_SIZE, plaintext.end)
    while plaintext.start < end:
        address = plaintext.address + plaintext.start
        size = system.write_session(session, address, end - plaintext.start)
        if size <= 0:
            system.clear_errors()
            fail_endpoint(state, index, TLS_FAILURE)
            return
        plaintext.start += size
    rewind_buffer(plaintext)
    outgoing = system.get_outgoing_bio(session)
    size = system.get_bio_size(outgoing)
    rewind_buffer(ciphertext)
    address = reserve_bytes(ciphertext, size)
    ciphertext.end += max(system.read_bio(outgoing, address, size), 0)


@compile_subroutine
def _send_output(state: EngineState, index: int) -> None:
    """Send until the output is empty, the socket is full or the connection has had its share."""
    endpoint, ciphertext = state.endpoints[index], state.ciphertext_buffers[index]
    for _ in range(_MAX_SEND_COUNT):
        if get_size(ciphertext) == 0:
            _encrypt_output(state, index)
        address, size = ciphertext.address + ciphertext.start, get_size(ciphertext)
        sent_size = system.send_bytes(endpoint.descriptor, address, size, _MSG_NOSIGNAL)
        if sent_size < 0:
            error_number = get_errno()
            if error_number not in (EAGAIN, EINTR):
                fail_endpoint(state, index, error_number)
            break
        ciphertext.start += sent_size
        if get_unsent_size(state, index) == 0:
            state.tasks[index] |= NOTIFY * endpoint.is_drain_awaited
            return
        if sent_size < size:
            break
    endpoint.is_blocked = True
    if not set_polled(state, index, OUTPUT_POLLER, True):
        fail_endpoint(state, index, get_errno())


@compile_subroutine
def send_if_planned(state: EngineState, index: int) -> bool:
    """Return whether the connection had the task SEND. This does not use the frame queue."""
    if not state.tasks[index] & SEND:
        return False
    state.tasks[index] &= ~SEND
    if not state.endpoints[index].is_blocked:
        _send_output(state, index)
    return True


@compile_subroutine
def update_backlog(state: EngineState, index: int) -> None:
    destination = state.endpoints[index].destination
    if destination != NO_DESTINATION:
        state.frames.destinations[destination].backlog_size = get_unsent_size(state, index)


@compile_cold_subroutine
def flush_output(state: EngineState) -> None:
    """Send the queued frames, with one system call for each connection that has any."""
    route_frames(state)
    for index in range(state.control.endpoint_count):
        if send_if_planned(state, index):
            update_backlog(state, index)


@compile_subroutine
def unblock_endpoint(state: EngineState, index: int) -> None:
    """Have the next flush continue with a connection whose socket has room again."""
    set_polled(state, index, OUTPUT_POLLER, False)
    state.endpoints[index].is_blocked = False
    state.tasks[index] |= SEND
