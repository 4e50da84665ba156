"""Applies the requests of sites, in the source region."""

from typing import Any

import numpy as np

from cerise.config.routes import MAX_ROUTE_LENGTH
from cerise.jit import compile_loop_kernel, compile_subroutine
from cerise.protocol.codes import (
    HORIZON_INTERVAL_COUNT,
    MAX_POWER_KW,
    NO_DIRECTION,
    Defect,
    Kind,
    Reason,
    Status,
)
from cerise.protocol.records import Records
from cerise.reservations.kernels.effects import (
    announce_hold,
    answer_with_shift,
    answer_without_shift,
    send_to_participants,
)
from cerise.reservations.kernels.layout import State
from cerise.reservations.kernels.ledger import check_capacity, set_status
from cerise.reservations.kernels.memory import Record
from cerise.reservations.kernels.outcomes import (
    await_participants,
    complete_revocation,
    refuse_shift,
    set_limiting_line,
    start_cancellation,
)
from cerise.reservations.kernels.shifts import (
    REPEAT_FLAG,
    count_hops,
    get_end_interval,
    get_id_time_ms,
    has_waiter,
    is_unacknowledged,
)
from cerise.reservations.kernels.table import insert_row, load_row, prefetch_slot


@compile_loop_kernel
def apply_requests(state: State, requests: Records) -> None:
    """Apply each request, whose `reason` has one bit for each route that appeared to have room."""
    region = state.registers[0].region
    for request_index, request in enumerate(requests):
        prefetch_slot(state.table, requests, request_index)
        defect = _find_format_defect(state, request)
        if defect != Defect.NONE:
            _reject_invalid(state, request, defect)
            continue
        row_index = load_row(state, request, region)
        if row_index >= 0:
            _apply_to_known_shift(state, request, state.table.rows[row_index])
        else:
            _apply_to_unseen_id(state, request)


@compile_subroutine
def _reject_invalid(state: State, request: Record, defect: int) -> None:
    answer_without_shift(state, request, Status.REJECTED.value, Reason.INVALID.value, defect)


@compile_subroutine
def _find_format_defect(state: State, request: Record) -> int:
    """Check what does not depend on the time."""
    if not Kind.RESERVE <= request.kind <= Kind.ACKNOWLEDGE_REVOCATION:
        return Defect.KIND.value
    if (request.id_high >> np.uint64(12)) & np.uint64(0xF) != 7:
        return Defect.ID_VERSION.value
    if request.kind != Kind.RESERVE:
        return Defect.NONE.value
    if not 0 < request.power_kw <= MAX_POWER_KW:
        return Defect.POWER.value
    if request.interval_count == 0:
        return Defect.EMPTY_WINDOW.value
    if request.destination >= len(state.routing.routes):
        return Defect.UNKNOWN_REGION.value
    if request.destination == state.registers[0].region:
        return Defect.SAME_REGION.value
    if state.routing.routes[request.destination, 0, 0] == NO_DIRECTION:
        return Defect.NO_ROUTE.value
    return Defect.NONE.value


@compile_subroutine
def _has_conflict(request: Record, shift: Record) -> Any:
    is_tombstone = shift.power_kw == 0
    return not is_tombstone and (
        request.power_kw != shift.power_kw
        or request.start_interval != shift.start_interval
        or request.interval_count != shift.interval_count
        or request.destination != shift.destination
    )


@compile_subroutine
def _may_have_lost_revocation(state: State, shift: Record) -> bool:
    losses = state.registers[0].losses
    for index in range(len(losses)):
        start_interval, ceiling_ms, last_stamp = losses[index]
        if (
            shift.status == Status.ACCEPTED
            and get_end_interval(shift) > start_interval
            and get_id_time_ms(shift) <= ceiling_ms
            and (last_stamp == 0 or np.int64(shift.decided_stamp) <= last_stamp)
        ):
            return True
    return False


@compile_subroutine
def _apply_to_known_shift(state: State, request: Record, shift: Record) -> None:
    if request.kind == Kind.RESERVE and _has_conflict(request, shift):
        _reject_invalid(state, request, Defect.ID_CONFLICT.value)
        return
    had_waiter = has_waiter(shift)
    has_ended = get_end_interval(shift) <= state.registers[0].current_interval
    reason = shift.reason
    if is_unacknowledged(shift):
        if request.kind == Kind.CANCEL or request.kind == Kind.ACKNOWLEDGE_REVOCATION:
            complete_revocation(state, shift)
    elif request.kind == Kind.CANCEL:
        if shift.status == Status.ACCEPTED and has_ended:
            reason = Reason.EXPIRED.value
        elif shift.status == Status.ACCEPTED or shift.status == Status.PENDING:
            start_cancellation(state, shift)
    elif request.kind == Kind.ACKNOWLEDGE_REVOCATION and _may_have_lost_revocation(state, shift):
        # The site has stopped the load for a revocation that the forced recovery lost.
        shift.reason = reason = Reason.REGION_RECOVERED.value
        complete_revocation(state, shift)

    if has_waiter(shift):
        # A row has room for one waiter, so the previous one must ask again.
        if had_waiter and (
            shift.tag != request.tag or shift.gateway_index != request.gateway_index
        ):
            answer_with_shift(state, shift, shift, reason, REPEAT_FLAG)
        shift.kind = request.kind
        shift.tag = request.tag
        shift.gateway_index = request.gateway_index
    answer_with_shift(state, request, shift, reason, 0)


