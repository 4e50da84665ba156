"""Encodes and loads hints: what a region tells the others about a line's or interface's capacity.

A hint is an array of runs, sorted by `index`, over a table with one column for each ring position.
Row 0 is the free capacity. Row `1 + operator_index` is what the operator's quota or share allows.
A run lasts until the next in its row. Before a row's first run there is no limit.

From cluster version 7, SHARE_ROW is the share of an operator that holds nothing. A negative value
in an operator's row means that share plus the value plus 1, so a limit's steps cost runs only once.
"""

from typing import Any, NamedTuple

import numpy as np

from cerise.config.sharing import UNLIMITED_PERCENT
from cerise.config.topology import LAST_INTERFACE_COUNTER
from cerise.config.version_rules import applies_version_7_rules
from cerise.jit import compile_loop_kernel, compile_subroutine
from cerise.protocol.codes import HORIZON_INTERVAL_COUNT, MAX_POWER_KW
from cerise.protocol.hints import SHARE_ROW
from cerise.protocol.records import Records
from cerise.reservations.capacity.availability import (
    Account,
    Credit,
    create_account,
    find_credit,
    get_credit_kw,
    measure_free_capacity,
)
from cerise.reservations.capacity.counters import apply_weight, get_interface_weight
from cerise.reservations.capacity.site_hints import find_site_ranges, subtract_site_hold
from cerise.reservations.table.layout import (
    HINTED_INTERVAL_COUNT,
    NO_QUOTA_KW,
    RING_LENGTH,
    RING_MASK,
    Hints,
    State,
)
from cerise.reservations.table.memory import Record, fill_slice
from cerise.reservations.table.shifts import count_hops, get_end_interval, get_operator_index

MAX_RUN_COUNT = 1536
TABLE_SIZE = (1 + SHARE_ROW) * RING_LENGTH
_MAX_TOLERANCE_SHIFT = 5


class _Precision(NamedTuple):
    """An allowance may read too low by its excess over `ceiling_kw`, shifted right."""

    ceiling_kw: Any
    tolerance_shift: Any


@compile_loop_kernel
def encode_runs(state: State, direction: int, operator_count: int, runs: Records) -> int:
    """Write the hint of an owned direction to the MAX_RUN_COUNT `runs`, and return their count.

    If the allowances need too many runs, they are exact only below a ceiling, which is halved until
    they fit. That keeps those of the operators that have nearly reached their share or quota.
    Above the ceiling they are lower bounds, whose tolerance doubles with each halving.
    """
    exact = _Precision(np.int64(MAX_POWER_KW), np.int64(_MAX_TOLERANCE_SHIFT))
    free_count, max_free_kw = _encode_row(state, direction, 0, exact, runs), 0
    for run in runs[:free_count]:
        max_free_kw = max(max_free_kw, run.power_kw)
    end = len(runs) - _encode_row(state, direction, SHARE_ROW + 0, exact, runs[free_count:])
    count, row, level = free_count, 1, 0
    while row <= operator_count:
        precision = _Precision(max_free_kw >> level, max(_MAX_TOLERANCE_SHIFT - level, 0))
        row_count = _encode_row(state, direction, row, precision, runs[count:end])
        if row_count >= 0:
            count, row = count + row_count, row + 1
        else:
            count, row, level = free_count, 1, level + 1
    return count + _encode_row(state, direction, SHARE_ROW + 0, exact, runs[count:])


