"""Merges another region's record of a shift into this region's.

The merged shift is accepted, with its grant, if either side is. It has the later acceptance, the
earlier termination and the earlier release, and the attestations and overlap of both. The order of
merges therefore does not matter.
"""

from typing import Any, NamedTuple

import numpy as np

from cerise.config.routes import MAX_ROUTE_LENGTH
from cerise.config.version_rules import (
    applies_version_7_rules,
    reconciles_bookings,
    records_release_times,
)
from cerise.jit import compile_cold_subroutine, compile_subroutine
from cerise.protocol.codes import NO_DIRECTION, Kind, Reason, Status
from cerise.reservations.capacity.ledger import set_booking, set_status, take_timestamp
from cerise.reservations.records import NO_RELEASE_OFFSET, OVERLAP_FLAG
from cerise.reservations.table.causes import get_cause, set_cause, set_refusal_cause
from cerise.reservations.table.index import StoreCall, call_store, find_live_row, insert_row
from cerise.reservations.table.layout import State
from cerise.reservations.table.memory import Record, get_address
from cerise.reservations.table.overlaps import (
    get_overlap,
    set_overlap,
    unpack_overlap,
    unpack_starts,
)
from cerise.reservations.table.shifts import (
    CURTAILING_FLAG,
    REVOKING_FLAGS,
    get_attested_mask,
    get_end_interval,
    get_id_time_ms,
    has_release_offset,
    is_flexible,
    is_holding,
    set_limiting_line,
    view_as_revoked,
    was_accepted,
)
from cerise.reservations.table.source_times import (
    get_acceptance_offset,
    get_release_offset,
    get_termination_offset,
    is_reported_refusal,
    unpack_window,
)
from cerise.reservations.transitions.effects import view_as_outcome
from cerise.reservations.transitions.holds import get_hold_offset, get_reported_acceptance
from cerise.reservations.transitions.message_kinds import (
    CANCEL_LOST_BOOKING,
    get_message_kind,
)
from cerise.reservations.transitions.options import copy_options
from cerise.reservations.transitions.releases import (
    get_attested_flag,
    set_release_offset,
)

# A cancellation releases the shift when it ends it.
_RELEASING_KINDS = (
    Kind.RELEASE.value,
    Kind.REPORT_RELEASE.value,
    Kind.WITNESS.value,
    CANCEL_LOST_BOOKING,
)


class Outcome(NamedTuple):
    """What another record knows of a shift. An offset is 0 for a transition that it lacks."""

    acceptance_offset_ms: Any
    termination_offset_ms: Any
    reason: Any
    power_kw: Any
    is_released: Any
    attested_mask: Any
    # NO_RELEASE_OFFSET while the shift holds a line.
    release_offset_ms: Any
    # That of the termination (`table/overlaps.py`), or 0.
    overlap: Any
    # Likewise its cause (`table/causes.py`).
    cause: Any


@compile_subroutine
def create_termination(termination_offset: Any, reason: Any, overlap: Any) -> Outcome:
    """Return the outcome of a revocation that is not acknowledged."""
    offset = np.int64(termination_offset)
    return Outcome(0, offset, reason, 0, False, 0, NO_RELEASE_OFFSET, overlap, 0)


@compile_subroutine
def read_outcome(state: State, peer: int, message: Record) -> Outcome:
    record, options = view_as_outcome(message), state.outboxes.received_options[peer]
    is_released = get_message_kind(record) in _RELEASING_KINDS
    default_offset = max(record.termination_offset_ms + 0, 1) if is_released else NO_RELEASE_OFFSET
    overlap, cause = unpack_overlap(options)
    return Outcome(
        get_reported_acceptance(record),
        record.termination_offset_ms + 0,
        record.reason + 0,
        record.power_kw + 0,
        is_released,
        options.attested_mask + 0,
        options.release_offset_ms + 0 or default_offset,
        overlap,
        cause,
    )


