"""The limit that refused or revoked a shift, from cluster version 7.

The source has it in `limiting_direction` and `limiting_interval`. The other regions keep it for the
source's recovery, in a row's `tag`, since a participant uses those fields for its own curtailment.
As a value it is one integer, `counter << 24 | direction << 16 | interval offset`, or 0 for none.
"""

from typing import Any

import numpy as np

from cerise.config.version_rules import applies_version_7_rules
from cerise.jit import compile_cold_subroutine, compile_subroutine
from cerise.protocol.codes import INTERVAL_MS, NO_DIRECTION, Reason, Status
from cerise.reservations.records import (
    CAUSE_GATEWAY_INDEX,
    LIMITING_INTERVAL_BITS,
    LIMITING_INTERVAL_MASK,
)
from cerise.reservations.table.layout import State
from cerise.reservations.table.memory import Record
from cerise.reservations.table.shifts import get_id_time_ms, get_limiting_counter

_OFFSET_BITS = 16
_OFFSET_MASK = (1 << _OFFSET_BITS) - 1


@compile_subroutine
def _get_offset_origin(shift: Record) -> Any:
    return get_id_time_ms(shift) // INTERVAL_MS - _OFFSET_MASK // 2


@compile_subroutine
def get_cause(state: State, shift: Record) -> Any:
    """Return the cause of a refused or revoked shift. A replaced one has its overlap instead."""
    is_revoked = shift.status == Status.REVOKED and shift.reason != Reason.REPLACED
    return encode_cause(state, shift) if is_revoked or shift.status == Status.REFUSED else 0


@compile_subroutine
def encode_cause(state: State, shift: Record) -> Any:
    """Like `get_cause`, for a shift whose status may not show its refusal yet."""
    if shift.gateway_index == CAUSE_GATEWAY_INDEX:
        return np.int64(shift.tag)
    has_limit = shift.limiting_direction != NO_DIRECTION
    if not (has_limit and applies_version_7_rules(state.registers[0].entry_version)):
        return 0
    interval = np.int64(shift.limiting_interval) & LIMITING_INTERVAL_MASK
    offset = interval - _get_offset_origin(shift)
    # A region that votes no for its own state names no interval.
    if not 0 < offset <= _OFFSET_MASK:
        return 0
    limit = get_limiting_counter(shift) << 8 | np.int64(shift.limiting_direction)
    return limit << _OFFSET_BITS | offset


@compile_cold_subroutine
def set_cause(state: State, shift: Record, cause: Any) -> None:
    """Store `cause` in a shift that is about to end. A 0 removes that of a participant."""
    if shift.source == state.registers[0].region:
        if cause != 0:
            interval = _get_offset_origin(shift) + (cause & _OFFSET_MASK)
            shift.limiting_direction = cause >> _OFFSET_BITS & 0xFF
            shift.limiting_interval = cause >> _OFFSET_BITS + 8 << LIMITING_INTERVAL_BITS | interval
    elif cause != 0:
        shift.tag, shift.gateway_index = cause, CAUSE_GATEWAY_INDEX
    elif shift.gateway_index == CAUSE_GATEWAY_INDEX:
        shift.tag = shift.gateway_index = 0


@compile_subroutine
def set_refusal_cause(state: State, shift: Record, cause: Any, free_kw: Any) -> None:
    """Store `cause`, if there is one, and the free power in a shift that is about to be refused."""
    if cause != 0:
        set_cause(state, shift, cause)
        shift.free_kw = free_kw
