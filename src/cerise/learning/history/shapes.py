"""Detects a scaled, offset, rounded or time-shifted copy of a meter (journal/history-import.md).

Each hour gives one bit: whether the load changed by more than in the same hour of the previous day.
That removes the unit, the level and the daily pattern, which different meters share. A window is 48
consecutive bits. Two loads are copies if two disjoint windows of each agree, at one time lag.
A day that repeats the previous one has no such bits, so its normalized profile is its window.
"""

import hashlib
import sqlite3
from collections import defaultdict
from collections.abc import Iterator
from dataclasses import replace
from typing import Any

import numpy as np
from numpy.typing import NDArray

from cerise.learning.history.series import Series

SCHEMA = """CREATE TABLE shapes (
    start INTEGER NOT NULL, name TEXT NOT NULL, windows BLOB NOT NULL, PRIMARY KEY (start, name))"""

# A window's hash in the high 48 bits, and its first minute within the chunk in the low 16.
Windows = NDArray[np.uint64]

# Different meters can agree on a period with fewer distinct hourly means: idle, constant and
# switched loads, and meters with a coarse resolution.
MIN_DISTINCT_VALUE_COUNT = 8
# The steps of a normalized profile. It is irrational, so that no round value is a rounding tie.
_PROFILE_STEP_COUNT = 10 * np.pi
_WINDOW_HOURS = 48
# An hour that repeats the previous day's change, as an idle or timed load does, identifies nothing.
_MIN_INFORMATIVE_HOUR_COUNT = 36
# Smooth loads that follow the same weather or calendar have the same long runs of equal bits.
_MIN_TRANSITION_COUNT = 22
# One window in 16 is kept. Its hash decides, so that a copy keeps the same ones.
_HASH_LIMIT = 1 << 60
_HASH_MULTIPLIER = np.uint64(0x9E3779B97F4A7C15)
_MINUTE_BITS = 16
_MINUTE_MASK = (1 << _MINUTE_BITS) - 1
_WINDOW_DTYPE = np.dtype("<u8")


