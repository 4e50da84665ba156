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


def _find_partial_copies(days: NDArray[np.float32], day: NDArray[np.float32]) -> NDArray[np.bool_]:
    """Return a mask of the rows of `days` that differ from `day`, but only in their gaps."""
    is_missing, is_equal = np.isnan(days) | np.isnan(day), days == day
    has_other_gaps = (np.isnan(days) != np.isnan(day)).any(axis=1)
    return np.asarray(has_other_gaps & is_equal.any(axis=1) & (is_equal | is_missing).all(axis=1))


def list_disjoint_names(
    connection: sqlite3.Connection, new_names: Collection[str], known_names: Collection[str]
) -> list[str]:
    """Return the `new_names` that share no day with a known name, or with an accepted new one.

    The latest readings are accepted first, so that a closed meter excludes no current one.
    For a sparse load, which covers no day, each day with a reading counts, except its first and
    last if it has others. It is ignored only if it has no reading, or is too short to train. It
    also shares a day with any load that has a reading on each of its days.
    A day on which two loads differ only in their gaps is not shared: its fingerprints differ,
    although the meter may be the same.
    """
    if not new_names:
        return []
    names = [*known_names, *new_names]
    index_by_name = {name: index for index, name in enumerate(names)}
    starts_by_index: list[list[int]] = [[] for _ in index_by_name]
    for name, start in connection.execute("SELECT name, start FROM chunks ORDER BY start DESC"):
        if name in index_by_name:
            starts_by_index[index_by_name[name]].append(start)

    def read_values(name: str, start: int) -> NDArray[np.float64]:
        """Return the chunk at `start`, with a row for each day."""
        query = 'SELECT "values" FROM chunks WHERE name = ? AND start = ?'
        for (data,) in connection.execute(query, (name, start)):
            return np.frombuffer(data, "<f8").reshape(_CHUNK_DAY_COUNT, -1)
        return np.full((_CHUNK_DAY_COUNT, 24), np.nan)

    @functools.cache
    def read_hourly_means(index: int, start: int) -> NDArray[np.float32]:
        hours = read_values(names[index], start).reshape(_CHUNK_DAY_COUNT, 24, -1)
        return np.asarray(hours.mean(axis=2), np.float32)

    def read_coverage(name: str, start: int) -> NDArray[np.float64]:
        """Return the fraction with readings of each day of the chunk at `start`."""
        return np.asarray(np.isfinite(read_values(name, start)).mean(axis=1))

    @functools.cache
    def read_day_masks(start: int) -> NDArray[np.int64]:
        """Return each name's covered (row 0) and complete (row 1) days at `start`, as bits."""
        masks = np.zeros((2, len(index_by_name)), np.int64)
        for name, index in index_by_name.items():
            is_covered = read_coverage(name, start) >= [[_MIN_DAY_COVERAGE], [1.0]]
            masks[:, index] = is_covered @ (1 << np.arange(_CHUNK_DAY_COUNT))
        return masks

    def read_covered_days(start: int) -> NDArray[np.int64]:
        return read_day_masks(start)[0, :]

    def clear_overlapping(index: int, is_disjoint: NDArray[np.bool_]) -> None:
        """Clear `is_disjoint` for each load that shares a day with the load at `index`."""
        for _, masks in map(read_day_masks, starts_by_index[index]):
            is_disjoint &= (masks & masks[index]) == 0
            if not is_disjoint.any():
                return
        for start in starts_by_index[index]:
            masks = read_covered_days(start)
            masks = masks & masks[index]
            if not masks[is_disjoint].any():
                continue
            for day_index in range(_CHUNK_DAY_COUNT):
                if others := np.flatnonzero(is_disjoint & (masks >> day_index & 1)).tolist():
                    days = np.array([read_hourly_means(each, start)[day_index] for each in others])
                    day = read_hourly_means(index, start)[day_index]
                    is_disjoint[others] = _find_partial_copies(days, day)
                    if not is_disjoint.any():
                        return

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
        clear_overlapping(index, is_disjoint)
        is_accepted[index] = all(
            is_sparse_subset(name, names[each]) or is_sparse_subset(names[each], name)
            for each in np.flatnonzero(is_disjoint)
        )
        if not is_accepted[index]:
            disjoint_names.append(name)
    return disjoint_names
