"""Finds loads whose days in common do not show that they are different meters."""

import functools
import sqlite3
from collections.abc import Collection

import numpy as np
from numpy.typing import NDArray

from cerise.learning.features import EXAMPLE_HOURS
from cerise.learning.history.directions import MIN_IDLE_HOURS, DirectionIndex

_CHUNK_DAY_COUNT = 28
# Above a half, so that two successive files cannot both cover the day on which they meet.
_MIN_DAY_COVERAGE = 0.75
# The comparisons of about two weeks. A load with more is no easier to tell from others.
_SUFFICIENT_COMPARISON_COUNT = 640


def _sort_candidates(end_by_index: dict[int, int], directions: DirectionIndex) -> list[int]:
    """Return the indices in the order of acceptance. Loads that would exclude many come last.

    Those have far fewer comparisons than most, or have ended or become idle early.
    """
    counts = {
        index: directions.count_comparisons(index, _SUFFICIENT_COMPARISON_COUNT)
        for index in end_by_index
    }
    min_count = float(np.median(list(counts.values()) or [0])) / 2
    min_end = float(np.median(list(end_by_index.values()) or [0])) - 3600 * MIN_IDLE_HOURS

    def rank_load(index: int) -> tuple[bool, bool, float]:
        idle_start = directions.read_active_period(index)[1]
        end = end_by_index[index]
        is_idle = end - idle_start >= 3600 * MIN_IDLE_HOURS
        return end < min_end, counts[index] < min_count, -(idle_start if is_idle else end)

    return sorted(end_by_index, key=rank_load)


def is_too_short_to_train(connection: sqlite3.Connection, name: str) -> bool:
    query = 'SELECT 1 FROM series WHERE name = ? AND "end" - first_start > ?'
    # Training rounds both ends of a load outward to whole hours.
    return not connection.execute(query, (name, 3600 * (EXAMPLE_HOURS - 2))).fetchone()


def list_disjoint_names(
    connection: sqlite3.Connection, new_names: Collection[str], known_names: Collection[str]
) -> list[str]:
    """Return the `new_names` that share no day with a known name, or with an accepted new one.

    The latest readings are accepted first, so that a closed meter excludes no current one.
    For a sparse load, which covers no day, each day with a reading counts, except its first and
    last if it has others. It is ignored only if it has no reading, or is too short to train. It
    also shares a day with any load that has a reading on each of its days.
    Shared days count only if `DirectionIndex` tells the two loads apart, because the duplicate
    check misses idle, incomplete and altered copies.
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

    def read_coverage(name: str, start: int) -> NDArray[np.float64]:
        """Return the fraction with readings of each day of the chunk at `start`."""
        return np.asarray(np.isfinite(read_values(name, start)).mean(axis=1))

    @functools.cache
    def read_covered_days(start: int) -> NDArray[np.int64]:
        """Return each name's covered days in the chunk at `start`, as bits."""
        is_covered = np.array([read_coverage(name, start) >= _MIN_DAY_COVERAGE for name in names])
        return np.asarray(is_covered @ (1 << np.arange(_CHUNK_DAY_COUNT)))

    def clear_overlapping(index: int, is_disjoint: NDArray[np.bool_]) -> None:
        """Clear `is_disjoint` for each load that shares a day with the load at `index`."""
        for masks in map(read_covered_days, starts_by_index[index]):
            is_disjoint &= (masks & masks[index]) == 0
            if not is_disjoint.any():
                return

    directions = DirectionIndex(starts_by_index, lambda i, start: read_values(names[i], start))
    is_sparse = np.zeros(len(names), np.bool_)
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
        if is_too_short_to_train(connection, name):
            return False
        is_sparse[index] = True
        sparse_days_by_name[name] = list_reading_days(name)
        days = sorted(sparse_days_by_name[name])
        for start, day_index in days[1:-1] or days:
            read_covered_days(start)[index] |= 1 << day_index
        return bool(days)

    is_accepted = np.zeros(len(index_by_name), np.bool_)
    is_accepted[: len(known_names)] = list(map(include_load, known_names))
    disjoint_names = []
    end_by_index = {
        index_by_name[name]: end
        for name, end in connection.execute('SELECT name, "end" FROM series ORDER BY rowid')
        if index_by_name.get(name, -1) >= len(known_names) and include_load(name)
    }
    for index in _sort_candidates(end_by_index, directions):
        name = names[index]
        is_disjoint = is_accepted.copy()
        clear_overlapping(index, is_disjoint)
        accepted = np.flatnonzero(is_accepted)
        is_accepted[index] = (
            all(
                is_sparse_subset(name, names[each]) or is_sparse_subset(names[each], name)
                for each in np.flatnonzero(is_disjoint)
            )
            and directions.is_distinct(index, accepted, is_sparse)
            and not directions.has_altered_copy(index, accepted)
        )
        if not is_accepted[index]:
            disjoint_names.append(name)
    return disjoint_names
