"""An operator's private history: one SQLite file that imports append to."""

import math
import os
import sqlite3
import time
from collections.abc import Collection, Iterable, Iterator, Mapping
from contextlib import closing, contextmanager
from dataclasses import dataclass, replace
from functools import cached_property
from pathlib import Path
from typing import TypeVar

import msgspec
import numpy as np

from cerise.config.units import format_time
from cerise.errors import InputError, StorageError
from cerise.learning.history import duplicates, registry, shapes
from cerise.learning.history.mappings import ColumnMapping, OptionEvidence
from cerise.learning.history.posted_readings import delete_posted_readings, edit_posted_readings
from cerise.learning.history.registry import FirstRounds, Registry
from cerise.learning.history.series import Series, SeriesKind, Values
from cerise.learning.history.sources import TableSource
from cerise.learning.privacy.eligibility import compute_site_id
from cerise.paths import path_exists

FORMAT_VERSION = 2
# Below the data directory of an operator or a site.
DIRECTORY_NAME = "history"
FILE_NAME = "history.sqlite3"
# A chunk's length gives its resolution, so a series may change resolution over time.
CHUNK_SECONDS = 28 * 86_400
LOCK_TIMEOUT_SECONDS = 60.0

_SCHEMA = (
    """CREATE TABLE series (
        name TEXT PRIMARY KEY, kind TEXT NOT NULL, unit TEXT NOT NULL, region TEXT NOT NULL,
        interval_seconds INTEGER NOT NULL, first_start INTEGER NOT NULL, "end" INTEGER NOT NULL,
        is_public INTEGER NOT NULL)""",
    """CREATE TABLE chunks (
        name TEXT NOT NULL, start INTEGER NOT NULL, "values" BLOB NOT NULL,
        PRIMARY KEY (name, start))""",
    duplicates.SCHEMA,
    shapes.SCHEMA,
    f"PRAGMA user_version = {FORMAT_VERSION}",
)
# The key column of each table of JSON records. Such a table is created at its first use.
_RECORD_KEYS = {"mappings": "header_row", "option_evidence": "header_row", "sources": "name"}
_Record = TypeVar("_Record")


@dataclass(frozen=True)
class SeriesSummary:
    """A stored series. `interval_seconds` is its finest resolution; times are Unix seconds."""

    name: str
    kind: SeriesKind
    unit: str
    region: str
    interval_seconds: int
    first_start: int
    end: int
    # Whether every value is a published market price.
    is_public: bool = False


@dataclass(frozen=True)
class AppendResult:
    """How many values of one series were new, already stored, or replaced."""

    name: str
    added_count: int
    unchanged_count: int
    replaced_count: int