@compile_cold_subroutine
def copy_refusal_cause(state: State, shift: Record, peer: int) -> None:
    """Give `shift` the cause of the refusal that `peer` has just sent with an OPTIONS message."""
    options = state.outboxes.received_options[peer]
    set_refusal_cause(state, shift, unpack_overlap(options)[1], options.release_offset_ms + 0)


@compile_subroutine
def copy_route_and_options(state: State, shift: Record, peer: int, message: Record) -> None:
    """Complete a shift that was initialized from the message of `peer`."""
    for hop in range(MAX_ROUTE_LENGTH):
        shift.route[hop] = message.route[hop]
    options = state.outboxes.received_options[peer]
    copy_options(shift, options)
    if options.outcome_flags & OVERLAP_FLAG:
        unpack_starts(shift, options, unpack_window(view_as_outcome(message))[0])


@compile_cold_subroutine
def insert_lost_shift(state: State, peer: int, message: Record, source: int) -> Any:
    """Hold, without a check, a shift that `load_row` has not found. Return its row's index."""
    shift = insert_row(state.table, message, source)
    _copy_booking(state, shift, peer, message)
    set_status(state, shift, Status.PENDING.value, 0)
    return find_live_row(state.table, message, source)


@compile_subroutine
def _copy_booking(state: State, shift: Record, peer: int, message: Record) -> None:
    """Give a shift that holds no capacity the booking in an outcome message."""
    copy_route_and_options(state, shift, peer, message)
    shift.power_kw, shift.destination = message.power_kw, message.destination
    shift.start_interval, end_interval = unpack_window(view_as_outcome(message))
    shift.interval_count = end_interval - shift.start_interval
    shift.is_excluded_from_totals = is_past_retention(state, message)


@compile_subroutine
def is_past_retention(state: State, message: Record) -> Any:
    """Return whether this region may have forgotten the shift of the outcome `message`."""
    registers = state.registers[0]
    return (
        unpack_window(view_as_outcome(message))[1] < registers.retention_floor_interval
        and get_id_time_ms(message) < registers.refusal_floor_ms
    )


@compile_subroutine
def has_other_booking(shift: Record, message: Record) -> Any:
    record = view_as_outcome(message)
    is_other = unpack_window(record) != (np.int64(shift.start_interval), get_end_interval(shift))
    for hop in range(MAX_ROUTE_LENGTH):
        is_other |= shift.route[hop] != record.route[hop]
    # Until the acceptance, the regions of a route hold different grants of a flexible shift.
    is_power_final = get_reported_acceptance(record) != 0 or not is_flexible(shift)
    return is_other or (is_power_final and trim_power(shift, record.power_kw) != record.power_kw)


@compile_subroutine
def is_same_hold(state: State, shift: Record, message: Record) -> Any:
    """Return whether `message` reports the hold that the unaccepted `shift` has or had."""
    is_same_time = get_hold_offset(state, shift) == view_as_outcome(message).acceptance_offset_ms
    return message.kind == Kind.REPORT_HOLD and is_same_time


@compile_cold_subroutine
def adopt_booking(state: State, shift: Record, peer: int, message: Record) -> bool:
    """Replace a refusal, or a booking that was never accepted, by the one in `message`.

    A forced recovery applies the survivor's uncommitted entries, and the lost log may have decided
    the ID differently. The shift is booked without a check, and keeps its termination. Return
    whether it has changed.
    """
    is_refused = shift.status == Status.REFUSED
    has_accepted_booking = was_accepted(shift) and shift.power_kw != 0
    if not reconciles_bookings(state.registers[0].entry_version) or has_accepted_booking:
        return False
    record = view_as_outcome(message)
    is_decided = get_reported_acceptance(record) != 0 or record.termination_offset_ms != 0
    # A hold with the same booking has only missed the ABORT of a refusal that had committed.
    is_committed = is_reported_refusal(shift) or (
        is_same_hold(state, shift, message) and not state.registers[0].was_halted
    )
    replaces_refusal = is_refused and (is_decided or not is_committed)
    if not (replaces_refusal or has_other_booking(shift, message)):
        return False
    status = Status.PENDING.value if is_refused else shift.status + 0
    flags, ended_timestamp = shift.flags & REVOKING_FLAGS, shift.ended_timestamp
    set_status(state, shift, 0, 0)
    _copy_booking(state, shift, peer, message)
    shift.decided_timestamp, shift.ended_timestamp = 0, ended_timestamp
    shift.awaited_mask = shift.counts_for_site = 0
    if is_refused:
        shift.reason, shift.termination_offset_ms = Reason.NONE.value, 0
        set_limiting_line(shift, NO_DIRECTION, 0, 0)
    set_status(state, shift, status, flags)
    return True


