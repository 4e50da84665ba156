"""Times out holds, and revocations whose intervals have passed, on the monotonic clock."""

from collections import deque

import numpy as np

from cerise.protocol.records import (
    Records,
    copy_prefixes,
    view_bytes,
)
from cerise.reservations.kernels.planning import retain_pending
from cerise.reservations.records import (
    KEY_DTYPE,
)
from cerise.reservations.state_machine import StateMachine


class Timeouts:
    """A queue of shift keys by deadline. A key stays queued after its shift is decided."""

    def __init__(self, machine: StateMachine, timeout_seconds: float, now: float) -> None:
        self._machine = machine
        self._timeout_seconds = timeout_seconds
        self._holds: deque[tuple[float, bytes]] = deque()
        # Inherited prepares are sent again, so their time starts again.
        inherited = machine.select_pending_shifts()
        self.add_holds(copy_prefixes(inherited, KEY_DTYPE), now)

    def add_holds(self, keys: Records, arrival_seconds: float) -> None:
        self._holds.append((arrival_seconds + self._timeout_seconds, bytes(view_bytes(keys))))

    def take_expired_keys(self, now: float) -> Records:
        """Return the keys for a Kind.TIME_OUT directive."""
        machine = self._machine
        expired = bytearray()
        while self._holds and self._holds[0][0] <= now:
            expired += self._holds.popleft()[1]
        if expired:
            keys = np.frombuffer(expired, KEY_DTYPE)
            return keys[: retain_pending(machine.store.table, machine.region, keys)]
        return np.empty(0, KEY_DTYPE)

    def find_waiting_keys(self, region_mask: int) -> Records:
        """Return the keys of the shifts that await the vote of a region in `region_mask`."""
        pending = self._machine.select_pending_shifts()
        # These three are indexed by [shift, hop].
        regions = self._machine.routing.importers[pending["route"]].astype(np.int64)
        is_awaited = (pending["awaited_mask"][:, None] >> np.arange(regions.shape[1])) & 1
        is_selected = (region_mask >> regions) & 1
        return copy_prefixes(pending[(is_awaited & is_selected).any(axis=1)], KEY_DTYPE)
