"""The `[raft]` table of the topology file."""

from typing import Annotated

import msgspec

_MIN_HEARTBEATS_PER_TIMEOUT = 4


class RaftSettings(msgspec.Struct, frozen=True, forbid_unknown_fields=True, kw_only=True):
    """Timers of each region's Raft group. Raise them if its replicas are over 10 ms apart."""

    heartbeat_ms: Annotated[int, msgspec.Meta(ge=1, le=250)] = 10
    # A follower starts an election after this long without its leader, or longer after stalls.
    election_timeout_ms: Annotated[int, msgspec.Meta(ge=10, le=1500)] = 60

    def __post_init__(self) -> None:
        if self.election_timeout_ms < _MIN_HEARTBEATS_PER_TIMEOUT * self.heartbeat_ms:
            raise ValueError(
                f"election_timeout_ms={self.election_timeout_ms} must be at least "
                f"{_MIN_HEARTBEATS_PER_TIMEOUT} times heartbeat_ms={self.heartbeat_ms}"
            )