class Transaction:
    """The series and the registry of a store, during one of its transactions."""

    def __init__(self, connection: sqlite3.Connection, is_forwarded: bool = False) -> None:
        self._connection = connection
        self.detector = duplicates.DuplicateDetector(connection, is_forwarded)

    @cached_property
    def registry(self) -> Registry:
        return Registry(self._connection)

    def list_names(self) -> set[str]:
        return {name for (name,) in self._connection.execute("SELECT name FROM series")}

    def list_series(self, kind: SeriesKind | None = None) -> list[SeriesSummary]:
        rows = self._connection.execute("SELECT * FROM series ORDER BY name")
        return [_decode_summary(row) for row in rows if kind in (None, row[1])]

    def append_series(
        self, series_list: Iterable[Series], replace_values: bool
    ) -> list[AppendResult]:
        """Like `HistoryStore.append_series`, but compare no series with another."""
        results = []
        registry.exclude_unreviewed_names(self._connection)
        for series in map(Series.trim_missing, series_list):
            if len(series.values):
                if series.kind is SeriesKind.LOAD and not _find_summary(
                    self._connection, series.name
                ):
                    # A load that is stored before the registry is read would count as migrated.
                    _ = self.registry
                results.append(_append_one(self._connection, self.detector, series, replace_values))
        return results

    def check_duplicates(self, new_names: Collection[str] = ()) -> None:
        """Raise InputError if `append_series` has stored a copy of a load with another ID."""
        self.detector.check_duplicates(
            lambda name: self.registry.get_privacy_id(name) or name, new_names
        )

    def get_trained_by(self) -> str | None:
        """Return the ID of the operator that has trained on the store, if one has."""
        row = self._connection.execute("SELECT operator_id FROM trained_by").fetchone()
        return None if row is None else str(row[0])

    def set_trained_by(self, operator_id: str) -> None:
        self._connection.execute("DELETE FROM trained_by")
        self._connection.execute("INSERT INTO trained_by VALUES (?)", (operator_id,))

    def load_mappings(self) -> dict[str, ColumnMapping]:
        """Return the column mappings by header row, the newest last."""
        return _load_records(self._connection, "mappings", ColumnMapping)

    def save_mappings(self, mappings: Mapping[str, ColumnMapping]) -> None:
        _save_records(self._connection, "mappings", mappings)

    def load_evidence(self) -> dict[str, OptionEvidence]:
        return _load_records(self._connection, "option_evidence", OptionEvidence)

    def save_evidence(self, evidence: Mapping[str, OptionEvidence]) -> None:
        _save_records(self._connection, "option_evidence", evidence)

    def load_sources(self) -> dict[str, TableSource]:
        return _load_records(self._connection, "sources", TableSource)

    def save_sources(self, sources: Mapping[str, TableSource]) -> None:
        _save_records(self._connection, "sources", sources)

    def save_registry(self) -> None:
        if "registry" in vars(self):
            self.registry.save()


