"""Reconciles two regions' records after a recovery has reset the streams between them.

Each side resends what it knows of every retained shift that involves the other. A shift that no
region shows as decided stays in doubt, and collects the participants' holds for `decisions.py`.
"""

from typing import Any

import numpy as np

from cerise.config.version_rules import (
    accepts_at_hold_time,
    applies_version_7_rules,
    broadcasts_lost_replacements,
    counts_reported_releases,
    keeps_forgotten_outcomes,
    protects_outcomes,
    reconciles_bookings,
    records_overlaps,
    records_release_times,
    restores_refusals,
    takes_epochs_from_manifest,
    verifies_peer_messages,
)
from cerise.jit import compile_cold_subroutine, compile_loop_kernel, compile_subroutine
from cerise.protocol.codes import INTERVAL_MS, TIMESTAMP_COUNTER_BITS, Kind, Reason, Status
from cerise.protocol.records import Records
from cerise.reservations.capacity.ledger import set_booking, set_status, take_timestamp
from cerise.reservations.legacy.inheritance import set_missing_votes
from cerise.reservations.legacy.unverified_terminations import (
    has_unverified_termination,
    send_without_termination,
    verify_termination,
    withdraw_termination,
)
from cerise.reservations.records import ATTESTATION_STATUS, TOTAL_MESSAGE_DTYPE
from cerise.reservations.table.index import (
    StoreCall,
    call_store,
    load_row,
)
from cerise.reservations.table.layout import Key, State
from cerise.reservations.table.memory import (
    Record,
    clear_record,
    copy_prefix,
    create_record_cast,
    get_address,
)
from cerise.reservations.table.overlaps import measure_overlap, measure_row_overlap
from cerise.reservations.table.shifts import (
    CURTAILING_FLAG,
    find_hop,
    get_id_time_ms,
    has_waiter,
    is_holding,
    is_in_doubt,
    is_inherited,
    is_replacement,
    was_accepted,
)
from cerise.reservations.table.source_times import (
    attach_window,
    convert_to_offset,
    get_acceptance_offset,
    get_release_offset,
    get_replacement_offset,
    get_termination_offset,
    unpack_window,
)
from cerise.reservations.transitions.effects import (
    announce_revocation,
    finish_message,
    is_revocation_withheld,
    repeat_outcome,
    repeat_to_participants,
    respond_to_waiter,
    send_message,
    send_shift,
    start_message,
    start_message_about,
    start_shift_message,
    view_as_outcome,
)
from cerise.reservations.transitions.holds import (
    add_holder,
    clear_holders,
    get_hold_offset,
    get_restoring_mask,
    is_derivable,
)
from cerise.reservations.transitions.late_terminations import find_late_row
from cerise.reservations.transitions.merging import (
    Outcome,
    adopt_booking,
    copy_refusal_cause,
    create_termination,
    has_other_booking,
    insert_lost_shift,
    is_same_hold,
    merge_outcome,
    read_outcome,
    trim_power,
)
from cerise.reservations.transitions.message_kinds import (
    CANCEL_LOST_BOOKING,
    REPEAT_VOTE,
    set_message_kind,
)
from cerise.reservations.transitions.outcomes import (
    await_participants,
    count_release,
    refuse_shift,
    revoke_shift,
)
from cerise.reservations.transitions.replacement import load_replaced_shift
from cerise.reservations.transitions.witnesses import is_from_witness, resend_to_witness

_view_as_total = create_record_cast(TOTAL_MESSAGE_DTYPE)


@compile_loop_kernel
def put_holds_in_doubt(state: State) -> None:
    """Stop awaiting votes after a forced recovery, whose lost entries may have decided a hold."""
    for shift in state.table.rows[: state.table.header[0].row_count]:
        if shift.status == Status.PENDING:
            shift.awaited_mask = 0
            if accepts_at_hold_time(state.registers[0].entry_version):
                clear_holders(shift)
                # An inherited hold has the time of its term's start instead.
                shift.acceptance_offset_ms *= not is_inherited(shift)
            if is_inherited(shift):
                set_missing_votes(state, shift, 0)


@compile_cold_subroutine
def _load_repairable_row(state: State, key: Record) -> Any:
    """Like `load_row` for an own shift, but also find one that is forgotten without a window."""
    registers = state.registers[0]
    row_index = load_row(state, key, registers.region)
    if row_index >= 0 or not reconciles_bookings(registers.entry_version):
        return row_index
    row_index = find_late_row(state, key, registers.region)
    return row_index if row_index >= 0 and state.table.rows[row_index].power_kw == 0 else -1


