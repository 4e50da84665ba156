"""Admission control: an adaptive limit on unanswered requests, shared fairly by operators."""

from cerise.config.topology import MAX_OPERATOR_COUNT
from cerise.gateway.request_frame import RequestFrame
from cerise.protocol.codes import Kind, Status
from cerise.protocol.wire import ANSWER_RECORD, ANSWER_STATUS_OFFSET, Answer

# One frame of the largest size is always admitted to an idle gateway.
MIN_LIMIT = 4096
MAX_LIMIT = 49_152
_DECREASE_FACTOR = 0.7
_INCREASE_PER_SECOND = 16_384
# Requests that were admitted before a decrease keep failing for about one deadline.
_DECREASE_INTERVAL_SECONDS = 0.2
MAX_REFUSAL_BURST = 1_000_000
REFUSALS_PER_SECOND = 1000


class AdmissionControl:
    """Below the limit everything is admitted. Above it, only operators below an equal share are."""

    def __init__(self) -> None:
        self.limit = float(MAX_LIMIT)
        self.in_flight_count = 0
        self._counts_by_operator = [0] * MAX_OPERATOR_COUNT
        self._decrease_time = self._increase_time = float("-inf")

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

    def increase_limit(self, now: float) -> None:
        """Probe for more throughput."""
        elapsed_seconds = now - max(self._increase_time, self._decrease_time)
        self._increase_time = now
        self.limit = min(MAX_LIMIT, self.limit + _INCREASE_PER_SECOND * elapsed_seconds)


class RefusalBudgets:
    """A token bucket for each site's stored rows that hold no capacity.

    Those are refusals, and cancellations of IDs that were never requested.
    """

    def __init__(self) -> None:
        self.blocked_site_keys: set[int] = set()
        # When each site's bucket will be full again.
        self._full_times: dict[int, float] = {}

    def charge_site(self, site_key: int, answers: bytes, now: float) -> None:
        """Count the rows that `answers` report."""
        statuses = answers[ANSWER_STATUS_OFFSET :: ANSWER_RECORD.size]
        row_count = statuses.count(Status.REFUSED)
        if Status.CANCELLED in statuses:
            for fields in ANSWER_RECORD.iter_unpack(answers):
                answer = Answer(*fields)
                row_count += not answer.power_kw and answer.status == Status.CANCELLED
        full_time = max(self._full_times.get(site_key, now), now) + row_count / REFUSALS_PER_SECOND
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
        return (self._full_times[site_key] - now) * REFUSALS_PER_SECOND > MAX_REFUSAL_BURST
