"""Tells whether the region's log can be trusted, and whether it can grow."""

import math

import numpy as np
from numpy.typing import NDArray

from cerise.config.alliance import Alliance
from cerise.config.version_rules import confirms_cold_start
from cerise.protocol.records import Records
from cerise.raft.member.member import RaftMember
from cerise.reservations.host import ReplicaHost
from cerise.reservations.leader.peer_streams import PeerStreams
from cerise.reservations.state.state_machine import StateMachine


class LogStatus:
    """The rare states in which a leader admits, proposes or delivers less than usual."""

    def __init__(
        self, machine: StateMachine, raft: RaftMember, host: ReplicaHost, peers: PeerStreams
    ) -> None:
        self._machine = machine
        self._raft = raft
        self._host = host
        self._peers = peers
        # The cluster version of the next entry. Only `raise_version` changes it.
        self.entry_version = max(machine.log_version, peers.get_max_log_version())
        self.clock_state = raft.get_clock_state()
        # The latest ID time that a rolled-back log can have admitted, once this leader knows of it.
        self._lost_id_ceiling_ms = math.inf
        self._admission_window_seconds = 0

    def update_alliance(self, alliance: Alliance) -> None:
        self.raise_version(alliance.active_version)
        self._admission_window_seconds = alliance.topology.reservations.admission_window_seconds

    def raise_version(self, version: int) -> None:
        """Write every further entry in at least the cluster `version`, which must be active.

        Another region's frame proves an activation as well as the manifest does, and may come
        first. Waiting for the manifest would stall that region's shifts.
        """
        if version > self.entry_version:
            self.entry_version = version

    def get_time_ms(self) -> int:
        """Return the log time that an entry would get now."""
        time_ms = self._raft.clock.get_time_ms(self._host.get_monotonic_seconds())
        return max(time_ms, self._machine.get_register("log_time_ms"))

    def has_storage(self) -> bool:
        return self._host.has_free_disk and not self._machine.store.is_sealing_behind

    def is_rebuild_due(self) -> bool:
        """Until its first batch, a recovered region's state does not show the recovery."""
        return self._machine.streams.get_own_epoch() < self._raft.epoch

    def detect_rollback(self) -> bool:
        """Return whether the region's log has lost entries, or else this leader is deposed."""
        is_recorded = self._machine.region in self._machine.streams.halted_regions
        is_recorded &= self._machine.streams.get_own_epoch() == self._raft.epoch
        return is_recorded or self._peers.detect_rollback()

    def is_rolled_back(self) -> bool:
        """Like `detect_rollback`, once a committed entry has halted a stream."""
        return bool(self._machine.streams.halted_regions) and self.detect_rollback()

    def is_unconfirmed(self) -> bool:
        """Return whether the log may be an old copy, which no peer has contradicted so far."""
        return (
            self._machine.recovery.cold_region_count > 0
            and confirms_cold_start(self.entry_version)
            and not self.is_rebuild_due()
            and self._machine.region not in self._machine.streams.halted_regions
        )

    def record_rollback(self) -> None:
        """Note that no ID beyond the present admission window can be in the lost entries."""
        ceiling_ms = self.get_time_ms() + 1000 * self._admission_window_seconds
        self._lost_id_ceiling_ms = min(self._lost_id_ceiling_ms, ceiling_ms)

    def mark_later_ids(self, records: Records) -> NDArray[np.bool_]:
        """Return for each record whether its ID is too late for the lost log, and so refused."""
        are_all_halted = self._machine.region in self._machine.streams.halted_regions
        return np.asarray(are_all_halted & (records["id_high"] >> 16 > self._lost_id_ceiling_ms))
