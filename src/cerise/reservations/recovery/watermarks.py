"""Limits the resend after a recovery to the records that the other end may lack.

A WATERMARK message has its sender's epoch and timestamp. A log that has applied the stream up to it
has every shared row of the sender that is not open, and whose last timestamp is not later.

After a reset, each end first sends its newest watermark of the other in a RESEND_REQUEST. Without
one, or with one of an epoch that the other's log does not continue, everything is resent.
"""

from typing import Any

import numpy as np

from cerise.jit import compile_cold_subroutine, compile_loop_kernel, compile_subroutine
from cerise.protocol.codes import Kind
from cerise.reservations.recovery.time_leads import adopt_time_bound, attach_time_bound
from cerise.reservations.table.layout import State
from cerise.reservations.table.memory import Record, clear_record
from cerise.reservations.transitions.effects import finish_message, start_message
from cerise.reservations.transitions.holds import get_restoring_mask

WATERMARK_INTERVAL_MS = 1000
# In `resend_timestamps`, until the first message of the restarted stream.
AWAITED_TIMESTAMP = -1


@compile_cold_subroutine
def _send_watermark(state: State, peer: int, kind: int, epoch: Any, timestamp: Any) -> None:
    message = start_message(state, peer)
    clear_record(message)
    message.kind, message.id_high, message.id_low = kind, timestamp, epoch
    if kind == Kind.RESEND_REQUEST:
        attach_time_bound(state, peer, message)
    finish_message(state, peer, message)


@compile_loop_kernel
def send_due_watermarks(state: State) -> None:
    """Call before an entry changes any row. Without new messages, a region sends no watermark."""
    registers = state.registers[0]
    if registers.watermark_interval_ms == 0 or registers.log_time_ms < registers.next_watermark_ms:
        return
    registers.next_watermark_ms = registers.log_time_ms + registers.watermark_interval_ms
    if get_restoring_mask(state) != 0 or state.outboxes.halted_mask[0] >> registers.region & 1:
        return
    has_messages = False
    for peer, stream in enumerate(state.outboxes.streams):
        has_messages |= stream.next_sequence > registers.watermarked_sequences[peer]
    if not has_messages:
        return
    timestamp, header = registers.timestamp + 0, state.queue.header[0]
    for outcome in state.queue.outcomes[header.first_index : header.end_index]:
        # An unprotected release may go to another witness, without a new timestamp.
        if outcome.status != 0:
            timestamp = min(timestamp, outcome.previous_timestamp)
    epoch = state.outboxes.epochs[registers.region]
    for peer, stream in enumerate(state.outboxes.streams):
        # A peer that shares no new row gets one too, or its resend would scan them all.
        is_resending = (registers.resending_mask | registers.unfinished_mask) >> peer & 1
        if peer != registers.region and not is_resending:
            _send_watermark(state, peer, Kind.WATERMARK.value, epoch, timestamp)
        registers.watermarked_sequences[peer] = stream.next_sequence


@compile_subroutine
def _adopt_received_watermark(state: State, peer: int) -> None:
    """Adopt the watermark that `peer` sent last, unless an earlier message is still deferred."""
    registers, outboxes = state.registers[0], state.outboxes
    epoch, timestamp, end_sequence = registers.received_watermarks[peer]
    extent = outboxes.deferred_ranges[peer]
    if end_sequence != 0 and (
        extent.waiting_count == 0
        or outboxes.deferred[peer, extent.first_index].sequence >= end_sequence
    ):
        registers.watermarks[peer, 0], registers.watermarks[peer, 1] = epoch, timestamp
        registers.received_watermarks[peer, 2] = 0


@compile_cold_subroutine
def apply_watermark(state: State, peer: int, message: Record) -> None:
    _adopt_received_watermark(state, peer)
    received = state.registers[0].received_watermarks[peer]
    if received[2] == 0:
        received[0], received[1] = message.id_low, message.id_high
        received[2] = state.outboxes.streams[peer].received_sequence


@compile_loop_kernel
def end_watermarks(state: State, peer: int) -> None:
    """Call before the stream of `peer` is reset, which drops its deferred messages."""
    _adopt_received_watermark(state, peer)
    registers = state.registers[0]
    registers.received_watermarks[peer, 2] = registers.watermarked_sequences[peer] = 0
    registers.resend_timestamps[peer] = 0


@compile_loop_kernel
def request_resend(state: State, peer: int) -> None:
    """Send the first message of a restarted stream."""
    registers = state.registers[0]
    epoch, timestamp = registers.watermarks[peer]
    _send_watermark(state, peer, Kind.RESEND_REQUEST.value, epoch, timestamp)
    registers.resend_timestamps[peer] = AWAITED_TIMESTAMP


@compile_cold_subroutine
def apply_resend_request(state: State, peer: int, request: Record) -> None:
    registers = state.registers[0]
    adopt_time_bound(state, peer, request)
    epoch, timestamp = np.int64(request.id_low), max(np.int64(request.id_high), 0)
    if epoch != state.outboxes.epochs[registers.region]:
        # The peer may have heard of lost entries, whose timestamps restored rows need not exceed.
        is_continued = epoch == registers.origin_epoch
        timestamp = min(timestamp, registers.origin_timestamp) if is_continued else 0
    registers.resend_timestamps[peer] = timestamp
