"""Combines a table's inferred roles with its mapping, and refuses to guess the rest."""

import itertools
import re
from collections import Counter
from collections.abc import Collection, Mapping, Sequence
from dataclasses import replace

from cerise.errors import InputError
from cerise.learning.history.formats.ignored_columns import (
    find_own_time_columns,
    find_unexplained_columns,
)
from cerise.learning.history.formats.layout import (
    SITE_HEADER,
    Layout,
    ValueColumn,
    infer_layout,
    list_cells,
)
from cerise.learning.history.formats.publishers import apply_publisher_conventions
from cerise.learning.history.formats.quantities import classify_columns, parse_label, split_words
from cerise.learning.history.formats.saved_options import check_overrides, check_title_units
from cerise.learning.history.formats.sections import (
    describes_file,
    list_title_phrases,
    list_title_values,
    list_title_words,
    mask_title,
)
from cerise.learning.history.mappings import (
    OPTION_NAMES,
    VALUE_ROLES,
    Column,
    ColumnMapping,
    MappingCatalog,
    MappingRequiredError,
)
from cerise.learning.history.options import ReadOptions
from cerise.learning.history.sources import TableSource
from cerise.learning.history.units import classify_unit, normalize_unit, parse_unit, split_header

_Rows = Sequence[Sequence[str]]
# Unlike the name of a site or meter, that of a customer states no direction.
_CUSTOMER_TITLE = re.compile(r"(customer|kunde)( name)?[:;][^:;]*")
# These mean consumption only if no other word says who delivers.
_RELATIVE_WORD = re.compile(r"(?i)delivered|(?<![a-z])levering")
# A minus sign, or a register's code.
_DIRECTION_MARK = re.compile(r"[-\u2212]\)?$|\d\.\d+\.\d")


def map_columns(
    headers: Sequence[str], rows: _Rows, options: ReadOptions, titles: _Rows = ()
) -> tuple[Layout, ReadOptions]:
    """Return the layout of a table that starts with `rows`, and `options` with the saved ones."""
    catalog, stated = options.catalog, options.mapping or ColumnMapping()
    keys = _list_keys(headers, [*catalog.saved.values(), stated])
    free_keys = {key for key in keys if not parse_label(split_header(key)[0]).is_generic}
    saved = catalog.find_mapping(keys, free_keys)
    options = _complete_options(options, stated)
    saved_names = [x for x in OPTION_NAMES if getattr(saved, x) and getattr(options, x) is None]
    options = _complete_options(replace(options, saved_names=frozenset(saved_names)), saved)
    known = saved.select_columns(keys) | stated.columns
    decided = {index: known[key] for index, key in enumerate(keys) if key in known}
    layout = infer_layout(headers, rows, options, {i: each.role for i, each in decided.items()})
    if (published := apply_publisher_conventions(layout)) is not layout:
        return published, options
    proposals, open_indices = _propose_columns(layout, rows, options)
    columns = _merge_columns(layout, proposals, decided)
    if saved.columns:
        open_indices |= _list_changed_columns(keys, columns, saved, catalog.role_by_name)
    mapping = ColumnMapping(
        {key: columns[i] for i, key in enumerate(keys) if i not in layout.doubtful_indices},
        rising_series=list(dict.fromkeys(catalog.mapping.rising_series + stated.rising_series)),
        **{name: getattr(options, name) for name in OPTION_NAMES},
    )
    open_indices -= decided.keys()
    title_words, has_other_quantity = list_title_words(titles), _states_other_quantity(titles)
    if title_words and not has_other_quantity:
        # So a title that only adds such a word contradicts the series' earlier ones.
        title_words.insert(0, "(consumption)")
    source = TableSource([title_words])
    indices = [x for x in _list_unstated_loads(headers, columns) if keys[x] not in stated.columns]
    doubtful_words = []
    # Titles that a series was stored with have had their decision.
    if indices and not (catalog.header_row in catalog.changed or catalog.has_source(source)):
        words = split_words(" ".join(list_title_phrases(titles))) if has_other_quantity else []
        doubtful_words = [x for x in words if "other_quantity" in parse_label(x).classes]
        doubtful_words += _list_unexplained_words(titles, catalog)
        open_indices |= {*indices} if has_other_quantity or doubtful_words else set()
    open_keys = [keys[index] for index in sorted(open_indices)]
    is_required = bool(open_keys) and not options.series_names
    if is_required and not (options.accept_mapping or catalog.is_accepting):
        raise MappingRequiredError(open_keys, mapping, catalog.header_row, doubtful_words)
    catalog.proposals += [mapping] * is_required
    is_saving = options.accept_mapping or bool(options.mapping)
    check_overrides(options, saved, is_saving)
    if any(column.role in VALUE_ROLES and not column.unit for column in columns.values()):
        check_title_units(titles, options, is_required or is_saving)
    catalog.use_mapping(mapping, is_required or is_saving)
    layout = _apply_columns(layout, columns, options)
    series_names = {column.series for column in columns.values() if column.role in VALUE_ROLES}
    catalog.has_one_series = len(series_names) == 1 and not layout.name_indices
    if (saved.columns or is_saving or not layout.name_indices) and any(source.titles):
        catalog.source = source
    return replace(
        layout,
        unexplained_indices=find_unexplained_columns(layout, rows),
        own_time_indices=find_own_time_columns(layout, rows, options),
    ), options


