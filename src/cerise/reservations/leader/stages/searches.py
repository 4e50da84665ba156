"""Limits the CPU time that requests with many intervals take, and shares it among operators.

Every replica applies an entry on its event loop, so a long one would delay all other requests and
the heartbeats. journal/flexible-requests.md has the measurements.
"""

from typing import Any

import numpy as np
from numpy.typing import NDArray

from cerise.jit import compile_cold_subroutine, compile_loop_kernel, compile_subroutine
from cerise.native.buffers import copy_bytes, view_bytes
from cerise.protocol.codes import MAX_DESTINATION_COUNT, NO_DIRECTION, SITE_INDEX_BITS, Kind
from cerise.protocol.records import Records
from cerise.reservations.capacity.work import BOOKING_NS, count_route_counters, estimate_release_ns
from cerise.reservations.leader.stages.queues import (
    count_free_items,
    count_items,
    pop_items,
    push_item,
    truncate_items,
    view_items,
)
from cerise.reservations.leader.stages.responses import reject_queued_request
from cerise.reservations.leader.stages.state import MAX_SEARCH_COUNT, LeaderState
from cerise.reservations.table.layout import RING_LENGTH, Key, State
from cerise.reservations.table.memory import Record, copy_prefix, fill_slice, mix_word
from cerise.reservations.transitions.options import count_alternatives, get_destination

# A token bucket of estimated CPU time. It refills in one tick, and its size bounds an entry.
MAX_WORK_NS = 3_000_000
_WORK_NS_PER_SECOND = 300_000_000
# A request up to this costs little more than its row, so the size of an entry bounds its work.
_MAX_FREE_WORK_NS = 400
# The rough CPU time to search one interval of one counter.
_SEARCH_NS = 2


@compile_loop_kernel
def estimate_work_ns(state: State, request: Record) -> Any:
    """Return the most CPU time that the intervals of `request`, which is not validated, cost."""
    region, routes = state.registers[0].region, state.routing.routes
    if request.kind == Kind.CANCEL or request.kind == Kind.ACKNOWLEDGE_REVOCATION:
        key = Key(request.id_high, request.id_low, request.site_key)
        return estimate_release_ns(state, key, region)
    if request.kind != Kind.RESERVE:
        return 0
    searched_counter_count = booked_counter_count = 0
    for rank in range(min(count_alternatives(request) + 1, MAX_DESTINATION_COUNT)):
        destination = get_destination(request, rank)
        for route_index in range(routes.shape[1] if destination < len(routes) else 0):
            if routes[destination, route_index, 0] != NO_DIRECTION:
                counter_count = count_route_counters(state, routes[destination, route_index])
                searched_counter_count += counter_count
                booked_counter_count = max(booked_counter_count, counter_count)
    duration = min(request.interval_count, RING_LENGTH)
    searched_count = min(duration + max(request.max_delay_intervals, 0), RING_LENGTH)
    work_ns = _SEARCH_NS * searched_counter_count * searched_count
    if request.replaced_id_high != 0:
        key = Key(request.replaced_id_high, request.replaced_id_low, request.site_key)
        work_ns += estimate_release_ns(state, key, region)
    return work_ns + BOOKING_NS * booked_counter_count * duration


@compile_subroutine
def _get_site_index(leader: LeaderState, request: Record) -> Any:
    digest = mix_word(0, request.site_key)
    return np.int64(digest) & (len(leader.searches.site_rounds) - 1)


