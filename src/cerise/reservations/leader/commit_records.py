"""Delays results until a committed entry records the commit index of the entry that produced them.

A recovery drops the entries after the last recorded commit index. From cluster version 6, the peers
store or can derive every result, so none waits.
"""

from collections import deque
from collections.abc import Callable

from cerise.config.version_rules import protects_outcomes
from cerise.raft.member.member import RaftMember
from cerise.reservations.state.batch import Batch
from cerise.reservations.state.state_machine import StateMachine


def _has_underivable_results(machine: StateMachine) -> bool:
    """Return whether version 5 is active, or has left a hold, which has no time."""
    if not protects_outcomes(machine.log_version):
        return True
    return not machine.select_pending_shifts()["acceptance_offset_ms"].all()


class CommitRecords:
    """Belongs to one term."""

    def __init__(self, raft: RaftMember, machine: StateMachine) -> None:
        self._raft = raft
        self._machine = machine
        self._is_needed = _has_underivable_results(machine)
        # A recorded commit index of at least this covers every operation applied so far.
        self._required_index = raft.state.commit_index if self._is_needed else 0
        self._proposed_index = self._recorded_index = 0
        self._callbacks: deque[tuple[int, Callable[[bool], None]]] = deque()
        self._is_closed = False

    @property
    def is_entry_due(self) -> bool:
        """Whether a callback awaits a commit index that no proposed entry has."""
        return bool(self._callbacks) and self._callbacks[-1][0] > self._proposed_index

    @property
    def is_delaying(self) -> bool:
        return self._required_index > self._recorded_index or bool(self._callbacks)

    def call_after_record(self, callback: Callable[[bool], None]) -> None:
        """Call back with True once a forced recovery would keep every operation applied so far.

        Call back with False if leadership ends before that. Callbacks run in order.
        """
        if not self.is_delaying:
            callback(True)
        elif self._is_closed:
            callback(False)
        else:
            self._callbacks.append((self._required_index, callback))
            if self.is_entry_due:
                self._raft.request_proposal()

    def take_commit_index(self) -> int:
        """Return the commit index for the entry that is being proposed."""
        self._proposed_index = self._raft.state.commit_index
        return self._proposed_index

    def handle_batch(self, batch: Batch, has_operations: bool) -> None:
        """Call after applying `batch`, and before delivering its results."""
        self._recorded_index = batch.commit_index
        if has_operations and self._is_needed:
            self._required_index = self._raft.state.commit_index
        self._is_needed = self._is_needed and _has_underivable_results(self._machine)
        while self._callbacks and self._callbacks[0][0] <= self._recorded_index:
            self._callbacks.popleft()[1](True)

    def close(self) -> None:
        self._is_closed = True
        while self._callbacks:
            self._callbacks.popleft()[1](False)
