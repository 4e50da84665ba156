"""Admission control: an adaptive limit on unanswered requests, shared fairly by operators."""

from collections import deque

from cerise.config.topology import MAX_OPERATOR_COUNT
from cerise.gateway.request_frame import RequestFrame
from cerise.protocol.codes import Kind

# What a region's gateways together admit beyond their recent throughput. It absorbs a burst or
# an election. Under overload it would only be a queue, so it shrinks while requests are shed.
REGION_HEADROOM = 8192
_OVERLOADED_HEADROOM = 1024
_OVERLOAD_MEMORY_SECONDS = 0.5
# While no decision takes this share of the target, little is queued, so the limit is doubled.
_FAST_TARGET_SHARE = 0.7
MAX_LIMIT = 65_536
# The estimate of the throughput outlasts an election.
_HALF_LIFE_SECONDS = 0.3
MAX_SITE_BURST = 1_000_000
SITE_REQUESTS_PER_SECOND = 1000


class AdmissionControl:
    """Below the limit everything is admitted. Above it, only operators below an equal share are.

    The limit is about the number of decisions in the last `target_seconds`. By Little's law, an
    admitted request then takes about that long, whatever the region's capacity is.
    """

    def __init__(self, target_seconds: float) -> None:
        self.in_flight_count = 0
        self._counts_by_operator = [0] * MAX_OPERATOR_COUNT
        self._target_seconds = target_seconds
        # The time and size of each group of decisions within `target_seconds`, and their sum.
        self._decisions: deque[tuple[float, int]] = deque()
        self._decision_count = 0
        self._peak_count = self._peak_time = 0.0
        self._has_shed = False
        self._shed_time = self._slow_time = float("-inf")
        self.set_gateway_count(1)

    def set_gateway_count(self, gateway_count: int) -> None:
        """Take this gateway's share of the region's headroom."""
        self._gateway_count = gateway_count
        self._set_limit(REGION_HEADROOM)

    def admit_requests(self, operator_index: int, count: int, is_lookup: bool = False) -> bool:
        """Count `count` requests as in flight and return True, or return False."""
        limit = self._lookup_limit if is_lookup else self.limit
        counts = self._counts_by_operator
        if self.in_flight_count + count > limit and self.in_flight_count:
            own_count = counts[operator_index]
            is_above_share = own_count and own_count + count > self._compute_share(limit)
            if is_above_share or self.in_flight_count + count > 2 * limit:
                self._has_shed |= not is_lookup
                return False
        counts[operator_index] += count
        self.in_flight_count += count
        return True

    def release_requests(self, operator_index: int, count: int) -> None:
        """Record that `count` admitted requests are answered."""
        self._counts_by_operator[operator_index] -= count
        self.in_flight_count -= count

    def record_decisions(self, count: int, latency_seconds: float, now: float) -> None:
        """Adapt the limit after `count` timely decisions. The last took `latency_seconds`."""
        decisions = self._decisions
        decisions.append((now, count))
        self._decision_count += count
        while decisions[0][0] < now - self._target_seconds:
            self._decision_count -= decisions.popleft()[1]
        decay = 0.5 ** ((now - self._peak_time) / _HALF_LIFE_SECONDS)
        self._peak_count, self._peak_time = max(self._decision_count, self._peak_count * decay), now
        if self._has_shed:
            self._has_shed, self._shed_time = False, now
        if latency_seconds > _FAST_TARGET_SHARE * self._target_seconds:
            self._slow_time = now
        if now - self._slow_time > _OVERLOAD_MEMORY_SECONDS:
            self._set_limit(REGION_HEADROOM + self._peak_count * self._gateway_count)
        elif now - self._shed_time > _OVERLOAD_MEMORY_SECONDS:
            self._set_limit(REGION_HEADROOM)
        else:
            self._set_limit(_OVERLOADED_HEADROOM)

    def _set_limit(self, region_headroom: float) -> None:
        headroom = region_headroom / self._gateway_count
        self.limit = min(self._peak_count + headroom, MAX_LIMIT)
        # After an outage every site looks up its shifts, which must leave room for new requests.
        self._lookup_limit = self.limit - min(headroom, self.limit) / 2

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
