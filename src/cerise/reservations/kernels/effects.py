"""Emits stream messages, which are replicated state, and answers, which are not."""

from typing import Any

from cerise.jit import compile_subroutine
from cerise.protocol.codes import NO_DIRECTION, Kind
from cerise.protocol.records import OPERATION_DTYPE
from cerise.reservations.kernels.layout import State
from cerise.reservations.kernels.memory import Record, copy_prefix, load_word, mix_word
from cerise.reservations.kernels.shifts import count_hops
from cerise.reservations.kernels.source_times import attach_times, clear_offsets
from cerise.reservations.kernels.table import clear_outcome

_WORD_COUNT = OPERATION_DTYPE.itemsize // 8


@compile_subroutine
def hash_message(running_hash: Any, message: Record) -> Any:
    for word_index in range(_WORD_COUNT):
        running_hash = mix_word(running_hash, load_word(message, word_index))
    return running_hash


@compile_subroutine
def start_message(state: State, peer: int, shift: Record, kind: int, reason: int) -> Record:
    """Return the next message to `peer`. The caller may edit it and must call `finish_message`."""
    stream = state.outboxes.streams[peer]
    capacity = state.outboxes.messages.shape[1]
    if stream.next_sequence - stream.acknowledged_sequence == capacity:
        raise OverflowError("an outbox is full")
    message = state.outboxes.messages[peer, stream.next_sequence & (capacity - 1)]
    copy_prefix(message, shift)
    message.kind = kind
    message.reason = reason
    # A sealed row's `tag` is its checksum, which differs between replicas.
    message.tag = 0
    message.gateway_index = 0
    return message


@compile_subroutine
def finish_message(state: State, peer: int, message: Record) -> None:
    stream = state.outboxes.streams[peer]
    hashes = state.outboxes.hashes
    stream.sent_hash = hash_message(stream.sent_hash, message)
    hashes[peer, stream.next_sequence & (hashes.shape[1] - 1)] = stream.sent_hash
    stream.next_sequence += 1


@compile_subroutine
def send_message(state: State, peer: int, shift: Record, kind: int, reason: int) -> None:
    finish_message(state, peer, start_message(state, peer, shift, kind, reason))


@compile_subroutine
def sends_times(state: State) -> Any:
    """Return False for an entry of version 1, which must send what it sent before an upgrade."""
    return state.registers[0].entry_version != 1


@compile_subroutine
def send_shift(state: State, peer: int, shift: Record, kind: int) -> None:
    """Send `kind` with the stored shift's reason and, if that kind carries them, its times."""
    message = start_message(state, peer, shift, kind, shift.reason)
    if kind != Kind.PREPARE and kind != Kind.ABORT and sends_times(state):
        attach_times(message, shift)
    finish_message(state, peer, message)


@compile_subroutine
def send_to_participants(state: State, shift: Record, kind: int) -> None:
    """Send `kind` to the destination and every transit region."""
    for hop in range(count_hops(shift.route)):
        send_shift(state, state.routing.importers[shift.route[hop]], shift, kind)


@compile_subroutine
def _append_answer(state: State, gateway_index: int, source: Record) -> Record:
    outputs = state.outputs
    answer = outputs.answers[gateway_index, outputs.counts[gateway_index]]
    outputs.counts[gateway_index] += 1
    copy_prefix(answer, source)
    return answer


@compile_subroutine
def answer_with_shift(
    state: State, request: Record, shift: Record, reason: int, flags: int
) -> None:
    """Answer `request` with the shift's state. A shift can stand for the request it awaits."""
    if request.gateway_index < len(state.outputs.answers):
        answer = _append_answer(state, request.gateway_index, shift)
        clear_offsets(answer)
        answer.kind = request.kind
        answer.tag = request.tag
        answer.gateway_index = request.gateway_index
        answer.reason = reason
        answer.flags |= flags


@compile_subroutine
def answer_waiter(state: State, shift: Record) -> None:
    """Answer the request that last asked about the shift."""
    answer_with_shift(state, shift, shift, shift.reason, 0)


@compile_subroutine
def answer_without_shift(
    state: State, request: Record, status: int, reason: int, defect: int
) -> None:
    """Answer a request that found and changed nothing."""
    if request.gateway_index < len(state.outputs.answers):
        answer = _append_answer(state, request.gateway_index, request)
        clear_outcome(answer, state.registers[0].region)
        answer.route[:] = NO_DIRECTION
        answer.status = status
        answer.reason = reason
        answer.defect = defect


@compile_subroutine
def announce_revocation(state: State, shift: Record) -> None:
    outputs = state.outputs
    if len(outputs.answers) > 0:
        revocation = outputs.revocations[outputs.counts[-2]]
        copy_prefix(revocation, shift)
        clear_offsets(revocation)
        outputs.counts[-2] += 1


@compile_subroutine
def announce_hold(state: State, shift: Record) -> None:
    """Have the leader start the shift's timeout."""
    outputs = state.outputs
    if len(outputs.answers) > 0:
        copy_prefix(outputs.new_holds[outputs.counts[-1]], shift)
        outputs.counts[-1] += 1
