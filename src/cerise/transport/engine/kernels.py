"""The kernels that Python calls, and the two that it binds as stages."""

from typing import Any

import numba

from cerise.jit import compile_kernel, compile_loop_kernel
from cerise.native.frames import append_frame
from cerise.native.libc import get_errno
from cerise.native.stages import NEEDS_PYTHON, OK
from cerise.native.step import AWAIT_FLUSH, FLUSH_ASYNCHRONOUSLY
from cerise.transport import system
from cerise.transport.engine.byte_buffers import append_bytes, free_buffer
from cerise.transport.engine.endpoints import (
    control_poller,
    find_task,
    release_endpoint,
    set_polled,
)
from cerise.transport.engine.layout import (
    CLOSE,
    DELIVER,
    DISPATCH,
    MAIN_POLLER,
    NO_ENDPOINT,
    NOTIFY,
    PREFETCHED,
    PYTHON_TASKS,
    EngineState,
)
from cerise.transport.engine.passes import pause_input_group, read_input_group, run_until_python
from cerise.transport.engine.receiving import dispatch_input, take_frame
from cerise.transport.engine.sender_thread import (
    finish_sending,
    is_thread_needed,
    serve_requests,
    start_sending,
)
from cerise.transport.engine.sending import admit_output, flush_output, route_frames


@compile_kernel
def run_passes(state: EngineState, end_ns: int) -> bool:
    """Call `run_until_python` without the GIL."""
    needs_python = run_until_python(state, end_ns)
    if state.control.is_output_deferred and not state.control.is_step_unfinished:
        flush_output(state)
    return needs_python


@compile_loop_kernel
def flush_frames(state: EngineState, _data: Any, mode: int) -> int:
    finish_sending(state)
    state.sender.is_requested |= mode == FLUSH_ASYNCHRONOUSLY
    if mode == FLUSH_ASYNCHRONOUSLY and is_thread_needed(state):
        start_sending(state)
    elif mode != AWAIT_FLUSH:
        flush_output(state)
    return OK


@compile_loop_kernel
def read_input(state: EngineState, _data: Any) -> int:
    """After NEEDS_PYTHON, `Engine.read_input` hands the remaining frames to their routers."""
    read_input_group(state)
    has_task = find_task(state, PYTHON_TASKS | DISPATCH, True) != NO_ENDPOINT
    return NEEDS_PYTHON if has_task else OK


@compile_loop_kernel
def set_input_paused(state: EngineState, is_paused: bool) -> None:
    pause_input_group(state, is_paused)


@compile_loop_kernel
def take_task(state: EngineState, is_input_only: bool) -> int:
    """Return the next endpoint that needs Python, with its task in `control`, or NO_ENDPOINT.

    It first passes on the frames that followed the last one that Python took.
    """
    while True:
        index = find_task(state, PYTHON_TASKS | DISPATCH, is_input_only)
        if index == NO_ENDPOINT:
            return index
        tasks = state.tasks[index]
        # The frames that precede a failure come first.
        if tasks & (DISPATCH | PREFETCHED):
            dispatch_input(state, index)
            continue
        task = DELIVER if tasks & DELIVER else NOTIFY if tasks & NOTIFY else CLOSE
        state.control.task = task
        state.tasks[index] &= ~task
        if task == DELIVER and state.endpoints[index].session != 0:
            take_frame(state, index)
        return index


@compile_loop_kernel
def write_plaintext(state: EngineState, index: int, data: Any) -> bool:
    """Send whole frames after the queued ones. Return False if the connection has failed."""
    route_frames(state)
    if admit_output(state, index):
        append_bytes(state.plaintext_buffers[index], data)
    flush_output(state)
    return not state.tasks[index] & CLOSE


@compile_loop_kernel
def queue_frame(state: EngineState, destination: int, kind: int, payload: Any) -> bool:
    """Queue a frame, after making room for it. Return False if it exceeds the whole queue."""
    if append_frame(state.frames, destination, kind, payload):
        return True
    route_frames(state)
    return append_frame(state.frames, destination, kind, payload)


@compile_loop_kernel
def add_endpoint(state: EngineState, index: int) -> int:
    """Begin to poll an endpoint. Return 0, or the `errno` of the failure."""
    endpoint = state.endpoints[index]
    if not set_polled(state, index, endpoint.poller, True):
        return get_errno()
    if endpoint.session != 0:
        # The `ssl` module would have OpenSSL allocate and free a buffer for each record.
        system.control_session(
            endpoint.session, system.CTRL_CLEAR_MODE, system.MODE_RELEASE_BUFFERS, 0
        )
        # Frames may have arrived with the handshake.
        state.tasks[index] = DISPATCH
    return 0


@compile_loop_kernel
def remove_endpoint(state: EngineState, index: int) -> None:
    release_endpoint(state, index)


@compile_loop_kernel
def add_event_source(state: EngineState, descriptor: int, mask: int, data: int) -> int:
    """Add a descriptor that is no endpoint to the main poller. Return 0 or an `errno`."""
    is_added = control_poller(state, MAIN_POLLER, system.POLLER_ADD, descriptor, mask, data)
    return 0 if is_added else get_errno()


@compile_loop_kernel
def free_frame_buffers(state: EngineState) -> None:
    free_buffer(state.diverted_frames)


def load_kernels(state: EngineState) -> None:
    """Compile every kernel for `state`, or load it from the cache."""
    integer, data = numba.int64, numba.types.Array(numba.uint8, 1, "C", readonly=True)
    signatures: dict[Any, tuple[Any, ...]] = {
        run_passes: (integer,),
        set_input_paused: (numba.boolean,),
        take_task: (numba.boolean,),
        write_plaintext: (integer, data),
        queue_frame: (integer, integer, data),
        add_endpoint: (integer,),
        remove_endpoint: (integer,),
        add_event_source: (integer, integer, integer),
        free_frame_buffers: (),
        serve_requests: (),
    }
    for kernel, signature in signatures.items():
        if not kernel.signatures:
            kernel.compile((numba.typeof(state), *signature))
            # An argument of another type, such as an IntEnum, is converted instead of stalling the
            # loop for a compilation.
            kernel.disable_compile()
