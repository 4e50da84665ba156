"""Finds ignored columns that may tell two meters or two tables apart, and checks all their rows."""

import itertools
import re
from collections.abc import Iterable, Mapping, Sequence
from dataclasses import dataclass, field

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

from cerise.errors import InputError
from cerise.learning.history.formats.layout import (
    COUNTER_HEADER,
    SITE_HEADER,
    TEXT_HEADER,
    Layout,
    is_number_or_missing,
    list_cells,
)
from cerise.learning.history.formats.quantities import IDENTIFIER_WORD, parse_label, split_words
from cerise.learning.history.formats.sections import is_period_title
from cerise.learning.history.formats.time_columns import (
    AUDIT_WORD,
    choose_time_columns,
    is_time_cell,
    is_timestamp,
)
from cerise.learning.history.formats.time_headers import Marker, find_marker
from cerise.learning.history.options import ReadOptions
from cerise.learning.history.series import Timestamps, Values
from cerise.learning.history.units import split_header

_Rows = Sequence[Sequence[str]]
_IDENTIFIER_CELL = re.compile(r"\d{5}")
# A column with more values numbers its rows.
_MAX_VALUE_COUNT = 1000


def find_unexplained_columns(layout: Layout, rows: _Rows) -> tuple[int, ...]:
    """Return the ignored columns that may name a meter, in a table without a name column."""
    if layout.name_indices:
        return ()
    ignored_indices = {column.index for column in layout.value_columns if column.is_ignored}
    ignored_indices |= {index for index, role in enumerate(layout.roles) if role == "ignored"}
    return tuple(
        index
        for index in sorted(ignored_indices - {*layout.doubtful_indices})
        if index < len(rows[0]) and _may_name_meter(layout.headers[index], list_cells(rows, index))
    )


def _is_identifier_header(header: str) -> bool:
    words = split_words(header)
    return bool(SITE_HEADER.fullmatch(" ".join(words))) or any(
        map(IDENTIFIER_WORD.fullmatch, words)
    )


def _may_name_meter(header: str, cells: Sequence[str]) -> bool:
    label, unit = split_header(header)
    if not cells:
        return _is_identifier_header(header)
    if unit or TEXT_HEADER.fullmatch(header.lower()):
        return False
    if is_time_cell(header, cells[0]) or is_period_title(cells[:1]):
        return False
    if all(map(is_number_or_missing, cells)):
        has_few_values = len(set(cells)) <= (len(cells) + 1) // 2
        if not (has_few_values and all(cell.replace(" ", "").isdigit() for cell in cells)):
            return False
    classes = parse_label(label).classes
    is_counter = COUNTER_HEADER.fullmatch(" ".join(split_words(header)))
    is_known = "attribute" in classes or (parse_label(label).is_generic and not is_counter)
    return _is_identifier_header(header) or not is_known


