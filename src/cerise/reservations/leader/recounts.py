"""Commits the results of the counts of a large store (`state/usage_counts.py`)."""

from collections import deque

from msgspec.structs import replace

from cerise.config.version_rules import applies_version_7_rules
from cerise.protocol.codes import Kind
from cerise.reservations.host import ReplicaHost
from cerise.reservations.state.batch import LeaderCommand
from cerise.reservations.state.state_machine import StateMachine
from cerise.reservations.state.usage_corrections import Subject, trim_correction

# An entry counts a store of this size in about 5 ms.
MAX_SMALL_ROW_COUNT = 10_000


class Recounts:
    """Belongs to one term, which begins once the earlier terms' corrections are applied."""

    def __init__(self, machine: StateMachine, host: ReplicaHost) -> None:
        self._machine = machine
        self._host = host
        self._commands: deque[LeaderCommand] = deque()
        self._has_deferred = self._has_turn = False
        # Their commands may be unapplied, so a repetition would add the same usage again.
        self._queued_subjects: set[Subject] = set()

    @property
    def is_busy(self) -> bool:
        counts = self._machine.usage_counts
        return counts.is_counting or bool(self._commands or counts.commands)

    def take_command(self, now: float) -> LeaderCommand | None:
        """Continue counting. Return a command at every second call at most, to commit in order."""
        machine, counts = self._machine, self._machine.usage_counts
        if not (self._has_deferred or machine.get_register("defers_recounts")):
            is_large = machine.store.count_rows() > MAX_SMALL_ROW_COUNT
            if is_large and applies_version_7_rules(machine.entry_version):
                self._has_deferred = True
                return LeaderCommand(int(Kind.DEFER_RECOUNTS), machine.region, memoryview(b""))
        counts.advance(machine, self._host, now)
        for subject, commands in counts.commands.items():
            if subject not in self._queued_subjects:
                self._queue_commands(subject, commands)
        self._has_turn = bool(self._commands) and not self._has_turn
        return self._commands.popleft() if self._has_turn else None

    def _queue_commands(self, subject: Subject, commands: list[LeaderCommand]) -> None:
        """Omit what an earlier leader has corrected. A repeated pair has no effect."""
        self._queued_subjects.add(subject)
        corrected_key = self._machine.usage_counts.corrected_keys.get(subject)
        for command in commands:
            if command.kind != Kind.CORRECT_USAGE or corrected_key is None:
                self._commands.append(command)
            elif (data := trim_correction(command.keys, corrected_key)) is not None:
                self._commands.append(replace(command, keys=data))
