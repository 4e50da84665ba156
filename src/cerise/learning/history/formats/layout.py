"""Decides what each column of a table means, for tidy files and for publishers' exports."""

import re
from collections.abc import Mapping, Sequence
from dataclasses import dataclass, field

from cerise.errors import InputError
from cerise.learning.history.formats.numbers import MISSING_MARKERS, NUMBER_PATTERN
from cerise.learning.history.formats.quantities import (
    ELECTRICITY,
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
from cerise.learning.history.mappings import VALUE_ROLES, Role
from cerise.learning.history.options import ReadOptions
from cerise.learning.history.series import SeriesKind
from cerise.learning.history.units import classify_unit, parse_unit, split_header

SITE_HEADER = re.compile(
    r"(site|meter|series|nmi|mpan|customer|zähler|standort)( ?(id|name|number|nummer))?"
)
_ZONE_HEADER = re.compile(r"region ?(id)?|(bidding )?zone|area|name")
_REGISTER_HEADER = re.compile(r".*(register|channel|suffix|obis|zählwerk).*")
_UNIT_HEADER = re.compile(r"units?|uom|einheit")
# These columns are often empty for many rows, and never numeric, unlike a status or a flag.
TEXT_HEADER = re.compile(
    r"unit|uom|einheit|(\w+ )?(comments?|notes?|remarks?|description"
    r"|kommentar|bemerkung(en)?|anmerkung(en)?|hinweis)"
)
_COMMODITY_HEADER = re.compile(
    r"(fuel|commodity|medium|utility|resource)( type| name)?|energy (type|source)"
    r"|sparte|energieträger|energieart"
)
# A spreadsheet's error value, or a placeholder such as `--`.
_PLACEHOLDER_CELL = re.compile(r"#[A-Z][A-Z/0]+[!?]?|[-\u2013\u2014]+")
_OFFSET_SUFFIX = re.compile(r":\d\d(\.\d+)? ?(Z|[-+]\d\d(:?\d\d)?)$")
_HOURS_PER_DAY = 24
COUNTER_HEADER = re.compile(r"|index|row|step|id|unnamed 0|index level 0")


@dataclass(frozen=True)
class ValueColumn:
    """A column of readings. If `is_excluded` it is neither a site's load nor a zone's price."""

    index: int
    label: str
    unit: str
    is_excluded: bool = False
    # Whether the header is a publisher's, as opposed to one that a user added to its file.
    is_public: bool = False
    # Unlike an excluded column, `--series` can select it.
    is_ignored: bool = False
    # Set if the column is one of several tariff registers that add up to the series `label`.
    register: str = ""


@dataclass(frozen=True)
class Layout:
    """The roles of a table's columns, by index, and the conventions that the file implies.

    `time_indices` is a timestamp column, or a date column and a time column. A series is named
    by its row's cells in `name_indices`, then by its column's label if `is_label_in_name`.
    """

    headers: Sequence[str]
    # Every value column is a `load` here.
    roles: Sequence[Role]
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
    # Ignored columns that may name a meter.
    unexplained_indices: tuple[int, ...] = ()
    # By value column: the time columns of its own table, if that is beside another one.
    own_time_indices: Mapping[int, tuple[int, ...]] = field(default_factory=dict)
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
    headers: Sequence[str],
    sample_rows: Sequence[Sequence[str]],
    options: ReadOptions,
    mapped_roles: Mapping[int, Role],
) -> Layout:
    """Return the layout of a tidy table from its headers, first rows and mapping."""
    names = [" ".join(split_words(header)) for header in headers]
    if sum(bool(re.search(r"\b\d\d?:[0-5]\d\b", header)) for header in headers) >= _HOURS_PER_DAY:
        raise InputError(
            "the table has one row per day and one column per time of day; export it, or unpivot "
            "it, with one row per interval"
        )
    columns = [list_cells(sample_rows, index) for index in range(len(headers))]
    time_indices = _find_time_columns(names, columns, options, mapped_roles)
    time_indices = time_indices or choose_time_columns(headers, columns)
    roles = _infer_roles(headers, names, columns, time_indices)
    _apply_decisions(roles, names, options, mapped_roles)
    doubtful_indices = _find_doubtful_columns(headers, columns, roles, mapped_roles)
    value_columns = tuple(
        ValueColumn(index, *split_header(headers[index]))
        for index, role in enumerate(roles)
        if role == "load"
    )
    if not value_columns:
        raise UnusableDocumentError(
            "no column holds numbers; expected a time column and a column of readings"
        )
    time_headers = [headers[index] for index in time_indices]
    if not any(map(_OFFSET_SUFFIX.search, columns[time_indices[-1]])):
        check_abbreviated_timezone(time_headers, options.timezone)
    index_by_role = {role: index for index, role in enumerate(roles)}
    return Layout(
        headers,
        roles,
        time_indices,
        value_columns,
        tuple(index for index, role in enumerate(roles) if role == "name"),
        region_index=index_by_role.get("region"),
        unit_index=index_by_role.get("unit"),
        register_index=index_by_role.get("register"),
        commodity_index=index_by_role.get("fuel"),
        doubtful_indices=doubtful_indices,
        extent_index=index_by_role.get("interval"),
        is_label_in_name="name" not in roles or len(value_columns) > 1,
        marker=find_marker(time_headers),
        has_interval_numbers=len(time_indices) == 2
        and any(map(INTERVAL_NUMBER_PATTERN.fullmatch, columns[time_indices[1]])),
        timezone=find_header_timezone(time_headers),
        is_timezone_certain=is_plain_utc(time_headers, options.timezone),
    )


