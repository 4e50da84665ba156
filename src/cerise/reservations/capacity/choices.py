"""Chooses a new shift's route and, if it is flexible, its power, destination and start.

The source knows the first line of each route and its interfaces exactly, and the other counters
from hints. A sink has no hint.
"""

from enum import IntEnum
from typing import Any, NamedTuple

from cerise.config.routes import MAX_ROUTE_LENGTH
from cerise.config.version_rules import remembers_quota_refusals
from cerise.jit import compile_cold_subroutine, compile_subroutine, compile_view_subroutine
from cerise.protocol.codes import MAX_DESTINATION_COUNT, NO_DIRECTION, Reason
from cerise.reservations.capacity.availability import CheckResult, check_capacity
from cerise.reservations.capacity.backoff import draw_delay
from cerise.reservations.capacity.hints import subtract_hold
from cerise.reservations.capacity.quota_refusals import (
    ALL_VOTES,
    CAPACITY_VOTES,
    NO_VOTES,
    REASONS,
    count_subjects,
    forget_outdated_line_refusals,
    forget_route_refusals,
    get_subject,
    has_line_refusal,
    has_unrefused_start,
)
from cerise.reservations.capacity.windows import (
    Measure,
    Windows,
    clear_cache,
    find_route_power,
    find_start,
    find_subject_power,
    find_unrefused_power,
)
from cerise.reservations.records import MAX_SINK_HOP_COUNT
from cerise.reservations.table.layout import State
from cerise.reservations.table.memory import Record
from cerise.reservations.table.shifts import (
    HINTED_START_FLAG,
    count_hops,
    get_sink,
    has_direction,
    set_limiting_line,
    set_sink,
)

_PREFIX_START_COUNTS = (1, 32)
# The backoff leads beyond the searched prefix. It compares as earlier than any start.
_UNDETERMINED_START = -1


class _Search(IntEnum):
    """The routes that a search considers, and what limits them."""

    # Reachable routes, by their first line, the hints and the remembered votes.
    HINTED = 0
    # The shortest reachable route to each destination, by its first line and those votes.
    SHORTEST = 1
    # Reachable routes, by their first line and those votes.
    UNREFUSED = 2
    # Reachable routes, by their first line and the `capacity` votes.
    NOT_FULL = 3
    # All routes, by the confirmed bookings of their first line and the `capacity` votes.
    UNBOOKED = 4
    # Reachable routes, by their first line alone.
    REACHABLE = 5


# The `vote_mask` of each _Search.
_VOTE_MASKS = (ALL_VOTES, ALL_VOTES, ALL_VOTES, CAPACITY_VOTES, CAPACITY_VOTES, NO_VOTES)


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
    shift.destination, sink = destination, get_sink(shift.route)
    for hop in range(MAX_ROUTE_LENGTH):
        shift.route[hop] = state.routing.routes[destination, route_index, hop]
    if sink != 0:
        set_sink(shift.route, sink)


@compile_subroutine
def _count_routes(state: State, shift: Record, destination: Any) -> int:
    """A shift into a sink cannot take the longest routes, which come last."""
    routes = state.routing.routes[destination]
    count = len(routes)
    if get_sink(shift.route) != 0:
        for route_index in range(len(routes) - 1, 0, -1):
            if routes[route_index, MAX_SINK_HOP_COUNT] != NO_DIRECTION:
                count = route_index
    return count


@compile_view_subroutine
def _get_routes(state: State, shift: Record, destination: Any) -> Any:
    return state.routing.routes[destination][: _count_routes(state, shift, destination)]


@compile_subroutine
def choose_route(state: State, shift: Record, route_mask: int) -> int:
    """Set a plain shift's route, and return why it must be refused or Reason.NONE.

    The first reachable route whose first line has room, and whose other lines appeared to, wins.
    Otherwise the first reachable route decides: a hint alone never refuses a plain shift.
    """
    routes = _get_routes(state, shift, shift.destination)
    chosen_index = checked_index = -1
    check_result = CheckResult(Reason.REGION_UNREACHABLE.value, 0, 0, 0)
    for route_index in range(len(routes)):
        route = routes[route_index]
        is_hinted = route_mask >> route_index & 1
        if (chosen_index < 0 or is_hinted) and _is_reachable(state, route):
            checked_index = route_index
            _set_route(state, shift, shift.destination + 0, route_index)
            route_check_result = check_capacity(state, route[0] + 0, shift, shift.power_kw, -1)
            fits = is_hinted and route_check_result.reason == Reason.NONE
            if chosen_index < 0 or fits:
                chosen_index, check_result = route_index, route_check_result
            if fits:
                break
    if checked_index != max(chosen_index, 0):
        _set_route(state, shift, shift.destination + 0, max(chosen_index, 0))
    if chosen_index >= 0 and check_result.reason != Reason.NONE:
        set_limiting_line(
            shift, shift.route[0], check_result.limiting_interval, check_result.free_kw
        )
    return check_result.reason


