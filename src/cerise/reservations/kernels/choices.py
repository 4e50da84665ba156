"""Chooses a new shift's route and, if it is flexible, its power, destination and start.

The source knows the first line of each route exactly, and the other lines from hints.
"""

from enum import IntEnum
from typing import Any, NamedTuple

import numpy as np

from cerise.config.routes import MAX_ROUTE_LENGTH
from cerise.jit import compile_cold_subroutine, compile_subroutine
from cerise.protocol.codes import MAX_DESTINATION_COUNT, NO_DIRECTION, Reason
from cerise.reservations.kernels.backoff import draw_delay
from cerise.reservations.kernels.capacity import (
    Account,
    Verdict,
    check_capacity,
    find_account,
    find_credit,
    get_credit_kw,
    measure_room,
)
from cerise.reservations.kernels.layout import RING_MASK, State
from cerise.reservations.kernels.memory import Record
from cerise.reservations.kernels.shifts import (
    HINTED_START_FLAG,
    count_hops,
    get_end_interval,
    has_direction,
    set_limiting_line,
)


class _Search(IntEnum):
    """The routes that a search considers, and what limits them."""

    # Reachable routes, by their first line and the hints.
    HINTED = 0
    # The shortest reachable route to each destination, by its first line.
    SHORTEST = 1
    # All routes, by the confirmed bookings of their first line.
    UNBOOKED = 2


class _Choice(NamedTuple):
    """`power_kw` is 0 if no choice fits."""

    power_kw: Any
    destination: Any
    route_index: Any
    start_interval: Any


@compile_subroutine
def _is_reachable(state: State, route: Any) -> Any:
    for hop in range(count_hops(route)):
        if state.registers[0].unreachable_mask >> state.routing.importers[route[hop]] & 1:
            return False
    return route[0] != NO_DIRECTION


@compile_subroutine
def _set_route(state: State, shift: Record, destination: int, route_index: int) -> None:
    shift.destination = destination
    for hop in range(MAX_ROUTE_LENGTH):
        shift.route[hop] = state.routing.routes[destination, route_index, hop]


@compile_subroutine
def choose_route(state: State, shift: Record, route_mask: int) -> int:
    """Set a plain shift's route, and return why it must be refused or Reason.NONE.

    The first reachable route whose first line has room, and whose other lines appeared to, wins.
    Otherwise the first reachable route decides: a hint alone never refuses a plain shift.
    """
    routes = state.routing.routes[shift.destination]
    chosen_index = -1
    verdict = Verdict(Reason.REGION_UNREACHABLE.value, 0, 0, 0)
    for route_index in range(len(routes)):
        route = routes[route_index]
        is_hinted = route_mask >> route_index & 1
        if (chosen_index < 0 or is_hinted) and _is_reachable(state, route):
            route_verdict = check_capacity(state, route[0] + 0, shift, shift.power_kw, -1)
            fits = is_hinted and route_verdict.reason == Reason.NONE
            if chosen_index < 0 or fits:
                chosen_index, verdict = route_index, route_verdict
            if fits:
                break
    _set_route(state, shift, shift.destination + 0, max(chosen_index, 0))
    if chosen_index >= 0 and verdict.reason != Reason.NONE:
        set_limiting_line(shift, shift.route[0], verdict.limiting_interval, verdict.free_kw)
    return verdict.reason


@compile_subroutine
def choose_grant(state: State, shift: Record, base_index: int) -> tuple[int, int]:
    """Set what a flexible shift will hold. Return a refusal's reason or Reason.NONE, and its flags.

    It holds all that its first line offers, so that an outdated hint does not reduce the grant.
    """
    choice = _search_choices(state, shift, base_index, _Search.HINTED.value)
    expected_kw = choice.power_kw
    has_later_start = shift.latest_start_interval > shift.earliest_start_interval
    flags = HINTED_START_FLAG if expected_kw > 0 and has_later_start else 0
    if choice.power_kw == 0:
        choice = _search_choices(state, shift, base_index, _Search.SHORTEST.value)
    if choice.power_kw == 0:
        return _explain_refusal(state, shift, base_index), 0
    shift.power_kw = _try_choice(state, shift, base_index, choice).granted_kw
    # Until the next hint, later requests must not count on the same remote capacity.
    for hop in range(1, count_hops(shift.route)):
        credit = find_credit(state, base_index, shift.route[hop] + 0)
        for interval in range(shift.start_interval, get_end_interval(shift)):
            added_kw = max(expected_kw - get_credit_kw(credit, interval), 0)
            state.routing.remote_free_kw[shift.route[hop], interval & RING_MASK] -= added_kw
    return Reason.NONE.value, flags


@compile_subroutine
def has_other_choice(state: State, shift: Record, full_direction: int) -> bool:
    """Return whether a flexible shift permits another start, or a route that avoids a line."""
    for rank in range(_count_destinations(state, shift)):
        for route in state.routing.routes[shift.destinations[rank]]:
            if route[0] != NO_DIRECTION and not has_direction(route, full_direction):
                return True
    return bool(shift.latest_start_interval > shift.earliest_start_interval)


@compile_subroutine
def _count_destinations(state: State, shift: Record) -> int:
    count, region_count = 0, len(state.routing.routes)
    while count < MAX_DESTINATION_COUNT and shift.destinations[count] < region_count:
        count += 1
    return count


@compile_cold_subroutine
def _try_choice(state: State, shift: Record, base_index: int, choice: _Choice) -> Verdict:
    _set_route(state, shift, choice.destination, choice.route_index)
    shift.start_interval = choice.start_interval
    return check_capacity(state, shift.route[0] + 0, shift, shift.min_power_kw, base_index)


