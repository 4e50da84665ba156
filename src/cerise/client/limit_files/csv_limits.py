"""Reads a CSV table with the columns line, from, start, end and limit_mw."""

import csv
import functools
import itertools
import re
import time
from collections import defaultdict
from collections.abc import Iterator
from datetime import datetime

import numpy as np
import pyarrow as pa

from cerise.client.limit_files.rows import MAX_ROW_COUNT, FileOptions, FileRow, round_limit
from cerise.config.topology import Topology
from cerise.errors import InputError
from cerise.learning.history.formats.numbers import NumberParser
from cerise.learning.history.formats.source import Source, UnusableDocumentError
from cerise.learning.history.formats.timestamps import parse_timestamps
from cerise.learning.history.formats.timezones import load_timezone
from cerise.protocol.lines import select_directions
from cerise.protocol.shifts import parse_start_seconds

_COLUMNS = ("line", "from", "start", "end", "limit_mw")
_SEPARATORS = ",;\t|"
_MAX_HEADER_LINE_NUMBER = 50
# The mark of such a number may start the decimals or group thousands.
_AMBIGUOUS_NUMBER = re.compile(r"\+?\d{1,3}[.,]\d{3}")


def read_csv_limits(source: Source, topology: Topology, options: FileOptions) -> list[FileRow]:
    if options.line is not None:
        raise InputError("a table names its own lines; omit --line")
    lines = source.read_lines()
    separator, header_number, names = _find_header(lines)
    numbers, cells = _read_cells(lines, separator, header_number, names)
    line_names, sources, start_texts, end_texts, limit_texts = cells
    find_direction = functools.cache(functools.partial(_find_direction, topology))
    directions = []
    for number, line_name, source_name in zip(numbers, line_names, sources, strict=True):
        try:
            directions.append(find_direction(line_name, source_name))
        except InputError as error:
            raise type(error)(f"line {number}: {error}") from None
    parser = NumberParser(
        options.decimal, "point" if separator == "," else None, has_readings=False
    )
    column = pa.array(limit_texts, pa.string())
    parser.infer_decimal([column])
    limits_mw = parser.parse_column("limit_mw", column, np.array(numbers)).tolist()
    if options.decimal is None:
        _check_grouping(limit_texts, limits_mw, numbers)
    texts = list(itertools.chain.from_iterable(zip(start_texts, end_texts, strict=True)))
    times = _parse_times(texts, numbers, directions, options)
    locations = [f"line {number}" for number in numbers]
    limits_kw = map(round_limit, (1000 * each for each in limits_mw), locations)
    return list(map(FileRow, directions, times[::2], times[1::2], limits_kw, locations))


def _check_grouping(texts: tuple[str, ...], limits_mw: list[float], numbers: list[int]) -> None:
    """Appended tables may differ in the decimal mark, so another row's mark shows no grouping."""
    if any("." in text and "," in text for text in texts):
        return
    for text, limit_mw, number in zip(texts, limits_mw, numbers, strict=True):
        if limit_mw >= 1000 and _AMBIGUOUS_NUMBER.fullmatch(text):
            raise InputError(
                f"line {number}: limit_mw={text!r} is ambiguous, since other rows have another "
                "decimal mark; use one mark or, if this one groups thousands, pass --decimal"
            )


def _normalize_names(cells: list[str]) -> list[str]:
    """`Limit [MW]` becomes `limit_mw`."""
    return ["_".join(re.findall(r"[^\W_]+", cell.lower())) for cell in cells]


def _find_header(lines: Iterator[str]) -> tuple[str, int, list[str]]:
    """Consume `lines` up to the header, and return its separator, line number and names."""
    missing = list(_COLUMNS)
    for number, line in enumerate(itertools.islice(lines, _MAX_HEADER_LINE_NUMBER), 1):
        for separator in _SEPARATORS:
            names = _normalize_names(next(csv.reader([line], delimiter=separator), []))
            missing = min(missing, [name for name in _COLUMNS if name not in names], key=len)
            if not missing:
                return separator, number, names
    raise InputError(
        f"no header has the column {', '.join(missing)}; start the table with {','.join(_COLUMNS)}"
    )


def _find_columns(names: list[str], number: int) -> list[int]:
    """Return the index of each of `_COLUMNS` in the header in line `number`."""
    for name in _COLUMNS:
        if name not in names:
            raise InputError(f"line {number}: the header has no column {name}; add or rename it")
        if names.count(name) > 1:
            raise InputError(f"line {number}: column {name} repeats; remove one")
    return [names.index(name) for name in _COLUMNS]


