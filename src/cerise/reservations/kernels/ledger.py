"""Checks and books capacity. Only `set_status` changes the ledger, so nothing is released twice."""

from typing import Any

import numpy as np

from cerise.config.topology import MAX_OPERATOR_COUNT
from cerise.jit import compile_subroutine
from cerise.protocol.codes import SITE_INDEX_BITS, Reason, Status
from cerise.reservations.kernels.layout import (
    CLOSED_BIT,
    PAST_INTERVAL_COUNT,
    RING_LENGTH,
    RING_MASK,
    Ledger,
    State,
)
from cerise.reservations.kernels.memory import Record
from cerise.reservations.kernels.shifts import (
    CURTAILING_FLAG,
    count_hops,
    get_end_interval,
    is_holding,
    is_open,
)


@compile_subroutine
def find_owned_direction(ledger: Ledger, shift: Record) -> Any:
    """Return the direction on the shift's route that this region owns, or -1."""
    for hop in range(count_hops(shift.route)):
        if ledger.owned_indexes[shift.route[hop]] >= 0:
            return np.int64(shift.route[hop])
    return -1


@compile_subroutine
def _get_operator(shift: Record) -> Any:
    return (np.int64(shift.site_key) >> SITE_INDEX_BITS) & (MAX_OPERATOR_COUNT - 1)


@compile_subroutine
def clip_to_ring(state: State, shift: Record) -> tuple[Any, Any]:
    """Return the start and end of the shift's intervals that the ring covers."""
    first_interval = state.registers[0].current_interval - PAST_INTERVAL_COUNT
    return (
        max(np.int64(shift.start_interval), first_interval),
        min(get_end_interval(shift), first_interval + RING_LENGTH),
    )


@compile_subroutine
def check_capacity(state: State, direction: int, shift: Record) -> tuple[int, Any, Any]:
    """Return (reason, interval, free_kw). The reason is NONE if the shift fits on `direction`."""
    start, end = clip_to_ring(state, shift)
    if end - start != shift.interval_count:
        return Reason.EXPIRED.value, np.int64(shift.start_interval), 0
    ledger = state.ledger
    owned_index = ledger.owned_indexes[direction]
    operator = _get_operator(shift)
    power_kw = np.int64(shift.power_kw)
    result = (Reason.NONE.value, 0, 0)
    for interval in range(start, end):
        cell = ledger.cells[owned_index, interval & RING_MASK]
        if cell.closed:
            if cell.closed & CLOSED_BIT:
                return Reason.LINE_CLOSED.value, interval, 0
            return Reason.LINE_UNCONFIRMED.value, interval, 0
        free_kw = cell.limit_kw - cell.booked_kw - cell.held_kw
        if power_kw > free_kw + cell.held_kw:
            return Reason.CAPACITY.value, interval, max(free_kw, 0)
        used_kw = ledger.operator_kw[owned_index, operator, interval & RING_MASK]
        allowed_kw = ledger.quota_kw[owned_index, operator] - used_kw
        if power_kw > allowed_kw:
            return Reason.QUOTA.value, interval, max(allowed_kw, 0)
        if power_kw > free_kw and result[0] == Reason.NONE:
            result = (Reason.CONTENDED.value, interval, max(free_kw, 0))
    return result


@compile_subroutine
def _measure_shares(shift: Record) -> tuple[Any, Any, Any]:
    """Return what the shift adds to a cell's (booked_kw, held_kw, curtailing_kw)."""
    power_kw = np.int64(shift.power_kw) if is_holding(shift) else 0
    held_kw = power_kw if shift.status == Status.PENDING else 0
    return power_kw - held_kw, held_kw, power_kw if shift.flags & CURTAILING_FLAG else 0


@compile_subroutine
def take_stamp(state: State) -> Any:
    state.registers[0].stamp += 1
    return state.registers[0].stamp


@compile_subroutine
def set_status(state: State, shift: Record, status: int, flags: int) -> None:
    """Change the shift's status and flags, and move its capacity and stamps accordingly."""
    registers = state.registers[0]
    old_shares = _measure_shares(shift)
    registers.open_count -= is_open(shift)
    has_changed = shift.status != status
    shift.status = status
    shift.flags = flags
    shift.revision += 1
    registers.open_count += is_open(shift)

    if has_changed and status != Status.PENDING and shift.ended_stamp == 0:
        if status == Status.ACCEPTED or status == Status.REFUSED:
            shift.decided_stamp = take_stamp(state)
        else:
            shift.ended_stamp = take_stamp(state)

    new_shares = _measure_shares(shift)
    direction = find_owned_direction(state.ledger, shift)
    if direction < 0 or new_shares == old_shares:
        return
    booked_kw = new_shares[0] - old_shares[0]
    held_kw = new_shares[1] - old_shares[1]
    curtailing_kw = new_shares[2] - old_shares[2]
    ledger = state.ledger
    owned_index = ledger.owned_indexes[direction]
    operator = _get_operator(shift)
    start, end = clip_to_ring(state, shift)
    for interval in range(start, end):
        cell = ledger.cells[owned_index, interval & RING_MASK]
        cell.booked_kw += booked_kw
        cell.held_kw += held_kw
        cell.curtailing_kw += curtailing_kw
        ledger.operator_kw[owned_index, operator, interval & RING_MASK] += booked_kw + held_kw


@compile_subroutine
def find_excess_interval(state: State, direction: int, shift: Record) -> Any:
    """Return an interval of the shift that stays over its limit after all revocations, or -1."""
    start, end = clip_to_ring(state, shift)
    for interval in range(max(start, state.registers[0].current_interval), end):
        cell = state.ledger.cells[state.ledger.owned_indexes[direction], interval & RING_MASK]
        if cell.booked_kw + cell.held_kw - cell.curtailing_kw > cell.limit_kw:
            return interval
    return -1
