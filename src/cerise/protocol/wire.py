"""Version 1 of the binary protocol between a client and a gateway (docs/site-protocol.md).

The stream is TLS 1.3, and the client verifies the gateway's certificate. Every frame is a
FRAME_HEADER and a payload. All integers are little-endian. The client sends HELLO first and may
send further frames without waiting for WELCOME. The gateway's region is the source region of
every request on the connection.
"""

import struct
from enum import IntEnum, IntFlag, StrEnum

import msgspec

from cerise.errors import AuthorizationError, CeriseError, InputError, UnavailableError

PROTOCOL_VERSION = 1

# payload_length, frame kind, protocol version
FRAME_HEADER = struct.Struct("<IHH")
# id_high, id_low, tag, power_kw, start_interval, interval_count, kind, destination.
# `kind` is a `codes.Kind`. Only RESERVE reads the power, the window and the destination. `tag` is
# any number that the client chooses; the answer echoes it.
REQUEST_RECORD = struct.Struct("<QQIIIHBB")
# The fields of REQUEST_RECORD, then max_delay_intervals, min_power_kw, alternative_count,
# alternative_destinations, replaced_id_high and replaced_id_low, as in `records.REQUEST_DTYPE`.
FLEXIBLE_REQUEST_RECORD = struct.Struct("<QQIIIHBB6xhIB3sQQ")
# The fields of Answer, in the layout of `records.RESPONSE_DTYPE`.
RESPONSE_RECORD = struct.Struct("<QQIIIHBBIxB10sBBBBIIHBB")
# The answer in a row of a page, which has the layout of `records.SHIFT_DTYPE`.
ROW_RECORD = struct.Struct(RESPONSE_RECORD.format + "16x")
# The tag, reason, status, flags and defect of an RESPONSE_RECORD.
RESPONSE_STATUS_FIELDS = struct.Struct("<32xIxB10xBxB11xBx")
# The ID as bytes, the site key and the flags of an RESPONSE_RECORD.
REVOCATION_KEY = struct.Struct("<16sI30xB13x")
RESPONSE_REASON_OFFSET = 37
RESPONSE_STATUS_OFFSET = 48
# The indexes of fields among a record's 32-bit words.
REQUEST_TAG_WORD = 4
RESPONSE_TAG_WORD = 8
# The call number that starts a CALL, RESULT or CALL_ERROR payload.
CALL_HEADER = struct.Struct("<I")
# The client's revision, which is the payload of its MANIFEST frame.
MANIFEST_REQUEST = struct.Struct("<Q")

MAX_HELLO_BYTES = 4096
NONCE_SIZE = 16
MAX_CALL_BYTES = 65_536
MAX_RECORDS_PER_FRAME = 4096
# The number of a stream, and the most bytes that a client may send after it.
STREAM_HEADER = struct.Struct("<Q")
MAX_STREAM_BYTES = 1 << 20
# CALL, PING and MANIFEST frames that a client may send without waiting for a reply.
MAX_PIPELINED_FRAME_COUNT = 32
# Bounds every frame that a gateway sends.
MAX_RESPONSE_BYTES = 32 << 20


