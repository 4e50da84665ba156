"""Emits stream messages, which are replicated state, and answers, which are not."""

from typing import Any

from cerise.config.version_rules import (
    counts_late_terminations,
    keeps_forgotten_outcomes,
    withholds_terminations_in_rebuild,
)
from cerise.jit import compile_cold_subroutine, compile_subroutine
from cerise.protocol.codes import NO_DIRECTION, Kind, Reason, Status
from cerise.reservations.capacity.availability import CheckResult
from cerise.reservations.records import (
    INHERITED_OUTCOME_FLAG,
    LIMITING_INTERVAL_MASK,
    MAX_PUBLIC_REVISION,
    MESSAGE_DTYPE,
    OPTIONS_MESSAGE_DTYPE,
    OUTCOME_MESSAGE_DTYPE,
    REPEATED_OUTCOME_FLAG,
    REPLY_MESSAGE_DTYPE,
)
from cerise.reservations.table.causes import encode_cause, get_cause
from cerise.reservations.table.index import initialize_shift
from cerise.reservations.table.layout import State
from cerise.reservations.table.memory import (
    Record,
    clear_record,
    copy_prefix,
    create_record_cast,
    load_word,
    mix_word,
    prefetch_record,
)
from cerise.reservations.table.overlaps import get_overlap, has_overlap, pack_overlap
from cerise.reservations.table.shifts import (
    count_hops,
    get_attested_mask,
    get_limiting_counter,
    get_sink,
    has_release_offset,
    is_below_floors,
    is_flexible,
    is_forgotten,
    is_holding,
    is_inherited,
    is_unacknowledged,
    set_sink,
    view_as_revoked,
)
from cerise.reservations.table.source_times import attach_times
from cerise.reservations.transitions.holds import get_hold_offset
from cerise.reservations.transitions.options import copy_options

_WORD_COUNT = MESSAGE_DTYPE.itemsize // 8
_PREFETCH_DISTANCE = 16

view_as_outcome = create_record_cast(OUTCOME_MESSAGE_DTYPE)
view_as_reply = create_record_cast(REPLY_MESSAGE_DTYPE)
_view_as_options = create_record_cast(OPTIONS_MESSAGE_DTYPE)


@compile_subroutine
def hash_message(running_hash: Any, message: Record) -> Any:
    for word_index in range(_WORD_COUNT):
        running_hash = mix_word(running_hash, load_word(message, word_index))
    return running_hash


@compile_subroutine
def start_message(state: State, peer: int) -> Record:
    """Return the next message to `peer`. The caller must fill it and call `finish_message`."""
    stream = state.outboxes.streams[peer]
    capacity = state.outboxes.messages.shape[1]
    first_sequence = max(stream.acknowledged_sequence, state.outboxes.spilled_sequences[peer])
    if stream.next_sequence - first_sequence == capacity:
        raise OverflowError("an outbox is full")
    # The message is hashed as soon as it is written, which would wait for its cache line.
    later_index = (stream.next_sequence + _PREFETCH_DISTANCE) & (capacity - 1)
    prefetch_record(state.outboxes.messages[peer, later_index])
    return state.outboxes.messages[peer, stream.next_sequence & (capacity - 1)]


@compile_subroutine
def start_message_about(state: State, peer: int, shift: Record, kind: int, reason: int) -> Record:
    message = start_message(state, peer)
    copy_prefix(message, shift)
    message.kind = kind
    message.reason = reason
    message.reserved[:] = 0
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
    """Send `kind` with the key, booking and route of a row or a received message."""
    finish_message(state, peer, start_message_about(state, peer, shift, kind, reason))


@compile_subroutine
def send_reply(
    state: State, source: int, shift: Record, kind: int, check_result: CheckResult
) -> None:
    """Send `source` a VOTE or REVOKE about one of this region's counters."""
    message = start_message_about(state, source, shift, kind, check_result.reason)
    reply = view_as_reply(message)
    reply.limiting_interval = check_result.limiting_interval
    reply.free_kw = check_result.free_kw
    reply.granted_kw = check_result.granted_kw
    finish_message(state, source, message)


