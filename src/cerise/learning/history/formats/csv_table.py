"""Reads CSV tables: finds the separator and the header, then streams the rows through Arrow."""

import csv
import itertools
import re
from collections.abc import Iterator, Sequence
from dataclasses import dataclass, replace

import numpy as np
import pyarrow as pa
import pyarrow.csv

from cerise.errors import InputError
from cerise.learning.history.formats.arrow_references import track_references
from cerise.learning.history.formats.column_mapping import map_columns
from cerise.learning.history.formats.numbers import NUMBER_PATTERN
from cerise.learning.history.formats.sections import is_period_title, mask_title
from cerise.learning.history.formats.source import Source, UnusableDocumentError
from cerise.learning.history.formats.table import (
    BATCH_CELL_COUNT,
    Batch,
    clean_text,
    get_used_indices,
    read_table,
)
from cerise.learning.history.formats.time_columns import is_timestamp
from cerise.learning.history.options import MAX_COLUMN_COUNT, MAX_LINE_BYTES, ReadOptions
from cerise.learning.history.series import Series
from cerise.learning.history.units import parse_unit, split_header

SEPARATORS = ",;\t|"
MAX_HEADER_LINE_NUMBER = 50
SAMPLE_ROW_COUNT = 30
_BLOCK_BYTES_PER_COLUMN = 1000
_MAX_TITLE_CELL_COUNT = 8
_NULL_VALUES = ["", "-"]
_DECIMAL_FRACTION = re.compile(r"-?\d+[.,]\d+")


@dataclass(frozen=True)
class _Header:
    separator: str
    line_number: int
    cells: list[str]
    sample_rows: list[list[str]]
    title_rows: list[list[str]]
    titles: frozenset[str]


def read_csv(source: Source, first_lines: Sequence[str], options: ReadOptions) -> Iterator[Series]:
    """Yield the series of the CSV table in `source`, which begins with `first_lines`."""
    if sum(bool(line.strip()) for line in first_lines) < 2:
        raise UnusableDocumentError("the file is empty, or has only a header")
    candidates = filter(
        None, (_find_header(first_lines, separator, options) for separator in SEPARATORS)
    )
    header = max(candidates, key=lambda candidate: len(candidate.cells), default=None)
    if header is None:
        has_readings = sum(bool(re.match(r'"?\d.*[,;\t|]', line)) for line in first_lines) > 2
        raise (InputError if has_readings else UnusableDocumentError)(
            f"found no header followed by rows with a date in the first {MAX_HEADER_LINE_NUMBER} "
            "lines; a table needs a header row and a column of times written like "
            "2025-01-31 14:00, not as step numbers or spreadsheet serial numbers"
        )
    if len(header.cells) > MAX_COLUMN_COUNT:
        raise InputError(f"the file has more than {MAX_COLUMN_COUNT} columns; split it")
    column_count = len(header.sample_rows[0])
    layout, options = map_columns(header.cells, header.sample_rows, options, header.title_rows)
    layout = replace(layout, titles=header.titles)
    if header.separator == ",":
        layout = replace(layout, default_decimal=layout.default_decimal or "point")
    indices = get_used_indices(layout)
    # Some exports end only the header, or only the rows, with a separator or an unused column.
    if indices[-1] >= column_count or any(header.sample_rows[0][len(header.cells) :]):
        raise InputError(
            f"the header on line {header.line_number} has {len(header.cells)} cells, but the next "
            f"row has {column_count}; quote cells that contain {header.separator!r}"
        )
    return read_table(layout, _read_batches(source, header, column_count, indices), options)


