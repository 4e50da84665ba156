"""Packs the long arrays of records in log entries and stream frames to about half their size.

That halves what replicas write and send, at about the same CPU time (journal/leader-cost.md).
A packed array is the u32 size of its records, the output of `table/packing.py`, and 4 or 5 zeros
that make its length odd. The length of a plain array is even.
"""

import struct

import msgspec
import numpy as np

from cerise.protocol.records import view_records
from cerise.raft.core.messages import MAX_ENTRY_BYTES
from cerise.reservations.table.packing import GROUP_SIZE, PADDING_SIZE, pack_words, unpack_words

# For a shorter array, the two kernel calls cost more than its bytes.
MIN_PACKED_BYTE_COUNT = 3072
_HEADER = struct.Struct("<I")
_BYTE_DTYPE = np.dtype(np.uint8)


def _get_padded_size(word_byte_count: int) -> int:
    return _HEADER.size + word_byte_count + PADDING_SIZE | 1


def pack_records(data: memoryview, record_size: int) -> memoryview:
    """Return the records in `data` packed, or `data` itself if that is as cheap."""
    size = len(data)
    if not MIN_PACKED_BYTE_COUNT <= size <= MAX_ENTRY_BYTES:
        return data
    output = np.empty(_get_padded_size(size + size // GROUP_SIZE), _BYTE_DTYPE)
    _HEADER.pack_into(output.data, 0, size)
    count = pack_words(view_records(data, _BYTE_DTYPE), record_size, output[_HEADER.size :])
    packed_size = _get_padded_size(count)
    output[_HEADER.size + count : packed_size] = 0
    return output.data[:packed_size] if packed_size < size else data


def get_unpacked_size(data: memoryview) -> int:
    is_packed = len(data) & 1 and len(data) > _HEADER.size
    return _HEADER.unpack_from(data)[0] if is_packed else len(data)


def unpack_records(data: memoryview, record_size: int) -> memoryview:
    """Reverse `pack_records`. Raise DecodeError unless a packed `data` has its exact length."""
    if not len(data) & 1:
        return data
    size = get_unpacked_size(data)
    if size % record_size == 0 and size <= min(GROUP_SIZE * len(data), MAX_ENTRY_BYTES):
        records = np.empty(size, _BYTE_DTYPE)
        count = unpack_words(view_records(data[_HEADER.size :], _BYTE_DTYPE), record_size, records)
        if count >= 0 and _get_padded_size(count) == len(data):
            return records.data
    raise msgspec.DecodeError(
        f"packed array of {len(data)} bytes does not hold size={size} bytes of records with "
        f"record_size={record_size}"
    )