@compile_cold_subroutine
def request_booking(state: State, key: Record) -> None:
    """Have the peers release and report a shift that its site cancelled, if it has no booking.

    A rebuild before cluster version 5 adds a reported outcome to a tombstone, but no route.
    """
    row_index = _load_repairable_row(state, key)
    if row_index < 0 or state.table.rows[row_index].power_kw != 0:
        return
    shift = state.table.rows[row_index]
    shift_key = Key(shift.id_high, shift.id_low, shift.site_key)
    _broadcast_termination(state, shift, shift_key, CANCEL_LOST_BOOKING, get_release_offset(shift))
    is_old = get_id_time_ms(shift) // INTERVAL_MS < state.registers[0].retention_floor_interval
    if is_old and shift.status == Status.CANCELLING:
        # The peers may have forgotten it.
        set_status(state, shift, Status.CANCELLED.value, 0)


@compile_subroutine
def _send_outcome(state: State, participant: int, shift: Record) -> None:
    """Repeat the last message that the source sent about the shift."""
    if shift.status == Status.PENDING and not is_in_doubt(shift):
        # A vote that was already counted may be one that the participant has lost.
        shift.awaited_mask |= 1 << find_hop(state.routing.importers, shift.route, participant)
        kind = Kind.PREPARE.value
    elif shift.status == Status.REFUSED:
        kind = Kind.ABORT.value
    elif shift.status == ATTESTATION_STATUS:
        kind = Kind.ATTESTATION.value
    else:
        version = state.registers[0].entry_version
        is_revoked = shift.status == Status.REVOKED and records_release_times(version)
        if has_unverified_termination(state, shift):
            send_without_termination(state, participant, shift)
        elif is_revoked or was_accepted(shift) or not is_holding(shift):
            repeat_outcome(state, participant, shift)
        return
    send_shift(state, participant, shift, kind)


@compile_subroutine
def _resends_refusals(state: State, participant: int) -> Any:
    """Return False if this log has lost entries, so that a hold may outrank its refusal."""
    registers = state.registers[0]
    is_complete = registers.incomplete_mask >> participant & 1 == 0
    return is_complete and protects_outcomes(registers.entry_version)


@compile_subroutine
def resend_as_source(state: State, participant: int, key: Record) -> None:
    row_index = load_row(state, key, state.registers[0].region)
    if row_index < 0:
        return
    shift = state.table.rows[row_index]
    hop = find_hop(state.routing.importers, shift.route, participant)
    resend_to_witness(state, participant, shift)
    if hop >= 0 and shift.status == Status.REFUSED and _resends_refusals(state, participant):
        send_shift(state, participant, shift, Kind.WITNESS.value)
    is_resent = hop >= 0 and shift.status != Status.REFUSED
    if not is_resent and restores_refusals(state.registers[0].entry_version):
        # The leader names a replaced shift without reading its row.
        return
    if is_inherited(shift):
        if shift.missing_vote_mask >> hop & 1:
            # The vote is lost with the stream.
            message = start_message_about(state, participant, shift, 0, 0)
            set_message_kind(message, REPEAT_VOTE)
            finish_message(state, participant, message)
        if shift.status == Status.PENDING:
            # The participant may have lost its hold, or never have checked its line.
            revoke_shift(state, shift, Reason.REGION_RECOVERED.value)
            return
    _send_outcome(state, participant, shift)


@compile_subroutine
def resend_as_participant(state: State, source: int, key: Record) -> None:
    row_index = load_row(state, key, source)
    if row_index >= 0 and state.table.rows[row_index].status != Status.REFUSED:
        shift = state.table.rows[row_index]
        kind = Kind.REPORT.value if is_holding(shift) else Kind.REPORT_RELEASE.value
        if shift.status == ATTESTATION_STATUS:
            kind = Kind.REPORT_ATTESTATION.value
        elif _lacks_decision(state, shift):
            kind = Kind.REPORT_HOLD.value
        send_shift(state, source, shift, kind)
        if shift.flags == CURTAILING_FLAG:
            # The REVOKE message may be lost, so the shift must be selected again.
            set_status(state, shift, shift.status, 0)
    elif row_index >= 0 and restores_refusals(state.registers[0].entry_version):
        _report_refusal(state, source, state.table.rows[row_index])


