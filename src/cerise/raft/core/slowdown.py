"""Detects a machine that runs a member only part of the time (journal/degraded-leader.md)."""

import math
import operator
from typing import NamedTuple

_TIME_CONSTANT_SECONDS = 0.5
# A leader that stalls for this share of the time hands over, to a follower below the second share.
# Above that one, a leader has its followers measure their stalls as closely as it does.
_MAX_LEADER_STALL_SHARE = 0.2
_MAX_SUCCESSOR_STALL_SHARE = 0.08
# A scheduler prefers threads that run little. On equally busy machines a leader therefore waits for
# a core sooner than its followers, and only this share of that wait counts against it.
_QUEUED_WEIGHT = 2 / 3
# A process whose threads use more of a core may itself be what its loop waits for. A successor
# would run the same requests and scans, and wait as well (journal/curtailment-elections.md).
_MAX_CPU_SHARE = 0.5
# The requests alone cause no longer wait, since a scheduler's time slices are a few milliseconds.
_MAX_OWN_WAIT_SECONDS = 0.016
# An overload must be recognized before its stalls add up.
_CPU_TIME_CONSTANT_SECONDS = 0.1
# A member that has handed over for a fault of its machine is no successor for this long. If the
# fault follows the leadership, each member therefore takes over at most once in this time.
_EXCLUSION_SECONDS = 30.0
# After this time a former leader's stalls have decayed. Later ones show that they do not follow the
# leadership, so it is a successor again as soon as they end.
_DECAY_SECONDS = 3 * _TIME_CONSTANT_SECONDS


class LoopTimes(NamedTuple):
    """Totals of the thread that runs the member, each from an arbitrary start."""

    # Includes the other threads of the process.
    cpu_seconds: float
    # The time in which it had work or a due timer, and did not run.
    withheld_seconds: float
    # The part of that in which other threads of the same kernel had the cores.
    queued_seconds: float
    # The part of `cpu_seconds` that the other threads have used.
    background_seconds: float = 0.0


class SlowdownDetector:
    """Measures the share of the time in which a step was overdue and the loop did not run.

    Time on a processor does not count, so an overloaded leader is not slow.
    """

    def __init__(self) -> None:
        self.stall_share = 0.0
        # Of `cpu_seconds`, `queued_seconds` and `background_seconds`, in the recent past.
        self._cpu_share = self._queued_share = self._background_share = 0.0
        # The same stalls, without what a successor on an equal machine might have too.
        self._leader_stall_share = 0.0
        self._sample_time, self._times = -math.inf, LoopTimes(0.0, 0.0, 0.0)
        self._exclusion_end_time = self._slow_leader_time = -math.inf

    def record_times(self, now: float, times: LoopTimes, delay_seconds: float = 0.0) -> None:
        """Call it regularly, and with `delay_seconds` whenever a step is that late."""
        previous, elapsed_seconds = self._times, now - self._sample_time
        if elapsed_seconds <= 0:
            return
        self._sample_time, self._times = now, times
        cpu_decay = math.exp(-elapsed_seconds / _CPU_TIME_CONSTANT_SECONDS)
        added = LoopTimes(*map(operator.sub, times, previous))

        def update_share(share: float, seconds: float) -> float:
            return share * cpu_decay + (1 - cpu_decay) * seconds / elapsed_seconds

        self._cpu_share = update_share(self._cpu_share, added.cpu_seconds)
        self._queued_share = update_share(self._queued_share, added.queued_seconds)
        self._background_share = update_share(self._background_share, added.background_seconds)
        unqueued_seconds = added.withheld_seconds - added.queued_seconds
        stall_seconds = max(min(added.withheld_seconds, delay_seconds), 0.0)
        stop_seconds = max(min(unqueued_seconds, delay_seconds), 0.0)
        weight = 0.0 if self.is_own_wait(stall_seconds - stop_seconds) else _QUEUED_WEIGHT
        leader_seconds = stop_seconds + weight * (stall_seconds - stop_seconds)
        decay = math.exp(-elapsed_seconds / _TIME_CONSTANT_SECONDS)
        self.stall_share = self.stall_share * decay + stall_seconds / _TIME_CONSTANT_SECONDS
        self._leader_stall_share *= decay
        self._leader_stall_share += leader_seconds / _TIME_CONSTANT_SECONDS

    def exclude_member(self, now: float) -> None:
        """Keep this member from being a degraded leader's successor for a while."""
        self._exclusion_end_time = now + _EXCLUSION_SECONDS

    def record_slow_leadership(self, now: float) -> None:
        """Like `exclude_member`, until this member has stalled as a follower too."""
        self._slow_leader_time = now

    def record_follower_tick(self, now: float) -> None:
        if self.is_stalling() and now > self._slow_leader_time + _DECAY_SECONDS:
            self._slow_leader_time = -math.inf

    def is_own_wait(self, wait_seconds: float) -> bool:
        """Whether a wait for a core may be due to the load that a successor would have too."""
        is_scanning = self._background_share > self._cpu_share / 2
        is_busy = self._cpu_share > _MAX_CPU_SHARE
        return is_busy and (is_scanning or wait_seconds <= _MAX_OWN_WAIT_SECONDS)

    def is_stalling(self) -> bool:
        return self.stall_share > _MAX_SUCCESSOR_STALL_SHARE

    def is_slow_leader(self) -> bool:
        return self._leader_stall_share > _MAX_LEADER_STALL_SHARE

    def is_slow_successor(self, now: float) -> bool:
        # On such a machine a follower's waits are too short to be stalls, unlike a leader's.
        is_oversubscribed = self._queued_share > _MAX_LEADER_STALL_SHARE
        end_time = max(self._exclusion_end_time, self._slow_leader_time + _EXCLUSION_SECONDS)
        return now < end_time or self.is_stalling() or is_oversubscribed
