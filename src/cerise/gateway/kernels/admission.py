"""Which frames a gateway forwards, and how long it pauses the senders of the others.

Operators share the window by what each has recently had admitted. The one with the highest usage
gets the lower of the window's two limits, and one without any usage the higher. So the
heaviest is rejected first, until the usages are about equal. For an urgent request only the
operator's urgent usage counts, so that it displaces the same operator's reservations and lookups.
journal/overload.md has the measurements.
"""

import math
from typing import Any

import numpy as np
from numba import float64, int64

from cerise.config.topology import MAX_OPERATOR_COUNT
from cerise.gateway.kernels.checked import compile_checked_kernel, compile_checked_subroutine
from cerise.gateway.kernels.layout import (
    BUDGET_SET_BITS,
    BUDGET_WAY_COUNT,
    ID_WORD_COUNT,
    MAX_OPEN_COUNT,
    NO_LEADER,
    Record,
    State,
    Words,
)
from cerise.gateway.kernels.outputs import add_segment
from cerise.gateway.kernels.window import (
    LOOKUP_PRIORITY,
    RESERVATION_PRIORITY,
    TARGET_DELAY_SECONDS,
    URGENT_PRIORITY,
)
from cerise.protocol.codes import SITE_INDEX_BITS, Kind
from cerise.protocol.overload import URGENT_KINDS
from cerise.protocol.wire import REQUEST_TAG_WORD
from cerise.transport.batch.segments import NO_DESCRIPTOR

SITE_REQUESTS_PER_SECOND = 1000
_USAGE_HALF_LIFE_SECONDS = 0.5
_USAGE_DECAY_INTERVAL_SECONDS = 0.1

# Each pause of an operator's connections is one step longer than the last, which decays. With
# N connections that are always paused, a pause converges to sqrt(N * step * decay time).
# The step is the time that the rejected frame takes at the heaviest operator's rate.
_MIN_PAUSE_STEP_SECONDS = 0.015
_MAX_PAUSE_STEP_SECONDS = 0.1
_PAUSE_DECAY_SECONDS = 0.5
MAX_PAUSE_SECONDS = 0.5
# For this long after a pause starts, requests may have been sent before the client knew of it.
_PAUSE_GRACE_SECONDS = 0.05
# How long a connection that ignores its pause is not read. It is far less than a client's silence
# timeout, after which it would repeat its requests on another gateway.
SUSPENSION_SECONDS = 0.015
# How long such a connection counts as careless.
_CARELESS_SECONDS = 60.0
# A socket delay beyond the pause hides that, but not the return of a request that the protocol
# gives up. Some requests must return, so that counts for less time, and is awaited for as long.
_RETURN_SECONDS = 5.0
# A rejection relieves the gateway only through its pause, and a careless client also repeats the
# request. From this share of the reads on, only what the region cannot take is rejected.
_MAX_CARELESS_SHARE = 0.3

# How long after its own rejection a gateway takes the leader's rejections for load too.
_SHEDDING_SECONDS = 0.5

# A gateway offers capacity to another's sites only while this share of its window is in use.
_MAX_SPARE_WINDOW_SHARE = 0.5

# By kind. Only what a site's budget can block is charged to it, or the debt would be unbounded.
IS_URGENT = np.isin(np.arange(256), list(URGENT_KINDS))
IS_CHARGED = np.isin(np.arange(256), [Kind.RESERVE, Kind.CANCEL])


@compile_checked_subroutine
def _get_operator(state: State, sender: Record) -> Record:
    return state.operators[sender.site_key >> SITE_INDEX_BITS]


@compile_checked_subroutine
def decay_usages(state: State, now: float) -> None:
    if now - state.usage_decay_time < _USAGE_DECAY_INTERVAL_SECONDS:
        return
    decay = math.exp(math.log(0.5) * (now - state.usage_decay_time) / _USAGE_HALF_LIFE_SECONDS)
    state.usage_decay_time = now
    state.max_usage *= decay
    state.read_count *= decay
    state.careless_read_count *= decay
    for index in range(MAX_OPERATOR_COUNT):
        state.operators[index].usage *= decay
        state.operators[index].urgent_usage *= decay


@compile_checked_subroutine
def count_read(state: State, sender: Record, now: float) -> None:
    state.read_count += 1
    state.careless_read_count += now < sender.careless_end_time


@compile_checked_subroutine
def sample_rejection(sender: Record, record: Words, pause_seconds: float, now: float) -> None:
    """Count a sender as careless if it repeats a request in spite of a long pause."""
    sender.rejected_tag = max(sender.rejected_tag, int64(record[REQUEST_TAG_WORD]))
    key = int64(record[REQUEST_TAG_WORD]) << 32 | int64(record[ID_WORD_COUNT - 1])
    if now < sender.sample_end_time:
        if key == sender.sample_key:
            sender.careless_end_time = max(sender.careless_end_time, now + _RETURN_SECONDS)
    elif pause_seconds > _PAUSE_GRACE_SECONDS:
        sender.sample_key, sender.sample_end_time = key, now + _RETURN_SECONDS


