"""Detects a machine that runs a member only part of the time (journal/starved-leader.md)."""

import math

_TIME_CONSTANT_SECONDS = 0.5
# A leader that stalls for this share of the time hands over, to a follower below the second share.
# A follower's timers are further apart, so it notices only part of each stall.
_MAX_LEADER_STALL_SHARE = 0.25
_MAX_SUCCESSOR_STALL_SHARE = 0.08
# A leader that runs for more of the time is overloaded. Its own load then takes the other cores
# too, and would stall a successor as well.
_MAX_LEADER_CPU_SHARE = 0.5
# A member that was a slow leader is no successor for this long. If every leader is slow, each
# member therefore takes over at most once in this time.
_EXCLUSION_SECONDS = 30.0


class SlowdownDetector:
    """Measures the share of the time in which a step was due and the process did not run.

    Time on a processor does not count, so an overloaded leader is not slow.
    """

    def __init__(self) -> None:
        self._stall_share = self._cpu_share = 0.0
        self._stall_time = self._cpu_seconds = 0.0
        self._exclusion_end_time = -math.inf

    def record_stall(
        self, now: float, duration_seconds: float, cpu_seconds: float, is_leader: bool
    ) -> None:
        """`cpu_seconds` is the processor time of the process since its start."""
        if now > self._stall_time:
            cpu_share = (cpu_seconds - self._cpu_seconds) / (now - self._stall_time)
            self._cpu_share = cpu_share + (self._cpu_share - cpu_share) * self._get_decay(now)
        self._stall_share = self._get_stall_share(now) + duration_seconds / _TIME_CONSTANT_SECONDS
        self._stall_time, self._cpu_seconds = now, cpu_seconds
        if is_leader and self.is_slow_leader(now):
            self._exclusion_end_time = now + _EXCLUSION_SECONDS

    def is_slow_leader(self, now: float) -> bool:
        return (
            self._get_stall_share(now) > _MAX_LEADER_STALL_SHARE
            and self._cpu_share < _MAX_LEADER_CPU_SHARE
        )

    def is_slow_successor(self, now: float) -> bool:
        return (
            now < self._exclusion_end_time
            or self._get_stall_share(now) > _MAX_SUCCESSOR_STALL_SHARE
        )

    def _get_stall_share(self, now: float) -> float:
        return self._stall_share * self._get_decay(now)

    def _get_decay(self, now: float) -> float:
        return math.exp((self._stall_time - now) / _TIME_CONSTANT_SECONDS)
