"""Applies the requests of sites, in the source region."""

from typing import Any

import numpy as np

from cerise.config.version_rules import (
    applies_version_7_rules,
    checks_cancellation_time,
    keeps_forgotten_outcomes,
    protects_outcomes,
    takes_epochs_from_manifest,
    withholds_terminations_in_rebuild,
)
from cerise.jit import compile_cold_subroutine, compile_loop_kernel, compile_subroutine
from cerise.native.buffers import view_records
from cerise.native.stages import OK
from cerise.protocol.codes import (
    HORIZON_INTERVAL_COUNT,
    INTERVAL_MS,
    MAX_POWER_KW,
    InvalidField,
    Kind,
    Reason,
    Status,
)
from cerise.protocol.records import REQUEST_DTYPE
from cerise.reservations.capacity.choices import choose_grant, choose_route
from cerise.reservations.capacity.ledger import set_status
from cerise.reservations.legacy.unverified_terminations import has_unverified_termination
from cerise.reservations.recovery.leases import NO_LEASE_BIT
from cerise.reservations.table.index import clear_row, insert_row, load_row
from cerise.reservations.table.layout import State
from cerise.reservations.table.memory import Record
from cerise.reservations.table.packing import Bytes
from cerise.reservations.table.prefetching import prefetch_lookups
from cerise.reservations.table.shifts import (
    REPEAT_FLAG,
    get_end_interval,
    get_id_time_ms,
    has_waiter,
    is_below_floors,
    is_inherited,
    is_replacement,
    set_sink,
)
from cerise.reservations.transitions.effects import (
    announce_hold,
    respond_with_shift,
    respond_without_shift,
    send_to_participants,
    set_requester,
)
from cerise.reservations.transitions.holds import record_hold_time
from cerise.reservations.transitions.options import (
    find_choice_validation_error,
    get_requested_sink,
    has_invalid_sink,
    has_options,
    is_retry,
    record_options,
)
from cerise.reservations.transitions.outcomes import (
    await_participants,
    complete_revocation,
    refuse_shift,
    start_cancellation,
)
from cerise.reservations.transitions.protection import has_unprotected_release, prefetch_outcome
from cerise.reservations.transitions.replacement import (
    find_replacement_error,
    is_replaceable,
    load_replaced_shift,
    pair_shifts,
)
from cerise.reservations.transitions.states import Event, has_transition
from cerise.reservations.transitions.witnesses import (
    insert_tombstone,
    protect_future_refusal,
    protect_tombstone,
)

_REQUEST_SIZE = REQUEST_DTYPE.itemsize


