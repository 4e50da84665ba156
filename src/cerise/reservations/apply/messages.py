"""Applies the messages of another region: two-phase commit, cancellation and revocation."""

from typing import Any

import numpy as np

from cerise.config.version_rules import (
    accepts_at_hold_time,
    bounds_time_error,
    keeps_finished_shifts,
    protects_outcomes,
    records_release_times,
    remembers_quota_refusals,
    verifies_peer_messages,
)
from cerise.jit import compile_cold_subroutine, compile_loop_kernel, compile_subroutine
from cerise.native.buffers import view_records
from cerise.native.stages import OK
from cerise.protocol.codes import Kind, Reason, Status
from cerise.reservations.capacity.availability import (
    CheckResult,
    check_capacity,
    find_unrestorable_interval,
)
from cerise.reservations.capacity.counters import (
    encode_limit,
    find_further_counter,
    find_limiting_direction,
    find_owned_direction,
    holds_counter_of,
)
from cerise.reservations.capacity.ledger import set_booking, set_status
from cerise.reservations.capacity.quota_refusals import encode_excluded_starts
from cerise.reservations.legacy.inheritance import (
    count_inherited_vote,
    follow_inheritance,
    repeat_lost_vote,
)
from cerise.reservations.records import MESSAGE_DTYPE, REPEATED_OUTCOME_FLAG
from cerise.reservations.recovery.markers import apply_marker
from cerise.reservations.recovery.rebuilding import (
    apply_broadcast_termination,
    apply_refusal_report,
    apply_report,
    import_total,
    report_untimed_release,
    revoke_refused_shift,
)
from cerise.reservations.recovery.time_leads import apply_lead
from cerise.reservations.recovery.watermarks import apply_resend_request, apply_watermark
from cerise.reservations.table.causes import set_refusal_cause
from cerise.reservations.table.clock import compute_first_unfinished_interval
from cerise.reservations.table.index import find_live_row, insert_row, load_row
from cerise.reservations.table.layout import State
from cerise.reservations.table.memory import Record, clear_record, copy_prefix
from cerise.reservations.table.packing import Bytes
from cerise.reservations.table.prefetching import prefetch_lookups
from cerise.reservations.table.shifts import (
    CURTAILING_FLAG,
    apply_grant,
    find_hop,
    get_end_interval,
    is_flexible,
    is_holding,
    is_inherited,
    is_replacement,
    set_limiting_line,
    was_accepted,
)
from cerise.reservations.table.source_times import unpack_window
from cerise.reservations.transitions.attestation import apply_attestation_message
from cerise.reservations.transitions.effects import (
    send_message,
    send_reply,
    view_as_outcome,
    view_as_reply,
)
from cerise.reservations.transitions.holds import get_hold_offset, get_restoring_mask, is_vote_late
from cerise.reservations.transitions.late_terminations import (
    count_late_termination,
    find_late_row,
    may_undo_forgotten_outcome,
)
from cerise.reservations.transitions.merging import (
    adopt_booking,
    copy_route_and_options,
    insert_lost_shift,
    merge_outcome,
    read_outcome,
    trim_power,
)
from cerise.reservations.transitions.message_kinds import (
    CANCEL_LOST_BOOKING,
    REPEAT_VOTE,
    get_message_kind,
)
from cerise.reservations.transitions.outcomes import (
    accept_shift,
    count_release,
    curtail_shift,
    note_no_vote,
    refuse_hold,
    refuse_shift,
)
from cerise.reservations.transitions.protection import prefetch_outcome
from cerise.reservations.transitions.replacement import (
    is_replaceable,
    load_replaced_shift,
    pair_shifts,
    restore_pair,
)
from cerise.reservations.transitions.states import Event, has_transition
from cerise.reservations.transitions.witnesses import (
    apply_witness_message,
    is_tombstone,
    protect_future_refusal,
    restore_tombstone,
    restore_witness,
)

_MESSAGE_SIZE = MESSAGE_DTYPE.itemsize