@compile_subroutine
def send_shift(state: State, peer: int, shift: Record, kind: int) -> None:
    """Send `kind` with the row's reason and, if that kind carries them, its options and times."""
    _send_flagged_shift(state, peer, shift, kind, 0)


@compile_cold_subroutine
def repeat_outcome(state: State, participant: int, shift: Record) -> None:
    """Send a RESTORE or RELEASE with transitions that `participant` may already know."""
    version = state.registers[0].entry_version
    has_termination = shift.ended_timestamp != 0 and counts_late_terminations(version)
    kind = Kind.RESTORE.value if is_holding(shift) else Kind.RELEASE.value
    _send_flagged_shift(state, participant, shift, kind, REPEATED_OUTCOME_FLAG * has_termination)


@compile_cold_subroutine
def repeat_to_participants(state: State, shift: Record) -> None:
    for hop in range(count_hops(shift.route)):
        repeat_outcome(state, state.routing.importers[shift.route[hop]] + 0, shift)


@compile_subroutine
def _send_flagged_shift(state: State, peer: int, shift: Record, kind: int, flags: Any) -> None:
    finish_message(state, peer, start_shift_message(state, peer, shift, kind, flags))


@compile_subroutine
def start_shift_message(state: State, peer: int, shift: Record, kind: int, flags: Any) -> Record:
    """Send the OPTIONS message of `shift` if it needs one, and return its unfinished message."""
    outcome_flags = flags | INHERITED_OUTCOME_FLAG * is_inherited(shift)
    attested_mask = get_attested_mask(shift)
    has_release_state = attested_mask != 0 or (has_release_offset(shift) and not is_holding(shift))
    has_options = is_flexible(shift) and kind != Kind.COMMIT and kind != Kind.ABORT
    packed_value = 0 if kind == Kind.ABORT else get_overlap(shift) | get_cause(state, shift)
    if has_release_state or has_options or outcome_flags != 0 or packed_value != 0:
        message = start_message(state, peer)
        clear_record(message)
        message.kind = Kind.OPTIONS.value
        message.site_key = shift.site_key
        options = _view_as_options(message)
        copy_options(options, shift)
        options.outcome_flags = outcome_flags
        if packed_value != 0:
            pack_overlap(options, shift, packed_value)
        if has_release_state:
            options.attested_mask = attested_mask
            options.release_offset_ms = view_as_revoked(shift).release_offset_ms
        elif packed_value != 0 and shift.status == Status.REFUSED:
            options.release_offset_ms = shift.free_kw
        finish_message(state, peer, message)
    message = start_message_about(state, peer, shift, kind, shift.reason + 0)
    if kind != Kind.PREPARE and kind != Kind.ABORT:
        attach_times(view_as_outcome(message), shift)
    elif kind == Kind.ABORT and encode_cause(state, shift) != 0:
        # An OPTIONS message would add a third to the traffic of a refusal.
        refusal = view_as_reply(message)
        refusal.granted_kw, refusal.free_kw = encode_cause(state, shift), shift.free_kw
    if kind == Kind.PREPARE or kind == Kind.REPORT_HOLD:
        view_as_outcome(message).acceptance_offset_ms = get_hold_offset(state, shift)
    return message


@compile_subroutine
def send_to_participants(state: State, shift: Record, kind: int) -> None:
    """Send `kind` to the destination and every transit region."""
    for hop in range(count_hops(shift.route)):
        send_shift(state, state.routing.importers[shift.route[hop]] + 0, shift, kind)


@compile_subroutine
def send_revocation_update(state: State, shift: Record, kind: int) -> None:
    """Send `kind` to the participants of `shift`, whose revocation was sent before."""
    flags = REPEATED_OUTCOME_FLAG * keeps_forgotten_outcomes(state.registers[0].entry_version)
    for hop in range(count_hops(shift.route)):
        participant = state.routing.importers[shift.route[hop]] + 0
        _send_flagged_shift(state, participant, shift, kind, flags)


@compile_subroutine
def set_requester(record: Record, request: Record) -> None:
    """Address an answer, or a row's later answer, to `request`."""
    record.kind = request.kind
    record.tag = request.tag
    record.gateway_index = request.gateway_index