@compile_subroutine
def trim_power(shift: Record, granted_kw: int) -> Any:
    """Return the shift's power after a grant, which can only reduce that of a flexible shift."""
    return min(shift.power_kw + 0, granted_kw) if is_flexible(shift) else shift.power_kw + 0


class _Additions(NamedTuple):
    """Which parts of an Outcome a row lacks."""

    acceptance: Any
    # Of two acceptances, the earlier is from an entry that a cut-off leader never committed.
    later_acceptance: Any
    # Its first termination, or an earlier one.
    termination: Any
    overlap: Any
    release: Any
    release_time: Any


@compile_subroutine
def _merge_release(state: State, shift: Record, outcome: Outcome) -> tuple[Any, Any]:
    """Return the attested mask and the release offset that the merged shift has."""
    attested_mask, release_offset = get_attested_mask(shift), get_release_offset(shift)
    has_termination = outcome.is_released or outcome.termination_offset_ms != 0
    if has_termination and records_release_times(state.registers[0].entry_version):
        attested_mask |= outcome.attested_mask if is_holding(shift) else 0
        release_offset = min(release_offset, outcome.release_offset_ms)
    return attested_mask, release_offset


@compile_subroutine
def _adds_termination(shift: Record, outcome: Outcome) -> Any:
    if shift.ended_timestamp == 0:
        return outcome.is_released or outcome.termination_offset_ms != 0
    return 0 < outcome.termination_offset_ms < get_termination_offset(shift)


@compile_subroutine
def _find_additions(state: State, shift: Record, outcome: Outcome) -> _Additions:
    is_later = 0 < get_acceptance_offset(shift) < outcome.acceptance_offset_ms
    is_later &= reconciles_bookings(state.registers[0].entry_version)
    is_first = outcome.acceptance_offset_ms != 0 and shift.decided_timestamp == 0
    is_same_termination = outcome.termination_offset_ms == get_termination_offset(shift)
    is_same_termination &= outcome.reason == shift.reason
    attested_mask, release_offset = _merge_release(state, shift, outcome)
    adds_time = has_release_offset(shift) and release_offset != get_release_offset(shift)
    adds_release = outcome.is_released and is_holding(shift)
    return _Additions(
        is_first or is_later,
        is_later,
        _adds_termination(shift, outcome),
        is_same_termination and outcome.overlap != 0 and get_overlap(shift) == 0,
        adds_release or adds_time or attested_mask != get_attested_mask(shift),
        adds_time,
    )


@compile_subroutine
def _supersede_counted_row(state: State, shift: Record, adds: _Additions) -> Any:
    """Take what `adds` replaces out of the totals. Return whether to redate the termination.

    The totals replace a counted termination, its overlap and its release together. In the event
    feed, the termination must follow an acceptance that this region learns of after it.
    """
    has_termination = shift.ended_timestamp != 0
    replaces_release = adds.overlap or (
        adds.release_time and get_release_offset(shift) != NO_RELEASE_OFFSET
    )
    if adds.later_acceptance:
        call_store(state.table, StoreCall.RECORD_SUPERSEDED_ACCEPTANCE.value, get_address(shift))
    elif replaces_release or (adds.termination and has_termination):
        call_store(state.table, StoreCall.RECORD_SUPERSEDED_ROW.value, get_address(shift))
    return adds.termination or replaces_release or (adds.acceptance and has_termination)


