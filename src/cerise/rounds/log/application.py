"""The round log as a Raft application."""

from collections.abc import Callable, Sequence
from enum import Enum

import msgspec

from cerise.config.cluster_version import (
    MAX_CLUSTER_VERSION,
    MIN_CLUSTER_VERSION,
)
from cerise.errors import CeriseError
from cerise.raft.interface import Entry, Snapshot
from cerise.raft.member.member import RaftMember
from cerise.rounds.log.commands import Command, SetTime
from cerise.rounds.log.deadlines import MAX_WALL_LEAD_SECONDS
from cerise.rounds.log.state import LogState
from cerise.rounds.log.transitions import apply_command
from cerise.rounds.refusals import RefusedError

_MAX_BATCH_SIZE = 4 << 20
_SNAPSHOT_ENTRY_COUNT = 512
_SNAPSHOT_BYTE_COUNT = 32 << 20


class Outcome(Enum):
    """The result of a submission that was not refused."""

    APPLIED = "applied"
    # Leadership changed first. The command may still commit, and is safe to submit again.
    UNKNOWN = "unknown"


ResultCallback = Callable[[Outcome | RefusedError], None]

# (Ticket, command). A ticket is unique within the leader's term.
_batch_decoder = msgspec.msgpack.Decoder(list[tuple[int, Command | SetTime]])
_state_decoder = msgspec.msgpack.Decoder(LogState)


class RoundLog:
    """One aggregator's replica. `on_change` is called after the state or the leader changes."""

    def __init__(
        self,
        raft: RaftMember,
        on_change: Callable[[], None],
        get_monotonic_seconds: Callable[[], float],
        snapshot_entry_count: int = _SNAPSHOT_ENTRY_COUNT,
    ) -> None:
        self.state = LogState()
        self.applied_index = 0
        # The manifest's cluster version. The owner keeps it current.
        self.active_version = MIN_CLUSTER_VERSION
        self._raft = raft
        self._on_change = on_change
        self._get_monotonic_seconds = get_monotonic_seconds
        # The last entry's log time minus the monotonic time at which it was applied.
        self._clock_offset_seconds = 0.0
        self._snapshot_entry_count = snapshot_entry_count
        self._snapshot_index = 0
        self._byte_count_since_snapshot = 0
        self._next_ticket = 0
        self._queue: list[tuple[int, msgspec.Raw]] = []
        self._callbacks: dict[tuple[int, int], ResultCallback] = {}

    @property
    def log_version(self) -> int:
        """The cluster version of a snapshot, and the least one of the next entry."""
        return max(self.state.entry_version, MIN_CLUSTER_VERSION)

    def submit_command(self, command: Command, callback: ResultCallback) -> None:
        """Propose `command`. `callback` is called exactly once."""
        if not self._raft.is_leader:
            callback(Outcome.UNKNOWN)
            return
        self._next_ticket += 1
        self._callbacks[self._raft.term, self._next_ticket] = callback
        self._queue.append((self._next_ticket, msgspec.Raw(msgspec.msgpack.encode(command))))
        self._raft.request_proposal()

    def correct_time(self, wall_seconds: float) -> float:
        """Return the leader's wall time, limited to what the log time makes plausible.

        A leader whose clock is a day ahead would otherwise open a round that stops training for a
        day, and one whose clock is behind would let no deadline pass.
        """
        log_seconds = self._get_clock_ms() / 1000 or max(
            self._clock_offset_seconds + self._get_monotonic_seconds(),
            self._raft.state.log.last_time_ms / 1000,
        )
        return min(max(wall_seconds, log_seconds), log_seconds + MAX_WALL_LEAD_SECONDS)

    def _get_clock_ms(self) -> int:
        """Return the group's clock, or 0 while it is unknown. Unlike log time, it can go back."""
        return self._raft.clock.get_time_ms(self._raft.state.now)

    def take_proposal(self) -> bytes | None:
        command_count = batch_size = 0
        while command_count < len(self._queue) and batch_size < _MAX_BATCH_SIZE:
            batch_size += len(self._queue[command_count][1])
            command_count += 1
        batch, self._queue = self._queue[:command_count], self._queue[command_count:]
        if self._queue:
            self._raft.request_proposal()
        # The log is ahead of the manifest if an earlier leader had a later revision.
        version = max(self.active_version, self.log_version)
        if not batch:
            return None
        if 0 < (clock_ms := self._get_clock_ms()) < self._raft.state.log.last_time_ms:
            return _encode_versioned(version, [(0, SetTime(clock_ms)), *batch])
        return _encode_versioned(version, batch)

    def apply_entries(self, entries: Sequence[Entry]) -> None:
        for entry in entries:
            self.applied_index = entry.log_index
            self._clock_offset_seconds = entry.time_ms / 1000 - self._get_monotonic_seconds()
            self._byte_count_since_snapshot += len(entry.payload)
            if entry.payload:
                self._apply_batch(entry)
        if (
            self.applied_index - self._snapshot_index >= self._snapshot_entry_count
            or self._byte_count_since_snapshot >= _SNAPSHOT_BYTE_COUNT
        ):
            self._snapshot_index, self._byte_count_since_snapshot = self.applied_index, 0
            data = _encode_versioned(self.log_version, self.state)
            self._raft.save_snapshot(Snapshot(self.applied_index, data))
        self._on_change()

    def restore_snapshot(self, snapshot: Snapshot) -> None:
        self.state = _state_decoder.decode(_strip_version(snapshot.data))
        self.applied_index = self._snapshot_index = snapshot.log_index
        self._on_change()

    def handle_leadership_change(self) -> None:
        callbacks, self._callbacks, self._queue = self._callbacks, {}, []
        for callback in callbacks.values():
            callback(Outcome.UNKNOWN)
        self._on_change()

    def _apply_batch(self, entry: Entry) -> None:
        batch = _batch_decoder.decode(_strip_version(entry.payload))
        self.state.entry_version = entry.payload[0]
        time_ms = entry.time_ms
        for ticket, command in batch:
            if isinstance(command, SetTime):
                time_ms = command.time_ms
                continue
            result: Outcome | RefusedError = Outcome.APPLIED
            try:
                apply_command(self.state, command, time_ms)
            except RefusedError as refusal:
                result = refusal
            if (callback := self._callbacks.pop((entry.term, ticket), None)) is not None:
                callback(result)


def _encode_versioned(version: int, value: object) -> bytes:
    return bytes([version]) + msgspec.msgpack.encode(value)


def _strip_version(data: bytes) -> memoryview:
    # Up to version 4, each only adds commands and fields.
    if not 1 <= data[0] <= MAX_CLUSTER_VERSION:
        # Not a StorageError, which would have the snapshot and the log replaced as damaged.
        raise CeriseError(
            f"the round log has format version {data[0]} and this release reads "
            f"{MAX_CLUSTER_VERSION}; upgrade cerise"
        )
    return memoryview(data)[1:]
