"""Decides what each column of a table means, for tidy files and for publishers' exports."""

import re
from collections.abc import Sequence
from dataclasses import dataclass, replace

from cerise.errors import InputError
from cerise.learning.history.formats.numbers import CURRENCY_SIGNS, MISSING_MARKERS, NUMBER_PATTERN
from cerise.learning.history.formats.quantities import (
    classify_columns,
    classify_prices,
    parse_label,
    parse_register,
    split_words,
)
from cerise.learning.history.formats.source import UnusableDocumentError
from cerise.learning.history.formats.time_columns import (
    choose_time_columns,
    find_extent_column,
    has_clock_numbers,
    is_time_cell,
    is_timestamp,
)
from cerise.learning.history.formats.time_headers import (
    Marker,
    check_abbreviated_timezone,
    find_header_timezone,
    find_marker,
    is_plain_utc,
)
from cerise.learning.history.formats.timestamps import INTERVAL_NUMBER_PATTERN
from cerise.learning.history.options import ReadOptions
from cerise.learning.history.series import SeriesKind
from cerise.learning.history.units import classify_unit, is_volume_unit, parse_unit, split_header

_SITE_HEADER = re.compile(
    r"(site|meter|series|nmi|mpan|customer|zähler|standort)( ?(id|name|number|nummer))?"
)
_ZONE_HEADER = re.compile(r"region ?(id)?|(bidding )?zone|area|name")
_REGISTER_HEADER = re.compile(r".*(register|channel|suffix|obis|zählwerk).*")
# Money, a percentage, or an identifier.
_ATTRIBUTE_CELL = re.compile(rf"[{CURRENCY_SIGNS}%]|^\d{{12,}}$")
_UNIT_HEADER = re.compile(r"units?|uom|einheit")
# These columns are often empty for many rows, and never numeric, unlike a status or a flag.
_TEXT_HEADER = re.compile(
    r"unit|uom|einheit|(\w+ )?(comments?|notes?|remarks?|description"
    r"|kommentar|bemerkung(en)?|anmerkung(en)?|hinweis)"
)
_COMMODITY_HEADER = re.compile(
    r"(fuel|commodity|medium|utility|resource)( type| name)?|energy (type|source)"
    r"|sparte|energieträger|energieart"
)
_ELECTRICITY = re.compile(r"(?i)electric|strom")
# A spreadsheet's error value, or a placeholder such as `--`.
_PLACEHOLDER_CELL = re.compile(r"#[A-Z][A-Z/0]+[!?]?|[-\u2013\u2014]+")
_OFFSET_SUFFIX = re.compile(r":\d\d(\.\d+)? ?(Z|[-+]\d\d(:?\d\d)?)$")
_HOURS_PER_DAY = 24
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
    # What the table shows the column to be, unless its unit or `--series` says otherwise.
    inferred_kind: SeriesKind = SeriesKind.LOAD
    # The same, if the readings have the unit of a price.
    inferred_price_kind: SeriesKind = SeriesKind.PRICE
    # Set if the column is one of several tariff registers that add up to the series `label`.
    register: str = ""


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
    register_index: int | None = None
    # A column such as `fuel`, whose later rows may name gas.
    commodity_index: int | None = None
    # Columns that are ignored as text, and would lose readings if they had numbers.
    doubtful_indices: tuple[int, ...] = ()
    # The column with the end or the duration of each interval.
    extent_index: int | None = None
    is_label_in_name: bool = True
    # Cells of the name columns, in lower case, that are left out of a name.
    omitted_names: tuple[str, ...] = ()
    # Completes the cells of the unit column, if they are only a currency.
    unit_suffix: str = ""
    # The lines above the header, as `sections.mask_title` returns them.
    titles: frozenset[str] = frozenset()
    marker: Marker = Marker.NONE
    # Whether the time column holds the number of an hour, or of a shorter interval, in its day.
    has_interval_numbers: bool = False
    timezone: str | None = None
    # If not, the option `timezone` must agree with it.
    is_timezone_certain: bool = False
    date_order: str | None = None
    default_decimal: str | None = None

    def get_key_indices(self) -> list[int]:
        """Return the columns that tell one series' rows from another's."""
        indices = (*self.name_indices, self.region_index, self.unit_index, self.register_index)
        return [index for index in (*indices, self.commodity_index) if index is not None]


