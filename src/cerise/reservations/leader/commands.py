"""The leader's own commands and the line changes, from their submission until they are applied."""

from collections import deque
from collections.abc import Callable

from cerise.protocol.control import ChangeResult, LineChange, SetSchedule
from cerise.raft.member.member import RaftMember
from cerise.reservations.leader.stages.state import LeaderRegisters
from cerise.reservations.state.batch import Batch, LeaderCommand
from cerise.reservations.state.limit_rows import summarize_change
from cerise.reservations.state.refused_limits import Refusal, RefusedLimits

# Called with the result, or with None if leadership ends before the change is known to commit.
ChangeCallback = Callable[[ChangeResult | None], None]
# Called with False if leadership ends before the command is known to commit.
CommitCallback = Callable[[bool], None]

# For one entry. Each is an update to every peer.
_MAX_OLD_REFUSAL_COUNT = 32


class CommandQueue:
    """Belongs to one term."""

    def __init__(self, raft: RaftMember, registers: LeaderRegisters) -> None:
        self._raft = raft
        self._registers = registers
        self._term = raft.term
        # These four await the next entry.
        self.commands: list[LeaderCommand] = []
        self.changes: list[LineChange] = []
        self.invalid_changes: list[LineChange] = []
        self.old_refusals: list[Refusal] = []
        self._has_unapplied_old_refusals = False
        # Each with the `proposed_count` of its entry.
        self._proposed_commands: deque[tuple[int, LeaderCommand]] = deque()
        # By the `id` of an unapplied command.
        self._command_callbacks: dict[int, CommitCallback] = {}
        self._change_callbacks: deque[tuple[LineChange, ChangeCallback]] = deque()
        self._invalid_callbacks: deque[tuple[LineChange, CommitCallback]] = deque()

    def submit_command(self, command: LeaderCommand, callback: CommitCallback) -> None:
        """Commit `command` once its rows are read."""
        if not self._is_leading():
            callback(False)
            return
        self.commands.append(command)
        self._command_callbacks[id(command)] = callback
        self._request_proposal()

    def add_commands(self, commands: list[LeaderCommand]) -> None:
        """Commit `commands`, whose results nobody awaits."""
        if commands:
            self.commands += commands
            self._request_proposal()

    def submit_change(self, change: LineChange, callback: ChangeCallback) -> None:
        if not self._is_leading():
            callback(None)
            return
        self.changes.append(change)
        self._change_callbacks.append((change, callback))
        self._request_proposal()

    def submit_invalid_change(self, change: LineChange, callback: CommitCallback) -> None:
        """Commit that `change` is invalid."""
        self.invalid_changes.append(summarize_change(change))
        self._invalid_callbacks.append((change, callback))
        self._request_proposal()

    def submit_old_refusals(self, refusals: RefusedLimits) -> None:
        """Commit the first of `refusals`, unless earlier ones have yet to be applied."""
        if not self._has_unapplied_old_refusals:
            self.old_refusals = refusals.list_refusals(_MAX_OLD_REFUSAL_COUNT)
            self._has_unapplied_old_refusals = True
            self._request_proposal()

    def list_unapplied_changes(self) -> list[LineChange]:
        return [change for change, _ in self._change_callbacks]

    def list_unapplied_invalid_changes(self) -> list[LineChange]:
        return [change for change, _ in self._invalid_callbacks]

    def take_commands(self) -> list[LeaderCommand]:
        commands, self.commands = self.commands, []
        return commands

    def list_next_changes(self) -> list[LineChange]:
        """Return the waiting changes up to the first schedule, which bounds an entry's work."""
        for index, change in enumerate(self.changes):
            if isinstance(change, SetSchedule):
                return self.changes[: index + 1]
        return self.changes

    def record_proposal(self, commands: list[LeaderCommand], change_count: int) -> None:
        """Note that an entry has `commands`, the next changes, and all invalid or refused ones."""
        self._proposed_commands += [(self._registers.proposed_count, each) for each in commands]
        self.changes, self.invalid_changes = self.changes[change_count:], []
        self.old_refusals = []
        if self.changes:
            self._request_proposal()

    def report_results(self, batch: Batch, change_results: list[ChangeResult]) -> None:
        """Call back the submitters of what `batch`, which has just been applied, contains."""
        for result in change_results:
            self._change_callbacks.popleft()[1](result)
        for _ in batch.invalid_changes:
            self._invalid_callbacks.popleft()[1](True)
        if batch.old_refusals:
            self._has_unapplied_old_refusals = False
        proposed = self._proposed_commands
        while proposed and proposed[0][0] == self._registers.delivered_count:
            _, command = proposed.popleft()
            if callback := self._command_callbacks.pop(id(command), None):
                callback(True)

    def close(self) -> None:
        for _, callback in self._change_callbacks:
            callback(None)
        for _, report_commit in self._invalid_callbacks:
            report_commit(False)
        for report_commit in self._command_callbacks.values():
            report_commit(False)

    def _request_proposal(self) -> None:
        self._registers.has_rare_content = True
        self._raft.request_proposal()

    def _is_leading(self) -> bool:
        return self._raft.is_leader and self._raft.term == self._term