@compile_subroutine
def _apply_to_unseen_id(state: State, request: Record) -> None:
    registers = state.registers[0]
    id_time_ms = get_id_time_ms(request)
    is_late = id_time_ms < registers.admission_floor_ms
    status, reason = Status.REJECTED.value, Reason.NONE.value
    if registers.rebuilding_mask != 0:
        # The ID may have been decided in the part of the log that was lost.
        reason = Reason.REBUILDING.value
    elif id_time_ms < registers.refusal_floor_ms:
        status = Status.FORGOTTEN.value
    elif request.kind == Kind.RESERVE and is_late:
        status, reason = Status.REFUSED.value, Reason.EXPIRED.value
    elif is_late or (request.kind != Kind.RESERVE and request.kind != Kind.CANCEL):
        reason = Reason.NOT_FOUND.value
    elif id_time_ms > registers.admission_ceiling_ms:
        reason = Reason.CLOCK_AHEAD.value
    elif request.kind == Kind.CANCEL:
        _insert_tombstone(state, request)
        return
    else:
        _decide_new_shift(state, request)
        return
    answer_without_shift(state, request, status, reason, Defect.NONE.value)


@compile_subroutine
def _insert_tombstone(state: State, request: Record) -> None:
    """Record a cancellation that has overtaken its request."""
    shift = insert_row(state.table, request, state.registers[0].region)
    shift.power_kw = 0
    shift.start_interval = 0
    shift.interval_count = 0
    shift.destination = shift.source
    shift.route[:] = NO_DIRECTION
    set_status(state, shift, Status.CANCELLED.value, 0)
    answer_with_shift(state, request, shift, shift.reason, 0)


@compile_subroutine
def _decide_new_shift(state: State, request: Record) -> None:
    """Hold the first line of a route and send the prepares, or refuse."""
    registers = state.registers[0]
    if request.start_interval < registers.current_interval:
        _reject_invalid(state, request, Defect.PAST_WINDOW.value)
        return
    if get_end_interval(request) > registers.current_interval + 1 + HORIZON_INTERVAL_COUNT:
        _reject_invalid(state, request, Defect.DISTANT_WINDOW.value)
        return
    shift = insert_row(state.table, request, registers.region)
    reason = _choose_route(state, shift, request.reason)
    if reason != Reason.NONE:
        refuse_shift(state, shift, reason)
        return
    set_status(state, shift, Status.PENDING.value, 0)
    await_participants(shift)
    send_to_participants(state, shift, Kind.PREPARE.value)
    announce_hold(state, shift)


@compile_subroutine
def _is_reachable(state: State, route: Any) -> bool:
    for hop in range(count_hops(route)):
        if state.registers[0].unreachable_mask >> state.routing.importers[route[hop]] & 1:
            return False
    return True


@compile_subroutine
def _choose_route(state: State, shift: Record, hint_mask: int) -> int:
    """Set the shift's route, and return why it must be refused or Reason.NONE.

    The first reachable route whose first line has room, and whose other lines appeared to, wins.
    Otherwise the first reachable route decides: a hint alone never refuses a shift.
    """
    routes = state.routing.routes[shift.destination]
    chosen_index = -1
    verdict = (Reason.REGION_UNREACHABLE.value, 0, 0)
    for route_index in range(len(routes)):
        route = routes[route_index]
        is_hinted = hint_mask >> route_index & 1
        if route[0] == NO_DIRECTION or not _is_reachable(state, route):
            continue
        if chosen_index < 0 or is_hinted:
            route_verdict = check_capacity(state, route[0], shift)
            fits = is_hinted and route_verdict[0] == Reason.NONE
            if chosen_index < 0 or fits:
                chosen_index, verdict = route_index, route_verdict
            if fits:
                break
    for hop in range(MAX_ROUTE_LENGTH):
        shift.route[hop] = routes[max(chosen_index, 0), hop]
    if chosen_index >= 0 and verdict[0] != Reason.NONE:
        set_limiting_line(shift, shift.route[0], verdict[1], verdict[2])
    return verdict[0]
