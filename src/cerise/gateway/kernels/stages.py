"""The gateway's stages in the engine, which connect its rules to the sites' sockets."""

import time
from typing import Any, NamedTuple

import numpy as np
from numba import int64

from cerise.gateway.kernels.checked import compile_checked_kernel, compile_checked_subroutine
from cerise.gateway.kernels.forwarding import advance_time
from cerise.gateway.kernels.layout import NO_LEADER
from cerise.gateway.kernels.outputs import collect_due_outputs
from cerise.gateway.kernels.requests import submit_segments
from cerise.gateway.kernels.responses import handle_responses
from cerise.gateway.kernels.window import record_socket_delay
from cerise.native.buffers import copy_bytes, view_record, view_records
from cerise.native.clocks import read_clock_ns
from cerise.native.frames import FrameQueue
from cerise.native.stages import MALFORMED, NEEDS_PYTHON, OK
from cerise.native.step import STEP_DTYPE
from cerise.protocol.wire import RESPONSE_RECORD
from cerise.transport.batch.delay import measure_delay
from cerise.transport.batch.kernels import MAX_READ_COUNT, read_streams, write_streams

_WORD = np.dtype(np.uint32)
_RESPONSE_SIZE = RESPONSE_RECORD.size
# The bytes that end a Leadership in MessagePack, if it has a time.
_ANNOUNCED_TIME_SIZE = 8
_CLOCK_BOOTTIME = time.CLOCK_BOOTTIME
STEP_STATE_DTYPE = np.dtype(
    [
        # What the last step has left for Python: the first so many reads and outputs.
        ("read_count", "<i8"),
        ("output_count", "<i8"),
        ("is_readable", "?"),
        ("is_stopping", "?"),
    ],
    align=True,
)


class GatewayState(NamedTuple):
    """The first four and `lease_expiry_seconds` have one element each."""

    step_states: Any
    dispatcher_states: Any
    stream_tables: Any
    delay_probes: Any
    read_segments: Any
    read_words: Any
    output_segments: Any
    output_words: Any
    lease_expiry_seconds: Any
    frames: FrameQueue


@compile_checked_kernel
def mark_readable(gateway: GatewayState, _data: Any) -> int:
    """The stage of the sites' epoll descriptor."""
    gateway.step_states[0].is_readable = True
    return OK


@compile_checked_kernel
def receive_responses(
    gateway: GatewayState, payload: Any, source: int, _kind: int, now_ns: int
) -> int:
    """The stage of an ANSWERS frame."""
    if len(payload) % _RESPONSE_SIZE:
        return MALFORMED
    words = view_records(payload, 0, len(payload) // 4, _WORD)
    handle_responses(gateway.dispatcher_states, words, source, now_ns / 1e9)
    return OK


@compile_checked_kernel
def receive_announcement(
    gateway: GatewayState, payload: Any, source: int, _kind: int, now_ns: int
) -> int:
    """The stage of a LEADERSHIP frame. It takes the leader's repetitions with a later time."""
    state, now = gateway.dispatcher_states[0], now_ns / 1e9
    is_repetition = (
        source == state.leader_destination
        and now < state.announcement_end_time
        and len(payload) == state.announcement_size
    )
    for index in range(len(payload) - _ANNOUNCED_TIME_SIZE if is_repetition else 0):
        is_repetition &= payload[index] == state.announcement[index]
    if not is_repetition:
        return NEEDS_PYTHON
    state.leader_time = now
    return OK


@compile_checked_kernel
def receive_revocations(
    gateway: GatewayState, payload: Any, source: int, _kind: int, now_ns: int
) -> int:
    """The stage of a REVOCATIONS frame. It collects the leader's small ones for Python."""
    state = gateway.dispatcher_states[0]
    if (
        source != state.leader_destination
        or not 0 < len(payload) <= len(state.revocation_bytes) - state.revocation_size
        or len(payload) % _RESPONSE_SIZE
    ):
        return NEEDS_PYTHON
    state.revocation_size = copy_bytes(state.revocation_bytes[:], state.revocation_size, payload)
    state.revocation_time = min(state.revocation_time, max(now_ns / 1e9, state.min_revocation_time))
    return OK


@compile_checked_subroutine
def _has_lost_lease(gateway: GatewayState) -> bool:
    return bool(
        gateway.dispatcher_states[0].leader_destination != NO_LEADER
        and read_clock_ns(_CLOCK_BOOTTIME) / 1e9 >= gateway.lease_expiry_seconds[0]
    )


@compile_checked_subroutine
def _read_sites(gateway: GatewayState, now: float) -> bool:
    """Submit what one poll returns, and return whether that was all that is ready."""
    states, segments = gateway.dispatcher_states, gateway.read_segments
    count = read_streams(gateway.stream_tables, segments, gateway.read_words)
    delay_seconds = measure_delay(gateway.delay_probes, segments, count, now)
    gateway.step_states[0].read_count = submit_segments(
        states, segments, gateway.read_words, count - gateway.delay_probes[0].has_returned, now
    )
    record_socket_delay(states[0].window, delay_seconds, now)
    return count < MAX_READ_COUNT


@compile_checked_kernel
def run_step(gateway: GatewayState, data: Any) -> int:
    """Read the sites, forward their requests, and write the answers that are due."""
    step, step_state = view_record(data, 0, STEP_DTYPE), gateway.step_states[0]
    states, now, is_drained = gateway.dispatcher_states, step.now, True
    state = states[0]
    if _has_lost_lease(gateway):
        return NEEDS_PYTHON
    # At the end of a pause some site is usually ready, so this saves the engine a poll.
    is_due = now >= state.input_pause_end_time > 0 or step_state.is_readable
    step_state.is_readable = False
    if is_due and not step_state.is_stopping:
        is_drained = _read_sites(gateway, now)
        # The process may have been paused, and then read a request that follows a revocation.
        if _has_lost_lease(gateway):
            return NEEDS_PYTHON
    step.deadline = min(advance_time(states, gateway.frames, now), state.revocation_time)
    step.is_input_paused = is_drained and state.input_pause_end_time > 0
    count = collect_due_outputs(states, now)
    if state.response_count:
        step.deadline = min(step.deadline, state.coalescing_end_time)
    if count and write_streams(
        gateway.stream_tables, gateway.output_segments, gateway.output_words, int64(count)
    ):
        step_state.output_count = count
    has_work = step_state.read_count or step_state.output_count
    return NEEDS_PYTHON if has_work or now >= state.revocation_time else OK