def _find_header(lines: Sequence[str], separator: str, options: ReadOptions) -> _Header | None:
    """Return the first row of names that is followed by rows with a date in the same column."""
    reader = csv.reader(lines, delimiter=separator)
    try:
        rows = [(reader.line_num, list(map(clean_text, row))) for row in reader]
    except csv.Error:
        return None
    rows = [(line_number, cells) for line_number, cells in rows if any(cells)]
    time_headers = {*options.time_columns}
    for mapping in filter(None, (options.mapping, *options.catalog.saved.values())):
        time_headers |= {key for key, each in mapping.columns.items() if each.role == "time"}
    for position, (line_number, cells) in enumerate(rows[:MAX_HEADER_LINE_NUMBER]):
        # With a wrong separator each line is one cell, and masking long cells is slow.
        if len(cells) < 2:
            continue
        title_rows = [row for _, row in rows[:position] if _has_few_cells(row)]
        # The title of the first block may be below the header.
        title_rows += [row for _, row in rows[position + 1 :][:1] if _is_block_title(row)]
        titles = frozenset(map(mask_title, filter(_is_title, title_rows)))
        sample_rows = [
            row
            for _, row in rows[position + 1 :][:SAMPLE_ROW_COUNT]
            if row != cells
            and not (titles and _is_title(row) and mask_title(row) in titles)
            and not (len(row) == 1 and is_period_title(row))
        ]
        if not sample_rows:
            continue
        if any(is_timestamp("", cell) for cell in cells) or NUMBER_PATTERN.fullmatch(cells[0]):
            continue
        if any(map(_DECIMAL_FRACTION.fullmatch, cells)):
            # A reading with an invalid time. Whole numbers may be the names of meters.
            continue
        previous_cells = rows[position - 1][1] if position else []
        if (joined := _join_unit_row(previous_cells, cells, options)) is not cells:
            cells, title_rows = joined, [row for row in title_rows if row is not previous_cells]
        for index, name in enumerate(cells):
            name = "time" if name in time_headers else name
            if all(index < len(row) and is_timestamp(name, row[index]) for row in sample_rows[:2]):
                if _is_metadata(name, index, sample_rows):
                    break
                return _Header(separator, line_number, cells, sample_rows, title_rows, titles)
    return None


def _is_title(cells: list[str]) -> bool:
    """Return whether a row has no reading, and too few cells for masking it to be slow."""
    return _has_few_cells(cells) and not any(
        NUMBER_PATTERN.fullmatch(text) and not is_timestamp("", text)
        for text in [*filter(None, cells)][1:]
    )


def _has_few_cells(cells: list[str]) -> bool:
    return sum(map(bool, cells)) <= _MAX_TITLE_CELL_COUNT


def _is_block_title(cells: list[str]) -> bool:
    return cells[0][:1].isalpha() and not any(cells[1:]) and not is_timestamp("", cells[0])


def _is_metadata(name: str, index: int, rows: list[list[str]]) -> bool:
    """Return whether the dates in column `index` end before any of their rows has a number."""
    for row in rows:
        if index >= len(row) or not is_timestamp(name, row[index]):
            return True
        if any(map(NUMBER_PATTERN.fullmatch, row[:index] + row[index + 1 :])):
            return False
    return False


def _join_unit_row(previous_cells: list[str], cells: list[str], options: ReadOptions) -> list[str]:
    """Return the headers, given that `cells` may be a row of units below a row of names."""
    is_unit_row = not cells[0] or any(parse_unit(cell.strip("[]()")) for cell in cells)
    is_unit_row = is_unit_row and not any(is_timestamp("", cell) for cell in previous_cells)
    if not (is_unit_row and len(previous_cells) == len(cells) and all(previous_cells)):
        return cells
    # A unit that a name already has is not repeated, unless a stored series is named that way.
    stored_names = (*options.catalog.role_by_name, *options.series_names)
    names_with_units = tuple(name for name in previous_cells if split_header(name)[1])
    is_repeated = any(each.endswith(names_with_units) for each in stored_names)
    return [
        name
        if unit in ("", "-", name)
        or (split_header(name)[1] == parse_unit(unit.strip("[]()")) and not is_repeated)
        else f"{name} [{unit.strip('[]()')}]"
        for name, unit in zip(previous_cells, cells, strict=True)
    ]


