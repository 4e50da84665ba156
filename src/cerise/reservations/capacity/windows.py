"""Computes, for every permitted start of a flexible shift at once, the power that a route offers.

Most loops index contiguous int32 slices from 0 and have no early exit, so that they are vectorized.
"""

from enum import IntEnum
from typing import Any, NamedTuple

import numpy as np

from cerise.config.topology import FULL_WEIGHT, LAST_INTERFACE_COUNTER
from cerise.jit import compile_cold_subroutine, compile_subroutine
from cerise.protocol.codes import MAX_POWER_KW, SINK_COUNTER
from cerise.reservations.capacity.availability import (
    find_account,
    find_credit,
    measure_free_capacity,
    skip_full_intervals,
)
from cerise.reservations.capacity.counters import get_interface_weight, is_line, remove_weight
from cerise.reservations.capacity.hints import get_hint_rows
from cerise.reservations.capacity.quota_refusals import clear_refused_starts
from cerise.reservations.capacity.site_hints import find_site_ranges
from cerise.reservations.table.layout import RING_LENGTH, RING_MASK, State
from cerise.reservations.table.memory import Record, fill_slice, find_maximum
from cerise.reservations.table.shifts import count_hops, get_operator_index

_NOT_COMPUTED = -1
# A loop whose length is a multiple of this has no scalar remainder. The rows are long enough.
_VECTOR_LENGTH = 64


class Measure(IntEnum):
    """What limits the power on a line."""

    # Bookings, holds, closures, shares and quotas. For a remote line, its hint.
    AVAILABLE = 0
    # Confirmed bookings alone. For a remote line, the free capacity in its hint.
    UNBOOKED = 1


class Windows(NamedTuple):
    """The first `start_count` starts of `shift`. `replaced_index` is the replaced row, or -1."""

    shift: Record
    replaced_index: Any
    start_count: Any


@compile_subroutine
def clear_cache(state: State) -> None:
    """Call this before searching other Windows, or after the ledger or the hints have changed."""
    for measure in range(len(state.routing.search.max_kw)):
        fill_slice(state.routing.search.max_kw[measure], _NOT_COMPUTED)


@compile_subroutine
def find_route_power(
    state: State, windows: Windows, route: Any, is_hinted: Any, measure: int, required_kw: Any
) -> Any:
    """Return the most power that `route` offers at any start, or 0 if it is below `required_kw`.

    Remote counters limit it only if `is_hinted`.
    """
    search, hop_count = state.routing.search, count_hops(route) if is_hinted else 1
    for hop in range(hop_count):
        if _find_counter_maximum(state, windows, route[hop] + 0, measure) < required_kw:
            return 0
    for interface_index in range(len(state.routing.weights)):
        weight = _get_searched_weight(state, interface_index, route, is_hinted)
        if weight != 0:
            counter = LAST_INTERFACE_COUNTER - interface_index
            max_kw = _find_counter_maximum(state, windows, counter, measure)
            if remove_weight(max_kw, weight) < required_kw:
                return 0
    route_kw, count = search.route_kw, _round_up(windows.start_count)
    other_kw = search.line_kw[measure, route[0]]
    for index in range(count):
        route_kw[index] = other_kw[index]
    for hop in range(1, hop_count):
        _limit_route_power(state, windows, route[hop] + 0, FULL_WEIGHT + 0, measure)
    for interface_index in range(len(state.routing.weights)):
        weight = _get_searched_weight(state, interface_index, route, is_hinted)
        if weight != 0:
            counter = LAST_INTERFACE_COUNTER - interface_index
            _limit_route_power(state, windows, counter, weight, measure)
    return _find_max_power(state, windows, required_kw)


@compile_subroutine
def find_subject_power(state: State, windows: Windows, subject: Any, measure: int) -> Any:
    """Like `find_route_power`, for the hint of one vote's subject. A sink has no hint."""
    counter = subject & 0xFF
    if counter != SINK_COUNTER:
        _find_counter_maximum(state, windows, counter, measure)
    fill_slice(state.routing.search.route_kw, MAX_POWER_KW)
    if counter != SINK_COUNTER:
        _limit_route_power(state, windows, counter, subject >> 8 or FULL_WEIGHT, measure)
    return _find_max_power(state, windows, windows.shift.min_power_kw)


@compile_subroutine
def _get_searched_weight(state: State, interface_index: int, route: Any, is_hinted: Any) -> Any:
    if is_hinted or state.ledger.owned_indexes[LAST_INTERFACE_COUNTER - interface_index] >= 0:
        return get_interface_weight(state.routing.weights, interface_index, route)
    return 0


@compile_subroutine
def _find_counter_maximum(state: State, windows: Windows, counter: Any, measure: int) -> Any:
    """Return the counter's most power at any start. It may overwrite `route_kw`."""
    if state.routing.search.max_kw[measure, counter] == _NOT_COMPUTED:
        _compute_line_windows(state, windows, counter, measure)
    return state.routing.search.max_kw[measure, counter]


@compile_subroutine
def _limit_route_power(
    state: State, windows: Windows, counter: Any, weight: Any, measure: int
) -> None:
    route_kw, other_kw = (
        state.routing.search.route_kw,
        state.routing.search.line_kw[measure, counter],
    )
    if weight == FULL_WEIGHT:
        for index in range(_round_up(windows.start_count)):
            route_kw[index] = min(route_kw[index], other_kw[index])
    else:
        for index in range(windows.start_count):
            route_kw[index] = min(route_kw[index], remove_weight(other_kw[index], weight))


