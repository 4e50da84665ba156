"""Merges another region's record of a shift into this region's.

The merged shift is accepted, with its grant, if either side is. It has the later acceptance, the
earlier ending and the earlier release, and the attestations and overlap of both. The order of
merges therefore does not matter.
"""

from typing import Any, NamedTuple

import numpy as np

from cerise.config.routes import MAX_ROUTE_LENGTH
from cerise.config.version_rules import reconciles_bookings, records_release_times
from cerise.jit import compile_cold_subroutine, compile_subroutine
from cerise.protocol.codes import NO_DIRECTION, Kind, Reason, Status
from cerise.reservations.capacity.ledger import set_booking, set_status, take_timestamp
from cerise.reservations.records import NO_RELEASE_OFFSET, OVERLAP_FLAG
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
    get_ending_offset,
    get_release_offset,
    is_reported_refusal,
    unpack_window,
)
from cerise.reservations.transitions.effects import view_as_outcome
from cerise.reservations.transitions.holds import get_hold_offset, get_reported_acceptance
from cerise.reservations.transitions.releases import (
    get_attested_flag,
    set_release_offset,
)
from cerise.reservations.transitions.terms import copy_terms


class Outcome(NamedTuple):
    """What another record knows of a shift. An offset is 0 for a transition that it lacks."""

    acceptance_offset_ms: Any
    ending_offset_ms: Any
    reason: Any
    power_kw: Any
    is_released: Any
    attested_mask: Any
    # NO_RELEASE_OFFSET while the shift holds a line.
    release_offset_ms: Any
    # That of the ending (`table/overlaps.py`), or 0.
    overlap: Any


@compile_subroutine
def create_ending(ending_offset: Any, reason: Any, overlap: Any) -> Outcome:
    """Return the outcome of a revocation that is not acknowledged."""
    return Outcome(0, np.int64(ending_offset), reason, 0, False, 0, NO_RELEASE_OFFSET, overlap)


@compile_subroutine
def read_outcome(state: State, peer: int, message: Record) -> Outcome:
    record, terms = view_as_outcome(message), state.outboxes.received_terms[peer]
    is_released = record.kind == Kind.RELEASE or record.kind == Kind.REPORT_RELEASE
    is_released |= record.kind == Kind.WITNESS
    # A cancellation releases the shift when it ends it.
    is_released |= record.kind == Kind.REPLACED and record.reason == Reason.NONE
    default_offset = max(record.ending_offset_ms + 0, 1) if is_released else NO_RELEASE_OFFSET
    return Outcome(
        get_reported_acceptance(record),
        record.ending_offset_ms + 0,
        record.reason + 0,
        record.power_kw + 0,
        is_released,
        terms.attested_mask + 0,
        terms.release_offset_ms + 0 or default_offset,
        unpack_overlap(terms),
    )


@compile_subroutine
def copy_route_and_terms(state: State, shift: Record, peer: int, message: Record) -> None:
    """Complete a shift that was initialized from the message of `peer`."""
    for hop in range(MAX_ROUTE_LENGTH):
        shift.route[hop] = message.route[hop]
    terms = state.outboxes.received_terms[peer]
    copy_terms(shift, terms)
    if terms.outcome_flags & OVERLAP_FLAG:
        unpack_starts(shift, terms, unpack_window(view_as_outcome(message))[0])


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
    copy_route_and_terms(state, shift, peer, message)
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
    the ID differently. The shift is booked without a check, and keeps its ending. Return whether it
    has changed.
    """
    is_refused = shift.status == Status.REFUSED
    has_accepted_booking = was_accepted(shift) and shift.power_kw != 0
    if not reconciles_bookings(state.registers[0].entry_version) or has_accepted_booking:
        return False
    record = view_as_outcome(message)
    is_decided = get_reported_acceptance(record) != 0 or record.ending_offset_ms != 0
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
        shift.reason, shift.ending_offset_ms = Reason.NONE.value, 0
        set_limiting_line(shift, NO_DIRECTION, 0, 0)
    set_status(state, shift, status, flags)
    return True


@compile_subroutine
def trim_power(shift: Record, granted_kw: int) -> Any:
    """Return the shift's power after a grant, which can only reduce that of a flexible shift."""
    return min(shift.power_kw + 0, granted_kw) if is_flexible(shift) else shift.power_kw + 0


