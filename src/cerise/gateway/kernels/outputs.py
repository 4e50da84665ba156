"""Collects a step's answers, and gives each sender one frame of them."""

import math
from typing import Any

import numpy as np
from numba import int64

from cerise.gateway.kernels.checked import compile_checked_kernel, compile_checked_subroutine
from cerise.gateway.kernels.layout import (
    HEADER_WORD_COUNT,
    REASON_OFFSET,
    RESPONSE_WORD_COUNT,
    RESPONSES_HEADER,
    SITE_KEY_WORD,
    STATUS_OFFSET,
    TAG_WORD,
    State,
    Words,
)
from cerise.transport.batch.segments import Outcome

# A token bucket of writes to sites. Beyond it, answers wait so that a site's share a write.
_WRITES_PER_SECOND = 10_000
_WRITE_BURST_SECONDS = 0.1
# This leaves the rest of MAX_RESPONSE_COUNT for the answers of one step.
_MAX_COALESCED_COUNT = 8192


@compile_checked_subroutine
def get_byte(record: Words, offset: int) -> Any:
    return int64(record[offset // 4]) >> 8 * (offset % 4) & 255


@compile_checked_subroutine
def add_to_field(record: Words, offset: int, value: int) -> None:
    """Store `value` at the byte `offset`, in a field that is 0."""
    record[offset // 4] |= value << 8 * (offset % 4)


@compile_checked_subroutine
def add_response(state: State, sender_index: int, source: Words, write_deadline: float) -> Any:
    """Append a copy of the answer `source` for a sender, and return its index in `responses`."""
    sender = state.senders[sender_index]
    if not sender.response_count:
        state.answered_senders[state.answered_sender_count] = sender_index
        state.answered_sender_count += 1
        # The write replaces the sender's next receipt.
        sender.write_deadline = sender.quiet_start_time + state.receipt_seconds
    sender.write_deadline = min(sender.write_deadline, write_deadline)
    state.newly_answered_sender_count += not sender.has_new_response
    sender.has_new_response = True
    sender.response_count += 1
    state.response_senders[state.response_count] = sender_index
    response = state.responses[state.response_count]
    state.response_count += 1
    for index in range(RESPONSE_WORD_COUNT):
        response[index] = source[index]
    return state.response_count - 1


@compile_checked_subroutine
def add_local_response(
    state: State, sender_index: int, request: Words, status: int, reason: int
) -> Any:
    """Append the gateway's own answer to `request`, without a tag, and return its index."""
    response_index = add_response(state, sender_index, state.response_template, -math.inf)
    response = state.responses[response_index]
    for index in range(TAG_WORD):
        response[index] = request[index]
    response[SITE_KEY_WORD] = state.senders[sender_index].site_key
    add_to_field(response, int64(STATUS_OFFSET), status)
    add_to_field(response, int64(REASON_OFFSET), reason)
    return response_index


@compile_checked_subroutine
def add_segment(state: State, sender_index: int, descriptor: int, word_count: int) -> Any:
    """Allocate `word_count` output words for a sender, and return the index of the first."""
    segment, position = state.segments[state.segment_count], state.output_word_count
    segment.descriptor, segment.owner, segment.outcome = descriptor, sender_index, Outcome.UNTOUCHED
    segment.offset, segment.size = 4 * position, 4 * word_count
    state.segment_count += 1
    state.output_word_count += word_count
    return position


@compile_checked_subroutine
def add_frame(state: State, sender_index: int, header: int, payload_word_count: int) -> Any:
    """Start a frame for a sender, and return the index of its payload in `output_words`."""
    descriptor = int64(state.senders[sender_index].descriptor)
    position = add_segment(state, sender_index, descriptor, HEADER_WORD_COUNT + payload_word_count)
    state.output_words[position], state.output_words[position + 1] = 4 * payload_word_count, header
    return position + HEADER_WORD_COUNT


@compile_checked_subroutine
def _take_segments(state: State) -> int:
    segment_count = int(state.segment_count)
    state.segment_count = state.output_word_count = 0
    return segment_count


@compile_checked_subroutine
def _collect_responses(state: State, min_deadline: float) -> int:
    """Give each sender one frame of its pending answers, and return the number of `segments`.

    A sender that awaits further answers keeps them if its `write_deadline` exceeds `min_deadline`.
    """
    kept_sender_count = kept_response_count = 0
    for index in range(state.answered_sender_count):
        sender_index = int64(state.answered_senders[index])
        sender = state.senders[sender_index]
        sender.has_new_response = False
        if sender.open_count and sender.write_deadline > min_deadline:
            state.answered_senders[kept_sender_count] = sender_index
            kept_sender_count += 1
            continue
        word_count = RESPONSE_WORD_COUNT * int64(sender.response_count)
        sender.output_position = add_frame(state, sender_index, int64(RESPONSES_HEADER), word_count)
        sender.response_count = 0
    for index in range(state.response_count):
        sender, response = state.senders[state.response_senders[index]], state.responses[index]
        if sender.response_count:
            state.response_senders[kept_response_count] = state.response_senders[index]
            for word_index in range(RESPONSE_WORD_COUNT):
                state.responses[kept_response_count, word_index] = response[word_index]
            kept_response_count += 1
            continue
        position = np.uint64(sender.output_position)
        sender.output_position += RESPONSE_WORD_COUNT
        for word_index in range(RESPONSE_WORD_COUNT):
            state.output_words[position + np.uint64(word_index)] = response[word_index]
    state.response_count, state.answered_sender_count = kept_response_count, kept_sender_count
    state.newly_answered_sender_count = 0
    return _take_segments(state)


@compile_checked_kernel
def collect_outputs(states: Any) -> int:
    """Put all pending answers in `segments`, and return their number.

    They are valid until the next output.
    """
    return _collect_responses(states[0], math.inf)


@compile_checked_kernel
def collect_due_outputs(states: Any, now: float) -> int:
    """Like `collect_outputs`, but let answers wait while the writes exceed their rate.

    A write costs the gateway and the site far more than the answers in it. So answers first wait
    until `coalescing_end_time`, and if that is not enough, for their sender's `write_deadline`.
    """
    state = states[0]
    is_full = state.response_count >= _MAX_COALESCED_COUNT
    if now < state.coalescing_end_time and not is_full:
        return _take_segments(state)
    start_time = max(state.coalescing_end_time, now - _WRITE_BURST_SECONDS)
    end_time = start_time + state.newly_answered_sender_count / _WRITES_PER_SECOND
    # A failover has already taken most of the deadline.
    is_failover = now < state.window.failover_end_time
    next_time = now if is_failover else now + state.max_coalescing_seconds
    state.coalescing_end_time = min(end_time, next_time)
    is_deferring = end_time > next_time and not (is_failover or is_full)
    return _collect_responses(state, next_time if is_deferring else math.inf)