@compile_subroutine
def _find_preferred_choice(state: State, shift: Record) -> _Choice:
    """Return the earliest start on the first reachable route or, failing that, the first route."""
    start_interval = shift.earliest_start_interval + 0
    for rank in range(_count_destinations(state, shift)):
        destination = shift.destinations[rank] + 0
        for route_index, route in enumerate(state.routing.routes[destination]):
            if _is_reachable(state, route):
                return _Choice(0, destination, route_index, start_interval)
    return _Choice(0, shift.destinations[0] + 0, 0, start_interval)


@compile_subroutine
def _explain_refusal(state: State, shift: Record, base_index: int) -> int:
    """Name a choice and its limiting line. The reason is CAPACITY only if it is for all choices."""
    unbooked = _search_choices(state, shift, base_index, _Search.UNBOOKED.value)
    verdict = Verdict(Reason.NONE.value, 0, 0, 0)
    if unbooked.power_kw > 0:
        verdict = _try_choice(state, shift, base_index, unbooked)
    if verdict.reason == Reason.NONE:
        verdict = _try_choice(state, shift, base_index, _find_preferred_choice(state, shift))
        if not _is_reachable(state, shift.route):
            return Reason.REGION_UNREACHABLE.value
    set_limiting_line(shift, shift.route[0], verdict.limiting_interval, verdict.free_kw)
    if verdict.reason == Reason.CAPACITY and unbooked.power_kw > 0:
        return Reason.CONTENDED.value
    return verdict.reason


@compile_cold_subroutine
def _search_choices(state: State, shift: Record, base_index: int, search: int) -> _Choice:
    """Prefer the most power, then the destination order, the earliest start and the route order."""
    best = _Choice(0, 0, 0, 0)
    for rank in range(_count_destinations(state, shift)):
        destination = shift.destinations[rank] + 0
        for route_index, route in enumerate(state.routing.routes[destination]):
            is_considered = search == _Search.UNBOOKED or _is_reachable(state, route)
            if route[0] == NO_DIRECTION or not is_considered:
                continue
            last_start = shift.latest_start_interval + 0
            if best.power_kw == shift.power_kw:
                last_start = best.start_interval - 1
            power_kw, start = _search_route(state, shift, base_index, search, route, last_start)
            is_earlier = destination == best.destination and start < best.start_interval
            if power_kw > best.power_kw or (power_kw == best.power_kw and is_earlier):
                best = _Choice(power_kw, destination, route_index, start)
            if search == _Search.SHORTEST:
                break
        if best.power_kw == shift.power_kw:
            break
    return best


@compile_subroutine
def _search_route(
    state: State, shift: Record, base_index: int, search: int, route: Any, last_start: int
) -> tuple[Any, Any]:
    """Return the route's most power and its start, which is after the backoff if it can be."""
    starts = (shift.earliest_start_interval + 0, last_start)
    power_kw, start = _search_starts(state, shift, base_index, search, route, starts)
    # Only requests that a full interval has displaced aim at the same start.
    if power_kw > 0 and search == _Search.HINTED and start > shift.earliest_start_interval:
        delay = draw_delay(state, shift, route, shift.latest_start_interval - start)
        if delay > 0:
            starts = (start + delay, shift.latest_start_interval + 0)
            later_kw, later_start = _search_starts(state, shift, base_index, search, route, starts)
            start = later_start if later_kw == power_kw else start
    return power_kw, start


@compile_cold_subroutine
def _search_starts(
    state: State, shift: Record, base_index: int, search: int, route: Any, starts: tuple[Any, Any]
) -> tuple[Any, Any]:
    """Return the most power that `route` offers for the whole duration, and its earliest start.

    A sliding-window minimum: the queue holds the window's intervals that have less room than every
    later one. If the first or last interval of a window has too little, its others are not read.
    """
    account = find_account(state, route[0] + 0, shift, base_index)
    hop_count = count_hops(route) if search == _Search.HINTED else 1
    queue = state.routing.search_queue
    duration = np.int64(shift.interval_count)
    required_kw = np.int64(shift.min_power_kw)
    best_kw = best_start = head = tail = 0
    start, last_start = starts
    interval = start
    while start <= last_start and best_kw < shift.power_kw:
        last = start + duration - 1
        if head == tail and required_kw > _measure_route(
            state, account, base_index, search, route[:hop_count], last
        ):
            start = interval = last + 1
            continue
        room_kw = _measure_route(state, account, base_index, search, route[:hop_count], interval)
        room_kw = min(room_kw, np.int64(shift.power_kw))
        while head < tail and queue[tail - 1].room_kw >= room_kw:
            tail -= 1
        queue[tail].interval, queue[tail].room_kw = interval, room_kw
        tail += 1
        if interval == last and queue[head].room_kw >= required_kw:
            best_kw, best_start = queue[head].room_kw, start
            required_kw = np.int64(best_kw + 1)
        if queue[head].room_kw < required_kw:
            start = queue[head].interval + 1
            head += 1
        interval += 1
    return best_kw, best_start


@compile_subroutine
def _measure_route(
    state: State, account: Account, base_index: int, search: int, route: Any, interval: Any
) -> Any:
    free_kw, unbooked_kw, allowed_kw = measure_room(state, account, interval)
    room_kw = unbooked_kw if search == _Search.UNBOOKED else min(free_kw, allowed_kw)
    for hop in range(1, len(route)):
        remote_kw = max(state.routing.remote_free_kw[route[hop], interval & RING_MASK], 0)
        credit_kw = get_credit_kw(find_credit(state, base_index, route[hop] + 0), interval)
        room_kw = min(room_kw, remote_kw + credit_kw)
    return room_kw
