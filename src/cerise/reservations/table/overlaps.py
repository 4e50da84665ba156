"""The part of a replaced shift's booking that its replacement also has, for settlement.

It is fixed when the replacement is accepted, and travels with the replaced shift's termination. As
a value it is one integer, `overlap_window << 32 | overlap_kw` of OVERLAP_ROW_DTYPE, or 0 for none.
"""

from typing import Any

import numpy as np

from cerise.config.version_rules import records_overlaps
from cerise.jit import compile_cold_subroutine, compile_subroutine
from cerise.protocol.codes import NO_DIRECTION, Reason, Status
from cerise.protocol.records import OVERLAP_DTYPE, Records
from cerise.reservations.records import (
    OVERLAP_FLAG,
    OVERLAP_ROW_DTYPE,
    OVERLAP_WINDOW_LIMIT,
    OVERLAP_WINDOW_RADIX,
)
from cerise.reservations.table.layout import State
from cerise.reservations.table.memory import Record, create_record_cast
from cerise.reservations.table.shifts import (
    count_hops,
    get_end_interval,
    has_direction,
    is_flexible,
    was_accepted,
)

_RADIX = OVERLAP_WINDOW_RADIX
# The `outcome_flags` of an OPTIONS message have 5 free bits, from this one on.
_FLAG_BIT_COUNT = 3
_LOW_MASK = 2**32 - 1

_view_as_overlap = create_record_cast(OVERLAP_ROW_DTYPE)


@compile_subroutine
def has_overlap(shift: Record) -> Any:
    return (
        shift.reason == Reason.REPLACED
        and shift.status == Status.REVOKED
        and shift.limiting_direction == NO_DIRECTION
        and 0 < _view_as_overlap(shift).overlap_window < OVERLAP_WINDOW_LIMIT
    )


@compile_subroutine
def get_overlap(shift: Record) -> Any:
    row = _view_as_overlap(shift)
    return np.int64(row.overlap_window) << 32 | row.overlap_kw if has_overlap(shift) else 0


@compile_subroutine
def get_overlap_booking(shift: Record) -> tuple[Any, Any, Any]:
    """Return the start interval, end interval and power of the overlap that `shift` has."""
    row = _view_as_overlap(shift)
    start_index, interval_count = divmod(np.int64(row.overlap_window), _RADIX)
    start_interval = shift.start_interval + start_index
    return start_interval, start_interval + interval_count, np.int64(row.overlap_kw)


@compile_subroutine
def set_overlap(shift: Record, overlap: Any) -> None:
    """Store `overlap` in a shift that is, or is about to be, replaced. A 0 removes any."""
    if overlap != 0 or has_overlap(shift):
        row = _view_as_overlap(shift)
        shift.limiting_direction = NO_DIRECTION
        row.overlap_window, row.overlap_kw = overlap >> 32, overlap & _LOW_MASK


@compile_cold_subroutine
def measure_overlap(
    state: State, replaced: Record, replacement: Record, start: Any, end: Any
) -> Any:
    """Return the overlap of `replaced` with the row or message of an accepted `replacement`.

    `start` and `end` are the replacement's intervals.
    """
    is_recorded = records_overlaps(state.registers[0].entry_version)
    if not (is_recorded and was_accepted(replaced)):
        return 0
    for hop in range(count_hops(replaced.route)):
        if not has_direction(replacement.route, replaced.route[hop]):
            return 0
    start, end = max(np.int64(replaced.start_interval), start), min(get_end_interval(replaced), end)
    power_kw = np.int64(min(replaced.power_kw, replacement.power_kw))
    if start >= end or power_kw == 0:
        return 0
    return (start - replaced.start_interval) * _RADIX + end - start << 32 | power_kw


@compile_subroutine
def measure_row_overlap(state: State, replaced: Record, replacement: Record) -> Any:
    start = np.int64(replacement.start_interval)
    return measure_overlap(state, replaced, replacement, start, get_end_interval(replacement))


@compile_cold_subroutine
def pack_overlap(options: Record, shift: Record, overlap: Any) -> None:
    """Put `overlap` into the OPTIONS message of `shift`, in place of the two start intervals.

    Those become distances from the granted start. With the window they are four digits, or 37 bits.
    A cause (`causes.py`) travels as an overlap without a window.
    """
    start, digits = np.int64(shift.start_interval), 0
    if is_flexible(shift):
        digits = (start - shift.earliest_start_interval) * _RADIX
        digits += shift.latest_start_interval - start
    digits = digits * OVERLAP_WINDOW_LIMIT + (overlap >> 32)
    options.outcome_flags |= OVERLAP_FLAG | digits >> 32 << _FLAG_BIT_COUNT
    options.earliest_start_interval = digits & _LOW_MASK
    options.latest_start_interval = overlap & _LOW_MASK


@compile_subroutine
def _get_digits(options: Record) -> Any:
    return (
        np.int64(options.outcome_flags) >> _FLAG_BIT_COUNT << 32 | options.earliest_start_interval
    )


@compile_subroutine
def unpack_overlap(options: Record) -> tuple[Any, Any]:
    """Return the overlap and the cause in `options`, of which at least one is 0."""
    if not options.outcome_flags & OVERLAP_FLAG:
        return 0, 0
    window, value = _get_digits(options) % OVERLAP_WINDOW_LIMIT, options.latest_start_interval + 0
    return (window << 32 | value, 0) if window != 0 else (0, value)


@compile_subroutine
def unpack_starts(shift: Record, options: Record, start_interval: Any) -> None:
    """Give `shift` the earliest and latest start of `options`, which has OVERLAP_FLAG."""
    earlier_count, later_count = divmod(_get_digits(options) // OVERLAP_WINDOW_LIMIT, _RADIX)
    start_interval *= is_flexible(options)
    shift.earliest_start_interval = start_interval - earlier_count
    shift.latest_start_interval = start_interval + later_count


def encode_overlaps(rows: Records) -> bytes:
    """Return `ShiftPage.overlaps` for contiguous `rows`."""
    fields = rows.view(OVERLAP_ROW_DTYPE)
    indexes = np.flatnonzero(rows["reason"] == Reason.REPLACED)
    windows = fields["overlap_window"][indexes]
    is_overlap = (windows > 0) & (windows < OVERLAP_WINDOW_LIMIT)
    indexes = indexes[is_overlap & (rows["limiting_direction"][indexes] == NO_DIRECTION)]
    if len(indexes) == 0:
        return b""
    overlaps = np.zeros(len(rows), OVERLAP_DTYPE)
    start_indexes, interval_counts = np.divmod(fields["overlap_window"][indexes], _RADIX)
    overlaps["start_interval"][indexes] = rows["start_interval"][indexes] + start_indexes
    overlaps["interval_count"][indexes] = interval_counts
    overlaps["power_kw"][indexes] = fields["overlap_kw"][indexes]
    return overlaps.tobytes()
