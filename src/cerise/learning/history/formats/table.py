"""Turns the batches of a CSV or Parquet table into series."""

import itertools
import re
import unicodedata
from collections import Counter
from collections.abc import Iterable, Iterator, Sequence
from dataclasses import dataclass

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

from cerise.errors import InputError
from cerise.learning.history.formats.buffer import ReadingBuffer, SeriesKey
from cerise.learning.history.formats.durations import UNKNOWN_DURATION, parse_duration
from cerise.learning.history.formats.grid import infer_series, sum_readings
from cerise.learning.history.formats.ignored_columns import (
    ColumnValues,
    collect_meters,
    require_same_times,
)
from cerise.learning.history.formats.interval_numbers import parse_interval_numbers
from cerise.learning.history.formats.layout import Layout, ValueColumn
from cerise.learning.history.formats.numbers import NumberParser
from cerise.learning.history.formats.quantities import parse_label, parse_register
from cerise.learning.history.formats.saved_options import (
    check_date_order,
    create_number_parser,
    record_number_mark,
)
from cerise.learning.history.formats.sections import is_period_title, mask_title
from cerise.learning.history.formats.time_headers import Marker
from cerise.learning.history.formats.timestamps import (
    TIMESTAMP_PATTERN,
    ParsedTimestamps,
    find_range_end,
    has_end_of_day,
    join_date_and_time,
    parse_timestamps,
)
from cerise.learning.history.options import MAX_SERIES_COUNT, MAX_TIMESTAMP_COUNT, ReadOptions
from cerise.learning.history.series import Series, SeriesKind, Timestamps, Values
from cerise.learning.history.units import classify_unit, is_volume_unit, parse_unit

# Cells that are converted and grouped at once. It bounds memory and the number of extents.
BATCH_CELL_COUNT = 3_000_000
_NO_TIMESTAMP, _REPEATED_HEADER = -1, -2
_GAS = re.compile(r"(?i)(natural[ _]|erd)?gas")


@dataclass(frozen=True)
class Batch:
    """Consecutive rows: the columns that the layout uses, by index, and each row's line number."""

    columns: dict[int, pa.Array]
    line_numbers: Timestamps


def get_used_indices(layout: Layout) -> list[int]:
    """Return the columns that a batch must contain."""
    value_indices = [*(column.index for column in layout.value_columns), *layout.doubtful_indices]
    extent_indices = [] if layout.extent_index is None else [layout.extent_index]
    checked_indices = itertools.chain(layout.unexplained_indices, *layout.own_time_indices.values())
    return sorted(
        {*layout.time_indices, *layout.get_key_indices(), *value_indices, *extent_indices}
        | {*checked_indices}
    )


def clean_text(text: str | None) -> str:
    """Return a header or cell in Unicode NFC, with single spaces between its words."""
    return " ".join(unicodedata.normalize("NFC", text or "").split())


def read_table(layout: Layout, batches: Iterable[Batch], options: ReadOptions) -> Iterator[Series]:
    """Yield the series of a table. Each distinct timestamp is parsed once, after the last row."""
    labels = Counter(
        (column.label, column.unit, column.register) for column in _list_needed(layout, options)
    )
    for (label, *_), count in labels.items():
        if count > 1:
            raise InputError(f"{count} columns are named {label!r}; give each its own name")
    timestamp_table = _TimestampTable(layout)
    number_parser = create_number_parser(layout, options)
    unexplained = {i: ColumnValues(layout.headers[i]) for i in layout.unexplained_indices}
    key_cache: dict[tuple[str, ...], list[SeriesKey]] = {}
    terms = {column.register for column in layout.value_columns}
    with ReadingBuffer(options.series_names) as buffer:
        for position, raw_batch in enumerate(batches):
            batch, indices = _select_rows(layout, raw_batch, timestamp_table, options)
            if len(indices) == 0:
                continue
            if position == 0:
                needed = _list_needed(layout, options)
                record_number_mark((batch.columns[column.index] for column in needed), options)
            for index, column_values in unexplained.items():
                column_values.add_cells(batch.columns[index])
            _add_batch(buffer, layout, batch, indices, number_parser, key_cache, options)
        options.catalog.source.columns = collect_meters(unexplained.values(), options)
        check_date_order(list(timestamp_table.line_numbers), options)
        parsed, is_interval_end = _parse_times(timestamp_table.line_numbers, layout, options)
        time_indices, durations = timestamp_table.list_intervals(parsed.texts)
        has_durations = (durations != UNKNOWN_DURATION).any() and not is_interval_end
        for key, register_keys in _group_registers(buffer, options).items():
            try:
                registers, stated = {}, []
                for register_key in register_keys:
                    rows, values = buffer.read_readings(register_key)
                    times = parsed.resolve_rows(
                        key.name, time_indices[rows], values, options.repeated_hour
                    )
                    registers[register_key.channel] = times, values
                    if has_durations:
                        stated.append(np.stack([times, durations[rows]])[:, ~np.isnan(values)])
                yield from infer_series(
                    key,
                    *_join_registers(key.name, registers, terms, options),
                    is_interval_end=is_interval_end,
                    stated_intervals=np.hstack(stated) if stated else None,
                    has_own_rows=len(layout.value_columns) == 1,
                    is_interval_saved="interval_minutes" in options.saved_names,
                )
            except InputError:
                if key.kind is not SeriesKind.OTHER:
                    raise


