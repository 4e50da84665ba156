"""From the leader's answers and the deadlines to exactly one answer for each request."""

import math
from typing import Any

import numpy as np
from numba import boolean, int64

from cerise.gateway.kernels.admission import IS_CHARGED, charge_site, pause_sender
from cerise.gateway.kernels.checked import compile_checked_kernel, compile_checked_subroutine
from cerise.gateway.kernels.layout import (
    FLAGS_OFFSET,
    KIND_OFFSET,
    NO_LEADER,
    REASON_OFFSET,
    RECEIPT_HEADER,
    RESPONSE_WORD_COUNT,
    ROUTE_OFFSET,
    SLOT_MASK,
    STATUS_OFFSET,
    TAG_MASK,
    TAG_WORD,
    VALIDATION_ERROR_OFFSET,
    State,
    Words,
)
from cerise.gateway.kernels.merging import find_successor, has_same_id, record_expiry
from cerise.gateway.kernels.outputs import (
    add_frame,
    add_local_response,
    add_response,
    add_to_field,
    get_byte,
)
from cerise.gateway.kernels.window import (
    URGENT_PRIORITY,
    record_expired_responses,
    record_responses,
)
from cerise.protocol.codes import NO_DIRECTION, Flag, Kind, Reason, Status
from cerise.protocol.health import LATENCY_BOUNDS_SECONDS
from cerise.protocol.outcomes import DECISIONS, is_final
from cerise.protocol.overload import PAUSE_OFFSET

# The shortest time between two ticks.
TICK_SECONDS = 0.005
# An undecided shift has room for one waiting request, so two copies displace each other. The
# displaced one waits this long before it asks again, and twice as long the next two times.
_REPEAT_SECONDS = 0.01
_MAX_REPEAT_DOUBLING_COUNT = 2
_MAX_REPEAT_COUNT = 0xFFFF
_REPEAT_FLAG = Flag.REPEAT.value
_LATENCY_BOUNDS_SECONDS = np.array(LATENCY_BOUNDS_SECONDS)
_IS_DECISION = np.isin(np.arange(256), list(DECISIONS))
# By reason and defect, whether a rejection also holds for the other copies of its request.
_HOLDS_FOR_ALL_COPIES = np.zeros((256, 256), np.bool_)
_HOLDS_FOR_ALL_COPIES[list(Reason)] = [
    [
        is_final(Status.REJECTED, reason, validation_error, has_other_copy=True)
        for validation_error in range(256)
    ]
    for reason in Reason
]


@compile_checked_subroutine
def _finish_request(state: State, slot: int, response_index: int, now: float) -> None:
    """Free the slot and account for its answer, which is already in `answers`."""
    request, response = state.requests[slot], state.responses[response_index]
    sender = state.senders[request.sender_index]
    kind = get_byte(state.forwarded_records[slot], int64(KIND_OFFSET))
    status = get_byte(response, int64(STATUS_OFFSET))
    response[TAG_WORD] = request.client_tag
    state.sequences[slot] = 0

    sender.open_count -= 1
    state.open_count -= 1
    sender.quiet_start_time = now

    latency_seconds, bucket_index = now - request.arrival_time, 0
    for bound_seconds in _LATENCY_BOUNDS_SECONDS:
        bucket_index += bound_seconds < latency_seconds
    state.latency_counts[bucket_index] += 1
    state.latency_sum_seconds += latency_seconds
    state.call_latency_seconds += latency_seconds
    state.status_counts[status] += 1
    # The lookup of a refused shift is no further refusal.
    if status == Status.REJECTED.value or (
        status == Status.REFUSED.value and kind == Kind.RESERVE.value
    ):
        state.reason_counts[get_byte(response, int64(REASON_OFFSET))] += 1
    if status != Status.REJECTED.value:
        state.timely_count += latency_seconds <= state.window.congested_seconds
        if IS_CHARGED[kind]:
            charge_site(state, int64(sender.site_key), now)