@compile_subroutine
def choose_grant(state: State, shift: Record, replaced_index: int) -> tuple[int, int]:
    """Set what a flexible shift will hold. Return a refusal's reason or Reason.NONE, and its flags.

    It holds all that its first line offers, so that an outdated hint does not reduce the grant.
    """
    start_count = shift.latest_start_interval + 1 - shift.earliest_start_interval
    windows = Windows(shift, replaced_index, start_count)
    choice = _search_hinted_choices(state, windows)
    expected_kw = choice.power_kw
    flags = HINTED_START_FLAG if expected_kw > 0 and start_count > 1 else 0
    tries_every_route = remembers_quota_refusals(state.registers[0].entry_version)
    last_search = _Search.NOT_FULL.value if tries_every_route else _Search.SHORTEST.value
    for search in range(_Search.SHORTEST.value, last_search + 1):
        if choice.power_kw == 0:
            if search == _Search.NOT_FULL:
                forget_outdated_refusals(state, shift, replaced_index)
            choice = _search_choices(state, windows, search)
    if choice.power_kw == 0:
        unbooked = _search_choices(state, windows, _Search.UNBOOKED.value)
        if unbooked.power_kw == 0 and tries_every_route:
            # Remembered votes alone never show that every choice is full.
            choice = _search_choices(state, windows, _Search.REACHABLE.value)
        if choice.power_kw == 0:
            reason = _explain_refusal(state, windows, unbooked)
            if reason != Reason.CONTENDED:
                forget_refusals(state, shift)
            return reason, 0
    shift.power_kw = _try_choice(state, shift, replaced_index, choice).granted_kw
    subtract_hold(state, shift, replaced_index, expected_kw)
    return Reason.NONE.value, flags


@compile_subroutine
def _search_hinted_choices(state: State, windows: Windows) -> _Choice:
    """Search the first few starts before all, because most requests get their full power there."""
    shift = windows.shift
    for prefix_count in _PREFIX_START_COUNTS:
        if 2 * (prefix_count + shift.interval_count) <= windows.start_count:
            clear_cache(state)
            prefix = Windows(shift, windows.replaced_index, prefix_count)
            choice = _search_choices(state, prefix, _Search.HINTED.value)
            if choice.power_kw == shift.power_kw and choice.start_interval != _UNDETERMINED_START:
                return choice
    clear_cache(state)
    return _search_choices(state, windows, _Search.HINTED.value)


@compile_subroutine
def _is_prefix(windows: Windows) -> Any:
    shift = windows.shift
    return shift.earliest_start_interval + windows.start_count <= shift.latest_start_interval


@compile_subroutine
def has_other_choice(state: State, shift: Record, full_direction: int) -> bool:
    """Return whether a flexible shift permits another start, or a route that avoids a line."""
    for rank in range(_count_destinations(state, shift)):
        for route in _get_routes(state, shift, shift.destinations[rank]):
            if route[0] != NO_DIRECTION and not has_direction(route, full_direction):
                return True
    return bool(shift.latest_start_interval > shift.earliest_start_interval)


@compile_cold_subroutine
def has_unrefused_choice(state: State, shift: Record, vote_mask: int) -> bool:
    """Return whether a flexible shift has a choice that no vote in `vote_mask` excludes."""
    for rank in range(_count_destinations(state, shift)):
        for route in _get_routes(state, shift, shift.destinations[rank]):
            if route[0] != NO_DIRECTION and has_unrefused_start(state, shift, route, vote_mask):
                return True
    return False


@compile_cold_subroutine
def forget_refusals(state: State, shift: Record) -> None:
    """Forget the votes on every route of a flexible shift."""
    for rank in range(_count_destinations(state, shift)):
        for route in _get_routes(state, shift, shift.destinations[rank]):
            forget_route_refusals(state, shift, route)


@compile_cold_subroutine
def forget_outdated_refusals(state: State, shift: Record, replaced_index: int) -> bool:
    """Forget the votes on a flexible shift that later hints contradict. Return if any was."""
    start_count = shift.latest_start_interval + 1 - shift.earliest_start_interval
    windows, has_forgotten = Windows(shift, replaced_index, start_count), False
    start_kw = state.routing.search.route_kw[:start_count]
    for rank in range(_count_destinations(state, shift)):
        for route in _get_routes(state, shift, shift.destinations[rank]):
            for index in range(count_subjects(state, shift, route)):
                subject = get_subject(state, shift, route, index)
                for reason in REASONS:
                    if subject < 0 or not has_line_refusal(state, shift, subject, reason):
                        continue
                    is_quota = reason == Reason.QUOTA
                    measure = Measure.AVAILABLE.value if is_quota else Measure.UNBOOKED.value
                    clear_cache(state)
                    if find_subject_power(state, windows, subject, measure) > 0:
                        has_forgotten |= forget_outdated_line_refusals(
                            state, shift, subject, reason, start_kw
                        )
    return has_forgotten