@compile_cold_subroutine
def report_untimed_release(state: State, source: int, shift: Record) -> None:
    """Report the acknowledgement of a shift that the recovered `source` has resent without it.

    After an attestation of every line it has no timestamp, so an incremental resend omits it.
    """
    registers = state.registers[0]
    is_omitted = registers.unreported_mask >> source & 1 and registers.resend_timestamps[source] > 0
    if is_omitted and shift.status == Status.REVOKED and not is_holding(shift):
        resend_as_participant(state, source, shift)


@compile_subroutine
def _lacks_decision(state: State, shift: Record) -> Any:
    """Return whether a participant has a timed hold, and at most a broadcast termination."""
    is_replaced = shift.reason == Reason.REPLACED and not was_accepted(shift) and is_holding(shift)
    return (shift.status == Status.PENDING or is_replaced) and get_hold_offset(state, shift) != 0


@compile_cold_subroutine
def _report_refusal(state: State, source: int, shift: Record) -> None:
    """Report the REFUSED `shift`, with the time at which its ABORT arrived as the termination."""
    # A row with a termination was revoked, and aborted only because its source had forgotten it.
    if shift.ended_timestamp == 0:
        report = start_shift_message(state, source, shift, Kind.REPORT_REFUSAL.value, 0)
        if shift.decided_timestamp != 0:
            offset = convert_to_offset(shift, shift.decided_timestamp)
            view_as_outcome(report).termination_offset_ms = (
                shift.termination_offset_ms + 0 or offset
            )
        finish_message(state, source, report)


@compile_cold_subroutine
def apply_refusal_report(state: State, participant: int, report: Record) -> None:
    """Restore a refusal, unless the ID has another decision or another booking."""
    registers = state.registers[0]
    is_rebuilding = registers.rebuilding_mask >> participant & 1 != 0
    if not is_rebuilding or not restores_refusals(registers.entry_version):
        return
    row_index = load_row(state, report, registers.region)
    if row_index >= 0:
        shift = state.table.rows[row_index]
        if (
            registers.was_halted
            and shift.status == Status.REFUSED
            and not shift.termination_offset_ms
        ):
            # No hold may replace the refusal any more.
            shift.termination_offset_ms = convert_to_offset(shift, shift.decided_timestamp)
            shift.revision += 1
        if not is_in_doubt(shift) or has_other_booking(shift, report):
            return
        copy_refusal_cause(state, shift, participant)
        refuse_shift(state, shift, report.reason + 0)
    elif get_id_time_ms(report) >= registers.refusal_floor_ms or is_from_witness(
        state, participant, report
    ):
        # No ABORT is sent, because a region of this route may hold another booking of the ID.
        shift = state.table.rows[insert_lost_shift(state, participant, report, registers.region)]
        shift.reason = report.reason
        copy_refusal_cause(state, shift, participant)
        requested_kw = shift.requested_power_kw or shift.power_kw
        set_booking(state, shift, Status.REFUSED.value, 0, requested_kw + 0)
    else:
        return
    shift.termination_offset_ms = view_as_outcome(report).termination_offset_ms


