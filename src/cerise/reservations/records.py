"""The fixed-width records that only replicas use: keys, stored rows and stream messages."""

from collections.abc import Sequence
from typing import Any

import numpy as np

from cerise.config.routes import MAX_ROUTE_LENGTH
from cerise.protocol.codes import (
    HORIZON_INTERVAL_COUNT,
    MAX_DESTINATION_COUNT,
    NO_DIRECTION,
    Status,
)
from cerise.protocol.records import (
    BOOKING_FIELDS,
    KEY_FIELDS,
    STATUS_FIELDS,
    TERMS_DTYPE,
    TERMS_FIELDS,
    TIMESTAMP_FIELDS,
    Fields,
    Records,
    copy_prefixes,
    join_records,
)

MAX_PUBLIC_REVISION = 255
# The route of a shift into a sink has at most this many lines, and then NO_DIRECTION. Its last two
# bytes are the complement of the sink's number, so every record and total of the shift has that.
MAX_SINK_HOP_COUNT = MAX_ROUTE_LENGTH - 3
# Above these bits, a `limiting_interval` has the byte of an interface or sink that was the limit.
# The limiting direction is then the line by which the shift uses that counter.
LIMITING_INTERVAL_BITS = 24
LIMITING_INTERVAL_MASK = (1 << LIMITING_INTERVAL_BITS) - 1

# 20 bytes, with which every other record starts. With a source region, they identify a shift.
KEY_DTYPE = np.dtype(KEY_FIELDS)
BOOKING_DTYPE = np.dtype(BOOKING_FIELDS)

# A shift that curtailment considers. The highest `rank` is revoked first, and `pair_index` is -1
# unless its paired shift is a candidate too.
VICTIM_DTYPE = np.dtype(
    [*BOOKING_FIELDS, ("source", "u1"), ("weight", "<u2"), ("pair_index", "<i4"), ("rank", "<u8")]
)

# 144 bytes: a stored shift. `kind`, `tag` and `gateway_index` are those of the request that waits.
ROW_DTYPE = np.dtype(
    [
        *STATUS_FIELDS,
        # Counts the row's changes. It orders the copies that have the same timestamps.
        ("revision", "<u2"),
        # The yes votes that an inherited hold lacks (`legacy/inheritance.py`). In a participant,
        # 1 from that hold's termination until its source has counted them. Otherwise 0.
        ("missing_vote_mask", "<u2"),
        *TIMESTAMP_FIELDS,
        *TERMS_FIELDS,
        # Bit `i` is set while the source awaits the region at the end of `route[i]`.
        ("awaited_mask", "<u2"),
        # 1 if the shift counts toward its site's share of the line.
        ("counts_for_site", "u1"),
        # 1 if another region sent the shift after this one had forgotten it, and so counted it.
        ("is_excluded_from_totals", "u1"),
        # The source's times, where the timestamps do not have them (`table/source_times.py`).
        ("acceptance_offset_ms", "<u4"),
        ("termination_offset_ms", "<u4"),
        # A shift and its replacement name each other while both hold capacity. Otherwise 0.
        ("paired_id_high", "<u8"),
        ("paired_id_low", "<u8"),
    ]
)