def _infer_role(header: str, name: str, cells: Sequence[str], has_clock_column: bool) -> Role:
    """Return what a column may be by itself. A name column of zones is a `region`."""
    is_time = (cells and is_time_cell(header, cells[0])) or (
        has_clock_column and has_clock_numbers(header, cells)
    )
    is_text = _is_text_column(name, cells)
    if is_time or COUNTER_HEADER.fullmatch(name):
        return "ignored"
    if SITE_HEADER.fullmatch(name) and (is_text or all(map(str.isdigit, cells))):
        return "name" if cells else "ignored"
    if not is_text:
        return "load"
    if _COMMODITY_HEADER.fullmatch(name) and any(map(ELECTRICITY.search, cells)):
        return "fuel"
    if _UNIT_HEADER.fullmatch(name):
        return "unit"
    return "region" if _ZONE_HEADER.fullmatch(name) else "ignored"


def _infer_roles(
    headers: Sequence[str],
    names: Sequence[str],
    columns: Sequence[Sequence[str]],
    time_indices: Sequence[int],
) -> list[Role]:
    roles = [
        "time" if index in time_indices else _infer_role(*column, len(time_indices) == 2)
        for index, column in enumerate(zip(headers, names, columns, strict=True))
    ]
    has_sites = "name" in roles
    name_index = next((roles.index(role) for role in ("name", "region") if role in roles), None)
    is_electricity = any(
        role == "load" and ELECTRICITY.search(name) for role, name in zip(roles, names, strict=True)
    )
    for index, role in enumerate(roles):
        is_region = has_sites and names[index] == "region"
        if (role in ("name", "region") and not is_region) or (role == "fuel" and is_electricity):
            roles[index] = "name" if index == name_index else "ignored"
    if (register_index := _find_register_column(names, columns)) is not None:
        roles[register_index] = "register"
    extent_index = find_extent_column(headers, columns)
    if extent_index is not None and roles[extent_index] == "ignored":
        roles[extent_index] = "interval"
    return roles


