"""Detects one meter's readings under two privacy IDs, which would spend two budgets.

Only an administrator's commands compare readings. In a round or an upload, the result would let one
site's readings decide what happens to another.
"""

import hashlib
import sqlite3
from collections import defaultdict
from collections.abc import Callable, Collection, Iterator
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from cerise.config.units import format_time
from cerise.errors import InputError
from cerise.learning.history.series import Series
from cerise.learning.history.shapes import MIN_DISTINCT_VALUE_COUNT, ShapeIndex, find_copies

# A name with this suffix has the fingerprints of readings that a site has replaced. They identify
# the meter that had this site number before, if it forwards them under another.
REPLACED_SUFFIX = "\n"
# An upload of new readings changes up to two days that were incomplete, and the whole chunk.
_MAX_EXTENDED_PERIOD_COUNT = 3

SCHEMA = """CREATE TABLE fingerprints (
    start INTEGER NOT NULL, name TEXT NOT NULL, hashes BLOB NOT NULL,
    PRIMARY KEY (start, name)) WITHOUT ROWID"""

_DAY_SECONDS = 86_400
_EQUAL, _SIMILAR = "has the same readings as", "is a scaled, rounded or shifted copy of"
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
    """The series `name` is a copy of `other_name`."""

    name: str
    relation: str
    other_name: str
    period_start: int

    def create_error(self, correction: str, new_names: Collection[str] = ()) -> InputError:
        """`correction` needs a stored `other_name`, which those of `new_names` will not be."""
        if self.other_name in new_names:
            correction = (
                "import only one of them, with --series or a mapping that ignores the other"
            )
        return InputError(
            f"series {self.name!r} {self.relation} {self.other_name!r} in the period from "
            f"{format_time(self.period_start)}, so they would spend two privacy budgets; if it is "
            f"the same meter, {correction}; if the meters differ, pass --allow-duplicates"
        )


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
        if not self._is_forwarded:
            self._shapes.reindex_period(chunk)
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

    def check_duplicates(self, get_id: Callable[[str], str], new_names: Collection[str]) -> None:
        """Raise InputError if `record_chunk` has made a series a copy of one with another ID."""
        for copy in self._find_new_copies():
            if get_id(copy.name) != get_id(copy.other_name):
                raise copy.create_error(f"import it with --name {copy.other_name!r}", new_names)

    def list_stored_copies(self, get_id: Callable[[str], str | None]) -> list[Copy]:
        """Return the first period of each pair of copies with different IDs. None omits a name."""
        copies: dict[frozenset[str], Copy] = {}
        query = "SELECT DISTINCT start FROM fingerprints ORDER BY start"
        for (start,) in self._connection.execute(query).fetchall():
            hashes, windows = (
                {name: data for name, data in rows.items() if get_id(_get_series_name(name))}
                for rows in (self._read_hashes(start), self._shapes.read_windows(start))
            )
            similar = (Copy(pair[1], _SIMILAR, pair[0], start) for pair in find_copies(windows))
            for copy in (*_find_equal_periods(start, hashes), *sorted(similar)):
                if get_id(copy.name) != get_id(copy.other_name):
                    copies.setdefault(frozenset((copy.name, copy.other_name)), copy)
        return list(copies.values())

    def _find_new_copies(self) -> Iterator[Copy]:
        """Yield each period in which `record_chunk` has made one series a copy of another."""
        for start, changed_periods in self._changed_periods.items():
            yield from _find_equal_periods(start, self._read_hashes(start), changed_periods)
        for name, other_name, start in self._shapes.find_new_copies():
            yield Copy(name, _SIMILAR, other_name, start)

    def _read_hashes(self, start: int) -> dict[str, bytes]:
        query = "SELECT name, hashes FROM fingerprints WHERE start = ?"
        return dict(self._connection.execute(query, (start,)))


def _get_series_name(name: str) -> str:
    return name.removesuffix(REPLACED_SUFFIX)


def _find_equal_periods(
    start: int,
    hashes_by_name: dict[str, bytes],
    changed_periods: dict[str, NDArray[np.bool_]] | None = None,
) -> Iterator[Copy]:
    """Yield the equal periods of the chunks at `start`: all, or those in `changed_periods`."""
    if not hashes_by_name:
        return
    masks = changed_periods or {}
    table = np.frombuffer(b"".join(hashes_by_name.values()), _FINGERPRINT_DTYPE)
    table = table.reshape(len(hashes_by_name), -1)
    ordered = np.sort(table, axis=0)
    is_repeated = (ordered[1:] == ordered[:-1]) & (ordered[1:] != 0)
    for column in np.flatnonzero(is_repeated.any(axis=0)).tolist():
        name_by_fingerprint: dict[int, str] = {}
        period_start = start + column % (table.shape[1] - 1) * _DAY_SECONDS
        # Unchanged series come first, so that the error blames the new one.
        for is_changed, name, fingerprint in sorted(
            (name in masks and bool(masks[name][column]), _get_series_name(name), value)
            for name, value in zip(hashes_by_name, table[:, column].tolist(), strict=True)
        ):
            other_name = name_by_fingerprint.setdefault(fingerprint, name)
            if (is_changed or changed_periods is None) and fingerprint and other_name != name:
                yield Copy(name, _EQUAL, other_name, period_start)
