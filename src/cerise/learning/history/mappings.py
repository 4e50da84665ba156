"""A user's decisions about a table's columns. See journal/column-mappings.md."""

import copy
import itertools
import re
from collections.abc import Collection, Mapping
from dataclasses import dataclass, field
from pathlib import Path
from typing import Annotated, Literal

import msgspec

from cerise.errors import InputError
from cerise.learning.history.privacy_ids import parse_privacy_id
from cerise.learning.history.sources import TableSource
from cerise.learning.history.units import parse_unit

Role = Literal[
    "load", "price", "ignored", "time", "interval", "name", "region", "unit", "register", "fuel"
]
VALUE_ROLES = ("load", "price")


class Column(msgspec.Struct, forbid_unknown_fields=True, omit_defaults=True):
    """Loads with one `series` are added up. Beside a name column, `series` follows the name."""

    role: Role
    series: str | None = None
    unit: str = ""
    privacy_id: str = ""

    def __post_init__(self) -> None:
        self.unit = parse_unit(self.unit) or self.unit
        if self.privacy_id:
            self.privacy_id = parse_privacy_id(self.privacy_id)


class ColumnMapping(msgspec.Struct, forbid_unknown_fields=True, omit_defaults=True):
    """The columns by header, and the defaults of the options in `OPTION_NAMES`."""

    columns: dict[str, Column] = {}
    unit: str | None = None
    timezone: str | None = None
    timestamps: Literal["start", "end"] | None = None
    date_order: Literal["dmy", "mdy"] | None = None
    decimal: Literal["point", "comma"] | None = None
    interval_minutes: Annotated[int, msgspec.Meta(ge=1, le=60)] | None = None
    repeated_hour: Literal["first", "second"] | None = None
    empty_register: Literal["zero", "gap"] | None = None
    # Stored series that look like a cumulative register, but are energy per interval.
    rising_series: list[str] = []

    def select_columns(self, headers: Collection[str]) -> dict[str, Column]:
        """Return the decisions that still hold for a table with `headers`."""
        absent = [self.columns[key] for key in self.columns.keys() - headers]
        # Without one of its terms a sum is wrong, as is a date without its time.
        parts = {(each.role, each.series) for each in absent if each.role != "ignored"}
        has_keys = all(role in (*VALUE_ROLES, "time") for role, _ in parts)
        items = self.columns.items() if has_keys else ()
        return {key: each for key, each in items if (each.role, each.series) not in parts}

    def rename_series(self, old_name: str, new_name: str) -> None:
        self.rising_series = [new_name if x == old_name else x for x in self.rising_series]
        columns = self.columns.values()
        if any(column.role == "name" for column in columns):
            return
        # Two columns with one series would be added up.
        is_taken = any(each.role in VALUE_ROLES and each.series == new_name for each in columns)
        for column in columns:
            if column.role == "load" and column.series == old_name:
                column.role = "ignored" if is_taken else "load"
                column.series, column.privacy_id = old_name if is_taken else new_name, ""


class OptionEvidence(msgspec.Struct, omit_defaults=True):
    """What the saved options of one header row were stated for, and what has overridden them."""

    # The only one of "." and "," that the numbers had.
    mark: str = ""
    date_separator: str = ""
    title_units: list[str] = []
    # In lower case: the columns that a mapping file ignored although their values changed.
    varying_headers: list[str] = []
    overrides: dict[str, str] = {}


# The fields that are defaults for those of ReadOptions.
OPTION_NAMES = ColumnMapping.__struct_fields__[1:-1]


class MappingRequiredError(InputError):
    """The columns `headers` have several plausible meanings. `mapping` is the proposal."""

    def __init__(
        self, headers: list[str], mapping: ColumnMapping, header_row: str, title_words: list[str]
    ) -> None:
        self.mapping, self.header_row = mapping, header_row
        words = " ".join(title_words[:10])
        cause = f", because its title has {words!r}, which may mean feed-in" if words else ""
        super().__init__(
            f"the file does not show what {len(headers)} column(s) hold "
            f"({', '.join(map(repr, headers[:5]))}){cause}; run `cerise data import` with "
            "--accept-mapping if the proposed mapping is right, or with a corrected --mapping FILE"
        )


@dataclass
class MappingCatalog:
    """What a store knows about columns, and what one import adds to that."""

    # By header row, whose sorted headers are joined by line feeds. The newest is last.
    saved: dict[str, ColumnMapping] = field(default_factory=dict)
    role_by_name: Mapping[str, Role] = field(default_factory=dict)
    # Whether a proposal is accepted if its table needs one.
    is_accepting: bool = False
    changed: dict[str, ColumnMapping] = field(default_factory=dict)
    proposals: list[ColumnMapping] = field(default_factory=list)
    # By series name, from the mappings that were used.
    privacy_ids: dict[str, str] = field(default_factory=dict)
    # By header row, and by series name.
    evidence: dict[str, OptionEvidence] = field(default_factory=dict)
    sources: dict[str, TableSource] = field(default_factory=dict)
    # The name that the caller gives each file's one series.
    series_name: str | None = None
    # Whether a lone load needs a decision if its header has an unknown word.
    is_checking_words: bool = False
    # Of the table that is being read.
    header_row: str = ""
    source: TableSource = field(default_factory=TableSource)
    has_one_series: bool = False
    mapping: ColumnMapping = field(default_factory=ColumnMapping)

    def find_mapping(self, headers: Collection[str], free_headers: set[str]) -> ColumnMapping:
        """Start a table. Return its mapping, or else that with most of its free-text series."""
        self.header_row = "\n".join(sorted(headers))
        self.mapping = self.saved.get(self.header_row, ColumnMapping())
        self.source = TableSource()
        if self.mapping.columns:
            return self.mapping
        header_row, mapping = max(
            [("", ColumnMapping()), *reversed(self.saved.items())],
            key=lambda item: sum(
                item[1].columns[key].series is not None
                for key in free_headers & item[1].columns.keys()
            ),
        )
        if header_row in self.evidence:
            self.evidence[self.header_row] = copy.deepcopy(self.evidence[header_row])
        return mapping

    def get_evidence(self) -> OptionEvidence:
        return self.evidence.setdefault(self.header_row, OptionEvidence())

    def has_source(self, table: TableSource) -> bool:
        return any(each.merge_table(table) == each for each in self.sources.values())

    def list_known_words(self) -> set[str]:
        """Return the words of `series_name`, and of the titles of stored series."""
        titles = (words for source in self.sources.values() for words in source.titles)
        text = " ".join([self.series_name or "", *itertools.chain(*titles)])
        return {*re.findall(r"[^\W_]+", text.lower())}

    def use_mapping(self, mapping: ColumnMapping, is_saved: bool) -> None:
        self.mapping = mapping
        loads = (each for each in mapping.columns.values() if each.role == "load")
        self.privacy_ids |= {str(each.series): each.privacy_id for each in loads if each.privacy_id}
        if is_saved:
            self.saved[self.header_row] = self.changed[self.header_row] = mapping

    def add_rising_series(self, name: str) -> None:
        if self.header_row:
            mapping = self.saved.setdefault(self.header_row, ColumnMapping())
            mapping.rising_series = sorted({*mapping.rising_series, name})
            self.changed[self.header_row] = mapping


def load_mapping(path: Path) -> ColumnMapping:
    """Return the mapping in a TOML file."""
    try:
        return msgspec.toml.decode(path.read_text("utf-8-sig"), type=ColumnMapping)
    except (msgspec.DecodeError, UnicodeDecodeError) as error:
        raise InputError(f"{path}: {error}") from None
