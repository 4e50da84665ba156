"""Combines a table's inferred roles with its mapping, and refuses to guess the rest."""

from collections import Counter
from collections.abc import Mapping, Sequence
from dataclasses import replace

from cerise.errors import InputError
from cerise.learning.history.formats.layout import Layout, ValueColumn, infer_layout, list_cells
from cerise.learning.history.formats.publishers import apply_publisher_conventions
from cerise.learning.history.formats.quantities import classify_columns, parse_label
from cerise.learning.history.mappings import (
    OPTION_NAMES,
    VALUE_ROLES,
    Column,
    ColumnMapping,
    MappingRequiredError,
)
from cerise.learning.history.options import ReadOptions
from cerise.learning.history.units import classify_unit, normalize_unit, parse_unit, split_header

_Rows = Sequence[Sequence[str]]


def map_columns(
    headers: Sequence[str], rows: _Rows, options: ReadOptions
) -> tuple[Layout, ReadOptions]:
    """Return the layout of a table that starts with `rows`, and `options` with the saved ones."""
    catalog, stated = options.catalog, options.mapping or ColumnMapping()
    keys = _list_keys(headers, [*catalog.saved.values(), stated])
    free_keys = {key for key in keys if not parse_label(split_header(key)[0]).is_generic}
    saved = catalog.find_mapping(keys, free_keys)
    defaults = {name: getattr(stated, name) or getattr(saved, name) for name in OPTION_NAMES}
    values = {name: getattr(options, name) or value for name, value in defaults.items()}
    values["unit"] = normalize_unit(values["unit"])
    options = replace(options, **values)
    known = saved.select_columns(keys) | stated.columns
    decided = {index: known[key] for index, key in enumerate(keys) if key in known}
    layout = infer_layout(headers, rows, options, {i: each.role for i, each in decided.items()})
    if (published := apply_publisher_conventions(layout)) is not layout:
        return published, options
    columns = {index: Column(role) for index, role in enumerate(layout.roles)}
    proposals, open_indices = _propose_columns(layout, rows, options)
    for index, column in proposals.items():
        choice = decided.get(index, column)
        series = column.series if choice.series is None else choice.series
        columns[index] = Column(choice.role, series, choice.unit or column.unit, choice.privacy_id)
    if saved.columns:
        # Beside decided columns, a new one may not have its usual meaning.
        open_indices |= {
            index
            for index, column in columns.items()
            if column != Column("ignored") and column.series not in catalog.role_by_name
        }
        open_indices |= {i for i, key in enumerate(keys) if key in saved.columns}
    mapping = ColumnMapping(
        {key: columns[i] for i, key in enumerate(keys) if i not in layout.doubtful_indices},
        rising_series=list(dict.fromkeys(catalog.mapping.rising_series + stated.rising_series)),
        **values,
    )
    open_keys = [keys[index] for index in sorted(open_indices - decided.keys())]
    is_required = bool(open_keys) and not options.series_names
    if is_required and not (options.accept_mapping or catalog.is_accepting):
        raise MappingRequiredError(open_keys, mapping, catalog.header_row)
    catalog.proposals += [mapping] * is_required
    catalog.use_mapping(mapping, is_required or options.accept_mapping or bool(options.mapping))
    return _apply_columns(layout, columns, options), options


def _list_keys(headers: Sequence[str], mappings: Sequence[ColumnMapping]) -> list[str]:
    """Return the headers in the letter case of `mappings`, with a number after each repetition."""
    own_keys = set(headers)
    known_keys = dict.fromkeys(key for mapping in mappings for key in mapping.columns)
    spellings = {key.casefold(): key for key in known_keys if key not in own_keys}
    keys, counts = [], Counter[str]()
    for text in headers:
        header = text if text in known_keys else spellings.get(text.casefold(), text)
        counts[header] += 1
        keys.append(header if counts[header] == 1 else f"{header} #{counts[header]}")
    return keys


def _propose_columns(
    layout: Layout, rows: _Rows, options: ReadOptions
) -> tuple[dict[int, Column], set[int]]:
    """Return the likely meaning of each value column, and the columns that need a decision."""
    indices = [column.index for column in layout.value_columns]
    row_units = [] if layout.unit_index is None else list_cells(rows, layout.unit_index)
    names = {name for index in layout.name_indices for name in list_cells(rows, index)}
    stored = options.catalog.role_by_name
    columns, doubts = classify_columns(
        [(layout.headers[index], list_cells(rows, index)) for index in indices],
        parse_unit((*row_units, options.unit or "")[0]) or "",
        bool(names),
        stored,
    )
    labels = {column.series for column in columns if column.role != "ignored"}
    known_names, is_ambiguous, open_indices = {*stored, *options.series_names}, any(doubts), set()
    has_bare_name = not known_names.isdisjoint(names)
    for index, column, is_doubtful in zip(indices, columns, doubts, strict=True):
        own_names = {f"{name} {column.series}" for name in names} or {str(column.series)}
        role = next((stored[name] for name in own_names if name in stored), None)
        is_stored = classify_unit(column.unit or options.unit or "") == role
        if role and is_stored and is_ambiguous and column.series not in labels:
            column.role = role
        if is_doubtful and role != column.role:
            open_indices.add(index)
        if names and column.role != "ignored" and len(labels) == 1 and column.series in labels:
            # A stored series keeps its name, however many columns its first rows fill.
            is_bare = len(columns) == 1
            if has_bare_name == known_names.isdisjoint(own_names):
                is_bare = has_bare_name
            column.series = "" if is_bare else column.series
    return dict(zip(indices, columns, strict=True)), open_indices


def _apply_columns(layout: Layout, columns: Mapping[int, Column], options: ReadOptions) -> Layout:
    stored = [column for column in columns.values() if column.role in VALUE_ROLES]
    counts = Counter(column.series for column in stored)
    last_by_series = {column.series: column for column in stored}
    value_columns = []
    for own in layout.value_columns:
        column = columns[own.index]
        is_ignored, is_sum = column.role == "ignored", counts[column.series] > 1
        if not is_ignored:
            other = last_by_series[column.series] if is_sum else None
            _check_column(layout.headers[own.index], column, other, layout, options)
        value_columns.append(
            ValueColumn(
                own.index,
                column.series or "",
                column.unit,
                is_excluded=is_ignored and column.series in counts,
                is_ignored=is_ignored,
                register=own.label if is_sum and not is_ignored else "",
            )
        )
    return replace(layout, value_columns=tuple(value_columns), is_label_in_name=True)


def _check_column(
    header: str, column: Column, other: Column | None, layout: Layout, options: ReadOptions
) -> None:
    """Raise InputError if `column` cannot be stored. `other` is a column of the same series."""
    unit = column.unit or (options.unit if layout.unit_index is None else "")
    if unit and classify_unit(unit) != column.role:
        problem = f"is a {column.role}, but has the unit {unit!r}"
    elif column.privacy_id and layout.name_indices:
        problem = "has a site in each row, so it cannot have one privacy_id"
    elif not (column.series or layout.name_indices):
        problem = "needs a name as its series"
    elif other and (other != column or column.role != "load"):
        problem = "shares its series, so it must be a load with the same unit and privacy_id"
    else:
        return
    raise InputError(f"column {header!r} {problem}; correct that with --mapping FILE")