@compile_subroutine
def find_unrefused_power(
    state: State, windows: Windows, route: Any, vote_mask: int, required_kw: Any
) -> Any:
    """Repeat the last `find_route_power` without the starts that votes on `route` have excluded."""
    clear_refused_starts(state, windows.shift, route, vote_mask, state.routing.search.route_kw)
    return _find_max_power(state, windows, required_kw)


@compile_subroutine
def _find_max_power(state: State, windows: Windows, required_kw: Any) -> Any:
    max_kw = find_maximum(state.routing.search.route_kw[: windows.start_count])
    return np.int64(max_kw) if max_kw >= required_kw else 0


@compile_subroutine
def find_start(state: State, windows: Windows, power_kw: Any, first_index: Any) -> Any:
    """Return the next start's index at which the route last searched offers `power_kw`, or -1."""
    route_kw = state.routing.search.route_kw[first_index : windows.start_count]
    for index in range(len(route_kw)):
        if route_kw[index] >= power_kw:
            return first_index + index
    return -1


@compile_subroutine
def _round_up(count: Any) -> Any:
    return (count + _VECTOR_LENGTH - 1) & -_VECTOR_LENGTH


@compile_cold_subroutine
def _compute_line_windows(state: State, windows: Windows, direction: int, measure: int) -> None:
    """Cache each window's minimum. Every pass doubles the width of the minima, up to the window."""
    search, duration = state.routing.search, windows.shift.interval_count + 0
    source_kw, target_kw = search.line_kw[measure, direction], search.route_kw
    # The passes alternate between the two rows, and the last must write to the line's.
    width = 1
    while width < duration:
        source_kw, target_kw, width = target_kw, source_kw, 2 * width
    count = windows.start_count + duration - 1
    if state.ledger.owned_indexes[direction] < 0:
        _read_hint(state, windows, direction, measure, source_kw[:count])
    elif not _read_ledger(state, windows, direction, measure, source_kw[:count]):
        search.max_kw[measure, direction] = 0
        return
    width = 1
    while width < duration:
        step = min(width, duration - width)
        later_kw, count = source_kw[step:], count - step
        for index in range(_round_up(count)):
            target_kw[index] = min(source_kw[index], later_kw[index])
        source_kw, target_kw, width = target_kw, source_kw, width + step
    search.max_kw[measure, direction] = find_maximum(source_kw[:count])


@compile_subroutine
def _read_ledger(
    state: State, windows: Windows, direction: int, measure: int, free_capacity_kw: Any
) -> Any:
    """Write each interval's power, or 0 if no window can use it. Return whether any window may fit.

    Every window contains one interval in each `duration`, so only these are probed, and the others
    are read only next to a probe that has the minimum power.
    """
    shift = windows.shift
    account = find_account(state, direction, shift, windows.replaced_index)
    first, duration = shift.earliest_start_interval + 0, shift.interval_count + 0
    end, read_end, probe = first + len(free_capacity_kw), first, first + duration - 1
    is_booked_only = measure == Measure.UNBOOKED
    # The result of an interface serves routes of any weight.
    min_kw = shift.min_power_kw + 0 if is_line(state, direction) else 1
    fill_slice(free_capacity_kw, 0)
    while True:
        probe = skip_full_intervals(account, (probe, end, duration), min_kw, is_booked_only)
        if probe >= end:
            return read_end > first
        interval, read_end = max(read_end, probe + 1 - duration), min(probe + duration, end)
        while interval < read_end:
            free_kw, unbooked_kw, allowed_kw = measure_free_capacity(account, interval)
            power_kw = unbooked_kw if is_booked_only else min(free_kw, allowed_kw)
            free_capacity_kw[interval - first] = min(power_kw, MAX_POWER_KW)
            interval += 1
        probe += duration


@compile_subroutine
def _read_hint(
    state: State, windows: Windows, direction: int, measure: int, free_capacity_kw: Any
) -> None:
    operator_index = get_operator_index(windows.shift)
    free_kw, allowed_kw = get_hint_rows(state.routing.hints, direction, operator_index)
    if measure == Measure.UNBOOKED:
        allowed_kw = free_kw
    first_interval = np.int64(windows.shift.earliest_start_interval)
    position = first_interval & RING_MASK
    _merge_rows(
        free_capacity_kw[: RING_LENGTH - position], free_kw[position:], allowed_kw[position:]
    )
    _merge_rows(free_capacity_kw[RING_LENGTH - position :], free_kw, allowed_kw)
    for range_index in find_site_ranges(state.routing.hints, direction, windows.shift):
        if measure == Measure.UNBOOKED:
            break
        site_range = state.routing.hints.site_ranges[direction, range_index]
        end_index = min(site_range.end_interval - first_interval, len(free_capacity_kw))
        for index in range(max(site_range.start_interval - first_interval, 0), end_index):
            free_capacity_kw[index] = min(free_capacity_kw[index], max(site_range.allowed_kw, 0))
    credit = find_credit(state, windows.replaced_index, direction)
    first_index = max(credit.start_interval - first_interval, 0)
    credited_kw = free_capacity_kw[first_index : max(credit.end_interval - first_interval, 0)]
    for index in range(len(credited_kw)):
        credited_kw[index] = min(credited_kw[index] + credit.power_kw, MAX_POWER_KW)


@compile_subroutine
def _merge_rows(free_capacity_kw: Any, free_kw: Any, allowed_kw: Any) -> None:
    for index in range(len(free_capacity_kw)):
        free_capacity_kw[index] = max(min(free_kw[index], allowed_kw[index]), np.int32(0))
