"""Calls the kernels of `table/packing.py` on Python's buffers."""

import msgspec
import numpy as np

from cerise.native.buffers import copy_to_array
from cerise.raft.core.messages import MAX_ENTRY_BYTES
from cerise.reservations.table.packing import (
    GROUP_SIZE,
    get_packing_capacity,
    get_unpacked_size,
    pack_into,
    unpack_into,
)

# For a shorter array, the calls cost more than its bytes.
MIN_PACKED_BYTE_COUNT = 3072


def pack_records(data: memoryview, record_size: int) -> memoryview:
    """Return the records in `data` packed, or `data` itself if that is as cheap."""
    if not MIN_PACKED_BYTE_COUNT <= len(data) <= MAX_ENTRY_BYTES:
        return data
    output = np.empty(get_packing_capacity(len(data)), np.uint8)
    size = pack_into(copy_to_array(data), record_size, output)
    return output.data[:size] if size < len(data) else data


def unpack_records(data: memoryview, record_size: int) -> memoryview:
    """Reverse `pack_records`. Raise DecodeError unless a packed `data` has its exact length."""
    if not len(data) & 1:
        return data
    packed = copy_to_array(data)
    size = get_unpacked_size(packed)
    if size <= min(GROUP_SIZE * len(data), MAX_ENTRY_BYTES):
        records = np.empty(size, np.uint8)
        if unpack_into(packed, record_size, records) >= 0:
            return records.data
    raise msgspec.DecodeError(
        f"packed array of {len(data)} bytes does not hold size={size} bytes of records with "
        f"record_size={record_size}"
    )
