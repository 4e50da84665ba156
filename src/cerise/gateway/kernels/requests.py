"""From a client's records to admitted requests."""

import math
from typing import Any

from numba import int64

from cerise.gateway.kernels.admission import (
    IS_CHARGED,
    IS_URGENT,
    admit_frame,
    are_pauses_ignored,
    count_read,
    decay_usages,
    is_budget_empty,
    is_excess_repeat,
    pause_sender,
    sample_rejection,
    should_return_probe,
)
from cerise.gateway.kernels.checked import compile_checked_kernel, compile_checked_subroutine
from cerise.gateway.kernels.layout import (
    CAPACITY_HEADER,
    FLEXIBLE_REQUESTS_HEADER,
    HEADER_WORD_COUNT,
    KIND_OFFSET,
    NO_LEADER,
    OPTIONS_OFFSET,
    PING_HEADER,
    REQUEST_WORD_COUNT,
    REQUESTS_HEADER,
    ROUTE_MASK_OFFSET,
    SITE_KEY_WORD,
    SLOT_MASK,
    TAG_MASK,
    TAG_WORD,
    State,
    Words,
)
from cerise.gateway.kernels.merging import merge_repeat
from cerise.gateway.kernels.outputs import add_frame, add_local_response, add_to_field, get_byte
from cerise.gateway.kernels.window import LOOKUP_PRIORITY, RESERVATION_PRIORITY, URGENT_PRIORITY
from cerise.protocol.codes import Kind, Reason, Status
from cerise.protocol.overload import PAUSE_OFFSET
from cerise.protocol.replica_wire import CONTINUES_BATCH_MASK
from cerise.protocol.wire import (
    FLEXIBLE_REQUEST_RECORD,
    MAX_RECORDS_PER_FRAME,
    REQUEST_RECORD,
    REQUEST_TAG_WORD,
)
from cerise.transport.batch.segments import NO_OWNER, Outcome

_PLAIN_WORD_COUNT = REQUEST_RECORD.size // 4
_FLEXIBLE_WORD_COUNT = FLEXIBLE_REQUEST_RECORD.size // 4
_OPTIONS_MASK = TAG_MASK << 8 * (OPTIONS_OFFSET % 4) & TAG_MASK


