"""The bytes of an entry: in the log's ring, in an Append and in a log frame (docs/formats.md).

A record is a header, the payload padded with zeros to a multiple of 8 bytes, and the admissions.
"""

import struct
from collections.abc import Iterable

import numpy as np

from cerise.errors import InputError
from cerise.raft.core.messages import MAX_ENTRY_BYTES, Record

RECORD_HEADER_DTYPE = np.dtype(
    (
        np.record,
        [
            ("term", "<i8"),
            ("time_ms", "<i8"),
            ("payload_bytes", "<u4"),
            ("admission_count", "<u2"),
            ("is_unanimous", "<u2"),
        ],
    )
)
RECORD_HEADER_BYTES = RECORD_HEADER_DTYPE.itemsize
_HEADER = struct.Struct("<qqIHH")
# A slot and an incarnation ID.
_ADMISSION = struct.Struct("<qq")
ADMISSION_BYTES = _ADMISSION.size


def get_record_bytes(payload_bytes: int, admission_count: int) -> int:
    """Return the size of an encoded record."""
    return RECORD_HEADER_BYTES + (payload_bytes + 7) // 8 * 8 + ADMISSION_BYTES * admission_count


def encode_records(records: Iterable[Record]) -> bytes:
    parts = []
    for record in records:
        payload, admissions = record.payload, record.incarnation_ids
        fields = record.term, record.time_ms, len(payload), len(admissions), record.is_unanimous
        parts += [_HEADER.pack(*fields), payload, bytes(-len(payload) % 8)]
        if admissions:
            parts += [_ADMISSION.pack(*admission) for admission in admissions]
    return b"".join(parts)


def decode_records(data: bytes | memoryview) -> list[Record]:
    """Decode and validate consecutive records, or raise InputError."""
    records = []
    end = 0
    while (offset := end) < len(data):
        payload_offset = offset + RECORD_HEADER_BYTES
        if payload_offset > len(data):
            raise InputError(f"the Raft record at offset={offset} has an incomplete header")
        term, time_ms, payload_bytes, admission_count, flag = _HEADER.unpack_from(data, offset)
        end = offset + get_record_bytes(payload_bytes, admission_count)
        if end > len(data) or payload_bytes > MAX_ENTRY_BYTES:
            raise InputError(
                f"the Raft record at offset={offset} has payload_bytes={payload_bytes} and "
                f"admission_count={admission_count}, which exceed its frame or the limit"
            )
        admissions: tuple[tuple[int, int], ...] = ()
        if admission_count:
            admissions_offset = end - ADMISSION_BYTES * admission_count
            admissions = tuple(_ADMISSION.iter_unpack(data[admissions_offset:end]))
        if term < 0 or time_ms < 0 or flag > 1 or (admissions and min(map(min, admissions)) < 0):
            raise InputError(f"the Raft record at offset={offset} has a field out of range")
        payload = bytes(data[payload_offset : payload_offset + payload_bytes])
        records.append(Record(term, time_ms, payload, admissions, bool(flag)))
    return records
