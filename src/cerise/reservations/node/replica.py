"""One replica of a region's reservation log, without I/O.

A request's path: the `requests` stage queues it on the leader, `propose` puts it in an entry, Raft
commits that, `apply` decides it, and `deliver` sends the prepares. The votes come back through the
streams' frame stage, and pass through the last three again. A server's engine calls these stages
itself. The methods here call the same ones, and do what they leave to Python.
"""

from collections.abc import Callable, Sequence

import structlog

from cerise.config.alliance import Alliance, Role
from cerise.native.stages import OK
from cerise.protocol.records import (
    REQUEST_DTYPE,
)
from cerise.protocol.replica_wire import MAX_REQUESTS_PER_FRAME, FrameKind, Leadership
from cerise.raft.core.health import Dependency
from cerise.raft.interface import Entry, Snapshot
from cerise.raft.member.member import RaftMember
from cerise.reservations.host import ReplicaHost
from cerise.reservations.leader.cold.reader import RowReader
from cerise.reservations.leader.leader import RegionLeader
from cerise.reservations.peers.peer_streams import PeerStreams
from cerise.reservations.state.batch import encode_message
from cerise.reservations.state.entry_codec import decode_batch
from cerise.reservations.state.repair import serve_fetch
from cerise.reservations.state.snapshot_combination import combine_snapshots
from cerise.reservations.state.snapshot_repair import INDEX_REQUEST, SnapshotRepairer
from cerise.reservations.state.snapshots import restore_machine
from cerise.reservations.state.snapshotter import Snapshotter
from cerise.reservations.state.state_machine import StateMachine
from cerise.transport import ProtocolError

# In log time, how often `apply_entries` gets an entry even if the apply stage could take it.
_CHECK_PERIOD_MS = 100
# After this silence of a peer region, any of its replicas may be its leader.
_PEER_LEADER_TIMEOUT_SECONDS = 1.0

_logger = structlog.get_logger(__name__)


