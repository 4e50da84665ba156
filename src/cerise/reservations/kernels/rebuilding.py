"""Reconciles two regions' records after a forced recovery has reset the streams between them.

Each side resends what it knows of every current shift that involves the other. Wherever the
outcome of a shift may have been lost, the shift is revoked and keeps its capacity until its site
acknowledges, since the site may have been told that it was accepted.
"""

from cerise.jit import compile_loop_kernel, compile_subroutine
from cerise.reservations.codes import Kind, Reason, Status
from cerise.reservations.kernels.effects import send_message, send_to_participants
from cerise.reservations.kernels.layout import State
from cerise.reservations.kernels.ledger import set_status
from cerise.reservations.kernels.memory import Record
from cerise.reservations.kernels.outcomes import (
    complete_revocation,
    revoke_shift,
    start_cancellation,
)
from cerise.reservations.kernels.shifts import CURTAILING_FLAG, find_hop, is_holding, was_accepted
from cerise.reservations.kernels.table import insert_row, load_row


@compile_loop_kernel
def revoke_undecided_shifts(state: State) -> None:
    """Revoke this region's PENDING shifts, whose decisions may be in the lost part of the log.

    Their rows are in the order of the log on every replica, so their stamps agree.
    """
    for shift in state.table.rows[: state.table.header[0].row_count]:
        if shift.status == Status.PENDING and shift.source == state.registers[0].region:
            revoke_shift(state, shift, Reason.REGION_RECOVERED.value)


@compile_subroutine
def _send_outcome(state: State, participant: int, shift: Record) -> None:
    """Repeat the last message that the source sent about the shift."""
    if shift.status == Status.PENDING:
        # A vote that was already counted may be one that the participant has lost.
        shift.awaited_mask |= 1 << find_hop(state.routing.importers, shift.route, participant)
        kind = Kind.PREPARE.value
    elif shift.status == Status.REFUSED:
        kind = Kind.ABORT.value
    elif not is_holding(shift):
        kind = Kind.RELEASE.value
    elif was_accepted(shift):
        kind = Kind.RESTORE.value
    else:
        return
    send_message(state, participant, shift, kind, shift.reason)


@compile_subroutine
def resend_as_source(state: State, participant: int, key: Record) -> None:
    row_index = load_row(state, key, state.registers[0].region)
    if row_index >= 0:
        _send_outcome(state, participant, state.table.rows[row_index])


@compile_subroutine
def resend_as_participant(state: State, source: int, key: Record) -> None:
    """Send a REPORT, which carries the shift's status in `reason`."""
    row_index = load_row(state, key, source)
    if row_index >= 0:
        shift = state.table.rows[row_index]
        send_message(state, source, shift, Kind.REPORT.value, shift.status)
        if shift.flags & CURTAILING_FLAG:
            # The REVOKE message may be lost, so the shift must be selected again.
            set_status(state, shift, shift.status, 0)


@compile_subroutine
def apply_restore(state: State, source: int, message: Record) -> None:
    """Book an accepted shift without a check. If it exceeds a limit, curtailment follows."""
    row_index = load_row(state, message, source)
    if row_index < 0:
        shift = insert_row(state.table, message, source)
    else:
        shift = state.table.rows[row_index]
    if row_index < 0 or shift.status == Status.PENDING:
        set_status(state, shift, Status.ACCEPTED.value, shift.flags)


@compile_subroutine
def _restore_ending(state: State, shift: Record, reported_status: int) -> None:
    """Repeat the lost cancellation or revocation for which a participant has released the shift."""
    if reported_status == Status.CANCELLED:
        start_cancellation(state, shift)
    else:
        # The release shows that the site has acknowledged. A report lacks the original reason.
        shift.reason = Reason.REGION_RECOVERED.value
        complete_revocation(state, shift)


@compile_subroutine
def apply_report(state: State, participant: int, report: Record) -> None:
    """Bring the source's record and a participant's into agreement."""
    region = state.registers[0].region
    reported_status = report.reason
    has_ended = reported_status == Status.CANCELLED or reported_status == Status.REVOKED
    row_index = load_row(state, report, region)
    if row_index >= 0:
        shift = state.table.rows[row_index]
        if has_ended and shift.status == Status.ACCEPTED:
            _restore_ending(state, shift, reported_status)
        elif not has_ended and not is_holding(shift):
            _send_outcome(state, participant, shift)
        return
    if not state.registers[0].rebuilding_mask >> participant & 1:
        # This region lost nothing, so the shift is a refusal that it has since forgotten.
        send_message(state, participant, report, Kind.ABORT.value, Reason.EXPIRED.value)
        return

    shift = insert_row(state.table, report, region)
    if reported_status == Status.ACCEPTED:
        set_status(state, shift, Status.ACCEPTED.value, 0)
        send_to_participants(state, shift, Kind.RESTORE.value)
    elif reported_status == Status.PENDING:
        revoke_shift(state, shift, Reason.REGION_RECOVERED.value)
    else:
        _restore_ending(state, shift, reported_status)