@compile_subroutine
def _merge_status(shift: Record, outcome: Outcome, adds: _Additions) -> tuple[Any, Any]:
    """Return the status and the flags of the merged shift, apart from its release."""
    if not adds.termination:
        status = Status.ACCEPTED.value if shift.status == Status.PENDING else shift.status + 0
        return status, shift.flags & REVOKING_FLAGS
    status = Status.CANCELLED.value if outcome.reason == Reason.NONE else Status.REVOKED.value
    return status, REVOKING_FLAGS if is_holding(shift) else 0


@compile_subroutine
def _set_termination_time(state: State, shift: Record, termination_offset: Any) -> None:
    # Otherwise `limiting_interval` is the participant's `curtailment_offset_ms`.
    if shift.source == state.registers[0].region or not shift.flags & CURTAILING_FLAG:
        shift.limiting_direction, shift.limiting_interval = NO_DIRECTION, 0
    shift.termination_offset_ms = termination_offset
    shift.ended_timestamp = take_timestamp(state)


@compile_subroutine
def _merge_transitions(state: State, shift: Record, outcome: Outcome, adds: _Additions) -> Any:
    """Give the row its acceptance and termination, but not their status. Return its new power."""
    power_kw, overlap = shift.power_kw + 0, get_overlap(shift)
    termination_offset = (
        outcome.termination_offset_ms if adds.termination else get_termination_offset(shift)
    )
    cause = outcome.cause if adds.termination else get_cause(state, shift)
    has_new_termination = _supersede_counted_row(state, shift, adds)
    set_overlap(shift, 0)
    if adds.acceptance:
        power_kw = trim_power(shift, outcome.power_kw)
        shift.acceptance_offset_ms = outcome.acceptance_offset_ms
        shift.decided_timestamp = take_timestamp(state)
    if adds.termination:
        shift.reason = outcome.reason
    is_unaccepted = is_flexible(shift) and outcome.power_kw != 0 and not was_accepted(shift)
    # Until its release a region books the shift's power, which therefore must not rise.
    may_adopt = outcome.is_released or (is_holding(shift) and outcome.power_kw < power_kw)
    if is_unaccepted and may_adopt and applies_version_7_rules(state.registers[0].entry_version):
        # A participant's own grant would otherwise replace the answered power in a recovery.
        power_kw = outcome.power_kw
    if has_new_termination:
        _set_termination_time(state, shift, termination_offset)
        set_cause(state, shift, cause)
    set_overlap(shift, outcome.overlap if adds.termination or adds.overlap else overlap)
    return power_kw


@compile_cold_subroutine
def merge_outcome(state: State, shift: Record, outcome: Outcome) -> bool:
    """Return whether `outcome` has changed the shift."""
    adds = _find_additions(state, shift, outcome)
    has_changed = adds.acceptance or adds.termination or adds.overlap or adds.release
    if shift.status == Status.REFUSED or not has_changed:
        return False
    status, flags = _merge_status(shift, outcome, adds)
    attested_mask, release_offset = _merge_release(state, shift, outcome)
    ended_timestamp = shift.ended_timestamp
    power_kw = _merge_transitions(state, shift, outcome, adds)
    if status != Status.REVOKED and has_release_offset(shift):
        view_as_revoked(shift).release_offset_ms = 0
    if attested_mask != 0:
        view_as_revoked(shift).attested_mask = attested_mask
        flags |= get_attested_flag(state, shift, attested_mask)
    set_booking(state, shift, status, 0 if outcome.is_released else flags, power_kw)
    has_new_termination = shift.ended_timestamp != ended_timestamp
    has_new_termination &= records_release_times(state.registers[0].entry_version)
    if status == Status.REVOKED and (has_new_termination or adds.release_time):
        set_release_offset(state, shift, release_offset)
    return True