def _read_cells(
    lines: Iterator[str], separator: str, header_number: int, names: list[str]
) -> tuple[list[int], list[tuple[str, ...]]]:
    """Return the line number of each row, and the cells of each of `_COLUMNS`."""
    indexes, numbers, rows = _find_columns(names, header_number), [], []
    reader = csv.reader(lines, delimiter=separator, skipinitialspace=True, strict=True)
    try:
        for cells in reader:
            number = header_number + reader.line_num
            if not (text := "".join(cells).strip()):
                continue
            # Tables that were appended to each other repeat the header, perhaps with other columns.
            if "start" in text.lower() and {"start", "end"} <= {*_normalize_names(cells)}:
                names = _normalize_names(cells)
                indexes = _find_columns(names, number)
                continue
            if len(cells) <= max(indexes) or "".join(cells[len(names) :]).strip():
                raise InputError(
                    f"line {number} has {len(cells)} cells, expected {len(names)}; complete or "
                    f"remove it, and quote cells that contain {separator!r}"
                )
            numbers.append(number)
            rows.append([cells[index].strip() for index in indexes])
            if len(rows) > MAX_ROW_COUNT:
                raise InputError(f"the table has more than {MAX_ROW_COUNT} rows; split it")
    except csv.Error as error:
        raise InputError(
            f"line {header_number + reader.line_num} is not valid CSV ({error}); check its quotes"
        ) from None
    if not rows:
        raise InputError("the table has only a header; add a row for each limit")
    return numbers, list(zip(*rows, strict=True))


def _find_direction(topology: Topology, line: str, source: str) -> int:
    directions = select_directions(topology, line, source or None)
    if len(directions) > 1:
        raise InputError("from is empty; name the region that the direction leaves")
    return directions[0]


def _parse_times(
    texts: list[str], numbers: list[int], directions: list[int], options: FileOptions
) -> list[int]:
    """Return the Unix times of `texts`, which has the start and the end of each row in turn."""
    number_by_text: dict[str, int] = {}
    for index, text in enumerate(texts):
        number_by_text.setdefault(text, numbers[index // 2])
    candidates = _list_candidates(number_by_text, options)
    ranges = [candidates[text] for text in texts]
    if any(earliest < latest for earliest, latest in candidates.values()):
        _shorten_first_hours(ranges, directions, options.timezone or "UTC")
    times = [earliest for earliest, _ in ranges]
    indexes_by_change = defaultdict(list)
    for index, (earliest, latest) in enumerate(ranges):
        if earliest < latest:
            indexes_by_change[directions[index // 2], times[index] // 86_400].append(index)
    for indexes in indexes_by_change.values():
        # The second hour begins where the rows' clock first goes back, or stands for a whole row.
        second_indexes = [
            later
            for earlier, later in itertools.pairwise(indexes)
            if times[later] < times[earlier] + (earlier // 2 == later // 2)
        ]
        if len(second_indexes) != 1:
            raise InputError(
                f"line {numbers[indexes[0] // 2]}: time {texts[indexes[0]]!r} occurs twice in "
                f"{options.timezone}, and the rows do not show which is meant; add its UTC offset"
            )
        for index in indexes[indexes.index(second_indexes[0]) :]:
            times[index] = ranges[index][1]
    return times


def _shorten_first_hours(
    ranges: list[tuple[int, int]], directions: list[int], timezone: str
) -> None:
    """Read an end of 03:00 as the second 02:00, if the direction's next row starts there.

    `ranges` has the earliest and the latest meaning of the start and the end of each row in turn.
    """
    indexes_by_direction = defaultdict(list)
    for row_index, direction in enumerate(directions):
        indexes_by_direction[direction].append(2 * row_index)
    for indexes in indexes_by_direction.values():
        is_ascending = ranges[indexes[0]][0] <= ranges[indexes[-1]][1]
        for index, next_index in itertools.pairwise(indexes if is_ascending else ()):
            (start, late_start), (first, second) = ranges[index], ranges[next_index]
            is_first_hour = first <= start < second <= late_start
            has_late_end = ranges[index + 1][0] == second + (second - first)
            if is_first_hour and has_late_end and _is_clock_change(second, timezone):
                ranges[index + 1] = first, second


def _list_candidates(
    number_by_text: dict[str, int], options: FileOptions
) -> dict[str, tuple[int, int]]:
    """Return the earliest and the latest Unix time that each text can mean."""
    now_seconds, candidates = time.time(), {}
    for text, number in number_by_text.items():
        if text.lower().startswith(("+", "-", "now")):
            try:
                seconds = int(parse_start_seconds(text, now_seconds))
            except InputError as error:
                raise InputError(f"line {number}: {error}") from None
            candidates[text] = seconds, seconds
    texts = [text for text in number_by_text if text not in candidates]
    try:
        parsed = parse_timestamps(
            [" ".join(text.split()) for text in texts],
            [number_by_text[text] for text in texts],
            timezone=options.timezone,
            date_order=options.date_order,
        )
    except UnusableDocumentError:
        raise InputError("the dates have no UTC offset; pass --timezone") from None
    for text, earliest, latest in zip(
        texts, parsed.earliest.tolist(), parsed.latest.tolist(), strict=True
    ):
        if earliest > latest and not _is_clock_change(earliest, options.timezone or "UTC"):
            raise InputError(
                f"line {number_by_text[text]}: time {text!r} does not exist in {options.timezone}, "
                "because the clocks go forward; remove the row, or add its UTC offset"
            )
        candidates[text] = earliest, max(earliest, latest)
    return candidates


def _is_clock_change(seconds: int, timezone: str) -> bool:
    zone = load_timezone(timezone)
    before, after = (datetime.fromtimestamp(each, zone) for each in (seconds - 1, seconds))
    return before.utcoffset() != after.utcoffset()
