"""What a member reports about itself."""

import msgspec

from cerise.raft.core.clock import ClockState


class MemberStatus(msgspec.Struct, frozen=True):
    """A member's state for monitoring."""

    is_leader: bool
    leader_slot: int | None
    is_recovering: bool
    is_disk_stalled: bool
    disk_state: str
    needs_resumption: bool
    clock_state: ClockState
    clock_error_seconds: float
    epoch: int
    term: int
    last_index: int
    durable_index: int
    commit_index: int
    applied_index: int
    snapshot_index: int
    election_count: int
    election_timeout_seconds: float
    installed_snapshot_count: int
    write_count: int
    write_seconds: float