@compile_subroutine
def _encode_row(
    state: State, direction: int, row: int, precision: _Precision, runs: Records
) -> int:
    """Return the number of runs written, or -1 if `runs` is too short."""
    is_allowance = 0 < row < SHARE_ROW
    account = create_account(state, direction, row - 1 if is_allowance else 0, -1, Credit(0, 0, 0))
    registers, share_percent = state.registers[0], _get_share_percent(state, account)
    is_relative = is_allowance and account.quota_kw == NO_QUOTA_KW and share_percent > 0
    # Gateways apply the site share wherever a row has no limit, but a quota replaces that share.
    has_site_share = share_percent > 0 and account.site_percent < UNLIMITED_PERCENT
    highest_kw = MAX_POWER_KW - (has_site_share and account.quota_kw != NO_QUOTA_KW)
    # Every value from `min_kw` to `max_kw` suits all positions of the last run.
    count = min_kw = max_kw = 0
    for position in range(RING_LENGTH):
        offset = (position + 1 - registers.current_interval) & RING_MASK
        if offset >= HINTED_INTERVAL_COUNT:
            continue
        interval, cell = registers.current_interval - 1 + offset, account.cells[position]
        free_kw, _, allowed_kw = measure_free_capacity(account, interval)
        free_kw, share_kw = 0 if cell.closed else min(free_kw, MAX_POWER_KW), MAX_POWER_KW
        if share_percent > 0 and interval >= registers.first_shared_interval:
            share_kw = min(cell.limit_kw * share_percent // 100, MAX_POWER_KW)
        lower_kw = upper_kw = free_kw if row == 0 else share_kw
        if is_allowance:
            lower_kw = min(allowed_kw, free_kw, highest_kw)
            lower_kw -= max(lower_kw - precision.ceiling_kw, 0) >> precision.tolerance_shift
            # Allowances that are at least the free capacity are equivalent, and share a run.
            upper_kw = allowed_kw if allowed_kw < free_kw else highest_kw
        if count == 0 and upper_kw == MAX_POWER_KW:
            continue
        if is_relative:
            lower_kw = min(lower_kw - share_kw, 0) if lower_kw > 0 else -MAX_POWER_KW
            upper_kw = min(upper_kw - share_kw, 0)
        if count == 0 or lower_kw > max_kw or upper_kw < min_kw:
            if count == len(runs):
                return -1
            runs[count].index = row * RING_LENGTH + position
            count, min_kw, max_kw = count + 1, lower_kw, upper_kw
        min_kw, max_kw = max(min_kw, lower_kw), min(max_kw, upper_kw)
        runs[count - 1].power_kw = max_kw - is_relative
    return count


@compile_subroutine
def _get_share_percent(state: State, account: Account) -> Any:
    """Return the percentage of the limit in SHARE_ROW, or 0 if the hint has no such row."""
    percent = min(account.operator_percent, account.site_percent)
    has_row = applies_version_7_rules(state.registers[0].entry_version)
    return percent if has_row and percent < UNLIMITED_PERCENT else 0


@compile_subroutine
def load_runs(free_kw: Any, has_allowance: Any, allowed_kw: Any, runs: Records) -> None:
    """Replace one direction's part of each array of Hints. `runs` must have been validated."""
    fill_slice(has_allowance, False)
    share_index = len(runs)
    while share_index > 0 and runs[share_index - 1].index >= SHARE_ROW * RING_LENGTH:
        share_index -= 1
    # Until the allowances are complete, `free_kw` has the shares.
    _load_row(free_kw, SHARE_ROW + 0, runs[share_index:])
    free_count = start = _count_row_runs(0, runs)
    while start < share_index:
        row = np.int64(runs[start].index) // RING_LENGTH
        end, row_kw = start + _count_row_runs(row, runs[start:]), allowed_kw[row - 1]
        _load_row(row_kw, row, runs[start:end])
        for position in range(RING_LENGTH):
            relative_kw = max(free_kw[position] + 1 + row_kw[position], 0)
            row_kw[position] = relative_kw if row_kw[position] < 0 else row_kw[position]
        has_allowance[row - 1], start = True, end
    _load_row(free_kw, 0, runs[:free_count])


@compile_subroutine
def _count_row_runs(row: Any, runs: Records) -> int:
    count = 0
    while count < len(runs) and runs[count].index // RING_LENGTH == row:
        count += 1
    return count


@compile_subroutine
def _load_row(row_kw: Any, row: Any, runs: Records) -> None:
    start, power_kw = 0, np.int32(MAX_POWER_KW)
    for run in runs:
        end = np.int64(run.index) - row * RING_LENGTH
        fill_slice(row_kw[start:end], power_kw)
        start, power_kw = end, run.power_kw
    fill_slice(row_kw[start:], power_kw)


@compile_subroutine
def appears_to_fit(hints: Hints, weights: Any, route: Any, request: Record) -> bool:
    """Return whether the hints leave room for a plain request on the remote counters of `route`."""
    start = np.int64(request.start_interval)
    end = min(get_end_interval(request), start + HORIZON_INTERVAL_COUNT + 1)
    for index in range(len(weights)):
        power_kw = apply_weight(request.power_kw, get_interface_weight(weights, index, route))
        counter = LAST_INTERFACE_COUNTER - index
        if power_kw != 0 and not _has_room(hints, counter, request, end, power_kw):
            return False
    for hop in range(1, count_hops(route)):
        if not _has_room(hints, route[hop] + 0, request, end, request.power_kw + 0):
            return False
        for index in find_site_ranges(hints, route[hop], request):
            site_range = hints.site_ranges[route[hop], index]
            overlaps = site_range.start_interval < end and start < site_range.end_interval
            if overlaps and request.power_kw > site_range.allowed_kw:
                return False
    return True


@compile_subroutine
def _has_room(hints: Hints, counter: Any, request: Record, end: Any, power_kw: Any) -> bool:
    free_kw, allowed_kw = get_hint_rows(hints, counter, get_operator_index(request))
    for interval in range(np.int64(request.start_interval), end):
        if power_kw > min(free_kw[interval & RING_MASK], allowed_kw[interval & RING_MASK]):
            return False
    return True


@compile_subroutine
def get_hint_rows(hints: Hints, direction: Any, operator_index: Any) -> tuple[Any, Any]:
    """Return the free capacity and the operator's allowance, by ring position."""
    free_kw = hints.free_kw[direction]
    if hints.has_allowance[direction, operator_index]:
        return free_kw, hints.allowed_kw[direction, operator_index]
    return free_kw, free_kw


@compile_subroutine
def subtract_hold(state: State, shift: Record, replaced_index: int, power_kw: Any) -> None:
    """Keep later requests from counting on the same remote capacity until the next hint."""
    hints, weights = state.routing.hints, state.routing.weights
    for hop in range(1, count_hops(shift.route)):
        direction = shift.route[hop] + 0
        credit = find_credit(state, replaced_index, direction)
        subtract_site_hold(hints, direction, shift, credit, power_kw)
        _subtract_power(hints, direction, shift, credit, power_kw)
    for index in range(len(weights)):
        counter = LAST_INTERFACE_COUNTER - index
        weight = get_interface_weight(weights, index, shift.route)
        if weight != 0 and state.ledger.owned_indexes[counter] < 0:
            credit = find_credit(state, replaced_index, counter)
            _subtract_power(hints, counter, shift, credit, apply_weight(power_kw, weight))


@compile_subroutine
def _subtract_power(
    hints: Hints, counter: Any, shift: Record, credit: Credit, power_kw: Any
) -> None:
    operator_index = get_operator_index(shift)
    for interval in range(shift.start_interval, get_end_interval(shift)):
        added_kw = max(power_kw - get_credit_kw(credit, interval), 0)
        hints.free_kw[counter, interval & RING_MASK] -= added_kw
        if hints.has_allowance[counter, operator_index]:
            hints.allowed_kw[counter, operator_index, interval & RING_MASK] -= added_kw