def _states_consumption(titles: _Rows) -> bool:
    values = map(parse_label, list_title_values(titles))
    return any(label.is_generic and "consumption" in label.classes for label in values)


def _states_other_quantity(titles: _Rows) -> bool:
    """Return whether a word of `titles` names another quantity, and no title only consumption."""
    labels = map(parse_label, list_title_phrases(titles))
    return not _states_consumption(titles) and any("other_quantity" in x.classes for x in labels)


def _list_unexplained_words(titles: _Rows, catalog: MappingCatalog) -> list[str]:
    """Return the words of `titles` that may be unknown ones for another quantity."""
    is_checked = catalog.is_checking_words or catalog.series_name is not None
    if not is_checked or _states_consumption(titles):
        return []
    known_words = catalog.list_known_words()
    texts = itertools.filterfalse(_CUSTOMER_TITLE.fullmatch, map(mask_title, titles))
    words = " ".join(parse_label(text).name for text in texts).split()
    return [
        word
        for word in dict.fromkeys(words)
        # A code such as `B1` may state a direction. A word with more digits is an ID.
        if sum(map(str.isdigit, word)) < min(3, len(word))
        and not (word in known_words or describes_file(word) or SITE_HEADER.fullmatch(word))
    ]


def _list_unstated_loads(headers: Sequence[str], columns: Mapping[int, Column]) -> list[int]:
    """Return the loads that only their role makes one."""
    return [
        index
        for index, column in columns.items()
        if column.role == "load" and "consumption" not in parse_label(headers[index]).classes
    ]


def _complete_options(options: ReadOptions, mapping: ColumnMapping) -> ReadOptions:
    for name in OPTION_NAMES:
        if getattr(options, name) is None:
            options = replace(options, **{name: getattr(mapping, name)})
    return replace(options, unit=normalize_unit(options.unit))


def _merge_columns(
    layout: Layout, proposals: Mapping[int, Column], decided: Mapping[int, Column]
) -> dict[int, Column]:
    """Return every column. A decision takes the series and unit that it omits from the proposal."""
    columns = {index: Column(role) for index, role in enumerate(layout.roles)}
    for index, column in proposals.items():
        choice = decided.get(index, column)
        series = column.series if choice.series is None else choice.series
        columns[index] = Column(choice.role, series, choice.unit or column.unit, choice.privacy_id)
    return columns


def _list_changed_columns(
    keys: Sequence[str], columns: Mapping[int, Column], saved: ColumnMapping, names: Collection[str]
) -> set[int]:
    """Beside a saved mapping, every column needs a decision but new text and stored `names`."""
    return {
        index
        for index, column in columns.items()
        if keys[index] in saved.columns
        or not (column == Column("ignored") or column.series in names)
    }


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
    columns, doubts = classify_columns(
        [(layout.headers[index], list_cells(rows, index)) for index in indices],
        parse_unit((*row_units, options.unit or "")[0]) or "",
        bool(names),
        {*options.catalog.role_by_name, *options.series_names},
    )
    labels = {str(column.series) for column in columns if column.role != "ignored"}
    if options.catalog.is_checking_words:
        doubts = [x or _is_unexplained(each) for each, x in zip(columns, doubts, strict=True)]
    if any(doubts):
        doubts = [
            not _adopt_stored_role(column, names, labels, options) and is_doubtful
            for column, is_doubtful in zip(columns, doubts, strict=True)
        ]
    if names and len(labels) == 1 and _has_bare_names(names, min(labels), len(columns), options):
        for column in columns:
            if column.role != "ignored" and column.series in labels:
                column.series = ""
    return dict(zip(indices, columns, strict=True)), set(itertools.compress(indices, doubts))


def _is_unexplained(column: Column) -> bool:
    """Return whether a load's header may be an unknown word for another quantity."""
    text = _RELATIVE_WORD.sub(" ", column.series or "")
    label = parse_label(text)
    words = [x for x in label.name.split() if x.isalpha() and not SITE_HEADER.fullmatch(x)]
    has_direction = _DIRECTION_MARK.search(text) or "to" in split_words(text)
    is_doubtful = bool(words or has_direction)
    return column.role == "load" and is_doubtful and "consumption" not in label.classes


def _adopt_stored_role(
    column: Column, names: set[str], labels: set[str], options: ReadOptions
) -> bool:
    """Return whether `column` names a stored series. `labels` are the proposed series."""
    stored = options.catalog.role_by_name
    own_names = [f"{name} {column.series}" for name in names] or [str(column.series)]
    role = next(filter(None, map(stored.get, own_names)), None)
    has_unit = classify_unit(column.unit or options.unit or "") == role
    if role and has_unit and column.series not in labels:
        column.role = role
    return role == column.role


def _has_bare_names(names: set[str], label: str, column_count: int, options: ReadOptions) -> bool:
    """Return whether the rows' `names` suffice without `label`. A stored series keeps its name."""
    known_names = {*options.catalog.role_by_name, *options.series_names}
    is_bare = not known_names.isdisjoint(names)
    is_labelled = any(f"{name} {label}" in known_names for name in names)
    return column_count == 1 if is_bare == is_labelled else is_bare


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