@compile_cold_subroutine
def apply_report(state: State, participant: int, report: Record) -> None:
    """Bring the source's record and a participant's into agreement."""
    region = state.registers[0].region
    row_index = _load_repairable_row(state, report)
    had_waiter = row_index >= 0 and has_waiter(state.table.rows[row_index])
    if row_index < 0:
        if not get_restoring_mask(state) >> participant & 1:
            # This region lost nothing, so it has forgotten the shift. ABORT ends only its hold.
            send_message(state, participant, report, Kind.ABORT.value, Reason.EXPIRED.value)
            return
        row_index = insert_lost_shift(state, participant, report, region)
        if report.kind == Kind.REPORT_HOLD:
            hold_offset = view_as_outcome(report).acceptance_offset_ms
            state.table.rows[row_index].acceptance_offset_ms = hold_offset
    shift = state.table.rows[row_index]
    if (
        shift.status == Status.PENDING
        and not is_in_doubt(shift)
        and verifies_peer_messages(state.registers[0].entry_version)
    ):
        # Only the votes decide a shift that no forced recovery has interrupted.
        return
    outcome = read_outcome(state, participant, report)
    # A participant's hold outranks a refusal only if that may have been uncommitted.
    is_rebuilding = state.registers[0].rebuilding_mask >> participant & 1 != 0
    is_adopted = (is_rebuilding or outcome.acceptance_offset_ms != 0) and adopt_booking(
        state, shift, participant, report
    )
    if is_in_doubt(shift) and accepts_at_hold_time(state.registers[0].entry_version):
        _count_hold(state, shift, participant, report, is_adopted)
        if report.kind == Kind.REPORT_HOLD and is_derivable(state, shift):
            shift.termination_offset_ms = (
                shift.termination_offset_ms or outcome.termination_offset_ms
            )
            return
    verify_termination(state, shift, outcome.termination_offset_ms)
    replaced_offset = shift.termination_offset_ms * is_in_doubt(shift)
    has_changed = _merge_at_source(state, shift, outcome, had_waiter)
    if has_changed and replaced_offset != 0:
        end_replaced_shift(state, shift, replaced_offset)
    apply_deferred_revocation(state, shift)
    if is_adopted and not has_changed and shift.ended_timestamp != 0:
        _publish_outcome(state, shift, had_waiter, shift.status == Status.REVOKED)
        has_changed = True
    counts_release = counts_reported_releases(state.registers[0].entry_version)
    if counts_release and report.kind == Kind.REPORT_RELEASE and shift.status == Status.CANCELLING:
        hop = find_hop(state.routing.importers, shift.route, participant)
        if hop >= 0:
            count_release(state, shift, hop)
    if not has_changed and report.kind != Kind.REPORT_RELEASE and not is_holding(shift):
        _send_outcome(state, participant, shift)
    if is_replacement(shift) and was_accepted(shift) and get_restoring_mask(state) != 0:
        restore_replacement(state, shift, np.int64(participant))


@compile_cold_subroutine
def _count_hold(
    state: State, shift: Record, participant: int, report: Record, is_adopted: bool
) -> None:
    """Count the hold and grant of `participant` for a shift in doubt."""
    if is_adopted:
        clear_holders(shift)
    hop = find_hop(state.routing.importers, shift.route, participant)
    if not is_same_hold(state, shift, report):
        # Either the report has a decision, or the holds are not of one attempt.
        shift.acceptance_offset_ms = 0
    elif hop >= 0:
        add_holder(shift, hop)
        power_kw = trim_power(shift, report.power_kw + 0)
        set_booking(state, shift, shift.status + 0, shift.flags + 0, power_kw)


@compile_subroutine
def apply_deferred_revocation(state: State, shift: Record) -> None:
    """Revoke an accepted shift that a line's owner had selected while it was in doubt."""
    if shift.status == Status.ACCEPTED and shift.flags & CURTAILING_FLAG:
        revoke_shift(state, shift, Reason.CURTAILED.value)


@compile_cold_subroutine
def end_replaced_shift(state: State, replaced: Record, termination_offset: Any) -> None:
    outcome = create_termination(termination_offset, Reason.REPLACED.value, 0)
    _merge_at_source(state, replaced, outcome, has_waiter(replaced))


@compile_cold_subroutine
def _merge_at_source(state: State, shift: Record, outcome: Outcome, had_waiter: bool) -> bool:
    """Merge `outcome` and pass the result on. Return whether the shift has changed."""
    was_revoked = shift.status == Status.REVOKED and not is_revocation_withheld(state, shift)
    if not merge_outcome(state, shift, outcome):
        return False
    _publish_outcome(state, shift, had_waiter, was_revoked)
    return True


@compile_cold_subroutine
def _publish_outcome(state: State, shift: Record, had_waiter: bool, was_revoked: bool) -> None:
    if shift.status == Status.CANCELLED or shift.status == Status.CANCELLING:
        set_status(state, shift, Status.CANCELLING.value, 0)
        await_participants(shift)
    elif had_waiter:
        respond_to_waiter(state, shift)
    repeat_to_participants(state, shift)
    if was_revoked or shift.status == Status.REVOKED:
        announce_revocation(state, shift)
    is_acceptance_lost = shift.reason == Reason.REPLACED and not was_accepted(shift)
    if (
        is_acceptance_lost
        and is_replacement(shift)
        and broadcasts_lost_replacements(state.registers[0].entry_version)
    ):
        # Only an accepted shift can be replaced, so this one had replaced another. The peers
        # report that termination, which bounds the work for one message in a chain of any length.
        _broadcast_replacement(state, shift)


