"""Detects one meter's readings under two names, which would spend two privacy budgets."""

import hashlib
import sqlite3
from collections import defaultdict

import numpy as np
from numpy.typing import NDArray

from cerise.config.units import format_time
from cerise.errors import InputError
from cerise.learning.history.series import Series
from cerise.learning.history.shapes import ShapeIndex

# Different meters can agree on a period with fewer distinct hourly means: idle, constant and
# switched loads, and meters with a coarse resolution.
MIN_DISTINCT_VALUE_COUNT = 8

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


class DuplicateDetector:
    """Maintains the fingerprints during one transaction of the history store."""

    def __init__(self, connection: sqlite3.Connection) -> None:
        self._connection = connection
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
        for (previous,) in self._connection.execute(query, key):
            is_changed &= fingerprints != np.frombuffer(previous, _FINGERPRINT_DTYPE)
        changed_periods = self._changed_periods[chunk.first_start]
        changed_periods[chunk.name] = is_changed | changed_periods.get(chunk.name, False)
        self._connection.execute(
            "INSERT OR REPLACE INTO fingerprints VALUES (?, ?, ?)", (*key, fingerprints.tobytes())
        )

    def check_duplicates(self) -> None:
        """Raise InputError if `record_chunk` has made one series a copy of another."""
        self._check_equal_periods()
        for name, other_name, start in self._shapes.find_new_copies():
            relation = "is a scaled, rounded or shifted copy of"
            raise _create_error(name, relation, other_name, start)

    def _check_equal_periods(self) -> None:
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
                    if is_changed and fingerprint and other_name != name:
                        day_index = column % (table.shape[1] - 1)
                        period_start = start + day_index * _DAY_SECONDS
                        raise _create_error(
                            name, "has the same readings as", other_name, period_start
                        )


def _create_error(name: str, relation: str, other_name: str, period_start: int) -> InputError:
    return InputError(
        f"series {name!r} {relation} {other_name!r} in the period from "
        f"{format_time(period_start)}, so they would spend two privacy budgets; if it is the same "
        f"meter, import it with --name {other_name!r}; if the meters differ, pass "
        "--allow-duplicates"
    )
