"""Which lines a revoked shift still holds, and when it released the last one."""

from typing import Any

import numpy as np

from cerise.config.version_rules import (
    applies_version_7_rules,
    has_further_counters,
    records_release_times,
)
from cerise.jit import compile_subroutine
from cerise.protocol.codes import NO_REGION
from cerise.reservations.capacity.ledger import take_timestamp
from cerise.reservations.records import NO_RELEASE_OFFSET
from cerise.reservations.table.layout import State
from cerise.reservations.table.memory import Record
from cerise.reservations.table.shifts import (
    ATTESTED_FLAG,
    IMPORT_ATTESTED_FLAG,
    count_hops,
    get_released_timestamp,
    has_release_offset,
    is_paired,
    view_as_revoked,
)
from cerise.reservations.table.source_times import convert_to_offset


@compile_subroutine
def get_attested_flag(state: State, shift: Record, attested_mask: int) -> Any:
    """Return the flags of the lines in `attested_mask` that leave or enter this region."""
    registers, flags = state.registers[0], 0
    for hop in range(count_hops(shift.route)):
        if attested_mask >> hop & 1:
            flags |= ATTESTED_FLAG * (state.ledger.owned_indexes[shift.route[hop]] >= 0)
            if has_further_counters(registers.entry_version):
                is_import = state.routing.importers[shift.route[hop]] == registers.region
                if applies_version_7_rules(registers.entry_version):
                    # `importers` is 0 for a line that this region's log does not have yet.
                    is_import &= state.routing.owners[shift.route[hop]] != NO_REGION
                flags |= IMPORT_ATTESTED_FLAG * is_import
    return flags


@compile_subroutine
def set_release_offset(state: State, shift: Record, release_offset: Any) -> None:
    """Give a REVOKED shift its source's release time, or NO_RELEASE_OFFSET, and a timestamp."""
    revoked = view_as_revoked(shift)
    revoked.release_offset_ms = release_offset
    if release_offset != NO_RELEASE_OFFSET and not is_paired(shift):
        revoked.released_timestamp = take_timestamp(state)


@compile_subroutine
def start_hold(state: State, shift: Record) -> None:
    """Count the shift, which the source has just revoked, as held until `finish_hold`."""
    if records_release_times(state.registers[0].entry_version):
        view_as_revoked(shift).release_offset_ms = NO_RELEASE_OFFSET


@compile_subroutine
def finish_hold(state: State, shift: Record) -> None:
    """Record at the source that the REVOKED shift holds no line, unless that is recorded."""
    if has_release_offset(shift) and get_released_timestamp(shift) == 0:
        offset = convert_to_offset(shift, state.registers[0].timestamp)
        set_release_offset(state, shift, np.int64(offset))