@compile_subroutine
def _was_refused(state: State, shift: Record) -> Any:
    """Return whether the accepted `shift` has the termination of `revoke_refused_shift`."""
    return (
        reconciles_bookings(state.registers[0].entry_version)
        and shift.reason == Reason.REGION_RECOVERED
        and get_termination_offset(shift) == get_acceptance_offset(shift)
    )


@compile_cold_subroutine
def restore_replacement(state: State, replacement: Record, reporter: Any) -> None:
    """End the shift that an accepted `replacement` names. Its route may not have heard of that.

    `reporter` is the peer that has just reported `replacement`, or -1 after the last report.
    """
    region, termination_offset = state.registers[0].region, get_replacement_offset(replacement)
    replaced_index = load_replaced_shift(state, replacement, region)
    if _was_refused(state, replacement):
        if replaced_index >= 0:
            replaced = state.table.rows[replaced_index]
            is_replaced = replaced.reason == Reason.REPLACED and has_unverified_termination(
                state, replaced
            )
            if is_replaced and get_termination_offset(replaced) == termination_offset:
                withdraw_termination(state, replaced)
    elif replaced_index >= 0 and is_derivable(state, state.table.rows[replaced_index]):
        # Its acceptance must come first.
        replaced = state.table.rows[replaced_index]
        _derive_overlap(state, replaced, replacement, reporter)
        replaced.termination_offset_ms = termination_offset
    elif replaced_index >= 0:
        replaced = state.table.rows[replaced_index]
        had_waiter = has_waiter(replaced)
        is_replaced = replaced.reason == Reason.REPLACED and has_unverified_termination(
            state, replaced
        )
        if is_replaced and get_termination_offset(replaced) < termination_offset:
            # No shift is replaced twice, so the earlier replacement never committed.
            withdraw_termination(state, replaced)
        overlap = _derive_overlap(state, replaced, replacement, reporter)
        outcome = create_termination(termination_offset, Reason.REPLACED.value, overlap)
        _merge_at_source(state, replaced, outcome, had_waiter)
    else:
        _broadcast_replacement(state, replacement)


@compile_cold_subroutine
def _derive_overlap(state: State, replaced: Record, replacement: Record, reporter: Any) -> Any:
    """Return the overlap of a termination that `replaced` lacks, or else 0.

    A termination that was sent keeps its overlap, which is 0 before cluster version 6. A peer
    reports a replaced shift before its replacement, so only one on the replaced shift's route shows
    that none was sent. After another peer's report, the regions of that route measure the overlap
    if they lack the termination.
    """
    is_recorded = records_overlaps(state.registers[0].entry_version)
    if not is_recorded or get_termination_offset(replaced) == get_replacement_offset(replacement):
        return 0
    if reporter < 0 or find_hop(state.routing.importers, replaced.route, reporter) >= 0:
        return measure_row_overlap(state, replaced, replacement)
    _broadcast_replacement(state, replacement)
    return 0


@compile_cold_subroutine
def _broadcast_replacement(state: State, replacement: Record) -> None:
    """Have every region that stores the shift that `replacement` names end it and report it."""
    key = Key(replacement.replaced_id_high, replacement.replaced_id_low, replacement.site_key)
    termination_offset = get_replacement_offset(replacement)
    _broadcast_termination(state, replacement, key, Kind.REPLACED.value, termination_offset)


@compile_cold_subroutine
def _broadcast_termination(
    state: State, shift: Record, key: Key, kind: int, termination_offset: Any
) -> None:
    """End the shift of `key`. If `shift` is its accepted replacement, attach that one's booking."""
    has_booking = kind == Kind.REPLACED and was_accepted(shift)
    for peer in range(len(state.outboxes.streams)):
        if peer != state.registers[0].region:
            message = start_message(state, peer)
            clear_record(message)
            message.id_high = key.id_high
            message.id_low = key.id_low
            message.site_key = key.site_key
            set_message_kind(message, kind)
            view_as_outcome(message).termination_offset_ms = termination_offset
            if has_booking and records_overlaps(state.registers[0].entry_version):
                message.power_kw = shift.power_kw
                attach_window(view_as_outcome(message), shift)
                for hop in range(len(shift.route)):
                    message.route[hop] = shift.route[hop]
            finish_message(state, peer, message)


