"""The engine's loop. A pass polls, calls the frame stages, calls the step stage, and sends."""

import math
from time import CLOCK_BOOTTIME

from cerise.jit import compile_cold_subroutine, compile_subroutine
from cerise.native.buffers import view_bytes
from cerise.native.clocks import read_clock_ns, read_monotonic_ns
from cerise.native.stages import NEEDS_PYTHON, call_stage, is_stage_bound
from cerise.transport import system
from cerise.transport.engine.byte_buffers import get_size
from cerise.transport.engine.endpoints import READABLE, control_poller, find_task, wait_for_events
from cerise.transport.engine.keepalives import check_liveness
from cerise.transport.engine.layout import (
    CLOSE,
    DISPATCH,
    DURATION_BUCKET_COUNT,
    INPUT_EVENT,
    INPUT_POLLER,
    MAIN_POLLER,
    NO_ENDPOINT,
    OUTPUT_EVENT,
    OUTPUT_POLLER,
    PYTHON_EVENT,
    PYTHON_TASKS,
    RETRY,
    STEP_STAGE,
    TIMER_EVENT,
    EngineState,
)
from cerise.transport.engine.receiving import (
    dispatch_input,
    dispatch_prefetched_input,
    read_endpoint,
)
from cerise.transport.engine.sender_thread import is_thread_needed
from cerise.transport.engine.sending import flush_output, unblock_endpoint

_SECOND_NS, _MILLISECOND_NS = 1_000_000_000, 1_000_000
# A scrape at this interval misses no long iteration.
_WINDOW_NS = 30 * _SECOND_NS
# It keeps the rounding of float seconds from waking the step just before its deadline.
_TIMER_MARGIN_NS = 1000
# After a longer step the input group is read again, or a stall would pass for the peers' silence.
_MAX_PREFETCHED_AGE_NS = 4 * _MILLISECOND_NS


@compile_cold_subroutine
def read_input_group(state: EngineState) -> None:
    state.control.now_ns, read_time_ns = read_monotonic_ns(), state.sender.read_time_ns
    if read_time_ns != 0:
        dispatch_prefetched_input(state)
        if state.control.now_ns - read_time_ns < _MAX_PREFETCHED_AGE_NS:
            return
    for position in range(wait_for_events(state, INPUT_POLLER, 0)):
        read_endpoint(state, state.events[INPUT_POLLER, position].data)


@compile_cold_subroutine
def pause_input_group(state: EngineState, is_paused: bool) -> None:
    if is_paused != state.control.is_input_paused:
        state.control.is_input_paused = is_paused
        descriptor, mask = state.poller_descriptors[INPUT_POLLER], 0 if is_paused else READABLE
        if not control_poller(
            state, MAIN_POLLER, system.POLLER_MODIFY, descriptor, mask, INPUT_EVENT
        ):
            raise OSError("cannot pause or resume the input group")


@compile_subroutine
def _record_iteration(state: EngineState, end_ns: int) -> None:
    statistics = state.statistics
    duration_ns = end_ns - statistics.wake_time_ns
    statistics.busy_ns += duration_ns
    bucket = 0
    while duration_ns > 1000 << bucket and bucket < DURATION_BUCKET_COUNT - 1:
        bucket += 1
    state.duration_counts[bucket] += 1
    if end_ns >= statistics.window_end_ns:
        statistics.window_end_ns = end_ns + _WINDOW_NS
        statistics.previous_longest_ns, statistics.longest_ns = statistics.longest_ns, 0
    statistics.longest_ns = max(statistics.longest_ns, duration_ns)


@compile_subroutine
def _poll_endpoints(state: EngineState, end_ns: int) -> None:
    """Wait for events until `end_ns` at most, and handle them. The input group comes last."""
    control, start_ns = state.control, read_monotonic_ns()
    # The time before the first poll is the start of the process.
    if state.statistics.wake_time_ns != 0:
        _record_iteration(state, start_ns)
    timeout_ms = max(end_ns - start_ns + _MILLISECOND_NS - 1, 0) // _MILLISECOND_NS
    # No event announces the input that the sender thread has read.
    has_input = state.sender.read_time_ns != 0 and not control.is_input_paused
    event_count = wait_for_events(state, MAIN_POLLER, 0 if has_input else timeout_ms)
    control.now_ns = state.statistics.wake_time_ns = read_monotonic_ns()
    # After the timer has expired, the loop no longer waits for an event, but for a processor.
    idle_end_ns = min(control.now_ns, control.timer_ns) if control.timer_ns else control.now_ns
    state.statistics.idle_ns += max(idle_end_ns - start_ns, 0)
    for position in range(event_count):
        data = state.events[MAIN_POLLER, position].data
        if data == INPUT_EVENT:
            has_input = True
        elif data == OUTPUT_EVENT:
            for each in range(wait_for_events(state, OUTPUT_POLLER, 0)):
                unblock_endpoint(state, state.events[OUTPUT_POLLER, each].data)
        elif data == TIMER_EVENT:
            control.timer_ns = 0
        elif data == PYTHON_EVENT:
            control.is_python_ready = True
        else:
            read_endpoint(state, data)
    if has_input:
        read_input_group(state)


