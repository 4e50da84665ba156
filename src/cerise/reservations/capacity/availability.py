"""Computes what a shift may take of the counters that this region owns."""

from typing import Any, NamedTuple

import numpy as np

from cerise.config.sharing import UNLIMITED_PERCENT
from cerise.config.topology import FULL_WEIGHT
from cerise.config.version_rules import applies_version_7_rules
from cerise.jit import compile_cold_subroutine, compile_subroutine
from cerise.protocol.codes import SINK_COUNTER_BASE, Reason
from cerise.reservations.capacity.counters import (
    apply_weight,
    count_further_charges,
    encode_limit,
    get_charge,
    get_further_charge,
    get_operator_kw,
    get_weight,
    is_charged,
    is_line,
    may_use_further_counters,
    remove_weight,
)
from cerise.reservations.capacity.ledger import clip_to_ring
from cerise.reservations.capacity.site_usage import find_site_row
from cerise.reservations.records import MESSAGE_DTYPE
from cerise.reservations.table.index import view_as_booking
from cerise.reservations.table.layout import (
    CLOSED_BIT,
    NO_QUOTA_KW,
    RING_MASK,
    UNCONFIRMED_BIT,
    State,
)
from cerise.reservations.table.memory import Record, create_record_cast
from cerise.reservations.table.shifts import (
    CURTAILING_FLAG,
    get_end_interval,
    get_operator_index,
)

_UNREACHED_INTERVAL = 2**62
# A row starts like a message, so the cold checks are compiled only once for both.
_view_as_message = create_record_cast(MESSAGE_DTYPE)


class Credit(NamedTuple):
    """The capacity of one counter that a replacement takes over from the shift it replaces."""

    start_interval: Any
    end_interval: Any
    power_kw: Any


class Account(NamedTuple):
    """What limits one site on one counter, and its usage there by ring position."""

    cells: Any
    tolerated_kw: Any
    entry_version: Any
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
def find_credit(state: State, replaced_index: int, counter: int) -> Credit:
    """Return the credit from the replaced shift in row `replaced_index`, which is -1 for none."""
    if replaced_index >= 0:
        replaced = state.table.rows[replaced_index]
        power_kw = apply_weight(replaced.power_kw, get_weight(state, replaced, counter))
        if power_kw != 0 and not replaced.flags & CURTAILING_FLAG:
            return Credit(replaced.start_interval + 0, get_end_interval(replaced), power_kw)
    return Credit(0, 0, 0)


@compile_subroutine
def get_credit_kw(credit: Credit, interval: int) -> Any:
    return credit.power_kw if credit.start_interval <= interval < credit.end_interval else 0


@compile_subroutine
def find_account(state: State, counter: int, shift: Record, replaced_index: int) -> Account:
    site_row = find_site_row(state.ledger, shift, counter) if is_line(state, counter) else -1
    credit = find_credit(state, replaced_index, counter)
    return create_account(state, counter, get_operator_index(shift), site_row, credit)


@compile_subroutine
def create_account(
    state: State, counter: int, operator_index: Any, site_row: Any, credit: Credit
) -> Account:
    """`site_row` is -1 for a site that holds nothing. Only a line has site shares."""
    ledger, registers = state.ledger, state.registers[0]
    owned_index = ledger.owned_indexes[counter]
    quota_kw = ledger.quota_kw[owned_index, operator_index]
    has_shares = quota_kw == NO_QUOTA_KW and counter < SINK_COUNTER_BASE
    site_percent = registers.site_share_percent if is_line(state, counter) else UNLIMITED_PERCENT
    # Until the sites' earlier shifts are counted, each may hold all that its operator holds.
    max_percent = site_percent if registers.site_recount_number != 0 else UNLIMITED_PERCENT
    return Account(
        ledger.cells[owned_index],
        ledger.tolerated_kw[owned_index],
        registers.entry_version,
        get_operator_kw(ledger, owned_index, operator_index),
        ledger.site_kw,
        np.int64(site_row),
        quota_kw,
        registers.first_shared_interval if has_shares else _UNREACHED_INTERVAL,
        min(registers.operator_share_percent, max_percent),
        site_percent,
        credit,
    )