@compile_loop_kernel
def apply_requests(state: State, data: Bytes) -> int:
    """The stage that applies the REQUEST_DTYPE records in `data`."""
    requests = view_records(data, 0, len(data) // _REQUEST_SIZE, REQUEST_DTYPE)
    registers = state.registers[0]
    region, version = registers.region, registers.entry_version
    is_rebuilding = registers.rebuilding_mask != 0 and takes_epochs_from_manifest(version)
    for request_index, request in enumerate(requests):
        prefetch_lookups(state.table, requests, request_index)
        prefetch_outcome(state.queue, requests, request_index, Kind.CANCEL.value)
        validation_error = _find_format_validation_error(state, request)
        if validation_error != InvalidField.NONE:
            _reject_invalid(state, request, validation_error)
            continue
        if is_rebuilding:
            _reject_request(state, request, Reason.REBUILDING.value)
            continue
        row_index = load_row(state, request, region)
        if row_index >= 0 and not _is_retained_for_pair(state, state.table.rows[row_index]):
            _apply_to_known_shift(state, request, state.table.rows[row_index])
        else:
            _apply_to_unseen_id(state, request)
    return OK


@compile_subroutine
def _is_retained_for_pair(state: State, shift: Record) -> bool:
    """Return whether `shift` is past retention, and has a row only for its paired shift's booking.

    That row may be from a backup, and lack a termination that the peers have forgotten.
    """
    registers = state.registers[0]
    return bool(
        shift.status == Status.ACCEPTED
        and keeps_forgotten_outcomes(registers.entry_version)
        and is_below_floors(shift, registers.refusal_floor_ms, registers.retention_floor_interval)
    )


@compile_subroutine
def _reject_request(state: State, request: Record, reason: int) -> None:
    respond_without_shift(state, request, Status.REJECTED.value, reason, InvalidField.NONE.value)


@compile_subroutine
def _reject_invalid(state: State, request: Record, validation_error: int) -> None:
    respond_without_shift(
        state, request, Status.REJECTED.value, Reason.INVALID.value, validation_error
    )


@compile_subroutine
def _find_format_validation_error(state: State, request: Record) -> int:
    """Check what does not depend on the time."""
    if not Kind.RESERVE <= request.kind <= Kind.ACKNOWLEDGE_REVOCATION:
        return InvalidField.KIND.value
    if (request.id_high >> np.uint64(12)) & np.uint64(0xF) != 7:
        return InvalidField.ID_VERSION.value
    if request.kind != Kind.RESERVE:
        return InvalidField.NONE.value
    if not 0 < request.power_kw <= MAX_POWER_KW:
        return InvalidField.POWER.value
    if request.interval_count == 0:
        return InvalidField.EMPTY_WINDOW.value
    return find_choice_validation_error(state, request)


@compile_subroutine
def _may_have_lost_revocation(state: State, shift: Record) -> bool:
    version = state.registers[0].entry_version
    if protects_outcomes(version) and not applies_version_7_rules(version):
        return False
    losses = state.registers[0].losses
    for index in range(len(losses)):
        start_interval, ceiling_ms, last_timestamp = losses[index]
        if (
            shift.status == Status.ACCEPTED
            and get_end_interval(shift) > start_interval
            and get_id_time_ms(shift) <= ceiling_ms
            and (last_timestamp == 0 or np.int64(shift.decided_timestamp) <= last_timestamp)
        ):
            return True
    return False


@compile_subroutine
def _may_have_lost_release(state: State, shift: Record) -> bool:
    """Return whether `shift` is CANCELLING, but a lost log may have reported it as CANCELLED."""
    # A tombstone becomes CANCELLING only if it never committed, so it was not reported.
    if shift.status != Status.CANCELLING or shift.power_kw == 0:
        return False
    losses = state.registers[0].losses
    for index in range(len(losses)):
        _, ceiling_ms, last_timestamp = losses[index]
        if get_id_time_ms(shift) <= ceiling_ms and (
            last_timestamp == 0 or np.int64(shift.ended_timestamp) <= last_timestamp
        ):
            return True
    return False


@compile_subroutine
def _may_repeat_lost_termination(state: State, request: Record, shift: Record) -> bool:
    """Return whether `request` would end a shift whose termination a peer may still report."""
    registers = state.registers[0]
    if registers.rebuilding_mask == 0 or not withholds_terminations_in_rebuild(
        registers.entry_version
    ):
        return False
    if request.kind == Kind.ACKNOWLEDGE_REVOCATION:
        return _may_have_lost_revocation(state, shift)
    has_no_termination = shift.status == Status.ACCEPTED or shift.status == Status.PENDING
    return bool(request.kind == Kind.CANCEL and has_no_termination)


@compile_subroutine
def _may_cancel_used_time(state: State, request: Record, shift: Record) -> bool:
    """Return whether a cancellation at log time would end `shift` before its caller stopped it.

    A cancellation has its caller's Unix seconds in `start_interval`.
    """
    registers = state.registers[0]
    caller_time_ms = 1000 * np.int64(request.start_interval)
    return bool(
        request.kind == Kind.CANCEL
        and shift.status == Status.ACCEPTED
        and get_end_interval(shift) > registers.current_interval
        and caller_time_ms > max(registers.admission_ceiling_ms, INTERVAL_MS * shift.start_interval)
        and checks_cancellation_time(registers.entry_version)
    )


@compile_subroutine
def _apply_to_known_shift(state: State, request: Record, shift: Record) -> None:
    is_tombstone = shift.power_kw == 0
    if request.kind == Kind.RESERVE and not (is_tombstone or is_retry(request, shift)):
        _reject_invalid(state, request, InvalidField.ID_CONFLICT.value)
    elif _may_repeat_lost_termination(state, request, shift):
        _reject_request(state, request, Reason.REBUILDING.value)
    elif _may_cancel_used_time(state, request, shift):
        _reject_request(state, request, Reason.CLOCK_AHEAD.value)
    elif _may_have_lost_release(state, shift):
        set_requester(shift, request)
        _reject_request(state, request, Reason.REBUILDING.value)
    else:
        had_waiter = has_waiter(shift)
        reason = _stop_shift(state, request, shift)
        if has_waiter(shift):
            _replace_waiter(state, request, shift, had_waiter)
        respond_with_shift(state, request, shift, reason, 0)


@compile_subroutine
def _stop_shift(state: State, request: Record, shift: Record) -> Any:
    """Apply `request` if it cancels or acknowledges `shift`. Return the reason of its answer."""
    is_acknowledgement = request.kind == Kind.ACKNOWLEDGE_REVOCATION
    if not (is_acknowledgement or request.kind == Kind.CANCEL):
        return shift.reason + 0
    if has_transition(shift, Event.ACKNOWLEDGE):
        # While a report may still undo the replacement, the response is REBUILDING.
        if not (shift.reason == Reason.REPLACED and has_unverified_termination(state, shift)):
            complete_revocation(state, shift)
    elif is_acknowledgement:
        if _may_have_lost_revocation(state, shift):
            # The site has stopped the load for a revocation that the forced recovery lost.
            shift.reason = Reason.REGION_RECOVERED.value
            complete_revocation(state, shift)
    elif has_transition(shift, Event.CANCEL):
        has_ended = get_end_interval(shift) <= state.registers[0].current_interval
        if shift.status == Status.ACCEPTED and has_ended:
            return Reason.EXPIRED.value
        start_cancellation(state, shift)
    return shift.reason + 0


@compile_subroutine
def _replace_waiter(state: State, request: Record, shift: Record, had_waiter: bool) -> None:
    """A row has room for one waiter, so the previous one must ask again."""
    is_other = shift.tag != request.tag or shift.gateway_index != request.gateway_index
    if had_waiter and is_other:
        respond_with_shift(state, shift, shift, shift.reason, REPEAT_FLAG)
    set_requester(shift, request)


@compile_subroutine
def _has_lease(state: State) -> Any:
    return state.registers[0].unreachable_mask & NO_LEASE_BIT == 0


@compile_cold_subroutine
def _respond_without_lease(state: State, request: Record) -> None:
    """Reject `request` if the region is isolated. Otherwise have its gateway repeat it."""
    registers, outputs = state.registers[0], state.outputs
    region_mask = (1 << len(state.outboxes.epochs)) - 1
    if region_mask & ~(registers.unreachable_mask | 1 << registers.region) == 0:
        _reject_request(state, request, Reason.REGION_UNREACHABLE.value)
    elif request.gateway_index < len(outputs.responses):
        respond_without_shift(
            state, request, Status.PENDING.value, Reason.NONE.value, InvalidField.NONE.value
        )
        last_index = outputs.response_counts[request.gateway_index] - 1
        outputs.responses[request.gateway_index, last_index].flags |= REPEAT_FLAG


@compile_subroutine
def _respond_to_unseen_id(
    state: State, request: Record, status: int, reason: int, validation_error: int
) -> None:
    """Give an answer that is wrong if a group that has replaced this one knows the ID."""
    if _has_lease(state):
        respond_without_shift(state, request, status, reason, validation_error)
    else:
        _respond_without_lease(state, request)


@compile_subroutine
def _reject_new_shift(state: State, request: Record, validation_error: int) -> None:
    status, reason = Status.REJECTED.value, Reason.INVALID.value
    _respond_to_unseen_id(state, request, status, reason, validation_error)


@compile_subroutine
def _apply_to_unseen_id(state: State, request: Record) -> None:
    registers = state.registers[0]
    id_time_ms = get_id_time_ms(request)
    is_late = id_time_ms < registers.admission_floor_ms
    status, reason = Status.REJECTED.value, Reason.NONE.value
    awaits_old_lease = registers.log_time_ms < registers.admission_floor_ms
    awaits_old_lease &= applies_version_7_rules(registers.entry_version)
    if registers.rebuilding_mask != 0 or awaits_old_lease:
        # The ID may have been decided in the part of the log that was lost.
        _reject_request(state, request, Reason.REBUILDING.value)
        return
    if id_time_ms < registers.refusal_floor_ms:
        status = Status.FORGOTTEN.value
    elif request.kind == Kind.RESERVE and is_late:
        status, reason = Status.REFUSED.value, Reason.EXPIRED.value
    elif is_late or (request.kind != Kind.RESERVE and request.kind != Kind.CANCEL):
        reason = Reason.NOT_FOUND.value
    elif id_time_ms > registers.admission_ceiling_ms:
        reason = Reason.CLOCK_AHEAD.value
    elif request.kind == Kind.CANCEL:
        _insert_tombstone(state, request)
        return
    else:
        _decide_new_shift(state, request)
        return
    _respond_to_unseen_id(state, request, status, reason, InvalidField.NONE.value)


@compile_subroutine
def _insert_tombstone(state: State, request: Record) -> None:
    """Record a cancellation that has overtaken its request."""
    shift = insert_tombstone(state, request, state.registers[0].region)
    protect_tombstone(state, shift)
    respond_with_shift(state, request, shift, shift.reason, 0)


@compile_cold_subroutine
def _has_unprotected_refusal(state: State, shift: Record) -> bool:
    return bool(shift.status == Status.REFUSED and has_unprotected_release(state, shift))


@compile_subroutine
def _decide_new_shift(state: State, request: Record) -> None:
    """Hold the first line of a route and send the prepares, or refuse."""
    registers = state.registers[0]
    if request.start_interval < registers.current_interval:
        _reject_new_shift(state, request, InvalidField.PAST_WINDOW.value)
        return
    latest_end = get_end_interval(request) + request.max_delay_intervals
    if latest_end > registers.current_interval + 1 + HORIZON_INTERVAL_COUNT:
        _reject_new_shift(state, request, InvalidField.DISTANT_WINDOW.value)
        return
    if has_invalid_sink(state, request):
        _reject_new_shift(state, request, InvalidField.SINK.value)
        return
    replaced_index = load_replaced_shift(state, request, registers.region)
    validation_error = find_replacement_error(state, request, replaced_index)
    if replaced_index >= 0 and _has_unprotected_refusal(state, state.table.rows[replaced_index]):
        # The replaced shift counts as undecided, since an error would show its refusal.
        validation_error = InvalidField.NONE.value
    if is_replacement(request) and validation_error != InvalidField.NONE:
        _reject_new_shift(state, request, validation_error)
        return
    if replaced_index >= 0 and is_inherited(state.table.rows[replaced_index]):
        # The site may know that the replaced shift is accepted, so it must not be refused as
        # undecided.
        _reject_request(state, request, Reason.NO_LEADER.value)
        return
    shift = insert_row(state.table, request, registers.region)
    set_requester(shift, request)
    set_sink(shift.route, get_requested_sink(request))
    if has_options(request):
        record_options(shift, request)
        if is_replacement(request) and replaced_index < 0:
            reason, flags = Reason.REPLACEMENT_PENDING.value, 0
        else:
            reason, flags = _plan_flexible_shift(state, shift, replaced_index)
    else:
        reason, flags = choose_route(state, shift, request.route_mask), 0
    if reason != Reason.NONE:
        if _has_lease(state):
            refuse_shift(state, shift, reason)
            protect_future_refusal(state, shift)
        else:
            clear_row(shift, request, registers.region)
            _respond_without_lease(state, request)
        return
    set_status(state, shift, Status.PENDING.value, flags)
    record_hold_time(state, shift)
    await_participants(shift)
    send_to_participants(state, shift, Kind.PREPARE.value)
    announce_hold(state, shift)


@compile_cold_subroutine
def _plan_flexible_shift(state: State, shift: Record, replaced_index: int) -> tuple[int, int]:
    if replaced_index >= 0 and state.table.rows[replaced_index].status == Status.REVOKED:
        return Reason.REPLACED_SHIFT_REVOKED.value, 0
    if replaced_index >= 0 and not is_replaceable(state, state.table.rows[replaced_index]):
        return Reason.REPLACEMENT_PENDING.value, 0
    reason, flags = choose_grant(state, shift, replaced_index)
    if replaced_index >= 0 and reason == Reason.NONE:
        pair_shifts(state, state.table.rows[replaced_index], shift)
    return reason, flags
