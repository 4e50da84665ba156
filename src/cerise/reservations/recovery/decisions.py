"""Decides the shifts that are still in doubt once every peer has reported.

The lost log accepted a shift only with every vote, and answered no other outcome that all holds
contradict before a peer had it. So an exact rebuild accepts a shift that every participant holds,
and refuses the others. Any other rebuild revokes the shift, which keeps its capacity until its site
acknowledges, since the site may have been told `accepted`.

The end of a cold start decides the earlier holds in the same way. If the disks are old copies whose
loss no peer can show, the lost log may still have accepted any of those that have every vote.
"""

from typing import Any

import numpy as np

from cerise.config.version_rules import keeps_forgotten_outcomes
from cerise.jit import compile_cold_subroutine, compile_loop_kernel, compile_subroutine
from cerise.protocol.codes import Kind, Reason, Status
from cerise.protocol.records import Records
from cerise.reservations.capacity.ledger import set_status
from cerise.reservations.recovery.rebuilding import (
    apply_deferred_revocation,
    end_replaced_shift,
    restore_replacement,
)
from cerise.reservations.table.index import clear_row, find_live_row
from cerise.reservations.table.layout import State
from cerise.reservations.table.memory import Record
from cerise.reservations.table.shifts import (
    CONFIRMATION_BIT,
    CURTAILING_FLAG,
    awaits_confirmation,
    is_below_floors,
    is_holding,
    is_in_doubt,
    is_replacement,
)
from cerise.reservations.table.source_times import (
    get_termination_offset,
    rebase_offset,
)
from cerise.reservations.transitions.effects import respond_without_shift, send_to_participants
from cerise.reservations.transitions.holds import is_derivable, is_held_by_all
from cerise.reservations.transitions.outcomes import (
    commit_shift,
    refuse_hold,
    refuse_shift,
    revoke_shift,
)
from cerise.reservations.transitions.replacement import load_replaced_shift


@compile_loop_kernel
def decide_shifts_in_doubt(state: State, rows: Records) -> None:
    """Decide those of the copied PENDING `rows` that are in doubt, and update the copies."""
    for key in rows:
        shift = _get_live_row(state, key)
        if not keeps_forgotten_outcomes(state.registers[0].entry_version):
            revoke_shift(state, shift, Reason.REGION_RECOVERED.value)
        elif is_in_doubt(shift):
            _decide_shift(state, key, shift)
    for index, key in enumerate(rows):
        rows[index] = _get_live_row(state, key)


def sort_latest_holds_first(rows: Records) -> Records:
    """A shift's second replacement was admitted only because the first one had been refused."""
    hold_times = (rows["id_high"] >> 16).astype(np.int64) + rows["acceptance_offset_ms"]
    return rows.take(np.argsort(-hold_times, kind="stable"))


@compile_subroutine
def _get_live_row(state: State, key: Record) -> Record:
    return state.table.rows[find_live_row(state.table, key, key.source)]


@compile_cold_subroutine
def _decide_shift(state: State, key: Record, shift: Record) -> None:
    registers, replaced_offset = state.registers[0], shift.termination_offset_ms + 0
    if is_below_floors(shift, registers.refusal_floor_ms, registers.retention_floor_interval):
        _forget_shift(state, key, shift)
    elif registers.rebuilding_mask != 0 and is_below_floors(
        shift, registers.reported_refusal_floor_ms, registers.reported_retention_floor_interval
    ):
        # The end of the rebuild adopts the reported floors, and forgets the shift.
        return
    elif is_derivable(state, shift) and is_held_by_all(shift) and _may_replace_shift(state, shift):
        _derive_acceptance(state, shift)
    elif replaced_offset != 0:
        end_replaced_shift(state, shift, replaced_offset)
    elif is_derivable(state, shift):
        refuse_shift(state, shift, Reason.TIMEOUT.value)
        # A participant without a hold stores nothing for the ABORT.
        send_to_participants(state, shift, Kind.WITNESS.value)
    else:
        revoke_shift(state, shift, Reason.REGION_RECOVERED.value)


@compile_cold_subroutine
def decide_confirmed_hold(state: State, key: Record) -> None:
    """Decide a shift that has awaited the end of a cold start, however late its votes were."""
    row_index = find_live_row(state.table, key, state.registers[0].region)
    if row_index < 0 or not awaits_confirmation(state.table.rows[row_index]):
        return
    shift = state.table.rows[row_index]
    if shift.awaited_mask != CONFIRMATION_BIT:
        refuse_hold(state, shift, Reason.TIMEOUT.value)
    elif _may_replace_shift(state, shift):
        shift.awaited_mask = 0
        _derive_acceptance(state, shift)
    else:
        refuse_hold(state, shift, Reason.REPLACED_SHIFT_REVOKED.value)


@compile_cold_subroutine
def _derive_acceptance(state: State, shift: Record) -> None:
    replaced_offset = shift.termination_offset_ms + 0
    commit_shift(state, shift, shift.flags & CURTAILING_FLAG)
    if replaced_offset != 0:
        end_replaced_shift(state, shift, replaced_offset)
    apply_deferred_revocation(state, shift)
    if is_replacement(shift):
        restore_replacement(state, shift, np.int64(-1))


@compile_subroutine
def _may_replace_shift(state: State, shift: Record) -> Any:
    """Return False if the shift that it names was released, or replaced by another one.

    A rebuild releases nothing, so the lost log had that termination, and cannot have accepted
    `shift`.
    """
    replaced_index = load_replaced_shift(state, shift, shift.source + 0)
    if replaced_index < 0:
        return True
    replaced = state.table.rows[replaced_index]
    hold_offset = rebase_offset(shift, shift.acceptance_offset_ms + 0)
    if is_in_doubt(replaced):
        return replaced.termination_offset_ms == 0 or replaced.termination_offset_ms == hold_offset
    if replaced.reason == Reason.REPLACED:
        return get_termination_offset(replaced) == hold_offset
    return is_holding(replaced)


@compile_subroutine
def _forget_shift(state: State, key: Record, shift: Record) -> None:
    """Drop a shift whose decision the peers may have forgotten."""
    shift.reason = Reason.EXPIRED.value
    send_to_participants(state, shift, Kind.ABORT.value)
    respond_without_shift(state, shift, Status.FORGOTTEN.value, Reason.NONE.value, 0)
    set_status(state, shift, 0, 0)
    clear_row(shift, key, key.source)
