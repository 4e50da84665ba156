"""The intervals that a table states: as a range, in a column of ends, or as `PT15M`."""

import re

import numpy as np

from cerise.config.units import format_time
from cerise.errors import InputError
from cerise.learning.history.formats.timestamps import parse_clock
from cerise.learning.history.series import Timestamps

UNKNOWN_DURATION = -1
DURATION_PATTERN = re.compile(r"PT(\d{1,4})([MH])")
_HOUR_SECONDS = 3600
_VALID_DURATIONS = [60 * minutes for minutes in range(1, 61) if 60 % minutes == 0]
# An end may be written as the interval's last second or minute, such as 10:14.
_END_ADJUSTMENTS_SECONDS = (0, 1, 60)


def parse_duration(start_text: str, end_text: str) -> int:
    """Return the seconds on the clock until `end_text`, which is a time or a duration."""
    if match := DURATION_PATTERN.fullmatch(end_text):
        return int(match[1]) * (60 if match[2] == "M" else _HOUR_SECONDS)
    if not end_text or not (start := parse_clock(start_text)) or not (end := parse_clock(end_text)):
        return UNKNOWN_DURATION
    shift_seconds = 0 if start[1] is None or end[1] is None else end[1] - start[1]
    return (end[0] - start[0] - shift_seconds) % 86_400


def resolve_durations(
    name: str, starts: Timestamps, stated: Timestamps, row_starts: Timestamps, option_seconds: int
) -> Timestamps | None:
    """Return the durations of the readings at `starts`, or None if `stated` are not theirs.

    `row_starts` also has the rows without a value. Both are sorted and distinct.
    """
    no_next_start = starts[-1] + 86_400
    steps = np.diff(starts, append=no_next_start)
    row_steps = (
        np.append(row_starts, no_next_start)[np.searchsorted(row_starts, starts, "right")] - starts
    )
    durations: Timestamps = max(
        (stated + seconds * (stated > 0) for seconds in _END_ADJUSTMENTS_SECONDS),
        key=lambda each: (
            np.count_nonzero((each == row_steps) | (each == option_seconds)),
            np.count_nonzero(np.isin(each, _VALID_DURATIONS)),
        ),
    )
    is_valid = np.isin(durations, _VALID_DURATIONS)
    if 2 * np.count_nonzero(is_valid & (durations <= steps)) <= len(starts):
        return None
    indices = np.maximum.accumulate(np.where(is_valid, np.arange(len(starts)), is_valid.argmax()))
    previous = durations[indices]
    # A clock change moves an end by one hour.
    shifted = (durations - 1) % _HOUR_SECONDS + 1
    is_shifted = (shifted == row_steps) | ((shifted == previous) & (shifted < _HOUR_SECONDS))
    durations = np.select(
        [stated == UNKNOWN_DURATION, ~is_valid & is_shifted], [previous, shifted], durations
    )
    if (is_invalid := ~np.isin(durations, _VALID_DURATIONS) | (durations > steps)).any():
        raise InputError(
            f"series {name!r} has a row at {format_time(starts[is_invalid.argmax()])} whose "
            "interval overlaps the next or does not divide one hour; correct or remove the row"
        )
    return durations
