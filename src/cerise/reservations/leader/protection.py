"""Chooses the regions that can protect an outcome (`transitions/protection.py`).

`stages/responses.py` withholds what shows an outcome until then.
"""

from collections.abc import Callable, Mapping

import numpy as np

from cerise.config.version_rules import protects_outcomes
from cerise.protocol.codes import Kind
from cerise.reservations.leader.bulk_work import create_directives
from cerise.reservations.leader.peer_channel import PeerChannel
from cerise.reservations.records import KEY_DTYPE
from cerise.reservations.state.batch import Chunk, Directive
from cerise.reservations.state.state_machine import StateMachine
from cerise.reservations.transitions.protection import find_stalled_releases

_MAX_STALLED_COUNT = 2048


def list_responsive_peers(channels: Mapping[int, PeerChannel], now: float) -> bytes:
    """Return `Batch.responsive_peers`."""
    peers = [peer for peer, channel in channels.items() if channel.is_responsive(now)]
    return bytes(sorted(peers, key=lambda peer: channels[peer].round_trip_seconds))


class Protection:
    """Belongs to one term."""

    def __init__(
        self,
        machine: StateMachine,
        channels: Mapping[int, PeerChannel],
        submit_directive: Callable[[Directive, Callable[[bool], None]], None],
        deadline_seconds: float,
    ) -> None:
        self._machine = machine
        self._channels = channels
        self._submit_directive = submit_directive
        self._deadline_seconds = deadline_seconds
        self._directive_count = 0
        self.responsive_peers = b""

    @property
    def delay_seconds(self) -> float:
        """The time that the protection of a timeout adds to its response, or 0 if unknown."""
        if not self.responsive_peers:
            return 0.0
        round_trip_seconds = self._channels[self.responsive_peers[0]].round_trip_seconds
        return round_trip_seconds if round_trip_seconds < self._deadline_seconds else 0.0

    def is_receipt_awaited(self, channel: PeerChannel) -> bool:
        """Return whether an entry with the peer's positions may protect an outcome."""
        return channel.has_unlogged_receipt and not self._machine.unprotected.is_empty

    def take_receipts(self) -> list[Chunk]:
        """Return an empty chunk of each peer whose awaited positions no other chunk has."""
        channels = filter(self.is_receipt_awaited, self._channels.values())
        return [chunk for channel in channels if (chunk := channel.take_empty_chunk()) is not None]

    def handle_tick(self, now: float) -> None:
        if protects_outcomes(self._machine.log_version):
            self.responsive_peers = list_responsive_peers(self._channels, now)
        if self._machine.unprotected.release_count > 0 and self._directive_count == 0:
            self._replace_witnesses()

    def _replace_witnesses(self) -> None:
        """Find a witness for each release whose receivers have stopped responding."""
        machine, keys = self._machine, np.empty(_MAX_STALLED_COUNT, KEY_DTYPE)
        responsive_mask = sum(1 << peer for peer in self.responsive_peers)
        count = responsive_mask and find_stalled_releases(machine.arrays, responsive_mask, keys)
        for directive in create_directives(Kind.REPLACE_WITNESS, machine.region, keys[:count]):
            self._directive_count += 1
            self._submit_directive(directive, self._finish_directive)

    def _finish_directive(self, _is_committed: bool) -> None:
        self._directive_count -= 1