@compile_checked_subroutine
def are_pauses_ignored(state: State) -> Any:
    return state.careless_read_count > _MAX_CARELESS_SHARE * state.read_count


@compile_checked_subroutine
def is_excess_repeat(state: State, sender: Record, record: Words, now: float) -> Any:
    """Return whether `record` must yield to new requests, which can still be decided in time.

    Careless clients repeat for 5 s, so their backlog would outlast a burst. Their tags increase.
    """
    return (
        state.open_count > state.window.repeat_limit
        and record[REQUEST_TAG_WORD] <= sender.rejected_tag
        and now < sender.careless_end_time
        and are_pauses_ignored(state)
    )


@compile_checked_subroutine
def _interpolate_limit(state: State, limits: Any, usage: float, exponent: float) -> Any:
    """Return `limits[0]` for the highest usage, and `limits[1]` for none."""
    weight = max(1 - usage / max(1.0, state.max_usage), 0.0) ** exponent
    return limits[0] + weight * (limits[1] - limits[0])


@compile_checked_subroutine
def admit_frame(
    state: State, sender: Record, count: int, urgent_count: int, priority: Any, now: float
) -> bool:
    """Add `count` requests, `urgent_count` of them urgent, to the usage if the window has room."""
    operator, total_count = _get_operator(state, sender), state.open_count + count
    window = state.window
    limits = window.region_limits if are_pauses_ignored(state) else window.limits
    if total_count > MAX_OPEN_COUNT:
        return False
    if state.open_count and total_count > limits[priority, 0]:
        own_limits = limits[min(priority, RESERVATION_PRIORITY)]
        limit = _interpolate_limit(state, own_limits, operator.usage, float64(2))
        if priority == URGENT_PRIORITY:
            # The root keeps their priority while urgent requests are most of the usage.
            usage = operator.urgent_usage
            limit = max(limit, _interpolate_limit(state, limits[priority], usage, float64(0.5)))
        if total_count > limit:
            if priority != LOOKUP_PRIORITY:
                window.has_shed = True
                if state.leader_destination != NO_LEADER:
                    state.shedding_end_time = now + _SHEDDING_SECONDS
            return False
    operator.usage += count
    operator.urgent_usage += urgent_count
    state.max_usage = max(state.max_usage, operator.usage)
    return True


@compile_checked_kernel
def should_return_probe(states: Any, asks_for_capacity: bool, now: float) -> bool:
    """Return whether to return a site's PING or CAPACITY frame."""
    state = states[0]
    # Without a leader no revocation arrives, so the site should try another gateway.
    if state.leader_destination == NO_LEADER:
        return False
    return not asks_for_capacity or bool(
        now >= state.shedding_end_time
        and state.window.socket_delay_seconds < TARGET_DELAY_SECONDS
        and state.open_count
        < _MAX_SPARE_WINDOW_SHARE * state.window.limits[RESERVATION_PRIORITY, 0]
    )


@compile_checked_subroutine
def pause_sender(state: State, sender_index: int, count: int, priority: Any, now: float) -> Any:
    """Return the seconds of the pause that follows a rejected frame of `count` requests.

    After lookups it covers only lookups, and otherwise also reservations.
    A rejection costs almost as much as a decision, so one rejection must prevent many requests.
    A sender that ignores its pause is read less often, so that its frames share reads and writes.
    """
    sender, is_urgent = state.senders[sender_index], priority == URGENT_PRIORITY
    priority = min(priority, RESERVATION_PRIORITY)
    if now >= sender.pause_end_time or priority > sender.pause_priority:
        sender.pause_priority = priority
        operator = _get_operator(state, sender)
        decay = math.exp((operator.pause_start_time - now) / _PAUSE_DECAY_SECONDS)
        frame_seconds = count * _USAGE_HALF_LIFE_SECONDS / math.log(2) / max(1.0, state.max_usage)
        step_seconds = min(max(frame_seconds, _MIN_PAUSE_STEP_SECONDS), _MAX_PAUSE_STEP_SECONDS)
        seconds = min(operator.pause_seconds * decay + step_seconds, MAX_PAUSE_SECONDS)
        operator.pause_start_time, operator.pause_seconds = now, seconds
        sender.pause_start_time, sender.pause_end_time = now, now + seconds
    elif (
        now - sender.pause_start_time > _PAUSE_GRACE_SECONDS + state.window.socket_delay_seconds
        and now - sender.violation_time >= SUSPENSION_SECONDS
        and not is_urgent
    ):
        sender.violation_time, sender.careless_end_time = now, now + _CARELESS_SECONDS
        # A longer socket delay already spaces the reads.
        if sender.can_suspend and state.window.socket_delay_seconds < 2 * SUSPENSION_SECONDS:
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