class SiteFrame(IntEnum):
    """Frame kinds."""

    # Client: the token, in ASCII.
    HELLO = 1
    # Gateway: Welcome, in JSON.
    WELCOME = 2
    # Client: 1 to MAX_RECORDS_PER_FRAME REQUEST_RECORDs.
    REQUESTS = 3
    # Gateway: RESPONSE_RECORDs. Each request gets exactly one, in any order and grouping. The
    # status is never PENDING.
    ANSWERS = 4
    # Gateway: RESPONSE_RECORDs of this site's revoked shifts. They are sent again on every new
    # connection until the site has sent Kind.ACKNOWLEDGE_REVOCATION for them.
    REVOCATIONS = 5
    # Gateway: Failure, in JSON. The gateway then closes the connection.
    ERROR = 6
    # Client: CALL_HEADER and a `control.ControlCall` in MessagePack.
    CALL = 7
    # Gateway: CALL_HEADER and the call's result in MessagePack.
    RESULT = 8
    # Gateway: CALL_HEADER and Failure in JSON. The connection stays open.
    CALL_ERROR = 9
    # Client: empty. The gateway returns it, unless it has no leader.
    PING = 10
    # Gateway: empty. The gateway is stopping, but serves this connection for a little longer. The
    # client should connect to another gateway, and then close this connection once it is idle.
    GOAWAY = 11
    # Client: MANIFEST_REQUEST. Gateway: the signed manifest if its revision is higher than the
    # client's and than any sent on this connection, and otherwise empty.
    MANIFEST = 12
    # Client: 1 to MAX_RECORDS_PER_FRAME FLEXIBLE_REQUEST_RECORDs.
    FLEXIBLE_REQUESTS = 13
    # Client: empty, to enable receipts. Gateway: empty, whenever it has a leader, has unanswered
    # requests of this connection, and has sent no answer for `Welcome.receipt_interval_ms`.
    RECEIPT = 14
    # Client: empty, to watch the site's shifts. Gateway: one byte, a ShiftChange.
    WATCH = 15
    # Client: empty. The gateway returns it if it has capacity for another gateway's sites.
    CAPACITY = 16
    # Client, once before HELLO: NONCE_SIZE random bytes. Gateway: a `key_proofs.KeyProof` in JSON,
    # as soon as it has one.
    KEY_PROOF = 17
    # Client, instead of HELLO: a fleet's token. Only STREAM frames follow the WELCOME.
    FLEET_HELLO = 18
    # Both: STREAM_HEADER and the next bytes of one site's connection, which start with its HELLO.
    # A number above all earlier ones opens a stream, and a frame without bytes closes it.
    STREAM = 19


class ShiftChange(IntFlag):
    """The payload of a gateway's WATCH frame."""

    # Later changes will be reported.
    IS_WATCHING = 1
    # Earlier changes may not have been reported.
    HAS_GAP = 2
    # A shift with the site daemon's mark has ended.
    MARKED_ENDED = 4
    # A shift without that mark was accepted or has ended.
    UNMARKED_CHANGED = 8


REQUEST_SIZES: dict[int, int] = {
    SiteFrame.REQUESTS.value: REQUEST_RECORD.size,
    SiteFrame.FLEXIBLE_REQUESTS.value: FLEXIBLE_REQUEST_RECORD.size,
}


class FailureCode(StrEnum):
    """Why a gateway closed a connection or failed a call."""

    UNSUPPORTED_VERSION = "unsupported_version"
    MALFORMED_FRAME = "malformed_frame"
    OVERSIZED_FRAME = "oversized_frame"
    TRUNCATED_FRAME = "truncated_frame"
    UNAUTHORIZED = "unauthorized"
    INVALID = "invalid"
    UNAVAILABLE = "unavailable"


class ShiftResponse(msgspec.Struct, frozen=True, gc=False):
    """An unpacked RESPONSE_RECORD."""

    id_high: int
    id_low: int
    site_key: int
    power_kw: int
    start_interval: int
    interval_count: int
    kind: int
    destination: int
    tag: int
    reason: int
    route: bytes
    status: int
    source: int
    flags: int
    limiting_direction: int
    limiting_interval: int
    free_kw: int
    # The number of the shift's sink, or 0. A rejection has its pause instead.
    sink_number: int
    # With a limiting direction, the interface or SINK_COUNTER that was the limit, or 0.
    validation_error: int
    revision: int


class Failure(msgspec.Struct, frozen=True):
    """The payload of ERROR and CALL_ERROR."""

    code: FailureCode
    message: str


class Welcome(msgspec.Struct, frozen=True):
    """The payload of WELCOME. `site_key` is None if the token is not a site's."""

    region: str
    site_key: int | None
    manifest_revision: int = 0
    # 0 from a gateway that does not know RECEIPT.
    receipt_interval_ms: int = 0
    # False from a gateway that does not know WATCH.
    supports_watch: bool = False
    # False from a gateway that does not know CAPACITY.
    supports_capacity: bool = False


def encode_frame(kind: int, payload: bytes = b"") -> bytes:
    """Return the header and `payload` as one frame."""
    return FRAME_HEADER.pack(len(payload), kind, PROTOCOL_VERSION) + payload


def decode_failure(payload: bytes) -> CeriseError:
    """Return the exception that a Failure in JSON stands for."""
    failure = msgspec.json.decode(payload, type=Failure)
    error_types = {
        FailureCode.UNAUTHORIZED: AuthorizationError,
        FailureCode.UNAVAILABLE: UnavailableError,
    }
    return error_types.get(failure.code, InputError)(failure.message)
