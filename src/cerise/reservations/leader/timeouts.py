"""Decides when the source stops waiting for a vote."""

import numpy as np

from cerise.protocol.records import Records, copy_prefixes
from cerise.reservations.leader.request_path import RequestPath
from cerise.reservations.leader.stages import holds
from cerise.reservations.peers.peer_streams import PeerStreams
from cerise.reservations.records import KEY_DTYPE
from cerise.reservations.state.state_machine import StateMachine

_NO_KEYS = np.empty(0, KEY_DTYPE)


class Timeouts:
    """Belongs to one term."""

    def __init__(self, machine: StateMachine, path: RequestPath, timeout_seconds: float) -> None:
        self._machine = machine
        self._path = path
        self._timeout_seconds = timeout_seconds

    def take_expired_keys(
        self, now: float, peers: PeerStreams, protection_seconds: float
    ) -> Records:
        """Return the keys for a Kind.TIME_OUT directive.

        A shift that is due stays queued while every region that it awaits has a longer timeout.
        `protection_seconds` shortens the timeout of a silent region.
        """
        state, min_timeout_seconds = self._path.state, self._timeout_seconds - protection_seconds
        if (count := holds.count_undecided_holds(state, now - min_timeout_seconds)) == 0:
            return _NO_KEYS
        max_arrivals_seconds = np.full(len(self._machine.streams.epochs), now)
        for peer in peers.channel_peers:
            max_arrivals_seconds[peer] -= peers.get_vote_timeout_seconds(
                peer, now, protection_seconds
            )
        keys = np.empty(count, KEY_DTYPE)
        return keys[: holds.take_expired_holds(state, max_arrivals_seconds, keys)]

    def find_waiting_keys(self, region_mask: int) -> Records:
        """Return the keys of the shifts that await the vote of a region in `region_mask`."""
        pending = self._machine.select_pending_shifts()
        # These three are indexed by [shift, hop].
        regions = self._machine.routing.importers[pending["route"]].astype(np.int64)
        is_awaited = (pending["awaited_mask"][:, None] >> np.arange(regions.shape[1])) & 1
        is_selected = (region_mask >> regions) & 1
        return copy_prefixes(pending[(is_awaited & is_selected).any(axis=1)], KEY_DTYPE)
