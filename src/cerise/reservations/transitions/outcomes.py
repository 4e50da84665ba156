"""The source region's decisions. Each takes a shift that is in the status its docstring names."""

from typing import Any

import numpy as np

from cerise.config.version_rules import (
    checks_replaced_shift_at_acceptance,
    lowers_backoff,
    protects_outcomes,
    records_release_times,
    remembers_quota_refusals,
)
from cerise.jit import compile_cold_subroutine, compile_subroutine
from cerise.protocol.codes import SINK_COUNTER, Kind, Reason, Status
from cerise.reservations.capacity.backoff import record_collision, record_success
from cerise.reservations.capacity.choices import (
    forget_outdated_refusals,
    forget_refusals,
    has_other_choice,
    has_unrefused_choice,
)
from cerise.reservations.capacity.ledger import (
    load_paired_index,
    load_paired_shift,
    set_booking,
    set_status,
)
from cerise.reservations.capacity.quota_refusals import ALL_VOTES, CAPACITY_VOTES, record_refusal
from cerise.reservations.table.layout import Key, State
from cerise.reservations.table.memory import Record
from cerise.reservations.table.overlaps import measure_row_overlap, set_overlap
from cerise.reservations.table.shifts import (
    CURTAILING_FLAG,
    HINTED_START_FLAG,
    REVOKING_FLAGS,
    awaits_confirmation,
    count_hops,
    get_limiting_counter,
    is_flexible,
    is_in_doubt,
    is_inherited,
    is_paired,
    is_replacement,
    set_limiting_line,
    was_accepted,
)
from cerise.reservations.table.source_times import get_replacement_offset
from cerise.reservations.transitions.effects import (
    announce_revocation,
    respond_to_waiter,
    send_revocation_update,
    send_to_participants,
)
from cerise.reservations.transitions.holds import is_derivable
from cerise.reservations.transitions.protection import (
    add_outcome,
    add_revocation,
    await_participant_receipts,
    confirm_outcome,
)
from cerise.reservations.transitions.releases import finish_hold, start_hold
from cerise.reservations.transitions.replacement import load_replaced_shift
from cerise.reservations.transitions.states import Event, has_transition
from cerise.reservations.transitions.witnesses import finish_release, has_future_id


@compile_subroutine
def await_participants(shift: Record) -> None:
    shift.awaited_mask = (1 << count_hops(shift.route)) - 1


@compile_subroutine
def accept_shift(state: State, shift: Record) -> None:
    """Accept a PENDING shift that has every vote, unless the shift that it replaces has ended."""
    if is_replacement(shift) and _has_replaced_shift_ended(state, shift):
        refuse_hold(state, shift, Reason.REPLACED_SHIFT_REVOKED.value)
        return
    if shift.flags & HINTED_START_FLAG and lowers_backoff(state.registers[0].entry_version):
        record_success(state, shift)
    if is_flexible(shift):
        forget_refusals(state, shift)
    commit_shift(state, shift, 0)
    respond_to_waiter(state, shift)
    if is_replacement(shift):
        _end_replaced_shift(state, shift)


@compile_subroutine
def commit_shift(state: State, shift: Record, flags: Any) -> None:
    """Record the acceptance of a PENDING shift, and tell the participants."""
    set_status(state, shift, Status.ACCEPTED.value, flags)
    state.registers[0].accepted_count += 1
    send_to_participants(state, shift, Kind.COMMIT.value)


@compile_cold_subroutine
def _has_replaced_shift_ended(state: State, replacement: Record) -> bool:
    """Return whether the replaced shift has ended while `replacement` awaited its votes."""
    if not checks_replaced_shift_at_acceptance(state.registers[0].entry_version):
        return False
    replaced_index = load_replaced_shift(state, replacement, replacement.source + 0)
    return bool(
        replaced_index < 0 or not has_transition(state.table.rows[replaced_index], Event.REPLACE)
    )


