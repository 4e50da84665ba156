"""The contract between a Raft group member and the application that it replicates.

Both sides are sans-I/O, so the socket driver and the simulator run the same application.
"""

from collections.abc import Sequence
from typing import NamedTuple, Protocol


class Entry(NamedTuple):
    """A committed log entry. Raft's own entries reach the application with an empty `payload`."""

    log_index: int
    term: int
    # Log time: never decreases, and a majority of the replicas' wall clocks have reached it.
    time_ms: int
    payload: bytes
    # True in the first entry of a leader that only a unanimous vote could elect, because members
    # had restarted. If most of their disks were old copies, committed entries are lost.
    is_cold_start: bool = False


class Snapshot(NamedTuple):
    """Application state after the entry at `log_index`."""

    log_index: int
    data: bytes
    # Immutable, already durable files in the member's files directory, with globally unique names.
    file_names: tuple[str, ...] = ()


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


class CompiledApplication(Application, Protocol):
    """An application that also has stages (`native/stages.py`), for `RaftMember.bind_stages`.

    Each gets a view of the log's ring, the entry's log index and its log time. After NEEDS_PYTHON,
    which an unbound stage also gives, the member calls the method on the right.

        propose    Fills the view and returns the size, or 0 for no entry.      take_proposal
        apply      Applies a committed payload.                                 apply_entries
        deliver    On the leader: sends the results of that `apply`.            deliver_entry

    Raft's own entries and those read from disk always go to `apply_entries`, which also delivers.
    The stage `timer` gets the monotonic time in ns, whenever `StatusRegisters.timer_time` has come.
    """

    def finish_timer(self) -> None:
        """Do what the `timer` stage has left to Python. An unbound one is never due."""

    def deliver_entry(self, entry: Entry) -> None:
        """Send the results of an entry that the `apply` stage has just applied."""
