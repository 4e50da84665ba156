"""The log times at which a shift's source accepted and ended it, in rows and in messages.

Timestamps are event cursors, so they tell when this region learned of a transition. In a
participant, or after a forced recovery, that is later than the source's time. Such a row keeps the
source's times as offsets. Where an offset is 0, the timestamp has the time.

An offset is `time_ms - id_time_ms + 2**31`, limited to 1 to 2**32 - 1, which is 24 days each way.
"""

from typing import Any

import numpy as np

from cerise.jit import compile_kernel, compile_subroutine
from cerise.protocol.codes import INTERVAL_MS, NO_DIRECTION, TIMESTAMP_COUNTER_BITS, Status
from cerise.protocol.control import NOT_RELEASED_MS
from cerise.protocol.records import Records
from cerise.reservations.records import NO_RELEASE_OFFSET, OVERLAP_WINDOW_LIMIT, REVOKED_ROW_DTYPE
from cerise.reservations.table.layout import Key
from cerise.reservations.table.memory import Record
from cerise.reservations.table.shifts import (
    get_id_time_ms,
    has_release_offset,
    is_holding,
    view_as_revoked,
    was_accepted,
)

_OFFSET_BIAS_MS = 2**31
# A packed window has 10 bits of interval count, and 14 bits of start relative to the ID's interval.
_COUNT_BITS = 10
_START_BIAS = 2**13


@compile_subroutine
def convert_to_offset(shift: Record, timestamp: Any) -> Any:
    offset = (
        (np.int64(timestamp) >> TIMESTAMP_COUNTER_BITS) - get_id_time_ms(shift) + _OFFSET_BIAS_MS
    )
    return min(max(offset, 1), 2 * _OFFSET_BIAS_MS - 1)


@compile_subroutine
def _replace_timestamp_time(shift: Record, timestamp: Any, offset: int) -> Any:
    time_ms = get_id_time_ms(shift) + offset - _OFFSET_BIAS_MS
    return (
        time_ms << TIMESTAMP_COUNTER_BITS | np.int64(timestamp) & (1 << TIMESTAMP_COUNTER_BITS) - 1
    )


@compile_subroutine
def get_acceptance_offset(shift: Record) -> Any:
    """Return the offset of the shift's acceptance, or 0 if it has none."""
    if not was_accepted(shift):
        return 0
    return np.int64(shift.acceptance_offset_ms) or convert_to_offset(shift, shift.decided_timestamp)


@compile_subroutine
def get_termination_offset(shift: Record) -> Any:
    """Return the offset of the shift's cancellation or revocation, or 0 if it has none."""
    if shift.ended_timestamp == 0:
        return 0
    return np.int64(shift.termination_offset_ms) or convert_to_offset(shift, shift.ended_timestamp)


@compile_subroutine
def is_reported_refusal(shift: Record) -> Any:
    """Return whether a rebuild restored this refusal, with its time in `termination_offset_ms`."""
    return (
        shift.status == Status.REFUSED
        and shift.ended_timestamp == 0
        and shift.termination_offset_ms != 0
    )


@compile_subroutine
def get_release_offset(shift: Record) -> Any:
    """Return the offset at which the shift released its last line, or NO_RELEASE_OFFSET."""
    if has_release_offset(shift):
        return np.int64(view_as_revoked(shift).release_offset_ms)
    return NO_RELEASE_OFFSET if is_holding(shift) else get_termination_offset(shift)


@compile_subroutine
def get_release_ms(shift: Record) -> Any:
    return get_id_time_ms(shift) + get_release_offset(shift) - _OFFSET_BIAS_MS


def encode_release_times(rows: Records) -> bytes:
    """Return `ShiftPage.released_ms` for contiguous `rows`."""
    offsets = rows.view(REVOKED_ROW_DTYPE)["release_offset_ms"].astype(np.int64)
    offsets[rows["status"] != Status.REVOKED] = 0
    if not offsets.any():
        return b""
    times_ms = (rows["id_high"] >> 16).astype(np.int64) + offsets - _OFFSET_BIAS_MS
    times_ms[offsets == NO_RELEASE_OFFSET] = NOT_RELEASED_MS
    return np.where(offsets == 0, 0, times_ms).astype("<i8").tobytes()


