"""Encodes and loads hints: what a region tells the others about a line's or interface's capacity.

A hint is an array of runs, sorted by `index`, over a table with one column for each ring position.
Row 0 is the free capacity. Row `1 + operator_index` is what the operator's quota or share allows.
A run lasts until the next in its row. Before a row's first run there is no limit.
"""

from typing import Any

import numpy as np

from cerise.config.topology import LAST_INTERFACE_COUNTER, MAX_OPERATOR_COUNT
from cerise.jit import compile_loop_kernel, compile_subroutine
from cerise.protocol.codes import HORIZON_INTERVAL_COUNT, MAX_POWER_KW
from cerise.protocol.records import Records
from cerise.reservations.capacity.availability import (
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
    RING_LENGTH,
    RING_MASK,
    Hints,
    State,
)
from cerise.reservations.table.memory import Record, fill_slice
from cerise.reservations.table.shifts import count_hops, get_end_interval, get_operator_index

MAX_RUN_COUNT = 1536
TABLE_SIZE = (1 + MAX_OPERATOR_COUNT) * RING_LENGTH


@compile_loop_kernel
def encode_runs(state: State, direction: int, operator_count: int, runs: Records) -> int:
    """Write the hint of an owned direction to the MAX_RUN_COUNT `runs`, and return their count.

    If the allowances need too many runs, they are exact only below a ceiling, which is halved until
    they fit. That keeps those of the operators that have nearly reached their share or quota.
    """
    free_count, ceiling_kw = _encode_row(state, direction, 0, MAX_POWER_KW, runs), 0
    for run in runs[:free_count]:
        ceiling_kw = max(ceiling_kw, run.power_kw)
    count, row = free_count, 1
    while row <= operator_count:
        row_count = _encode_row(state, direction, row, ceiling_kw, runs[count:])
        if row_count >= 0:
            count, row = count + row_count, row + 1
        else:
            count, row, ceiling_kw = free_count, 1, ceiling_kw // 2
    return count


@compile_subroutine
def _encode_row(state: State, direction: int, row: int, ceiling_kw: Any, runs: Records) -> int:
    """Return the number of runs written, or -1 if `runs` is too short."""
    account = create_account(state, direction, max(row - 1, 0), -1, Credit(0, 0, 0))
    first_interval = state.registers[0].current_interval - 1
    count, run_kw = 0, MAX_POWER_KW
    for position in range(RING_LENGTH):
        offset = (position - first_interval) & RING_MASK
        if offset >= HINTED_INTERVAL_COUNT:
            continue
        free_kw, _, allowed_kw = measure_free_capacity(account, first_interval + offset)
        if account.cells[position].closed:
            free_kw = 0
        # Allowances that are at least the free capacity are equivalent, and share a run.
        bound_kw = min(free_kw, ceiling_kw) if row > 0 else ceiling_kw
        power_kw = min(allowed_kw if row > 0 else free_kw, MAX_POWER_KW)
        if min(power_kw, bound_kw) != min(run_kw, bound_kw):
            if count == len(runs):
                return -1
            runs[count].index = row * RING_LENGTH + position
            runs[count].power_kw = run_kw = power_kw
            count += 1
    return count


@compile_subroutine
def load_runs(free_kw: Any, has_allowance: Any, allowed_kw: Any, runs: Records) -> None:
    """Replace one direction's part of each array of Hints. `runs` must have been validated."""
    fill_slice(free_kw, MAX_POWER_KW)
    fill_slice(has_allowance, False)
    for run_index, run in enumerate(runs):
        row, start = divmod(np.int64(run.index), RING_LENGTH)
        next_index = runs[run_index + 1].index if run_index + 1 < len(runs) else TABLE_SIZE
        row_kw = allowed_kw[row - 1] if row > 0 else free_kw
        if row > 0 and not has_allowance[row - 1]:
            has_allowance[row - 1] = True
            fill_slice(row_kw[:start], MAX_POWER_KW)
        fill_slice(row_kw[start : next_index - row * RING_LENGTH], run.power_kw)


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
