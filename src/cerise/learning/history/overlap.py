"""Finds loads that have no day in common, so that the duplicate check cannot compare them."""

import functools
import sqlite3
from collections.abc import Collection

import numpy as np
from numpy.typing import NDArray

from cerise.learning.features import EXAMPLE_HOURS

_CHUNK_DAY_COUNT = 28
# Above a half, so that two successive files cannot both cover the day on which they meet.
_MIN_DAY_COVERAGE = 0.75


def list_disjoint_names(
    connection: sqlite3.Connection, new_names: Collection[str], known_names: Collection[str]
) -> list[str]:
    """Return the `new_names` that share no day with a known name, or with an accepted new one.

    The latest readings are accepted first, so that a closed meter excludes no current one.
    For a sparse load, which covers no day, each day with a reading counts, except its first and
    last if it has others. It is ignored only if it has no reading, or is too short to train. It
    also shares a day with any load that has a reading on each of its days.
    """
    if not new_names:
        return []
    names = [*known_names, *new_names]
    index_by_name = {name: index for index, name in enumerate(names)}
    starts_by_index: list[list[int]] = [[] for _ in index_by_name]
    for name, start in connection.execute("SELECT name, start FROM chunks ORDER BY start DESC"):
        if name in index_by_name:
            starts_by_index[index_by_name[name]].append(start)

    def read_coverage(name: str, start: int) -> NDArray[np.float64]:
        """Return the fraction with readings of each day of the chunk at `start`."""
        coverage = np.zeros(_CHUNK_DAY_COUNT)
        query = 'SELECT "values" FROM chunks WHERE name = ? AND start = ?'
        for (data,) in connection.execute(query, (name, start)):
            is_present = np.isfinite(np.frombuffer(data, "<f8")).reshape(_CHUNK_DAY_COUNT, -1)
            coverage[:] = is_present.mean(axis=1)
        return coverage

    @functools.cache
    def read_covered_days(start: int) -> NDArray[np.int64]:
        """Return a bit for each day of the chunk at `start`, for each name."""
        masks = np.zeros(len(index_by_name), np.int64)
        for name, index in index_by_name.items():
            is_covered = read_coverage(name, start) >= _MIN_DAY_COVERAGE
            masks[index] = is_covered @ (1 << np.arange(_CHUNK_DAY_COUNT))
        return masks

    sparse_days_by_name: dict[str, set[tuple[int, int]]] = {}

    def list_reading_days(name: str) -> set[tuple[int, int]]:
        """Return the chunk start and day index of each day on which `name` has a reading."""
        return {
            (start, day_index)
            for start in starts_by_index[index_by_name[name]]
            for day_index in np.flatnonzero(read_coverage(name, start)).tolist()
        }

    def is_sparse_subset(name: str, other_name: str) -> bool:
        days = sparse_days_by_name.get(name, set())
        # A meter's old and new name can both have readings on one day.
        return len(days) > 1 and days <= list_reading_days(other_name)

    def include_load(name: str) -> bool:
        """Return whether `name` is compared. Adds a sparse load's days to the cached masks."""
        index = index_by_name[name]
        if any(read_covered_days(start)[index] for start in starts_by_index[index]):
            return True
        query = 'SELECT 1 FROM series WHERE name = ? AND "end" - first_start > ?'
        # Training rounds both ends of a load outward to whole hours.
        if not connection.execute(query, (name, 3600 * (EXAMPLE_HOURS - 2))).fetchone():
            return False
        sparse_days_by_name[name] = list_reading_days(name)
        days = sorted(sparse_days_by_name[name])
        for start, day_index in days[1:-1] or days:
            read_covered_days(start)[index] |= 1 << day_index
        return bool(days)

    is_accepted = np.zeros(len(index_by_name), np.bool_)
    is_accepted[: len(known_names)] = list(map(include_load, known_names))
    disjoint_names = []
    for (name,) in connection.execute('SELECT name FROM series ORDER BY "end" DESC, rowid'):
        index = index_by_name.get(name, -1)
        if index < len(known_names) or not include_load(name):
            continue
        is_disjoint = is_accepted.copy()
        for masks in map(read_covered_days, starts_by_index[index]):
            is_disjoint &= (masks & masks[index]) == 0
            if not is_disjoint.any():
                break
        is_accepted[index] = all(
            is_sparse_subset(name, names[each]) or is_sparse_subset(names[each], name)
            for each in np.flatnonzero(is_disjoint)
        )
        if not is_accepted[index]:
            disjoint_names.append(name)
    return disjoint_names
