"""Confirms a region's log after an election that had to trust the disks of restarted members.

Those disks may all be old copies. So the leader appends a marker to each stream. A peer that
acknowledges it with the same running hash has received nothing that this log lacks. Every peer
is needed, because a hold or a vote may have reached only one. A peer that is being recovered
confirms nothing (`Recovery.unverifiable_mask`).
"""

from collections.abc import Callable

import numpy as np

from cerise.protocol.codes import Kind
from cerise.protocol.records import Records
from cerise.reservations.leader.background_scans import create_commands
from cerise.reservations.peers.peer_streams import PeerStreams
from cerise.reservations.records import KEY_DTYPE
from cerise.reservations.recovery.phases import Phase
from cerise.reservations.state.batch import LeaderCommand
from cerise.reservations.state.state_machine import StateMachine
from cerise.reservations.table.shifts import CONFIRMATION_BIT


class ColdStart:
    """Belongs to one term. The next leader sends its own markers."""

    def __init__(
        self,
        machine: StateMachine,
        peers: PeerStreams,
        submit_command: Callable[[LeaderCommand, Callable[[bool], None]], None],
    ) -> None:
        self._machine = machine
        self._peers = peers
        self._submit_command = submit_command
        self._is_probing = self._is_confirming = False
        # The regions' epochs when the markers were sent. A new epoch or region needs new ones.
        self._probed_epochs: list[int] = []
        # By region, the sequence after its marker.
        self._end_sequences: list[int] = []

    def handle_tick(self, region_count: int) -> None:
        """Call while the log is unconfirmed, with the manifest's `region_count`."""
        if self._is_probing or self._is_confirming or self._machine.recovery.unverifiable_mask:
            return
        if self._probed_epochs != self._machine.streams.epochs:
            self._is_probing = True
            self._submit(Kind.PROBE_STREAMS, self._record_markers)
        else:
            # If a peer's hash differs, the next entry halts the region before any command.
            peers = self._list_confirming_peers()
            region_count = max(region_count, len(self._probed_epochs))
            # The lost entries, and the manifest on an old disk, may lack regions that were added.
            for peer in peers:
                region_count = max(region_count, self._peers.get_known_region_count(peer))
            awaits_votes = (self._select_holds()["awaited_mask"] != CONFIRMATION_BIT).any()
            if len(peers) >= region_count - 1 and not awaits_votes:
                self.confirm_log()

    def confirm_log(self) -> None:
        """Decide the holds from before the cold start, and then end it."""
        if not self._is_confirming:
            self._is_confirming = True
            self._decide_holds(is_committed=True)

    def _decide_holds(self, is_committed: bool) -> None:
        machine = self._machine
        if not is_committed or machine.recovery.phase != Phase.COLD_START:
            return
        if commands := create_commands(Kind.DECIDE_HOLD, machine.region, self._select_holds()):
            self._submit_command(commands[0], self._decide_holds)
        else:
            self._submit(Kind.CONFIRM_LOG, lambda _is_committed: None)

    def _select_holds(self) -> Records:
        rows = self._machine.select_pending_shifts()
        return rows.compress(rows["awaited_mask"] & CONFIRMATION_BIT != 0)

    def _submit(self, kind: Kind, callback: Callable[[bool], None]) -> None:
        (command,) = create_commands(kind, self._machine.region, np.zeros(1, KEY_DTYPE))
        self._submit_command(command, callback)

    def _record_markers(self, is_committed: bool) -> None:
        if is_committed:
            streams = self._machine.streams
            self._is_probing, self._probed_epochs = False, list(streams.epochs)
            self._end_sequences = [streams.get_positions(x)[1] for x in range(len(streams.epochs))]

    def get_awaited_mask(self) -> int:
        """Return a bit for each other region that has not acknowledged this term's marker."""
        return ~sum(
            1 << region for region in (self._machine.region, *self._list_confirming_peers())
        )

    def _list_confirming_peers(self) -> list[int]:
        if self._probed_epochs != self._machine.streams.epochs:
            return []
        return [
            peer
            for peer in self._peers.channel_peers
            if self._peers.is_acknowledged(peer, self._end_sequences[peer])
        ]
