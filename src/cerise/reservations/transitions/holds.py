"""The time of a hold, and what a rebuild collects about a shift that is in doubt.

From cluster version 6, a row that is not accepted has the time of its hold in
`acceptance_offset_ms`, in every region of the route. Without that time, its acceptance cannot be
derived. No request waits for a shift in doubt, and it has not ended, so two of its fields are free:

- `tag` has bit `i` set once the region at the end of `route[i]` has reported the hold.
- `termination_offset_ms` is the time at which the shift was replaced, if that is known already.
"""

from typing import Any

import numpy as np

from cerise.config.version_rules import accepts_at_hold_time
from cerise.jit import compile_subroutine
from cerise.protocol.codes import Kind
from cerise.reservations.table.layout import State
from cerise.reservations.table.memory import Record
from cerise.reservations.table.shifts import count_hops, is_in_doubt
from cerise.reservations.table.source_times import convert_to_offset


@compile_subroutine
def get_restoring_mask(state: State) -> Any:
    """Return the peers that may still send shifts which this region has lost."""
    return state.registers[0].rebuilding_mask | state.registers[0].added_mask


@compile_subroutine
def record_hold_time(state: State, shift: Record) -> None:
    """Give the source's new hold the current log time."""
    registers = state.registers[0]
    if accepts_at_hold_time(registers.entry_version):
        shift.acceptance_offset_ms = convert_to_offset(shift, registers.timestamp)


@compile_subroutine
def get_hold_offset(state: State, record: Record) -> Any:
    """Return the time of the hold in an unaccepted row, a PREPARE or a REPORT_HOLD, or 0."""
    has_time = accepts_at_hold_time(state.registers[0].entry_version)
    return np.int64(record.acceptance_offset_ms) if has_time else 0


@compile_subroutine
def get_reported_acceptance(outcome: Record) -> Any:
    """Return the acceptance offset in an outcome message, or 0."""
    return 0 if outcome.kind == Kind.REPORT_HOLD else np.int64(outcome.acceptance_offset_ms)


@compile_subroutine
def is_vote_late(state: State, shift: Record) -> Any:
    """Return whether an acceptance would settle too much time in which no site ran the shift."""
    registers, hold_offset = state.registers[0], get_hold_offset(state, shift)
    delay_ms = convert_to_offset(shift, registers.timestamp) - hold_offset
    return hold_offset != 0 and delay_ms > registers.max_vote_delay_ms


@compile_subroutine
def is_derivable(state: State, shift: Record) -> Any:
    """Return whether the shift is in doubt, and the participants' holds will decide it."""
    is_exact = state.registers[0].is_rebuild_exact != 0
    return is_exact and is_in_doubt(shift) and shift.acceptance_offset_ms != 0


@compile_subroutine
def clear_holders(shift: Record) -> None:
    shift.tag = 0


@compile_subroutine
def add_holder(shift: Record, hop: int) -> None:
    shift.tag |= 1 << hop


@compile_subroutine
def is_held_by_all(shift: Record) -> Any:
    return shift.tag == (1 << count_hops(shift.route)) - 1
