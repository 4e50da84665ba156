"""Exchanges clock readings with the other regions."""

from cerise.config.alliance import Alliance
from cerise.raft.core.clock import ClockReading
from cerise.raft.member.member import RaftMember
from cerise.reservations.host import ReplicaHost
from cerise.reservations.state.batch import Chunk, StreamFrame, encode_message

_EXCHANGE_SECONDS = 0.1
_READING_LIFETIME_SECONDS = 1.0
# Below the epochs of any stream and of an empty inbox, so the frame changes neither.
_NO_EPOCHS = (-2, -2)


class PeerClocks:
    """The latest reading of each other region's leader.

    Readings go to every replica in the manifest and use no stream. A new or recovered region has
    its streams only after its first entry, and that entry needs the time.
    """

    def __init__(self, region: int, raft: RaftMember, host: ReplicaHost) -> None:
        self._region = region
        self._raft = raft
        self._host = host
        self._reading_by_peer: dict[int, tuple[ClockReading, float]] = {}
        self._next_exchange_seconds = 0.0

    def record_reading(
        self, peer: int, reading: ClockReading, objection_time_ms: int, now: float
    ) -> None:
        if objection_time_ms:
            reading = reading._replace(known_time_ms=-objection_time_ms)
        self._reading_by_peer[peer] = reading, now + _READING_LIFETIME_SECONDS

    def exchange_readings(self, alliance: Alliance, now: float) -> None:
        """If due, let the clock step to a time that the peers confirm, and send them a reading."""
        if now < self._next_exchange_seconds:
            return
        self._next_exchange_seconds = now + _EXCHANGE_SECONDS
        clock, regions = self._raft.clock, alliance.topology.regions
        peers = [peer for peer in range(len(regions)) if peer != self._region]
        readings = []
        for peer in peers:
            reading, expiry_time = self._reading_by_peer.get(peer, (ClockReading(), 0.0))
            readings.append(reading if now < expiry_time else ClockReading())
        # The only region of an alliance confirms itself.
        clock.confirm_by_readings(now, readings or [clock.get_reading(now)])
        chunk = Chunk(self._region, _NO_EPOCHS, 0, 0, 0, 0, memoryview(b""))
        time_ms, unconfirmed_time_ms = clock.get_reading(now)
        reading = ClockReading(max(time_ms, 0), unconfirmed_time_ms)
        payload = encode_message(
            StreamFrame(self._raft.term, chunk, None, reading, objection_time_ms=max(-time_ms, 0))
        )
        for peer in peers:
            for slot in range(regions[peer].replica_count):
                self._host.send_to_peer(peer, slot, payload)
