"""The log times at which a shift's source accepted and ended it, in rows and in messages.

Stamps are event cursors, so they tell when this region learned of a transition. In a participant,
or after a forced recovery, that is later than the source's time. Such a row keeps the source's
times as offsets in two fields that it has no other use for: the acceptance in `free_kw`, and the
ending in `limiting_interval` if it names no line. Where an offset is 0, the stamp has the time.

An offset is `time_ms - id_time_ms + 2**31`, limited to 1 to 2**32 - 1, which is 24 days each way.
"""

from typing import Any

import numpy as np

from cerise.jit import compile_kernel, compile_subroutine
from cerise.protocol.codes import INTERVAL_MS, NO_DIRECTION, STAMP_COUNTER_BITS, Status
from cerise.protocol.records import Records
from cerise.reservations.kernels.memory import Record
from cerise.reservations.kernels.shifts import get_id_time_ms, was_accepted

_OFFSET_BIAS_MS = 2**31
# A packed window has 10 bits of interval count, and 14 bits of start relative to the ID's interval.
_COUNT_BITS = 10
_START_BIAS = 2**13


@compile_subroutine
def _convert_to_offset(shift: Record, stamp: Any) -> Any:
    offset = (np.int64(stamp) >> STAMP_COUNTER_BITS) - get_id_time_ms(shift) + _OFFSET_BIAS_MS
    return min(max(offset, 1), 2 * _OFFSET_BIAS_MS - 1)


@compile_subroutine
def _replace_stamp_time(shift: Record, stamp: Any, offset: int) -> Any:
    time_ms = get_id_time_ms(shift) + offset - _OFFSET_BIAS_MS
    return time_ms << STAMP_COUNTER_BITS | np.int64(stamp) & (1 << STAMP_COUNTER_BITS) - 1


@compile_subroutine
def _get_acceptance_offset(shift: Record) -> Any:
    if not was_accepted(shift):
        return 0
    return np.int64(shift.free_kw) or _convert_to_offset(shift, shift.decided_stamp)


@compile_subroutine
def set_acceptance_offset(shift: Record, offset: int) -> None:
    shift.free_kw = offset


@compile_subroutine
def get_ending_offset(shift: Record) -> Any:
    """Return the offset of the shift's cancellation or revocation, or 0 if it has none."""
    if shift.ended_stamp == 0:
        return 0
    if shift.limiting_direction == NO_DIRECTION and shift.limiting_interval != 0:
        return np.int64(shift.limiting_interval)
    return _convert_to_offset(shift, shift.ended_stamp)


@compile_subroutine
def set_ending_offset(shift: Record, offset: int) -> None:
    shift.limiting_direction = NO_DIRECTION
    shift.limiting_interval = offset


@compile_subroutine
def clear_offsets(answer: Record) -> None:
    """Remove the offsets from a copy of a row that goes to a client."""
    if answer.status != Status.REFUSED:
        answer.free_kw = 0
        if answer.limiting_direction == NO_DIRECTION:
            answer.limiting_interval = 0


@compile_kernel
def move_times_to_stamps(rows: Records) -> None:
    """Put the source's times into the stamps of copied `rows`, which then are no cursors."""
    for row in rows:
        acceptance_offset, ending_offset = _get_acceptance_offset(row), get_ending_offset(row)
        if acceptance_offset != 0:
            row.decided_stamp = _replace_stamp_time(row, row.decided_stamp, acceptance_offset)
        if ending_offset != 0:
            row.ended_stamp = _replace_stamp_time(row, row.ended_stamp, ending_offset)
        clear_offsets(row)


@compile_subroutine
def _get_window_origin(shift: Record) -> Any:
    return get_id_time_ms(shift) // INTERVAL_MS - _START_BIAS


@compile_subroutine
def attach_times(message: Record, shift: Record) -> None:
    """Put the shift's offsets into `tag` and `start_interval`.

    The window is packed into `interval_count` and `gateway_index`, which is then never 0.
    """
    start = np.int64(shift.start_interval) - _get_window_origin(shift)
    window = start << _COUNT_BITS | np.int64(shift.interval_count)
    message.gateway_index = window >> 16
    message.interval_count = window & 0xFFFF
    message.tag = _get_acceptance_offset(shift)
    message.start_interval = get_ending_offset(shift)


@compile_subroutine
def read_offsets(message: Record) -> tuple[Any, Any]:
    """Return the offsets of the acceptance and the ending. Format version 1 sent neither."""
    if message.gateway_index == 0:
        return 0, 0
    return np.int64(message.tag), np.int64(message.start_interval)


@compile_subroutine
def detach_times(shift: Record) -> None:
    """Undo `attach_times` in a row that was copied from a message."""
    window = np.int64(shift.gateway_index) << 16 | np.int64(shift.interval_count)
    shift.start_interval = _get_window_origin(shift) + (window >> _COUNT_BITS)
    shift.interval_count = window & (1 << _COUNT_BITS) - 1
    shift.tag = 0
    shift.gateway_index = 0
