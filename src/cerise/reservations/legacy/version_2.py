"""Converts the records of format version 2, which release 0.1.0 wrote.

Stream messages need no conversion, so outboxes and running hashes stay as they are.
"""

from typing import Any

import numpy as np

from cerise.protocol.codes import NO_DIRECTION, Flag, Status
from cerise.protocol.records import (
    REQUEST_DTYPE,
    SHIFT_DTYPE,
    Records,
    view_bytes,
)
from cerise.reservations.records import KEY_DTYPE, ROW_DTYPE
from cerise.reservations.table.layout import (
    PAST_INTERVAL_COUNT,
    RING_LENGTH,
    RING_MASK,
    CapacityLedger,
)

# Requests and the keys of commands had this size.
_OPERATION_SIZE = 48
_PLAIN_REQUEST_SIZE = REQUEST_DTYPE.fields["max_delay_intervals"][1]  # type: ignore[index]
_CELL_FIELD_NAMES = ["limit_kw", "booked_kw", "held_kw", "curtailing_kw", "closed"]


def _resize_records(data: Any, size: int, kept_size: int, dtype: np.dtype[Any]) -> Records:
    """Return records of `dtype` that start with `kept_size` of each `size` bytes of `data`."""
    old_table = np.frombuffer(data, np.uint8).reshape(-1, size)
    table = np.zeros((len(old_table), dtype.itemsize), np.uint8)
    table[:, :kept_size] = old_table[:, :kept_size]
    return table.reshape(-1).view(dtype)


def convert_requests(data: memoryview) -> memoryview:
    return view_bytes(_resize_records(data, _OPERATION_SIZE, _PLAIN_REQUEST_SIZE, REQUEST_DTYPE))


def convert_keys(data: memoryview) -> memoryview:
    return view_bytes(_resize_records(data, _OPERATION_SIZE, KEY_DTYPE.itemsize, KEY_DTYPE))


def verify_rows(data: bytes | memoryview, seed: np.uint64, first_row_index: int = 0) -> bool:
    """Return whether each sealed row's `tag` is the checksum of its position and other fields."""
    words = np.frombuffer(data, "<u8").reshape(-1, SHIFT_DTYPE.itemsize // 8).T
    indexes = np.arange(first_row_index, first_row_index + words.shape[1], dtype=np.uint64)
    digests = np.full(len(indexes), seed)
    for column in (indexes, *words[:4], words[4] >> 32, *words[5:]):
        digests = (digests ^ column) * np.uint64(0x9E3779B97F4A7C15)
        digests ^= digests >> 32
    return np.array_equal(digests.astype(np.uint32), words[4].astype(np.uint32))


def convert_rows(data: bytes | memoryview) -> Records:
    """Return ROW_DTYPE records for stored rows, which had the layout of SHIFT_DTYPE."""
    old_rows = np.frombuffer(data, SHIFT_DTYPE)
    rows = _resize_records(data, SHIFT_DTYPE.itemsize, SHIFT_DTYPE.itemsize, ROW_DTYPE)
    rows["revision"] = old_rows["revision"]
    rows["missing_vote_mask"] = 0
    rows["awaited_mask"] = old_rows["reserved"]
    # The source's times were kept in the fields that the row's status left unused.
    has_acceptance = rows["status"] != Status.REFUSED
    has_termination = has_acceptance & (rows["limiting_direction"] == NO_DIRECTION)
    for is_offset, old_name, name in (
        (has_acceptance, "free_kw", "acceptance_offset_ms"),
        (has_termination, "limiting_interval", "termination_offset_ms"),
    ):
        rows[name] = old_rows[old_name] * is_offset
        rows[old_name] *= ~is_offset
    return rows


def load_cells(
    ledger: CapacityLedger, data: bytes, open_rows: Records, current_interval: int
) -> None:
    """Fill the ledger's cells from a snapshot, which lacks `revoked_kw`."""
    old_cells = np.frombuffer(data, [(name, "<i8") for name in _CELL_FIELD_NAMES])
    ledger.cells[_CELL_FIELD_NAMES] = old_cells.reshape(ledger.cells.shape)
    revoked = open_rows[open_rows["flags"] & Flag.UNACKNOWLEDGED.value != 0]
    first_interval = current_interval - PAST_INTERVAL_COUNT
    positions = (first_interval + np.arange(RING_LENGTH)) & RING_MASK
    for direction in np.flatnonzero(ledger.owned_indexes >= 0):
        rows = revoked[(revoked["route"] == direction).any(axis=1)]
        starts = rows["start_interval"].astype(np.int64) - first_interval
        ends = starts + rows["interval_count"]
        steps_kw = np.zeros(RING_LENGTH + 1, np.int64)
        np.add.at(steps_kw, starts.clip(0, RING_LENGTH), rows["power_kw"])
        np.subtract.at(steps_kw, ends.clip(0, RING_LENGTH), rows["power_kw"])
        owned_index = ledger.owned_indexes[direction]
        ledger.cells["revoked_kw"][owned_index, positions] = steps_kw[:-1].cumsum()