@compile_checked_subroutine
def _schedule_repeat(state: State, slot: int, now: float) -> None:
    request = state.requests[slot]
    delay_seconds = _REPEAT_SECONDS * (1 << min(request.repeat_count, _MAX_REPEAT_DOUBLING_COUNT))
    request.repeat_time = min(request.repeat_time, now + delay_seconds)
    request.repeat_count = min(request.repeat_count + 1, _MAX_REPEAT_COUNT)
    state.tick_time = min(state.tick_time, now + TICK_SECONDS)
    if not request.is_listed:
        request.is_listed = True
        state.repeat_slots[state.repeat_count] = slot
        state.repeat_count += 1


@compile_checked_subroutine
def _handle_response(state: State, response: Words, now: float) -> None:
    slot = int64(response[TAG_WORD]) & SLOT_MASK
    sequence = state.sequences[slot] or state.requests[slot].expired_sequence
    if not sequence or sequence & TAG_MASK != response[TAG_WORD]:
        return
    if not has_same_id(response, state.forwarded_records[slot]):
        return
    status = get_byte(response, int64(STATUS_OFFSET))
    reason = get_byte(response, int64(REASON_OFFSET))
    is_rejection = status == Status.REJECTED.value
    needs_repeat = get_byte(response, int64(FLAGS_OFFSET)) & _REPEAT_FLAG != 0
    if not state.sequences[slot]:
        if _IS_DECISION[status]:
            state.expired_latency_seconds = now - state.requests[slot].arrival_time
        slot = find_successor(state, slot, _IS_DECISION[status] or is_rejection or needs_repeat)
        if slot < 0:
            return
        state.merged_count += _IS_DECISION[status]
        # This rejection may be older than the repeat, which therefore asks for itself.
        needs_repeat, is_rejection = needs_repeat or is_rejection, False
    request = state.requests[slot]
    if _IS_DECISION[status] or (
        is_rejection
        and (
            (request.send_count <= 1 and not request.has_other_copy)
            or _HOLDS_FOR_ALL_COPIES[reason, get_byte(response, int64(VALIDATION_ERROR_OFFSET))]
        )
    ):
        sender_index = int64(request.sender_index)
        # After `overloaded` a site sends less, so that answer does not wait.
        deadline = request.arrival_time + state.max_deferral_age_seconds
        deadline = -math.inf if reason == Reason.OVERLOADED.value else deadline
        response_index = add_response(state, sender_index, response, deadline)
        if reason == Reason.OVERLOADED.value and now < state.shedding_end_time:
            # The leader names no pause, and without one a client repeats until its timeout.
            # The request was admitted, so like an urgent one it has not ignored any pause.
            seconds = pause_sender(state, sender_index, int64(1), URGENT_PRIORITY, now)
            copy = state.responses[response_index]
            add_to_field(copy, int64(PAUSE_OFFSET), math.ceil(1000 * seconds))
        _finish_request(state, slot, response_index, now)
        return
    if status == Status.CANCELLING.value:
        request.has_cancelling_response = True
        for index in range(RESPONSE_WORD_COUNT):
            state.cancelling_responses[slot, index] = response[index]
    if needs_repeat or (is_rejection and reason != Reason.OVERLOADED.value):
        # A leader that awaits its lease stores nothing, so its `pending` has no route.
        has_route = get_byte(response, int64(ROUTE_OFFSET)) != NO_DIRECTION
        request.has_other_copy |= has_route or status != Status.PENDING.value
        _schedule_repeat(state, slot, now)


@compile_checked_kernel
def handle_responses(states: Any, words: Words, source: int, now: float) -> None:
    """Process the answers of the replica whose destination is `source`."""
    state = states[0]
    if source == state.leader_destination:
        state.leader_time = now
    state.timely_count, state.call_latency_seconds, open_count = 0, 0.0, state.open_count
    state.expired_latency_seconds, state.merged_count = 0.0, 0
    for start in range(0, len(words), RESPONSE_WORD_COUNT):
        _handle_response(state, words[start : start + RESPONSE_WORD_COUNT], now)
    count = open_count - state.open_count
    if state.expired_latency_seconds and count == state.merged_count:
        record_expired_responses(state.window, state.expired_latency_seconds, now)
    elif count:
        latency_seconds = state.call_latency_seconds / count
        record_responses(state.window, count, state.timely_count, latency_seconds, now)


