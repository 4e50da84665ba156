"""Which frames a gateway forwards, and how long it pauses the senders of the others.

Below the window's limit everything is admitted, and above it each operator's share. Only an
operator's urgent requests count against its further urgent requests, so they displace its own
reservations and lookups. journal/overload.md has the measurements.
"""

import math
from typing import Any

import numpy as np
from numba import int64

from cerise.config.topology import MAX_OPERATOR_COUNT
from cerise.gateway.kernels.checked import compile_checked_subroutine
from cerise.gateway.kernels.layout import (
    BUDGET_SET_BITS,
    BUDGET_WAY_COUNT,
    MAX_OPEN_COUNT,
    Record,
    State,
)
from cerise.gateway.kernels.outputs import add_segment
from cerise.protocol.codes import SITE_INDEX_BITS, Kind
from cerise.protocol.overload import URGENT_KINDS
from cerise.transport.batch.segments import NO_DESCRIPTOR

SITE_REQUESTS_PER_SECOND = 1000

# Each pause of an operator's connections is this much longer than the last, which decays. With
# N connections that are always paused, a pause converges to sqrt(N * step * decay time).
_PAUSE_STEP_SECONDS = 0.01
_PAUSE_DECAY_SECONDS = 0.5
MAX_PAUSE_SECONDS = 0.8
# For this long after a pause starts, requests may have been sent before the client knew of it.
_PAUSE_GRACE_SECONDS = 0.05

# The priority of a frame: of lookups alone, of urgent requests alone, or of any other.
LOOKUP_PRIORITY, RESERVATION_PRIORITY, URGENT_PRIORITY = map(np.int64, range(3))

# By kind. Only what a site's budget can block is charged to it, or the debt would be unbounded.
IS_URGENT = np.isin(np.arange(256), list(URGENT_KINDS))
IS_CHARGED = np.isin(np.arange(256), [Kind.RESERVE, Kind.CANCEL])


@compile_checked_subroutine
def get_operator(state: State, sender: Record) -> Record:
    return state.operators[sender.site_key >> SITE_INDEX_BITS]


@compile_checked_subroutine
def _compute_share(state: State, limit: float) -> float:
    """Return an equal share of what the operators that need less leave over."""
    share = 0.0
    while True:
        remainder, demanding_count, max_count = limit, 0, 0
        for index in range(MAX_OPERATOR_COUNT):
            count = state.operators[index].open_count
            max_count = max(max_count, count)
            if count and count >= share:
                demanding_count += 1
            else:
                remainder -= count
        if not demanding_count:
            return remainder + max_count
        if remainder / demanding_count <= share:
            return share
        share = remainder / demanding_count


@compile_checked_subroutine
def has_room(state: State, sender: Record, count: int, priority: Any) -> bool:
    """Return whether the window admits a frame of `count` requests."""
    is_urgent, is_lookup = priority == URGENT_PRIORITY, priority == LOOKUP_PRIORITY
    limit = state.lookup_limit if is_lookup else state.limit
    total_count = state.open_count + count
    if total_count > MAX_OPEN_COUNT:
        return False
    if total_count <= limit or not state.open_count:
        return True
    operator = get_operator(state, sender)
    own_count = operator.urgent_count if is_urgent else operator.open_count
    if total_count > (3 if is_urgent else 2) * limit or (
        own_count and own_count + count > _compute_share(state, limit)
    ):
        state.has_shed |= not is_lookup
        return False
    return True


@compile_checked_subroutine
def pause_sender(state: State, sender_index: int, priority: Any, now: float) -> Any:
    """Return the seconds of the pause that follows a rejected frame with `priority`.

    After lookups it covers only lookups, and otherwise also reservations.
    A rejection costs almost as much as a decision, so one rejection must prevent many requests.
    A sender that ignores its pause gets a longer one, during which it is not read.
    """
    sender, priority = state.senders[sender_index], min(priority, RESERVATION_PRIORITY)
    if now >= sender.pause_end_time or priority > sender.pause_priority:
        sender.pause_priority = priority
        operator = get_operator(state, sender)
        decay = math.exp((operator.pause_start_time - now) / _PAUSE_DECAY_SECONDS)
        seconds = min(operator.pause_seconds * decay + _PAUSE_STEP_SECONDS, MAX_PAUSE_SECONDS)
        operator.pause_start_time, operator.pause_seconds = now, seconds
        sender.pause_start_time, sender.pause_end_time = now, now + seconds
    elif (
        now - sender.pause_start_time > _PAUSE_GRACE_SECONDS + state.socket_delay_seconds
        and sender.can_suspend
    ):
        seconds = min(2 * (sender.pause_end_time - sender.pause_start_time), MAX_PAUSE_SECONDS)
        sender.pause_start_time, sender.pause_end_time = now, now + seconds
        add_segment(state, sender_index, int64(NO_DESCRIPTOR), int64(0))
    return sender.pause_end_time - now


@compile_checked_subroutine
def _find_budget(state: State, site_key: int) -> Record:
    """Return the site's token bucket, or else the fullest one of its set, for replacement.

    A full bucket is the same as none, and an ordinary site's is full within milliseconds.
    """
    start = (site_key * 0x9E3779B1 & 0xFFFFFFFF) >> 32 - BUDGET_SET_BITS
    fullest_index = start = start * BUDGET_WAY_COUNT
    for index in range(start, start + BUDGET_WAY_COUNT):
        if state.budgets[index].site_key == site_key:
            return state.budgets[index]
        if state.budgets[index].full_time < state.budgets[fullest_index].full_time:
            fullest_index = index
    return state.budgets[fullest_index]


@compile_checked_subroutine
def charge_site(state: State, site_key: int, now: float) -> None:
    """Take one executed request from the site's budget, which bounds its share of the disk."""
    budget = _find_budget(state, site_key)
    start_time = max(budget.full_time, now) if budget.site_key == site_key else now
    budget.site_key, budget.full_time = site_key, start_time + 1 / SITE_REQUESTS_PER_SECOND
    state.blocked_end_time = max(state.blocked_end_time, budget.full_time - state.budget_seconds)


@compile_checked_subroutine
def is_budget_empty(state: State, site_key: int, now: float) -> Any:
    if now >= state.blocked_end_time:
        return False
    budget = _find_budget(state, site_key)
    return budget.site_key == site_key and budget.full_time - now > state.budget_seconds
