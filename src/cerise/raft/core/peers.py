"""What a member has last heard of each other member."""

import math

from cerise.raft.core.messages import DiskState
from cerise.raft.core.registers import ContactRegisters

# A connection that closes after a longer silence has timed out, and its peer may still run.
_MAX_SILENCE_BEFORE_RESET_SECONDS = 1.0


class PeerContact(ContactRegisters):
    # When the peer's process was seen to end.
    reset_time = -math.inf
    # Until then the slot is passing to a successor, which a fence would make rejoin.
    handover_end_time = -math.inf
    # From the last answer of the peer's current incarnation to a vote request.
    disk_state: DiskState | None = None
    is_recovering = True

    def record_disconnect(self, now: float, idle_seconds: float) -> None:
        if idle_seconds < _MAX_SILENCE_BEFORE_RESET_SECONDS:
            self.reset_time = now