@compile_cold_subroutine
def merge_outcome(state: State, shift: Record, outcome: Outcome) -> bool:
    """Return whether `outcome` has changed the shift."""
    acceptance_offset, ending_offset, reason, granted_kw, is_release = outcome[:5]
    known_ending_offset = get_ending_offset(shift)
    version = state.registers[0].entry_version
    # Of two acceptances, the earlier is from an entry that a cut-off leader never committed.
    replaces_acceptance = reconciles_bookings(version) and (
        0 < get_acceptance_offset(shift) < acceptance_offset
    )
    adds_acceptance = replaces_acceptance or (
        acceptance_offset != 0 and shift.decided_timestamp == 0
    )
    adds_release = is_release and is_holding(shift)
    if known_ending_offset == 0:
        adds_ending = is_release or ending_offset != 0
    else:
        adds_ending = 0 < ending_offset < known_ending_offset
    known_mask, known_release_offset = get_attested_mask(shift), get_release_offset(shift)
    attested_mask, release_offset = known_mask, known_release_offset
    if records_release_times(version) and (is_release or ending_offset != 0):
        attested_mask |= outcome.attested_mask if is_holding(shift) else 0
        release_offset = min(release_offset, outcome.release_offset_ms)
    adds_release_time = has_release_offset(shift) and release_offset != known_release_offset
    adds_release |= adds_release_time or attested_mask != known_mask
    is_same_ending = ending_offset == known_ending_offset and reason == shift.reason
    adds_overlap = is_same_ending and outcome.overlap != 0 and get_overlap(shift) == 0
    overlap = outcome.overlap if adds_ending or adds_overlap else get_overlap(shift)
    has_changed = adds_acceptance or adds_ending or adds_release or adds_overlap
    if shift.status == Status.REFUSED or not has_changed:
        return False

    # The totals replace a counted ending, its overlap and its release together.
    replaces_release = adds_release_time and known_release_offset != NO_RELEASE_OFFSET
    replaces_release |= adds_overlap
    if replaces_acceptance:
        call_store(state.table, StoreCall.RECORD_SUPERSEDED_ACCEPTANCE.value, get_address(shift))
    elif replaces_release or (adds_ending and known_ending_offset != 0):
        call_store(state.table, StoreCall.RECORD_SUPERSEDED_ROW.value, get_address(shift))
    status, flags, power_kw = shift.status + 0, shift.flags & REVOKING_FLAGS, shift.power_kw + 0
    known_ended_timestamp = shift.ended_timestamp
    set_overlap(shift, 0)
    if adds_acceptance:
        power_kw = trim_power(shift, granted_kw)
        shift.acceptance_offset_ms = acceptance_offset
        shift.decided_timestamp = take_timestamp(state)
    if adds_ending:
        shift.reason = reason
        status = Status.CANCELLED.value if reason == Reason.NONE else Status.REVOKED.value
        flags = REVOKING_FLAGS if is_holding(shift) else 0
    elif status == Status.PENDING:
        status = Status.ACCEPTED.value
    # In the event feed, the ending must follow an acceptance that this region learns of after it.
    if adds_ending or replaces_release or (adds_acceptance and known_ending_offset != 0):
        # Otherwise `limiting_interval` is the participant's `curtailment_offset_ms`.
        if shift.source == state.registers[0].region or not shift.flags & CURTAILING_FLAG:
            shift.limiting_direction, shift.limiting_interval = NO_DIRECTION, 0
        shift.ending_offset_ms = ending_offset if adds_ending else known_ending_offset
        shift.ended_timestamp = take_timestamp(state)
    set_overlap(shift, overlap)
    if status != Status.REVOKED and has_release_offset(shift):
        view_as_revoked(shift).release_offset_ms = 0
    if attested_mask != 0:
        view_as_revoked(shift).attested_mask = attested_mask
        flags |= get_attested_flag(state, shift, attested_mask)
    set_booking(state, shift, status, 0 if is_release else flags, power_kw)
    has_new_ending = (
        records_release_times(version) and shift.ended_timestamp != known_ended_timestamp
    )
    if status == Status.REVOKED and (has_new_ending or adds_release_time):
        set_release_offset(state, shift, release_offset)
    return True
