"""A thread that sends large output, and decrypts the paused input, while the step continues.

The thread owns the connections from `start_sending` to `finish_sending`, and the step meanwhile
only adds to the frame queue. So no buffer or TLS session needs a lock (journal/batch-roofline.md).
"""

import ctypes
import threading
from collections.abc import Callable

from cerise.jit import compile_cold_subroutine, compile_kernel, compile_subroutine
from cerise.native.clocks import read_monotonic_ns
from cerise.native.libc import ADDRESS, INT, LIBC, declare_function
from cerise.transport.engine.endpoints import wait_for_events
from cerise.transport.engine.layout import INPUT_POLLER, EngineState
from cerise.transport.engine.receiving import prefetch_input
from cerise.transport.engine.sending import (
    route_frames,
    send_if_planned,
    update_backlog,
)

# Less output takes about as long to send as the thread takes to wake.
_MIN_OUTPUT_SIZE = 32 << 10
_REQUEST, _COMPLETION = range(2)

_post_semaphore = declare_function("sem_post", INT(ADDRESS))
_try_semaphore = declare_function("sem_trywait", INT(ADDRESS))
_wait_for_semaphore = declare_function("sem_wait", INT(ADDRESS))


@compile_subroutine
def _take_post(state: EngineState, semaphore_index: int) -> None:
    # A signal interrupts the wait.
    while _wait_for_semaphore(state.semaphores[semaphore_index].ctypes.data) != 0:
        pass


@compile_cold_subroutine
def _send_planned_output(state: EngineState) -> None:
    for index in range(state.control.endpoint_count):
        send_if_planned(state, index)


@compile_subroutine
def _prefetch_input_group(state: EngineState) -> None:
    if state.control.is_input_paused and state.sender.read_time_ns == 0:
        state.sender.read_time_ns = read_monotonic_ns()
        for position in range(wait_for_events(state, INPUT_POLLER, 0)):
            prefetch_input(state, state.events[INPUT_POLLER, position].data)


@compile_subroutine
def is_thread_needed(state: EngineState) -> bool:
    """Return whether the thread is to send the queued frames."""
    is_available = state.sender.is_running and state.sender.is_requested
    return bool(is_available and state.frames.used_sizes[0] >= _MIN_OUTPUT_SIZE)


@compile_cold_subroutine
def start_sending(state: EngineState) -> None:
    """Have the thread send the queued frames."""
    route_frames(state)
    state.sender.is_busy = True
    _post_semaphore(state.semaphores[_REQUEST].ctypes.data)


@compile_cold_subroutine
def finish_sending(state: EngineState) -> None:
    """Take the connections back, if the thread has them."""
    if not state.sender.is_busy:
        return
    state.sender.is_busy = False
    # On a busy machine the thread may still await a core.
    if _try_semaphore(state.semaphores[_REQUEST].ctypes.data) == 0:
        _send_planned_output(state)
    else:
        # Raft would otherwise take this wait for a sign of a slow machine.
        start_ns = read_monotonic_ns()
        _take_post(state, _COMPLETION)
        state.statistics.idle_ns += read_monotonic_ns() - start_ns
    for index in range(state.control.endpoint_count):
        if state.endpoints[index].session != 0:
            update_backlog(state, index)


@compile_kernel
def serve_requests(state: EngineState) -> None:
    while state.sender.is_running:
        _take_post(state, _REQUEST)
        if state.sender.is_running:
            _send_planned_output(state)
            _prefetch_input_group(state)
            state.sender.send_count += 1
            _post_semaphore(state.semaphores[_COMPLETION].ctypes.data)


class SenderThread:
    """`state` and `reference` are the results of `create_state`."""

    def __init__(
        self,
        state: EngineState,
        reference: EngineState,
        handle_failure: Callable[[Exception], object],
    ) -> None:
        """The thread itself calls `handle_failure`."""
        self._state, self._reference, self._handle_failure = state, reference, handle_failure
        self._semaphores = [ctypes.c_void_p(each.ctypes.data) for each in state.semaphores]
        for semaphore in self._semaphores:
            LIBC.sem_init(semaphore, 0, 0)
        state.sender.is_running = True
        self._thread = threading.Thread(target=self._serve, name="sender", daemon=True)
        self._thread.start()

    def stop(self) -> None:
        self._state.sender.is_running = False
        LIBC.sem_post(self._semaphores[_REQUEST])
        self._thread.join()

    def _serve(self) -> None:
        try:
            serve_requests(self._reference)
        except Exception as error:
            self._state.sender.is_running = False
            LIBC.sem_post(self._semaphores[_COMPLETION])
            self._handle_failure(error)