@compile_subroutine
def append_response(state: State, gateway_index: int) -> Record:
    outputs = state.outputs
    outputs.response_counts[gateway_index] += 1
    return outputs.responses[gateway_index, outputs.response_counts[gateway_index] - 1]


@compile_subroutine
def copy_to_response(response: Record, shift: Record) -> None:
    copy_prefix(response, shift)
    response.reserved = response.validation_error = 0
    if shift.status == Status.REVOKED:
        response.free_kw = 0
        if has_overlap(shift):
            response.limiting_interval = 0
    if shift.limiting_direction != NO_DIRECTION:
        response.validation_error = get_limiting_counter(shift)
        response.limiting_interval &= LIMITING_INTERVAL_MASK
    sink = get_sink(shift.route)
    if sink != 0:
        response.reserved = sink
        set_sink(response.route, 0)
    response.revision = min(shift.revision, MAX_PUBLIC_REVISION)


@compile_subroutine
def is_revocation_withheld(state: State, shift: Record) -> Any:
    """Return whether the shift is replaced, but a report may still have an earlier cancellation."""
    registers = state.registers[0]
    return (
        registers.rebuilding_mask != 0
        and withholds_terminations_in_rebuild(registers.entry_version)
        and shift.reason == Reason.REPLACED
        and is_unacknowledged(shift)
    )


@compile_subroutine
def _may_be_outdated(state: State, shift: Record) -> Any:
    """Return whether a report that the rebuild awaits may change the shift's decision."""
    if shift.status == Status.REFUSED or is_revocation_withheld(state, shift):
        return True
    refusal_floor_ms = state.registers[0].reported_refusal_floor_ms
    floor_interval = state.registers[0].reported_retention_floor_interval
    if is_forgotten(shift, refusal_floor_ms, floor_interval):
        return True
    if shift.status == Status.ACCEPTED and is_below_floors(shift, refusal_floor_ms, floor_interval):
        return True
    for hop in range(count_hops(shift.route)):
        if state.registers[0].rebuilding_mask >> state.routing.importers[shift.route[hop]] & 1:
            return shift.status == Status.ACCEPTED
    return False


@compile_subroutine
def respond_with_shift(
    state: State, request: Record, shift: Record, reason: int, flags: int
) -> None:
    """Answer `request` with the shift's state. A shift can stand for the request it awaits."""
    if state.registers[0].rebuilding_mask != 0 and _may_be_outdated(state, shift):
        respond_without_shift(state, request, Status.REJECTED.value, Reason.REBUILDING.value, 0)
    elif request.gateway_index < len(state.outputs.responses):
        response = append_response(state, request.gateway_index)
        copy_to_response(response, shift)
        set_requester(response, request)
        response.reason = reason
        response.flags |= flags


@compile_subroutine
def respond_to_waiter(state: State, shift: Record) -> None:
    """Answer the request that last asked about the shift."""
    respond_with_shift(state, shift, shift, shift.reason, 0)


@compile_subroutine
def respond_without_shift(
    state: State, request: Record, status: int, reason: int, validation_error: int
) -> None:
    """Answer a request that found and changed nothing."""
    if request.gateway_index < len(state.outputs.responses):
        response = append_response(state, request.gateway_index)
        initialize_shift(response, request, state.registers[0].region)
        set_requester(response, request)
        response.status = status
        response.reason = reason
        response.validation_error = validation_error


@compile_subroutine
def announce_revocation(state: State, shift: Record) -> None:
    outputs = state.outputs
    if len(outputs.responses) > 0 and not is_revocation_withheld(state, shift):
        copy_to_response(outputs.revocations[outputs.counts[0].revocation_count], shift)
        outputs.counts[0].revocation_count += 1


@compile_subroutine
def announce_hold(state: State, shift: Record) -> None:
    """Have the leader start the shift's timeout."""
    outputs = state.outputs
    if len(outputs.responses) > 0:
        copy_prefix(outputs.new_holds[outputs.counts[0].hold_count], shift)
        outputs.counts[0].hold_count += 1