def mark_curtailed_shifts(rows: Records, timestamp: int) -> Records:
    """Return which contiguous CURTAILING `rows` a participant had curtailed by `timestamp`."""
    offsets = rows.view(REVOKED_ROW_DTYPE)["curtailment_offset_ms"].astype(np.int64)
    times_ms = (rows["id_high"] >> 16).astype(np.int64) + offsets - _OFFSET_BIAS_MS
    has_offset = (rows["limiting_direction"] == NO_DIRECTION) & (offsets >= OVERLAP_WINDOW_LIMIT)
    return np.asarray(has_offset & (times_ms <= timestamp >> TIMESTAMP_COUNTER_BITS))


@compile_subroutine
def get_acceptance_ms(shift: Record) -> Any:
    return get_id_time_ms(shift) + get_acceptance_offset(shift) - _OFFSET_BIAS_MS


@compile_subroutine
def get_termination_ms(shift: Record) -> Any:
    return get_id_time_ms(shift) + get_termination_offset(shift) - _OFFSET_BIAS_MS


@compile_subroutine
def get_replacement_offset(replacement: Record) -> Any:
    """Return the time at which `replacement` was accepted, as an offset of the replaced shift.

    If a forced recovery has lost that time, return its upper bound, the termination of
    `replacement`.
    """
    offset = get_acceptance_offset(replacement) or get_termination_offset(replacement)
    return rebase_offset(replacement, offset)


@compile_subroutine
def rebase_offset(replacement: Record, offset: Any) -> Any:
    """Convert an `offset` of `replacement` to one of the shift that it replaces."""
    timestamp = _replace_timestamp_time(replacement, 0, offset)
    return convert_to_offset(Key(replacement.replaced_id_high, 0, 0), timestamp)


@compile_kernel
def move_times_to_timestamps(rows: Records) -> None:
    """Put the source's times into the timestamps of copied `rows`, which then are no cursors."""
    for row in rows:
        acceptance_offset, termination_offset = (
            get_acceptance_offset(row),
            get_termination_offset(row),
        )
        if is_reported_refusal(row):
            acceptance_offset = np.int64(row.termination_offset_ms)
        if acceptance_offset != 0:
            row.decided_timestamp = _replace_timestamp_time(
                row, row.decided_timestamp, acceptance_offset
            )
        if termination_offset != 0:
            row.ended_timestamp = _replace_timestamp_time(
                row, row.ended_timestamp, termination_offset
            )
        row.acceptance_offset_ms = row.termination_offset_ms = 0


@compile_subroutine
def _get_window_origin(shift: Record) -> Any:
    return get_id_time_ms(shift) // INTERVAL_MS - _START_BIAS


@compile_subroutine
def attach_window(outcome: Record, shift: Record) -> None:
    """Put the shift's window into an outcome message that has its key."""
    start = np.int64(shift.start_interval) - _get_window_origin(outcome)
    window = start << _COUNT_BITS | np.int64(shift.interval_count)
    outcome.packed_window_high = window >> 16
    outcome.packed_window_low = window & 0xFFFF


@compile_subroutine
def attach_times(outcome: Record, shift: Record) -> None:
    """Put the shift's offsets and window into an outcome message."""
    attach_window(outcome, shift)
    outcome.acceptance_offset_ms = get_acceptance_offset(shift)
    outcome.termination_offset_ms = get_termination_offset(shift)


@compile_subroutine
def unpack_window(outcome: Record) -> tuple[Any, Any]:
    """Return the start and end interval in an outcome message."""
    window = np.int64(outcome.packed_window_high) << 16 | np.int64(outcome.packed_window_low)
    start_interval = _get_window_origin(outcome) + (window >> _COUNT_BITS)
    return start_interval, start_interval + (window & (1 << _COUNT_BITS) - 1)
