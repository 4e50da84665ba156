"""Kernels that register endpoints with the pollers, and keep their tasks."""

import select

from cerise.jit import compile_cold_subroutine, compile_subroutine
from cerise.transport import system
from cerise.transport.engine.byte_buffers import free_buffer
from cerise.transport.engine.layout import (
    CLOSE,
    INPUT_POLLER,
    MAX_EVENT_COUNT,
    NO_ENDPOINT,
    OUTPUT_POLLER,
    POLLER_COUNT,
    EngineState,
)

READABLE, WRITABLE, EDGE_TRIGGERED = select.EPOLLIN, select.EPOLLOUT, select.EPOLLET


@compile_cold_subroutine
def control_poller(
    state: EngineState, poller: int, operation: int, descriptor: int, mask: int, data: int
) -> bool:
    """Call `epoll_ctl`, and return whether it succeeded."""
    events = state.events[POLLER_COUNT]
    events[0].mask, events[0].data = mask, data
    poller_descriptor = state.poller_descriptors[poller]
    return bool(
        system.control_poller(poller_descriptor, operation, descriptor, events.ctypes.data) == 0
    )


@compile_cold_subroutine
def set_polled(state: EngineState, index: int, poller: int, is_polled: bool) -> bool:
    """Add an endpoint to `poller` or remove it, and return whether that succeeded."""
    endpoint = state.endpoints[index]
    mask = WRITABLE if poller == OUTPUT_POLLER else READABLE | EDGE_TRIGGERED * endpoint.is_wakeup
    operation = system.POLLER_ADD if is_polled else system.POLLER_DELETE
    return control_poller(state, poller, operation, endpoint.descriptor, mask, index)


@compile_subroutine
def wait_for_events(state: EngineState, poller: int, timeout_ms: int) -> int:
    """Fill `events[poller]`, and return their number, or -1 if the wait was interrupted.

    An interruption needs no Python. Most come from io_uring, and a signal also wakes asyncio.
    """
    descriptor, address = state.poller_descriptors[poller], state.events[poller].ctypes.data
    return int(system.wait_for_events(descriptor, address, MAX_EVENT_COUNT, timeout_ms))


@compile_subroutine
def fail_endpoint(state: EngineState, index: int, failure: int) -> None:
    if not state.tasks[index] & CLOSE:
        state.tasks[index] |= CLOSE
        state.endpoints[index].failure = failure


@compile_cold_subroutine
def release_endpoint(state: EngineState, index: int) -> None:
    set_polled(state, index, state.endpoints[index].poller, False)
    set_polled(state, index, OUTPUT_POLLER, False)
    free_buffer(state.received_buffers[index])
    free_buffer(state.plaintext_buffers[index])
    free_buffer(state.ciphertext_buffers[index])
    state.tasks[index] = state.endpoints[index].session = 0


@compile_subroutine
def find_task(state: EngineState, mask: int, is_input_only: bool) -> int:
    """Return the first endpoint with one of the tasks in `mask`, or NO_ENDPOINT."""
    for index in range(state.control.endpoint_count):
        if state.tasks[index] & mask and (
            state.endpoints[index].poller == INPUT_POLLER or not is_input_only
        ):
            return index
    return NO_ENDPOINT
