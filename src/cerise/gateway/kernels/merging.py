"""Merges a site's repeat with a copy that expired here, but which the leader has yet to answer.

Otherwise a leader that is one deadline behind would get every request again. Only a repeat with
the same connection, tag and content is merged: for the site, the first copy's decision is then a
late answer to the same request. See journal/gateway-repeats.md.
"""

from typing import Any

from numba import int64

from cerise.gateway.kernels.admission import IS_CHARGED
from cerise.gateway.kernels.checked import compile_checked_subroutine
from cerise.gateway.kernels.layout import (
    EXPIRED_INDEX_BITS,
    ID_WORD_COUNT,
    KIND_OFFSET,
    NO_LEADER,
    REQUEST_WORD_COUNT,
    RESPONSE_WORD_COUNT,
    SLOT_MASK,
    TAG_WORD,
    Record,
    RepeatOrigin,
    State,
    Words,
)
from cerise.gateway.kernels.outputs import get_byte

# A request that the leader has not answered for this long is sent again, in case it was lost.
MAX_MERGE_SECONDS = 1.0


@compile_checked_subroutine
def has_same_id(first: Words, second: Words) -> bool:
    difference = 0
    for index in range(ID_WORD_COUNT):
        difference |= first[index] ^ second[index]
    return difference == 0


@compile_checked_subroutine
def _compute_expired_index(request: Record) -> Any:
    """Return an index of `expired_slots`. A sender's consecutive tags never collide."""
    start = (int64(request.sender_index) * 0x9E3779B1 & 0xFFFFFFFF) >> 32 - EXPIRED_INDEX_BITS
    return start + int64(request.client_tag) & (1 << EXPIRED_INDEX_BITS) - 1


@compile_checked_subroutine
def record_expiry(state: State, slot: int) -> None:
    """Remember a reservation or cancellation that expires while the leader has it."""
    request = state.requests[slot]
    if (
        state.sequences[slot] < state.send_cursor
        and state.leader_destination != NO_LEADER
        # Only a request that was sent once under its own tag is certain to get another answer.
        and not (request.is_merged or request.repeat_count)
        and IS_CHARGED[get_byte(state.forwarded_records[slot], int64(KIND_OFFSET))]
    ):
        request.expired_sequence, request.successor_sequence = state.sequences[slot], 0
        request.sender_generation = state.senders[request.sender_index].generation
        request.leader_number = state.leader_number
        state.expired_slots[_compute_expired_index(request)] = slot
        state.merge_end_time = max(state.merge_end_time, request.arrival_time + MAX_MERGE_SECONDS)


@compile_checked_subroutine
def _is_repeat(state: State, slot: int, expired_slot: int) -> bool:
    request, expired = state.requests[slot], state.requests[expired_slot]
    is_equal = (
        expired.expired_sequence != 0
        and expired.sender_index == request.sender_index
        and expired.sender_generation == state.senders[request.sender_index].generation
        and expired.client_tag == request.client_tag
    )
    record, expired_record = state.forwarded_records[slot], state.forwarded_records[expired_slot]
    for index in range(REQUEST_WORD_COUNT):
        is_equal = is_equal and (index == TAG_WORD or record[index] == expired_record[index])
    return bool(is_equal)


@compile_checked_subroutine
def _find_merged_slot(state: State, expired: Record) -> Any:
    """Return the slot of the open request that awaits the answer to `expired`, or -1."""
    sequence = expired.successor_sequence
    slot = sequence & SLOT_MASK
    is_open = sequence != 0 and state.sequences[slot] == sequence
    return slot if is_open and state.requests[slot].is_merged else -1


@compile_checked_subroutine
def merge_repeat(state: State, slot: int, now: float) -> None:
    """Let the request just admitted wait for the answer to an expired one, if it repeats that."""
    request = state.requests[slot]
    expired_slot = int64(state.expired_slots[_compute_expired_index(request)])
    if not _is_repeat(state, slot, expired_slot):
        return
    expired = state.requests[expired_slot]
    if (
        expired.leader_number != state.leader_number
        or now >= expired.arrival_time + MAX_MERGE_SECONDS
        or _find_merged_slot(state, expired) >= 0
    ):
        state.repeat_counts[RepeatOrigin.SITE.value] += 1
        return
    state.repeat_counts[RepeatOrigin.MERGED.value] += 1
    expired.successor_sequence = state.sequences[slot]
    request.is_merged, request.send_count = True, 1
    request.leader_number = state.leader_number
    request.has_cancelling_response = expired.has_cancelling_response
    for index in range(RESPONSE_WORD_COUNT * expired.has_cancelling_response):
        state.cancelling_responses[slot, index] = state.cancelling_responses[expired_slot, index]


@compile_checked_subroutine
def find_successor(state: State, expired_slot: int, is_last_response: bool) -> Any:
    """Return the slot of the request that takes an answer to an expired one, or -1."""
    expired = state.requests[expired_slot]
    if is_last_response:
        expired.expired_sequence = 0
    return _find_merged_slot(state, expired)