class HistoryStore:
    """Loads (mean power in kW) and prices (per MWh), by name, in `directory`.

    Each call uses its own connection, so threads and processes may share a store. Readers see
    an append entirely or not at all. A store that does not exist yet reads as empty.
    """

    def __init__(self, directory: Path) -> None:
        self.path = directory / FILE_NAME

    def list_series(self, kind: SeriesKind | None = None) -> list[SeriesSummary]:
        """Return the stored series, or those of `kind`, ordered by name."""
        with self.read_history() as transaction:
            return transaction.list_series(kind)

    def list_privacy_ids(self) -> dict[str, str | None]:
        """Return the privacy ID of each load, ordered by name. None is unregistered."""
        with self.read_history() as transaction:
            names = (summary.name for summary in transaction.list_series(SeriesKind.LOAD))
            return {name: transaction.registry.get_privacy_id(name) for name in names}

    def list_unconfirmed_names(self) -> set[str]:
        """Return the unregistered loads."""
        return {name for name, privacy_id in self.list_privacy_ids().items() if privacy_id is None}

    @contextmanager
    def read_history(self) -> Iterator[Transaction]:
        """Yield one read-only transaction."""
        database: Path | str = self.path if path_exists(self.path) else ":memory:"
        if database == self.path and _is_immutable(self.path):
            database = f"{self.path.absolute().as_uri()}?immutable=1"
        with self._open_transaction("DEFERRED", database) as connection:
            yield Transaction(connection)

    @contextmanager
    def edit_history(
        self, is_forwarded: bool = False, *, waits_for_lock: bool = True
    ) -> Iterator[Transaction]:
        """Yield one write transaction, which is durable at the end or changes nothing."""
        self._create_file()
        with self._open_transaction("IMMEDIATE", waits_for_lock=waits_for_lock) as connection:
            transaction = Transaction(connection, is_forwarded)
            yield transaction
            transaction.save_registry()

    def find_series(self, name: str, **arguments: int) -> Series | None:
        """Like `read_series`, but return None if `name` is not stored, or no longer is."""
        try:
            return self.read_series(name, **arguments)
        except KeyError:
            return None

    def read_series(
        self,
        name: str,
        *,
        start: int | None = None,
        end: int | None = None,
        interval_seconds: int | None = None,
    ) -> Series:
        """Return the intervals of `name` that overlap [start, end), NaN where nothing is stored.

        The defaults are the stored range and the finest stored resolution. `interval_seconds`
        must divide one day. Raises KeyError if `name` is not stored.
        """
        if not path_exists(self.path):
            raise KeyError(name)
        with self._open_transaction("DEFERRED") as connection:
            summary = _find_summary(connection, name)
            if summary is None:
                raise KeyError(name)
            step_seconds = interval_seconds or summary.interval_seconds
            result = Series(
                name, summary.kind, summary.unit, 0, step_seconds, np.empty(0), summary.region
            ).select_range(
                summary.first_start if start is None else start,
                summary.end if end is None else end,
            )
            for chunk_start, data in connection.execute(
                'SELECT start, "values" FROM chunks WHERE name = ? AND start > ? AND start < ?',
                (name, result.first_start - CHUNK_SECONDS, result.end),
            ):
                chunk = _decode_chunk(result, chunk_start, data).resample(step_seconds)
                offset = (chunk_start - result.first_start) // step_seconds
                target = result.values[max(offset, 0) : offset + len(chunk.values)]
                target[:] = chunk.values[max(-offset, 0) :][: len(target)]
        return result

    def append_series(
        self,
        series_list: Iterable[Series],
        *,
        replace_values: bool = False,
        allow_duplicates: bool = False,
        is_forwarded: bool = False,
    ) -> list[AppendResult]:
        """Durably merge `series_list` into the store, or change nothing if any of it fails.

        Values must be rates, and each `interval_seconds` must divide one hour. Appending the
        same values again changes nothing. A value that differs from the stored one raises
        InputError unless `replace_values` is set. A missing value never erases a stored one.
        A load that repeats another load's readings raises InputError, unless `allow_duplicates`
        or `is_forwarded`. A price is public only if all of its values are. No load is registered.
        """
        with self.edit_history(is_forwarded) as transaction:
            results = transaction.append_series(series_list, replace_values)
            if not (allow_duplicates or is_forwarded):
                transaction.check_duplicates()
            return results

    def erase_values(self, masks: Iterable[Series]) -> None:
        """Durably erase, from the series of each mask's name, the intervals where it is not NaN."""
        with self._open_transaction("IMMEDIATE") as connection:
            for mask in masks:
                for chunk_start, data in connection.execute(
                    'SELECT start, "values" FROM chunks WHERE name = ? AND start > ? AND start < ?',
                    (mask.name, mask.first_start - CHUNK_SECONDS, mask.end),
                ).fetchall():
                    stored = _decode_chunk(mask, chunk_start, data)
                    step_seconds = math.gcd(
                        stored.interval_seconds, mask.interval_seconds, mask.first_start
                    )
                    part = mask.resample(step_seconds).select_range(chunk_start, stored.end)
                    values = stored.resample(step_seconds).values
                    values = np.where(np.isnan(part.values), values, np.nan).astype("<f8")
                    connection.execute(
                        'UPDATE chunks SET "values" = ? WHERE name = ? AND start = ?',
                        (values.tobytes(), mask.name, chunk_start),
                    )

    def rename_meter(self, old_name: str, new_name: str, first_rounds: FirstRounds) -> None:
        """Move a load and its privacy budget to `new_name`, whose own readings take precedence.

        One of the two names may exist only in the ledger.
        """
        if old_name == new_name or not new_name.strip():
            raise InputError(f"new_name={new_name!r} must not be blank or equal the old name")
        if not path_exists(self.path):
            self.check_names([old_name])
        with (
            edit_posted_readings(self.path.parent) as posted,
            self._open_transaction("IMMEDIATE") as connection,
        ):
            sites = Registry(connection)
            is_lost = compute_site_id(old_name) in sites.select_unassigned_entries(first_rounds)
            if not is_lost or not _find_summary(connection, new_name):
                self.check_names([old_name])
            if posted is not None:
                statement = "UPDATE OR IGNORE readings SET meter = ? WHERE meter = ?"
                posted.execute(statement, (new_name, old_name))
                delete_posted_readings(posted, [old_name])
            stored = [name for name in (old_name, new_name) if _find_summary(connection, name)]
            # The write lock keeps these other connections' view equal to this one's.
            parts = list(map(self.read_series, stored))
            for part in parts:
                if part.kind is not SeriesKind.LOAD:
                    raise InputError(f"series {part.name!r} is a {part.kind}; expected a load")
            sites.rename_series(old_name, new_name, first_rounds)
            _rename_records(connection, old_name, new_name)
            for table in ("series", "chunks", "fingerprints", "shapes", "sources"):
                connection.execute(f"DELETE FROM {table} WHERE name = ?", (old_name,))
            connection.execute(
                "UPDATE OR REPLACE fingerprints SET name = ? WHERE name = ?",
                [name + duplicates.REPLACED_SUFFIX for name in (new_name, old_name)],
            )
            detector = duplicates.DuplicateDetector(connection)
            for part in parts:
                _append_one(connection, detector, replace(part, name=new_name), True)
            sites.save()

    def remove_series(self, names: Collection[str]) -> None:
        """Erase the series in `names`, or raise InputError and erase none if one is not stored."""
        try:
            with edit_posted_readings(self.path.parent) as posted:
                # A meter may have posted readings but no series yet, or none after a crash here.
                posted_names = set() if posted is None else delete_posted_readings(posted, names)
                self.check_names(set(names) - posted_names - self._list_reserved_names())
                self._delete_series(names)
        finally:
            # A repeated command finishes one that was interrupted.
            self._truncate_log()

    def check_names(self, names: Collection[str], kind: SeriesKind | None = None) -> None:
        """Raise InputError unless each of `names` is a stored series, of `kind` if given."""
        if unknown_names := set(names) - {summary.name for summary in self.list_series(kind)}:
            raise InputError(
                f"no stored {kind or 'series'} is named {min(unknown_names)!r}; "
                "see `cerise data list`"
            )

    def _list_reserved_names(self) -> set[str]:
        with self.read_history() as transaction:
            return {name for site in transaction.registry.sites for name in site.series_names}

    def _truncate_log(self) -> None:
        """Apply and empty the write-ahead log. Until then, both files hold deleted readings."""
        if path_exists(self.path):
            with self._open_connection(self.path) as connection:
                if connection.execute("PRAGMA wal_checkpoint(TRUNCATE)").fetchone()[0]:
                    raise StorageError(
                        f"{self.path}: another process has been reading for "
                        f"{LOCK_TIMEOUT_SECONDS:g} s, so removed readings are still in the file; "
                        "repeat the command once it has finished"
                    )

    def _delete_series(self, names: Collection[str]) -> None:
        with self._open_transaction("IMMEDIATE") as connection:
            sites = Registry(connection)
            sites.remove_series(names)
            _create_record_table(connection, "sources")
            for table in ("series", "chunks", "sources"):
                connection.executemany(f"DELETE FROM {table} WHERE name = ?", zip(names))
            sites.save()
            # The recent hashes stay, so that a copy under another name is still detected.
            for table in ("fingerprints", "shapes"):
                connection.executemany(
                    f"DELETE FROM {table} WHERE name = ? AND start < ?",
                    (
                        (name + suffix, time.time() - 2 * CHUNK_SECONDS)
                        for name in names
                        for suffix in ("", duplicates.REPLACED_SUFFIX)
                    ),
                )

    def _create_file(self) -> None:
        self.path.parent.mkdir(mode=0o700, parents=True, exist_ok=True)
        if not path_exists(self.path):
            # SQLite gives its write-ahead log the mode of the database file.
            self.path.touch(mode=0o600)

    @contextmanager
    def _open_connection(self, database: Path | str) -> Iterator[sqlite3.Connection]:
        try:
            with closing(
                sqlite3.connect(
                    database,
                    timeout=LOCK_TIMEOUT_SECONDS,
                    isolation_level=None,
                    uri=isinstance(database, str),
                )
            ) as connection:
                self._prepare_schema(connection)
                yield connection
        except (sqlite3.Error, msgspec.DecodeError) as error:
            raise StorageError(f"{self.path}: {error}") from error

    @contextmanager
    def _open_transaction(
        self, mode: str, database: Path | str = "", *, waits_for_lock: bool = True
    ) -> Iterator[sqlite3.Connection]:
        with self._open_connection(database or self.path) as connection:
            if not waits_for_lock:
                connection.execute("PRAGMA busy_timeout = 0")
            connection.execute(f"BEGIN {mode}")
            yield connection
            connection.execute("COMMIT")

    def _prepare_schema(self, connection: sqlite3.Connection) -> None:
        connection.execute("PRAGMA synchronous = FULL")
        connection.execute("PRAGMA secure_delete = ON")
        (version,) = connection.execute("PRAGMA user_version").fetchone()
        if version == 0:
            connection.execute("PRAGMA page_size = 16384")
            _enable_write_ahead_log(connection)
            connection.execute("BEGIN IMMEDIATE")
            # Another process may have created the tables before this transaction began.
            if connection.execute("PRAGMA user_version").fetchone() == (0,):
                for statement in _SCHEMA:
                    connection.execute(statement)
            connection.execute("COMMIT")
        elif version != FORMAT_VERSION:
            raise StorageError(
                f"{self.path}: format version {version} is not supported "
                f"(this release reads up to version {FORMAT_VERSION}); upgrade cerise"
            )
        for statement in registry.SCHEMA:
            connection.execute(statement)


