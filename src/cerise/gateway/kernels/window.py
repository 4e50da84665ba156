"""The admission window: the number of unanswered requests above which a gateway sheds load.

It is about the number of decisions in the last `target_seconds`. By Little's law, an admitted
request then takes about that long, whatever the region's capacity is. If the gateway itself is the
bottleneck, the queue is in its sockets, and their delay lowers the limit. `kernels.admission`
applies the window to each frame, and journal/overload.md has the measurements.
"""

import math
from typing import Any

import numpy as np
from numba import int64

from cerise.gateway.kernels.checked import compile_checked_kernel, compile_checked_subroutine

# The record of WINDOW_DTYPE.
Window = Any

# What a region's gateways together admit beyond their recent throughput. It absorbs a burst or
# an election. Under overload it would only be a queue, so it shrinks.
REGION_HEADROOM = 8192
_OVERLOADED_HEADROOM = 1024
_OVERLOAD_MEMORY_SECONDS = 0.5
# A slow region needs a deadline for that headroom alone, so it decays while answers are almost
# late. A longer gap between answers is a stall, and does not count.
_HEADROOM_HALF_LIFE_SECONDS = 0.1
_MAX_RESPONSE_GAP_SECONDS = 0.02
# Once the queue is gone it grows slowly, because the sites' pauses hide their demand.
_HEADROOM_DOUBLING_SECONDS = 0.5
_MIN_HEADROOM = 128
# The limit can fall no further once the throughput adds only this share to the headroom.
_LOWEST_THROUGHPUT_SHARE = 0.25
# A region is also overloaded once it has answered only expired requests for this long, unless
# their latency has fallen by as much, as it does after a stall.
_BACKLOG_SECONDS = 0.1
# So is one whose latency has become congested in this many rises between consecutive samples. A
# stall or a slower disk causes at most two.
_QUEUE_RISE_COUNT = 3
_MIN_RISE_SECONDS = 0.005
MAX_LIMIT = 65_536
# The estimate of the throughput outlasts an election.
_HALF_LIFE_SECONDS = 0.3
# The throughput is the highest mean over this period. A shorter one mistakes the answers after a
# stall for capacity.
_RATE_SECONDS = 0.2
_RATE_BUCKET_COUNT = 200
# While requests are shed and answers exceed the target latency, the heaviest operator's limit is
# for this much less, which leaves room for the others and for urgent requests.
_SHEDDING_MARGIN_SECONDS = 0.03
# An operator without recent usage may exceed the limit by this period's throughput.
_PRIORITY_SECONDS = 0.12

# The target latency is the usual one plus _QUEUE_SECONDS, within these shares of the deadline.
# The usual latency is the median of the last samples without shedding, each of which is a mean.
_MIN_TARGET_SHARE = 0.5
_MAX_TARGET_SHARE = 0.8
_QUEUE_SECONDS = 0.04
_SAMPLE_SECONDS = 0.1
_MIN_SAMPLE_RESPONSE_COUNT = 50
_SAMPLE_COUNT = 50
# While no decision takes this share of the target, little is queued, so the limit is higher.
_FAST_TARGET_SHARE = 0.7
_FAST_FACTOR = 1.5
# Near saturation decisions are never fast, but a short stall must not pause the sites. So until a
# request is shed, the limit also covers this share of the target at the rate of the last period.
_STALL_TARGET_SHARE = 0.6
_SUSTAINED_SECONDS = 0.4
# A slower decision does not count as throughput, or fast routes would hide a saturated one.
_CONGESTED_TARGET_FACTOR = 1.3
_MAX_CONGESTED_DEADLINE_SHARE = 0.9
# A leader often fails together with a gateway, whose sites come here before the throughput shows
# them. So for this long after a failover, the limit covers two gateways.
_FAILOVER_SECONDS = 0.4

# The gateway itself is saturated once the socket delay has stayed this high for this long.
_SATURATED_DELAY_SECONDS = 0.03
_SATURATION_SECONDS = 0.1
# The limit is then the usual number in flight, times (target / delay) ** exponent. A steeper
# function pauses all sites at once, and they return at once.
TARGET_DELAY_SECONDS = 0.015
_MIN_DELAY_SECONDS = 0.002
_DELAY_EXPONENT = 0.3

# The priority of a frame: of lookups alone, of urgent requests alone, or of any other.
LOOKUP_PRIORITY, RESERVATION_PRIORITY, URGENT_PRIORITY = map(np.int64, range(3))