def _read_batches(
    source: Source, header: _Header, column_count: int, indices: list[int]
) -> Iterator[Batch]:
    invalid_rows: list[pa.csv.InvalidRow] = []
    skipped_line_numbers: list[int] = []

    # By line number, the used cells of rows that differ only in empty cells at their end.
    uneven_rows: dict[int, list[str]] = {}
    named_count = max(indices[-1], *(i for i, cell in enumerate(header.cells) if cell), 0) + 1

    def handle_invalid_row(row: pa.csv.InvalidRow) -> str:
        cells = next(csv.reader(row.text.splitlines(), delimiter=header.separator), [])
        texts = [*filter(None, map(clean_text, cells))]
        is_title = (header.titles and mask_title(texts) in header.titles) or (
            len(texts) < 3
            and not any(map(NUMBER_PATTERN.fullmatch, texts[1:]))
            and is_period_title(texts)
        )
        if row.text.strip(header.separator + " \t\x1a") and not is_title:
            # A shorter row may have lost any cell, unless the rest of it is empty.
            end = named_count if len(cells) >= named_count else indices[-1] + 1
            if len(cells) < end or "".join(cells[end:]).strip():
                invalid_rows.append(row)
                return "error"
            uneven_rows[row.number] = [cells[index] for index in indices]
        skipped_line_numbers.append(row.number)
        return "skip"

    names = [str(index) for index in indices]
    next_line_number = header.line_number + 1
    try:
        with source.open_stream() as stream:
            track_references(stream, handle_invalid_row)
            reader = pa.csv.open_csv(
                stream,
                pa.csv.ReadOptions(
                    # Arrow reports row numbers only when it parses on one thread.
                    use_threads=False,
                    # Each block costs one array per column, so wide tables get larger blocks.
                    block_size=max(2 * MAX_LINE_BYTES, _BLOCK_BYTES_PER_COLUMN * column_count),
                    skip_rows=header.line_number,
                    column_names=[str(index) for index in range(column_count)],
                ),
                pa.csv.ParseOptions(
                    delimiter=header.separator,
                    newlines_in_values=True,
                    ignore_empty_lines=False,
                    invalid_row_handler=handle_invalid_row,
                ),
                pa.csv.ConvertOptions(
                    column_types=dict.fromkeys(names, pa.string()),
                    include_columns=names,
                    null_values=_NULL_VALUES,
                    strings_can_be_null=True,
                ),
            )
            for batch in _merge_batches(reader):
                end = next_line_number + batch.num_rows + len(skipped_line_numbers)
                line_numbers = np.arange(next_line_number, end)
                if skipped_line_numbers:
                    line_numbers = np.setdiff1d(line_numbers, skipped_line_numbers)
                line_numbers = line_numbers[: batch.num_rows]
                next_line_number = int(line_numbers[-1]) + 1
                columns = dict(zip(indices, batch.columns, strict=True))
                yield _insert_rows(Batch(columns, line_numbers), uneven_rows, next_line_number)
            if uneven_rows:
                empty = Batch(dict.fromkeys(indices, pa.array([], pa.string())), np.arange(0))
                yield _insert_rows(empty, uneven_rows, max(uneven_rows) + 1)
    except pa.ArrowInvalid as error:
        # Arrow's message can quote a row, and with it readings.
        if invalid_rows:
            row = invalid_rows[0]
            reason = f"line {row.number} has {row.actual_columns} cells, expected {column_count}"
            if row.actual_columns == 1:
                reason += "; if it is the title of another meter or quantity, split the file there"
        elif "UTF8" in str(error):
            reason = "the file is not UTF-8 text; save it as CSV UTF-8"
        else:
            reason = f"a quote is not closed, or a line is longer than {MAX_LINE_BYTES} bytes"
        raise InputError(reason) from None


def _insert_rows(batch: Batch, rows: dict[int, list[str]], end_line_number: int) -> Batch:
    """Move those of `rows` that precede `end_line_number` into `batch`, in the file's order."""
    numbers = [number for number in rows if number < end_line_number]
    if not numbers:
        return batch
    line_numbers = np.concatenate([batch.line_numbers, numbers])
    order, columns = np.argsort(line_numbers), {}
    added_columns = zip(*map(rows.pop, numbers), strict=True)
    for (index, column), cells in zip(batch.columns.items(), added_columns, strict=True):
        added = pa.array([None if cell in _NULL_VALUES else cell for cell in cells], pa.string())
        columns[index] = pa.concat_arrays([column, added]).take(order)
    return Batch(columns, line_numbers[order])


def _merge_batches(batches: Iterator[pa.RecordBatch]) -> Iterator[pa.RecordBatch]:
    pending: list[pa.RecordBatch] = []
    cell_count = 0
    for batch in itertools.chain(batches, [None]):
        if batch is not None:
            pending.append(batch)
            cell_count += batch.num_rows * batch.num_columns
        if cell_count >= (1 if batch is None else BATCH_CELL_COUNT):
            merged, pending, cell_count = pa.concat_batches(pending), [], 0
            yield merged
