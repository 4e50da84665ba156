"""What a caller states about a file, and the limits on what a file may hold."""

from dataclasses import dataclass, field
from typing import Literal

from cerise.learning.history.mappings import ColumnMapping, MappingCatalog

MAX_FILE_BYTES = 32 * 2**30  # After decompression.
MAX_XML_BYTES = 2**30
MAX_XML_DEPTH = 32
MAX_LINE_BYTES = 2**20
MAX_ARCHIVE_MEMBER_COUNT = 10_000
MAX_COLUMN_COUNT = 20_000
MAX_SERIES_COUNT = 100_000
MAX_TIMESTAMP_COUNT = 2_500_000  # Distinct timestamps: 23 years of 5-minute intervals.
MAX_SERIES_LENGTH = 10_000_000  # Intervals in one series, gaps included.
MIN_INTERVAL_SECONDS = 60
MAX_INTERVAL_SECONDS = 3600
MIN_YEAR, MAX_YEAR = 1980, 2099


@dataclass(frozen=True)
class ReadOptions:
    """Facts that a table may leave open. A unit or UTC offset in the file takes precedence.

    Each field is the command-line option of the same name. `series_names` restricts the result.
    `time_columns` is the header of a timestamp column, or those of a date and a time column.
    The reader sets `catalog`, and the importer `is_correction` if values may replace stored ones.
    """

    unit: str | None = None
    timezone: str | None = None
    timestamps: Literal["start", "end"] | None = None
    date_order: Literal["dmy", "mdy"] | None = None
    decimal: Literal["point", "comma"] | None = None
    interval_minutes: int | None = None
    name_column: str | None = None
    series_names: tuple[str, ...] = ()
    repeated_hour: Literal["first", "second"] | None = None
    time_columns: tuple[str, ...] = ()
    empty_register: Literal["zero", "gap"] | None = None
    accept_mapping: bool = False
    mapping: ColumnMapping | None = None
    catalog: MappingCatalog = field(default_factory=MappingCatalog, compare=False)
    is_correction: bool = False
    # The options that come from a saved mapping, and so describe an earlier file.
    saved_names: frozenset[str] = frozenset()