# The fields of a REVOKED row that reuse those which it no longer needs.
_REVOKED_FIELD_ALIASES = {
    # While the shift is unacknowledged, bit `i` is set if the owner of `route[i]` has attested.
    "attested_mask": "awaited_mask",
    # The source's time at which the shift stopped holding its last line, or NO_RELEASE_OFFSET. It
    # is 0 for a revocation before entry version 4, which settlement does not count.
    "release_offset_ms": "free_kw",
    # This region's timestamp of that release, or 0. A shift that holds no line has no paired shift.
    "released_timestamp": "paired_id_low",
    # In a participant with Flag.CURTAILING, also before the revocation: the time at which it asked
    # the source to revoke the shift. It is 0 if it has not, or did so before entry version 5.
    "curtailment_offset_ms": "limiting_interval",
}
REVOKED_ROW_DTYPE = ROW_DTYPE[list(_REVOKED_FIELD_ALIASES.values())]
REVOKED_ROW_DTYPE.names = tuple(_REVOKED_FIELD_ALIASES)
NO_RELEASE_OFFSET = 2**32 - 1
# From entry version 6, a replaced row may have an overlap (`table/overlaps.py`). Its window is
# `index of the first interval * OVERLAP_WINDOW_RADIX + interval count`. That displaces the
# `curtailment_offset_ms`, which is never below OVERLAP_WINDOW_LIMIT.
OVERLAP_ROW_DTYPE = ROW_DTYPE[["tag", "limiting_interval"]]
OVERLAP_ROW_DTYPE.names = ("overlap_kw", "overlap_window")
OVERLAP_WINDOW_RADIX = HORIZON_INTERVAL_COUNT + 2
OVERLAP_WINDOW_LIMIT = OVERLAP_WINDOW_RADIX**2
# From entry version 5, nothing reads `counts_for_site`. A release that has awaited protection has
# NO_WITNESS_CODE in it, or FIRST_WITNESS_CODE plus the index of its witness.
WITNESSED_ROW_DTYPE = ROW_DTYPE[["counts_for_site"]]
WITNESSED_ROW_DTYPE.names = ("witness_code",)
NO_WITNESS_CODE = 2
FIRST_WITNESS_CODE = 3
# The `gateway_index` of another region's shift whose `tag` is its cause (`table/causes.py`).
CAUSE_GATEWAY_INDEX = 254
# The `status` of a row that is the event of an attestation (`transitions/attestation.py`).
ATTESTATION_STATUS = 15

# Every message between regions has 48 bytes, with `kind` at the same offset.
_MESSAGE_TAIL: Fields = [("reason", "u1"), ("route", "u1", (MAX_ROUTE_LENGTH,))]
# PREPARE, ABORT and the FINISHED kinds. It is also the element type of arrays of mixed messages.
# A PREPARE has the time of its hold where OUTCOME_MESSAGE_DTYPE has `acceptance_offset_ms`.
MESSAGE_DTYPE = np.dtype([*BOOKING_FIELDS, ("reserved", "u1", (5,)), *_MESSAGE_TAIL])
# VOTE and REVOKE. They are about the line by which the route leaves the sender.
# An ABORT with a cause has that in `granted_kw`, and the refusal's `free_kw`.
REPLY_MESSAGE_DTYPE = np.dtype(
    [
        *KEY_FIELDS,
        ("free_kw", "<u4"),
        ("limiting_interval", "<u4"),
        ("interval_count", "<u2"),
        ("kind", "u1"),
        ("destination", "u1"),
        # For a flexible shift, the power that a yes vote holds, or the starts that a `quota` or
        # `capacity` vote excludes (`capacity/quota_refusals.py`). Otherwise 0.
        ("granted_kw", "<u4"),
        ("reserved", "u1"),
        *_MESSAGE_TAIL,
    ]
)
# COMMIT, RELEASE, RELEASED, RESTORE, REPLACED, ATTESTATION and the REPORT kinds.
OUTCOME_MESSAGE_DTYPE = np.dtype(
    [
        *KEY_FIELDS,
        ("power_kw", "<u4"),
        ("termination_offset_ms", "<u4"),
        ("packed_window_low", "<u2"),
        ("kind", "u1"),
        ("destination", "u1"),
        ("acceptance_offset_ms", "<u4"),
        ("packed_window_high", "u1"),
        *_MESSAGE_TAIL,
    ]
)
# OPTIONS. It starts with the key of the replaced shift, which the next message may look up.
OPTIONS_MESSAGE_DTYPE = np.dtype(
    [
        ("replaced_id_high", "<u8"),
        ("replaced_id_low", "<u8"),
        ("site_key", "<u4"),
        ("requested_power_kw", "<u4"),
        ("min_power_kw", "<u4"),
        # This and `release_offset_ms` are those of REVOKED_ROW_DTYPE, or 0. For a refusal with a
        # cause, the latter is its `free_kw`.
        ("attested_mask", "<u2"),
        ("kind", "u1"),
        # INHERITED_OUTCOME_FLAG, REPEATED_OUTCOME_FLAG and OVERLAP_FLAG.
        ("outcome_flags", "u1"),
        ("release_offset_ms", "<u4"),
        ("earliest_start_interval", "<u4"),
        ("latest_start_interval", "<u4"),
        ("destinations", "u1", (MAX_DESTINATION_COUNT,)),
    ]
)
# The shift has ended, and its source still counts votes that may add an acceptance.
INHERITED_OUTCOME_FLAG = 1
# The receiver may already have counted the shift's termination in its totals.
REPEATED_OUTCOME_FLAG = 2
# The higher flags and the two start intervals are those of `pack_overlap`, also for a cause.
OVERLAP_FLAG = 4
# TOTAL: one settlement total (`store/kernels/totals.py`).
TOTAL_MESSAGE_DTYPE = np.dtype(
    [
        ("energy_kw_ms", "<i8"),
        ("cancelled_kw_ms", "<i8"),
        ("interval", "<u4"),
        ("shift_count", "<u4"),
        ("start_count", "<u4"),
        ("operator_index", "u1"),
        ("source", "u1"),
        ("kind", "u1"),
        ("destination", "u1"),
        ("event_count", "<u4"),
        # 0 if the sender may have forgotten some of the shifts.
        ("has_rows", "u1"),
        *_MESSAGE_TAIL,
    ]
)