@dataclass
class ColumnValues:
    """The distinct values of one unexplained column, and how they follow each other."""

    header: str
    values: dict[str, None] = field(default_factory=dict)
    row_count: int = 0
    run_count: int = 0
    last_value: str | None = None

    def add_cells(self, column: pa.Array) -> None:
        if len(self.values) > _MAX_VALUE_COUNT:
            return
        texts = pc.utf8_trim_whitespace(column.cast(pa.string()).fill_null(""))
        runs = pc.run_end_encode(texts).values
        self.values |= dict.fromkeys(runs.unique()[: _MAX_VALUE_COUNT + 1].to_pylist())
        self.row_count += len(texts)
        self.run_count += len(runs) - (runs[0].as_py() == self.last_value)
        self.last_value = runs[-1].as_py()

    def has_identifiers(self) -> bool:
        return _is_identifier_header(self.header) or all(
            map(_IDENTIFIER_CELL.search, filter(None, self.values))
        )

    def list_meters(self) -> list[str]:
        """Return the values, or none if they behave like a row's number or status."""
        is_row_number = len(self.values) > min(_MAX_VALUE_COUNT, (self.row_count + 1) // 2)
        # A status is sometimes empty, or returns to an earlier value.
        is_status = "" in self.values or self.run_count > len(self.values)
        if is_row_number or (is_status and not self.has_identifiers()):
            return []
        return sorted({" ".join(value.upper().split()) for value in self.values if value})


def collect_meters(columns: Iterable[ColumnValues], options: ReadOptions) -> dict[str, list[str]]:
    """Return the values by header. Raise InputError if a column without a decision has several."""
    catalog, values_by_header = options.catalog, {}
    stated_headers = [*map(str.lower, options.mapping.columns)] if options.mapping else []
    is_mapped = catalog.header_row in catalog.saved or catalog.is_accepting
    varying_headers = catalog.get_evidence().varying_headers
    for column in columns:
        values, header, key = column.list_meters(), column.header, column.header.lower()
        if len(values) > 1 and key not in varying_headers:
            # An accepted proposal ignores a column of IDs without having seen a second ID.
            has_identifiers = column.has_identifiers()
            if key in stated_headers:
                varying_headers.append(key)
            elif has_identifiers or not is_mapped:
                option = "ignore it with --mapping FILE" if has_identifiers else "--accept-mapping"
                raise InputError(
                    f"column {header!r} changes from {values[0][:40]!r} to {values[1][:40]!r}; "
                    f"pass --name-column {header!r} if it names each row's meter, or else {option}"
                )
        if any(column.values):
            values_by_header[key] = [] if key in varying_headers else values
    return values_by_header


def find_own_time_columns(
    layout: Layout, rows: _Rows, options: ReadOptions
) -> dict[int, tuple[int, ...]]:
    """Return the time columns of each value column that is in another table, beside the first."""
    headers, value_indices = layout.headers, {column.index for column in layout.value_columns}
    if options.time_columns and all(headers.count(headers[i]) == 1 for i in layout.time_indices):
        return {}
    time_indices = {*layout.time_indices} | {
        index
        for index, role in enumerate(layout.roles)
        if role == "ignored"
        and index < len(rows[0])
        and any(is_time_cell(headers[index], cell) for cell in list_cells(rows, index)[:1])
        and not any(map(AUDIT_WORD.fullmatch, split_words(headers[index])))
        and (layout.marker is Marker.END or find_marker([headers[index]]) is not Marker.END)
    }
    groups = [
        list(group)
        for _, group in itertools.groupby(
            sorted(time_indices | value_indices), time_indices.__contains__
        )
    ]
    # Each table has its times first, or each has them last.
    pairs = zip(groups[::2], groups[1::2], strict=False)
    tables = [pair if groups[0][0] in time_indices else pair[::-1] for pair in pairs]
    others = [table for table in tables if {*layout.time_indices}.isdisjoint(table[0])]
    own_indices: dict[int, tuple[int, ...]] = {}
    for times, values in others if len(others) < len(tables) else ():
        names, cells = [headers[i] for i in times], [list_cells(rows, i) for i in times]
        if any(is_timestamp(name, each[0]) for name, each in zip(names, cells, strict=True)):
            chosen = tuple(times[position] for position in choose_time_columns(names, cells))
        else:
            chosen = (*layout.time_indices[:-1], times[0])
        own_indices |= dict.fromkeys(values, chosen)
    return own_indices


def require_same_times(
    layout: Layout,
    value_index: int,
    values: Values,
    columns: Mapping[int, pa.Array],
    line_numbers: Timestamps,
) -> None:
    """Raise InputError if the time beside one of `values` is not the time of its row."""
    own_indices = layout.own_time_indices[value_index]
    row_times, own_times = (
        pc.binary_join_element_wise(
            *(pc.utf8_trim_whitespace(columns[i].cast(pa.string()).fill_null("")) for i in indices),
            " ",
        )
        for indices in (layout.time_indices, own_indices)
    )
    rows = np.flatnonzero(np.asarray(pc.not_equal(row_times, own_times)) & ~np.isnan(values))
    if len(rows):
        raise InputError(
            f"line {line_numbers[rows[0]]}: column {layout.headers[value_index]!r} has its own "
            f"time {own_times[rows[0]].as_py()[:40]!r}, but the row's is "
            f"{row_times[rows[0]].as_py()[:40]!r}; save tables that are side by side as one file "
            "each, or pass --time-column if one column has the time of all readings"
        )