@compile_loop_kernel
def apply_messages(state: State, data: Bytes, peer: int) -> int:
    """The stage that applies the MESSAGE_DTYPE records in `data`."""
    messages = view_records(data, 0, len(data) // _MESSAGE_SIZE, MESSAGE_DTYPE)
    options = state.outboxes.received_options[peer]
    for message_index, message in enumerate(messages):
        prefetch_lookups(state.table, messages, message_index)
        prefetch_outcome(state.queue, messages, message_index, Kind.RELEASED.value)
        if message.kind == Kind.OPTIONS:
            copy_prefix(options, message)
            continue
        _apply_message(state, peer, message)
        clear_record(options)
    return OK


@compile_subroutine
def _apply_message(state: State, peer: int, message: Record) -> None:
    kind = get_message_kind(message)
    if kind == Kind.PREPARE:
        _apply_prepare(state, peer, message)
    elif kind == Kind.COMMIT or kind == Kind.ABORT:
        _apply_decision(state, peer, message)
    elif Kind.VOTE <= kind <= Kind.REVOKE:
        _apply_reply(state, peer, message)
    elif kind == Kind.RELEASE or kind == Kind.RESTORE:
        _apply_source_record(state, peer, message)
        if kind == Kind.RESTORE:
            restore_pair(state, message, peer)
    elif kind == Kind.WITNESS:
        apply_witness_message(state, peer, message)
    elif kind == Kind.ATTESTATION or Kind.REPORT_ATTESTATION <= kind <= Kind.REQUEST_ATTESTATION:
        apply_attestation_message(state, peer, message)
    else:
        _apply_recovery_message(state, peer, message, kind)


@compile_subroutine
def _apply_recovery_message(state: State, peer: int, message: Record, kind: int) -> None:
    if kind == Kind.REPORT_RELEASE and is_tombstone(state, message):
        restore_tombstone(state, peer, message)
    elif kind == Kind.REPORT or kind == Kind.REPORT_RELEASE or kind == Kind.REPORT_HOLD:
        apply_report(state, peer, message)
        restore_witness(state, peer, message)
        restore_pair(state, message, state.registers[0].region)
    elif kind == Kind.REPORT_REFUSAL:
        apply_refusal_report(state, peer, message)
        restore_witness(state, peer, message)
    elif kind == Kind.REPLACED or kind == CANCEL_LOST_BOOKING:
        apply_broadcast_termination(state, peer, message)
    elif kind == REPEAT_VOTE:
        repeat_lost_vote(state, peer, message)
    elif kind == Kind.TOTAL:
        import_total(state, peer, message)
    elif kind == Kind.RESEND_FINISHED or kind == Kind.REPORTS_FINISHED:
        apply_marker(state, peer, message)
    elif kind == Kind.WATERMARK:
        apply_watermark(state, peer, message)
    elif kind == Kind.RESEND_REQUEST:
        apply_resend_request(state, peer, message)
    elif kind == Kind.TIME_LEAD:
        apply_lead(state, peer, message)


@compile_subroutine
def _apply_prepare(state: State, source: int, prepare: Record) -> None:
    """Record the shift, holding the counters that it uses in this region, and vote."""
    registers, options = state.registers[0], state.outboxes.received_options[source]
    version = registers.entry_version
    check_result = CheckResult(Reason.NONE.value, 0, 0, prepare.power_kw + 0)
    row_index, replaced_index = load_row(state, prepare, source), -1
    direction = find_owned_direction(state.ledger, prepare)
    further_counter = find_further_counter(state, prepare)
    is_transit = prepare.destination != registers.region
    if row_index >= 0:
        check_result = _repeat_vote(state, state.table.rows[row_index], prepare, direction)
    elif bounds_time_error(version) and registers.unreachable_mask >> registers.region & 1:
        check_result = CheckResult(Reason.REGION_UNREACHABLE.value, 0, 0, 0)
    elif is_transit or further_counter >= 0 or (direction >= 0 and verifies_peer_messages(version)):
        start = np.int64(prepare.start_interval)
        if not is_transit and further_counter >= 0:
            start = encode_limit(state, further_counter, start)
        # A resend may repeat a prepare, and a no vote must not turn into a hold.
        may_repeat = accepts_at_hold_time(version) and registers.unreported_mask >> source & 1 != 0
        if (is_transit and direction < 0) or registers.rebuilding_mask != 0 or may_repeat:
            # The line is missing from this region's topology, or its bookings are incomplete.
            check_result = CheckResult(Reason.LINE_CLOSED.value, start, 0, 0)
        elif bounds_time_error(version) and prepare.start_interval < registers.current_interval:
            # No limit change reaches that interval, although it may be to come for the source.
            check_result = CheckResult(Reason.EXPIRED.value, start, 0, 0)
        else:
            if is_replacement(options):
                replaced_index = _find_replaced_shift(state, source, prepare)
            required_kw = options.min_power_kw or prepare.power_kw
            check_result = check_capacity(state, direction, prepare, required_kw, replaced_index)
    if row_index < 0 and check_result.reason == Reason.NONE:
        shift = insert_row(state.table, prepare, source)
        copy_route_and_options(state, shift, source, prepare)
        shift.acceptance_offset_ms = get_hold_offset(state, view_as_outcome(prepare))
        if replaced_index >= 0:
            pair_shifts(state, state.table.rows[replaced_index], shift)
        set_booking(state, shift, Status.PENDING.value, 0, check_result.granted_kw)
    reason, limiting_interval, free_kw, granted_kw = check_result
    if not is_flexible(options):
        granted_kw = 0
    elif (reason == Reason.QUOTA or reason == Reason.CAPACITY) and remembers_quota_refusals(
        version
    ):
        granted_kw = encode_excluded_starts(state, prepare, options, replaced_index, check_result)
    check_result = CheckResult(reason, limiting_interval, free_kw, granted_kw)
    send_reply(state, source, prepare, Kind.VOTE.value, check_result)


@compile_subroutine
def _repeat_vote(state: State, shift: Record, prepare: Record, direction: int) -> CheckResult:
    """Vote on a known shift. A prepare is repeated only after a forced recovery."""
    # A source that has lost a flexible shift may have made another choice for it.
    is_other_choice = is_flexible(shift) and (
        shift.start_interval != prepare.start_interval
        or find_owned_direction(state.ledger, shift) != direction
    )
    if is_other_choice or not is_holding(shift):
        return CheckResult(Reason.EXPIRED.value, 0, 0, 0)
    return CheckResult(Reason.NONE.value, 0, 0, shift.power_kw + 0)


@compile_cold_subroutine
def _find_replaced_shift(state: State, source: int, prepare: Record) -> Any:
    """Return the row index of the replaced shift if the prepare can reuse a counter, or else -1."""
    replaced_index = load_replaced_shift(state, state.outboxes.received_options[source], source)
    if replaced_index < 0:
        return -1
    replaced = state.table.rows[replaced_index]
    # An `id_high` of 0, which no UUIDv7 has, would read as having no paired shift.
    has_valid_ids = replaced.id_high != 0 and prepare.id_high != 0
    can_lend = has_valid_ids and is_replaceable(state, replaced)
    return replaced_index if can_lend and holds_counter_of(state, replaced, prepare) else -1


@compile_subroutine
def _apply_decision(state: State, source: int, decision: Record) -> None:
    """Keep or release a hold, as the source has decided."""
    row_index = load_row(state, decision, source)
    if row_index < 0:
        return
    shift = state.table.rows[row_index]
    if decision.kind == Kind.COMMIT and has_transition(shift, Event.COMMIT):
        shift.acceptance_offset_ms = view_as_outcome(decision).acceptance_offset_ms
        flags, power_kw = shift.flags & CURTAILING_FLAG, trim_power(shift, decision.power_kw + 0)
        set_booking(state, shift, Status.ACCEPTED.value, flags, power_kw)
    elif decision.kind == Kind.ABORT and has_transition(shift, Event.ABORT):
        if was_accepted(shift) and keeps_finished_shifts(state.registers[0].entry_version):
            # The source has forgotten the shift or seen it finish, and so will not release it.
            set_status(state, shift, shift.status, 0)
        else:
            shift.reason, refusal = decision.reason, view_as_reply(decision)
            set_refusal_cause(state, shift, refusal.granted_kw + 0, refusal.free_kw + 0)
            set_status(state, shift, Status.REFUSED.value, 0)
    follow_inheritance(state, shift, 0)


@compile_subroutine
def _apply_source_record(state: State, source: int, message: Record) -> None:
    """Apply a RELEASE or RESTORE."""
    row_index, outcome = load_row(state, message, source), read_outcome(state, source, message)
    outcome_flags = state.outboxes.received_options[source].outcome_flags + 0
    if row_index < 0:
        row_index = find_late_row(state, message, source)
    # A shift that was revoked while undecided may be running, on a hold that this region has lost.
    is_lost_hold = (
        message.kind == Kind.RESTORE
        and records_release_times(state.registers[0].entry_version)
        and get_restoring_mask(state) >> source & 1 != 0
    )
    # After a no vote, this region may be the only one that receives the cancellation.
    is_protecting = (
        message.kind == Kind.RELEASE
        and message.reason == Reason.NONE
        and protects_outcomes(state.registers[0].entry_version)
    )
    is_recorded = outcome.acceptance_offset_ms != 0 or is_lost_hold or is_protecting
    is_missing = row_index < 0 and is_recorded
    has_new_termination = (
        outcome.termination_offset_ms != 0 and not outcome_flags & REPEATED_OUTCOME_FLAG
    )
    if is_missing and (
        has_new_termination or not may_undo_forgotten_outcome(state, source, message, outcome)
    ):
        if message.kind == Kind.RESTORE and not _admit_restored_shift(state, source, message):
            return
        row_index = insert_lost_shift(state, source, message, source)
        if has_new_termination:
            count_late_termination(state, state.table.rows[row_index], outcome)
    if row_index >= 0:
        shift = state.table.rows[row_index]
        was_refused = shift.status == Status.REFUSED
        adds_acceptance = outcome.acceptance_offset_ms != 0 and not was_accepted(shift)
        is_adopted = adds_acceptance and adopt_booking(state, shift, source, message)
        merge_outcome(state, shift, outcome)
        follow_inheritance(state, shift, outcome_flags)
        if is_adopted and was_refused:
            revoke_refused_shift(state, source, shift)
        if message.kind == Kind.RESTORE and outcome.termination_offset_ms != 0:
            report_untimed_release(state, source, shift)
    if message.kind == Kind.RELEASE:
        send_message(state, source, message, Kind.RELEASED.value, Reason.NONE.value)


@compile_subroutine
def _admit_restored_shift(state: State, source: int, message: Record) -> Any:
    """Return whether an unknown shift may be booked. If not, ask its source to revoke it."""
    if not verifies_peer_messages(state.registers[0].entry_version):
        return True
    interval = find_unrestorable_interval(state, message, unpack_window(view_as_outcome(message)))
    if interval >= 0:
        check_result = CheckResult(Reason.CURTAILED.value, interval, 0, 0)
        send_reply(state, source, message, Kind.REVOKE.value, check_result)
    return interval < 0


@compile_subroutine
def _has_finished(state: State, shift: Record) -> Any:
    """Return whether `shift` has run to its end, so that a late request must not revoke it."""
    return (
        shift.status == Status.ACCEPTED
        and keeps_finished_shifts(state.registers[0].entry_version)
        and get_end_interval(shift) <= compute_first_unfinished_interval(state.registers)
    )


@compile_subroutine
def _apply_reply(state: State, participant: int, message: Record) -> None:
    """Apply a participant's vote, release confirmation or revocation request."""
    region, reply = state.registers[0].region, view_as_reply(message)
    # Only an inherited hold counts votes after it has ended, and so may have left the live table.
    if reply.kind == Kind.VOTE and state.registers[0].inherited_count == 0:
        row_index = find_live_row(state.table, message, region)
    else:
        row_index = load_row(state, message, region)
    if row_index < 0:
        return
    shift = state.table.rows[row_index]
    hop = find_hop(state.routing.importers, shift.route, participant)
    if hop < 0:
        return
    direction = find_limiting_direction(state, shift, hop, reply)
    if reply.kind == Kind.VOTE:
        _apply_vote(state, shift, reply, hop, direction)
    elif reply.kind == Kind.RELEASED:
        if has_transition(shift, Event.RELEASED):
            count_release(state, shift, hop)
    elif _has_finished(state, shift):
        # The participant then stops awaiting the revocation.
        send_message(state, participant, shift, Kind.ABORT.value, Reason.EXPIRED.value)
    else:
        curtail_shift(state, shift, direction, reply.limiting_interval)


@compile_subroutine
def _apply_vote(state: State, shift: Record, vote: Record, hop: int, direction: int) -> None:
    """Count the vote of the region at the end of `route[hop]` on its line `direction`."""
    # The site of an inherited hold may have been told `accepted`.
    may_time_out = not is_inherited(shift)
    if is_inherited(shift):
        count_inherited_vote(state, shift, hop, vote)
    if not has_transition(shift, Event.VOTE):
        return
    shift.awaited_mask &= ~(1 << hop)
    if vote.reason != Reason.NONE:
        set_limiting_line(shift, direction, vote.limiting_interval, vote.free_kw)
        refuse_shift(state, shift, note_no_vote(state, shift, vote))
        protect_future_refusal(state, shift)
        return
    power_kw = apply_grant(shift, shift.power_kw, vote.granted_kw)
    if power_kw != shift.power_kw:
        set_booking(state, shift, shift.status + 0, shift.flags + 0, power_kw)
    if shift.awaited_mask == 0 and may_time_out and is_vote_late(state, shift):
        refuse_hold(state, shift, Reason.TIMEOUT.value)
    elif shift.awaited_mask == 0:
        accept_shift(state, shift)
