"""Counts a termination that reaches a participant after it has forgotten the shift.

That happens if the participant was cut off from the source for longer than retention. A source
that was recovered from a backup of that age sends outdated records of such shifts instead.
"""

from typing import Any

from cerise.config.version_rules import counts_late_terminations, keeps_forgotten_outcomes
from cerise.jit import compile_cold_subroutine
from cerise.protocol.codes import INTERVAL_MS, TIMESTAMP_COUNTER_BITS
from cerise.reservations.table.index import find_live_row
from cerise.reservations.table.layout import State
from cerise.reservations.table.memory import Record
from cerise.reservations.table.shifts import get_last_timestamp, was_accepted
from cerise.reservations.table.source_times import convert_to_offset
from cerise.reservations.transitions.holds import get_restoring_mask
from cerise.reservations.transitions.merging import Outcome, is_past_retention

# Precedes every table and event cursor, so an acceptance with it is not counted or reported again.
_COUNTED_TIMESTAMP = 1


@compile_cold_subroutine
def _compute_floor_timestamp(state: State) -> Any:
    return state.registers[0].retention_floor_interval * INTERVAL_MS << TIMESTAMP_COUNTER_BITS


@compile_cold_subroutine
def may_undo_forgotten_outcome(state: State, source: int, message: Record, outcome: Outcome) -> Any:
    """Return whether the repeated `outcome` may lack a termination or release of a forgotten row.

    That is so unless its own release is past retention too. A later one may repeat a lost release.
    """
    return (
        keeps_forgotten_outcomes(state.registers[0].entry_version)
        and get_restoring_mask(state) >> source & 1 == 0
        and is_past_retention(state, message)
        and outcome.release_offset_ms >= convert_to_offset(message, _compute_floor_timestamp(state))
    )


@compile_cold_subroutine
def find_late_row(state: State, key: Record, source: int) -> Any:
    """Return the index of a row that `load_row` has just reported as forgotten, or -1.

    Only a row with an event within retention counts. Every replica still has such a row, and may
    not have added that event to its totals yet.
    """
    registers, row_index = state.registers[0], find_live_row(state.table, key, source)
    if row_index < 0 or not counts_late_terminations(registers.entry_version):
        return -1
    shift = state.table.rows[row_index]
    floor_timestamp = _compute_floor_timestamp(state)
    return row_index if was_accepted(shift) and get_last_timestamp(shift) >= floor_timestamp else -1


@compile_cold_subroutine
def count_late_termination(state: State, shift: Record, outcome: Outcome) -> None:
    """Have the totals count the termination, but not the acceptance, of a reinserted `shift`."""
    registers = state.registers[0]
    # A region that is rebuilding gets the totals of forgotten shifts from the source.
    is_rebuilding = get_restoring_mask(state) >> shift.source & 1 != 0
    is_counted = shift.is_excluded_from_totals and outcome.acceptance_offset_ms != 0
    if is_counted and counts_late_terminations(registers.entry_version) and not is_rebuilding:
        shift.is_excluded_from_totals = 0
        shift.acceptance_offset_ms = outcome.acceptance_offset_ms
        shift.decided_timestamp = _COUNTED_TIMESTAMP
