"""Delays the requests whose rows the event loop cannot read at once, and resumes them.

A site's delayed reservations keep their order, and the rest of a batch waits behind a delayed one.
A delayed request that changes nothing is answered after a ReadIndex, without the log.
"""

from typing import Any

import numpy as np
from numpy.typing import NDArray

from cerise.jit import compile_cold_subroutine, compile_loop_kernel, compile_subroutine
from cerise.protocol.codes import MAX_DESTINATION_COUNT, Kind, Status
from cerise.protocol.records import Records
from cerise.protocol.replica_wire import CONTINUES_BATCH_MASK
from cerise.reservations.leader.cold.cache import advance_time
from cerise.reservations.leader.cold.layout import (
    FAILED,
    MAX_PREFETCH_KEY_COUNT,
    MAX_READ_ONLY_COUNT,
    NO_ROOM,
    ON_LOOP,
    ON_THREAD,
    POSTPONED,
    READING,
    READY,
    RELEASES,
    RESERVATIONS,
    Cold,
)
from cerise.reservations.leader.cold.reads import attach_shift
from cerise.reservations.leader.cold.site_queues import (
    add_request,
    count_removal,
    find_queue,
    may_start_read,
    set_reading,
)
from cerise.reservations.table.index import find_live_row
from cerise.reservations.table.layout import Key, State
from cerise.reservations.table.memory import Record, copy_prefix
from cerise.reservations.table.prefetching import prefetch_stored_lookups
from cerise.reservations.table.shifts import count_hops, get_id_time_ms, has_waiter, is_open
from cerise.reservations.transitions.options import (
    count_alternatives,
    get_destination,
    get_requested_sink,
)


@compile_subroutine
def _attach_request(cold: Cold, state: State, request: Record, permission: Any) -> Any:
    """Attach all cold rows of `request`, or none. Return their highest state."""
    row_count, region = cold.header[0].row_count, state.registers[0].region
    row_state = attach_shift(cold, state, request, region, permission)
    if request.replaced_id_high != 0:
        key = Key(request.replaced_id_high, request.replaced_id_low, request.site_key)
        row_state = max(row_state, attach_shift(cold, state, key, region, permission))
    if row_state != READY:
        cold.header[0].row_count = row_count
    return row_state


@compile_subroutine
def _find_transit_mask(state: State, request: Record) -> Any:
    """Return the regions that may own a later counter of a route that `request` may take."""
    routes, mask = state.routing.routes, np.int64(0)
    omits_destination = len(state.routing.weights) == 0 and get_requested_sink(request) == 0
    for rank in range(min(count_alternatives(request) + 1, MAX_DESTINATION_COUNT)):
        index = get_destination(request, rank)
        for route_index in range(routes.shape[1] if index < len(routes) else 0):
            route = routes[index, route_index]
            for hop in range(count_hops(route) - omits_destination):
                mask |= 1 << np.int64(state.routing.importers[route[hop]])
    return mask


@compile_subroutine
def _announce_replaced_shift(cold: Cold, state: State, request: Record) -> None:
    """Have the transit regions read the shift that `request` replaces while this region does."""
    mask = _find_transit_mask(state, request)
    cold.header[0].prefetch_mask |= mask
    for peer in range(len(cold.prefetch_counts)):
        if mask >> peer & 1 and cold.prefetch_counts[peer] < MAX_PREFETCH_KEY_COUNT:
            key = cold.prefetch_keys[peer, cold.prefetch_counts[peer]]
            key.id_high, key.id_low = request.replaced_id_high, request.replaced_id_low
            key.site_key = request.site_key
            cold.prefetch_counts[peer] += 1


@compile_cold_subroutine
def _advance_request(cold: Cold, state: State, waiting: Record) -> Any:
    """Like `_attach_request`, but start the reads only within the limits of its queue."""
    if not (waiting.is_reading or may_start_read(cold, waiting)):
        return POSTPONED
    row_state = _attach_request(cold, state, waiting.request, ON_THREAD)
    set_reading(cold.requests, waiting, row_state == READING)
    if row_state == READING and not waiting.has_started:
        waiting.has_started = 1
        if waiting.request.replaced_id_high != 0:
            _announce_replaced_shift(cold, state, waiting.request)
    if row_state == FAILED:
        waiting.start_seconds, waiting.expiry_seconds = np.inf, -np.inf
    return row_state


