"""Times that a table gives as a date and the number of an hour, or of a shorter interval."""

from collections.abc import Sequence

import numpy as np

from cerise.errors import InputError
from cerise.learning.history.formats.timestamps import (
    INTERVAL_NUMBER_PATTERN,
    ParsedTimestamps,
    describe_invalid_time,
    parse_timestamps,
)
from cerise.learning.history.series import Timestamps

_DAY_MINUTES = 1440


def parse_interval_numbers(
    texts: list[str],
    line_numbers: Sequence[int],
    *,
    timezone: str | None,
    date_order: str | None,
    interval_minutes: int,
    is_interval_end: bool | None,
) -> tuple[ParsedTimestamps, bool]:
    """Parse `texts` of the form `DATE NUMBER`, and return whether the times end their intervals.

    Numbers from 0 are clock times. Numbers from 1 count the intervals since midnight, so a day has
    23 to 25 hours. `is_interval_end` decides if neither a day's first nor its last number occurs.
    """
    dates, numbers = [], np.empty(len(texts), np.int64)
    for index, text in enumerate(texts):
        date, _, number = text.rpartition(" ")
        match = INTERVAL_NUMBER_PATTERN.fullmatch(number)
        if not (date and match):
            raise describe_invalid_time(text, line_numbers[index])
        dates.append(date)
        numbers[index] = int(match[1])
    minutes = numbers * interval_minutes

    def parse_times(times: Sequence[str]) -> ParsedTimestamps:
        joined = [f"{date} {time}" for date, time in zip(dates, times, strict=True)]
        return parse_timestamps(joined, line_numbers, timezone=timezone, date_order=date_order)

    has_zero, has_last = (numbers == 0).any(), (minutes >= _DAY_MINUTES).any()
    if has_zero or (is_interval_end is False and not has_last):
        clock_times = [f"{minute // 60}:{minute % 60:02}" for minute in minutes.tolist()]
        return parse_times(clock_times), bool(is_interval_end)
    if timezone is None:
        raise InputError(
            "the hours are numbered, so their time zone is ambiguous; pass --timezone "
            "(for example Europe/Berlin, UTC or +10:00)"
        )
    day_starts, day_ends = (parse_times([time] * len(dates)).earliest for time in ("0:00", "24:00"))
    ends = day_starts + 60 * minutes
    if not (is_interval_end or has_last or (ends == day_ends).any()):
        raise InputError(
            "the hour numbers are ambiguous, because no day has its first or last hour; pass "
            "--timestamps end if hour 1 starts at midnight, or --timestamps start if at 01:00"
        )
    # A day of 25 hours that ends with number 24 was numbered by the clock, or has no clock change.
    is_unfinished = (minutes == _DAY_MINUTES) & ~np.isin(day_ends, ends[ends == day_ends])
    if (is_invalid := (ends > day_ends) | is_unfinished).any():
        index = int(is_invalid.argmax())
        interval_count = (day_ends[index] - day_starts[index]) // (60 * interval_minutes)
        raise InputError(
            f"line {line_numbers[index]}: {dates[index]!r} has {interval_count} intervals of "
            f"{interval_minutes} minutes in {timezone}, but its numbers reach {numbers[index]}; "
            "check --interval-minutes, or pass a fixed offset such as --timezone +01:00 if the "
            "file ignores daylight saving time"
        )
    _check_extra_numbers(dates, numbers, line_numbers, _DAY_MINUTES // interval_minutes)
    return ParsedTimestamps(texts, ends, ends, timezone), True


def _check_extra_numbers(
    dates: Sequence[str], numbers: Timestamps, line_numbers: Sequence[int], usual_count: int
) -> None:
    """Raise InputError unless the numbers of a 25th hour are listed beside their predecessors."""
    for index in np.flatnonzero(numbers > usual_count).tolist():
        day_indices = [each for each, date in enumerate(dates) if date == dates[index]]
        position = day_indices.index(index)
        if numbers[index] - 1 not in numbers[day_indices[max(position - 1, 0) : position + 2]]:
            raise InputError(
                f"line {line_numbers[index]}: number {numbers[index]} is ambiguous: it may be the "
                "repeated hour or the last one; number and list that day's rows in time order"
            )