def _group_registers(
    buffer: ReadingBuffer, options: ReadOptions
) -> dict[SeriesKey, list[SeriesKey]]:
    """Return the keys of each series' registers."""
    # A gas meter reports each interval as a volume and as energy.
    gas_names = {key.name for key in buffer.get_keys() if is_volume_unit(key.unit.lower())}
    gas_names -= set(options.series_names)
    keys_by_series: dict[SeriesKey, list[SeriesKey]] = {}
    tariff_keys: dict[str, dict[str, SeriesKey]] = {}
    for key in buffer.get_keys():
        kind = SeriesKind.OTHER if key.name in gas_names else key.kind
        keys_by_series.setdefault(key._replace(channel="", kind=kind), []).append(key)
        if kind is not SeriesKind.OTHER and "tariff" in parse_register(key.channel).classes:
            tariff_keys.setdefault(key.name, {})[key.channel] = key
    # Rows without a value may lack the unit too, which must not hide their register.
    for series_key, keys in keys_by_series.items():
        registers = {key.channel for key in keys}
        known_keys = tariff_keys.get(series_key.name, {})
        if series_key.kind is not SeriesKind.LOAD or registers.isdisjoint(known_keys):
            continue
        for key in (known_keys[each] for each in known_keys if each not in registers):
            if np.isnan(buffer.read_readings(key)[1]).all():
                keys.append(key)
            elif key.unit != series_key.unit:
                raise InputError(
                    f"the registers of series {key.name!r} have the units {series_key.unit!r} and "
                    f"{key.unit!r}; give them one unit"
                )
    return keys_by_series


def _parse_times(
    line_numbers: dict[str, int], layout: Layout, options: ReadOptions
) -> tuple[ParsedTimestamps, bool]:
    """Return the times of the keys of `line_numbers`, and whether they end their intervals."""
    timezone = layout.timezone or options.timezone
    times, is_end = _parse_in_timezone(line_numbers, layout, options, timezone)
    if layout.timezone and options.timezone and not layout.is_timezone_certain:
        other_times, _ = _parse_in_timezone(line_numbers, layout, options, options.timezone)
        if (times.earliest != other_times.earliest).any():
            raise InputError(
                f"the headers indicate the time zone {timezone}, but --timezone is "
                f"{options.timezone}; omit --timezone, or rename the time column to `time` if "
                "the headers are wrong"
            )
    return times, is_end


def _parse_in_timezone(
    line_numbers: dict[str, int], layout: Layout, options: ReadOptions, timezone: str | None
) -> tuple[ParsedTimestamps, bool]:
    arguments = list(line_numbers), list(line_numbers.values())
    date_order = options.date_order or layout.date_order
    if layout.has_interval_numbers:
        return parse_interval_numbers(
            *arguments,
            timezone=timezone,
            date_order=date_order,
            interval_minutes=options.interval_minutes or 60,
            is_interval_end=_get_stated_end(layout, options),
        )
    parsed = parse_timestamps(*arguments, timezone=timezone, date_order=date_order)
    # A range such as `10:00 - 10:15` is parsed as its start, whatever the header says.
    if any(map(find_range_end, parsed.texts)):
        return parsed, False
    is_end = _get_stated_end(layout, options)
    return parsed, has_end_of_day(parsed.texts) if is_end is None else is_end


