"""Times out holds, and revocations whose intervals have passed, on the monotonic clock."""

from collections import deque
from collections.abc import Mapping

import numpy as np

from cerise.protocol.records import (
    Records,
    copy_prefixes,
    view_bytes,
)
from cerise.reservations.leader.peer_channel import PeerChannel
from cerise.reservations.leader.planning import find_awaited_regions
from cerise.reservations.records import (
    KEY_DTYPE,
)
from cerise.reservations.state.state_machine import StateMachine


class Timeouts:
    """A queue of shift keys by arrival. A key stays queued after its shift is decided."""

    def __init__(self, machine: StateMachine, timeout_seconds: float, now: float) -> None:
        self._machine = machine
        self._timeout_seconds = timeout_seconds
        self._holds: deque[tuple[float, bytes]] = deque()
        # Inherited prepares are sent again, so their time starts again.
        inherited = machine.select_pending_shifts()
        self.add_holds(copy_prefixes(inherited, KEY_DTYPE), now)

    def add_holds(self, keys: Records, arrival_seconds: float) -> None:
        self._holds.append((arrival_seconds, bytes(view_bytes(keys))))

    def take_expired_keys(
        self, now: float, channels: Mapping[int, PeerChannel], protection_seconds: float
    ) -> Records:
        """Return the keys for a Kind.TIME_OUT directive.

        A shift that is due stays queued while every region that it awaits has a longer timeout.
        `protection_seconds` shortens the timeout of a silent region.
        """
        machine = self._machine
        due, min_timeout_seconds = [], self._timeout_seconds - protection_seconds
        while self._holds and self._holds[0][0] + min_timeout_seconds <= now:
            due.append(self._holds.popleft())
        if not due:
            return np.empty(0, KEY_DTYPE)
        keys = np.frombuffer(bytearray().join(part for _, part in due), KEY_DTYPE)
        awaited_masks = np.zeros(len(keys), np.int64)
        if not find_awaited_regions(
            machine.table, machine.routing.importers, machine.region, keys, awaited_masks
        ):
            return keys[:0]
        arrivals = np.repeat(
            [seconds for seconds, _ in due], [len(part) // KEY_DTYPE.itemsize for _, part in due]
        )
        is_expired = np.zeros(len(keys), np.bool_)
        for peer in range(len(machine.streams.epochs)):
            channel = channels.get(peer)
            timeout_seconds = (
                channel.get_vote_timeout_seconds(now, protection_seconds) if channel else 0.0
            )
            is_expired |= (awaited_masks >> peer & 1 != 0) & (arrivals + timeout_seconds <= now)
        is_waiting = (awaited_masks != 0) & ~is_expired
        for seconds in sorted(set(arrivals[is_waiting].tolist()), reverse=True):
            self._holds.appendleft((seconds, keys[is_waiting & (arrivals == seconds)].tobytes()))
        return keys[is_expired]

    def find_waiting_keys(self, region_mask: int) -> Records:
        """Return the keys of the shifts that await the vote of a region in `region_mask`."""
        pending = self._machine.select_pending_shifts()
        # These three are indexed by [shift, hop].
        regions = self._machine.routing.importers[pending["route"]].astype(np.int64)
        is_awaited = (pending["awaited_mask"][:, None] >> np.arange(regions.shape[1])) & 1
        is_selected = (region_mask >> regions) & 1
        return copy_prefixes(pending[(is_awaited & is_selected).any(axis=1)], KEY_DTYPE)