WINDOW_DTYPE = np.dtype(
    [
        ("deadline_seconds", "<f8"),
        ("gateway_count", "<i8"),
        # By priority, the limits for the heaviest operator and for a light one. `region_limits`
        # disregards the socket delay.
        ("limits", "<f8", (3, 2)),
        ("region_limits", "<f8", (3, 2)),
        # For the repeats of careless clients. It leaves room for new requests, and little queue.
        ("repeat_limit", "<f8"),
        ("usual_latency_seconds", "<f8"),
        ("target_seconds", "<f8"),
        ("congested_seconds", "<f8"),
        ("socket_delay_seconds", "<f8"),
        # Whether a limit has rejected a request since the last update.
        ("has_shed", "<i8"),
        ("shed_time", "<f8"),
        ("slow_time", "<f8"),
        # Below REGION_HEADROOM during and after an overload.
        ("region_headroom", "<f8"),
        # Since when every answer has been for an expired request, or infinity, and the latency.
        ("backlog_start_time", "<f8"),
        ("backlog_latency_seconds", "<f8"),
        ("saturated_time", "<f8"),
        # The lowest limit until that time, and 0 after it.
        ("failover_limit", "<f8"),
        ("failover_end_time", "<f8"),
        # When answers last exceeded the target. Shedding alone must not keep the limit low.
        ("late_time", "<f8"),
        ("delay_start_time", "<f8"),
        ("peak_rate", "<f8"),
        ("peak_time", "<f8"),
        # The throughput of the last whole period of _SUSTAINED_SECONDS, and the one in progress.
        ("sustained_rate", "<f8"),
        ("period_start_time", "<f8"),
        ("period_decision_count", "<i8"),
        # A ring of the decisions in each part of _RATE_SECONDS, its newest part, and its sum.
        ("bucket_counts", "<i8", (_RATE_BUCKET_COUNT,)),
        ("bucket_number", "<i8"),
        ("decision_count", "<i8"),
        # A ring of mean latencies, the number ever added, and the sample in progress.
        ("latency_samples", "<f8", (_SAMPLE_COUNT,)),
        ("sample_count", "<i8"),
        ("sample_start_time", "<f8"),
        ("sample_sum_seconds", "<f8"),
        ("sample_response_count", "<i8"),
    ]
)


@compile_checked_subroutine
def _set_target(window: Window, usual_latency_seconds: float) -> None:
    deadline_seconds = window.deadline_seconds
    window.usual_latency_seconds = usual_latency_seconds
    window.target_seconds = min(
        max(usual_latency_seconds + _QUEUE_SECONDS, _MIN_TARGET_SHARE * deadline_seconds),
        _MAX_TARGET_SHARE * deadline_seconds,
    )
    window.congested_seconds = min(
        _CONGESTED_TARGET_FACTOR * window.target_seconds,
        _MAX_CONGESTED_DEADLINE_SHARE * deadline_seconds,
    )


@compile_checked_subroutine
def _fill_limits(
    limits: Any, lookup_limit: float, limit: float, light_limit: float, urgent_limit: float
) -> None:
    limits[LOOKUP_PRIORITY, 0], limits[LOOKUP_PRIORITY, 1] = min(lookup_limit, limit), limit
    limits[RESERVATION_PRIORITY, 0], limits[RESERVATION_PRIORITY, 1] = limit, light_limit
    limits[URGENT_PRIORITY, 0], limits[URGENT_PRIORITY, 1] = limit, urgent_limit


@compile_checked_subroutine
def _set_limits(window: Window, latency_seconds: float, headroom: float, max_limit: float) -> None:
    region_limit = max(window.peak_rate * latency_seconds + headroom, window.failover_limit)
    region_limit = min(region_limit, MAX_LIMIT)
    margin = window.peak_rate * _PRIORITY_SECONDS + window.region_headroom / window.gateway_count
    # After an outage every site looks up its shifts, which must leave room for new requests.
    lookup_limit = region_limit - min(headroom, region_limit) / 2
    # A rejected urgent request returns, so it does not relieve the gateway. But one that expires
    # leaves the window, so a limit beyond a deadline's throughput would not bound the queue.
    is_overloaded = window.region_headroom < REGION_HEADROOM
    urgent_limit = 2 * region_limit if is_overloaded else region_limit + 2 * margin
    _fill_limits(
        window.region_limits, lookup_limit, region_limit, region_limit + margin, urgent_limit
    )
    limit = min(region_limit, max_limit)
    light_limit = min(4 * max_limit, limit + margin)
    fast_limit = window.peak_rate * _FAST_TARGET_SHARE * window.target_seconds
    window.repeat_limit = fast_limit + _MIN_HEADROOM / window.gateway_count / 2
    _fill_limits(window.limits, lookup_limit, limit, light_limit, urgent_limit)