def is_number_or_missing(cell: str) -> bool:
    """Return whether `cell` is meant as a reading, so that its column is not ignored as text."""
    match = NUMBER_PATTERN.match(cell := cell.strip("€$£% "))
    if match is None:
        return cell.lower() in MISSING_MARKERS
    return match.end() == len(cell) or parse_unit(cell[match.end() :]) is not None


def infer_layout(
    headers: Sequence[str], sample_rows: Sequence[Sequence[str]], options: ReadOptions
) -> Layout:
    """Return the layout of a tidy table from its headers and first rows."""
    names = [" ".join(split_words(header)) for header in headers]
    if sum(bool(re.search(r"\b\d\d?:[0-5]\d\b", header)) for header in headers) >= _HOURS_PER_DAY:
        raise InputError(
            "the table has one row per day and one column per time of day; export it, or unpivot "
            "it, with one row per interval"
        )
    register_index = _find_register_column(names, sample_rows)
    site_indices = _find_columns(names, _SITE_HEADER)
    if options.name_column is not None:
        named_indices = _find_named_columns(names, "name_column", options.name_column)
        if named_indices != [register_index]:
            site_indices = named_indices
    columns = [_list_cells(sample_rows, index) for index in range(len(headers))]
    time_indices = _find_time_columns(names, columns, options) or choose_time_columns(
        headers, columns
    )
    value_indices, text_indices = [], []
    for index, (header, cells) in enumerate(zip(headers, columns, strict=True)):
        if index in time_indices or (cells and is_time_cell(header, cells[0])):
            continue
        if len(time_indices) == 2 and has_clock_numbers(header, cells):
            continue
        if _is_text_column(names[index], cells):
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
        raise UnusableDocumentError(
            "no column holds numbers; expected a time column and a column of readings"
        )
    extent_index = find_extent_column(headers, columns)
    time_headers = [headers[index] for index in time_indices]
    if not any(map(_OFFSET_SUFFIX.search, columns[time_indices[-1]])):
        check_abbreviated_timezone(time_headers, options.timezone)
    name_indices = tuple((site_indices or zone_indices)[:1])
    layout = Layout(
        headers,
        time_indices,
        _infer_kinds(value_columns, sample_rows, bool(site_indices)),
        name_indices,
        register_index=register_index,
        extent_index=None if extent_index in (*time_indices, *value_indices) else extent_index,
        is_label_in_name=not name_indices or len(value_columns) > 1,
        marker=find_marker(time_headers),
        has_interval_numbers=len(time_indices) == 2
        and any(map(INTERVAL_NUMBER_PATTERN.fullmatch, columns[time_indices[1]])),
        timezone=find_header_timezone(time_headers),
        is_timezone_certain=is_plain_utc(time_headers, options.timezone),
    )
    is_electricity = any(_ELECTRICITY.search(column.label) for column in value_columns)
    doubtful_columns = []
    for index in text_indices:
        if names[index] == "region" and site_indices:
            layout = replace(layout, region_index=index)
        elif _UNIT_HEADER.fullmatch(names[index]):
            layout = replace(layout, unit_index=index)
        elif index in name_indices:
            continue
        elif _may_have_readings(headers[index], columns[index], bool(name_indices)):
            doubtful_columns.append(ValueColumn(index, *split_header(headers[index])))
        elif _COMMODITY_HEADER.fullmatch(names[index]) and index != register_index:
            is_commodity = not is_electricity and any(map(_ELECTRICITY.search, columns[index]))
            layout = replace(layout, commodity_index=index) if is_commodity else layout
    classified = _infer_kinds((*value_columns, *doubtful_columns), sample_rows, bool(site_indices))
    doubtful_indices = tuple(
        column.index
        for column in classified[len(value_columns) :]
        if column.inferred_kind is not SeriesKind.OTHER
    )
    return replace(layout, doubtful_indices=doubtful_indices)


def _is_text_column(name: str, cells: Sequence[str]) -> bool:
    """Return whether a column has no readings, given its first non-empty `cells`."""
    if not cells:
        return bool(_TEXT_HEADER.fullmatch(name))
    return 2 * sum(map(is_number_or_missing, cells)) < len(cells)


def _may_have_readings(header: str, cells: Sequence[str], has_name_column: bool) -> bool:
    """Return whether a column that starts with the text `cells` may hold a load further down."""
    label, unit = split_header(header)
    if parse_label(label).classes & {"attribute", "other_quantity"} or not cells:
        return False
    may_be_site = not has_name_column and not _TEXT_HEADER.fullmatch(" ".join(split_words(header)))
    has_placeholders = may_be_site and all(map(_PLACEHOLDER_CELL.fullmatch, cells))
    return classify_unit(unit) is SeriesKind.LOAD or has_placeholders


