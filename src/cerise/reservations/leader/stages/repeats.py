"""Merges the copies of a request that awaits its response, so that a delay adds no load.

A slow site repeats on its other gateway. That *copy* enters no entry, and gets the responses of the
first request. It may only get those of an entry that was proposed after its arrival, whose commit
proves that this replica still led then. Otherwise it is queued like any request.

The slots are a direct-mapped cache. A request that has lost its slot only merges no copy, so
the hash needs no secret.
"""

from typing import Any

import numpy as np

from cerise.jit import compile_cold_subroutine, compile_subroutine
from cerise.protocol.codes import Kind, Status
from cerise.protocol.records import REQUEST_DTYPE, Records
from cerise.protocol.replica_wire import CONTINUES_BATCH_MASK
from cerise.reservations.leader.stages.queues import count_free_items, count_items, push_item
from cerise.reservations.leader.stages.request_queue import queue_request
from cerise.reservations.leader.stages.state import NO_COPY, LeaderState
from cerise.reservations.table.index import hash_key
from cerise.reservations.table.memory import Record, copy_prefix, load_word, prefetch
from cerise.reservations.table.shifts import REPEAT_FLAG

# In place of an entry's number, for a response that comes from none.
NO_ENTRY: Any = np.int64(0)
# The bits of a slot's `route_mask`. With _CANCELLING, the request has had that interim response.
_IN_USE, _HAS_COPIES, _CANCELLING = 1, 2, 4
_PREFETCH_DISTANCE = 8
# A leader has this many recent holds at about 60,000 reservations a second.
_MAX_BATCH_HOLD_COUNT = 8192
# Copies differ in `tag`, `gateway_index` and `route_mask`, which are the low bytes of this word.
_SENDER_WORD_INDEX, _SENDER_BIT_COUNT = 4, 48
_WORD_COUNT = REQUEST_DTYPE.itemsize // 8


@compile_subroutine
def _get_slot_index(leader: LeaderState, key: Record) -> Any:
    return np.int64(hash_key(0, key)) & (len(leader.repeats.slots) - 1)


@compile_subroutine
def _is_used(leader: LeaderState, slot_index: int) -> Any:
    return leader.repeats.used_bits[slot_index >> 3] >> (slot_index & 7) & 1 != 0


@compile_subroutine
def _free_slot(leader: LeaderState, slot_index: int) -> None:
    leader.repeats.slots[slot_index].route_mask = 0
    leader.repeats.used_bits[slot_index >> 3] &= ~(1 << (slot_index & 7))


@compile_subroutine
def _is_trackable(leader: LeaderState, request: Record) -> Any:
    """Under high load, a batch would lose too many of its slots for a copy to be merged."""
    is_crowded = count_items(leader.queues.holds) > _MAX_BATCH_HOLD_COUNT
    return request.kind != Kind.LOOKUP and not (
        is_crowded and request.route_mask == CONTINUES_BATCH_MASK
    )


@compile_subroutine
def _prefetch_slot(leader: LeaderState, key: Record, may_be_tracked: Any) -> None:
    slot_index = _get_slot_index(leader, key)
    if may_be_tracked or _is_used(leader, slot_index):
        prefetch(leader.repeats.slots[slot_index])


@compile_subroutine
def track_request(leader: LeaderState, request: Record, gateway_index: int) -> None:
    """Let later copies of `request`, which has been queued, wait for its responses."""
    if not _is_trackable(leader, request):
        return
    slot_index = _get_slot_index(leader, request)
    slot = leader.repeats.slots[slot_index]
    if slot.route_mask & _HAS_COPIES == 0:
        copy_prefix(slot, request)
        slot.gateway_index, slot.route_mask = gateway_index, _IN_USE
        leader.repeats.used_bits[slot_index >> 3] |= 1 << (slot_index & 7)


@compile_subroutine
def _is_copy(request: Record, slot: Record) -> Any:
    difference = np.uint64(0)
    for word_index in range(_WORD_COUNT):
        bits = load_word(request, word_index) ^ load_word(slot, word_index)
        is_sender = word_index == _SENDER_WORD_INDEX
        difference |= bits >> np.uint64(_SENDER_BIT_COUNT) if is_sender else bits
    return difference == 0


@compile_cold_subroutine
def _add_copy(
    leader: LeaderState, slot_index: int, tag: int, gateway_index: int, now: float
) -> bool:
    """Return False if no record is free."""
    registers, repeats = leader.registers, leader.repeats
    if registers.copy_count == len(repeats.copies):
        return False
    if registers.copy_count == registers.copy_end_index:
        index = registers.copy_end_index
        registers.copy_end_index += 1
    else:
        index = registers.free_copy_index
        registers.free_copy_index = repeats.copies[index].next_index
    registers.copy_count += 1
    slot, copy = repeats.slots[slot_index], repeats.copies[index]
    copy.arrival_seconds, copy.entry_count = now, registers.proposed_count
    copy.slot_index, copy.tag, copy.gateway_index = slot_index, tag, gateway_index
    has_copies = slot.route_mask & _HAS_COPIES != 0
    copy.next_index = repeats.copy_indexes[slot_index] if has_copies else NO_COPY
    repeats.copy_indexes[slot_index] = index
    slot.route_mask |= _HAS_COPIES
    leader.statistics.merged_counts[int(gateway_index != slot.gateway_index)] += 1
    return True