@compile_subroutine
def _count_destinations(state: State, shift: Record) -> int:
    count, region_count = 0, len(state.routing.routes)
    while count < MAX_DESTINATION_COUNT and shift.destinations[count] < region_count:
        count += 1
    return count


@compile_cold_subroutine
def _try_choice(state: State, shift: Record, replaced_index: int, choice: _Choice) -> CheckResult:
    _set_route(state, shift, choice.destination, choice.route_index)
    shift.start_interval = choice.start_interval
    return check_capacity(state, shift.route[0] + 0, shift, shift.min_power_kw, replaced_index)


@compile_subroutine
def _find_preferred_choice(state: State, shift: Record) -> _Choice:
    """Return the earliest start on the first reachable route or, failing that, the first route."""
    start_interval = shift.earliest_start_interval + 0
    for rank in range(_count_destinations(state, shift)):
        destination = shift.destinations[rank] + 0
        for route_index, route in enumerate(_get_routes(state, shift, destination)):
            if _is_reachable(state, route):
                return _Choice(0, destination, route_index, start_interval)
    return _Choice(0, shift.destinations[0] + 0, 0, start_interval)


@compile_subroutine
def _explain_refusal(state: State, windows: Windows, unbooked: _Choice) -> int:
    """Name a choice and its limiting line. The reason is CAPACITY only if it is for all choices."""
    shift, replaced_index = windows.shift, windows.replaced_index
    check_result = CheckResult(Reason.NONE.value, 0, 0, 0)
    if unbooked.power_kw > 0:
        check_result = _try_choice(state, shift, replaced_index, unbooked)
    if check_result.reason == Reason.NONE:
        check_result = _try_choice(
            state, shift, replaced_index, _find_preferred_choice(state, shift)
        )
        # A preferred choice that passes the check is full on a remote line.
        if not _is_reachable(state, shift.route) or check_result.reason == Reason.NONE:
            return Reason.REGION_UNREACHABLE.value
    set_limiting_line(shift, shift.route[0], check_result.limiting_interval, check_result.free_kw)
    if check_result.reason == Reason.CAPACITY and unbooked.power_kw > 0:
        return Reason.CONTENDED.value
    return check_result.reason


@compile_cold_subroutine
def _search_choices(state: State, windows: Windows, search: int) -> _Choice:
    """Prefer the most power, then the destination order, the earliest start and the route order."""
    shift, best = windows.shift, _Choice(0, 0, 0, 0)
    measure = Measure.UNBOOKED.value if search == _Search.UNBOOKED else Measure.AVAILABLE.value
    for rank in range(_count_destinations(state, shift)):
        destination = shift.destinations[rank] + 0
        for route_index, route in enumerate(_get_routes(state, shift, destination)):
            is_considered = search == _Search.UNBOOKED or _is_reachable(state, route)
            if route[0] == NO_DIRECTION or not is_considered:
                continue
            # Only a route to the same destination can win with the same power.
            required_kw = max(shift.min_power_kw, best.power_kw + (destination != best.destination))
            is_hinted = search == _Search.HINTED
            offered_kw = find_route_power(state, windows, route, is_hinted, measure, required_kw)
            if offered_kw > 0:
                vote_mask = _VOTE_MASKS[search]
                offered_kw = find_unrefused_power(state, windows, route, vote_mask, required_kw)
            if offered_kw > 0:
                power_kw = min(offered_kw, shift.power_kw)
                start = _choose_start(state, windows, route, is_hinted, power_kw)
                if power_kw > best.power_kw or start < best.start_interval:
                    best = _Choice(power_kw, destination, route_index, start)
            is_unbeatable = (
                best.power_kw == shift.power_kw
                and best.start_interval == shift.earliest_start_interval
            )
            if search == _Search.SHORTEST or is_unbeatable:
                break
        # A prefix cannot show that the first destination never has the full power.
        if best.power_kw == shift.power_kw or _is_prefix(windows):
            break
    return best


@compile_subroutine
def _choose_start(state: State, windows: Windows, route: Any, is_hinted: Any, power_kw: Any) -> Any:
    """Return the first start with `power_kw` on `route`, after the backoff if there is one."""
    shift, index = windows.shift, find_start(state, windows, power_kw, 0)
    start = shift.earliest_start_interval + index
    # Only requests that a full interval has displaced aim at the same start.
    if index == 0 or not is_hinted:
        return start
    delay = draw_delay(state, shift, route, shift.latest_start_interval - start)
    later_index = find_start(state, windows, power_kw, index + delay)
    if later_index >= 0:
        return shift.earliest_start_interval + later_index
    return _UNDETERMINED_START if _is_prefix(windows) else start
