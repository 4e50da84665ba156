"""Messages between a gateway and the replicas of its region.

A gateway keeps a connection to every replica and sends requests to the one that announced
leadership in the highest term. Requests are idempotent, so it resends all unanswered ones when
the leader changes. It authenticates and authorizes; the replica validates every field.
"""

from enum import IntEnum

import msgspec

MAX_REQUESTS_PER_FRAME = 16_384
# A gateway's `route_mask` for a request that must be decided after the one before it. Otherwise 0.
CONTINUES_BATCH_MASK = 1
# The transport call that carries a `control.ControlCall` and its result, in MessagePack.
CONTROL_CALL_METHOD = 48
# An empty call, after which the replica sends SHIFT_CHANGES on this connection while it leads.
SUBSCRIBE_CHANGES_METHOD = 53
# From a gateway to any replica: a hash of nonces. The result is a `key_proofs.Endorsement`.
ENDORSE_KEY_METHOD = 60
# From an administrator to the leader: end a cold start. The result is whether one is pending.
CONFIRM_LOG_METHOD = 50
# The payload of a RESET_REVOCATIONS frame during a rebuild.
REBUILDING_PAYLOAD = b"\x01"


class FrameKind(IntEnum):
    """Transport frame kinds."""

    # Gateway to leader: REQUEST_DTYPE records. The replica sets `gateway_index` and
    # `route_mask`. A replica that is not the leader drops the frame.
    REQUESTS = 48
    # Leader to gateway: RESPONSE_DTYPE records, in any order and possibly stale, so the gateway
    # compares `tag` and the ID. PENDING and CANCELLING are interim: a later answer follows, unless
    # Flag.REPEAT is set. An overloaded leader answers REJECTED without appending.
    ANSWERS = 49
    # Replica to gateway: Leadership, on connection, on every change, and every 20 ms from a leader.
    LEADERSHIP = 50
    # Leader to every gateway: RESPONSE_DTYPE records of revoked shifts. With Flag.UNACKNOWLEDGED
    # the site must be told; without it the revocation is complete.
    REVOCATIONS = 51
    # Leader to gateway: REVOCATIONS frames with the whole set follow, and then an empty one.
    RESET_REVOCATIONS = 52
    # Leader to a gateway that has subscribed: `shift_changes.CHANGE_DTYPE` records.
    SHIFT_CHANGES = 53


class Leadership(msgspec.Struct, frozen=True, array_like=True):
    """Whether the sender leads. `(epoch, term)` orders announcements."""

    epoch: int
    term: int
    is_leader: bool
    # The region's time, or 0 while the sender does not know it.
    time_ms: int = 0
