"""From admitted requests to frames for the leader, and when those leave."""

from typing import Any

import numpy as np
from numba import int64

from cerise.gateway.kernels.checked import compile_checked_kernel, compile_checked_subroutine
from cerise.gateway.kernels.layout import NO_LEADER, SLOT_MASK, RepeatOrigin, State
from cerise.gateway.kernels.responses import handle_deadlines
from cerise.native.buffers import copy_bytes
from cerise.native.frames import FrameQueue, commit_frame, reserve_frame
from cerise.protocol.records import REQUEST_DTYPE
from cerise.protocol.replica_wire import MAX_REQUESTS_PER_FRAME, FrameKind

# A batch that holds this many requests for each second of the flush interval does not wait.
_FULL_BATCH_RATE = 100_000
# With fewer requests in an interval, the timer costs more than the frames that it saves.
_MIN_BATCH_SIZE = 3
# While answers are coalesced, reads are too, for this share of their longest wait.
_READ_COALESCING_SHARE = 0.5
_MAX_SEND_COUNT = 0xFFFF
_REQUEST_SIZE = REQUEST_DTYPE.itemsize
_MAX_PAYLOAD_SIZE = MAX_REQUESTS_PER_FRAME * _REQUEST_SIZE
_REQUESTS = FrameKind.REQUESTS.value


@compile_checked_subroutine
def _copy_new_requests(state: State, frames: FrameQueue) -> int:
    """Reserve a frame, fill it with open requests from `send_cursor` on, and return its size."""
    payload, size = reserve_frame(frames, _MAX_PAYLOAD_SIZE), 0
    while state.send_cursor < state.next_sequence and size + _REQUEST_SIZE <= len(payload):
        slot = state.send_cursor & SLOT_MASK
        request = state.requests[slot]
        if state.sequences[slot] == state.send_cursor and not (
            request.is_merged and request.leader_number == state.leader_number
        ):
            state.repeat_counts[RepeatOrigin.LEADER_CHANGE.value] += request.send_count > 0
            request.send_count = min(request.send_count + 1, _MAX_SEND_COUNT)
            request.is_merged = False
            size = copy_bytes(payload, size, state.forwarded_records[slot])
        state.send_cursor += 1
    return size


@compile_checked_kernel
def forward_requests(states: Any, frames: FrameQueue) -> None:
    """Send the open requests that the leader lacks. Without a leader, they wait for one."""
    state = states[0]
    state.send_cursor = max(state.send_cursor, state.timeout_cursor)
    state.queued_count = 0
    while state.leader_destination != NO_LEADER and state.send_cursor < state.next_sequence:
        size = _copy_new_requests(state, frames)
        if size:
            commit_frame(frames, state.leader_destination, _REQUESTS, size)
        elif state.send_cursor < state.next_sequence:
            # The queue is full, so a later step sends the rest.
            state.queued_count = 1
            return


@compile_checked_subroutine
def _forward_repeats(state: State, frames: FrameQueue, now: float) -> None:
    """Send one frame of the requests whose repeat is due."""
    payload, size, listed_count = reserve_frame(frames, _MAX_PAYLOAD_SIZE), 0, 0
    for index in range(state.repeat_count):
        slot = int64(state.repeat_slots[index])
        request, is_open = state.requests[slot], state.sequences[slot] != 0
        if is_open and request.repeat_time <= now and size + _REQUEST_SIZE <= len(payload):
            request.repeat_time, request.is_merged = np.inf, False
            size = copy_bytes(payload, size, state.forwarded_records[slot])
        request.is_listed = is_open and request.repeat_time < np.inf
        state.repeat_slots[listed_count] = slot
        listed_count += request.is_listed
    state.repeat_count = listed_count
    if size and state.leader_destination != NO_LEADER:
        state.repeat_counts[RepeatOrigin.LEADER.value] += size // _REQUEST_SIZE
        commit_frame(frames, state.leader_destination, _REQUESTS, size)


@compile_checked_kernel
def handle_tick(states: Any, frames: FrameQueue, now: float) -> None:
    """Answer requests at their deadline, and send the receipts and repeats that are due."""
    handle_deadlines(states, now)
    _forward_repeats(states[0], frames, now)


@compile_checked_kernel
def advance_time(states: Any, frames: FrameQueue, now: float) -> float:
    """Do what is due after a step's input, and return when the next step is due.

    The leader pays for every frame and the gateway for every wake-up. So at a high rate, the sites
    wait after a small batch, until `input_pause_end_time`. A full batch leaves at once.
    """
    state = states[0]
    if now >= state.input_pause_end_time:
        state.input_pause_end_time = 0.0
    interval_seconds = state.flush_interval_seconds
    if now < state.coalescing_end_time:
        coalescing_seconds = _READ_COALESCING_SHARE * state.max_coalescing_seconds
        interval_seconds = max(interval_seconds, coalescing_seconds)
    is_full = state.queued_count >= interval_seconds * _FULL_BATCH_RATE
    if state.queued_count and (is_full or not state.input_pause_end_time):
        forward_requests(states, frames)
        is_busy = state.window.peak_rate * interval_seconds >= _MIN_BATCH_SIZE
        if state.queued_count or (is_busy and not is_full):
            state.input_pause_end_time = now + interval_seconds
    if now >= state.tick_time:
        handle_tick(states, frames, now)
    return float(min(state.tick_time, state.input_pause_end_time or np.inf))