def _create_record_table(connection: sqlite3.Connection, table: str) -> None:
    connection.execute(
        f"CREATE TABLE IF NOT EXISTS {table} ({_RECORD_KEYS[table]} TEXT PRIMARY KEY, content BLOB)"
    )


def _load_records(
    connection: sqlite3.Connection, table: str, record_type: type[_Record]
) -> dict[str, _Record]:
    _create_record_table(connection, table)
    rows = connection.execute(f"SELECT * FROM {table} ORDER BY rowid")
    return {key: msgspec.json.decode(content, type=record_type) for key, content in rows}


def _save_records(
    connection: sqlite3.Connection, table: str, records: Mapping[str, object]
) -> None:
    rows = zip(records, map(msgspec.json.encode, records.values()), strict=True)
    connection.executemany(f"INSERT OR REPLACE INTO {table} VALUES (?, ?)", rows)


def _rename_records(connection: sqlite3.Connection, old_name: str, new_name: str) -> None:
    """Make later files of the meter `old_name` continue the series `new_name`."""
    mappings = _load_records(connection, "mappings", ColumnMapping)
    for mapping in mappings.values():
        mapping.rename_series(old_name, new_name)
    _save_records(connection, "mappings", mappings)
    sources = _load_records(connection, "sources", TableSource)
    if old_name in sources:
        source = sources.get(new_name, TableSource()).merge_table(sources[old_name])
        _save_records(connection, "sources", {new_name: source})