def _get_stated_end(layout: Layout, options: ReadOptions) -> bool | None:
    """Return whether the times end their intervals, or None if nothing says so."""
    if options.timestamps:
        return options.timestamps == "end"
    if layout.marker is Marker.AMBIGUOUS:
        raise InputError(
            f"header {layout.headers[layout.time_indices[-1]]!r} is ambiguous: a time may start "
            "or end its interval; pass --timestamps start or --timestamps end"
        )
    return layout.marker is Marker.END or None


def _list_needed(layout: Layout, options: ReadOptions) -> list[ValueColumn]:
    """Return the columns that may be stored. An error in another one does not fail the file."""
    return [
        column
        for column in layout.value_columns
        if classify_unit(column.unit or options.unit or "") is not SeriesKind.OTHER
        and (
            not column.is_ignored
            or any(name.endswith(column.label) for name in options.series_names)
        )
    ] or list(layout.value_columns)


def _join_registers(
    name: str,
    registers: dict[str, tuple[Timestamps, Values]],
    terms: set[str],
    options: ReadOptions,
) -> tuple[Timestamps, Values]:
    """Return a meter's consumption from its registers. Only tariffs and `terms` are added."""
    if len(registers) == 1:
        return next(iter(registers.values()))
    if registers.keys() <= terms:
        return sum_readings(name, registers, options)
    parts = {
        register: readings
        for register, readings in registers.items()
        if "total" not in parse_register(register).classes
    } or registers
    if all("tariff" in parse_register(register).classes for register in parts):
        return sum_readings(name, parts, options)
    timestamps, values = zip(*parts.values(), strict=True)
    return np.concatenate(timestamps), np.concatenate(values)


class _TimestampTable:
    """Numbers the distinct timestamp texts of a table in order of appearance."""

    def __init__(self, layout: Layout) -> None:
        self.line_numbers: dict[str, int] = {}
        header = " ".join(layout.headers[index] for index in layout.time_indices).strip()
        self._indices = {header: _REPEATED_HEADER, "": _NO_TIMESTAMP}
        self._time_indices = layout.time_indices
        self._titles = layout.titles
        self._extent_index = layout.extent_index
        # The distinct pairs of a timestamp's index and a cell of the extent column.
        self._intervals: dict[tuple[int, str], int] = {}

    def list_intervals(self, texts: Sequence[str]) -> tuple[Timestamps, Timestamps]:
        """Return the index in `texts` and the stated duration, by the result of `index_rows`."""
        intervals = list(self._intervals) or [(index, "") for index in range(len(texts))]
        durations = [
            parse_duration(texts[index], find_range_end(texts[index]) or extent)
            for index, extent in intervals
        ]
        return np.array([index for index, _ in intervals], np.int64), np.array(durations, np.int64)

    def index_rows(self, batch: Batch) -> Timestamps:
        """Return the number of each row's interval, which is negative if it has no timestamp."""
        time_indices = self._index_timestamps(batch)
        if self._extent_index is None:
            return time_indices
        codes, first_rows, cells = _encode_rows(batch, (*self._time_indices, self._extent_index))
        numbers = [
            index
            if index < 0
            else self._intervals.setdefault((index, clean_text(cell)), len(self._intervals))
            for index, cell in zip(time_indices[first_rows].tolist(), cells[-1], strict=True)
        ]
        if len(self._intervals) > MAX_TIMESTAMP_COUNT:
            raise InputError(f"the file has more than {MAX_TIMESTAMP_COUNT} intervals; split it")
        return np.array(numbers, np.int64)[codes]

    def _is_title(self, text: str) -> bool:
        if self._titles and mask_title([text]) in self._titles:
            return True
        return not TIMESTAMP_PATTERN.fullmatch(text) and is_period_title([text])

    def _index_timestamps(self, batch: Batch) -> Timestamps:
        codes, first_rows, cells = _encode_rows(batch, self._time_indices)
        texts = cells[0]
        if len(cells) == 2:
            texts = list(map(join_date_and_time, *(map(clean_text, column) for column in cells)))
        indices = np.empty(len(texts), np.int64)
        for code, raw_text in enumerate(texts):
            index = self._indices.get(raw_text)
            if index is None:
                text = clean_text(raw_text)
                if text[:1].isalpha() and self._is_title(text):
                    text = ""
                index = self._indices.setdefault(text, len(self.line_numbers))
                if index == len(self.line_numbers):
                    self.line_numbers[text] = int(batch.line_numbers[first_rows[code]])
            indices[code] = index
        if len(self.line_numbers) > MAX_TIMESTAMP_COUNT:
            raise InputError(f"the file has more than {MAX_TIMESTAMP_COUNT} timestamps; split it")
        return indices[codes]