@compile_checked_subroutine
def _find_due_request(state: State, sequence: int, max_arrival_time: float) -> tuple[int, bool]:
    """Return the first open sequence number from `sequence` on, and whether it is due."""
    while sequence < state.next_sequence:
        if state.sequences[sequence & SLOT_MASK] == sequence:
            return sequence, state.requests[sequence & SLOT_MASK].arrival_time <= max_arrival_time
        sequence += 1
    return sequence, False


@compile_checked_subroutine
def _expire_requests(
    state: State, sequence: int, age_seconds: float, is_early: bool, now: float
) -> int:
    """Answer the requests from `sequence` on that have this age. Return the next cursor.

    With `is_early`, only those that no leader has been sent are answered.
    """
    while True:
        sequence, is_due = _find_due_request(state, sequence, now - age_seconds)
        if not is_due:
            return sequence
        slot, sequence = sequence & SLOT_MASK, sequence + 1
        request = state.requests[slot]
        sender_index = int64(request.sender_index)
        if request.send_count and is_early:
            continue
        record_expiry(state, slot)
        # An answer at its deadline must not wait for others.
        state.coalescing_end_time = min(state.coalescing_end_time, now)
        if request.has_cancelling_response:
            response = state.cancelling_responses[slot]
            response_index = add_response(state, sender_index, response, -math.inf)
        else:
            status = Status.UNKNOWN.value if request.send_count else Status.REJECTED.value
            reason = Reason.NONE.value if request.send_count else Reason.NO_LEADER.value
            forwarded = state.forwarded_records[slot]
            response_index = add_local_response(state, sender_index, forwarded, status, reason)
        _finish_request(state, slot, response_index, now)


@compile_checked_subroutine
def _list_slow_senders(state: State, now: float) -> None:
    while True:
        sequence, is_due = _find_due_request(
            state, state.receipt_cursor, now - state.receipt_seconds
        )
        state.receipt_cursor = sequence + is_due
        if not is_due:
            return
        sender_index = state.requests[sequence & SLOT_MASK].sender_index
        if not state.senders[sender_index].is_listed:
            state.senders[sender_index].is_listed = True
            state.slow_senders[state.slow_sender_count] = sender_index
            state.slow_sender_count += 1


@compile_checked_subroutine
def _add_receipts(state: State, now: float) -> None:
    # Receipts are withheld while the leader is silent, because this gateway may be cut off.
    is_enabled = (
        state.leader_destination != NO_LEADER and state.leader_time > now - state.receipt_seconds
    )
    listed_count = 0
    for index in range(state.slow_sender_count):
        sender_index = int64(state.slow_senders[index])
        sender = state.senders[sender_index]
        sender.is_listed = sender.open_count > 0
        state.slow_senders[listed_count] = sender_index
        listed_count += sender.is_listed
        is_due = sender.is_listed and sender.quiet_start_time <= now - state.receipt_seconds
        if is_due and is_enabled and sender.has_receipts:
            sender.quiet_start_time = now
            state.receipt_count += 1
            add_frame(state, sender_index, int64(RECEIPT_HEADER), int64(0))
    state.slow_sender_count = listed_count


@compile_checked_kernel
def handle_deadlines(states: Any, now: float) -> None:
    """Answer the requests at their deadline, add the receipts that are due, and set `tick_time`."""
    state = states[0]
    _list_slow_senders(state, now)
    state.early_cursor = _expire_requests(
        state, state.early_cursor, state.early_seconds, boolean(True), now
    )
    state.timeout_cursor = _expire_requests(
        state, state.timeout_cursor, state.timeout_seconds, boolean(False), now
    )
    _add_receipts(state, now)
    # The oldest open request is at the last cursor.
    tick_time = math.inf
    if state.timeout_cursor < state.next_sequence:
        oldest = state.requests[state.timeout_cursor & SLOT_MASK]
        tick_time = oldest.arrival_time + state.receipt_seconds
    state.tick_time = max(now if state.repeat_count else tick_time, now + TICK_SECONDS)
