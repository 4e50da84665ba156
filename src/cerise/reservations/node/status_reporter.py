"""Adds to a replica's status what only its process knows, for the gateways' health reports."""

import asyncio
import time
from collections import deque

import msgspec

from cerise.config.recovery_command import complete_commands
from cerise.protocol.control import ReplicaStatus
from cerise.raft.member.member import RaftMember
from cerise.runtime.admin import describe_action
from cerise.runtime.context import NodeContext

_POLL_SECONDS = 0.01
# An unfinished measurement counts after this long, whatever the earlier ones were.
_OVERDUE_SECONDS = 1.0
_SAMPLE_LIFETIME_SECONDS = 10.0


class CommitTimer:
    """Times the next entry whenever somebody asks: a leader's commit, or a follower's write.

    An idle region commits twice a second, so a slow one shows without any request. The followers
    matter because leaders with slow disks resign before they have a result.
    """

    def __init__(self, member: RaftMember) -> None:
        self._member = member
        # The end and the duration of each. One slow commit does not make a slow region.
        self._samples: deque[tuple[float, float]] = deque(maxlen=2)
        self._task: asyncio.Task[None] | None = None
        self._start_time = 0.0

    def measure_commit_seconds(self) -> float:
        """Start a measurement unless one runs, and return the result of the recent ones, or 0."""
        now = time.monotonic()
        if self._task is None or self._task.done():
            self._start_time, self._task = now, asyncio.create_task(self._time_commit())
        pending_seconds = now - self._start_time
        durations = [x for end, x in self._samples if now - end < _SAMPLE_LIFETIME_SECONDS]
        is_overdue = pending_seconds > _OVERDUE_SECONDS
        return max(min(durations, default=pending_seconds), pending_seconds * is_overdue)

    async def _time_commit(self) -> None:
        state = self._member.state
        previous_index = state.log.last_index
        deadline = time.monotonic() + _SAMPLE_LIFETIME_SECONDS
        while True:
            now = time.monotonic()
            index = state.commit_index if self._member.is_leader else state.log.durable_index
            if index > previous_index:
                self._samples.append((now, now - self._start_time))
                return
            if index >= state.log.last_index:
                self._start_time = now
                if now > deadline:
                    return
            await asyncio.sleep(_POLL_SECONDS)


class StatusReporter:
    def __init__(self, context: NodeContext, member: RaftMember) -> None:
        self._context = context
        self._commit_timer = CommitTimer(member)

    def complete_status(self, status: ReplicaStatus) -> ReplicaStatus:
        """Return `status` with the `action` of /status, if that has one, and with `commit_ms`."""
        context = self._context
        return msgspec.structs.replace(
            status,
            action=describe_action(context) or complete_commands(status.action, context.directory),
            commit_ms=round(1000 * self._commit_timer.measure_commit_seconds()),
        )
