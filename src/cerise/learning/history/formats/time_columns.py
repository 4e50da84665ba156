"""Chooses the columns of a table that state each row's interval."""

import itertools
import re
from collections.abc import Sequence
from typing import NamedTuple

from cerise.errors import InputError
from cerise.learning.history.formats.durations import DURATION_PATTERN
from cerise.learning.history.formats.quantities import split_words
from cerise.learning.history.formats.time_headers import Marker, find_header_timezone, find_marker
from cerise.learning.history.formats.timestamps import (
    HOUR_RANGE_PATTERN,
    INTERVAL_NUMBER_PATTERN,
    MIDNIGHT_PATTERN,
    TIME_OF_DAY_PATTERN,
    TIMESTAMP_PATTERN,
    UNIX_TIME_PATTERN,
    parse_clock,
)

# Of each sort of time column, only so many are ranked, because ranking is quadratic.
_MAX_COLUMN_COUNT = 8
_TIME_WORD = re.compile(r"time|timestamp|datetime|date|start|end|utc|unix|epoch|ts")
# Under these headers, `7` and `10.15` are times of day and not readings.
_CLOCK_HEADER = re.compile(
    r"(\w+ )?(hours?|hr|he|hora|ora|stunde|heure|uur|timme|tunti|time|tid|klo|zeit|uhrzeit)"
    r"( (of day|ending|end|beginning|start|number|no|utc|gmt|local))*|from|to|start|end|von|bis"
)
_DURATION_WORDS = {"run", "running", "operating", "on", "idle", "sun", "sunshine", "duration"}
_CLOCK_NUMBER = re.compile(rf"{INTERVAL_NUMBER_PATTERN.pattern}|\d\d?\.[0-5]\d(\.00)?")
# When a record was written, as opposed to when it was measured.
AUDIT_WORD = re.compile(
    r"revis\w+|updated?|modifi\w+|created|creation|changed|inserted|published|publication"
    r"|exported|downloaded|processed|geändert|erstellt|aktualisiert"
)


class _Rank(NamedTuple):
    """The reasons against a candidate, in order of weight."""

    is_audit_time: bool
    is_coarse: bool
    is_end: bool
    is_local: bool


def is_timestamp(header: str, cell: str) -> bool:
    """Return whether `cell` is a date or a timestamp. Bare digits count only under such a name."""
    if cell.isdigit() and not any(map(_TIME_WORD.fullmatch, split_words(header))):
        return False
    return bool(TIMESTAMP_PATTERN.fullmatch(cell) or UNIX_TIME_PATTERN.fullmatch(cell))


def is_time_cell(header: str, cell: str) -> bool:
    """Return whether `cell` is a timestamp, a date, or a time of day that is no bare number."""
    is_time_of_day = TIME_OF_DAY_PATTERN.fullmatch(cell) or HOUR_RANGE_PATTERN.fullmatch(cell)
    return bool(is_time_of_day) or is_timestamp(header, cell)


def choose_time_columns(
    headers: Sequence[str], columns: Sequence[Sequence[str]]
) -> tuple[int, ...]:
    """Return a timestamp column, or a date and a time column. `columns` are non-empty cells."""
    candidates = _list_candidates(headers, columns)
    if not candidates:
        raise InputError("no column holds dates; add a column of timestamps such as start_utc")
    distinct_counts = {
        indices: len(set(zip(*(columns[index] for index in indices), strict=False)))
        for indices in candidates
    }

    def rank_candidate(indices: tuple[int, ...]) -> _Rank:
        names = [headers[index] for index in indices]
        match = TIMESTAMP_PATTERN.fullmatch(columns[indices[0]][0])
        return _Rank(
            any(map(AUDIT_WORD.fullmatch, split_words(" ".join(names)))),
            2 * distinct_counts[indices] < max(distinct_counts.values()),
            find_marker(names) in (Marker.END, Marker.AMBIGUOUS),
            not (match and match[3]) and find_header_timezone(names) is None,
        )

    best = min(candidates, key=rank_candidate)
    for other in candidates:
        is_tied = rank_candidate(other) == rank_candidate(best)
        if is_tied and _have_other_dates(columns[best[0]], columns[other[0]]):
            raise InputError(
                f"columns {headers[best[0]]!r} and {headers[other[0]]!r} hold different dates; "
                "pass --time-column with the time of the readings, twice for a date and a time"
            )
    return best


def find_extent_column(headers: Sequence[str], columns: Sequence[Sequence[str]]) -> int | None:
    """Return the column that has the end or the duration of each row's interval."""
    for index, (header, cells) in enumerate(zip(headers, columns, strict=True)):
        if cells and DURATION_PATTERN.fullmatch(cells[0]):
            return index
        if find_marker([header]) is Marker.END and not all(map(MIDNIGHT_PATTERN.search, cells)):
            match = TIMESTAMP_PATTERN.fullmatch(cells[0])
            if match[2] if match else parse_clock(cells[0]):
                return index
    return None


def _list_candidates(
    headers: Sequence[str], columns: Sequence[Sequence[str]]
) -> list[tuple[int, ...]]:
    timestamp_indices, date_indices, clock_indices, number_indices = [], [], [], []
    for index, (header, cells) in enumerate(zip(headers, columns, strict=True)):
        if not cells:
            continue
        if has_clock_numbers(header, cells):
            number_indices.append(index)
        elif is_timestamp(header, cells[0]):
            match = TIMESTAMP_PATTERN.fullmatch(cells[0])
            has_time = match is None or match[2] is not None
            if has_time:
                timestamp_indices.append(index)
            # Spreadsheets and Parquet write a date as its midnight.
            if not has_time or all(map(MIDNIGHT_PATTERN.search, cells)):
                date_indices.append(index)
        elif is_time_cell(header, cells[0]):
            clock_indices.append(index)
    pairs = itertools.product(
        date_indices[:_MAX_COLUMN_COUNT], (clock_indices or number_indices)[:_MAX_COLUMN_COUNT]
    )
    return [*zip(timestamp_indices[:_MAX_COLUMN_COUNT]), *pairs] or list(zip(date_indices[:1]))


def has_clock_numbers(header: str, cells: Sequence[str]) -> bool:
    """Return whether most `cells` are hour numbers or times such as `10.15`, given the `header`."""
    if 2 * sum(bool(_CLOCK_NUMBER.fullmatch(cell)) for cell in cells) <= len(cells):
        return False
    words = split_words(header)
    return bool(_CLOCK_HEADER.fullmatch(" ".join(words))) and _DURATION_WORDS.isdisjoint(words)


def _have_other_dates(first_cells: Sequence[str], second_cells: Sequence[str]) -> bool:
    """Return whether the dates differ in every row. Only dates of one spelling are compared."""
    for cells in zip(first_cells, second_cells, strict=False):
        dates = [match[1] for match in map(TIMESTAMP_PATTERN.fullmatch, cells) if match]
        if len(set(dates)) < 2 or len({re.sub(r"\w+", "", date) for date in dates}) > 1:
            return False
    return len(first_cells) > 1