@compile_subroutine
def _has_excess(cell: Record, tolerated_kw: Any, entry_version: Any) -> Any:
    """Return whether the cell needs further revocations, as `OwnedLines.compute_excess_kw` does."""
    retained_kw = cell.booked_kw + cell.held_kw - cell.curtailing_kw
    is_tolerated = applies_version_7_rules(entry_version) and retained_kw <= tolerated_kw
    return retained_kw > cell.limit_kw and not is_tolerated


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
    if credit_kw > 0 and _has_excess(
        cell, account.tolerated_kw[interval & RING_MASK], account.entry_version
    ):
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
    """Check the shift's window, for its power or at least `required_kw`.

    The check covers the owned `direction`, which is -1 in a destination, and the further counters.
    """
    start, end = clip_to_ring(state, shift.start_interval, get_end_interval(shift))
    if end - start != shift.interval_count:
        return CheckResult(Reason.EXPIRED.value, shift.start_interval + 0, 0, 0)
    result = CheckResult(Reason.NONE.value, 0, 0, shift.power_kw + 0)
    if direction >= 0 and not _fits_certainly(state, direction, shift, shift.power_kw + 0):
        booking = view_as_booking(shift)
        result = _check_intervals(
            state, direction, FULL_WEIGHT + 0, booking, required_kw + 0, replaced_index + 0
        )
    if may_use_further_counters(state, shift):
        return _check_further_counters(
            state, _view_as_message(shift), required_kw + 0, replaced_index + 0, result
        )
    return result


@compile_cold_subroutine
def _check_further_counters(
    state: State, shift: Record, required_kw: int, replaced_index: int, result: CheckResult
) -> CheckResult:
    """Add to the line's `result`. CONTENDED invites a retry, so any other refusal precedes it."""
    for index in range(count_further_charges(state)):
        charge = get_further_charge(state, shift, index)
        counter, weight = charge.counter, charge.weight
        if weight == 0 or (result.reason != Reason.NONE and result.reason != Reason.CONTENDED):
            continue
        if not is_charged(state, charge) or _is_hidden_sink(state, counter, shift):
            limiting_interval = encode_limit(state, counter, np.int64(shift.start_interval))
            return CheckResult(Reason.SINK_CAPACITY.value, limiting_interval, 0, 0)
        if _fits_certainly(state, counter, shift, apply_weight(shift.power_kw, weight)):
            continue
        reason, interval, free_kw, granted_kw = _check_intervals(
            state, counter, weight, view_as_booking(shift), required_kw, replaced_index
        )
        if reason != Reason.NONE:
            result = CheckResult(reason, encode_limit(state, counter, interval), free_kw, 0)
        elif granted_kw < result.granted_kw:
            result = CheckResult(reason, 0, 0, granted_kw)
    return result


@compile_subroutine
def _is_hidden_sink(state: State, counter: int, shift: Record) -> Any:
    """Return whether `counter` is a sink that is not offered to the operator of `shift`.

    It is refused like an unknown sink, so that the vote depends on neither its offer nor its load.
    """
    ledger = state.ledger
    return (
        counter >= SINK_COUNTER_BASE
        and ledger.quota_kw[ledger.owned_indexes[counter], get_operator_index(shift)] == 0
        and applies_version_7_rules(state.registers[0].entry_version)
    )


