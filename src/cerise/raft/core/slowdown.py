"""Detects a machine that runs a member only part of the time (journal/starved-leader.md)."""

import math

_TIME_CONSTANT_SECONDS = 0.5
# A leader that stalls for this share of the time hands over, to a follower below the second share.
# A follower's timers are further apart, so it notices only part of each stall.
_MAX_LEADER_STALL_SHARE = 0.25
_MAX_SUCCESSOR_STALL_SHARE = 0.08
# A member that was a slow leader is no successor for this long. If every leader is slow, each
# member therefore takes over at most once in this time.
_EXCLUSION_SECONDS = 30.0


class SlowdownDetector:
    """Measures the share of the time in which a step was due and the process did not run.

    Time on a processor does not count, so an overloaded leader is not slow.
    """

    def __init__(self) -> None:
        self._stall_share = 0.0
        self._stall_time = 0.0
        self._exclusion_end_time = -math.inf

    def record_stall(self, now: float, duration_seconds: float, is_leader: bool) -> None:
        self._stall_share = self._get_stall_share(now) + duration_seconds / _TIME_CONSTANT_SECONDS
        self._stall_time = now
        if is_leader and self.is_slow_leader(now):
            self._exclusion_end_time = now + _EXCLUSION_SECONDS

    def is_slow_leader(self, now: float) -> bool:
        return self._get_stall_share(now) > _MAX_LEADER_STALL_SHARE

    def is_slow_successor(self, now: float) -> bool:
        return (
            now < self._exclusion_end_time
            or self._get_stall_share(now) > _MAX_SUCCESSOR_STALL_SHARE
        )

    def _get_stall_share(self, now: float) -> float:
        return self._stall_share * math.exp((self._stall_time - now) / _TIME_CONSTANT_SECONDS)