@compile_cold_subroutine
def _delay_request(cold: Cold, state: State, request: Record) -> bool:
    """Queue `request` and start its reads, or return False if it must be rejected."""
    if not add_request(cold, request):
        return False
    header, row_count = cold.header[0], cold.header[0].row_count
    waiting = cold.requests.waiting[cold.requests.header[0].waiting_count - 1]
    row_state = _advance_request(cold, state, waiting)
    header.row_count = row_count
    if row_state in (READY, NO_ROOM):
        header.are_requests_due = header.is_entry_due = 1
    return True


@compile_subroutine
def _follows_delayed_reservation(cold: Cold, request: Record) -> Any:
    """Return whether `request` continues a batch whose last reservation was delayed.

    A batch can span entries, with the requests of other gateways and sites in between.
    """
    if request.kind != Kind.RESERVE or cold.requests.header[0].waiting_counts[RESERVATIONS] == 0:
        return False
    queue_index, gateway_bit = find_queue(cold, request), 1 << np.int64(request.gateway_index)
    if queue_index < 0:
        return False
    queue = cold.requests.queues[queue_index]
    if request.route_mask != CONTINUES_BATCH_MASK:
        queue.gateway_mask &= ~gateway_bit
    return queue.gateway_mask & gateway_bit != 0


@compile_loop_kernel
def delay_requests(
    cold: Cold, state: State, requests: Records, rejected: Records
) -> tuple[int, int]:
    """Keep the new `requests` that enter the entry at their front, and attach their rows.

    Return their count, and that of the requests which were moved to `rejected`.
    """
    kept_count = rejected_count = 0
    for index, request in enumerate(requests):
        prefetch_stored_lookups(state.table, requests, index)
        if (
            not _follows_delayed_reservation(cold, request)
            and _attach_request(cold, state, request, ON_LOOP) == READY
        ):
            if kept_count < index:
                requests[kept_count] = request
            kept_count += 1
        elif not _delay_request(cold, state, request):
            rejected[rejected_count] = request
            rejected_count += 1
    return kept_count, rejected_count


@compile_subroutine
def _is_read_only(state: State, request: Record, row: Record) -> Any:
    """Return whether `row` is that of `request`, and shows that it changes nothing."""
    is_own_row = request.id_high == row.id_high and request.id_low == row.id_low
    if not is_own_row or state.registers[0].rebuilding_mask != 0:
        return False
    if row.status == 0:
        return get_id_time_ms(row) < state.registers[0].admission_floor_ms
    if request.kind == Kind.LOOKUP or request.kind == Kind.RESERVE:
        return not has_waiter(row)
    return not is_open(row) and row.status != Status.ACCEPTED


@compile_subroutine
def _add_read_only(cold: Cold, request: Record, rows: Records) -> Any:
    """Have `request` await the next ReadIndex, or return False if too many do."""
    requests, timestamp = cold.requests, cold.header[0].read_timestamp
    header = requests.header[0]
    if header.read_only_count == MAX_READ_ONLY_COUNT:
        return False
    if header.read_only_count == 0 or timestamp < header.read_only_timestamp:
        header.read_only_timestamp = timestamp
    for row in rows:
        requests.read_only_rows[header.read_only_row_count] = row
        requests.read_only_indexes[header.read_only_row_count] = header.read_only_count
        header.read_only_row_count += 1
    copy_prefix(requests.read_only_requests[header.read_only_count], request)
    header.read_only_count += 1
    return True


@compile_subroutine
def _add_unreleased(cold: Cold, row: Record) -> None:
    requests, header = cold.requests, cold.header[0]
    index = requests.header[0].unreleased_count
    requests.unreleased_rows[index] = row
    requests.unreleased_timeouts_seconds[index] = header.now + header.max_wait_seconds
    requests.header[0].unreleased_count += 1


