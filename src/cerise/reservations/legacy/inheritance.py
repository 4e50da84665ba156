"""Holds that were undecided when a term started after an entry of cluster version 4.

A leader of release 0.3.0 answers `accepted` as it appends the last vote, which its log may
then lose. So only a no vote refuses such an inherited hold. Its votes are still
counted after it has been cancelled or revoked, so that the export shows it if all of them are yes.
Until then, the event feeds of the source and of the participants omit that termination.
"""

from typing import Any

from cerise.jit import compile_cold_subroutine, compile_loop_kernel, compile_subroutine
from cerise.protocol.codes import TIMESTAMP_COUNTER_BITS, Kind, Reason, Status
from cerise.reservations.capacity.availability import CheckResult
from cerise.reservations.capacity.ledger import set_booking, take_timestamp
from cerise.reservations.records import INHERITED_OUTCOME_FLAG, NO_RELEASE_OFFSET
from cerise.reservations.table.index import load_row
from cerise.reservations.table.layout import State
from cerise.reservations.table.memory import Record
from cerise.reservations.table.shifts import (
    apply_grant,
    is_inherited,
    is_open,
    is_replacement,
    set_limiting_line,
    was_accepted,
)
from cerise.reservations.table.source_times import convert_to_offset, get_termination_offset
from cerise.reservations.transitions.effects import repeat_to_participants, send_reply
from cerise.reservations.transitions.merging import Outcome, merge_outcome


@compile_loop_kernel
def inherit_holds(state: State) -> None:
    """Mark the holds that await votes. Call it before log time advances to the new term's."""
    for shift in state.table.rows[: state.table.header[0].row_count]:
        # A participant's row, and a shift in doubt, await no vote.
        awaits_vote = shift.status == Status.PENDING and shift.awaited_mask != 0
        if awaits_vote and not is_inherited(shift) and not is_replacement(shift):
            set_missing_votes(state, shift, shift.awaited_mask + 0)
            # No early answer precedes this time, so settlement covers all that the site has run.
            timestamp = state.registers[0].log_time_ms << TIMESTAMP_COUNTER_BITS
            shift.acceptance_offset_ms = convert_to_offset(shift, timestamp)


@compile_subroutine
def set_missing_votes(state: State, shift: Record, missing_vote_mask: Any) -> None:
    registers = state.registers[0]
    is_own = shift.source == registers.region
    registers.open_count -= is_open(shift)
    registers.inherited_count -= is_own and is_inherited(shift)
    shift.missing_vote_mask = missing_vote_mask
    shift.revision += 1
    registers.open_count += is_open(shift)
    registers.inherited_count += is_own and is_inherited(shift)


@compile_cold_subroutine
def stop_counting_votes(state: State, shift: Record) -> None:
    """End the inheritance of a hold whose votes can no longer add an acceptance."""
    set_missing_votes(state, shift, 0)
    # After a forced recovery, a report may have added the acceptance. The totals then count the
    # termination by its timestamp, and would count a second one again.
    if shift.ended_timestamp != 0 and not was_accepted(shift):
        # The event feed has omitted the termination so far, and a cursor may have passed its
        # timestamp.
        shift.termination_offset_ms = get_termination_offset(shift)
        shift.ended_timestamp = take_timestamp(state)


@compile_subroutine
def follow_inheritance(state: State, shift: Record, outcome_flags: Any) -> None:
    """Record in a participant's row whether its source still counts votes."""
    if outcome_flags & INHERITED_OUTCOME_FLAG and not was_accepted(shift):
        set_missing_votes(state, shift, 1)
    elif is_inherited(shift):
        stop_counting_votes(state, shift)


@compile_cold_subroutine
def count_inherited_vote(state: State, shift: Record, hop: int, vote: Record) -> None:
    """Count `vote` for an inherited hold. If that is PENDING, the caller decides it."""
    if vote.reason != Reason.NONE:
        stop_counting_votes(state, shift)
        if shift.status != Status.PENDING:
            repeat_to_participants(state, shift)
        return
    set_missing_votes(state, shift, shift.missing_vote_mask & ~(1 << hop))
    if shift.status == Status.PENDING:
        return
    power_kw = apply_grant(shift, shift.power_kw + 0, vote.granted_kw + 0)
    set_booking(state, shift, shift.status + 0, shift.flags + 0, power_kw)
    if is_inherited(shift):
        return
    direction, interval = shift.limiting_direction + 0, shift.limiting_interval + 0
    acceptance_offset = shift.acceptance_offset_ms + 0
    outcome = Outcome(acceptance_offset, 0, 0, power_kw, False, 0, NO_RELEASE_OFFSET, 0, 0)
    if merge_outcome(state, shift, outcome):
        set_limiting_line(shift, direction, interval, shift.free_kw + 0)
        state.registers[0].accepted_count += 1
        repeat_to_participants(state, shift)


@compile_cold_subroutine
def repeat_lost_vote(state: State, source: int, prepare: Record) -> None:
    """Vote yes on an inherited hold that has ended, with the power that this region granted.

    If the region has no record of it, the site may still have been told `accepted`. The vote books
    nothing: it only has the shift settled until its termination.
    """
    row_index = load_row(state, prepare, source)
    granted_kw = state.table.rows[row_index].power_kw if row_index >= 0 else prepare.power_kw
    check_result = CheckResult(Reason.NONE.value, 0, 0, granted_kw + 0)
    send_reply(state, source, prepare, Kind.VOTE.value, check_result)
