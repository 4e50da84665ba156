"""Fixed-width records, which keep one layout from the gateway to the disk.

Line directions are numbered `2 * line_index` (forward) and `2 * line_index + 1` (reverse).
Intervals are numbered `unix_seconds // 300`.
"""

from collections.abc import Sequence
from typing import Any

import numpy as np
from numpy.typing import NDArray

from cerise.config.routes import MAX_ROUTE_LENGTH
from cerise.protocol.codes import NO_DIRECTION

Records = NDArray[Any]

_OPERATION_FIELDS: list[tuple[Any, ...]] = [
    # The UUIDv7 as an integer is `id_high << 64 | id_low`, so `id_high >> 16` is its time in ms.
    ("id_high", "<u8"),
    ("id_low", "<u8"),
    ("site_key", "<u4"),
    ("power_kw", "<u4"),
    ("start_interval", "<u4"),
    ("interval_count", "<u2"),
    ("kind", "u1"),
    ("destination", "u1"),
    # The gateway's correlation number and its index in the region. Answers echo both.
    ("tag", "<u4"),
    ("gateway_index", "u1"),
    ("reason", "u1"),
    # Line directions from source to destination, padded with NO_DIRECTION.
    ("route", "u1", (MAX_ROUTE_LENGTH,)),
]

_ANSWER_FIELDS: list[tuple[Any, ...]] = [
    *_OPERATION_FIELDS,
    ("status", "u1"),
    ("source", "u1"),
    ("flags", "u1"),
    # The line direction, interval and free capacity that a refusal or revocation names.
    ("limiting_direction", "u1"),
    ("limiting_interval", "<u4"),
    ("free_kw", "<u4"),
    # Bit `i` is set while the source awaits the region at the end of `route[i]`.
    ("awaited_mask", "<u2"),
    ("defect", "u1"),
    # Counts the shift's transitions. Of two stored copies, the higher revision is current.
    ("revision", "u1"),
]

# 48 bytes: a request, or a message between regions.
OPERATION_DTYPE = np.dtype(_OPERATION_FIELDS)
# 64 bytes: the state of a shift, with the `kind` and `tag` of the request that it answers.
ANSWER_DTYPE = np.dtype(_ANSWER_FIELDS)
# 80 bytes: a stored shift. A stamp is 0 until the shift is decided, or ended after its acceptance.
# `kernels/source_times.py` describes how a row keeps the times of its source region.
SHIFT_DTYPE = np.dtype([*_ANSWER_FIELDS, ("decided_stamp", "<u8"), ("ended_stamp", "<u8")])


def view_operations(data: bytes | memoryview) -> Records:
    """Return `data` as read-only OPERATION_DTYPE records, the one type that kernels compile for."""
    return np.frombuffer(memoryview(data).toreadonly(), OPERATION_DTYPE)


def view_bytes(records: Records) -> memoryview:
    """Return the bytes of contiguous records without copying them."""
    return records.view(np.uint8).data


def join_records(parts: Sequence[Records], dtype: np.dtype[Any] = SHIFT_DTYPE) -> Records:
    """Concatenate contiguous records as bytes, which is ten times faster than field by field."""
    return np.concatenate([np.empty(0, np.uint8), *(part.view(np.uint8) for part in parts)]).view(
        dtype
    )


def copy_prefixes(records: Records, dtype: np.dtype[Any]) -> Records:
    """Return the leading fields of contiguous `records` as the shorter record type `dtype`."""
    table = records.view(np.uint8).reshape(-1, records.itemsize)
    return table[:, : dtype.itemsize].flatten().view(dtype)


def view_prefixes(records: Records, dtype: np.dtype[np.void]) -> Records:
    """Return a view of the first `dtype.itemsize` bytes of each record."""
    return np.ndarray(len(records), dtype, records.data, strides=records.strides)


def create_answers(operations: Records, region_index: int, status: int, reason: int) -> Records:
    """Return answers to `operations` that do not come from the log."""
    answers = np.zeros(len(operations), ANSWER_DTYPE)
    view_prefixes(answers, OPERATION_DTYPE)[:] = operations
    answers["route"] = answers["limiting_direction"] = NO_DIRECTION
    answers["source"] = region_index
    answers["status"] = status
    answers["reason"] = reason
    return answers