@compile_subroutine
def _resume_request(cold: Cold, state: State, waiting: Record, output: Records) -> tuple[Any, Any]:
    """Return whether the request stops waiting, and whether it has moved to `output[0]`."""
    header, queue = cold.header[0], cold.requests.queues[waiting.queue_index]
    row_count = header.row_count
    row_state = _advance_request(cold, state, waiting)
    rows, header.row_count = cold.attached_rows[row_count : header.row_count], row_count
    header.are_requests_due |= row_state == NO_ROOM
    if row_state != READY or queue.blocked_scan_number == cold.requests.header[0].scan_number:
        return False, False
    if len(rows) > 0 and not waiting.needs_entry and _is_read_only(state, waiting.request, rows[0]):
        return _add_read_only(cold, waiting.request, rows), False
    if len(output) == 0:
        header.are_requests_due = header.is_entry_due = 1
        return False, False
    if len(rows) > 0 and waiting.queue_kind == RELEASES:
        _add_unreleased(cold, rows[0])
    header.row_count += len(rows)
    copy_prefix(output[0], waiting.request)
    return True, True


@compile_loop_kernel
def resume_requests(cold: Cold, state: State, output: Records) -> int:
    """Move the delayed requests that enter the entry to `output`, and return their count."""
    requests, header = cold.requests, cold.requests.header[0]
    if not cold.header[0].are_requests_due:
        return 0
    cold.header[0].are_requests_due = count = kept_count = 0
    header.scan_number += 1
    for index, waiting in enumerate(requests.waiting[: header.waiting_count]):
        is_removed, is_logged = _resume_request(cold, state, waiting, output[count:])
        count += is_logged
        if is_removed:
            count_removal(requests, waiting)
            continue
        if waiting.queue_kind == RESERVATIONS:
            requests.queues[waiting.queue_index].blocked_scan_number = header.scan_number
        if kept_count < index:
            requests.waiting[kept_count] = waiting
        kept_count += 1
    header.waiting_count = kept_count
    return count


@compile_subroutine
def _is_unreleased(state: State, row: Record) -> Any:
    """Return whether reachable regions may still work on the cancellation of `row`."""
    row_index = find_live_row(state.table, row, np.int64(row.source))
    is_awaited = row_index < 0 or state.table.rows[row_index].status == Status.CANCELLING
    for hop in range(count_hops(row.route)):
        participant = state.routing.importers[row.route[hop]]
        is_awaited &= state.registers[0].unreachable_mask >> participant & 1 == 0
    return is_awaited


@compile_loop_kernel
def expire_requests(cold: Cold, state: State, now: float, rejected: Records) -> int:
    """Move the requests that have failed or waited too long to `rejected`. Return their count.

    A request whose rows are being read does not expire. Also forget the finished releases.
    """
    requests, header = cold.requests, cold.requests.header[0]
    count = rejected_count = 0
    for index in range(header.unreleased_count):
        row, timeouts = requests.unreleased_rows[index], requests.unreleased_timeouts_seconds
        if now < timeouts[index] and _is_unreleased(state, row):
            requests.unreleased_rows[count], timeouts[count] = row, timeouts[index]
            count += 1
    header.unreleased_count = count
    for index, waiting in enumerate(requests.waiting[: header.waiting_count]):
        if waiting.expiry_seconds < now and not waiting.is_reading:
            copy_prefix(rejected[rejected_count], waiting.request)
            count_removal(requests, waiting)
            rejected_count += 1
        elif rejected_count > 0:
            requests.waiting[index - rejected_count] = waiting
    header.waiting_count -= rejected_count
    return rejected_count


@compile_loop_kernel
def mark_read_only(
    state: State, requests: Records, rows: Records, indexes: Records, marks: NDArray[np.bool_]
) -> None:
    """Mark each request that changes nothing. `indexes` has the request of each of `rows`."""
    for row_index, row in enumerate(rows):
        marks[indexes[row_index]] |= _is_read_only(state, requests[indexes[row_index]], row)


@compile_loop_kernel
def requeue_requests(cold: Cold, requests: Records, now: float) -> int:
    """Queue `requests` for the log. Keep those that do not fit at the front, and count them."""
    advance_time(cold, now)
    rejected_count = 0
    for request in requests:
        if add_request(cold, request):
            cold.requests.waiting[cold.requests.header[0].waiting_count - 1].needs_entry = 1
        else:
            requests[rejected_count] = request
            rejected_count += 1
    cold.header[0].are_requests_due = 1
    return rejected_count
