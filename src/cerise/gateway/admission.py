"""Admission control: which requests a gateway forwards, and how long it pauses the other senders.

docs/gateways.md states the rules, and journal/overload.md has their measurements.
"""

import math
from collections import deque
from enum import IntEnum

from cerise.config.topology import MAX_OPERATOR_COUNT
from cerise.gateway.request_frame import RequestFrame, Sender
from cerise.protocol.codes import Kind

# What a region's gateways together admit beyond their recent throughput. It absorbs a burst or
# an election. Under overload it would only be a queue, so it shrinks while requests are shed.
REGION_HEADROOM = 8192
_OVERLOADED_HEADROOM = 1024
_OVERLOAD_MEMORY_SECONDS = 0.5
MAX_LIMIT = 65_536
# The estimate of the throughput outlasts an election.
_HALF_LIFE_SECONDS = 0.3

# The target latency is the lowest mean of a sample period in the last minute plus _QUEUE_SECONDS,
# within these shares of the deadline.
_MIN_TARGET_SHARE = 0.5
_MAX_TARGET_SHARE = 0.8
_QUEUE_SECONDS = 0.04
_SAMPLE_SECONDS = 0.1
_SAMPLE_COUNT = 600
# While no decision takes this share of the target, little is queued, so the limit is doubled.
_FAST_TARGET_SHARE = 0.7
# A slower decision does not count as throughput, or fast routes would hide a saturated one.
_CONGESTED_TARGET_FACTOR = 1.3
_MAX_CONGESTED_DEADLINE_SHARE = 0.9

# The gateway itself is saturated once the socket delay has stayed this high for this long.
_SATURATED_DELAY_SECONDS = 0.03
_SATURATION_SECONDS = 0.1
# The limit is then the usual number in flight at the target delay, and falls by that number for
# each _DELAY_RANGE_SECONDS of further delay.
_TARGET_DELAY_SECONDS = 0.015
_DELAY_RANGE_SECONDS = 0.05
_MIN_SATURATED_SHARE = 0.3

# Each pause of an operator's connections is this much longer than the last, which decays. With
# N connections that are always paused, a pause converges to sqrt(N * step * decay time).
_PAUSE_STEP_SECONDS = 0.01
_PAUSE_DECAY_SECONDS = 0.5
MAX_PAUSE_SECONDS = 0.8
# For this long after a pause starts, requests may have been sent before the client knew of it.
_PAUSE_GRACE_SECONDS = 0.05

MAX_SITE_BURST = 1_000_000
SITE_REQUESTS_PER_SECOND = 1000


class Priority(IntEnum):
    LOOKUP = 0
    RESERVATION = 1
    # Cancellations and acknowledgements.
    URGENT = 2