def _is_immutable(path: Path) -> bool:
    """Return whether SQLite has no write-ahead log to read, and would fail to create one."""
    return bool(os.statvfs(path).f_flag & os.ST_RDONLY) and not path_exists(Path(f"{path}-wal"))


def _enable_write_ahead_log(connection: sqlite3.Connection) -> None:
    """SQLite does not apply the connection's timeout while another one creates the database."""
    deadline_seconds = time.monotonic() + LOCK_TIMEOUT_SECONDS
    while True:
        try:
            connection.execute("PRAGMA journal_mode = WAL")
        except sqlite3.OperationalError as error:
            if error.sqlite_errorcode != sqlite3.SQLITE_BUSY or time.monotonic() > deadline_seconds:
                raise
            time.sleep(0.01)
        else:
            return


def _decode_summary(row: tuple[str, str, str, str, int, int, int, int]) -> SeriesSummary:
    return SeriesSummary(row[0], SeriesKind(row[1]), *row[2:7], bool(row[7]))


def _find_summary(connection: sqlite3.Connection, name: str) -> SeriesSummary | None:
    row = connection.execute("SELECT * FROM series WHERE name = ?", (name,)).fetchone()
    return None if row is None else _decode_summary(row)


def _decode_chunk(template: Series, start: int, data: bytes) -> Series:
    values: Values = np.frombuffer(data, "<f8")
    return replace(
        template, first_start=start, interval_seconds=CHUNK_SECONDS // len(values), values=values
    )


