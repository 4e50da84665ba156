"""Applies the messages of another region: two-phase commit, cancellation and revocation.

A message about a line (a refusing VOTE, or REVOKE) carries the interval in `start_interval` and the
free capacity in `power_kw`. The line is the one by which the route leaves the sender.
"""

from typing import Any

from cerise.config.routes import MAX_ROUTE_LENGTH
from cerise.jit import compile_loop_kernel, compile_subroutine
from cerise.protocol.codes import NO_DIRECTION, Kind, Reason, Status
from cerise.protocol.records import Records
from cerise.reservations.kernels.effects import (
    answer_waiter,
    finish_message,
    hash_message,
    send_message,
    start_message,
)
from cerise.reservations.kernels.layout import State
from cerise.reservations.kernels.ledger import check_capacity, find_owned_direction, set_status
from cerise.reservations.kernels.memory import Record
from cerise.reservations.kernels.merging import insert_lost_shift, merge_record
from cerise.reservations.kernels.outcomes import (
    accept_shift,
    curtail_shift,
    refuse_shift,
    set_limiting_line,
)
from cerise.reservations.kernels.rebuilding import apply_report
from cerise.reservations.kernels.shifts import CURTAILING_FLAG, find_hop, is_holding
from cerise.reservations.kernels.source_times import read_offsets, set_acceptance_offset
from cerise.reservations.kernels.table import find_live_row, insert_row, load_row, prefetch_slot


@compile_loop_kernel
def apply_messages(state: State, peer: int, messages: Records, expected_hash: Any) -> bool:
    """Apply the next messages of `peer`. Apply none and return False if the hash differs."""
    stream = state.outboxes.streams[peer]
    running_hash = stream.received_hash
    for message in messages:
        running_hash = hash_message(running_hash, message)
    if running_hash != expected_hash:
        return False
    stream.received_hash = running_hash
    stream.received_sequence += len(messages)
    for message_index, message in enumerate(messages):
        prefetch_slot(state.table, messages, message_index)
        if message.kind == Kind.PREPARE:
            _apply_prepare(state, peer, message)
        elif message.kind == Kind.COMMIT or message.kind == Kind.ABORT:
            _apply_decision(state, peer, message)
        elif Kind.VOTE <= message.kind <= Kind.REVOKE:
            _apply_reply(state, peer, message)
        elif message.kind == Kind.RELEASE or message.kind == Kind.RESTORE:
            _apply_source_record(state, peer, message)
        elif message.kind == Kind.REPORT or message.kind == Kind.REPORT_RELEASE:
            apply_report(state, peer, message)
        elif message.kind == Kind.RESEND_FINISHED:
            state.registers[0].rebuilding_mask &= ~(1 << peer)
    return True


@compile_subroutine
def send_line_message(
    state: State, source: int, shift: Record, kind: int, verdict: tuple[int, int, int]
) -> None:
    """Send `source` a message with the (reason, interval, free_kw) of this region's line."""
    message = start_message(state, source, shift, kind, verdict[0])
    message.start_interval = verdict[1]
    message.power_kw = verdict[2]
    finish_message(state, source, message)


@compile_subroutine
def _apply_prepare(state: State, source: int, prepare: Record) -> None:
    """Record the shift, holding this region's line if it is in transit, and vote."""
    registers = state.registers[0]
    verdict = (Reason.NONE.value, 0, 0)
    row_index = load_row(state, prepare, source)
    direction = find_owned_direction(state.ledger, prepare)
    if row_index >= 0:
        # A prepare is repeated only after a forced recovery.
        if not is_holding(state.table.rows[row_index]):
            verdict = (Reason.EXPIRED.value, 0, 0)
    elif prepare.destination != registers.region:
        if direction < 0 or registers.rebuilding_mask != 0:
            # The line is missing from this region's topology, or its bookings are incomplete.
            verdict = (Reason.LINE_CLOSED.value, prepare.start_interval + 0, 0)
        else:
            verdict = check_capacity(state, direction, prepare)
    if row_index < 0 and verdict[0] == Reason.NONE:
        set_status(state, insert_row(state.table, prepare, source), Status.PENDING.value, 0)
    send_line_message(state, source, prepare, Kind.VOTE.value, verdict)


@compile_subroutine
def _apply_decision(state: State, source: int, decision: Record) -> None:
    """Keep or release a hold, as the source has decided."""
    row_index = load_row(state, decision, source)
    if row_index >= 0 and is_holding(state.table.rows[row_index]):
        shift = state.table.rows[row_index]
        if decision.kind == Kind.ABORT:
            shift.reason = decision.reason
            set_status(state, shift, Status.REFUSED.value, 0)
        elif shift.status == Status.PENDING:
            set_acceptance_offset(shift, read_offsets(decision)[0])
            set_status(state, shift, Status.ACCEPTED.value, shift.flags & CURTAILING_FLAG)


@compile_subroutine
def _apply_source_record(state: State, source: int, record: Record) -> None:
    """Apply a RELEASE or RESTORE. If a restored shift exceeds a limit, curtailment follows."""
    row_index = load_row(state, record, source)
    acceptance_offset, _ = read_offsets(record)
    if row_index < 0 and acceptance_offset != 0:
        row_index = insert_lost_shift(state, record, source)
    if row_index >= 0:
        merge_record(state, state.table.rows[row_index], record)
    if record.kind == Kind.RELEASE:
        send_message(state, source, record, Kind.RELEASED.value, Reason.NONE.value)


@compile_subroutine
def _apply_reply(state: State, participant: int, reply: Record) -> None:
    """Apply a participant's vote, release confirmation or revocation request."""
    region = state.registers[0].region
    if reply.kind == Kind.REVOKE:
        row_index = load_row(state, reply, region)
    else:
        row_index = find_live_row(state.table, reply, region)
    if row_index < 0:
        return
    shift = state.table.rows[row_index]
    hop = find_hop(state.routing.importers, shift.route, participant)
    if hop < 0:
        return
    direction = shift.route[hop + 1] if hop + 1 < MAX_ROUTE_LENGTH else NO_DIRECTION
    if reply.kind == Kind.REVOKE:
        curtail_shift(state, shift, direction, reply.start_interval)
    elif reply.kind == Kind.VOTE and shift.status == Status.PENDING:
        shift.awaited_mask &= ~(1 << hop)
        if reply.reason != Reason.NONE:
            set_limiting_line(shift, direction, reply.start_interval, reply.power_kw)
            refuse_shift(state, shift, reply.reason)
        elif shift.awaited_mask == 0:
            accept_shift(state, shift)
    elif reply.kind == Kind.RELEASED and shift.status == Status.CANCELLING:
        shift.awaited_mask &= ~(1 << hop)
        if shift.awaited_mask == 0:
            set_status(state, shift, Status.CANCELLED.value, 0)
            answer_waiter(state, shift)
