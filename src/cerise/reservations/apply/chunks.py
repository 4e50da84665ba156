"""Advances the stream of a peer over a chunk: its positions, receipts and running hash."""

from typing import Any

from cerise.config.version_rules import protects_outcomes
from cerise.jit import compile_loop_kernel, compile_subroutine
from cerise.native.buffers import view_records
from cerise.reservations.records import MESSAGE_DTYPE
from cerise.reservations.table.layout import State
from cerise.reservations.table.memory import Record
from cerise.reservations.table.packing import Bytes
from cerise.reservations.transitions.effects import hash_message

# From `receive_chunk`: the peer has seen more than this log holds, which has thus lost entries.
CONTRADICTED = -1
_MESSAGE_SIZE = MESSAGE_DTYPE.itemsize


@compile_subroutine
def has_current_epochs(state: State, peer: int, prefix: Record) -> Any:
    """Return whether `prefix`, which starts with EPOCHS_DTYPE, is of the stream's present run."""
    epochs, region = state.outboxes.epochs, state.registers[0].region
    return prefix.sender_epoch == epochs[peer] and prefix.receiver_epoch == epochs[region]


@compile_subroutine
def _is_ignored(state: State, peer: int, chunk: Record) -> Any:
    return not has_current_epochs(state, peer, chunk) or state.outboxes.halted_mask[0] >> peer & 1


@compile_subroutine
def is_contradicted(state: State, peer: int, chunk: Record) -> Any:
    stream = state.outboxes.streams[peer]
    return not _is_ignored(state, peer, chunk) and (
        chunk.received_sequence > stream.next_sequence
        or chunk.trimmed_sequence > stream.received_sequence
    )


@compile_subroutine
def _record_receipts(state: State, peer: int, chunk: Record) -> None:
    stream, queue = state.outboxes.streams[peer], state.queue
    stream.acknowledged_sequence = max(stream.acknowledged_sequence, chunk.received_sequence)
    applied_sequence = min(chunk.applied_sequence, stream.next_sequence)
    is_recorded = protects_outcomes(state.registers[0].entry_version)
    if is_recorded and applied_sequence > queue.applied_sequences[peer]:
        queue.applied_sequences[peer] = applied_sequence
        queue.header[0].is_sweep_due = queue.header[0].first_index != queue.header[0].end_index


@compile_loop_kernel
def receive_chunk(state: State, peer: int, chunk: Record, data: Bytes) -> int:
    """Return how many bytes at the end of the plain `data` are new messages, or CONTRADICTED.

    The caller must apply or defer those. If their hash differs, the stream halts instead.
    """
    if is_contradicted(state, peer, chunk):
        return CONTRADICTED
    if _is_ignored(state, peer, chunk):
        return 0
    _record_receipts(state, peer, chunk)
    stream = state.outboxes.streams[peer]
    messages = view_records(data, 0, len(data) // _MESSAGE_SIZE, MESSAGE_DTYPE)
    known_count = stream.received_sequence - chunk.first_sequence
    if not 0 <= known_count < len(messages):
        return 0
    running_hash = stream.received_hash
    for message in messages[known_count:]:
        running_hash = hash_message(running_hash, message)
    if running_hash != chunk.running_hash:
        state.outboxes.halted_mask[0] |= 1 << peer
        return 0
    stream.received_hash = running_hash
    stream.received_sequence += len(messages) - known_count
    return int(len(messages) - known_count) * _MESSAGE_SIZE