class AdmissionWindow:
    """The number of unanswered requests above which a gateway sheds load.

    It is about the number of decisions in the last `target_seconds`. By Little's law, an admitted
    request then takes about that long, whatever the region's capacity is. If the gateway itself
    is the bottleneck, the queue is in its sockets, and their delay lowers the limit.
    """

    def __init__(self, deadline_seconds: float) -> None:
        self.socket_delay_seconds = 0.0
        # Set by the owner whenever it rejects a request because of `limit`.
        self.has_shed = False
        self._deadline_seconds = deadline_seconds
        # The time and size of each group of decisions within `target_seconds`, and their sum.
        self._decisions: deque[tuple[float, int]] = deque()
        self._decision_count = 0
        self._peak_count = self._peak_time = 0.0
        self._shed_time = self._slow_time = self._saturated_time = -math.inf
        self._delay_start_time = math.inf
        self._latency_samples: deque[float] = deque(maxlen=_SAMPLE_COUNT)
        self._sample_start_time = self._sample_sum_seconds = self._mean_latency_seconds = 0.0
        self._sample_count = 0
        self._set_target(0.0)
        self.set_gateway_count(1)

    def set_gateway_count(self, gateway_count: int) -> None:
        """Take this gateway's share of the region's headroom."""
        self._gateway_count = gateway_count
        self.limit = min(self._peak_count + REGION_HEADROOM / gateway_count, MAX_LIMIT)
        self.lookup_limit = self.limit - REGION_HEADROOM / gateway_count / 2

    def record_answers(
        self, count: int, decision_count: int, latency_seconds: float, now: float
    ) -> None:
        """Adapt the limit after `count` answers from the leader, whose mean latency is given.

        `decision_count` of them are not `rejected`, and took at most `congested_seconds`.
        """
        self._sample_latency(count, latency_seconds, now)
        decisions = self._decisions
        decisions.append((now, decision_count))
        self._decision_count += decision_count
        while decisions[0][0] < now - self.target_seconds:
            self._decision_count -= decisions.popleft()[1]
        decay = 0.5 ** ((now - self._peak_time) / _HALF_LIFE_SECONDS)
        self._peak_count, self._peak_time = max(self._decision_count, self._peak_count * decay), now
        if latency_seconds > _FAST_TARGET_SHARE * self.target_seconds:
            self._slow_time = now
        self._update_limit(now)

    def record_socket_delay(self, delay_seconds: float, now: float) -> None:
        """Adapt the limit to the time that a request now waits before the gateway reads it."""
        if not (delay_seconds or self.socket_delay_seconds):
            return
        self.socket_delay_seconds = delay_seconds
        if delay_seconds < _SATURATED_DELAY_SECONDS:
            self._delay_start_time = math.inf
        elif now - self._delay_start_time >= _SATURATION_SECONDS:
            self._saturated_time = now
        else:
            self._delay_start_time = min(self._delay_start_time, now)
        self._update_limit(now)

    def _sample_latency(self, count: int, latency_seconds: float, now: float) -> None:
        if not self._sample_count:
            self._sample_start_time = now
        self._sample_count += count
        self._sample_sum_seconds += count * latency_seconds
        samples = self._latency_samples
        if not self._sample_count or (samples and now - self._sample_start_time < _SAMPLE_SECONDS):
            return
        mean_seconds = self._mean_latency_seconds = self._sample_sum_seconds / self._sample_count
        self._sample_count, self._sample_sum_seconds = 0, 0.0
        # Under overload the latency includes the queue, which must not raise its own target.
        is_shedding = now - self._shed_time < _OVERLOAD_MEMORY_SECONDS
        if not (is_shedding and samples and mean_seconds > min(samples)):
            samples.append(mean_seconds)
            self._set_target(min(samples))

    def _set_target(self, min_latency_seconds: float) -> None:
        deadline_seconds = self._deadline_seconds
        self.target_seconds = min(
            max(min_latency_seconds + _QUEUE_SECONDS, _MIN_TARGET_SHARE * deadline_seconds),
            _MAX_TARGET_SHARE * deadline_seconds,
        )
        self.congested_seconds = min(
            _CONGESTED_TARGET_FACTOR * self.target_seconds,
            _MAX_CONGESTED_DEADLINE_SHARE * deadline_seconds,
        )

    def _update_limit(self, now: float) -> None:
        is_saturated = now - self._saturated_time < _OVERLOAD_MEMORY_SECONDS
        if self.has_shed:
            self.has_shed, self._shed_time = False, now
            if is_saturated:
                self._saturated_time = now
        if now - self._slow_time > _OVERLOAD_MEMORY_SECONDS:
            headroom = REGION_HEADROOM / self._gateway_count + self._peak_count
        elif now - self._shed_time > _OVERLOAD_MEMORY_SECONDS:
            headroom = REGION_HEADROOM / self._gateway_count
        else:
            headroom = _OVERLOADED_HEADROOM / self._gateway_count
        limit = min(self._peak_count + headroom, MAX_LIMIT)
        # After an outage every site looks up its shifts, which must leave room for new requests.
        lookup_limit = limit - min(headroom, limit) / 2
        if is_saturated and self.socket_delay_seconds:
            usual_count = self._peak_count * self._mean_latency_seconds / self.target_seconds
            share = 1 - (self.socket_delay_seconds - _TARGET_DELAY_SECONDS) / _DELAY_RANGE_SECONDS
            limit = min(limit, usual_count * max(share, _MIN_SATURATED_SHARE))
        self.limit, self.lookup_limit = limit, min(lookup_limit, limit)


