"""Tells whether the region's log can be trusted, and whether it can grow."""

from cerise.config.alliance import Alliance
from cerise.config.version_rules import applies_version_7_rules, confirms_cold_start
from cerise.protocol.codes import Reason
from cerise.raft.core.clock import UNUSABLE_CLOCK_STATES
from cerise.raft.member.member import RaftMember
from cerise.reservations.host import ReplicaHost
from cerise.reservations.leader.stages.state import LeaderRegisters
from cerise.reservations.peers.peer_streams import PeerStreams
from cerise.reservations.recovery.leases import NO_LEASE_BIT
from cerise.reservations.state.line_settings import LIMIT_SUBJECT
from cerise.reservations.state.state_machine import StateMachine

_MAX_TIME_MS = 2**63 - 1


class LogStatus:
    """The rare states in which a leader admits, proposes or delivers less than usual."""

    def __init__(
        self,
        machine: StateMachine,
        raft: RaftMember,
        host: ReplicaHost,
        peers: PeerStreams,
        registers: LeaderRegisters,
    ) -> None:
        self._machine = machine
        self._raft = raft
        self._host = host
        self._peers = peers
        self._registers = registers
        registers.entry_version = max(machine.log_version, peers.control.log_version)
        self.clock_state = raft.get_clock_state()
        # The latest ID time that a rolled-back log can have admitted, once this leader knows of it.
        self._lost_id_ceiling_ms = _MAX_TIME_MS
        self._admission_window_seconds = 0
        self._leased_timestamp = 0
        # By direction, the owners that have joined.
        self._joined_owners: dict[int, int] = {}

    def update_alliance(self, alliance: Alliance) -> None:
        self.raise_version(alliance.active_version)
        self._admission_window_seconds = alliance.topology.reservations.admission_window_seconds
        joined_regions = alliance.list_joined_regions()
        self._joined_owners = {
            direction: item.source
            for direction, item in enumerate(alliance.topology.list_directions())
            if item.source in joined_regions
        }

    def raise_version(self, version: int) -> None:
        """Write every further entry in at least the cluster `version`, which must be active.

        Another region's frame proves an activation as well as the manifest does, and may come
        first. Waiting for the manifest would stall that region's shifts.
        """
        self._registers.entry_version = max(self._registers.entry_version, version)

    def get_time_ms(self) -> int:
        """Return the log time that an entry would get now."""
        time_ms = self._raft.clock.get_time_ms(self._host.get_monotonic_seconds())
        return max(time_ms, self._machine.get_register("log_time_ms"))

    def has_storage(self) -> bool:
        return self._host.has_free_disk and not self._machine.store.is_sealing_behind

    def is_rebuild_due(self) -> bool:
        """Until its first batch, a recovered region's state does not show the recovery."""
        return self._machine.streams.get_own_epoch() < self._raft.epoch

    def may_lack_line_changes(self) -> bool:
        """Return whether the recovered copy may lack line changes that no peer has stored.

        A log treats its settings as replicated from its first entry of cluster version 6, also if
        it has lost entries of version 5. It applies no message of a peer that has seen those
        entries, so it then lacks that peer's limits. A region that was added later has seen none.
        """
        machine = self._machine
        may_be_rolled_back = machine.recovery.cold_region_count > 0
        if not applies_version_7_rules(self._registers.entry_version):
            # A false positive would revoke shifts, so a confirmed log counts only if it has halted.
            may_be_rolled_back &= not machine.recovery.was_log_confirmed
        may_be_rolled_back |= bool(machine.streams.halted_regions)
        if not (self.is_rebuild_due() and may_be_rolled_back and machine.lines.is_replicated):
            return False
        copies = machine.line_replication.copies
        # Forwarded offers of sinks also create a copy, but without the limits of lines.
        replicated_owners = {
            owner
            for direction, owner in self._joined_owners.items()
            if owner in copies and copies[owner].count_steps(direction, LIMIT_SUBJECT) > 0
        }
        missing_owners = {*self._joined_owners.values()} - {machine.region, *replicated_owners}
        return any(owner < machine.recovery.version_5_region_count for owner in missing_owners)

    def awaits_old_lease(self) -> bool:
        """Return whether new IDs are rejected, because a replaced group may still answer them."""
        return self.get_time_ms() < self._machine.get_register("admission_floor_ms")

    def update_leased_timestamp(self) -> int:
        """Return the latest timestamp that this leader has seen under a lease, or 0.

        A group that has replaced this one may have events before any later timestamp.
        """
        if not self._machine.get_register("unreachable_mask") & NO_LEASE_BIT:
            self._leased_timestamp = self._machine.get_register("timestamp")
        return self._leased_timestamp

    def detect_rollback(self) -> bool:
        """Return whether the region's log has lost entries, or else this leader is deposed."""
        return self._is_halted() or self._peers.detect_rollback()

    def is_rolled_back(self) -> bool:
        """Like `detect_rollback`, once a committed entry has halted a stream."""
        return bool(self._machine.streams.halted_regions) and self.detect_rollback()

    def is_unconfirmed(self) -> bool:
        """Return whether the log may be an old copy, which no peer has contradicted so far."""
        return (
            self._machine.recovery.cold_region_count > 0
            and confirms_cold_start(self._registers.entry_version)
            and not self.is_rebuild_due()
            and self._machine.region not in self._machine.streams.halted_regions
        )

    def refresh_registers(self) -> None:
        """Tell the kernels of these states. Call at each tick, and after Python has applied."""
        machine, registers = self._machine, self._registers
        self.update_leased_timestamp()
        clock_state, is_unconfirmed = self.clock_state, self.is_unconfirmed()
        if clock_state in UNUSABLE_CLOCK_STATES:
            registers.rejection_reason = Reason.NO_LEADER
        else:
            registers.rejection_reason = Reason.REBUILDING if is_unconfirmed else Reason.NONE
        registers.has_rare_content |= clock_state == "unknown"
        # A region that is ahead takes no line changes, and an old log may have lost some.
        registers.is_closed = clock_state == "ahead" or is_unconfirmed
        registers.is_halted = self._is_halted()
        registers.has_storage = self.has_storage()
        registers.is_rolled_back = self.is_rolled_back()
        if registers.is_rolled_back:
            ceiling_ms = self.get_time_ms() + 1000 * self._admission_window_seconds
            self._lost_id_ceiling_ms = min(self._lost_id_ceiling_ms, ceiling_ms)
            # A later ID is refused only once every stream has halted.
            are_all_halted = machine.region in machine.streams.halted_regions
            registers.lost_id_ceiling_ms = (
                self._lost_id_ceiling_ms if are_all_halted else _MAX_TIME_MS
            )

    def _is_halted(self) -> bool:
        """Return whether an entry of this epoch has recorded a rollback."""
        streams = self._machine.streams
        return self._machine.region in streams.halted_regions and not self.is_rebuild_due()