@compile_cold_subroutine
def _end_replaced_shift(state: State, replacement: Record) -> None:
    """Revoke the replaced shift, which its site runs until it has heard of the replacement."""
    replaced_index = load_replaced_shift(state, replacement, replacement.source + 0)
    if replaced_index >= 0 and has_transition(state.table.rows[replaced_index], Event.REPLACE):
        replaced = state.table.rows[replaced_index]
        if replacement.acceptance_offset_ms != 0:
            replaced.termination_offset_ms = get_replacement_offset(replacement)
        set_overlap(replaced, measure_row_overlap(state, replaced, replacement))
        revoke_shift(state, replaced, Reason.REPLACED.value)


@compile_subroutine
def is_refusable(shift: Record) -> Any:
    """Return whether the shift is undecided, and no site can have been told otherwise."""
    return has_transition(shift, Event.ABANDON) and not (is_in_doubt(shift) or is_inherited(shift))


@compile_subroutine
def refuse_shift(state: State, shift: Record, reason: int) -> None:
    """Refuse a new shift, or a PENDING one that some participant does not hold."""
    _record_refusal(state, shift, reason, True)


@compile_subroutine
def _record_refusal(state: State, shift: Record, reason: int, sends_abort: Any) -> None:
    is_full = reason == Reason.CAPACITY or reason == Reason.QUOTA
    is_sink_full = is_full and get_limiting_counter(shift) == SINK_COUNTER
    shift.reason = Reason.SINK_CAPACITY.value if is_sink_full else reason
    shift.awaited_mask = 0
    if shift.status == Status.PENDING and sends_abort:
        send_to_participants(state, shift, Kind.ABORT.value)
    requested_kw = shift.requested_power_kw or shift.power_kw
    set_booking(state, shift, Status.REFUSED.value, 0, requested_kw + 0)
    state.registers[0].refused_count += 1
    respond_to_waiter(state, shift)


@compile_subroutine
def _start_release(state: State, shift: Record, status: int) -> Any:
    """Call before a holding `shift` gets `status`, and pass the result to `finish_release`."""
    if not protects_outcomes(state.registers[0].entry_version):
        return -1
    return add_outcome(state, shift, np.int64(status), np.int64(1))


@compile_cold_subroutine
def refuse_hold(state: State, shift: Record, reason: int) -> None:
    """Refuse a PENDING shift that every participant may hold, and a recovery would accept."""
    outcome_index = _start_release(state, shift, Status.REFUSED.value)
    is_future = has_future_id(state, shift)
    _record_refusal(state, shift, reason, not is_future)
    if is_future:
        # It ends a hold like an ABORT, and a participant that has voted no stores it too.
        send_to_participants(state, shift, Kind.WITNESS.value)
    finish_release(state, shift, outcome_index, np.int64(reason == Reason.TIMEOUT))


@compile_subroutine
def _refuse_pending_replacement(state: State, replaced: Record) -> None:
    """Call before releasing `replaced`, whose queued release holds only its excess over the pair.

    The last vote would refuse the replacement anyway, and a no vote would free the rest at once.
    """
    if is_paired(replaced) and protects_outcomes(state.registers[0].entry_version):
        replacement = load_paired_shift(state, replaced)
        if is_refusable(replacement):
            refuse_hold(state, replacement, Reason.REPLACED_SHIFT_REVOKED.value)


@compile_subroutine
def _note_collision(state: State, shift: Record, reason: int) -> None:
    if shift.flags & HINTED_START_FLAG and (
        reason == Reason.CAPACITY or reason == Reason.CONTENDED
    ):
        record_collision(state, shift.limiting_direction + 0)


@compile_subroutine
def note_line_refusal(state: State, shift: Record, reason: int) -> int:
    """Return the reason to refuse a PENDING shift on its limiting line, given its other choices."""
    _note_collision(state, shift, reason)
    if (
        reason == Reason.CAPACITY
        and is_flexible(shift)
        and has_other_choice(state, shift, shift.limiting_direction + 0)
    ):
        return Reason.CONTENDED.value
    return reason


