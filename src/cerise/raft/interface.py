"""The contract between a Raft group member and the application that it replicates.

Both sides are sans-I/O, so the socket driver and the simulator run the same application.
"""

from collections.abc import Callable, Sequence
from typing import NamedTuple, Protocol

from cerise.raft.core.clock import ClockState, LogClock


class Entry(NamedTuple):
    """A committed log entry. Raft's own entries reach the application with an empty `payload`."""

    log_index: int
    term: int
    # Log time: never decreases, and a majority of the replicas' wall clocks have reached it.
    time_ms: int
    payload: bytes


class Snapshot(NamedTuple):
    """Application state after the entry at `log_index`."""

    log_index: int
    data: bytes
    # Immutable, already durable files in the member's files directory, with globally unique names.
    file_names: tuple[str, ...] = ()


class RaftHandle(Protocol):
    """What the application may call, also from within its callbacks."""

    @property
    def is_leader(self) -> bool:
        """Whether this member leads and has applied every entry of earlier terms."""

    @property
    def is_recovering(self) -> bool: ...

    @property
    def leader_slot(self) -> int | None: ...

    @property
    def term(self) -> int: ...

    @property
    def epoch(self) -> int:
        """The group epoch, which a forced recovery raises."""

    @property
    def clock(self) -> LogClock:
        """The source of log time. A leader's application confirms its steps."""

    def get_clock_state(self) -> ClockState: ...

    def is_failing_over(self) -> bool:
        """Whether this member hears no leader, and could vote for another."""

    def request_proposal(self) -> None:
        """Have `Application.take_proposal` called once, when the log can take another entry."""

    def request_read(self, callback: Callable[[bool], None]) -> None:
        """ReadIndex: call back with True once local state is current, or False if not leader."""

    def save_snapshot(self, snapshot: Snapshot) -> None:
        """Store `snapshot` in the background, then compact the log.

        `snapshot.log_index` may be behind the applied index. Files that the previous snapshot named
        and this one does not are deleted, as are unnamed files at start-up.
        """


class Application(Protocol):
    """What a member calls, always from one thread."""

    def take_proposal(self) -> bytes | None:
        """Close the open batch and return it, or None if it is empty. Called only on a leader."""

    def apply_entries(self, entries: Sequence[Entry]) -> None:
        """Apply consecutive committed entries."""

    def restore_snapshot(self, snapshot: Snapshot) -> None:
        """Replace all state, at start-up or from the leader. The named files are present."""

    def handle_leadership_change(self) -> None:
        """React to a change of `is_leader`, `leader_slot` or `term`."""
