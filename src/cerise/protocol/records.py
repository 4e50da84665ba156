"""The fixed-width records that clients, gateways and replicas exchange.

Line directions are numbered `2 * line_index` (forward) and `2 * line_index + 1` (reverse).
Intervals are numbered `unix_seconds // 300`.
"""

from collections.abc import Sequence
from typing import Any

import numpy as np
from numpy.typing import NDArray

from cerise.config.routes import MAX_ROUTE_LENGTH
from cerise.protocol.codes import MAX_DESTINATION_COUNT, NO_DIRECTION

Records = NDArray[Any]
Fields = list[tuple[Any, ...]]

KEY_FIELDS: Fields = [
    # The UUIDv7 as an integer is `id_high << 64 | id_low`, so `id_high >> 16` is its time in ms.
    ("id_high", "<u8"),
    ("id_low", "<u8"),
    ("site_key", "<u4"),
]
BOOKING_FIELDS: Fields = [
    *KEY_FIELDS,
    ("power_kw", "<u4"),
    ("start_interval", "<u4"),
    ("interval_count", "<u2"),
    ("kind", "u1"),
    ("destination", "u1"),
]
# What an answer repeats of its request. `tag` is the gateway's correlation number.
_ECHOED_FIELDS: Fields = [*BOOKING_FIELDS, ("tag", "<u4"), ("gateway_index", "u1")]
_ECHOED_BYTES = np.dtype((np.void, np.dtype(_ECHOED_FIELDS).itemsize))
STATUS_FIELDS: Fields = [
    *_ECHOED_FIELDS,
    ("reason", "u1"),
    # Line directions from source to destination, padded with NO_DIRECTION.
    ("route", "u1", (MAX_ROUTE_LENGTH,)),
    ("status", "u1"),
    ("source", "u1"),
    ("flags", "u1"),
    # The line direction, interval and free capacity that a refusal or revocation names.
    ("limiting_direction", "u1"),
    ("limiting_interval", "<u4"),
    ("free_kw", "<u4"),
]
# `revision` counts the changes of the shift's record, up to 255.
_RESPONSE_FIELDS: Fields = [
    *STATUS_FIELDS,
    ("reserved", "<u2"),
    ("validation_error", "u1"),
    ("revision", "u1"),
]
# A timestamp is 0 until the shift is decided, or ended.
TIMESTAMP_FIELDS: Fields = [("decided_timestamp", "<u8"), ("ended_timestamp", "<u8")]
# The shift of the same site and source that this one replaces, or 0.
_REPLACED_ID_FIELDS: Fields = [("replaced_id_high", "<u8"), ("replaced_id_low", "<u8")]
TERMS_FIELDS: Fields = [
    *_REPLACED_ID_FIELDS,
    ("requested_power_kw", "<u4"),
    ("min_power_kw", "<u4"),
    ("earliest_start_interval", "<u4"),
    ("latest_start_interval", "<u4"),
    # In order of preference, padded with NO_REGION.
    ("destinations", "u1", (MAX_DESTINATION_COUNT,)),
]

# 64 bytes. A request is plain if the fields after `route_mask` are 0, and otherwise flexible.
REQUEST_DTYPE = np.dtype(
    [
        *_ECHOED_FIELDS,
        # The leader's hint: one bit for each route whose remote lines appear to have room.
        ("route_mask", "u1"),
        # The latest start, less `start_interval`.
        ("max_delay_intervals", "<i2"),
        ("min_power_kw", "<u4"),
        ("alternative_count", "u1"),
        ("alternative_destinations", "u1", (MAX_DESTINATION_COUNT - 1,)),
        *_REPLACED_ID_FIELDS,
    ]
)
# 64 bytes: the state of a shift. Its power, start and destination are those that were granted.
RESPONSE_DTYPE = np.dtype(_RESPONSE_FIELDS)
# 80 bytes: a row of an export or of the event feed.
SHIFT_DTYPE = np.dtype([*_RESPONSE_FIELDS, *TIMESTAMP_FIELDS])
# 36 bytes: what a flexible request asked for. All fields are 0 for a plain request.
TERMS_DTYPE = np.dtype(TERMS_FIELDS)
# 12 bytes: the part of a replaced shift's booking that its replacement also has, or zeros.
OVERLAP_DTYPE = np.dtype(
    [("power_kw", "<u4"), ("start_interval", "<u4"), ("interval_count", "<u4")]
)


_BYTE_DTYPE = np.dtype(np.uint8)


def view_records(data: bytes | memoryview, dtype: np.dtype[Any]) -> Records:
    """Return `data` as records. They are always read-only, so a kernel compiles for one type."""
    return np.frombuffer(memoryview(data).toreadonly(), dtype)


def view_bytes(records: Records) -> memoryview:
    """Return the bytes of contiguous records without copying them."""
    return np.frombuffer(records, _BYTE_DTYPE).data


def join_records(parts: Sequence[Records], dtype: np.dtype[Any]) -> Records:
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


def create_responses(requests: Records, region_index: int, status: int, reason: int) -> Records:
    """Return answers to `requests` that do not come from the log."""
    responses = np.zeros(len(requests), RESPONSE_DTYPE)
    view_prefixes(responses, _ECHOED_BYTES)[:] = view_prefixes(requests, _ECHOED_BYTES)
    responses["route"] = responses["limiting_direction"] = NO_DIRECTION
    responses["source"] = region_index
    responses["status"] = status
    responses["reason"] = reason
    return responses
