"""Rounds a change's range to whole intervals, so that it permits nothing outside that range."""

from itertools import product

from msgspec.structs import replace

from cerise.errors import InputError
from cerise.protocol.codes import INTERVAL_MS
from cerise.protocol.control import SetClosed, SetLimit
from cerise.reservations.state.limit_rows import identify_change
from cerise.reservations.state.lines import OwnedLines

RangeChange = SetLimit | SetClosed


def _trim_range(change: RangeChange, trims_start: bool, trims_end: bool) -> RangeChange:
    start, end = change.start_interval, change.end_interval
    return replace(
        change,
        start_interval=None if start is None else start + trims_start,
        end_interval=None if end is None else end - trims_end,
        start_offset_ms=0,
        has_partial_end=False,
    )


def round_range(change: RangeChange, lines: OwnedLines, time_ms: int) -> RangeChange:
    """Return `change` without the partly covered intervals that it would raise or reopen."""
    has_partial_start = change.start_offset_ms > 0
    known = lines.records.get(change.change_id)
    # A repetition is rounded like its first copy, whatever the limits are now.
    for trims in product((False, has_partial_start), (False, change.has_partial_end)):
        rounded = _trim_range(change, *trims)
        is_known = known and identify_change(rounded) == identify_change(known.change)
        if is_known or lines.find_refusal(rounded):
            return rounded

    def is_relaxed(interval: int) -> bool:
        if isinstance(change, SetClosed):
            return not change.closed
        return change.limit_kw > lines.find_limit_kw(change.direction, interval)

    start, end = change.start_interval or 0, change.end_interval
    is_future = start * INTERVAL_MS + change.start_offset_ms > time_ms
    trims_start = has_partial_start and is_future and is_relaxed(start)
    trims_end = end is not None and change.has_partial_end and is_relaxed(end - 1)
    first_interval = max(start + trims_start, lines.current_interval)
    if (trims_start or trims_end) and end is not None and end - trims_end <= first_interval:
        raise InputError(
            "start and end enclose no whole 5-minute interval, so nothing can be raised or "
            "reopened; choose a longer range"
        )
    return _trim_range(change, trims_start, trims_end)
