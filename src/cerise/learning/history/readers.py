"""Reads a meter or price file in any supported format, which its content identifies."""

import csv
import itertools
import re
import zipfile
import zlib
from collections.abc import Iterator
from dataclasses import replace
from pathlib import Path

from cerise.errors import InputError
from cerise.learning.history.formats import csv_table, parquet_table
from cerise.learning.history.formats.entsoe import read_entsoe
from cerise.learning.history.formats.green_button import read_green_button
from cerise.learning.history.formats.grid import limit_gaps
from cerise.learning.history.formats.source import Source, UnusableDocumentError, list_sources
from cerise.learning.history.formats.xml_elements import read_elements
from cerise.learning.history.mappings import MappingCatalog, MappingRequiredError
from cerise.learning.history.options import ReadOptions
from cerise.learning.history.series import Series
from cerise.learning.history.units import normalize_unit

__all__ = ["ReadOptions", "read_file", "stream_file"]

_NEM_RECORD = re.compile(r' *"?(?:100"?([,;\t]) *"?NEM1[23]|200"?([,;\t]) *"?\w{10,11}\b)', re.I)


def read_file(path: Path, options: ReadOptions | None = None) -> list[Series]:
    """Return all of `stream_file(path, options)`."""
    return list(stream_file(path, options))


def stream_file(
    path: Path,
    options: ReadOptions | None = None,
    skipped_names: list[str] | None = None,
    catalog: MappingCatalog | None = None,
) -> Iterator[Series]:
    """Yield the series in `path` that have values, in the file's units, one at a time.

    A name repeats if its resolution changes or several archive members contain it. Raises
    InputError, possibly after some series, if the file is invalid, ambiguous or too coarse,
    and MappingRequiredError if a table's columns need a decision that `catalog` does not have.
    Archive members without interval readings are left out, and appended to `skipped_names`.
    """
    options = options or ReadOptions()
    options = replace(
        options, unit=normalize_unit(options.unit), catalog=catalog or MappingCatalog()
    )
    found_names = set()
    location = str(path)
    empty_message = f"{path}: the file has no values at a resolution of one hour or finer"
    try:
        for source in list_sources(path):
            location = f"{path}: {source.member_name!r}" if source.member_name else str(path)
            has_series = False
            try:
                for series in limit_gaps(_read_source(source, options)):
                    has_series = True
                    found_names.add(series.name)
                    yield series
            except UnusableDocumentError as error:
                if has_series or not source.member_name:
                    raise
                empty_message = f"{location}: {error}"
                if skipped_names is not None:
                    skipped_names.append(repr(source.member_name))
    except MappingRequiredError as error:
        error.args = (f"{location}: {error}",)
        raise
    except UnicodeDecodeError:
        raise InputError(f"{location}: the file is not UTF-8 text; save it as CSV UTF-8") from None
    except (InputError, OSError, csv.Error, NotImplementedError) as error:
        raise InputError(f"{location}: {error}") from None
    except (EOFError, zlib.error, zipfile.BadZipFile) as error:
        raise InputError(f"{location}: the compressed data is damaged: {error}") from None
    for name in options.series_names:
        if name not in found_names:
            raise InputError(
                f"{path}: no series with values is named {name!r}; "
                "`cerise data inspect` without --series lists the names"
            )
    if not found_names:
        raise InputError(empty_message)


def _read_source(source: Source, options: ReadOptions) -> Iterator[Series]:
    options.catalog.find_mapping((), set())
    if source.is_attachment:
        raise UnusableDocumentError("the file is not a table or a meter data format")
    with source.open_stream() as stream:
        signature = stream.read(256)
    if signature.startswith(b"PAR1"):
        return parquet_table.read_parquet(source, options)
    if signature.lstrip(b"\xef\xbb\xbf \t\r\n").startswith(b"<"):
        return _read_xml(source, options)
    line_count = csv_table.MAX_HEADER_LINE_NUMBER + csv_table.SAMPLE_ROW_COUNT
    first_lines = list(itertools.islice(source.read_lines(), line_count))
    for line_index, line in enumerate(first_lines):
        if match := _NEM_RECORD.match(line):
            if match[2] and not "".join(first_lines[line_index + 1 :][:1]).startswith("300"):
                continue
            # nemreader imports a data frame library, which takes about 0.3 s.
            from cerise.learning.history.formats.nem12 import read_nem12

            # Blank lines replace a title, which keeps the line numbers in messages right.
            lines = itertools.chain(
                [""] * line_index, itertools.islice(source.read_lines(), line_index, None)
            )
            return read_nem12(lines, match[1] or match[2], options)
    return csv_table.read_csv(source, first_lines, options)


def _read_xml(source: Source, options: ReadOptions) -> Iterator[Series]:
    elements = read_elements(source)
    root_tag = next(elements).tag
    if root_tag == "feed":
        return read_green_button(elements, options)
    if root_tag.endswith("_MarketDocument"):
        return read_entsoe(elements, options)
    raise UnusableDocumentError(
        f"XML root {root_tag[:60]!r} is neither a Green Button feed nor an ENTSO-E market document"
    )
