"""Applies a saved option only to a table that is written like the one it was stated for."""

import re
from collections.abc import Iterable, Sequence

import pyarrow as pa

from cerise.errors import InputError
from cerise.learning.history.formats.layout import Layout
from cerise.learning.history.formats.numbers import NumberParser, find_only_mark
from cerise.learning.history.formats.sections import list_title_values
from cerise.learning.history.formats.timestamps import TIMESTAMP_PATTERN, compute_date_span
from cerise.learning.history.mappings import ColumnMapping
from cerise.learning.history.options import ReadOptions
from cerise.learning.history.units import parse_unit

# No cell of a table shows that one of these is wrong.
_UNCHECKED_OPTIONS = ("unit", "timezone", "timestamps", "date_order")
_DAY_AND_MONTH = re.compile(r"\d\d?(\D+)\d\d?\D+\d+")
# Beside a number, `12 MWh` is a total and `KW 23` a week. Alone, `W` and `VA` may be names.
_UNIT_WORD = re.compile(
    r"(?i)(?<![\w/])(?<!\d )(?:[\w€£$]{1,4}/[km]wh|[kmg](?:w|va)r?h?|wh|(?<=\bin )w)\b(?! ?\d)"
)


def check_overrides(options: ReadOptions, saved: ColumnMapping, is_saving: bool) -> None:
    """Record the options that override `saved`. Raise InputError for one that was overridden."""
    evidence = options.catalog.get_evidence()
    # With its own name, the file may come from another supplier with the same headers.
    is_same_export = options.is_correction or options.catalog.series_name is None
    for name in _UNCHECKED_OPTIONS:
        value, saved_value = getattr(options, name), getattr(saved, name)
        if name in options.saved_names:
            if name in evidence.overrides and not is_saving:
                raise InputError(
                    f"the saved mapping has {name}={saved_value!r}, but a later import had "
                    f"{evidence.overrides[name]!r}; pass --{name.replace('_', '-')} with "
                    "--accept-mapping to save the right one"
                )
        elif is_same_export and saved_value not in (None, value):
            evidence.overrides[name] = value
        if is_saving:
            evidence.overrides.pop(name, None)


def check_title_units(
    titles: Sequence[Sequence[str]], options: ReadOptions, is_saving: bool
) -> None:
    """Raise InputError if the title states a unit that the saved one was not stated for."""
    evidence = options.catalog.get_evidence()
    words = [word for row in titles for word in _UNIT_WORD.findall(" ".join(row))]
    units = sorted({*filter(None, map(parse_unit, [*list_title_values(titles), *words]))})
    is_expected = options.unit in units or units in ([], evidence.title_units)
    if "unit" in options.saved_names and not is_expected:
        raise InputError(
            f"the title has the unit {units[0]!r}, but the saved mapping has "
            f"unit={options.unit!r}; pass --unit with --accept-mapping to save the right one"
        )
    if is_saving:
        evidence.title_units = units


def create_number_parser(layout: Layout, options: ReadOptions) -> NumberParser:
    """A saved decimal mark decides only numbers that are valid with both marks."""
    if "decimal" not in options.saved_names:
        return NumberParser(options.decimal, layout.default_decimal)
    return NumberParser(None, options.decimal, default_mark=options.catalog.get_evidence().mark)


def record_number_mark(columns: Iterable[pa.Array], options: ReadOptions) -> None:
    """Record whether the saved decimal mark was stated for numbers that only group thousands."""
    catalog = options.catalog
    saved = catalog.saved.get(catalog.header_row)
    if saved and saved.decimal == options.decimal and "decimal" not in options.saved_names:
        catalog.get_evidence().mark = find_only_mark(columns) if saved.decimal else ""


def check_date_order(texts: Sequence[str], options: ReadOptions) -> None:
    """Raise InputError if the dates in `texts` contradict a saved `date_order`."""
    catalog, order = options.catalog, options.date_order
    saved = catalog.saved.get(catalog.header_row)
    is_saved = "date_order" in options.saved_names
    if order is None or not (is_saved or (saved and saved.date_order == order)):
        return
    dates = {match[1] for match in map(TIMESTAMP_PATTERN.match, texts) if match}
    separators = {match[0]: match[1] for match in map(_DAY_AND_MONTH.fullmatch, dates) if match}
    if not separators:
        return
    evidence, separator = catalog.get_evidence(), min(separators.values())
    span, other_span = (
        compute_date_span(separators, each) for each in (order, "mdy" if order == "dmy" else "dmy")
    )
    is_respelled = evidence.date_separator not in ("", separator) and other_span < float("inf")
    if is_saved and (other_span < span or is_respelled):
        raise InputError(
            f"dates such as {min(separators)!r} may not have the saved date_order={order!r}; "
            "pass --date-order dmy or mdy, and --accept-mapping to save it"
        )
    evidence.date_separator = separator
