"""Computes what a shift may take of a line direction that this region owns."""

from typing import Any, NamedTuple

import numpy as np

from cerise.config.sharing import UNLIMITED_PERCENT
from cerise.jit import compile_cold_subroutine, compile_subroutine
from cerise.protocol.codes import Reason
from cerise.reservations.capacity.ledger import clip_to_ring
from cerise.reservations.capacity.site_usage import find_site_row
from cerise.reservations.table.index import view_as_booking
from cerise.reservations.table.layout import (
    CLOSED_BIT,
    NO_QUOTA_KW,
    RING_MASK,
    UNCONFIRMED_BIT,
    State,
)
from cerise.reservations.table.memory import Record
from cerise.reservations.table.shifts import (
    CURTAILING_FLAG,
    get_end_interval,
    get_operator_index,
    uses_direction,
)

_UNREACHED_INTERVAL = 2**62


class Credit(NamedTuple):
    """The capacity of one direction that a replacement takes over from the shift it replaces."""

    start_interval: Any
    end_interval: Any
    power_kw: Any


class Account(NamedTuple):
    """What limits one site on one direction, and its usage there by ring position."""

    cells: Any
    operator_kw: Any
    # Of all sites. `site_row` is -1 for one that holds nothing.
    site_kw: Any
    site_row: Any
    quota_kw: Any
    # Without a quota, the shares apply from this interval on.
    first_shared_interval: Any
    operator_percent: Any
    site_percent: Any
    credit: Credit


class CheckResult(NamedTuple):
    """Why a shift does not fit or, with Reason.NONE, how much of it does."""

    reason: int
    limiting_interval: Any
    free_kw: Any
    granted_kw: Any


@compile_subroutine
def find_credit(state: State, replaced_index: int, direction: int) -> Credit:
    """Return the credit from the replaced shift in row `replaced_index`, which is -1 for none."""
    if replaced_index >= 0:
        replaced = state.table.rows[replaced_index]
        if uses_direction(replaced, direction) and not replaced.flags & CURTAILING_FLAG:
            return Credit(
                replaced.start_interval + 0, get_end_interval(replaced), replaced.power_kw + 0
            )
    return Credit(0, 0, 0)


@compile_subroutine
def get_credit_kw(credit: Credit, interval: int) -> Any:
    return credit.power_kw if credit.start_interval <= interval < credit.end_interval else 0


@compile_subroutine
def find_account(state: State, direction: int, shift: Record, replaced_index: int) -> Account:
    site_row = find_site_row(state.ledger, shift, direction)
    credit = find_credit(state, replaced_index, direction)
    return create_account(state, direction, get_operator_index(shift), site_row, credit)


@compile_subroutine
def create_account(
    state: State, direction: int, operator_index: Any, site_row: Any, credit: Credit
) -> Account:
    """`site_row` is -1 for a site that holds nothing."""
    ledger, registers = state.ledger, state.registers[0]
    owned_index = ledger.owned_indexes[direction]
    quota_kw = ledger.quota_kw[owned_index, operator_index]
    return Account(
        ledger.cells[owned_index],
        ledger.operator_kw[owned_index, operator_index],
        ledger.site_kw,
        np.int64(site_row),
        quota_kw,
        registers.first_shared_interval if quota_kw == NO_QUOTA_KW else _UNREACHED_INTERVAL,
        registers.operator_share_percent,
        registers.site_share_percent,
        credit,
    )


@compile_subroutine
def _has_excess(cell: Record) -> Any:
    """Return whether the cell stays over its limit after all revocations."""
    return cell.booked_kw + cell.held_kw - cell.curtailing_kw > cell.limit_kw


