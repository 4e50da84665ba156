"""The `[raft]` table of the topology file."""

from typing import Annotated

import msgspec

from cerise.config.failover import (
    MAX_HEARTBEAT_MS,
    MIN_HEARTBEATS_PER_TIMEOUT,
    derive_failover_timers,
)

# The Raft slot of a region's standby, which follows the log from another region.
STANDBY_SLOT = 6
_DEFAULTS = derive_failover_timers()


class RaftSettings(msgspec.Struct, frozen=True, forbid_unknown_fields=True, kw_only=True):
    """Timers of each region's Raft group. Raise them if its replicas are over 5 ms apart."""

    heartbeat_ms: Annotated[int, msgspec.Meta(ge=1, le=MAX_HEARTBEAT_MS)] = _DEFAULTS.heartbeat_ms
    # A follower starts an election after this long without its leader.
    # If it is omitted, it follows `heartbeat_ms`.
    election_timeout_ms: Annotated[int, msgspec.Meta(ge=10, le=1500)] = 0

    def __post_init__(self) -> None:
        min_timeout_ms = MIN_HEARTBEATS_PER_TIMEOUT * self.heartbeat_ms
        if not self.election_timeout_ms:
            timeout_ms = max(min_timeout_ms, _DEFAULTS.election_timeout_ms)
            msgspec.structs.force_setattr(self, "election_timeout_ms", timeout_ms)
        elif self.election_timeout_ms < min_timeout_ms:
            raise ValueError(
                f"election_timeout_ms={self.election_timeout_ms} must be at least "
                f"{MIN_HEARTBEATS_PER_TIMEOUT} times heartbeat_ms={self.heartbeat_ms}"
            )


def derive_raft_settings(deadline_ms: int) -> RaftSettings:
    """Return the settings of a topology file without a `[raft]` table."""
    timers = derive_failover_timers(deadline_ms)
    return RaftSettings(
        heartbeat_ms=timers.heartbeat_ms, election_timeout_ms=timers.election_timeout_ms
    )