@compile_subroutine
def _set_timer(state: EngineState, deadline_seconds: float) -> None:
    """Wake the engine at the step's deadline, or for the next liveness checks."""
    control, deadline_ns = state.control, state.control.check_time_ns
    if deadline_seconds * _SECOND_NS < deadline_ns:
        deadline_ns = int(max(deadline_seconds, 0.0) * _SECOND_NS) + _TIMER_MARGIN_NS
    if deadline_ns != control.timer_ns:
        control.timer_ns, setting = deadline_ns, state.timer_setting
        setting[2], setting[3] = divmod(deadline_ns, _SECOND_NS)
        system.set_timer(control.timer_descriptor, system.TIMER_ABSTIME, setting.ctypes.data, 0)


@compile_subroutine
def _run_step(state: EngineState) -> None:
    control, step = state.control, state.steps[0]
    control.now_ns, boot_ns = read_monotonic_ns(), read_clock_ns(CLOCK_BOOTTIME)
    step.now = control.now_ns / _SECOND_NS
    step.wall_time_ms = (boot_ns + control.wall_offset_ns) // _MILLISECOND_NS
    step.suspended_seconds = (boot_ns - control.now_ns) / _SECOND_NS
    status = call_stage(state.stages, STEP_STAGE, view_bytes(state.steps))
    control.is_step_unfinished = status == NEEDS_PYTHON


@compile_subroutine
def _retry_frames(state: EngineState) -> bool:
    """Offer the frames for which a stage was BUSY again. Return whether one was taken."""
    has_progressed = False
    for index in range(state.control.endpoint_count):
        if state.tasks[index] & (RETRY | CLOSE) == RETRY:
            size = get_size(state.received_buffers[index])
            dispatch_input(state, index)
            has_progressed |= get_size(state.received_buffers[index]) != size
    return has_progressed


@compile_subroutine
def _is_flush_imminent(state: EngineState) -> bool:
    """Return whether the step is about to give the queued frames to the sender thread."""
    return is_thread_needed(state) and (
        state.control.is_step_unfinished
        or state.steps[0].deadline * _SECOND_NS < read_monotonic_ns()
    )


@compile_cold_subroutine
def _finish_pass(state: EngineState) -> None:
    """Run the step, if one is bound, and send."""
    has_step = is_stage_bound(state.stages, STEP_STAGE)
    if has_step:
        _run_step(state)
    state.control.is_output_deferred = has_step and _is_flush_imminent(state)
    check_liveness(state)
    if not state.control.is_output_deferred:
        flush_output(state)
    if has_step:
        # Also after an unfinished step, since every later one may need Python too.
        pause_input_group(state, state.steps[0].is_input_paused)
    if not state.control.is_step_unfinished:
        deadline_seconds = state.steps[0].deadline if has_step else math.inf
        _set_timer(state, 0.0 if _retry_frames(state) else deadline_seconds)


@compile_subroutine
def _has_python_work(state: EngineState) -> bool:
    return (
        state.control.is_step_unfinished
        or get_size(state.diverted_frames) > 0
        or find_task(state, PYTHON_TASKS | DISPATCH, False) != NO_ENDPOINT
    )


@compile_cold_subroutine
def run_until_python(state: EngineState, end_ns: int) -> bool:
    """Run passes until `end_ns`, or until Python is needed. Return whether the engine needs it.

    It begins with a step, since Python may have given it work. So that steps which need Python do
    not starve the sockets, each of them is followed by a poll.
    """
    control = state.control
    control.is_step_unfinished = control.is_python_ready = False
    if control.is_poll_due:
        poll_end_ns = 0
    else:
        _finish_pass(state)
        poll_end_ns = end_ns
        if _has_python_work(state):
            control.is_poll_due = True
            return True
    control.is_poll_due = False
    while True:
        _poll_endpoints(state, poll_end_ns)
        # The step would otherwise run before the frames that await Python, and then again.
        if _has_python_work(state):
            return True
        _finish_pass(state)
        if _has_python_work(state):
            return True
        if control.is_python_ready or control.now_ns >= end_ns:
            return False
        poll_end_ns = end_ns
