"""Composes the leader's stages (admission, proposal and delivery), and runs their timers."""

import math
from collections.abc import Callable

import numpy as np

from cerise.config.alliance import Alliance, Role
from cerise.config.version_rules import answers_after_commit, applies_version_7_rules
from cerise.protocol.codes import Kind
from cerise.protocol.control import ChangeResult
from cerise.protocol.records import Records, copy_prefixes
from cerise.raft.core.clock import MAX_TIME_ERROR_MS
from cerise.raft.member.member import RaftMember
from cerise.reservations.host import ReplicaHost
from cerise.reservations.leader.background_scans import BackgroundScans, create_commands
from cerise.reservations.leader.cold.reader import RowReader
from cerise.reservations.leader.cold.rows import ColdRows
from cerise.reservations.leader.cold_start import ColdStart
from cerise.reservations.leader.commands import CommandQueue
from cerise.reservations.leader.commit_records import CommitRecords
from cerise.reservations.leader.lead_monitor import LeadMonitor
from cerise.reservations.leader.log_status import LogStatus
from cerise.reservations.leader.peer_clocks import PeerClocks
from cerise.reservations.leader.proposal import Proposer
from cerise.reservations.leader.protection import Protection
from cerise.reservations.leader.request_path import RequestPath
from cerise.reservations.leader.revocations import Revocations
from cerise.reservations.leader.slow_request_log import SlowRequestLog
from cerise.reservations.leader.stages.commands import SCAN_KINDS
from cerise.reservations.leader.stages.holds import add_holds
from cerise.reservations.peers.peer_streams import PeerStreams
from cerise.reservations.queries.curtailed_sites import CurtailedSites
from cerise.reservations.queries.loop_tasks import LoopScheduler
from cerise.reservations.queries.scheduler import QueryScheduler
from cerise.reservations.records import KEY_DTYPE
from cerise.reservations.state.batch import Batch, LeaderCommand
from cerise.reservations.state.state_machine import StateMachine
from cerise.reservations.store.sealed_file import Key


def _find_waiting_keys(machine: StateMachine, region_mask: int) -> Records:
    """Return the keys of the shifts that await the vote of a region in `region_mask`."""
    pending = machine.select_pending_shifts()
    # These three are indexed by [shift, hop].
    regions = machine.routing.importers[pending["route"]].astype(np.int64)
    is_awaited = (pending["awaited_mask"][:, None] >> np.arange(regions.shape[1])) & 1
    is_selected = (region_mask >> regions) & 1
    return copy_prefixes(pending[(is_awaited & is_selected).any(axis=1)], KEY_DTYPE)


# After each of these ticks, the replica looks for a damaged file or a failed seal, and hands over.
_STORAGE_CHECK_SECONDS = 0.05


