"""Decides what each column of a table means, for tidy files and for publishers' exports."""

import re
from collections.abc import Sequence
from dataclasses import dataclass, replace

from cerise.errors import InputError
from cerise.learning.history.formats.numbers import MISSING_MARKERS, NUMBER_PATTERN
from cerise.learning.history.formats.timestamps import (
    TIME_OF_DAY_PATTERN,
    TIMESTAMP_PATTERN,
    UNIX_TIME_PATTERN,
)
from cerise.learning.history.options import ReadOptions
from cerise.learning.history.units import parse_unit, split_header

_END_WORDS = {"end", "ending", "to", "until", "bis", "ende", "settlementdate"}
_TIME_WORDS = {
    "time",
    "timestamp",
    "datetime",
    "date",
    "start",
    "end",
    "utc",
    "unix",
    "epoch",
    "ts",
}
_SITE_HEADER = re.compile(
    r"(site|meter|series|nmi|mpan|customer|zähler|standort)( ?(id|name|number|nummer))?"
)
_ZONE_HEADER = re.compile(r"region ?(id)?|(bidding )?zone|area|name")
_COUNTER_HEADER = re.compile(r"|index|row|step|id|unnamed 0|index level 0")


@dataclass(frozen=True)
class ValueColumn:
    """A column of readings. If `is_excluded` it is neither a site's load nor a zone's price."""

    index: int
    label: str
    unit: str
    is_excluded: bool = False
    # Whether the header is a publisher's, as opposed to one that a user added to its file.
    is_public: bool = False


@dataclass(frozen=True)
class Layout:
    """The roles of a table's columns, by index, and the conventions that the file implies.

    `time_indices` is a timestamp column, or a date column and a time column. A series is named
    by its row's cells in `name_indices`, then by its column's label if `is_label_in_name`.
    """

    headers: Sequence[str]
    time_indices: tuple[int, ...]
    value_columns: tuple[ValueColumn, ...]
    name_indices: tuple[int, ...] = ()
    region_index: int | None = None
    unit_index: int | None = None
    is_label_in_name: bool = True
    is_interval_end: bool = False
    timezone: str | None = None
    date_order: str | None = None
    default_decimal: str | None = None

    def get_key_indices(self) -> list[int]:
        """Return the columns that tell one series' rows from another's."""
        indices = (*self.name_indices, self.region_index, self.unit_index)
        return [index for index in indices if index is not None]


def split_words(header: str) -> list[str]:
    """Return the lower-case words of `header`, which may be in snake case or camel case."""
    return re.findall(r"[^\W_]+", re.sub(r"(?<=[a-z])(?=[A-Z])", " ", header).lower())


def is_number_or_missing(cell: str) -> bool:
    """Return whether `cell` is meant as a reading, so that its column is not ignored as text."""
    match = NUMBER_PATTERN.match(cell := cell.strip("€$£% "))
    if match is None:
        return cell.lower() in MISSING_MARKERS
    return match.end() == len(cell) or parse_unit(cell[match.end() :]) is not None


def is_timestamp(header: str, cell: str) -> bool:
    """Return whether `cell` is a date or a timestamp. Bare digits count only under such a name."""
    if cell.isdigit() and _TIME_WORDS.isdisjoint(split_words(header)):
        return False
    return bool(TIMESTAMP_PATTERN.fullmatch(cell) or UNIX_TIME_PATTERN.fullmatch(cell))


def infer_layout(
    headers: Sequence[str], sample_rows: Sequence[Sequence[str]], options: ReadOptions
) -> Layout:
    """Return the layout of a tidy table from its headers and first rows."""
    names = [" ".join(split_words(header)) for header in headers]
    site_indices = _find_columns(names, _SITE_HEADER)
    if options.name_column is not None:
        pattern = re.compile(re.escape(" ".join(split_words(options.name_column))))
        site_indices = _find_columns(names, pattern)
        if not site_indices:
            raise InputError(f"name_column={options.name_column!r} is not a column of the file")
    time_samples: dict[int, str] = {}
    value_indices, text_indices = [], []
    for index, header in enumerate(headers):
        cells = [row[index] for row in sample_rows if index < len(row) and row[index]]
        if cells and (is_timestamp(header, cells[0]) or TIME_OF_DAY_PATTERN.fullmatch(cells[0])):
            time_samples[index] = cells[0]
        elif 2 * sum(map(is_number_or_missing, cells)) < len(cells):
            text_indices.append(index)
        elif index not in site_indices or not _is_identifier(cells, options):
            value_indices.append(index)
    site_indices = [index for index in site_indices if index not in value_indices]
    zone_indices = [index for index in _find_columns(names, _ZONE_HEADER) if index in text_indices]
    value_columns = tuple(
        ValueColumn(index, *split_header(headers[index]))
        for index in value_indices
        if not _COUNTER_HEADER.fullmatch(names[index])
    )
    if not value_columns:
        raise InputError("no column holds numbers; expected a time column and a column of readings")
    time_indices = _choose_time_columns(headers, time_samples)
    time_words = [word for index in time_indices for word in split_words(headers[index])]
    name_indices = tuple((site_indices or zone_indices)[:1])
    layout = Layout(
        headers,
        time_indices,
        value_columns,
        name_indices,
        is_label_in_name=not name_indices or len(value_columns) > 1,
        is_interval_end=not _END_WORDS.isdisjoint(time_words),
        timezone=_find_header_timezone(" ".join(headers[index] for index in time_indices)),
    )
    for index in text_indices:
        if names[index] == "region" and site_indices:
            layout = replace(layout, region_index=index)
        elif names[index] in ("unit", "units", "uom", "einheit"):
            layout = replace(layout, unit_index=index)
    return layout


def _find_columns(names: Sequence[str], pattern: re.Pattern[str]) -> list[int]:
    return [index for index, name in enumerate(names) if pattern.fullmatch(name)]


def _is_identifier(cells: Sequence[str], options: ReadOptions) -> bool:
    """Return whether a numeric column such as `meter` holds meter numbers, not readings."""
    return options.name_column is not None or all(map(str.isdigit, cells))


def _find_header_timezone(header: str) -> str | None:
    match = re.search(
        r"(?<![a-z])(?:utc|gmt)(?![a-z]) ?(?:([-+])(\d\d?):?(\d\d)?)?", header.lower()
    )
    if match is None:
        return None
    return f"{match[1]}{int(match[2]):02}:{match[3] or '00'}" if match[1] else "UTC"


def _choose_time_columns(headers: Sequence[str], samples: dict[int, str]) -> tuple[int, ...]:
    def rank_column(index: int) -> tuple[bool, bool]:
        match = TIMESTAMP_PATTERN.fullmatch(samples[index])
        has_offset = bool(match and match[3]) or _find_header_timezone(headers[index]) is not None
        return not _END_WORDS.isdisjoint(split_words(headers[index])), not has_offset

    ranked_indices = sorted(samples, key=rank_column)
    clock_indices = [i for i in ranked_indices if TIME_OF_DAY_PATTERN.fullmatch(samples[i])]
    date_indices = [index for index in ranked_indices if index not in clock_indices]
    if not date_indices:
        raise InputError("no column holds dates; add a column of timestamps such as start_utc")
    for index in date_indices:
        if ":" in samples[index]:
            return (index,)
    return (date_indices[0], *clock_indices[:1])
