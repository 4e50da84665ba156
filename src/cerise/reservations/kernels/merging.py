"""Merges another region's record of a shift into this region's.

A record is a RESTORE, RELEASE, REPORT or REPORT_RELEASE message. The merged shift is accepted if
either side is, has the earlier ending, and is released if either side is. The order of merges
therefore does not matter.
"""

from typing import Any

from cerise.jit import compile_subroutine
from cerise.protocol.codes import Kind, Reason, Status
from cerise.reservations.kernels.layout import State
from cerise.reservations.kernels.ledger import set_status, take_stamp
from cerise.reservations.kernels.memory import Record
from cerise.reservations.kernels.shifts import REVOKING_FLAGS, is_holding
from cerise.reservations.kernels.source_times import (
    detach_times,
    get_ending_offset,
    read_offsets,
    set_acceptance_offset,
    set_ending_offset,
)
from cerise.reservations.kernels.table import find_live_row, insert_row


@compile_subroutine
def insert_lost_shift(state: State, record: Record, source: int) -> Any:
    """Hold, without a check, a shift that `load_row` has not found. Return its row's index."""
    # A copy that lacks the acceptance may be forgotten, but still stored. The new row replaces it.
    row_index = find_live_row(state.table, record, source)
    revision = state.table.rows[row_index].revision + 0 if row_index >= 0 else 0
    shift = insert_row(state.table, record, source)
    shift.revision = revision
    detach_times(shift)
    set_status(state, shift, Status.PENDING.value, 0)
    return find_live_row(state.table, record, source)


@compile_subroutine
def merge_record(state: State, shift: Record, record: Record) -> bool:
    """Return whether `record` has changed the shift."""
    acceptance_offset, ending_offset = read_offsets(record)
    is_release = record.kind == Kind.RELEASE or record.kind == Kind.REPORT_RELEASE
    known_ending_offset = get_ending_offset(shift)
    adds_acceptance = acceptance_offset != 0 and shift.decided_stamp == 0
    adds_release = is_release and is_holding(shift)
    if known_ending_offset == 0:
        adds_ending = is_release or ending_offset != 0
    else:
        adds_ending = 0 < ending_offset < known_ending_offset
    if shift.status == Status.REFUSED or not (adds_acceptance or adds_ending or adds_release):
        return False

    status, flags = shift.status + 0, shift.flags + 0
    if adds_acceptance:
        set_acceptance_offset(shift, acceptance_offset)
        shift.decided_stamp = take_stamp(state)
    if adds_ending:
        shift.reason = record.reason
        status = Status.CANCELLED.value if record.reason == Reason.NONE else Status.REVOKED.value
        flags = REVOKING_FLAGS if is_holding(shift) else 0
    elif status == Status.PENDING:
        status = Status.ACCEPTED.value
    # In the event feed, the ending must follow an acceptance that this region learns of after it.
    if adds_ending or (adds_acceptance and known_ending_offset != 0):
        set_ending_offset(shift, ending_offset if adds_ending else known_ending_offset)
        shift.ended_stamp = take_stamp(state)
    set_status(state, shift, status, 0 if is_release else flags)
    return True