class AdmissionControl:
    """Below the window's limit everything is admitted, and above it each operator's share.

    Only an operator's urgent requests count against its further urgent requests, so they displace
    its own reservations and lookups.
    """

    def __init__(self, deadline_seconds: float) -> None:
        self.window = AdmissionWindow(deadline_seconds)
        self.in_flight_count = 0
        self._counts_by_operator = [0] * MAX_OPERATOR_COUNT
        self._urgent_counts_by_operator = [0] * MAX_OPERATOR_COUNT
        # The start and the duration of each operator's last pause.
        self._pauses = [(-math.inf, 0.0)] * MAX_OPERATOR_COUNT

    def admit_requests(
        self, operator_index: int, count: int, urgent_count: int, priority: Priority
    ) -> bool:
        """Count a frame as in flight and return True, or return False.

        `urgent_count` of its `count` requests are urgent, and `priority` is that of the others.
        """
        window = self.window
        limit = window.lookup_limit if priority is Priority.LOOKUP else window.limit
        counts, urgent_counts = self._counts_by_operator, self._urgent_counts_by_operator
        if self.in_flight_count + count > limit and self.in_flight_count:
            own_count = (urgent_counts if priority is Priority.URGENT else counts)[operator_index]
            is_above_share = own_count and own_count + count > self._compute_share(limit)
            max_count = (3 if priority is Priority.URGENT else 2) * limit
            if is_above_share or self.in_flight_count + count > max_count:
                window.has_shed |= priority is not Priority.LOOKUP
                return False
        counts[operator_index] += count
        urgent_counts[operator_index] += urgent_count
        self.in_flight_count += count
        return True

    def release_requests(self, operator_index: int, count: int, urgent_count: int) -> None:
        """Record that `count` admitted requests are answered, `urgent_count` of them urgent."""
        self._counts_by_operator[operator_index] -= count
        self._urgent_counts_by_operator[operator_index] -= urgent_count
        self.in_flight_count -= count

    def pause_sender(self, sender: Sender, priority: Priority, now: float) -> float:
        """Return the seconds of the pause that follows a rejected frame with `priority`.

        After lookups it covers only lookups, and otherwise also reservations.
        A rejection costs almost as much as a decision, so one rejection must prevent many
        requests. A sender that ignores its pause gets a longer one, during which it is not read.
        """
        priority = min(priority, Priority.RESERVATION)
        if now >= sender.pause_end_time or priority > sender.pause_priority:
            sender.pause_priority = priority
            start_time, seconds = self._pauses[sender.operator_index]
            seconds *= math.exp((start_time - now) / _PAUSE_DECAY_SECONDS)
            seconds = min(seconds + _PAUSE_STEP_SECONDS, MAX_PAUSE_SECONDS)
            self._pauses[sender.operator_index] = now, seconds
            sender.pause_start_time, sender.pause_end_time = now, now + seconds
        elif (
            now - sender.pause_start_time > _PAUSE_GRACE_SECONDS + self.window.socket_delay_seconds
            and sender.suspend_reading is not None
        ):
            seconds = min(2 * (sender.pause_end_time - sender.pause_start_time), MAX_PAUSE_SECONDS)
            sender.pause_start_time, sender.pause_end_time = now, now + seconds
            sender.suspend_reading(seconds)
        return sender.pause_end_time - now

    def _compute_share(self, limit: float) -> float:
        """Return an equal share of what the operators that need less leave over."""
        counts = sorted(filter(None, self._counts_by_operator), reverse=True)
        remainder = limit
        while len(counts) > 1 and counts[-1] * len(counts) < remainder:
            remainder -= counts.pop()
        return remainder / len(counts)


class SiteBudgets:
    """A token bucket for each site's executed requests, which bounds its share of the disk."""

    def __init__(self) -> None:
        self.blocked_site_keys: set[int] = set()
        # When each site's bucket will be full again.
        self._full_times: dict[int, float] = {}

    def charge_site(self, site_key: int, request_count: int, now: float) -> None:
        full_time = (
            max(self._full_times.get(site_key, now), now) + request_count / SITE_REQUESTS_PER_SECOND
        )
        self._full_times[site_key] = full_time
        if self._is_empty(site_key, now):
            self.blocked_site_keys.add(site_key)

    def is_blocked(self, frame: RequestFrame, now: float) -> bool:
        """Return whether `frame` must be rejected."""
        if frame.sender.site_key not in self.blocked_site_keys:
            return False
        if not self._is_empty(frame.sender.site_key, now):
            self.blocked_site_keys.remove(frame.sender.site_key)
            return False
        return any(frame.get_kind(tag) in (Kind.RESERVE, Kind.CANCEL) for tag in frame.tags)

    def _is_empty(self, site_key: int, now: float) -> bool:
        return (self._full_times[site_key] - now) * SITE_REQUESTS_PER_SECOND > MAX_SITE_BURST
