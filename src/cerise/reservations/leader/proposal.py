"""Proposes the entries that the `propose` stage leaves to Python."""

from cerise.config.alliance import Alliance
from cerise.config.version_rules import applies_version_7_rules
from cerise.native.buffers import create_sparse_array
from cerise.native.stages import NEEDS_PYTHON
from cerise.protocol.control import LimitSetting
from cerise.raft.member.member import RaftMember
from cerise.raft.shared import PROPOSAL_BUFFER_BYTES
from cerise.reservations.leader.background_scans import BackgroundScans
from cerise.reservations.leader.cold.rows import ColdRows
from cerise.reservations.leader.commands import CommandQueue
from cerise.reservations.leader.log_status import LogStatus
from cerise.reservations.leader.request_path import RequestPath
from cerise.reservations.leader.stages import proposal
from cerise.reservations.recovery.phases import UNCONFIRM_KIND
from cerise.reservations.state.batch import Configuration, LeaderCommand, create_configuration
from cerise.reservations.state.entry_codec import finish_entry
from cerise.reservations.state.state_machine import StateMachine


class Proposer:
    """Belongs to one term."""

    def __init__(
        self,
        machine: StateMachine,
        raft: RaftMember,
        status: LogStatus,
        path: RequestPath,
        cold_rows: ColdRows,
        commands: CommandQueue,
        scans: BackgroundScans,
    ) -> None:
        self._machine = machine
        self._raft = raft
        self._status = status
        self._path = path
        self._registers = path.registers
        self._cold_rows = cold_rows
        self._commands = commands
        self._scans = scans
        self._configuration = Configuration()
        self._buffer = create_sparse_array(PROPOSAL_BUFFER_BYTES, "u1")

    def update_alliance(self, alliance: Alliance) -> None:
        self._configuration = create_configuration(alliance, self._machine.region)
        self._registers.is_periodic_entry_due = self._registers.has_rare_content = True
        self._raft.request_proposal()

    def take_proposal(self) -> bytes | None:
        """Close the open batch."""
        self._status.refresh_registers()
        size = self._run_stage()
        if size == NEEDS_PYTHON:
            payload = self._propose_rare_entry()
        else:
            payload = self._buffer[:size].tobytes() or None
        self._path.perform_effects()
        return payload

    def _run_stage(self) -> int:
        return self._path.stages.propose(self._buffer)

    def _propose_rare_entry(self) -> bytes | None:
        """Return an entry with commands, changes or a configuration."""
        if self._status.clock_state == "unknown":
            return None
        sources, entry, commands = self._path.sources, self._buffer, self._commands
        proposal.begin_proposal(sources, entry, self._raft.state.now)
        rare_commands = self._cold_rows.exchange_commands(commands.take_commands())
        changes, invalid_changes = commands.list_next_changes(), commands.invalid_changes
        is_outdated = self._machine.configuration.revision < self._configuration.revision
        self._registers.has_rare_content = is_outdated or self._cold_rows.has_commands
        old_refusals = commands.old_refusals
        has_content = bool(rare_commands or changes or invalid_changes or old_refusals)
        if proposal.end_proposal(sources, entry, has_content, self._raft.state.now) == 0:
            return None
        commands.record_proposal(rare_commands, len(changes))
        has_limit = any(isinstance(change, LimitSetting) for change in changes)
        if has_limit and (command := self._path.unload_curtailment()):
            # Its keys would follow the limit, under which they may no longer be victims.
            self._scans.return_curtailment(command)
        has_configuration = is_outdated
        if self._status.may_lack_line_changes():
            if applies_version_7_rules(self._registers.entry_version):
                rare_commands = [*rare_commands, LeaderCommand(UNCONFIRM_KIND, 0, memoryview(b""))]
            else:
                # Only an inexact rebuild leaves the lines unconfirmed. It is one if its first entry
                # precedes the configuration that has its epoch.
                has_configuration = False
        return finish_entry(
            entry,
            configuration=self._configuration if has_configuration else None,
            commands=rare_commands,
            changes=changes,
            invalid_changes=invalid_changes,
            old_refusals=old_refusals,
        )