def _append_one(
    connection: sqlite3.Connection,
    detector: duplicates.DuplicateDetector,
    series: Series,
    replace_values: bool,
) -> AppendResult:
    # Hourly readings from a time zone with a 30-minute offset are stored as half hours.
    series = series.resample(math.gcd(series.interval_seconds, series.first_start))
    _merge_summary(connection, series)
    counts = np.zeros(3, np.int64)
    first_chunk_start = series.first_start - series.first_start % CHUNK_SECONDS
    for chunk_start in range(first_chunk_start, series.end, CHUNK_SECONDS):
        chunk = series.select_range(chunk_start, chunk_start + CHUNK_SECONDS)
        counts += _merge_chunk(connection, detector, chunk, replace_values)
    return AppendResult(series.name, *map(int, counts))


def _merge_summary(connection: sqlite3.Connection, series: Series) -> None:
    stored = _find_summary(connection, series.name) or series
    if (stored.kind, stored.unit) != (series.kind, series.unit):
        raise InputError(
            f"series {series.name!r} is stored as a {stored.kind} in {stored.unit}, but the new "
            f"values are a {series.kind} in {series.unit}; import them under another name"
        )
    if series.kind is SeriesKind.PRICE and len({stored.region, series.region} - {""}) > 1:
        raise InputError(
            f"series {series.name!r} is the price of region {stored.region!r}; pass --name to "
            f"store another price for region {series.region!r}, or first run `cerise data remove`"
        )
    connection.execute(
        "INSERT OR REPLACE INTO series VALUES (?, ?, ?, ?, ?, ?, ?, ?)",
        (
            series.name,
            series.kind.value,
            series.unit,
            series.region or stored.region,
            math.gcd(series.interval_seconds, stored.interval_seconds),
            min(series.first_start, stored.first_start),
            max(series.end, stored.end),
            stored.is_public and series.is_public and series.kind is SeriesKind.PRICE,
        ),
    )


def _merge_chunk(
    connection: sqlite3.Connection,
    detector: duplicates.DuplicateDetector,
    chunk: Series,
    replace_values: bool,
) -> tuple[int, int, int]:
    """Store `chunk` and return its added, unchanged and replaced value counts."""
    value_count = chunk.count_values()
    unchanged_count = replaced_count = 0
    row = connection.execute(
        'SELECT "values" FROM chunks WHERE name = ? AND start = ?', (chunk.name, chunk.first_start)
    ).fetchone()
    merged_values = chunk.values
    if row is not None:
        stored = _decode_chunk(chunk, chunk.first_start, row[0])
        step_seconds = math.gcd(stored.interval_seconds, chunk.interval_seconds)
        old, new = stored.resample(step_seconds).values, chunk.resample(step_seconds).values
        is_equal = np.isclose(old, new, rtol=1e-9, atol=1e-12)
        is_different = ~(np.isnan(old) | np.isnan(new) | is_equal)
        if is_different.any() and not replace_values:
            conflict_start = chunk.first_start + int(is_different.argmax()) * step_seconds
            raise InputError(
                f"series {chunk.name!r} already has a different value at "
                f"{format_time(conflict_start)}; pass --replace if the new values are "
                "corrections, or use --name if they belong to another meter or price"
            )
        shape = (len(chunk.values), -1)
        unchanged_count = int(is_equal.reshape(shape).all(axis=1).sum())
        replaced_count = int(is_different.reshape(shape).any(axis=1).sum())
        merged_values = np.where(np.isnan(new), old, new)
    if value_count > unchanged_count:
        connection.execute(
            "INSERT OR REPLACE INTO chunks VALUES (?, ?, ?)",
            (chunk.name, chunk.first_start, merged_values.astype("<f8", copy=False).tobytes()),
        )
        if chunk.kind is SeriesKind.LOAD:
            step_seconds = CHUNK_SECONDS // len(merged_values)
            detector.record_chunk(
                replace(chunk, interval_seconds=step_seconds, values=merged_values)
            )
    return value_count - unchanged_count - replaced_count, unchanged_count, replaced_count
