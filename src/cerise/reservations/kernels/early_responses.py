"""Predicts, as the leader appends an entry, which shifts it accepts. It changes no row.

The applied rows lag behind the log, so a tally records what the unapplied entries add. Tallies are
a direct-mapped cache: a collision loses votes or blocks a shift, which then is answered on apply.
"""

from typing import Any

import numpy as np

from cerise.jit import compile_loop_kernel, compile_subroutine
from cerise.protocol.codes import Kind, Reason, Status
from cerise.protocol.records import Records
from cerise.reservations.kernels.effects import (
    append_response,
    copy_to_response,
    get_tally,
    has_tally_key,
    hash_message,
    view_as_reply,
)
from cerise.reservations.kernels.layout import State
from cerise.reservations.kernels.memory import Record, copy_prefix, prefetch_record
from cerise.reservations.kernels.prefetching import (
    BLOCK_SIZE,
    get_prefetch_ranges,
    prefetch_rows,
    prefetch_slots,
)
from cerise.reservations.kernels.shifts import apply_grant, find_hop, is_replacement
from cerise.reservations.kernels.table import find_live_row, view_as_key

# Describes a Chunk that has messages. `previous_hash` is the running hash of the chunk before it.
CHUNK_HEADER_DTYPE = np.dtype(
    [
        ("sender", "<i8"),
        ("first_sequence", "<i8"),
        ("end_sequence", "<i8"),
        ("previous_hash", "<u8"),
        ("running_hash", "<u8"),
    ]
)


@compile_loop_kernel
def block_shifts(state: State, entry_number: int, keys: Records) -> None:
    """Count no vote for the shifts of `keys` until the entry `entry_number` has been applied."""
    for key in keys:
        _block_shift(state, entry_number, key)


@compile_subroutine
def _block_shift(state: State, entry_number: int, key: Record) -> None:
    tally = get_tally(state, key)
    tally.blocking_entry_number = entry_number
    tally.yes_mask = 0


@compile_loop_kernel
def response_on_votes(
    state: State,
    entry_number: int,
    applied_number: int,
    may_response: bool,
    headers: Records,
    messages: Records,
    requests: Records,
) -> int:
    """Answer the shifts whose last yes vote is in `messages`, the joined chunks of `headers`.

    Return the answer count, or -1 if a chunk has a wrong hash. Earlier chunks' answers stand.
    """
    response_count = start = 0
    for header in headers:
        chunk = messages[start : start + header.end_sequence - header.first_sequence]
        start += len(chunk)
        if not _has_expected_hash(state, header, chunk):
            response_count, may_response = -1, False
        for index, message in enumerate(chunk):
            if index % BLOCK_SIZE == 0:
                _prefetch_votes(state, chunk, index)
            if message.kind == Kind.VOTE and message.reason == Reason.NONE:
                if may_response:
                    vote = view_as_reply(message)
                    response_count += _tally_vote(state, entry_number, applied_number, header, vote)
            elif message.kind == Kind.VOTE or Kind.REVOKE <= message.kind <= Kind.REPORT_RELEASE:
                _block_shift(state, entry_number, message)
    for request in requests:
        if request.kind == Kind.CANCEL:
            _block_shift(state, entry_number, request)
    return response_count


@compile_subroutine
def _prefetch_votes(state: State, messages: Records, message_index: int) -> None:
    slot_indexes, row_indexes = get_prefetch_ranges(message_index, len(messages))
    for index in slot_indexes:
        if messages[index].kind == Kind.VOTE:
            prefetch_slots(state.table, messages[index])
            prefetch_record(get_tally(state, messages[index]))
    for index in row_indexes:
        if messages[index].kind == Kind.VOTE:
            prefetch_rows(state.table, messages[index])


@compile_subroutine
def _has_expected_hash(state: State, header: Record, chunk: Records) -> Any:
    stream = state.outboxes.streams[header.sender]
    is_next = header.first_sequence == stream.received_sequence
    running_hash = stream.received_hash if is_next else header.previous_hash
    for message in chunk:
        running_hash = hash_message(running_hash, message)
    return running_hash == header.running_hash


@compile_subroutine
def _tally_vote(
    state: State, entry_number: int, applied_number: int, header: Record, vote: Record
) -> int:
    """Count a yes vote. Return 1 if it is the shift's last, and the waiter has been answered."""
    row_index = find_live_row(state.table, vote, state.registers[0].region)
    if row_index < 0:
        return 0
    shift, tally = state.table.rows[row_index], get_tally(state, vote)
    hop = find_hop(state.routing.importers, shift.route, header.sender)
    if (
        shift.status != Status.PENDING
        or hop < 0
        or not shift.awaited_mask >> hop & 1
        or tally.blocking_entry_number > applied_number
        # Its site would acknowledge a revocation of the base that may be lost with the entry.
        or is_replacement(shift)
        or shift.gateway_index >= len(state.outputs.responses)
    ):
        return 0
    if tally.voting_entry_number <= applied_number or not has_tally_key(tally, shift):
        copy_prefix(view_as_key(tally), shift)
        tally.yes_mask = tally.is_answered = 0
        tally.power_kw = shift.power_kw
    tally.voting_entry_number = entry_number
    tally.yes_mask |= 1 << hop
    tally.power_kw = apply_grant(shift, min(tally.power_kw, shift.power_kw), vote.granted_kw)
    if shift.awaited_mask & ~tally.yes_mask or tally.is_answered:
        return 0
    # The row names only a waiter whose request is committed.
    tally.is_answered, tally.tag, tally.gateway_index = 1, shift.tag, shift.gateway_index
    response = append_response(state, shift.gateway_index)
    copy_to_response(response, shift)
    response.status, response.flags, response.power_kw = Status.ACCEPTED.value, 0, tally.power_kw
    return 1