@compile_cold_subroutine
def apply_broadcast_termination(state: State, source: int, message: Record) -> None:
    """End a shift whose replacement or booking its source had lost, and report it again."""
    row_index, outcome = load_row(state, message, source), read_outcome(state, source, message)
    if row_index < 0:
        return
    shift = state.table.rows[row_index]
    if message.power_kw != 0 and get_termination_offset(shift) != outcome.termination_offset_ms:
        start, end = unpack_window(view_as_outcome(message))
        overlap = measure_overlap(state, shift, message, start, end)
        termination = create_termination(
            outcome.termination_offset_ms, Reason.REPLACED.value, overlap
        )
        has_changed = merge_outcome(state, shift, termination)
    else:
        has_changed = merge_outcome(state, shift, outcome)
    if has_changed or outcome.is_released:
        resend_as_participant(state, source, message)


@compile_cold_subroutine
def revoke_refused_shift(state: State, source: int, shift: Record) -> None:
    """End, at its acceptance, a shift whose refusal this region had received, and report that.

    The source sends only what it has committed, so the acceptance is from an uncommitted entry that
    its forced recovery has applied.
    """
    reason = Reason.REGION_RECOVERED.value
    outcome = create_termination(get_acceptance_offset(shift), reason, 0)
    merge_outcome(state, shift, outcome)
    resend_as_participant(state, source, shift)


@compile_loop_kernel
def send_messages(state: State, peer: int, messages: Records) -> None:
    for record in messages:
        message = start_message(state, peer)
        copy_prefix(message, record)
        finish_message(state, peer, message)


@compile_cold_subroutine
def _forward_total(state: State, sender: int, total: Record) -> None:
    """Send an own `total`, which `sender` has restored, to the other regions of its route.

    Those take totals only from their source, whose resend to them may already have ended. They take
    them until its RESEND_FINISHED, which awaits the last total of `sender`.
    """
    for peer in range(len(state.outboxes.streams)):
        if peer != sender and find_hop(state.routing.importers, total.route, peer) >= 0:
            message = start_message(state, peer)
            copy_prefix(message, total)
            finish_message(state, peer, message)


@compile_cold_subroutine
def import_total(state: State, peer: int, message: Record) -> None:
    """Keep the total of a route that `peer` is on, if this region's own may be incomplete."""
    registers, importers = state.registers[0], state.routing.importers
    is_source = importers[message.route[0] ^ 1] == peer
    is_on_route = is_source or find_hop(importers, message.route, peer) >= 0
    is_restoring = get_restoring_mask(state) >> peer & 1 != 0
    is_needed = is_on_route and is_restoring
    if keeps_forgotten_outcomes(registers.entry_version):
        # The reset of the source's stream may have dropped the termination of a forgotten shift.
        is_resending = is_source and registers.unreported_mask >> peer & 1 != 0
        interval = _view_as_total(message).interval
        # After an outage, this region's floor is behind the source's.
        is_needed |= is_resending and _view_as_total(message).has_rows == 0
        is_needed = (is_needed and interval < registers.current_interval) or (
            is_resending and interval + 1 < registers.retention_floor_interval
        )
        if takes_epochs_from_manifest(registers.entry_version) and _view_as_total(message).has_rows:
            # Otherwise the rows are counted, and a total would keep a termination that they
            # supersede.
            is_needed &= interval <= registers.retention_floor_interval
    if is_needed and is_restoring:
        call_store(state.table, StoreCall.IMPORT_TOTAL.value, get_address(message))
        is_own = importers[message.route[0] ^ 1] == registers.region
        if is_own and applies_version_7_rules(registers.entry_version):
            _forward_total(state, peer, message)
    elif is_needed:
        call_store(state.table, StoreCall.IMPORT_TOTAL_WITHOUT_LOSS.value, get_address(message))
        # This region has every event of `peer` up to its watermark.
        complete_interval = (registers.watermarks[peer, 1] >> TIMESTAMP_COUNTER_BITS) // INTERVAL_MS
        may_lack_event = _view_as_total(message).interval >= complete_interval
        if may_lack_event and applies_version_7_rules(registers.entry_version):
            registers.forgotten_total_timestamp = take_timestamp(state)
