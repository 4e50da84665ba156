"""Admission control: an adaptive limit on unanswered requests, shared fairly by operators."""

from cerise.config.topology import MAX_OPERATOR_COUNT

# One frame of the largest size is always admitted to an idle gateway.
MIN_LIMIT = 4096
MAX_LIMIT = 49_152
_DECREASE_FACTOR = 0.7
_INCREASE_PER_SECOND = 16_384
# Requests that were admitted before a decrease keep failing for about one deadline.
_DECREASE_INTERVAL_SECONDS = 0.2


class AdmissionControl:
    """Below the limit everything is admitted. Above it, only operators below an equal share are."""

    def __init__(self) -> None:
        self.limit = float(MAX_LIMIT)
        self.in_flight_count = 0
        self._counts_by_operator = [0] * MAX_OPERATOR_COUNT
        self._decrease_time = float("-inf")

    def admit_requests(self, operator_index: int, count: int) -> bool:
        """Count `count` requests as in flight and return True, or return False."""
        counts = self._counts_by_operator
        if self.in_flight_count + count > self.limit:
            own_count = counts[operator_index]
            active_operator_count = len(counts) - counts.count(0) + (own_count == 0)
            is_above_share = own_count and own_count + count > self.limit / active_operator_count
            if is_above_share or self.in_flight_count + count > 2 * self.limit:
                return False
        counts[operator_index] += count
        self.in_flight_count += count
        return True

    def release_requests(self, operator_index: int, count: int) -> None:
        """Record that `count` admitted requests are answered."""
        self._counts_by_operator[operator_index] -= count
        self.in_flight_count -= count

    def decrease_limit(self, now: float) -> None:
        """React to a sign that the leader has more requests than it can decide in time."""
        if now - self._decrease_time >= _DECREASE_INTERVAL_SECONDS:
            self._decrease_time = now
            self.limit = max(MIN_LIMIT, _DECREASE_FACTOR * min(self.limit, self.in_flight_count))

    def increase_limit(self, elapsed_seconds: float) -> None:
        """Probe for more throughput."""
        self.limit = min(MAX_LIMIT, self.limit + _INCREASE_PER_SECOND * elapsed_seconds)
