"""Reads tidy Parquet tables."""

from collections.abc import Iterator

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
import pyarrow.parquet

from cerise.errors import InputError
from cerise.learning.history.formats.column_mapping import map_columns
from cerise.learning.history.formats.csv_table import SAMPLE_ROW_COUNT
from cerise.learning.history.formats.source import Source
from cerise.learning.history.formats.table import (
    BATCH_CELL_COUNT,
    Batch,
    clean_text,
    get_used_indices,
    read_table,
)
from cerise.learning.history.options import MAX_COLUMN_COUNT, MAX_FILE_BYTES, ReadOptions
from cerise.learning.history.series import Series


def read_parquet(source: Source, options: ReadOptions) -> Iterator[Series]:
    """Yield the series of the Parquet file in `source`."""
    try:
        with pa.parquet.ParquetFile(source.path, buffer_size=2**16, pre_buffer=False) as file:
            yield from _read_series(file, options)
    except pa.ArrowException as error:
        raise InputError(f"the Parquet file is damaged or has nested columns: {error}") from None


def _read_series(file: pa.parquet.ParquetFile, options: ReadOptions) -> Iterator[Series]:
    column_count = file.metadata.num_columns
    if (
        column_count > MAX_COLUMN_COUNT
        or 8 * column_count * file.metadata.num_rows > MAX_FILE_BYTES
    ):
        raise InputError(
            f"the file has more than {MAX_COLUMN_COUNT} columns or {MAX_FILE_BYTES // 8} cells; "
            "split it"
        )
    sample = next(file.iter_batches(SAMPLE_ROW_COUNT), None)
    if sample is None:
        return
    cells = [_decode_column(column).cast(pa.string()).to_pylist() for column in sample.columns]
    sample_rows = [[clean_text(cell) for cell in row] for row in zip(*cells, strict=True)]
    headers = [clean_text(name) for name in sample.schema.names]
    layout, options = map_columns(headers, sample_rows, options)
    yield from read_table(layout, _read_batches(file, get_used_indices(layout)), options)


def _read_batches(file: pa.parquet.ParquetFile, indices: list[int]) -> Iterator[Batch]:
    first_row_number = 1
    for batch in file.iter_batches(BATCH_CELL_COUNT // file.metadata.num_columns):
        row_numbers = np.arange(first_row_number, first_row_number + batch.num_rows)
        first_row_number += batch.num_rows
        yield Batch({index: _decode_column(batch.column(index)) for index in indices}, row_numbers)


def _decode_column(column: pa.Array) -> pa.Array:
    if pa.types.is_dictionary(column.type):
        column = column.dictionary_decode()
    if pa.types.is_timestamp(column.type) and column.type.tz:
        # The values are UTC. Formatting them in their zone would read the host's zone files.
        texts = column.cast(pa.timestamp(column.type.unit)).cast(pa.string())
        return pc.binary_join_element_wise(texts, "Z", "")
    is_text = pa.types.is_large_string(column.type) or pa.types.is_string_view(column.type)
    return column.cast(pa.string()) if is_text else column
