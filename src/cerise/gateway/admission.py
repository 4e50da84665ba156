"""The admission window. `kernels.admission` applies it to each frame.

docs/gateways.md states the rules, and journal/overload.md has their measurements.
"""

import math
import statistics
from collections import deque

# What a region's gateways together admit beyond their recent throughput. It absorbs a burst or
# an election. Under overload it would only be a queue, so it shrinks while requests are shed.
REGION_HEADROOM = 8192
_OVERLOADED_HEADROOM = 1024
_OVERLOAD_MEMORY_SECONDS = 0.5
MAX_LIMIT = 65_536
# The estimate of the throughput outlasts an election.
_HALF_LIFE_SECONDS = 0.3
# The throughput is the highest mean over this period. A shorter one mistakes the answers after a
# stall for capacity.
_RATE_SECONDS = 0.2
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
# A slower decision does not count as throughput, or fast routes would hide a saturated one.
_CONGESTED_TARGET_FACTOR = 1.3
_MAX_CONGESTED_DEADLINE_SHARE = 0.9

# The gateway itself is saturated once the socket delay has stayed this high for this long.
_SATURATED_DELAY_SECONDS = 0.03
_SATURATION_SECONDS = 0.1
# The limit is then the usual number in flight, times (target / delay) ** exponent. A steeper
# function pauses all sites at once, and they return at once.
_TARGET_DELAY_SECONDS = 0.015
_MIN_DELAY_SECONDS = 0.002
_DELAY_EXPONENT = 0.3

# The requests that a site may execute beyond `kernels.admission.SITE_REQUESTS_PER_SECOND`.
MAX_SITE_BURST = 1_000_000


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
        # The time and size of each group of decisions within _RATE_SECONDS, and their sum.
        self._decisions: deque[tuple[float, int]] = deque()
        self._decision_count = 0
        self._peak_rate = self._peak_time = 0.0
        self._shed_time = self._slow_time = self._saturated_time = -math.inf
        # When answers last exceeded the target. Shedding alone must not keep the limit low.
        self._late_time = -math.inf
        self._delay_start_time = math.inf
        self._latency_samples: deque[float] = deque(maxlen=_SAMPLE_COUNT)
        self._sample_start_time = self._sample_sum_seconds = 0.0
        self._sample_count = 0
        self._set_target(_MIN_TARGET_SHARE * deadline_seconds - _QUEUE_SECONDS)
        self.set_gateway_count(1)

    def set_gateway_count(self, gateway_count: int) -> None:
        """Take this gateway's share of the region's headroom."""
        self._gateway_count = gateway_count
        self._set_limits(self.target_seconds, REGION_HEADROOM / gateway_count, math.inf)

    def record_responses(
        self, count: int, decision_count: int, latency_seconds: float, now: float
    ) -> None:
        """Adapt the limit after `count` answers from the leader, whose mean latency is given.

        `decision_count` of them are not `rejected`, and took at most `congested_seconds`.
        """
        self._sample_latency(count, latency_seconds, now)
        decisions = self._decisions
        decisions.append((now, decision_count))
        self._decision_count += decision_count
        while decisions[0][0] < now - _RATE_SECONDS:
            self._decision_count -= decisions.popleft()[1]
        decay = 0.5 ** ((now - self._peak_time) / _HALF_LIFE_SECONDS)
        self._peak_rate = max(self._decision_count / _RATE_SECONDS, self._peak_rate * decay)
        self._peak_time = now
        if latency_seconds > _FAST_TARGET_SHARE * self.target_seconds:
            self._slow_time = now
        if latency_seconds > self.target_seconds:
            self._late_time = now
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
        if (
            self._sample_count < _MIN_SAMPLE_RESPONSE_COUNT
            or now - self._sample_start_time < _SAMPLE_SECONDS
        ):
            return
        mean_seconds = self._sample_sum_seconds / self._sample_count
        self._sample_count, self._sample_sum_seconds = 0, 0.0
        # Under overload the latency includes the queue, which must not raise its own target.
        samples, is_shedding = (
            self._latency_samples,
            now - self._shed_time < _OVERLOAD_MEMORY_SECONDS,
        )
        if not (is_shedding and samples):
            samples.append(mean_seconds)
            self._set_target(statistics.median_low(samples))

    def _set_target(self, usual_latency_seconds: float) -> None:
        self._usual_latency_seconds = usual_latency_seconds
        deadline_seconds = self._deadline_seconds
        self.target_seconds = min(
            max(usual_latency_seconds + _QUEUE_SECONDS, _MIN_TARGET_SHARE * deadline_seconds),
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
            if is_saturated and self.socket_delay_seconds > _TARGET_DELAY_SECONDS:
                self._saturated_time = now
        rate, headroom = self._peak_rate, REGION_HEADROOM
        seconds = self.target_seconds
        if now - self._slow_time > _OVERLOAD_MEMORY_SECONDS:
            seconds *= _FAST_FACTOR
        elif now - self._shed_time < _OVERLOAD_MEMORY_SECONDS:
            headroom = _OVERLOADED_HEADROOM
            if now - self._late_time < _RATE_SECONDS:
                seconds -= _SHEDDING_MARGIN_SECONDS
        max_limit = math.inf
        if is_saturated:
            delay_seconds = max(self.socket_delay_seconds, _MIN_DELAY_SECONDS)
            share = (_TARGET_DELAY_SECONDS / delay_seconds) ** _DELAY_EXPONENT
            max_limit = rate * self._usual_latency_seconds * share
        self._set_limits(seconds, headroom / self._gateway_count, max_limit)

    def _set_limits(self, latency_seconds: float, headroom: float, max_limit: float) -> None:
        region_limit = min(self._peak_rate * latency_seconds + headroom, MAX_LIMIT)
        margin = self._peak_rate * _PRIORITY_SECONDS + REGION_HEADROOM / self._gateway_count
        self.limit = min(region_limit, max_limit)
        # After an outage every site looks up its shifts, which must leave room for new requests.
        lookup_limit = region_limit - min(headroom, region_limit) / 2
        # By priority, the limits for the heaviest operator and for a light one: first without the
        # socket delay. A rejected urgent request returns, so it does not relieve the gateway.
        urgent_limit = region_limit + 2 * margin
        self.limits = self.region_limits = (
            *(lookup_limit, region_limit),
            *(region_limit, region_limit + margin),
            *(region_limit, urgent_limit),
        )
        if max_limit < math.inf:
            limit = self.limit
            self.limits = (
                *(min(lookup_limit, limit), limit),
                *(limit, min(4 * max_limit, limit + margin)),
                *(limit, urgent_limit),
            )