class RegionLeader:
    """Exists while the replica leads. Every entry that is applied meanwhile is its own."""

    def __init__(
        self,
        machine: StateMachine,
        raft: RaftMember,
        host: ReplicaHost,
        alliance: Alliance,
        peers: PeerStreams,
        row_reader: RowReader,
    ) -> None:
        self.term = raft.term
        self._machine = machine
        self._raft = raft
        self._host = host
        settings, now = alliance.topology.reservations, host.get_monotonic_seconds()
        self.peers = peers
        self._cold_rows = ColdRows(
            machine,
            raft,
            host,
            row_reader,
            lambda responses: self.path.send_responses(responses),
            settings.max_wait_seconds,
        )
        inherited_keys = copy_prefixes(machine.select_pending_shifts(), KEY_DTYPE)
        self.path: RequestPath = RequestPath(
            machine, raft, host, settings, peers.arrays, self._cold_rows.arrays, len(inherited_keys)
        )
        path = self.path
        # Inherited prepares are sent again, so their time starts again.
        add_holds(path.state, inherited_keys, now, now, now)
        self._slow_requests = SlowRequestLog(path.state, path.registers)
        self.status = status = LogStatus(machine, raft, host, peers, path.registers)
        self.commands = commands = CommandQueue(raft, path.registers)
        self.lead_monitor = lead_monitor = LeadMonitor(machine, status, peers, commands)
        self._peer_clocks = PeerClocks(machine.region, raft, peers, lead_monitor.record_peer_times)
        self.commit_records = CommitRecords(raft, machine, path.registers)
        self.cold_start = ColdStart(machine, peers, commands.submit_command)
        self.queries = QueryScheduler(host)
        self.listings = LoopScheduler(host.get_monotonic_seconds, self.call_at_next_tick)
        self.curtailed_sites = CurtailedSites(machine, host)
        # By change_id, where the next repetition of a long acknowledgement or attestation starts.
        self.declaration_cursors: dict[str, Key] = {}
        self._scans = BackgroundScans(machine, host)
        self._revocations = Revocations(machine, host)
        self._protection = Protection(
            machine,
            peers,
            commands.submit_command,
        )
        self.proposer = Proposer(
            machine, raft, status, path, self._cold_rows, commands, self._scans
        )
        self._tick_callbacks: list[Callable[[bool], None]] = []
        # No line export whose pages this leader serves has started later.
        self.export_start_seconds = self.start_seconds = now
        peers.start_term(raft.epoch, raft.term, self._cold_rows.reset_stream)
        peers.bind_prefetch_stage(self._cold_rows.prefetch_stage)
        self.update_alliance(alliance)
        host.bind_leader_stages(path.stages)

    def update_alliance(self, alliance: Alliance) -> None:
        self._alliance = alliance
        self.status.update_alliance(alliance)
        self._slow_requests.region_names = [region.name for region in alliance.topology.regions]
        gateways = alliance.list_nodes(Role.GATEWAY, self._machine.region, includes_standby=True)
        self._machine.set_gateway_count(len(gateways))
        self.proposer.update_alliance(alliance)
        self.status.refresh_registers()

    def close(self) -> None:
        self._host.bind_leader_stages(None)
        self._machine.set_gateway_count(0)
        self.peers.end_term()
        self._cold_rows.close()
        self._slow_requests.close()
        self.queries.close()
        self.commands.close()
        self.commit_records.close()
        self._run_tick_callbacks(is_leading=False)

    def has_inherited_holds(self) -> bool:
        """Return whether an earlier leader may have answered for a shift that is not accepted."""
        machine = self._machine
        will_inherit = not answers_after_commit(machine.entry_version)
        if will_inherit and len(machine.select_pending_shifts()) > 0:
            return True
        return machine.get_register("inherited_count") > 0

    def get_monotonic_seconds(self) -> float:
        return self._host.get_monotonic_seconds()

    def record_export_start(self) -> None:
        self.export_start_seconds = self._host.get_monotonic_seconds()

    def find_lagging_peers(self, seconds: float) -> dict[int, float]:
        """Return the peers whose messages up to the monotonic time `seconds` may be unapplied.

        The value is a log time of the peer before which all of them are applied.
        """
        # The two regions' times can be wrong in opposite directions.
        offset_ms = self.status.get_time_ms() - 2 * MAX_TIME_ERROR_MS
        now = self._host.get_monotonic_seconds()
        return {
            peer: offset_ms - (now - complete_seconds) * 1000
            for peer, complete_seconds in self.peers.find_lagging_peers(seconds).items()
        }

    def call_at_next_tick(self, callback: Callable[[bool], None]) -> None:
        """Call back with True at the next tick, or with False if leadership ends before it."""
        self._tick_callbacks.append(callback)
        self._request_python_tick()

    def admit_requests(self, gateway_index: int, payload: bytes) -> int:
        """Return the status of the admission stage."""
        self.status.refresh_registers()
        return self.path.admit_requests(gateway_index, payload)

    def is_overloaded(self) -> bool:
        self.status.refresh_registers()
        return self.path.is_overloaded()

    def deliver_results(
        self, batch: Batch, log_index: int, change_results: list[ChangeResult]
    ) -> None:
        """Report the results of a batch that has just been applied."""
        self.status.refresh_registers()
        self.path.deliver_outputs(batch, log_index)
        self.commit_records.run_callbacks()
        self._revocations.track_rebuild()
        self.commands.report_results(batch, change_results)
        self._request_python_tick()

    def send_stream_messages(self) -> None:
        """Send what the entries that were just applied have put in the outboxes."""
        self.peers.send_new_messages()

    def synchronize_gateway(self, gateway_index: int) -> None:
        """Replace the gateway's set of unacknowledged revocations."""
        self._revocations.synchronize_gateway(gateway_index)
        self._request_python_tick()

    def finish_tick(self) -> None:
        """Run the timers that the `timer` stage leaves to Python."""
        status, registers, now = (
            self.status,
            self.path.registers,
            self._host.get_monotonic_seconds(),
        )
        registers.python_tick_seconds = math.inf
        peers_due_seconds = self.peers.finish_tick(now, registers.is_closed)
        if lost_mask := registers.lost_peer_mask:
            registers.lost_peer_mask = 0
            keys = _find_waiting_keys(self._machine, lost_mask)
            self.commands.add_commands(create_commands(Kind.TIME_OUT, self._machine.region, keys))
        self._protection.handle_tick()
        if not self._has_unproposed_commands():
            ended_rows = self._revocations.take_ended_rows()
            for command in create_commands(Kind.TIME_OUT, self._machine.region, ended_rows):
                self._add_scan_command(command)
            if next_command := self._scans.take_command(
                now, self.commands.list_unapplied_changes()
            ):
                self._add_scan_command(next_command)
        if is_unconfirmed := status.is_unconfirmed():
            self.cold_start.handle_tick(len(self._alliance.topology.regions))
        is_rolled_back = is_unconfirmed or status.is_rebuild_due() or status.detect_rollback()
        if not is_rolled_back:
            self._submit_old_refusals()
        if mask := registers.incomplete_gateway_mask:
            registers.incomplete_gateway_mask = 0
            self._revocations.synchronize_gateways(mask)
        self._revocations.send_next_rows(is_rolled_back=is_rolled_back)
        self._cold_rows.handle_tick()
        self._run_tick_callbacks(is_leading=True)
        self._peer_clocks.exchange_readings(self._alliance, now)
        status.clock_state = self._raft.get_clock_state()
        status.refresh_registers()
        self.commit_records.run_callbacks()
        self._slow_requests.handle_tick(now)
        is_steady = not (is_rolled_back or registers.rejection_reason) and registers.has_storage
        is_busy = self._revocations.is_scanning or self.commit_records.has_callbacks
        if is_busy or registers.has_rare_content or not is_steady:
            self._request_python_tick()
        registers.python_tick_seconds = min(
            registers.python_tick_seconds,
            peers_due_seconds,
            self._scans.get_due_seconds(),
            self._peer_clocks.next_exchange_seconds,
            now + _STORAGE_CHECK_SECONDS,
        )

    def _submit_old_refusals(self) -> None:
        """A rebuild may yet restore the record of a change that another token has applied."""
        machine = self._machine
        if (
            applies_version_7_rules(machine.entry_version)
            and machine.lines.refused_limits
            and machine.get_register("rebuilding_mask") == 0
        ):
            self.commands.submit_old_refusals(machine.lines.refused_limits)

    def _request_python_tick(self) -> None:
        self.path.registers.python_tick_seconds = 0.0

    def _run_tick_callbacks(self, *, is_leading: bool) -> None:
        callbacks, self._tick_callbacks = self._tick_callbacks, []
        for callback in callbacks:
            callback(is_leading)

    def _has_unproposed_commands(self) -> bool:
        has_rare_commands = bool(self.commands.commands) or self._cold_rows.has_commands
        return has_rare_commands or self.path.has_scan_command

    def _add_scan_command(self, command: LeaderCommand) -> None:
        if command.kind in SCAN_KINDS and not self.path.has_scan_command:
            self.path.load_scan_command(command)
        else:
            self.commands.add_commands([command])
