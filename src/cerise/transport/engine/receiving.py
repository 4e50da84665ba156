"""Kernels that read connections, split their bytes into frames, and pass those to stages.

A frame that needs Python stops its connection until Python has taken it, which keeps the order.
"""

from errno import EAGAIN, EINTR

from cerise.jit import compile_cold_subroutine, compile_subroutine
from cerise.native.buffers import view_address, view_record
from cerise.native.libc import get_errno
from cerise.native.stages import BUSY, NEEDS_PYTHON, OK, call_stage
from cerise.transport import system
from cerise.transport.batch.openssl import ERROR_WANT_READ, ERROR_ZERO_RETURN, MAX_RECORD_SIZE
from cerise.transport.engine.byte_buffers import reserve_bytes, rewind_buffer, view_content
from cerise.transport.engine.endpoints import fail_endpoint, set_polled
from cerise.transport.engine.layout import (
    CLOSE,
    DELIVER,
    DISPATCH,
    END_OF_STREAM,
    FIRST_DESCRIPTOR_STAGE,
    FRAME_HEADER_DTYPE,
    INVALID_HEADER,
    MALFORMED_FRAME,
    PREFETCHED,
    RECEIVE_SIZE,
    RETRY,
    TLS_FAILURE,
    EngineState,
)
from cerise.transport.frames import FORMAT_VERSION, HEADER_SIZE, KEEPALIVE_KIND


@compile_cold_subroutine
def split_frames(state: EngineState, index: int) -> int:
    """Pass an endpoint's complete frames to their stages. Return the task that the rest needs."""
    endpoint, buffer = state.endpoints[index], state.received_buffers[index]
    while True:
        data = view_content(buffer)
        if len(data) < HEADER_SIZE:
            rewind_buffer(buffer)
            return 0
        header = view_record(data, 0, FRAME_HEADER_DTYPE)
        kind, end = header.kind, HEADER_SIZE + header.size
        if (
            header.version != FORMAT_VERSION
            or header.reserved != 0
            or header.size > endpoint.max_payload_size
        ):
            fail_endpoint(state, index, INVALID_HEADER)
            return CLOSE
        if end > len(data):
            return 0
        source, now_ns = state.sources[index, kind] - 1, state.control.now_ns
        status = OK if kind == KEEPALIVE_KIND else NEEDS_PYTHON
        if source >= 0:
            status = call_stage(state.stages, kind, data[HEADER_SIZE:end], source, kind, now_ns)
        if status == NEEDS_PYTHON:
            return DELIVER
        if status == BUSY:
            return RETRY
        if status < OK:
            endpoint.failed_kind = kind
            fail_endpoint(state, index, MALFORMED_FRAME)
            return CLOSE
        buffer.start += end


@compile_subroutine
def _decrypt_records(state: EngineState, index: int) -> None:
    session, buffer = state.endpoints[index].session, state.received_buffers[index]
    incoming = system.get_incoming_bio(session)
    while system.get_bio_size(incoming) > 0 and not state.tasks[index] & CLOSE:
        # SSL_get_error reads this thread's error queue, which the `ssl` module also uses.
        system.clear_errors()
        address = reserve_bytes(buffer, MAX_RECORD_SIZE)
        size = system.read_session(session, address, MAX_RECORD_SIZE)
        if size > 0:
            buffer.end += size
            continue
        error = system.get_session_error(session, size)
        if error != ERROR_WANT_READ:
            system.clear_errors()
            has_ended = error == ERROR_ZERO_RETURN
            fail_endpoint(state, index, END_OF_STREAM if has_ended else TLS_FAILURE)
        return


@compile_cold_subroutine
def dispatch_input(state: EngineState, index: int) -> None:
    """Process what a connection has received. While a stage is BUSY, its socket is not polled."""
    endpoint, was_busy = state.endpoints[index], state.tasks[index] & RETRY != 0
    _decrypt_records(state, index)
    task = split_frames(state, index)
    state.tasks[index] = state.tasks[index] & ~(DISPATCH | RETRY | PREFETCHED) | task
    # The peer is not silent while this side does not read.
    endpoint.has_received |= was_busy
    if was_busy != (task == RETRY) and not set_polled(state, index, endpoint.poller, was_busy):
        fail_endpoint(state, index, get_errno())


@compile_subroutine
def _may_read(state: EngineState, index: int) -> bool:
    has_task = state.tasks[index] & (DISPATCH | RETRY | DELIVER | CLOSE) != 0
    return not (state.endpoints[index].is_wakeup or has_task)


@compile_subroutine
def _receive_ciphertext(state: EngineState, index: int) -> bool:
    """Read a connection once, which bounds the work. Return whether it had data."""
    endpoint, address = state.endpoints[index], state.received_ciphertext.ctypes.data
    size = system.receive_bytes(endpoint.descriptor, address, RECEIVE_SIZE, 0)
    if size == 0:
        fail_endpoint(state, index, END_OF_STREAM)
    elif size < 0:
        error_number = get_errno()
        if error_number not in (EAGAIN, EINTR):
            fail_endpoint(state, index, error_number)
    elif system.write_bio(system.get_incoming_bio(endpoint.session), address, size) != size:
        fail_endpoint(state, index, TLS_FAILURE)
    else:
        endpoint.has_received = True
        return True
    return False


@compile_cold_subroutine
def read_endpoint(state: EngineState, index: int) -> None:
    """Handle a readable endpoint."""
    if not _may_read(state, index):
        return
    if state.endpoints[index].session == 0:
        stage, descriptor = FIRST_DESCRIPTOR_STAGE + index, state.endpoints[index].descriptor
        if call_stage(state.stages, stage, view_address(0, 0), descriptor) < OK:
            state.tasks[index] |= DELIVER
    elif _receive_ciphertext(state, index):
        dispatch_input(state, index)


@compile_cold_subroutine
def prefetch_input(state: EngineState, index: int) -> None:
    """Read and decrypt a readable connection, but call no stage."""
    is_due = state.endpoints[index].session != 0 and not state.tasks[index] & PREFETCHED
    if is_due and _may_read(state, index) and _receive_ciphertext(state, index):
        _decrypt_records(state, index)
        state.tasks[index] |= PREFETCHED


@compile_cold_subroutine
def dispatch_prefetched_input(state: EngineState) -> None:
    state.sender.read_time_ns = 0
    for index in range(state.control.endpoint_count):
        if state.tasks[index] & PREFETCHED:
            dispatch_input(state, index)


@compile_subroutine
def take_frame(state: EngineState, index: int) -> None:
    """Describe the frame at which `split_frames` returned DELIVER in `control`, and remove it."""
    control, buffer = state.control, state.received_buffers[index]
    header = view_record(view_content(buffer), 0, FRAME_HEADER_DTYPE)
    control.frame_kind, control.payload_size = header.kind, header.size
    control.payload_address = buffer.address + buffer.start + HEADER_SIZE
    buffer.start += HEADER_SIZE + header.size
    state.tasks[index] |= DISPATCH
