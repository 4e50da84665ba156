"""Timers and size limits of a group, and the failure detector with its election timeout."""

import math
from collections.abc import Callable
from dataclasses import dataclass

from cerise.config.failover import derive_failover_timers

# A follower that heard its leader within this share of the election timeout refuses pre-votes.
LEADER_LEASE_FRACTION = 0.7
# Just under one, so that every heartbeat finds a tick due, but not every entry.
TICK_HEARTBEATS = 0.8
# The longest time without a step. Just over one, so that an idle follower's timer is postponed
# before it fires.
TIMER_HORIZON_HEARTBEATS = 1.25
# Each consecutive election that commits nothing lengthens the timeout by this factor
# (journal/fixed-election-timeout.md).
_BACKOFF_FACTOR = 1.5
_MAX_BACKOFF_COUNT = 16
# A leader has a backlog once this many full entries follow each other at most the interval apart.
# Its steps are then long, and a successor would get all unanswered requests again
# (journal/overload.md).
_BACKLOG_ENTRY_COUNT = 3
_BACKLOG_INTERVAL_SECONDS = 1.0
_BACKLOG_TIMEOUT_FACTOR = 8
_ABSENCE_TIMEOUT_FACTOR = 3
_MIN_ABSENCE_HEARTBEAT_COUNT = 24
_DEFAULT_TIMERS = derive_failover_timers()


@dataclass(frozen=True, slots=True, kw_only=True)
class RaftOptions:
    """The defaults suit members that are a few milliseconds apart."""

    heartbeat_seconds: float = _DEFAULT_TIMERS.heartbeat_ms / 1000
    election_timeout_seconds: float = _DEFAULT_TIMERS.election_timeout_ms / 1000
    # Upper bound for the election timeout after failed elections.
    max_election_timeout_seconds: float = 1.5
    # The least time after an entry that Python has proposed. Such an entry costs as much as
    # hundreds of requests, so without it a leader is saturated at any rate
    # (journal/replica-loop.md). Unless it is 0, a new commit index waits for the next entry or
    # heartbeat to carry it.
    entry_interval_seconds: float = 0.002
    # The same after an entry that a `propose` stage has filled (journal/raft-kernels.md).
    compiled_entry_interval_seconds: float = 0.001
    # Returns the size by which an entry's work is compared with `full_entry_bytes`.
    measure_entry: Callable[[bytes], int] = len
    # An entry of this size shows that the application has more requests than one entry holds.
    full_entry_bytes: float = 256 << 10
    # A member whose log write takes longer gives up leadership and does not campaign.
    disk_stall_seconds: float = 1.0
    # Whether a leader whose machine is slow hands over. The aggregators run at a low priority and
    # have no deadline that needs it.
    replaces_slow_leader: bool = True
    # A member of a group of three is fenced after this long a silence, unless its process ends.
    fence_after_silence_seconds: float = 30.0
    # The same before another member's planned stop.
    fence_before_stop_seconds: float = 1.0
    # Whether the members are in different regions, so that their own wall clocks can confirm a
    # clock step. Otherwise the application asks other groups.
    confirms_own_clock: bool = False
    # Unanswered snapshot offers and chunk requests are repeated after this time.
    transfer_retry_seconds: float = 0.25
    max_message_bytes: int = 1 << 20
    # Per follower: entries sent and not yet acknowledged as durable.
    max_inflight_bytes: int = 8 << 20
    # The same for a follower that is catching up, by entries or by snapshot chunks. New entries
    # and answers queue behind these bytes on the leader's link (journal/answer-times.md).
    catch_up_window_bytes: int = 256 << 10
    # Older entries leave memory and are read back from the log files.
    max_cached_bytes: int = 16 << 20
    # Entries that a snapshot covers stay, up to this size, until every member has them. A member
    # that returns in time then needs no snapshot transfer.
    max_retained_bytes: int = 1 << 30

    def get_absence_seconds(self, timeout_seconds: float = 0.0) -> float:
        """Return the silence after which a leader takes a follower for absent.

        No request waits for this, so it outlasts most stalls. `timeout_seconds` is the election
        timeout after failed elections.
        """
        return max(
            _ABSENCE_TIMEOUT_FACTOR * max(timeout_seconds, self.election_timeout_seconds),
            _MIN_ABSENCE_HEARTBEAT_COUNT * self.heartbeat_seconds,
        )


WIDE_AREA_OPTIONS = RaftOptions(
    heartbeat_seconds=0.1,
    election_timeout_seconds=0.8,
    max_election_timeout_seconds=5.0,
    entry_interval_seconds=0.0,
    disk_stall_seconds=5.0,
    full_entry_bytes=math.inf,
    replaces_slow_leader=False,
    confirms_own_clock=True,
    transfer_retry_seconds=1.0,
    catch_up_window_bytes=1 << 20,
    max_retained_bytes=64 << 20,
)


class FailureDetector:
    """The election timeout. It is fixed, except after failed elections and during a backlog."""

    def __init__(self, options: RaftOptions) -> None:
        self._options = options
        # The terms that have ended without a commit, since the last one with a commit.
        self.failed_election_count = 0
        self._full_entry_count, self._full_entry_time = 0, -math.inf

    def record_full_entry(self, now: float) -> None:
        """Record that an entry of at least `full_entry_bytes` is applied."""
        is_recent = now - self._full_entry_time < _BACKLOG_INTERVAL_SECONDS
        self._full_entry_count = self._full_entry_count * is_recent + 1
        self._full_entry_time = now

    def _has_backlog(self, now: float) -> bool:
        return (
            self._full_entry_count >= _BACKLOG_ENTRY_COUNT
            and now - self._full_entry_time < _BACKLOG_INTERVAL_SECONDS
        )

    def get_timeout_seconds(self, now: float) -> float:
        options = self._options
        # If writing a vote takes longer than the timeout, only a longer one lets an election end.
        backoff_count = min(self.failed_election_count, _MAX_BACKOFF_COUNT)
        timeout_seconds = options.election_timeout_seconds * _BACKOFF_FACTOR**backoff_count
        if self._has_backlog(now):
            backlog_seconds = _BACKLOG_TIMEOUT_FACTOR * options.election_timeout_seconds
            timeout_seconds = max(timeout_seconds, backlog_seconds)
        max_seconds = max(options.max_election_timeout_seconds, options.election_timeout_seconds)
        return min(timeout_seconds, max_seconds)
