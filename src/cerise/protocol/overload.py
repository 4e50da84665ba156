"""What gateways and clients share of the overload rules in docs/site-protocol.md."""

import itertools
import struct

from cerise.protocol.codes import Kind
from cerise.protocol.wire import RESPONSE_RECORD, RESPONSE_TAG_WORD

# The offset of the kind, in a request and in its answer.
KIND_OFFSET = 30
# In an `overloaded` answer, the milliseconds for which the client must send only urgent requests.
PAUSE_FIELD = struct.Struct("<H")
PAUSE_OFFSET = 60
# These requests free capacity, so they are admitted first and never given up.
URGENT_KINDS = bytes((Kind.CANCEL, Kind.ACKNOWLEDGE_REVOCATION))

_URGENT_FLAGS = bytes(kind in URGENT_KINDS for kind in range(256))
_RESPONSE_WORD_COUNT = RESPONSE_RECORD.size // 4
# Where each word of a plain request goes in its answer. Only the tag moves.
_RESPONSE_WORD_INDEXES = (0, 1, 2, 3, RESPONSE_TAG_WORD, 5, 6, 7)


def count_urgent_records(records: bytes, record_size: int) -> int:
    """Return how many of these requests or answers have one of URGENT_KINDS."""
    return records[KIND_OFFSET::record_size].translate(_URGENT_FLAGS).count(1)


def split_urgent_records(records: bytes, record_size: int) -> tuple[bytes, bytes]:
    """Return the records that have one of URGENT_KINDS, and the others."""
    flags = records[KIND_OFFSET::record_size].translate(_URGENT_FLAGS)
    if 1 not in flags:
        return b"", records
    if 0 not in flags:
        return records, b""
    rows = struct.unpack(f"{record_size}s" * len(flags), records)
    return (
        b"".join(itertools.compress(rows, flags)),
        b"".join(itertools.compress(rows, flags.translate(b"\1" + bytes(255)))),
    )


def copy_response(template: bytes, records: bytes, record_size: int) -> bytes:
    """Return the answer `template` for each request, with that request's ID, tag and fields."""
    responses = bytearray(template * (len(records) // record_size))
    response_words, request_words = memoryview(responses).cast("I"), memoryview(records).cast("I")
    for request_index, response_index in enumerate(_RESPONSE_WORD_INDEXES):
        response_words[response_index::_RESPONSE_WORD_COUNT] = request_words[
            request_index :: record_size // 4
        ]
    return bytes(responses)
