"""What a flexible request asked for: its validation, and its copies in rows and messages."""

from typing import Any

import numpy as np

from cerise.config.version_rules import has_further_counters
from cerise.jit import compile_subroutine
from cerise.protocol.codes import (
    MAX_DESTINATION_COUNT,
    NO_DIRECTION,
    NO_REGION,
    SINK_REQUEST_MARK,
    InvalidField,
)
from cerise.reservations.records import MAX_SINK_HOP_COUNT
from cerise.reservations.table.layout import State
from cerise.reservations.table.memory import Record
from cerise.reservations.table.shifts import get_sink, is_flexible, is_replacement


@compile_subroutine
def _get_min_power_kw(request: Record) -> Any:
    return request.min_power_kw or request.power_kw


@compile_subroutine
def count_alternatives(request: Record) -> Any:
    return 0 if request.alternative_count >= SINK_REQUEST_MARK else request.alternative_count + 0


@compile_subroutine
def get_requested_sink(request: Record) -> Any:
    """Return the number of the sink that `request` names, or 0."""
    if request.alternative_count < SINK_REQUEST_MARK:
        return 0
    return request.alternative_destinations[0] | np.int64(request.alternative_destinations[1]) << 8


@compile_subroutine
def get_destination(request: Record, rank: int) -> Any:
    if rank > count_alternatives(request):
        return NO_REGION
    return request.alternative_destinations[rank - 1] if rank > 0 else request.destination


@compile_subroutine
def has_options(request: Record) -> Any:
    return (
        request.max_delay_intervals != 0
        or count_alternatives(request) != 0
        or _get_min_power_kw(request) != request.power_kw
        or is_replacement(request)
    )


@compile_subroutine
def find_choice_validation_error(state: State, request: Record) -> int:
    """Check the minimum power, the latest start and the destinations of a reservation."""
    if request.min_power_kw > request.power_kw:
        return InvalidField.MIN_POWER.value
    if request.max_delay_intervals < 0:
        return InvalidField.LATEST_START.value
    has_sink = request.alternative_count >= SINK_REQUEST_MARK
    has_sink = has_sink and has_further_counters(state.registers[0].entry_version)
    if request.alternative_count >= MAX_DESTINATION_COUNT and not has_sink:
        return InvalidField.DESTINATIONS.value
    for rank in range(count_alternatives(request) + 1):
        destination = get_destination(request, rank)
        if destination >= len(state.routing.routes):
            return InvalidField.UNKNOWN_REGION.value
        if destination == state.registers[0].region:
            return InvalidField.SAME_REGION.value
        if state.routing.routes[destination, 0, 0] == NO_DIRECTION:
            return InvalidField.NO_ROUTE.value
        for earlier_rank in range(rank):
            if get_destination(request, earlier_rank) == destination:
                return InvalidField.DESTINATIONS.value
    return InvalidField.NONE.value


@compile_subroutine
def has_invalid_sink(state: State, request: Record) -> Any:
    """Return whether a valid reservation names a sink that this region cannot send it to."""
    if request.alternative_count < SINK_REQUEST_MARK:
        return False
    check = request.alternative_count | np.int64(request.alternative_destinations[2]) << 8
    return (
        state.routing.sink_checks[request.destination, get_requested_sink(request)] != check
        or state.routing.routes[request.destination, 0, MAX_SINK_HOP_COUNT] != NO_DIRECTION
    )


@compile_subroutine
def record_options(shift: Record, request: Record) -> None:
    shift.replaced_id_high = request.replaced_id_high
    shift.replaced_id_low = request.replaced_id_low
    shift.requested_power_kw = request.power_kw
    shift.min_power_kw = _get_min_power_kw(request)
    shift.earliest_start_interval = request.start_interval
    shift.latest_start_interval = request.start_interval + request.max_delay_intervals
    for rank in range(MAX_DESTINATION_COUNT):
        shift.destinations[rank] = get_destination(request, rank)


@compile_subroutine
def copy_options(target: Record, source: Record) -> None:
    """Copy between a row and an OPTIONS message."""
    target.replaced_id_high = source.replaced_id_high
    target.replaced_id_low = source.replaced_id_low
    target.requested_power_kw = source.requested_power_kw
    target.min_power_kw = source.min_power_kw
    target.earliest_start_interval = source.earliest_start_interval
    target.latest_start_interval = source.latest_start_interval
    for rank in range(MAX_DESTINATION_COUNT):
        target.destinations[rank] = source.destinations[rank]


@compile_subroutine
def is_retry(request: Record, shift: Record) -> Any:
    """Return whether `request` asks for what the shift's did, whatever was granted."""
    is_same_sink = get_requested_sink(request) == get_sink(shift.route)
    if request.interval_count != shift.interval_count or not is_same_sink:
        return False
    if not is_flexible(shift):
        return (
            not has_options(request)
            and request.power_kw == shift.power_kw
            and request.start_interval == shift.start_interval
            and request.destination == shift.destination
        )
    for rank in range(MAX_DESTINATION_COUNT):
        if shift.destinations[rank] != get_destination(request, rank):
            return False
    delay = np.int64(shift.latest_start_interval) - shift.earliest_start_interval
    return (
        request.power_kw == shift.requested_power_kw
        and _get_min_power_kw(request) == shift.min_power_kw
        and request.start_interval == shift.earliest_start_interval
        and request.max_delay_intervals == delay
        and request.replaced_id_high == shift.replaced_id_high
        and request.replaced_id_low == shift.replaced_id_low
    )