@compile_cold_subroutine
def _queue_expensive_requests(leader: LeaderState, requests: Records, now: float) -> int:
    """Move the others to the start of `requests`, and return their count.

    A site's cheap reservation must not overtake its expensive requests, nor the reverse. Its
    lookups, and its releases that cost nothing, do not wait.
    """
    registers, searches, state = leader.registers, leader.searches, leader.machine
    registers.search_round += 1
    for search in view_items(searches.queue):
        searches.site_rounds[_get_site_index(leader, search)] = registers.search_round
    for request in requests:
        if estimate_work_ns(state, request) > _MAX_FREE_WORK_NS:
            searches.site_rounds[_get_site_index(leader, request)] = registers.search_round
    kept_count = 0
    for index, request in enumerate(requests):
        site_round = searches.site_rounds[_get_site_index(leader, request)]
        work_ns = estimate_work_ns(state, request) if site_round == registers.search_round else -1
        if work_ns < 0 or (work_ns == 0 and request.kind != Kind.RESERVE):
            if kept_count < index:
                copy_prefix(requests[kept_count], request)
            kept_count += 1
        elif count_free_items(searches.queue) == 0:
            reject_queued_request(leader, request, now)
        else:
            search = push_item(searches.queue)
            copy_prefix(search, request)
            # The other half remains for the queue before the log.
            search.expiry_seconds = now + registers.max_wait_seconds / 2
            search.work_ns = max(work_ns, 1)
    return kept_count


@compile_subroutine
def _compute_fair_share(work_ns: NDArray[np.float64], budget_ns: float) -> float:
    """Return the most that an operator gets, if each leaves what it does not need to the others."""
    share_ns = 0.0
    for _ in range(len(work_ns)):
        spare_ns, busy_count = budget_ns, 0
        for operator_ns in work_ns:
            spare_ns -= min(operator_ns, share_ns)
            busy_count += operator_ns > share_ns
        if busy_count == 0 or spare_ns < 1:
            break
        share_ns += spare_ns / busy_count
    return share_ns


@compile_cold_subroutine
def _take_fair_shares(leader: LeaderState, output: Records) -> int:
    """Move queued requests to `output`, each operator's in order. Return their count."""
    registers, searches = leader.registers, view_items(leader.searches.queue)
    work_ns = leader.searches.operator_work_ns
    fill_slice(work_ns, 0.0)
    for search in searches:
        work_ns[search.site_key >> SITE_INDEX_BITS] += search.work_ns
    # An operator always gets one request, even from an empty bucket.
    fill_slice(work_ns, max(_compute_fair_share(work_ns, registers.search_budget_ns), 1.0))
    taken_count = 0
    for index, search in enumerate(searches):
        operator_index = search.site_key >> SITE_INDEX_BITS
        if work_ns[operator_index] > 0 and taken_count < len(output):
            work_ns[operator_index] -= search.work_ns
            registers.search_budget_ns -= search.work_ns
            copy_prefix(output[taken_count], search)
            taken_count += 1
        elif taken_count > 0:
            copy_prefix(searches[index - taken_count], search)
    truncate_items(leader.searches.queue, len(searches) - taken_count)
    return taken_count


@compile_subroutine
def limit_searches(leader: LeaderState, requests: Records, count: int, now: float) -> Any:
    """Replace the first `count` of `requests` by those, new or earlier, that can be logged now.

    Return their count. `requests` has room for MAX_SEARCH_COUNT more.
    """
    registers, total_ns = leader.registers, 0
    refill_ns = (now - registers.search_refill_seconds) * _WORK_NS_PER_SECOND
    # A debt is forgiven, or many flooding operators could accumulate one that outlasts them.
    registers.search_budget_ns = min(max(registers.search_budget_ns + refill_ns, 0), MAX_WORK_NS)
    registers.search_refill_seconds = now
    for request in requests[:count]:
        total_ns += estimate_work_ns(leader.machine, request)
    if total_ns <= registers.search_budget_ns and count_items(leader.searches.queue) == 0:
        registers.search_budget_ns -= total_ns
        return count
    kept_count = _queue_expensive_requests(leader, requests[:count], now)
    taken = leader.queues.spare_requests
    taken_count = _take_fair_shares(leader, taken[: count - kept_count + MAX_SEARCH_COUNT])
    # The queued requests come first, so that a cancellation in this entry finds its shift.
    copy_bytes(view_bytes(requests[taken_count:]), 0, requests[:kept_count])
    copy_bytes(view_bytes(requests), 0, taken[:taken_count])
    return taken_count + kept_count


@compile_subroutine
def reject_expired_searches(leader: LeaderState, now: float) -> None:
    searches, count = view_items(leader.searches.queue), 0
    while count < len(searches) and searches[count].expiry_seconds < now:
        reject_queued_request(leader, searches[count], now)
        count += 1
    pop_items(leader.searches.queue, count)
