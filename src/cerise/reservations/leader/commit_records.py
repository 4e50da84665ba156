"""Delays results until a committed entry records the commit index of the entry that produced them.

A recovery drops the entries after the last recorded commit index. From cluster version 6, the peers
store or can derive every result, so none waits. `stages/responses.py` delays the responses, and
this module the replies to calls.
"""

from collections import deque
from collections.abc import Callable

from cerise.config.version_rules import protects_outcomes
from cerise.raft.member.member import RaftMember
from cerise.reservations.leader.stages.state import LeaderRegisters
from cerise.reservations.state.state_machine import StateMachine


def _has_underivable_results(machine: StateMachine) -> bool:
    """Return whether the last entry is before version 6, or one has left a hold without a time."""
    if not protects_outcomes(machine.entry_version):
        return True
    return not machine.select_pending_shifts()["acceptance_offset_ms"].all()


class CommitRecords:
    """Belongs to one term."""

    def __init__(self, raft: RaftMember, machine: StateMachine, registers: LeaderRegisters) -> None:
        self._raft = raft
        self._machine = machine
        self._registers = registers
        registers.needs_commit_records = _has_underivable_results(machine)
        if registers.needs_commit_records:
            registers.required_index = raft.state.commit_index
        self._callbacks: deque[tuple[int, Callable[[bool], None]]] = deque()
        self._is_closed = False

    def call_after_record(self, callback: Callable[[bool], None]) -> None:
        """Call back with True once a forced recovery would keep every operation applied so far.

        Call back with False if leadership ends before that. Callbacks run in order.
        """
        registers = self._registers
        if registers.required_index <= registers.recorded_index and not self._callbacks:
            callback(True)
        elif self._is_closed:
            callback(False)
        else:
            self._callbacks.append((registers.required_index, callback))
            registers.awaited_index = registers.required_index
            registers.python_tick_seconds = 0.0
            if registers.awaited_index > registers.proposed_index:
                self._raft.request_proposal()

    @property
    def has_callbacks(self) -> bool:
        return bool(self._callbacks)

    def run_callbacks(self) -> None:
        """Call at each tick, and after an entry that Python has delivered."""
        registers = self._registers
        if registers.needs_commit_records:
            registers.needs_commit_records = _has_underivable_results(self._machine)
        while self._callbacks and self._callbacks[0][0] <= registers.recorded_index:
            self._callbacks.popleft()[1](True)

    def close(self) -> None:
        self._is_closed = True
        while self._callbacks:
            self._callbacks.popleft()[1](False)