@compile_subroutine
def note_no_vote(state: State, shift: Record, vote: Record) -> int:
    """Like `note_line_refusal`, but CONTENDED only while other choices remain to be tried."""
    reason = vote.reason + 0
    if not (
        (reason == Reason.QUOTA or reason == Reason.CAPACITY)
        and is_flexible(shift)
        and remembers_quota_refusals(state.registers[0].entry_version)
    ):
        return note_line_refusal(state, shift, reason)
    _note_collision(state, shift, reason)
    is_new = record_refusal(state, shift, reason, np.int64(vote.granted_kw))
    # CAPACITY is the answer only if no choice merely lacks a quota.
    vote_mask = ALL_VOTES if reason == Reason.QUOTA else CAPACITY_VOTES
    if is_new and has_unrefused_choice(state, shift, vote_mask):
        return Reason.CONTENDED.value
    replaced_index = load_paired_index(state, shift) if is_paired(shift) else -1
    has_forgotten = forget_outdated_refusals(state, shift, replaced_index)
    if has_forgotten and has_unrefused_choice(state, shift, vote_mask):
        return Reason.CONTENDED.value
    forget_refusals(state, shift)
    return int(reason)


@compile_subroutine
def start_cancellation(state: State, shift: Record) -> None:
    """Cancel a PENDING or ACCEPTED shift. It is CANCELLED once all participants release it."""
    _refuse_pending_replacement(state, shift)
    outcome_index = _start_release(state, shift, Status.CANCELLING.value)
    set_status(state, shift, Status.CANCELLING.value, 0)
    await_participants(shift)
    send_to_participants(state, shift, Kind.RELEASE.value)
    finish_release(state, shift, outcome_index, np.int64(0))


@compile_subroutine
def count_release(state: State, shift: Record, hop: int) -> None:
    """Record that the region at the end of `route[hop]` has released a CANCELLING shift."""
    shift.awaited_mask &= ~(1 << hop)
    confirm_outcome(state, Key(shift.id_high, shift.id_low, shift.site_key))
    if shift.awaited_mask == 0:
        set_status(state, shift, Status.CANCELLED.value, 0)
        respond_to_waiter(state, shift)
    else:
        shift.revision += 1


@compile_subroutine
def revoke_shift(state: State, shift: Record, reason: int) -> None:
    """Revoke a holding shift. Its site may still run the load, so every line stays booked."""
    outcome_index = -1
    if protects_outcomes(state.registers[0].entry_version):
        outcome_index = add_revocation(state, shift)
    shift.reason = reason
    shift.awaited_mask = 0
    set_status(state, shift, Status.REVOKED.value, REVOKING_FLAGS)
    start_hold(state, shift)
    announce_revocation(state, shift)
    if not was_accepted(shift):
        respond_to_waiter(state, shift)
    if was_accepted(shift) or records_release_times(state.registers[0].entry_version):
        # Without this, a forced recovery would lose every unacknowledged revocation.
        send_to_participants(state, shift, Kind.RESTORE.value)
    if outcome_index >= 0:
        await_participant_receipts(state, state.queue.outcomes[outcome_index])


@compile_subroutine
def complete_revocation(state: State, shift: Record) -> None:
    """Release an unacknowledged REVOKED shift, which its site has stopped or which has ended."""
    _refuse_pending_replacement(state, shift)
    outcome_index = _start_release(state, shift, Status.REVOKED.value)
    was_revoked = shift.status == Status.REVOKED
    if not was_revoked:
        start_hold(state, shift)
    set_status(state, shift, Status.REVOKED.value, 0)
    finish_hold(state, shift)
    if was_revoked:
        send_revocation_update(state, shift, Kind.RELEASE.value)
    else:
        send_to_participants(state, shift, Kind.RELEASE.value)
    finish_release(state, shift, outcome_index, np.int64(0))
    announce_revocation(state, shift)


@compile_subroutine
def curtail_shift(state: State, shift: Record, direction: int, interval: int) -> None:
    """End a shift, in any status, that an over-booked line's owner has selected."""
    if has_transition(shift, Event.CURTAIL):
        set_limiting_line(shift, direction, interval, 0)
        if awaits_confirmation(shift) or is_derivable(state, shift):
            # A termination now would lose an acceptance (`apply_deferred_revocation`).
            set_status(state, shift, Status.PENDING.value, shift.flags | CURTAILING_FLAG)
        elif is_refusable(shift):
            refuse_hold(state, shift, note_line_refusal(state, shift, Reason.CAPACITY.value))
        else:
            revoke_shift(state, shift, Reason.CURTAILED.value)