def _list_cells(sample_rows: Sequence[Sequence[str]], index: int) -> list[str]:
    return [row[index] for row in sample_rows if index < len(row) and row[index]]


def _find_register_column(names: Sequence[str], sample_rows: Sequence[Sequence[str]]) -> int | None:
    """Return the column that says what each row measures, such as `Import Night` or `Export`."""
    candidates = []
    for index, name in enumerate(names):
        cells = _list_cells(sample_rows, index)
        parse_cell = parse_register if _REGISTER_HEADER.fullmatch(name) else parse_label
        is_name = _SITE_HEADER.fullmatch(name) or _ZONE_HEADER.fullmatch(name)
        if is_name or not all(parse_cell(cell).is_generic for cell in cells):
            continue
        if labels := [label for label in map(parse_cell, cells) if label.is_register]:
            is_only_tariff = labels[0].classes.isdisjoint({"consumption", "other_quantity"})
            candidates.append((is_only_tariff, -len(set(cells)), index))
    return min(candidates)[2] if candidates else None


def _infer_kinds(
    columns: tuple[ValueColumn, ...], sample_rows: Sequence[Sequence[str]], has_site_column: bool
) -> tuple[ValueColumn, ...]:
    result = {column.index: column for column in columns}
    candidates = []
    for column in columns:
        cells = _list_cells(sample_rows, column.index)
        if cells and all(map(_ATTRIBUTE_CELL.search, cells)):
            result[column.index] = replace(column, inferred_kind=SeriesKind.OTHER)
        elif classify_unit(column.unit) in (SeriesKind.LOAD, SeriesKind.UNKNOWN):
            candidates.append(column)
    kinds, register_positions = classify_columns(
        [(column.label, column.unit) for column in candidates], has_site_column
    )
    for column, kind in zip(candidates, kinds, strict=True):
        result[column.index] = replace(column, inferred_kind=kind)
    for column in (candidates[position] for position in register_positions):
        result[column.index] = replace(column, label="consumption", register=column.label)
    if any(is_volume_unit(column.unit) and _is_plain_quantity(column) for column in columns):
        # A gas meter reports each interval as a volume and as energy.
        for column in filter(_is_plain_quantity, candidates):
            result[column.index] = replace(result[column.index], inferred_kind=SeriesKind.OTHER)
    price_kinds = classify_prices([(column.label, column.unit) for column in columns])
    for column, kind in zip(columns, price_kinds, strict=True):
        result[column.index] = replace(result[column.index], inferred_price_kind=kind)
    return tuple(result.values())


def _is_plain_quantity(column: ValueColumn) -> bool:
    """Return whether the label, such as `Volume` or `Energy`, names no site and no commodity."""
    label = parse_label(column.label)
    is_commodity = "other_quantity" in label.classes or _ELECTRICITY.search(column.label)
    return label.is_generic and not is_commodity


def _find_named_columns(names: Sequence[str], option_name: str, header: str) -> list[int]:
    name = " ".join(split_words(header))
    if name not in names:
        raise InputError(f"{option_name}={header!r} is not a column of the file")
    return [index for index, each in enumerate(names) if each == name]


def _find_time_columns(
    names: Sequence[str], columns: Sequence[Sequence[str]], options: ReadOptions
) -> tuple[int, ...]:
    """Return the columns that `options.time_columns` names, with the date first."""
    indices = [_find_named_columns(names, "time_column", each)[0] for each in options.time_columns]
    if len(indices) > 2 or not all(columns[index] for index in indices):
        raise InputError(
            f"time_columns={options.time_columns!r} must be a timestamp column, or a date column "
            "and a time column, with values in the first rows"
        )
    return tuple(sorted(indices, key=lambda index: not is_timestamp("date", columns[index][0])))


def _find_columns(names: Sequence[str], pattern: re.Pattern[str]) -> list[int]:
    return [index for index, name in enumerate(names) if pattern.fullmatch(name)]


def _is_identifier(cells: Sequence[str], options: ReadOptions) -> bool:
    """Return whether a numeric column such as `meter` holds meter numbers, not readings."""
    return options.name_column is not None or all(map(str.isdigit, cells))