@compile_checked_kernel
def _update_limits(window: Window, now: float) -> None:
    is_saturated = now - window.saturated_time < _OVERLOAD_MEMORY_SECONDS
    if window.has_shed:
        window.has_shed, window.shed_time = False, now
        if is_saturated and window.socket_delay_seconds > TARGET_DELAY_SECONDS:
            window.saturated_time = now
    seconds = window.target_seconds
    if now >= window.failover_end_time:
        window.failover_limit = 0.0
    stall_count = 0.0
    if now - window.slow_time > _OVERLOAD_MEMORY_SECONDS:
        seconds *= _FAST_FACTOR
    elif now - window.shed_time < _OVERLOAD_MEMORY_SECONDS:
        window.region_headroom = min(window.region_headroom, _OVERLOADED_HEADROOM)
        if now - window.late_time < _RATE_SECONDS:
            seconds -= _SHEDDING_MARGIN_SECONDS
    elif window.region_headroom == REGION_HEADROOM:
        stall_count = window.sustained_rate * _STALL_TARGET_SHARE * seconds
    max_limit = math.inf
    if is_saturated:
        delay_seconds = max(window.socket_delay_seconds, _MIN_DELAY_SECONDS)
        share = (TARGET_DELAY_SECONDS / delay_seconds) ** _DELAY_EXPONENT
        max_limit = window.peak_rate * window.usual_latency_seconds * share
    headroom = window.region_headroom / window.gateway_count + stall_count
    _set_limits(window, seconds, headroom, max_limit)


@compile_checked_subroutine
def _find_median(values: Any) -> float:
    """Return the lower median of a few values."""
    median = math.inf
    for value in values:
        rank = 0
        for other in values:
            rank += other <= value
        if 2 * rank >= len(values):
            median = min(median, value)
    return median


@compile_checked_subroutine
def _is_latency_rising(window: Window) -> bool:
    samples, is_rising = window.latency_samples, window.sample_count > _QUEUE_RISE_COUNT
    for number in range(window.sample_count - _QUEUE_RISE_COUNT, window.sample_count):
        rise_seconds = samples[number % _SAMPLE_COUNT] - samples[(number - 1) % _SAMPLE_COUNT]
        is_rising &= rise_seconds > _MIN_RISE_SECONDS
    return bool(is_rising)


@compile_checked_subroutine
def _sample_latency(window: Window, count: int, latency_seconds: float, now: float) -> None:
    if not window.sample_response_count:
        window.sample_start_time = now
    window.sample_response_count += count
    window.sample_sum_seconds += count * latency_seconds
    if (
        window.sample_response_count < _MIN_SAMPLE_RESPONSE_COUNT
        or now - window.sample_start_time < _SAMPLE_SECONDS
    ):
        return
    mean_seconds = window.sample_sum_seconds / window.sample_response_count
    window.sample_response_count, window.sample_sum_seconds = 0, 0.0
    # Under overload the latency includes the queue, which must not raise its own target. But a
    # latency that the lowest limit does not reduce is the region's own.
    throughput_count = window.peak_rate * window.target_seconds * window.gateway_count
    is_lowest = throughput_count < _LOWEST_THROUGHPUT_SHARE * window.region_headroom
    is_lowest &= mean_seconds <= _MAX_TARGET_SHARE * window.deadline_seconds
    if is_lowest or not window.sample_count or now - window.shed_time >= _OVERLOAD_MEMORY_SECONDS:
        window.latency_samples[window.sample_count % _SAMPLE_COUNT] = mean_seconds
        window.sample_count += 1
        _set_target(window, _find_median(window.latency_samples[: window.sample_count]))
        if mean_seconds > window.congested_seconds and _is_latency_rising(window):
            window.shed_time = now


@compile_checked_subroutine
def _count_decisions(window: Window, count: int, now: float) -> None:
    number = max(int(now * _RATE_BUCKET_COUNT / _RATE_SECONDS), window.bucket_number)
    for new_number in range(max(window.bucket_number, number - _RATE_BUCKET_COUNT), number):
        index = (new_number + 1) % _RATE_BUCKET_COUNT
        window.decision_count -= window.bucket_counts[index]
        window.bucket_counts[index] = 0
    window.bucket_number = number
    window.bucket_counts[number % _RATE_BUCKET_COUNT] += count
    window.decision_count += count
    seconds = now - window.period_start_time
    if seconds >= _SUSTAINED_SECONDS:
        window.sustained_rate = window.period_decision_count / seconds
        window.period_start_time, window.period_decision_count = now, 0
    window.period_decision_count += count


