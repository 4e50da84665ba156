"""Allows only one uncommitted batch while commits are slow.

A follower writes all queued entries together, one write at a time. If its disk is slow, a pipelined
entry starts a write that the next entry must wait for, so each of an acceptance's commits costs two
writes.
"""

from collections import deque

_SLOW_COMMIT_SECONDS = 0.025
# Commits must stay slow this long, which those after a single stall do not.
_MIN_SLOW_PERIOD_SECONDS = 0.1
# A larger entry may have left a backlog, which needs the throughput of pipelining.
_MAX_ENTRY_BYTE_COUNT = 128 << 10


class Pipeline:
    """The batches that one leader has proposed and not yet applied."""

    def __init__(self) -> None:
        self._proposal_times: deque[float] = deque()
        # When the first of the consecutive slow commits ended, or None after a fast one.
        self._slow_start_time: float | None = None
        self._is_slow = self._has_backlog = False

    @property
    def is_full(self) -> bool:
        return self._is_slow and not self._has_backlog and bool(self._proposal_times)

    def record_proposal(self, byte_count: int, now: float) -> None:
        self._proposal_times.append(now)
        self._has_backlog = byte_count > _MAX_ENTRY_BYTE_COUNT

    def record_commit(self, now: float) -> None:
        if now - self._proposal_times.popleft() < _SLOW_COMMIT_SECONDS:
            self._slow_start_time, self._is_slow = None, False
        elif self._slow_start_time is None:
            self._slow_start_time = now
        else:
            self._is_slow = now - self._slow_start_time >= _MIN_SLOW_PERIOD_SECONDS
