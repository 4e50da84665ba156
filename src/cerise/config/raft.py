"""The `[raft]` table of the topology file."""

import msgspec


class RaftSettings(msgspec.Struct, frozen=True, forbid_unknown_fields=True, kw_only=True):
    """Timers and sizes of every Raft group."""
