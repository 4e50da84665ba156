"""Exchanges clock readings with the other regions."""

from collections.abc import Callable

from cerise.config.alliance import Alliance
from cerise.raft.core.clock import ClockReading
from cerise.raft.member.member import RaftMember
from cerise.reservations.peers.peer_streams import PeerStreams

_EXCHANGE_SECONDS = 0.1
_READING_LIFETIME_SECONDS = 1.0


class PeerClocks:
    """The latest reading of each other region's leader.

    Readings go to every replica in the manifest and use no stream. A new or recovered region has
    its streams only after its first entry, and that entry needs the time.
    """

    def __init__(
        self,
        region: int,
        raft: RaftMember,
        peers: PeerStreams,
        record_peer_times: Callable[[dict[int, float]], None],
    ) -> None:
        self._region = region
        self._raft = raft
        self._peers = peers
        self._record_peer_times = record_peer_times
        self.next_exchange_seconds = 0.0

    def exchange_readings(self, alliance: Alliance, now: float) -> None:
        """If due, let the clock step to a time that the peers confirm, and send them a reading."""
        if now < self.next_exchange_seconds:
            return
        self.next_exchange_seconds = now + _EXCHANGE_SECONDS
        clock, regions = self._raft.clock, alliance.topology.regions
        peers = [peer for peer in range(len(regions)) if peer != self._region]
        readings, time_ms_by_peer = [], {}
        for peer in peers:
            reading, arrival_seconds = self._peers.get_reading(peer)
            is_recent = now < arrival_seconds + _READING_LIFETIME_SECONDS
            readings.append(reading if is_recent else ClockReading())
            if is_recent and reading.known_time_ms > 0:
                time_ms_by_peer[peer] = reading.known_time_ms + 1000 * (now - arrival_seconds)
        # The only region of an alliance confirms itself.
        clock.confirm_by_readings(now, readings or [clock.get_reading(now)])
        self._peers.send_reading(clock.get_reading(now))
        if clock.get_time_ms(now):
            self._record_peer_times(time_ms_by_peer)
