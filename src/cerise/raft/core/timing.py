"""Timers and size limits of a group, and the failure detector with its election timeout."""

from collections import deque
from dataclasses import dataclass

from cerise.config.failover import derive_failover_timers

# A follower that heard its leader within this share of the election timeout refuses pre-votes.
LEADER_LEASE_FRACTION = 0.7
# The interval of the checks in Python, and of a follower's reading and applying. Just under one, so
# that every heartbeat finds them due, but not every entry.
TICK_HEARTBEATS = 0.8
# The interval of those checks while none of them has anything to report.
IDLE_TICK_HEARTBEATS = 6
# The longest time without a step. Just over one, so that an idle follower's timer is postponed
# before it fires.
TIMER_HORIZON_HEARTBEATS = 1.25
# Each consecutive election that commits nothing lengthens the timeout by this factor
# (journal/fixed-election-timeout.md).
_BACKOFF_FACTOR = 1.5
_MAX_BACKOFF_COUNT = 16
# A leader whose loop was delayed by its work, or by the wait for a core, has the followers tolerate
# this many times that delay, for the given time (journal/overload-elections.md).
_EXTENSION_FACTOR = 3
# Unlike short waits for a core, short delays by its work also extend the timeout, by this factor.
_WORK_EXTENSION_FACTOR = 2
_EXTENSION_LIFETIME_SECONDS = 1.0
# The longest extension, in election timeouts.
_MAX_EXTENSION_FACTOR = 7
_ABSENCE_TIMEOUT_FACTOR = 3
_MIN_ABSENCE_HEARTBEAT_COUNT = 24
_DEFAULT_TIMERS = derive_failover_timers()


@dataclass(frozen=True, slots=True, kw_only=True)
class RaftOptions:
    """The defaults suit members that are a few milliseconds apart."""

    heartbeat_seconds: float = _DEFAULT_TIMERS.heartbeat_ms / 1000
    election_timeout_seconds: float = _DEFAULT_TIMERS.election_timeout_ms / 1000
    # A standby gets its entries together, at this interval.
    standby_heartbeat_seconds: float = 0.1
    # Upper bound for the election timeout after failed elections.
    max_election_timeout_seconds: float = 1.5
    # The least time after an entry that Python has proposed. Such an entry costs as much as
    # hundreds of requests, so without it a leader is saturated at any rate
    # (journal/replica-loop.md). Unless it is 0, a new commit index waits for the next entry or
    # heartbeat to carry it.
    entry_interval_seconds: float = 0.002
    # The same after an entry that a `propose` stage has filled (journal/raft-kernels.md).
    compiled_entry_interval_seconds: float = 0.001
    # A member whose log write takes longer gives up leadership and does not campaign.
    disk_stall_seconds: float = 1.0
    # Whether a leader whose machine is slow hands over. The aggregators run at a low priority and
    # have no deadline that needs it.
    replaces_slow_leader: bool = True
    # A member is fenced after this long a silence, unless its process ends.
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
    # What an entry takes of that limit beyond its size in memory.
    entry_padding_bytes: int = 0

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
    replaces_slow_leader=False,
    confirms_own_clock=True,
    transfer_retry_seconds=1.0,
    catch_up_window_bytes=1 << 20,
    max_retained_bytes=64 << 20,
)


class FailureDetector:
    """The election timeout, which is fixed unless elections fail or the leader is overloaded."""

    def __init__(self, options: RaftOptions) -> None:
        self._options = options
        # The terms that have ended without a commit, since the last one with a commit.
        self.failed_election_count = 0
        # The time and length of each recent extension that no later one has exceeded.
        self._overloads: deque[tuple[float, float]] = deque()

    def get_timeout_seconds(self) -> float:
        options = self._options
        # If writing a vote takes longer than the timeout, only a longer one lets an election end.
        backoff_count = min(self.failed_election_count, _MAX_BACKOFF_COUNT)
        timeout_seconds = options.election_timeout_seconds * _BACKOFF_FACTOR**backoff_count
        max_seconds = max(options.max_election_timeout_seconds, options.election_timeout_seconds)
        return min(timeout_seconds, max_seconds)

    def record_overload(self, now: float, delay_seconds: float, is_own_work: bool) -> None:
        """Record that the machine's load has delayed a step by `delay_seconds`."""
        slack_seconds = self._options.election_timeout_seconds - self._options.heartbeat_seconds
        extension_seconds = max(
            _EXTENSION_FACTOR * delay_seconds - slack_seconds,
            _WORK_EXTENSION_FACTOR * delay_seconds * is_own_work,
        )
        while self._overloads and self._overloads[-1][1] <= extension_seconds:
            self._overloads.pop()
        self._overloads.append((now, extension_seconds))
        self._expire_overloads(now)

    def get_startup_extension_ms(self) -> int:
        """Return the extension until a new leader's application has started, which blocks its loop.

        If that caused an election, so would every successor's start.
        """
        return round(1000 * _MAX_EXTENSION_FACTOR * self._options.election_timeout_seconds)

    def get_extension_ms(self, now: float) -> int:
        """On the leader: return what the followers should add to their timeouts.

        A successor would have the same load, and get every unanswered request again.
        """
        self._expire_overloads(now)
        extension_seconds = self._overloads[0][1] if self._overloads else 0.0
        max_seconds = _MAX_EXTENSION_FACTOR * self._options.election_timeout_seconds
        return round(1000 * min(extension_seconds, max_seconds))

    def _expire_overloads(self, now: float) -> None:
        while self._overloads and now - self._overloads[0][0] > _EXTENSION_LIFETIME_SECONDS:
            self._overloads.popleft()
