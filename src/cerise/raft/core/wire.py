"""The frames of Append and AppendResponse, which have fixed headers (docs/formats.md).

Kernels read and write these frames in place. Python converts them for its rare paths.
"""

import struct
from typing import Any

import msgspec
import numpy as np

from cerise.errors import InputError
from cerise.raft.core.health import Health
from cerise.raft.core.messages import DECODE_ERRORS, Append, AppendResponse
from cerise.raft.core.records import decode_records, encode_records

# Transport frame kinds. The first carries any `Message` as MessagePack.
MESSAGE_KIND = 2
APPEND_KIND = 3
RESPONSE_KIND = 4

# A header has integers, which must not be negative, and then 8 bytes that start with flags.
_SENDER_FIELDS = ("epoch", "term", "slot", "incarnation_id", "generation")
_APPEND_INTEGERS = (
    *_SENDER_FIELDS,
    "previous_index",
    "previous_term",
    "commit_index",
    "read_sequence",
    "replicated_index",
    "clock_time_ms",
    "clock_step_count",
    "timeout_extension_ms",
)
_APPEND_FLAGS = ("is_fence_pending", "has_stop_notice", "is_leader_stalling")
_RESPONSE_INTEGERS = (
    *_SENDER_FIELDS,
    "match_index",
    "read_sequence",
    "wall_time_ms",
    "saved_time_ms",
    "conflict_index",
    "conflict_term",
)
_RESPONSE_FLAGS = ("has_conflict", "is_recovering", "is_eligible", "is_stopping", "is_slow")
FLAG_BYTES = 8


def _define_header(
    integers: tuple[str, ...], flags: tuple[str, ...]
) -> tuple[np.dtype[Any], struct.Struct]:
    layout = struct.Struct(f"<{len(integers)}q{len(flags)}?{FLAG_BYTES - len(flags)}x")
    formats = ["<i8"] * len(integers) + ["?"] * len(flags)
    fields: Any = {"names": integers + flags, "formats": formats, "itemsize": layout.size}
    return np.dtype((np.record, np.dtype(fields))), layout


# Records follow the first header, and an encoded Health the second.
APPEND_DTYPE, _APPEND_HEADER = _define_header(_APPEND_INTEGERS, _APPEND_FLAGS)
RESPONSE_DTYPE, _RESPONSE_HEADER = _define_header(_RESPONSE_INTEGERS, _RESPONSE_FLAGS)
APPEND_HEADER_BYTES = APPEND_DTYPE.itemsize
RESPONSE_HEADER_BYTES = RESPONSE_DTYPE.itemsize

_health_decoder: msgspec.msgpack.Decoder[Health | None] = msgspec.msgpack.Decoder(Health | None)


def encode_health(health: Health | None) -> bytes:
    """Equal values give equal bytes, so a leader's kernel need only compare checksums."""
    return msgspec.msgpack.encode(health and (health.is_degraded, sorted(health.unreachable_names)))


def encode_frame(message: Append | AppendResponse) -> tuple[int, bytes]:
    """Return the kind and the payload of the frame for `message`."""
    sender = message.epoch, message.term, message.slot, message.incarnation_id, message.generation
    if isinstance(message, Append):
        header = _APPEND_HEADER.pack(
            *sender,
            message.previous_index,
            message.previous_term,
            message.commit_index,
            message.read_sequence,
            message.replicated_index,
            message.clock_time_ms,
            message.clock_step_count,
            message.timeout_extension_ms,
            message.is_fence_pending,
            message.has_stop_notice,
            message.is_leader_stalling,
        )
        return APPEND_KIND, header + encode_records(message.records)
    header = _RESPONSE_HEADER.pack(
        *sender,
        message.match_index,
        message.read_sequence,
        message.wall_time_ms,
        message.saved_time_ms,
        *(message.conflict or (0, 0)),
        message.conflict is not None,
        message.is_recovering,
        message.is_eligible,
        message.is_stopping,
        message.is_slow,
    )
    return RESPONSE_KIND, header + encode_health(message.health)


def decode_frame(kind: int, payload: bytes) -> Append | AppendResponse:
    """Decode and validate a frame of APPEND_KIND or RESPONSE_KIND, or raise InputError."""
    header = _APPEND_HEADER if kind == APPEND_KIND else _RESPONSE_HEADER
    if len(payload) < header.size:
        raise InputError(f"a Raft frame of kind={kind} has {len(payload)} of {header.size} bytes")
    fields = header.unpack_from(payload)
    if min(fields) < 0:
        raise InputError(f"a Raft frame of kind={kind} has a negative field")
    body = memoryview(payload)[header.size :]
    if kind == APPEND_KIND:
        append_fields = dict(zip(_APPEND_INTEGERS + _APPEND_FLAGS, fields, strict=True))
        return Append(records=decode_records(body), **append_fields)
    return _decode_response(
        dict(zip(_RESPONSE_INTEGERS + _RESPONSE_FLAGS, fields, strict=True)), body
    )


def _decode_response(fields: dict[str, Any], body: memoryview) -> AppendResponse:
    try:
        health = _health_decoder.decode(body)
    except DECODE_ERRORS as error:
        raise InputError(f"invalid health in a Raft response: {error}") from None
    conflict = fields.pop("conflict_index"), fields.pop("conflict_term")
    has_conflict = fields.pop("has_conflict")
    return AppendResponse(conflict=conflict if has_conflict else None, health=health, **fields)