def _encode_rows(
    batch: Batch, column_indices: Sequence[int]
) -> tuple[Timestamps, Timestamps, list[list[str]]]:
    """Return a code per row, then each code's first row and its text in each of the columns."""
    encoded = None
    for index in column_indices:
        column = pc.dictionary_encode(batch.columns[index], null_encoding="encode")
        if encoded is not None:
            scaled = pc.multiply(encoded.indices.cast(pa.int64()), len(column.dictionary))
            column = pc.dictionary_encode(pc.add(scaled, column.indices))
        encoded = column
    if encoded is None:
        return np.zeros(len(batch.line_numbers), np.int64), np.zeros(1, np.int64), []
    codes = np.asarray(encoded.indices)
    # Codes are assigned in order of appearance, so each new maximum is a first occurrence.
    first_rows = np.flatnonzero(np.diff(np.maximum.accumulate(codes), prepend=-1))
    cells = [
        batch.columns[index].take(first_rows).cast(pa.string()).fill_null("").to_pylist()
        for index in column_indices
    ]
    return codes, first_rows, cells


def _select_rows(
    layout: Layout, batch: Batch, timestamp_table: _TimestampTable, options: ReadOptions
) -> tuple[Batch, Timestamps]:
    """Return the rows that have a time, and the number of each one's interval."""
    needed_indices = dict.fromkeys(column.index for column in _list_needed(layout, options))
    timestamp_indices = timestamp_table.index_rows(batch)
    if (timestamp_indices < 0).any():
        _require_empty_rows(needed_indices, batch, timestamp_indices == _NO_TIMESTAMP)
        _require_same_header(layout, batch, timestamp_indices == _REPEATED_HEADER)
        rows = np.flatnonzero(timestamp_indices >= 0)
        columns = {index: column.take(rows) for index, column in batch.columns.items()}
        batch, timestamp_indices = Batch(columns, batch.line_numbers[rows]), timestamp_indices[rows]
    return batch, timestamp_indices


def _add_batch(
    buffer: ReadingBuffer,
    layout: Layout,
    batch: Batch,
    timestamp_indices: Timestamps,
    number_parser: NumberParser,
    key_cache: dict[tuple[str, ...], list[SeriesKey]],
    options: ReadOptions,
) -> None:
    needed_indices = dict.fromkeys(column.index for column in _list_needed(layout, options))
    if not options.series_names:
        _require_no_numbers(layout, batch)
    number_parser.infer_decimal(batch.columns[index] for index in needed_indices)
    codes, first_rows, cells = _encode_rows(batch, layout.get_key_indices())
    # NumPy sorts 16-bit keys by radix, several times faster than wider ones.
    order = np.argsort(codes.astype(np.min_scalar_type(len(first_rows))), kind="stable")
    ends = np.cumsum(np.bincount(codes)).tolist()
    timestamp_indices = timestamp_indices[order]
    groups = []
    for code, (start, end) in enumerate(itertools.pairwise([0, *ends])):
        row_cells = tuple(texts[code] for texts in cells)
        if row_cells not in key_cache:
            line_number = int(batch.line_numbers[first_rows[code]])
            key_cache[row_cells] = _build_keys(layout, row_cells, line_number, options)
            if len(key_cache) * len(layout.value_columns) > MAX_SERIES_COUNT:
                raise InputError(f"the file has more than {MAX_SERIES_COUNT} series; split it")
        groups.append((key_cache[row_cells], timestamp_indices[start:end], slice(start, end)))
    for position, column in enumerate(layout.value_columns):
        texts = batch.columns[column.index]
        if options.series_names:
            is_selected = [keys[position].name in options.series_names for keys, _, _ in groups]
            texts = pc.if_else(np.array(is_selected)[codes], texts, None)
        try:
            values = number_parser.parse_column(
                layout.headers[column.index], texts, batch.line_numbers
            )
            if column.index in layout.own_time_indices:
                require_same_times(layout, column.index, values, batch.columns, batch.line_numbers)
        except InputError:
            if column.index in needed_indices:
                raise
            continue
        values = values[order]
        for keys, timestamps, rows_slice in groups:
            buffer.add_readings(keys[position], timestamps, values[rows_slice])