_TERMS_OFFSET = ROW_DTYPE.fields["replaced_id_high"][1]  # type: ignore[index]


def join_rows(parts: Sequence[Records]) -> Records:
    return join_records(parts, ROW_DTYPE)


def remove_sinks(routes: Records) -> Records:
    """Leave only the lines in `routes`, and return the number of each route's sink, or 0."""
    numbers = np.zeros(len(routes), np.uint16)
    # Few routes have anything but padding in their last bytes.
    indexes = np.flatnonzero(routes[:, -1] & routes[:, -2] != NO_DIRECTION)
    indexes = indexes[routes[indexes, MAX_SINK_HOP_COUNT] == NO_DIRECTION]
    numbers[indexes] = ~routes[indexes, -2:].view("<u2")[:, 0]
    routes[indexes, -2:] = NO_DIRECTION
    return numbers


def mark_users(records: Records, directions: Sequence[int]) -> Records:
    """Return which of `records` have one of `directions` on their route."""
    routes = records["route"].copy()
    remove_sinks(routes)
    return np.asarray(np.isin(routes, directions).any(axis=1))


def convert_to_public(rows: Records, dtype: np.dtype[Any]) -> Records:
    """Return contiguous `rows` as RESPONSE_DTYPE or SHIFT_DTYPE records."""
    records = copy_prefixes(rows, dtype)
    records["reserved"] = remove_sinks(records["route"])
    # A line's owner does not see which limit of another region has ended a shift.
    has_cause = rows["gateway_index"] == CAUSE_GATEWAY_INDEX
    records["tag"][has_cause] = records["gateway_index"][has_cause] = 0
    records["free_kw"][has_cause | (rows["status"] == Status.REVOKED)] = 0
    records["limiting_interval"][rows["limiting_direction"] == NO_DIRECTION] = 0
    records["validation_error"] = records["limiting_interval"] >> LIMITING_INTERVAL_BITS
    records["limiting_interval"] &= LIMITING_INTERVAL_MASK
    records["revision"] = np.minimum(rows["revision"], MAX_PUBLIC_REVISION)
    return records


def encode_terms(rows: Records) -> bytes:
    """Return a TERMS_DTYPE record for each of contiguous `rows`, or nothing if all are plain."""
    if not rows["requested_power_kw"].any():
        return b""
    table = rows.view(np.uint8).reshape(-1, rows.itemsize)
    return table[:, _TERMS_OFFSET : _TERMS_OFFSET + TERMS_DTYPE.itemsize].tobytes()
