"""Detects one meter's readings under two names, which would spend two privacy budgets."""

import hashlib
import sqlite3
from collections import defaultdict
from collections.abc import Iterator
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from cerise.config.units import format_time
from cerise.errors import InputError
from cerise.learning.history.series import Series
from cerise.learning.history.shapes import MIN_DISTINCT_VALUE_COUNT, ShapeIndex

# A name with this suffix has the fingerprints of readings that a site has replaced. They identify
# the meter that had this site number before, if it forwards them under another.
REPLACED_SUFFIX = "\n"
# An upload of new readings changes up to two days that were incomplete, and the whole chunk.
_MAX_EXTENDED_PERIOD_COUNT = 3

SCHEMA = """CREATE TABLE fingerprints (
    start INTEGER NOT NULL, name TEXT NOT NULL, hashes BLOB NOT NULL,
    PRIMARY KEY (start, name)) WITHOUT ROWID"""

_DAY_SECONDS = 86_400
_FINGERPRINT_DTYPE = np.dtype("<u8")


def compute_fingerprints(chunk: Series) -> NDArray[np.uint64]:
    """Return a hash of each UTC day of `chunk`, then of all of it. 0 identifies no meter."""
    # Hourly means in float32 do not depend on the file's unit or resolution. Adding 0 removes -0.
    hours = chunk.resample(3600).values.astype("<f4") + np.float32(0)
    # The whole chunk identifies a load that is idle for most of each day.
    return np.concatenate([_hash_rows(hours.reshape(-1, size)) for size in (24, len(hours))])


def _hash_rows(rows: NDArray[np.float32]) -> NDArray[np.uint64]:
    distinct_counts = 1 + np.count_nonzero(np.diff(np.sort(rows)) > 0, axis=1)
    rows = np.where(np.isnan(rows), np.float32(np.inf), rows)
    digests = b"".join(hashlib.blake2b(row.tobytes(), digest_size=8).digest() for row in rows)
    hashes = np.frombuffer(digests, _FINGERPRINT_DTYPE).copy()
    hashes[distinct_counts < MIN_DISTINCT_VALUE_COUNT] = 0
    return hashes


class Copy(NamedTuple):
    """The series `name` has become a copy of `other_name`, which may have REPLACED_SUFFIX."""

    name: str
    relation: str
    other_name: str
    period_start: int


class DuplicateDetector:
    """Maintains the fingerprints during one transaction of the history store."""

    def __init__(self, connection: sqlite3.Connection, is_forwarded: bool = False) -> None:
        self._connection = connection
        self._is_forwarded = is_forwarded
        self._shapes = ShapeIndex(connection)
        # By chunk start and series name: a mask of the periods whose fingerprint is new.
        self._changed_periods: defaultdict[int, dict[str, NDArray[np.bool_]]] = defaultdict(dict)

    def record_chunk(self, chunk: Series) -> None:
        """Store the fingerprints of `chunk`, which holds all of the stored chunk's values."""
        self._shapes.record_chunk(chunk)
        key = (chunk.first_start, chunk.name)
        fingerprints = compute_fingerprints(chunk)
        is_changed = fingerprints != 0
        query = "SELECT hashes FROM fingerprints WHERE start = ? AND name = ?"
        statement = "INSERT OR REPLACE INTO fingerprints VALUES (?, ?, ?)"
        for (data,) in self._connection.execute(query, key).fetchall():
            previous = np.frombuffer(data, _FINGERPRINT_DTYPE)
            is_changed &= fingerprints != previous
            replaced_count = np.count_nonzero(previous[fingerprints != previous])
            if self._is_forwarded and replaced_count > _MAX_EXTENDED_PERIOD_COUNT:
                self._connection.execute(
                    statement, (chunk.first_start, chunk.name + REPLACED_SUFFIX, data)
                )
        changed_periods = self._changed_periods[chunk.first_start]
        changed_periods[chunk.name] = is_changed | changed_periods.get(chunk.name, False)
        self._connection.execute(statement, (*key, fingerprints.tobytes()))

    def check_duplicates(self) -> None:
        """Raise InputError if `record_chunk` has made one series a copy of another."""
        for copy in self._find_new_copies():
            raise _create_error(*copy)

    def _find_new_copies(self) -> Iterator[Copy]:
        """Yield each period in which `record_chunk` has made one series a copy of another."""
        yield from self._find_equal_periods()
        for name, other_name, start in self._shapes.find_new_copies():
            yield Copy(name, "is a scaled, rounded or shifted copy of", other_name, start)

    def _find_equal_periods(self) -> Iterator[Copy]:
        for start, changed_periods in self._changed_periods.items():
            query = "SELECT name, hashes FROM fingerprints WHERE start = ?"
            names, rows = zip(*self._connection.execute(query, (start,)), strict=True)
            table = np.frombuffer(b"".join(rows), _FINGERPRINT_DTYPE).reshape(len(names), -1)
            ordered = np.sort(table, axis=0)
            is_repeated = (ordered[1:] == ordered[:-1]) & (ordered[1:] != 0)
            for column in np.flatnonzero(is_repeated.any(axis=0)).tolist():
                name_by_fingerprint: dict[int, str] = {}
                # Unchanged series come first, so that the error blames the new one.
                for is_changed, name, fingerprint in sorted(
                    (name in changed_periods and bool(changed_periods[name][column]), name, value)
                    for name, value in zip(names, table[:, column].tolist(), strict=True)
                ):
                    other_name = name_by_fingerprint.setdefault(fingerprint, name)
                    is_own = other_name in (name, name + REPLACED_SUFFIX)
                    if is_changed and fingerprint and not is_own:
                        day_index = column % (table.shape[1] - 1)
                        period_start = start + day_index * _DAY_SECONDS
                        yield Copy(name, "has the same readings as", other_name, period_start)


def _create_error(name: str, relation: str, other_name: str, period_start: int) -> InputError:
    other_name = other_name.removesuffix(REPLACED_SUFFIX)
    return InputError(
        f"series {name!r} {relation} {other_name!r} in the period from "
        f"{format_time(period_start)}, so they would spend two privacy budgets; if it is the same "
        f"meter, import it with --name {other_name!r}; if the meters differ, pass "
        "--allow-duplicates"
    )
