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
# A longer load can train. Training rounds both ends of a load outward to whole hours.
_MAX_SHORT_HOURS = EXAMPLE_HOURS - 2
# An imported load is compared again when its span exceeds each of these. With the second, one chunk
# has the two weeks that `has_altered_copy` needs, and the load is still too short to get a budget.
REVIEW_SPAN_HOURS = (_MAX_SHORT_HOURS, 24 * _CHUNK_DAY_COUNT)


def _list_orders(end_by_index: dict[int, int], directions: DirectionIndex) -> list[list[int]]:
    """Return one or two orders of acceptance. Loads that would exclude many come last.

    Those have ended or become idle early, or have far fewer comparisons than most. Either kind can
    exclude the other, so each comes last in one order.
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

    order = sorted(end_by_index, key=rank_load)
    other_order = sorted(order, key=lambda index: counts[index] < min_count)
    return [order] if order == other_order else [order, other_order]


def list_short_names(connection: sqlite3.Connection, max_hours: int) -> set[str]:
    """Return the loads that span at most `max_hours`."""
    query = """SELECT name FROM series WHERE kind = 'load' AND "end" - first_start <= ?"""
    return {name for (name,) in connection.execute(query, (3600 * max_hours,))}


def list_disjoint_names(
    connection: sqlite3.Connection,
    new_names: Collection[str],
    known_names: Collection[str],
    conflict_by_name: dict[str, str] | None = None,
) -> list[str]:
    """Return the `new_names` that share no day with a known name, or with an accepted new one.

    The latest readings are accepted first, so that a closed meter excludes no current one.
    For a sparse load, which covers no day, each day with a reading counts, except its first and
    last if it has others. It is ignored only if it has no reading, or is too short to train. It
    also shares a day with any load that has a reading on each of its days.
    Shared days count only if `DirectionIndex` tells the two loads apart, because the duplicate
    check misses idle, incomplete and altered copies.
    `conflict_by_name` receives, for an excluded name, a load that it could be, if one is known.
    """
    if not new_names:
        return []
    names = [*known_names, *new_names]
    index_by_name = {name: index for index, name in enumerate(names)}
    query = "SELECT start FROM chunks WHERE name = ? ORDER BY start DESC"
    starts_by_index = [[row[0] for row in connection.execute(query, (name,))] for name in names]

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
    short_names = list_short_names(connection, _MAX_SHORT_HOURS)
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
        if name in short_names:
            return False
        is_sparse[index] = True
        sparse_days_by_name[name] = list_reading_days(name)
        days = sorted(sparse_days_by_name[name])
        for start, day_index in days[1:-1] or days:
            read_covered_days(start)[index] |= 1 << day_index
        return bool(days)

    is_known = np.zeros(len(index_by_name), np.bool_)
    is_known[: len(known_names)] = list(map(include_load, known_names))
    end_by_index = {
        index_by_name[name]: end
        for name, end in connection.execute('SELECT name, "end" FROM series ORDER BY rowid')
        if index_by_name.get(name, -1) >= len(known_names) and include_load(name)
    }

    def find_conflict(index: int, is_accepted: NDArray[np.bool_]) -> int | None:
        """Return an accepted load that neither its days nor its directions tell from `index`."""
        name, is_disjoint = names[index], is_accepted.copy()
        clear_overlapping(index, is_disjoint)
        for each in np.flatnonzero(is_disjoint).tolist():
            if not (is_sparse_subset(name, names[each]) or is_sparse_subset(names[each], name)):
                return int(each)
        return directions.find_indistinct_load(index, np.flatnonzero(is_accepted), is_sparse)

    def list_excluded_names(order: list[int]) -> list[str]:
        is_accepted, excluded_names = is_known.copy(), []
        for index in order:
            conflict = find_conflict(index, is_accepted)
            if conflict is not None and conflict_by_name is not None:
                conflict_by_name[names[index]] = names[conflict]
            is_accepted[index] = conflict is None and not directions.has_altered_copy(
                index, np.flatnonzero(is_accepted)
            )
            if not is_accepted[index]:
                excluded_names.append(names[index])
        return excluded_names

    order, *other_orders = _list_orders(end_by_index, directions)
    excluded_names = list_excluded_names(order)
    if len(excluded_names) > 1 and other_orders:
        return min(excluded_names, list_excluded_names(other_orders[0]), key=len)
    return excluded_names