def compute_windows(chunk: Series) -> Windows:
    """Return a sample of the informative windows. One starts at every reading of `chunk`."""
    stride = 3600 // chunk.interval_seconds
    with np.errstate(over="ignore", invalid="ignore"):
        sums = np.convolve(chunk.values, np.ones(stride), "valid")
        changes = sums[stride:] - sums[:-stride]
        residuals = changes[24 * stride :] - changes[: -24 * stride]
    # Far above floating-point error, which would otherwise decide the ties.
    tolerance = 1e-9 * np.fmax.reduce(np.abs(sums))
    counts = np.bitwise_count(_pack_windows(np.abs(residuals) > tolerance, stride))
    bits = _pack_windows(residuals > tolerance, stride)
    transition_counts = np.bitwise_count((bits ^ bits >> 1) & ((1 << _WINDOW_HOURS - 1) - 1))
    hashes = bits * _HASH_MULTIPLIER
    indexes = np.flatnonzero(
        (hashes < _HASH_LIMIT)
        & (counts >= _MIN_INFORMATIVE_HOUR_COUNT)
        & (transition_counts >= _MIN_TRANSITION_COUNT)
    )
    minutes = (indexes * chunk.interval_seconds // 60).astype(np.uint64)
    windows = hashes[indexes] >> 12 << _MINUTE_BITS | minutes
    profiles = np.fromiter(_hash_repeated_days(chunk), np.uint64)
    return np.concatenate([windows, profiles]).astype(_WINDOW_DTYPE)


def _hash_repeated_days(chunk: Series) -> Iterator[int]:
    """Yield a window for each day whose hourly means equal those of the previous day."""
    with np.errstate(all="ignore"):
        days = chunk.resample(3600).values.reshape(-1, 24)
        ranges = np.ptp(days, axis=1, keepdims=True)
        is_repeated = (np.abs(days[1:] - days[:-1]) < 1e-6 * ranges[1:]).all(axis=1)
        profiles = np.rint(_PROFILE_STEP_COUNT * (days - days.min(axis=1, keepdims=True)) / ranges)
    for day_index in np.flatnonzero(is_repeated).tolist():
        profile = profiles[day_index].tolist()
        if len(set(profile)) >= MIN_DISTINCT_VALUE_COUNT:
            # The smallest rotation is the same for a copy that is shifted by whole hours.
            rotation, hour = min((profile[hour:] + profile[:hour], hour) for hour in range(24))
            digest = hashlib.blake2b(repr((day_index, rotation)).encode(), digest_size=6).digest()
            yield int.from_bytes(digest) << _MINUTE_BITS | 60 * (24 * day_index + hour)


def _pack_windows(flags: NDArray[np.bool_], stride: int) -> NDArray[np.uint64]:
    """Return, for each index, the 48 flags from there on that are `stride` apart, as bits."""
    bits: NDArray[Any] = flags.astype(np.uint64)
    bits = bits[: -2 * stride] << 2 | bits[stride:-stride] << 1 | bits[2 * stride :]
    for bit_count in (3, 6, 12, 24):
        bits = bits[: -bit_count * stride] << bit_count | bits[bit_count * stride :]
    return np.asarray(bits, np.uint64)


class ShapeIndex:
    """Maintains the windows during one transaction of the history store."""

    def __init__(self, connection: sqlite3.Connection) -> None:
        self._connection = connection
        # By chunk start and series name: the windows from before the transaction.
        self._previous_windows: defaultdict[int, dict[str, bytes]] = defaultdict(dict)
        self._reindexed_starts: set[int] = set()

    def record_chunk(self, chunk: Series) -> None:
        """Store the windows of `chunk`, which holds all of the stored chunk's values."""
        key = (chunk.first_start, chunk.name)
        query = "SELECT windows FROM shapes WHERE start = ? AND name = ?"
        (previous,) = self._connection.execute(query, key).fetchone() or (b"",)
        self._previous_windows[chunk.first_start].setdefault(chunk.name, previous)
        self._connection.execute(
            "INSERT OR REPLACE INTO shapes VALUES (?, ?, ?)",
            (*key, compute_windows(chunk).tobytes()),
        )

    def reindex_period(self, chunk: Series) -> None:
        """Index the regular days in the period of `chunk`, for which 0.3.0 stored no windows.

        All rows are recomputed once for each period, and later only the empty ones.
        """
        if chunk.first_start in self._reindexed_starts or not any(_hash_repeated_days(chunk)):
            return
        self._reindexed_starts.add(chunk.first_start)
        self._connection.execute("CREATE TABLE IF NOT EXISTS reindexed (start INTEGER PRIMARY KEY)")
        statement = "INSERT OR IGNORE INTO reindexed VALUES (?)"
        is_first_pass = self._connection.execute(statement, (chunk.first_start,)).rowcount == 1
        for name, data in self._connection.execute(
            'SELECT name, "values" FROM shapes JOIN chunks USING (name, start) '
            "WHERE start = ? AND (? OR length(windows) = 0)",
            (chunk.first_start, is_first_pass),
        ):
            values = np.frombuffer(data, "<f8")
            step_seconds = (chunk.end - chunk.first_start) // len(values)
            windows = compute_windows(replace(chunk, interval_seconds=step_seconds, values=values))
            self._connection.execute(
                "UPDATE shapes SET windows = ? WHERE start = ? AND name = ?",
                (windows.tobytes(), chunk.first_start, name),
            )

    def read_windows(self, start: int) -> dict[str, bytes]:
        """Return the windows of the chunks at `start`, ordered by name."""
        query = "SELECT name, windows FROM shapes WHERE start = ? ORDER BY name"
        return dict(self._connection.execute(query, (start,)))

    def find_new_copies(self) -> Iterator[tuple[str, str, int]]:
        """Yield (changed series, other series, chunk start) for pairs that have become copies."""
        for start, previous in self._previous_windows.items():
            current = self.read_windows(start)
            if pairs := find_copies(current):
                for first, second in sorted(pairs - find_copies(current | previous)):
                    if second in previous:
                        yield second, first, start
                    elif first in previous:
                        yield first, second, start


def find_copies(windows_by_name: dict[str, bytes]) -> set[tuple[str, str]]:
    """Return pairs of copies. Of three or more copies, only those adjacent in order are paired."""
    names, rows = list(windows_by_name), windows_by_name.values()
    windows = np.frombuffer(b"".join(rows), _WINDOW_DTYPE)
    owners = np.repeat(np.arange(len(names)), [len(row) // windows.itemsize for row in rows])
    order = np.argsort(windows >> _MINUTE_BITS, kind="stable")
    windows, owners = windows[order], owners[order]
    minutes = (windows & _MINUTE_MASK).astype(np.int64)
    indexes = np.flatnonzero((np.diff(windows >> _MINUTE_BITS) == 0) & (np.diff(owners) != 0))
    columns = (owners[indexes], owners[indexes + 1], minutes[indexes], minutes[indexes + 1])
    minutes_by_alignment = defaultdict(list)
    for first, second, minute, other_minute in np.column_stack(columns).tolist():
        minutes_by_alignment[first, second, other_minute - minute].append(minute)
    return {
        (names[first], names[second])
        for (first, second, _), matches in minutes_by_alignment.items()
        if max(matches) - min(matches) >= 60 * _WINDOW_HOURS
    }