class Replica:
    """The Raft application. Only a leader, a count and the repair of a snapshot have timers."""

    def __init__(
        self, alliance: Alliance, region: int, raft: RaftMember, host: ReplicaHost, slot: int = 0
    ) -> None:
        self.alliance = alliance
        self.raft = raft
        raft.clock.has_peer_groups = True
        self.host = host
        self.machine = StateMachine(region)
        self.leader: RegionLeader | None = None
        self.row_reader = RowReader(host)
        raft.snapshot_store.can_request_offer = True
        raft.snapshot_store.request_snapshot_repair = self._start_snapshot_repair
        raft.snapshot_store.combine_snapshots = combine_snapshots
        self._snapshot_repairer: SnapshotRepairer | None = None
        regions = alliance.topology.regions
        # The replicas of a region take turns, and so do regions, which may share machines.
        self._snapshot_phase = (slot + region / len(regions)) / regions[region].replica_count
        self._snapshotter = Snapshotter(self.machine, raft, host, self._snapshot_phase)
        self.peers = PeerStreams(self.machine, raft.shared, host, alliance)
        raft.bind_stages(apply=self.machine.apply_stage)
        self._corrupt_names: list[str] = []

    @property
    def applied_index(self) -> int:
        return self.machine.applied_index

    @property
    def has_corrupt_files(self) -> bool:
        """Whether a sealed file that is in use awaits its repair, as of the last entry."""
        return bool(self._corrupt_names)

    def handle_requests(self, gateway_index: int, payload: bytes) -> None:
        """Take a gateway's frame. A replica that does not lead drops it."""
        if self.leader is not None and self.leader.admit_requests(gateway_index, payload) != OK:
            raise ProtocolError(
                f"a request frame of {len(payload)} bytes is not 1 to {MAX_REQUESTS_PER_FRAME} "
                f"records of {REQUEST_DTYPE.itemsize} bytes"
            )

    def handle_stream_frame(self, peer: int, slot: int, payload: bytes) -> None:
        """Take a frame whose sender's certificate names the replica `slot` of the region `peer`."""
        self.peers.handle_frame(peer, slot, payload)
        if self.leader is not None:
            self.leader.status.raise_version(self.peers.control.log_version)
            self.leader.path.perform_effects()

    def handle_fetch(self, request: bytes, reply: Callable[[bytes | None], None]) -> None:
        """Answer another replica's `ReplicaHost.call_member`."""
        if self._snapshot_repairer is not None:
            self._snapshot_repairer.serve_fetch(request, reply)
        elif request == INDEX_REQUEST:
            reply(None)
        else:
            serve_fetch(self.machine, self.host, request, reply)

    def take_proposal(self) -> bytes | None:
        return None if self.leader is None else self.leader.proposer.take_proposal()

    def apply_entries(self, entries: Sequence[Entry]) -> None:
        if self.leader is not None and entries[-1].term != self.leader.term:
            self._end_leadership()
        self.machine.schedule_check(entries[-1].time_ms + _CHECK_PERIOD_MS)
        for entry in entries:
            if entry.is_cold_start:
                self.machine.recovery.begin_cold_start()
            if entry.payload:
                self._apply_entry(entry)
            self.machine.applied_index = entry.log_index
        if self.leader is not None:
            self.leader.send_stream_messages()
        self._advance_counts()
        self._report_storage()
        if self.host.files.corrupt_names:
            self._snapshotter.repair_files()
        interval_seconds = self.alliance.topology.reservations.snapshot_interval_seconds
        self._snapshotter.start_snapshot_if_due(self.applied_index, interval_seconds)

    def deliver_entry(self, entry: Entry) -> None:
        """Send the results of an entry that the `apply` stage has applied."""
        if self.leader is not None:
            self.leader.path.deliver_entry(entry.payload, entry.log_index)

    def _apply_entry(self, entry: Entry) -> None:
        if self.machine.try_entry(entry.payload, entry.log_index, entry.time_ms):
            self.deliver_entry(entry)
            return
        batch = decode_batch(entry.payload)
        self._snapshotter.reserve_room(self.applied_index, batch)
        change_results = self.machine.apply_batch(batch, entry.time_ms)
        if self.leader is not None:
            self.leader.deliver_results(batch, entry.log_index, change_results)

    def restore_snapshot(self, snapshot: Snapshot) -> None:
        self._end_leadership()
        if self._snapshot_repairer is not None:
            self._snapshot_repairer.close()
            self._snapshot_repairer = None
        self.machine.usage_counts.close()
        self.machine = restore_machine(
            self.machine.region, snapshot, self.host.files, self.alliance.start_time_seconds
        )
        self.machine.applied_index = snapshot.log_index
        self.peers.replace_machine(self.machine)
        self.raft.bind_stages(apply=self.machine.apply_stage)
        self._snapshotter.close()
        self._snapshotter = Snapshotter(self.machine, self.raft, self.host, self._snapshot_phase)

    def handle_leadership_change(self) -> None:
        if self.leader is not None and self.raft.is_leader and self.leader.term == self.raft.term:
            return
        self._end_leadership()
        if self.raft.core.is_failing_over(self.host.get_monotonic_seconds()):
            self.peers.send_notices()
        if self.raft.is_leader:
            self.leader = RegionLeader(
                self.machine, self.raft, self.host, self.alliance, self.peers, self.row_reader
            )
        for gateway_index in self._list_gateway_indexes():
            self.synchronize_gateway(gateway_index)
        self.handle_tick()

    def handle_tick(self) -> None:
        if self._snapshot_repairer is not None:
            self.host.schedule_tick()
            self._snapshot_repairer.advance()
        self._advance_counts()
        if self.leader is not None:
            self.host.schedule_tick()
            if self.leader.path.run_timers() == OK:
                self.leader.path.perform_effects()
            else:
                # A term's first tick scans the live table, and the other regions await this leader.
                self.host.flush_frames_now()
                self.finish_timer()

    def finish_timer(self) -> None:
        """Do what the `timer` stage has left to Python."""
        if self.leader is not None:
            self.leader.finish_tick()
            self.leader.path.perform_effects()
            self._report_storage()
            if self._corrupt_names:
                # Each step of a repair awaits an entry, and Raft resigns if none commits for long.
                self.leader.path.registers.is_periodic_entry_due = True

    def synchronize_gateway(self, gateway_index: int) -> None:
        """Bring a gateway up to date, after it has connected or the leader has changed."""
        self._announce_leadership(gateway_index)
        if self.leader is not None:
            self.leader.synchronize_gateway(gateway_index)

    def get_peer_leader_slot(self, peer: int) -> int:
        return self.peers.get_leader_slot(peer)

    def handle_peer_connected(self, peer: int, slot: int) -> None:
        """Send again what a previous connection to that replica may have lost."""
        self.peers.rewind(peer, slot)

    def update_alliance(self, alliance: Alliance) -> None:
        self.alliance = alliance
        self.peers.update_alliance(alliance)
        if self.leader is not None:
            self.leader.update_alliance(alliance)

    def can_store_shifts(self) -> bool:
        """Return False after a failed seal, or on a leader that rejects shifts until it seals."""
        is_rejecting = self.leader is not None and self.machine.store.is_sealing_behind
        return not (is_rejecting or self._snapshotter.has_seal_failed)

    def update_connections(self, connected_names: set[str]) -> None:
        """Tell Raft which connections this replica lacks, and which ones a leader needs."""
        alliance, now = self.alliance, self.host.get_monotonic_seconds()
        names = {node.name for node in alliance.list_nodes(Role.GATEWAY, self.machine.region)}
        # Sites move to any gateway that has a leader.
        dependencies = [Dependency(frozenset(names))]
        for peer in range(len(alliance.topology.regions)):
            if peer == self.machine.region:
                continue
            replicas = alliance.list_possible_leaders(peer)
            names.update(node.name for node in replicas)
            slot = self.peers.get_leader_slot(peer)
            if now - self.peers.get_contact_seconds(peer) < _PEER_LEADER_TIMEOUT_SECONDS:
                leaders = [node for node in replicas if node.index == slot]
            else:
                leaders = [node for node in replicas if node.name not in connected_names]
            if leaders:
                dependencies.append(Dependency(frozenset(node.name for node in leaders)))
        self.raft.report_connections(names - connected_names, dependencies)

    def _advance_counts(self) -> None:
        """A follower counts too, so that an election does not restart a count."""
        if self.leader is None:
            counts = self.machine.usage_counts
            counts.advance(self.machine, self.host, self.host.get_monotonic_seconds())
            if counts.is_counting:
                self.host.schedule_tick()

    def _start_snapshot_repair(self, snapshot: Snapshot, missing_names: frozenset[str]) -> None:
        self._snapshot_repairer = SnapshotRepairer(
            self.machine.region, self.raft, self.host, snapshot, missing_names
        )
        self.host.schedule_tick()

    def _report_storage(self) -> None:
        store, reported_names = self.machine.store, self.host.files.corrupt_names
        # A read that races with a merge reports a file that is no longer in use.
        files = store.file_set.files if reported_names else ()
        corrupt_names = [file.name for file in files if file.name in reported_names]
        if corrupt_names and corrupt_names != self._corrupt_names:
            _logger.error("sealed files are unreadable and await repair", names=corrupt_names)
        self._corrupt_names = corrupt_names
        is_degraded = bool(corrupt_names) or self._snapshotter.has_seal_failed
        self.raft.report_storage(not store.is_sealing_behind, is_degraded)

    def _list_gateway_indexes(self) -> list[int]:
        nodes = self.alliance.list_nodes(Role.GATEWAY, self.machine.region, includes_standby=True)
        return [node.index for node in nodes]

    def _announce_leadership(self, gateway_index: int) -> None:
        time_ms = self.raft.clock.get_time_ms(self.host.get_monotonic_seconds())
        leadership = Leadership(self.raft.epoch, self.raft.term, self.leader is not None, time_ms)
        self.host.send_to_gateway(gateway_index, FrameKind.LEADERSHIP, encode_message(leadership))

    def _end_leadership(self) -> None:
        leader, self.leader = self.leader, None
        if leader is not None:
            leader.close()