@compile_checked_subroutine
def _admit_request(state: State, sender_index: int, record: Words, now: float) -> None:
    sender, sequence = state.senders[sender_index], state.next_sequence
    while state.sequences[sequence & SLOT_MASK]:
        sequence += 1
    slot, state.next_sequence = sequence & SLOT_MASK, sequence + 1
    state.sequences[slot] = sequence

    request, forwarded = state.requests[slot], state.forwarded_records[slot]
    request.arrival_time, request.repeat_time = now, math.inf
    request.sender_index, request.client_tag = sender_index, record[REQUEST_TAG_WORD]
    request.send_count = request.repeat_count = request.expired_sequence = 0
    request.has_other_copy = request.has_cancelling_response = request.is_merged = False
    for index in range(REQUEST_WORD_COUNT):
        forwarded[index] = record[index] if index < len(record) else 0
    forwarded[SITE_KEY_WORD], forwarded[TAG_WORD] = sender.site_key, sequence & TAG_MASK
    forwarded[OPTIONS_OFFSET // 4] &= _OPTIONS_MASK
    if now < state.merge_end_time:
        merge_repeat(state, slot, now)

    if not sender.open_count:
        sender.quiet_start_time = now
    sender.open_count += 1
    state.open_count += 1
    state.queued_count += 1
    state.tick_time = min(state.tick_time, now + state.receipt_seconds)


@compile_checked_kernel
def _submit_frame(
    states: Any, sender_index: int, words: Words, record_word_count: int, now: float
) -> None:
    """Admit all of the records in `words`, or only the urgent ones, or none. Reject the rest."""
    state = states[0]
    sender, count = state.senders[sender_index], len(words) // record_word_count
    urgent_count = lookup_count = 0
    has_charged = has_urgent_charged = False
    for index in range(count):
        kind = get_byte(words, index * 4 * record_word_count + KIND_OFFSET)
        urgent_count += IS_URGENT[kind]
        lookup_count += kind == Kind.LOOKUP.value
        has_charged |= IS_CHARGED[kind]
        has_urgent_charged |= IS_CHARGED[kind] and IS_URGENT[kind]

    priority = LOOKUP_PRIORITY if lookup_count == count else RESERVATION_PRIORITY
    priority = URGENT_PRIORITY if urgent_count == count else priority
    is_blocked = is_budget_empty(state, int64(sender.site_key), now)
    admits_all = (
        (
            now >= sender.pause_end_time
            or priority > sender.pause_priority
            or are_pauses_ignored(state)
        )
        and not (is_blocked and has_charged)
        and not (urgent_count < count and is_excess_repeat(state, sender, words, now))
        and admit_frame(state, sender, count, urgent_count, priority, now)
    )
    admits_urgent = admits_all or (
        0 < urgent_count < count
        and not (is_blocked and has_urgent_charged)
        and admit_frame(state, sender, urgent_count, urgent_count, URGENT_PRIORITY, now)
    )
    # Without a leader the window fills at any load, and a pause would outlast the outage.
    reason, pause_seconds = int64(Reason.NO_LEADER.value), 0.0
    if state.leader_destination != NO_LEADER and not admits_all:
        reason = int64(Reason.OVERLOADED.value)
        pause_seconds = pause_sender(state, sender_index, count, priority, now)
        if not urgent_count:
            sample_rejection(sender, words, pause_seconds, now)

    for index in range(count):
        record = words[index * record_word_count : (index + 1) * record_word_count]
        if admits_all or (admits_urgent and IS_URGENT[get_byte(record, int64(KIND_OFFSET))]):
            _admit_request(state, sender_index, record, now)
            continue
        status = int64(Status.REJECTED.value)
        response = state.responses[add_local_response(state, sender_index, record, status, reason)]
        response[TAG_WORD] = record[REQUEST_TAG_WORD]
        add_to_field(response, int64(PAUSE_OFFSET), math.ceil(1000 * pause_seconds))
        state.shed_count += 1
        state.reason_counts[reason] += 1


@compile_checked_subroutine
def _get_record_word_count(header: int) -> int:
    """Return the words in each record of a frame with this kind and version, or 0."""
    if header == REQUESTS_HEADER:
        return _PLAIN_WORD_COUNT
    return _FLEXIBLE_WORD_COUNT if header == FLEXIBLE_REQUESTS_HEADER else 0


@compile_checked_subroutine
def _has_only_requests(words: Words) -> bool:
    """Return whether `words` consists of whole and valid frames of requests."""
    position = 0
    while position + HEADER_WORD_COUNT <= len(words):
        size = int64(words[position])
        record_size = 4 * _get_record_word_count(words[position + 1])
        if not 0 < size <= MAX_RECORDS_PER_FRAME * record_size or size % record_size:
            return False
        position += HEADER_WORD_COUNT + size // 4
    return position == len(words)


@compile_checked_subroutine
def _answer_probe(states: Any, sender_index: int, header: int, now: float) -> None:
    if should_return_probe(states, header == CAPACITY_HEADER, now):
        add_frame(states[0], sender_index, header, int64(0))


@compile_checked_subroutine
def _is_probe(words: Words) -> bool:
    return bool(
        len(words) == HEADER_WORD_COUNT
        and words[0] == 0
        and (words[1] == PING_HEADER or words[1] == CAPACITY_HEADER)
    )


@compile_checked_kernel
def submit_segments(
    states: Any, segments: Any, words: Words, segment_count: int, now: float
) -> int:
    """Handle each read that has an owner, and only request frames or one probe.

    Move the others to the front, and return their number.
    """
    state, other_count = states[0], 0
    decay_usages(state, now)
    for index in range(segment_count):
        segment = segments[index]
        read = words[segment.offset // 4 : (segment.offset + segment.size) // 4]
        if (
            segment.outcome != Outcome.RECEIVED.value
            or segment.owner == NO_OWNER
            or segment.size != 4 * len(read)
            or not (_has_only_requests(read) or _is_probe(read))
        ):
            segments[other_count] = segment
            other_count += 1
            continue
        position, owner = 0, int64(segment.owner)
        if _is_probe(read):
            _answer_probe(states, owner, int64(read[1]), now)
            continue
        count_read(state, state.senders[owner], now)
        while position < len(read):
            record_word_count = _get_record_word_count(read[position + 1])
            start = position + HEADER_WORD_COUNT
            position = start + int64(read[position]) // 4
            _submit_frame(states, owner, read[start:position], record_word_count, now)
    return other_count


@compile_checked_subroutine
def _mark_batch(state: State, first_sequence: int, marks_first: bool) -> None:
    """Mark the requests that were admitted from `first_sequence` on."""
    mask = int64(CONTINUES_BATCH_MASK if marks_first else 0)
    for sequence in range(first_sequence, state.next_sequence):
        slot = sequence & SLOT_MASK
        if state.sequences[slot] == sequence:
            add_to_field(state.forwarded_records[slot], int64(ROUTE_MASK_OFFSET), mask)
            mask = int64(CONTINUES_BATCH_MASK)


@compile_checked_kernel
def submit_records(
    states: Any,
    sender_index: int,
    words: Words,
    record_word_count: int,
    now: float,
    is_ordered: bool,
    follows_earlier: bool,
) -> None:
    """Submit records as one frame."""
    state = states[0]
    decay_usages(state, now)
    first_sequence = state.next_sequence
    _submit_frame(states, sender_index, words, record_word_count, now)
    if is_ordered:
        _mark_batch(state, first_sequence, follows_earlier)