@compile_checked_subroutine
def _record_decisions(window: Window, count: int, latency_seconds: float, now: float) -> None:
    _count_decisions(window, count, now)
    seconds, headroom = max(now - window.peak_time, 0.0), window.region_headroom
    has_no_queue = latency_seconds < window.usual_latency_seconds + _QUEUE_SECONDS / 2
    is_critical = latency_seconds > _MAX_TARGET_SHARE * window.deadline_seconds
    if has_no_queue or (headroom < _OVERLOADED_HEADROOM and not is_critical):
        headroom /= 0.5 ** min(seconds / _HEADROOM_DOUBLING_SECONDS, 10.0)
    elif is_critical and headroom <= _OVERLOADED_HEADROOM:
        headroom *= 0.5 ** (min(seconds, _MAX_RESPONSE_GAP_SECONDS) / _HEADROOM_HALF_LIFE_SECONDS)
    window.region_headroom = min(max(headroom, _MIN_HEADROOM), REGION_HEADROOM)
    decay = 0.5 ** (seconds / _HALF_LIFE_SECONDS)
    window.peak_rate = max(window.decision_count / _RATE_SECONDS, window.peak_rate * decay)
    window.peak_time = now
    if latency_seconds > _FAST_TARGET_SHARE * window.target_seconds:
        window.slow_time = now
    if latency_seconds > window.target_seconds:
        window.late_time = now
    _update_limits(window, now)


@compile_checked_kernel
def record_responses(
    window: Window, count: int, decision_count: int, latency_seconds: float, now: float
) -> None:
    """Adapt the limits after `count` answers from the leader, whose mean latency is given.

    `decision_count` of them are not `rejected`, and took at most `congested_seconds`.
    """
    window.backlog_start_time = math.inf
    _sample_latency(window, count, latency_seconds, now)
    _record_decisions(window, decision_count, latency_seconds, now)


@compile_checked_kernel
def record_expired_responses(window: Window, latency_seconds: float, now: float) -> None:
    """Adapt the limits after answers that all came too late for their requests."""
    is_draining = latency_seconds < window.backlog_latency_seconds - _BACKLOG_SECONDS
    if is_draining or window.backlog_start_time == math.inf:
        window.backlog_start_time, window.backlog_latency_seconds = now, latency_seconds
    if now - window.backlog_start_time >= _BACKLOG_SECONDS:
        window.shed_time = now
        _record_decisions(window, int64(0), latency_seconds, now)


@compile_checked_kernel
def record_socket_delay(window: Window, delay_seconds: float, now: float) -> None:
    """Adapt the limits to the time that a request now waits before the gateway reads it."""
    if not (delay_seconds or window.socket_delay_seconds):
        return
    window.socket_delay_seconds = delay_seconds
    if delay_seconds < _SATURATED_DELAY_SECONDS:
        window.delay_start_time = math.inf
    elif now - window.delay_start_time >= _SATURATION_SECONDS:
        window.saturated_time = now
    else:
        window.delay_start_time = min(window.delay_start_time, now)
    _update_limits(window, now)


@compile_checked_kernel
def record_failover(window: Window, now: float) -> None:
    """Make room for another gateway's sites, unless the region was already overloaded."""
    if window.gateway_count > 1 and now - window.shed_time >= _OVERLOAD_MEMORY_SECONDS:
        own_limit = window.peak_rate * _FAST_FACTOR * window.target_seconds
        window.failover_limit = 2 * (own_limit + REGION_HEADROOM / window.gateway_count)
        window.failover_end_time = now + _FAILOVER_SECONDS
        _update_limits(window, now)


@compile_checked_kernel
def set_gateway_count(window: Window, gateway_count: int) -> None:
    """Take this gateway's share of the region's headroom."""
    window.gateway_count = gateway_count
    _set_limits(window, window.target_seconds, window.region_headroom / gateway_count, math.inf)


@compile_checked_kernel
def initialize_window(window: Window, deadline_seconds: float) -> None:
    """Set up a zeroed window for the region's only gateway."""
    window.deadline_seconds, window.delay_start_time = deadline_seconds, math.inf
    window.shed_time = window.slow_time = window.saturated_time = window.late_time = -math.inf
    window.region_headroom, window.backlog_start_time = REGION_HEADROOM, math.inf
    _set_target(window, _MIN_TARGET_SHARE * deadline_seconds - _QUEUE_SECONDS)
    set_gateway_count(window, int64(1))
