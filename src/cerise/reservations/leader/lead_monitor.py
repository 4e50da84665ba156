"""Measures the leads of `recovery/time_leads.py`, and commits those that have changed."""

from collections import defaultdict, deque

import numpy as np

from cerise.config.version_rules import applies_version_7_rules
from cerise.protocol.codes import TIMESTAMP_COUNTER_BITS, Kind
from cerise.reservations.leader.background_scans import create_commands
from cerise.reservations.leader.commands import CommandQueue
from cerise.reservations.leader.log_status import LogStatus
from cerise.reservations.peers.peer_streams import PeerStreams
from cerise.reservations.records import KEY_DTYPE
from cerise.reservations.recovery.time_leads import LEAD_TOLERANCE_MS, MAX_LEAD_MS
from cerise.reservations.state.state_machine import StateMachine

# A delayed reading overstates the lead, so the least of this many counts.
_SAMPLE_COUNT = 5
# With fewer samples, only a larger error is corrected. No recovery is this fast.
_EARLY_TOLERANCE_MS = 500
# After this many exchanges of readings, the event feed no longer waits for a peer.
_MAX_AWAITED_EXCHANGE_COUNT = 10


class LeadMonitor:
    """Belongs to one term."""

    def __init__(
        self, machine: StateMachine, status: LogStatus, peers: PeerStreams, commands: CommandQueue
    ) -> None:
        self._machine = machine
        self._peers = peers
        self._status = status
        self._commands = commands
        self._samples_by_peer: dict[int, deque[float]] = defaultdict(
            lambda: deque(maxlen=_SAMPLE_COUNT)
        )
        self._is_committing = False
        self._exchange_count = 0
        # By peer whose sent lead is right, a sequence after the message with that lead.
        self._end_sequences: dict[int, int] = {}

    def permits_cursors(self) -> bool:
        """Return False in a term's first second of service, until a peer has stored the right lead.

        The region's time may just have been set, and a recovery would then start before a cursor.
        """
        return (
            self._exchange_count >= _MAX_AWAITED_EXCHANGE_COUNT
            or not self._peers.channel_peers
            or self._status.clock_state == "unknown"
            or not applies_version_7_rules(self._machine.entry_version)
            or any(self._peers.is_acknowledged(*each) for each in self._end_sequences.items())
        )

    def record_peer_times(self, time_ms_by_peer: dict[int, float]) -> None:
        """Take the present time of each peer whose running clock was read recently."""
        machine, status = self._machine, self._status
        is_current = not (status.is_rebuild_due() or status.is_unconfirmed())
        is_current &= not (machine.get_register("rebuilding_mask") or status.is_rolled_back())
        if not (is_current and applies_version_7_rules(machine.entry_version)):
            return
        self._exchange_count += 1
        own_time_ms = max(
            status.get_time_ms(), machine.get_register("timestamp") >> TIMESTAMP_COUNTER_BITS
        )
        sent_leads_ms = machine.register_array["sent_leads_ms"][0, : len(machine.streams.epochs)]
        keys = []
        for peer, time_ms in time_ms_by_peer.items():
            samples = self._samples_by_peer[peer]
            samples.append(own_time_ms - time_ms)
            tolerance_ms = (
                LEAD_TOLERANCE_MS if len(samples) == _SAMPLE_COUNT else _EARLY_TOLERANCE_MS
            )
            if peer < len(sent_leads_ms):
                lead_ms = min(max(round(min(samples)), -MAX_LEAD_MS), MAX_LEAD_MS)
                if abs(lead_ms - sent_leads_ms[peer]) > tolerance_ms:
                    keys.append((0, lead_ms + MAX_LEAD_MS, peer))
                    self._end_sequences.pop(peer, None)
                else:
                    self._end_sequences.setdefault(peer, machine.streams.get_positions(peer)[1])
        if keys and not self._is_committing:
            self._is_committing = True
            (command,) = create_commands(Kind.SEND_LEAD, machine.region, np.array(keys, KEY_DTYPE))
            self._commands.submit_command(command, self._finish_command)

    def _finish_command(self, _is_committed: bool) -> None:
        self._is_committing = False
