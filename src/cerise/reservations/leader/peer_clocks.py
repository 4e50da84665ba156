"""Compares the region's clocks with those of the other regions."""

from collections.abc import Collection

from cerise.raft.core.clock import ClockReading, LogClock

_READING_LIFETIME_SECONDS = 1.0


class PeerClocks:
    """The latest reading of each other region's leader."""

    def __init__(self) -> None:
        self._reading_by_peer: dict[int, tuple[ClockReading, float]] = {}

    def record_reading(self, peer: int, reading: ClockReading, now: float) -> None:
        self._reading_by_peer[peer] = reading, now + _READING_LIFETIME_SECONDS

    def confirm_clock(self, clock: LogClock, peers: Collection[int], now: float) -> None:
        """Let `clock` step if most of `peers` confirm that. A lone region confirms itself."""
        readings = []
        for peer in peers:
            reading, expiry_time = self._reading_by_peer.get(peer, (ClockReading(), 0.0))
            readings.append(reading if now < expiry_time else ClockReading())
        clock.confirm_by_readings(now, readings or [clock.get_reading(now)])