@compile_subroutine
def _fits_certainly(state: State, counter: int, shift: Record, power_kw: Any) -> Any:
    """Test a lower bound of the window's room, which decides most acceptances cheaply."""
    ledger, registers = state.ledger, state.registers[0]
    owned_index, operator_index = ledger.owned_indexes[counter], get_operator_index(shift)
    cells = ledger.cells[owned_index]
    operator_kw = get_operator_kw(ledger, owned_index, operator_index)
    limit_kw, end = NO_QUOTA_KW, get_end_interval(shift)
    used_kw = closed_bits = 0
    for interval in range(np.int64(shift.start_interval), end):
        cell = cells[interval & RING_MASK]
        if cell.limit_kw - cell.booked_kw - cell.held_kw < power_kw:
            return False
        limit_kw = min(limit_kw, cell.limit_kw)
        used_kw = max(used_kw, operator_kw[interval & RING_MASK])
        closed_bits |= cell.closed
    quota_kw = ledger.quota_kw[owned_index, operator_index]
    if end > registers.first_shared_interval and counter < SINK_COUNTER_BASE:
        # A site holds no more than its operator.
        percent = min(registers.operator_share_percent, registers.site_share_percent)
        quota_kw = min(quota_kw, limit_kw * percent // 100)
    return closed_bits == 0 and quota_kw - used_kw >= power_kw


@compile_cold_subroutine
def _check_intervals(
    state: State, counter: int, weight: int, shift: Record, required_kw: int, replaced_index: int
) -> CheckResult:
    """The powers of the result are those that the shift could have, without its `weight`."""
    start, end = shift.start_interval + 0, get_end_interval(shift)
    account = find_account(state, counter, shift, replaced_index)
    granted_kw, required_kw = (
        apply_weight(shift.power_kw, weight),
        apply_weight(required_kw, weight),
    )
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
            return CheckResult(Reason.CAPACITY.value, interval, remove_weight(free_kw, weight), 0)
        if required_kw > allowed_kw:
            return CheckResult(Reason.QUOTA.value, interval, remove_weight(allowed_kw, weight), 0)
        if contended_interval < 0:
            contended_interval, contended_kw = interval, remove_weight(free_kw, weight)
    if contended_interval >= 0:
        return CheckResult(Reason.CONTENDED.value, contended_interval, contended_kw, 0)
    granted_kw = min(remove_weight(granted_kw, weight), np.int64(shift.power_kw))
    return CheckResult(Reason.NONE.value, 0, 0, granted_kw)


@compile_subroutine
def find_excess_interval(state: State, shift: Record) -> Any:
    """Return the `limiting_interval` of a counter that needs further revocations.

    Return -1 if the shift uses no such interval.
    """
    ledger, registers = state.ledger, state.registers[0]
    start, end = clip_to_ring(state, shift.start_interval, get_end_interval(shift))
    for index in range(-1, count_further_charges(state)):
        charge = get_charge(state, shift, index)
        if is_charged(state, charge):
            owned_index = ledger.owned_indexes[charge.counter]
            cells, tolerated_kw = ledger.cells[owned_index], ledger.tolerated_kw[owned_index]
            for interval in range(max(start, registers.current_interval), end):
                position = interval & RING_MASK
                if _has_excess(cells[position], tolerated_kw[position], registers.entry_version):
                    return encode_limit(state, charge.counter, interval)
    return -1


@compile_cold_subroutine
def find_unrestorable_interval(state: State, message: Record, window: tuple[Any, Any]) -> Any:
    """Return a `limiting_interval` in which a peer's unknown shift must not be booked, or -1.

    Limits do not apply from this region's own forced recovery until the counter is confirmed.
    Afterwards a cap applies too: it keeps only the load that an earlier limit has admitted.
    """
    registers = state.registers[0]
    start, end = clip_to_ring(state, window[0], window[1])
    for index in range(-1, count_further_charges(state)):
        charge = get_charge(state, message, index)
        if not is_charged(state, charge):
            continue
        if end < window[1]:
            # Once the ring covers these intervals, a release would free what was never booked.
            return encode_limit(state, charge.counter, end)
        power_kw = apply_weight(message.power_kw, charge.weight)
        cells = state.ledger.cells[state.ledger.owned_indexes[charge.counter]]
        for interval in range(max(start, registers.current_interval), end):
            cell = cells[interval & RING_MASK]
            is_recovering = registers.rebuilding_mask != 0 or cell.closed & UNCONFIRMED_BIT != 0
            if not is_recovering and cell.booked_kw + cell.held_kw + power_kw > cell.limit_kw:
                return encode_limit(state, charge.counter, interval)
    return -1