def _require_no_numbers(layout: Layout, batch: Batch) -> None:
    for column_index in layout.doubtful_indices:
        texts = batch.columns[column_index].cast(pa.string())
        index = pc.index(pc.match_substring_regex(texts, r"^ *[-+]?\d[\d.,' ]*$"), True).as_py()
        if index >= 0:
            raise InputError(
                f"column {layout.headers[column_index]!r} starts without readings, but has a "
                f"number on line {batch.line_numbers[index]}; leave its cells without a reading "
                "empty, or state its role with --mapping FILE"
            )


def _require_empty_rows(column_indices: Iterable[int], batch: Batch, is_selected: pa.Array) -> None:
    rows = np.flatnonzero(is_selected)
    for column_index in column_indices:
        texts = pc.utf8_trim_whitespace(batch.columns[column_index].take(rows).cast(pa.string()))
        index = pc.index(pc.not_equal(texts, ""), True).as_py()
        if index >= 0:
            raise InputError(
                f"line {batch.line_numbers[rows[index]]} has a value but no time; "
                "add the time or remove the line"
            )


def _require_same_header(layout: Layout, batch: Batch, is_selected: pa.Array) -> None:
    rows = np.flatnonzero(is_selected)
    for column in layout.value_columns:
        header = layout.headers[column.index]
        for row, cell in zip(rows, batch.columns[column.index].take(rows).to_pylist(), strict=True):
            # The first header may have been joined with a row of units.
            if not f"{header} [".startswith(f"{clean_text(cell)} [") and clean_text(cell):
                raise InputError(
                    f"line {batch.line_numbers[row]} starts a table with another column in place "
                    f"of {header!r}; split the file there"
                )


def _build_keys(
    layout: Layout, row_cells: tuple[str, ...], line_number: int, options: ReadOptions
) -> list[SeriesKey]:
    """Return the series of each value column in a row with `row_cells` in its key columns."""
    cells = dict(zip(layout.get_key_indices(), map(clean_text, row_cells), strict=True))
    if layout.name_indices and not cells[layout.name_indices[0]]:
        raise InputError(
            f"line {line_number}: column {layout.headers[layout.name_indices[0]]!r} is empty; "
            "fill it, or pass --name-column with the column that names each row's meter"
        )
    return [_build_key(layout, column, cells, options) for column in layout.value_columns]


def _build_key(
    layout: Layout, column: ValueColumn, cells: dict[int, str], options: ReadOptions
) -> SeriesKey:
    parts = [cells[i] for i in layout.name_indices if cells[i].lower() not in layout.omitted_names]
    unit = column.unit
    if not unit and layout.unit_index is not None and cells[layout.unit_index]:
        unit_text = cells[layout.unit_index] + layout.unit_suffix
        unit = parse_unit(unit_text) or unit_text
    unit = unit or options.unit or ""
    inferred_kind = SeriesKind.LOAD
    if any(
        each.is_generic and "other_quantity" in each.classes for each in map(parse_label, parts)
    ):
        inferred_kind = SeriesKind.OTHER
    if layout.is_label_in_name:
        parts.append(column.label)
    if layout.commodity_index is not None and _GAS.fullmatch(cells[layout.commodity_index]):
        parts.append(cells[layout.commodity_index])
        inferred_kind = SeriesKind.OTHER
    register = "" if layout.register_index is None else cells[layout.register_index]
    label = parse_register(register)
    if "other_quantity" in label.classes or not label.is_generic:
        parts.append(register)
        if inferred_kind is SeriesKind.LOAD:
            is_other = "other_quantity" in label.classes
            inferred_kind = SeriesKind.OTHER if is_other else SeriesKind.UNKNOWN
    name = " ".join(filter(None, parts))
    kind = SeriesKind.OTHER if column.is_excluded else classify_unit(unit)
    if name not in options.series_names:
        if column.is_ignored:
            kind = SeriesKind.OTHER
        elif inferred_kind is not SeriesKind.LOAD and kind in (SeriesKind.LOAD, SeriesKind.UNKNOWN):
            kind = inferred_kind
    return SeriesKey(
        name,
        kind,
        unit,
        60 * (options.interval_minutes or 0),
        "" if layout.region_index is None else cells[layout.region_index],
        channel=column.register or register,
        is_public=column.is_public,
    )
