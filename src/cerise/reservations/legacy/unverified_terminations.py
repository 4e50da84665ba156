"""The terminations on a recovered disk from before cluster version 5, which may not have committed.

The source sends such a termination to no participant until one reports it, or the rebuild ends.
Until then no other region has it, so the source can still withdraw it.
"""

from typing import Any

import numpy as np

from cerise.jit import compile_cold_subroutine, compile_loop_kernel, compile_subroutine
from cerise.protocol.codes import NO_DIRECTION, Kind, Reason, Status
from cerise.protocol.records import Records
from cerise.reservations.capacity.ledger import set_status
from cerise.reservations.table.index import StoreCall, call_store
from cerise.reservations.table.layout import State
from cerise.reservations.table.memory import Record, get_address
from cerise.reservations.table.shifts import (
    get_attested_mask,
    is_inherited,
    is_unacknowledged,
    set_limiting_line,
    was_accepted,
)
from cerise.reservations.table.source_times import get_acceptance_offset, get_termination_offset
from cerise.reservations.transitions.effects import (
    finish_message,
    repeat_to_participants,
    start_shift_message,
    view_as_outcome,
)


@compile_subroutine
def has_unverified_termination(state: State, shift: Record) -> Any:
    """Return whether the source's `shift` has an open termination that no peer has reported."""
    if not 0 < np.int64(shift.ended_timestamp) <= state.registers[0].unverified_timestamp:
        return False
    is_revoking = is_unacknowledged(shift) and get_attested_mask(shift) == 0
    return (
        (is_revoking or shift.status == Status.CANCELLING)
        and shift.termination_offset_ms == 0
        and was_accepted(shift)
        and not is_inherited(shift)
    )


@compile_cold_subroutine
def send_without_termination(state: State, participant: int, shift: Record) -> None:
    """Send only the acceptance, so that a `participant` that lost `shift` holds its line."""
    message = start_shift_message(state, participant, shift, Kind.RESTORE.value, 0)
    message.reason, view_as_outcome(message).termination_offset_ms = Reason.NONE.value, 0
    finish_message(state, participant, message)


@compile_cold_subroutine
def withdraw_termination(state: State, shift: Record) -> None:
    """Make a shift with an unverified termination ACCEPTED again."""
    # The acceptance gets a new timestamp, by which this copy supersedes the sealed ones.
    call_store(state.table, StoreCall.RECORD_SUPERSEDED_ACCEPTANCE.value, get_address(shift))
    shift.acceptance_offset_ms = get_acceptance_offset(shift)
    shift.ended_timestamp = shift.awaited_mask = 0
    shift.reason = Reason.NONE.value
    set_limiting_line(shift, NO_DIRECTION, 0, 0)
    set_status(state, shift, Status.ACCEPTED.value, 0)


@compile_cold_subroutine
def verify_termination(state: State, shift: Record, committed_offset: Any) -> None:
    """Confirm an unverified termination at `committed_offset`, or withdraw an earlier one."""
    if not has_unverified_termination(state, shift):
        return
    if get_termination_offset(shift) < committed_offset:
        withdraw_termination(state, shift)
    elif get_termination_offset(shift) == committed_offset:
        shift.termination_offset_ms = committed_offset
        shift.revision += 1
        repeat_to_participants(state, shift)


@compile_loop_kernel
def send_unverified_terminations(state: State, rows: Records) -> None:
    """Send those unverified terminations of `rows` that no report has contradicted."""
    for shift in rows:
        if has_unverified_termination(state, shift):
            repeat_to_participants(state, shift)