@compile_subroutine
def _measure_allowance(account: Account, interval: int, limit_kw: int) -> Any:
    """Return what is left of the operator's quota or, without one, of the default shares."""
    position = interval & RING_MASK
    operator_kw = account.operator_kw[position]
    if interval < account.first_shared_interval:
        return account.quota_kw - operator_kw
    allowed_kw = NO_QUOTA_KW
    if account.operator_percent < UNLIMITED_PERCENT:
        allowed_kw = limit_kw * account.operator_percent // 100 - operator_kw
    if account.site_percent < UNLIMITED_PERCENT:
        site_kw = account.site_kw[account.site_row, position] if account.site_row >= 0 else 0
        allowed_kw = min(allowed_kw, limit_kw * account.site_percent // 100 - site_kw)
    return allowed_kw


@compile_subroutine
def measure_free_capacity(account: Account, interval: int) -> tuple[Any, Any, Any]:
    """Return the kW that are (free, free but for holds, permitted by closures and quotas)."""
    cell = account.cells[interval & RING_MASK]
    credit_kw = get_credit_kw(account.credit, interval)
    if credit_kw > 0 and _has_excess(cell):
        # Otherwise a site could escape curtailment by replacing its shift again and again.
        credit_kw = 0
    unbooked_kw = cell.limit_kw - cell.booked_kw
    allowed_kw = 0 if cell.closed else _measure_allowance(account, interval, cell.limit_kw)
    return (
        credit_kw + max(unbooked_kw - cell.held_kw, 0),
        credit_kw + max(unbooked_kw, 0),
        credit_kw + max(allowed_kw, 0),
    )


@compile_subroutine
def skip_full_intervals(
    account: Account, intervals: tuple[Any, Any, Any], required_kw: Any, is_booked_only: Any
) -> Any:
    """Return the first of `range(*intervals)` that may have `required_kw`, or one past its end.

    It is a filter for `measure_free_capacity`, with a fraction of the instructions for each
    interval.
    """
    interval, end, step = intervals
    required_kw -= account.credit.power_kw
    while interval < end and required_kw > 0:
        cell = account.cells[interval & RING_MASK]
        unbooked_kw = cell.limit_kw - cell.booked_kw
        if unbooked_kw >= required_kw:
            if is_booked_only:
                break
            is_free = unbooked_kw - cell.held_kw >= required_kw and not cell.closed
            if is_free and _measure_allowance(account, interval, cell.limit_kw) >= required_kw:
                break
        interval += step
    return interval


@compile_subroutine
def check_capacity(
    state: State, direction: int, shift: Record, required_kw: int, replaced_index: int
) -> CheckResult:
    """Check the shift's window on `direction`, for its power or at least `required_kw`."""
    start, end = clip_to_ring(state, shift.start_interval, get_end_interval(shift))
    if end - start != shift.interval_count:
        return CheckResult(Reason.EXPIRED.value, shift.start_interval + 0, 0, 0)
    if _compute_certain_capacity(state, direction, shift, start, end) >= shift.power_kw:
        return CheckResult(Reason.NONE.value, 0, 0, shift.power_kw + 0)
    return _check_intervals(
        state, direction, view_as_booking(shift), required_kw + 0, replaced_index + 0
    )


@compile_subroutine
def _compute_certain_capacity(
    state: State, direction: int, shift: Record, start: int, end: int
) -> Any:
    """Return a lower bound of the window's room, which decides most acceptances cheaply."""
    ledger, registers = state.ledger, state.registers[0]
    owned_index, operator_index = ledger.owned_indexes[direction], get_operator_index(shift)
    cells, operator_kw = ledger.cells[owned_index], ledger.operator_kw[owned_index, operator_index]
    free_kw = limit_kw = NO_QUOTA_KW
    used_kw = closed_bits = 0
    for interval in range(start, end):
        cell = cells[interval & RING_MASK]
        free_kw = min(free_kw, cell.limit_kw - cell.booked_kw - cell.held_kw)
        if free_kw < shift.power_kw:
            return 0
        limit_kw = min(limit_kw, cell.limit_kw)
        used_kw = max(used_kw, operator_kw[interval & RING_MASK])
        closed_bits |= cell.closed
    quota_kw = ledger.quota_kw[owned_index, operator_index]
    if end > registers.first_shared_interval:
        # A site holds no more than its operator.
        percent = min(registers.operator_share_percent, registers.site_share_percent)
        quota_kw = min(quota_kw, limit_kw * percent // 100)
    return 0 if closed_bits else min(free_kw, quota_kw - used_kw)


@compile_cold_subroutine
def _check_intervals(
    state: State, direction: int, shift: Record, required_kw: int, replaced_index: int
) -> CheckResult:
    start, end = shift.start_interval + 0, get_end_interval(shift)
    account = find_account(state, direction, shift, replaced_index)
    granted_kw = np.int64(shift.power_kw)
    contended_interval = contended_kw = -1
    for interval in range(start, end):
        free_kw, unbooked_kw, allowed_kw = measure_free_capacity(account, interval)
        granted_kw = min(granted_kw, free_kw, allowed_kw)
        if granted_kw >= required_kw:
            continue
        closed_bits = account.cells[interval & RING_MASK].closed
        if closed_bits & CLOSED_BIT and required_kw > allowed_kw:
            return CheckResult(Reason.LINE_CLOSED.value, interval, 0, 0)
        if closed_bits and required_kw > allowed_kw:
            return CheckResult(Reason.LINE_UNCONFIRMED.value, interval, 0, 0)
        if required_kw > unbooked_kw:
            return CheckResult(Reason.CAPACITY.value, interval, free_kw, 0)
        if required_kw > allowed_kw:
            return CheckResult(Reason.QUOTA.value, interval, allowed_kw, 0)
        if contended_interval < 0:
            contended_interval, contended_kw = interval, free_kw
    if contended_interval >= 0:
        return CheckResult(Reason.CONTENDED.value, contended_interval, contended_kw, 0)
    return CheckResult(Reason.NONE.value, 0, 0, granted_kw)


@compile_subroutine
def find_excess_interval(state: State, direction: int, shift: Record) -> Any:
    """Return an interval of the shift that stays over its limit after all revocations, or -1."""
    start, end = clip_to_ring(state, shift.start_interval, get_end_interval(shift))
    owned_index = state.ledger.owned_indexes[direction]
    for interval in range(max(start, state.registers[0].current_interval), end):
        if _has_excess(state.ledger.cells[owned_index, interval & RING_MASK]):
            return interval
    return -1


@compile_subroutine
def find_unrestorable_interval(
    state: State, direction: int, window: tuple[Any, Any], power_kw: int
) -> Any:
    """Return an interval in which a peer's unknown shift must not be booked, or -1.

    Limits do not apply from this region's own forced recovery until `direction` is confirmed.
    """
    registers = state.registers[0]
    start, end = clip_to_ring(state, window[0], window[1])
    if end < window[1]:
        # Once the ring covers these intervals, a release would free what was never booked.
        return end
    for interval in range(max(start, registers.current_interval), end):
        cell = state.ledger.cells[state.ledger.owned_indexes[direction], interval & RING_MASK]
        is_recovering = registers.rebuilding_mask != 0 or cell.closed & UNCONFIRMED_BIT != 0
        if not is_recovering and cell.booked_kw + cell.held_kw + power_kw > cell.limit_kw:
            return interval
    return -1