def _apply_decisions(
    roles: list[Role], names: Sequence[str], options: ReadOptions, mapped_roles: Mapping[int, Role]
) -> None:
    """Override the inferred `roles` with the mapping, and that with `options.name_column`."""
    name_indices = [index for index, role in mapped_roles.items() if role == "name"]
    for index, role in mapped_roles.items():
        is_value = role in VALUE_ROLES or (role == "ignored" and roles[index] == "load")
        if "time" not in (role, roles[index]):
            roles[index] = "load" if is_value else role
    if options.name_column is not None:
        index = _find_named_column(names, "name_column", options.name_column)
        name_indices = name_indices if roles[index] == "register" else [index]
    for index, role in enumerate(roles if name_indices else ()):
        if index in name_indices or role == "name":
            is_region = names[index] == "region"
            roles[index] = "name" if index in name_indices else "region" if is_region else "ignored"


def _find_doubtful_columns(
    headers: Sequence[str],
    columns: Sequence[Sequence[str]],
    roles: list[Role],
    mapped_roles: Mapping[int, Role],
) -> tuple[int, ...]:
    """Return the unmapped columns that start without readings but may have some, as ignored."""
    indices = []
    has_names = "name" in roles
    has_values = any(role == "load" and cells for role, cells in zip(roles, columns, strict=True))
    for index, (header, cells) in enumerate(zip(headers, columns, strict=True)):
        text, unit = split_header(header)
        label = parse_label(text)
        is_other = label.is_generic and label.classes & {"attribute", "money", "other_quantity"}
        if index in mapped_roles or is_other or TEXT_HEADER.fullmatch(header.lower()):
            continue
        if roles[index] == "ignored" and cells:
            is_placeholder = not has_names and all(map(_PLACEHOLDER_CELL.fullmatch, cells))
            is_doubtful = is_placeholder or classify_unit(unit) is SeriesKind.LOAD
        else:
            is_empty = roles[index] == "load" and not (cells or unit or label.is_generic)
            is_doubtful = is_empty and has_names and has_values
        if is_doubtful:
            roles[index] = "ignored"
            indices.append(index)
    return tuple(indices)


def _is_text_column(name: str, cells: Sequence[str]) -> bool:
    """Return whether a column has no readings, given its first non-empty `cells`."""
    if not cells:
        return bool(TEXT_HEADER.fullmatch(name))
    return 2 * sum(map(is_number_or_missing, cells)) < len(cells)


def list_cells(sample_rows: Sequence[Sequence[str]], index: int) -> list[str]:
    return [row[index] for row in sample_rows if index < len(row) and row[index]]


def _find_register_column(names: Sequence[str], columns: Sequence[Sequence[str]]) -> int | None:
    """Return the column that says what each row measures, such as `Import Night` or `Export`."""
    candidates = []
    for index, (name, cells) in enumerate(zip(names, columns, strict=True)):
        parse_cell = parse_register if _REGISTER_HEADER.fullmatch(name) else parse_label
        is_name = SITE_HEADER.fullmatch(name) or _ZONE_HEADER.fullmatch(name)
        if is_name or not all(parse_cell(cell).is_generic for cell in cells):
            continue
        if labels := [label for label in map(parse_cell, cells) if label.is_register]:
            is_only_tariff = labels[0].classes.isdisjoint({"consumption", "other_quantity"})
            candidates.append((is_only_tariff, -len(set(cells)), index))
    return min(candidates)[2] if candidates else None


def _find_named_column(names: Sequence[str], option_name: str, header: str) -> int:
    name = " ".join(split_words(header))
    if name not in names:
        raise InputError(f"{option_name}={header!r} is not a column of the file")
    return names.index(name)


def _find_time_columns(
    names: Sequence[str],
    columns: Sequence[Sequence[str]],
    options: ReadOptions,
    mapped_roles: Mapping[int, Role],
) -> tuple[int, ...]:
    """Return the columns that `options.time_columns` or the mapping names, the date first."""
    indices = [_find_named_column(names, "time_column", each) for each in options.time_columns]
    indices = indices or [index for index, role in mapped_roles.items() if role == "time"]
    if len(indices) > 2 or not all(columns[index] for index in indices):
        raise InputError(
            f"time_columns={[names[index] for index in indices]} must be a timestamp column, or a "
            "date column and a time column, with values in the first rows"
        )
    return tuple(sorted(indices, key=lambda index: not is_timestamp("date", columns[index][0])))