@compile_subroutine
def merge_copies(leader: LeaderState, requests: Records, gateway_index: int, now: float) -> None:
    """Keep the copies among a frame's `requests`, and mark them in `is_merged`.

    A batch is decided in order. So a request is merged only together with the rest of its batch,
    which could otherwise overtake the first request.
    """
    is_merged, is_continued = leader.repeats.is_merged, False
    for index in range(len(requests) - 1, -1, -1):
        request, later = requests[index], requests[max(index - _PREFETCH_DISTANCE, 0)]
        _prefetch_slot(leader, later, _is_trackable(leader, later))
        slot_index = _get_slot_index(leader, request)
        is_merged[index] = (
            not is_continued
            and _is_used(leader, slot_index)
            and _is_copy(request, leader.repeats.slots[slot_index])
            and _add_copy(leader, slot_index, request.tag + 0, gateway_index, now)
        )
        is_continued = request.route_mask == CONTINUES_BATCH_MASK and not is_merged[index]


@compile_cold_subroutine
def _release_copies(leader: LeaderState, slot_index: int, entry_number: int, now: float) -> None:
    """Free the slot. Queue the copies that arrived too late for the entry `entry_number`."""
    registers, repeats = leader.registers, leader.repeats
    slot = repeats.slots[slot_index]
    index: Any = np.int64(repeats.copy_indexes[slot_index])
    _free_slot(leader, slot_index)
    while index != NO_COPY:
        copy = repeats.copies[index]
        if copy.entry_count >= entry_number and count_free_items(leader.queues.requests) > 0:
            queue_request(leader, slot, copy.gateway_index + 0, now).tag = copy.tag
            leader.raft.status.is_proposal_requested = True
        next_index = np.int64(copy.next_index)
        copy.slot_index, copy.next_index = NO_COPY, registers.free_copy_index
        registers.free_copy_index, index = index, next_index
        registers.copy_count -= 1
    if registers.copy_count == 0:
        registers.copy_end_index = 0


@compile_cold_subroutine
def _copy_response(
    leader: LeaderState, slot_index: int, response: Record, entry_number: int
) -> None:
    repeats = leader.repeats
    index = np.int64(repeats.copy_indexes[slot_index])
    while index != NO_COPY:
        copy = repeats.copies[index]
        if copy.entry_count < entry_number and count_free_items(repeats.responses) > 0:
            copied = push_item(repeats.responses)
            copy_prefix(copied, response)
            copied.tag, copied.gateway_index = copy.tag, copy.gateway_index
        index = np.int64(copy.next_index)


@compile_subroutine
def share_responses(leader: LeaderState, responses: Records, entry_number: int, now: float) -> None:
    """Add to `repeats.responses` what the copies get of `responses`.

    They come from this term's entry `entry_number`, counted from 1, or from NO_ENTRY.
    """
    for index, response in enumerate(responses):
        later = responses[min(index + _PREFETCH_DISTANCE, len(responses) - 1)]
        _prefetch_slot(leader, later, False)
        slot_index = _get_slot_index(leader, response)
        if not _is_used(leader, slot_index):
            continue
        slot = leader.repeats.slots[slot_index]
        is_same_sender = slot.tag == response.tag and slot.gateway_index == response.gateway_index
        is_same_key = slot.id_high == response.id_high and slot.id_low == response.id_low
        is_same_key &= slot.site_key == response.site_key and slot.kind == response.kind
        if not (is_same_sender and is_same_key):
            continue
        has_copies = slot.route_mask & _HAS_COPIES != 0
        if has_copies:
            _copy_response(leader, slot_index, response, entry_number)
        is_interim = response.status == Status.PENDING or response.status == Status.CANCELLING
        if is_interim and response.flags & REPEAT_FLAG == 0:
            slot.route_mask |= _CANCELLING * (response.status == Status.CANCELLING)
        elif has_copies:
            _release_copies(leader, slot_index, entry_number, now)
        else:
            _free_slot(leader, slot_index)


@compile_subroutine
def release_old_copies(leader: LeaderState, now: float) -> None:
    """Queue the copies that have waited too long.

    A cancellation lasts while a participant is unreachable. Its copies must get their own interim
    response before the deadline.
    """
    registers, repeats = leader.registers, leader.repeats
    for copy in repeats.copies[: registers.copy_end_index]:
        if copy.slot_index != NO_COPY:
            max_seconds = registers.max_answer_seconds
            if repeats.slots[copy.slot_index].route_mask & _CANCELLING:
                max_seconds = registers.max_wait_seconds
            if now - copy.arrival_seconds > max_seconds:
                _release_copies(leader, copy.slot_index + 0, NO_ENTRY, now)
