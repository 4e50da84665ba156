"""Turns meter readings at arbitrary times into the history's 5-minute means."""

import sqlite3
import time
from collections.abc import Sequence
from contextlib import closing
from datetime import datetime
from typing import Annotated

import msgspec
import numpy as np

from cerise.errors import InputError, StorageError
from cerise.files import create_private_directory
from cerise.learning.history.series import Series, SeriesKind, Values
from cerise.learning.history.store import AppendResult, HistoryStore
from cerise.rounds.distribution.readings import MAX_POWER_KW, STEP_SECONDS
from cerise.versioning import prepare_database

FORMAT_VERSION = 1
_MAX_DURATION_SECONDS = 3600
# A sample lasts until the next reading, if that follows within this time.
_MAX_SAMPLE_SECONDS = 1000
_MAX_JITTER_SECONDS = 10
_MIN_COVERED_FRACTION = 0.8
_MAX_AGE_SECONDS = 730 * 86_400
# Readings are kept this long after they arrive, to recognize repeats and to place late ones.
_RETENTION_SECONDS = 7 * 86_400
_SCHEMA = f"""
CREATE TABLE IF NOT EXISTS readings (
    meter TEXT, start REAL, duration INTEGER, power_kw REAL, received REAL,
    PRIMARY KEY (meter, start)) WITHOUT ROWID;
CREATE INDEX IF NOT EXISTS readings_by_received ON readings (received);
PRAGMA user_version = {FORMAT_VERSION};
"""


class Reading(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    """A sample of power at `time`, or the mean power or the energy of a period that starts then."""

    time: Annotated[datetime, msgspec.Meta(tz=True)]
    power_kw: float | None = None
    energy_kwh: float | None = None
    duration_seconds: Annotated[int, msgspec.Meta(ge=1, le=_MAX_DURATION_SECONDS)] | None = None


def _convert_reading(reading: Reading, now: float) -> tuple[float, int, float]:
    """Return the start, the duration or 0, and the power."""
    start, duration = reading.time.timestamp(), reading.duration_seconds or 0
    prefix = f"the reading at {reading.time.isoformat()}"
    if reading.power_kw is not None and reading.energy_kwh is None:
        power_kw = reading.power_kw
    elif reading.power_kw is None and reading.energy_kwh is not None and duration:
        power_kw = reading.energy_kwh * 3600 / duration
    else:
        raise InputError(f"{prefix} needs either power_kw, or energy_kwh and duration_seconds")
    if abs(power_kw) > MAX_POWER_KW:
        raise InputError(f"{prefix} exceeds {MAX_POWER_KW:g} kW; check its unit")
    if not now - _MAX_AGE_SECONDS < start < now + STEP_SECONDS:
        raise InputError(
            f"{prefix} is in the future or over two years old; check the meter's clock"
        )
    if duration:
        nominal_start = round(start / duration) * duration
        if abs(start - nominal_start) <= min(_MAX_JITTER_SECONDS, duration / 4):
            start = nominal_start
    return start, duration, power_kw


def _compute_means(rows: Values, edges: Values) -> Values:
    """Return the mean power between `edges`, from rows of (start, duration, power) by start."""
    starts, durations, powers_kw = rows.T
    gaps = np.diff(starts, append=np.inf)
    sample_durations = np.where(gaps <= _MAX_SAMPLE_SECONDS, gaps, 0)
    durations = np.where(durations > 0, np.minimum(durations, gaps), sample_durations)
    # Each piece lies within one interval, and within one reading or none.
    cuts = np.unique(np.concatenate([edges, starts, starts + durations]).clip(edges[0], edges[-1]))
    indices = np.searchsorted(starts, cuts[:-1], "right") - 1
    lengths = np.diff(cuts) * ((indices >= 0) & (cuts[:-1] < (starts + durations)[indices]))
    intervals = np.searchsorted(edges, cuts[:-1], "right") - 1
    covered = np.bincount(intervals, lengths)
    is_covered = covered >= _MIN_COVERED_FRACTION * STEP_SECONDS
    means: Values = np.bincount(intervals, lengths * powers_kw[indices]) / np.where(
        is_covered, covered, np.nan
    )
    return means


def store_readings(
    store: HistoryStore, meter: str, readings: Sequence[Reading], replace_values: bool
) -> AppendResult:
    """Durably store all `readings` or none, and update the intervals that they affect."""
    now = time.time()
    rows = [_convert_reading(reading, now) for reading in readings]
    path = store.path.with_name("readings.sqlite3")
    create_private_directory(path.parent)
    try:
        with closing(sqlite3.connect(path, isolation_level=None)) as connection:
            prepare_database(connection, path, _SCHEMA, FORMAT_VERSION)
            connection.execute("BEGIN IMMEDIATE")
            connection.execute(
                "DELETE FROM readings WHERE received < ?", (now - _RETENTION_SECONDS,)
            )
            added_count = unchanged_count = 0
            for reading, row in zip(readings, rows, strict=True):
                query = (
                    "SELECT start, duration, power_kw FROM readings WHERE meter = ? AND start = ?"
                )
                stored = connection.execute(query, (meter, row[0])).fetchone()
                if stored not in (None, row) and not replace_values:
                    raise InputError(
                        f"meter {meter!r} already has another reading at "
                        f"{reading.time.isoformat()}; set replace to true to correct it"
                    )
                added_count += stored is None
                unchanged_count += stored == row
                connection.execute(
                    "REPLACE INTO readings VALUES (?, ?, ?, ?, ?)", (meter, *row, now)
                )
            _update_history(connection, store, meter, min(rows)[0], max(rows)[0])
            connection.execute("COMMIT")
    except sqlite3.Error as error:
        raise StorageError(f"{path}: {error}") from error
    replaced_count = len(rows) - added_count - unchanged_count
    return AppendResult(meter, added_count, unchanged_count, replaced_count)


def _update_history(
    connection: sqlite3.Connection, store: HistoryStore, meter: str, first: float, last: float
) -> None:
    start = int(first - _MAX_SAMPLE_SECONDS) // STEP_SECONDS * STEP_SECONDS
    edges = np.arange(
        start, last + _MAX_DURATION_SECONDS + STEP_SECONDS, STEP_SECONDS, dtype=np.float64
    )
    rows = connection.execute(
        "SELECT start, duration, power_kw FROM readings "
        "WHERE meter = ? AND start BETWEEN ? AND ? ORDER BY start",
        (meter, start - _MAX_DURATION_SECONDS, edges[-1] + _MAX_SAMPLE_SECONDS),
    ).fetchall()
    means = _compute_means(np.array(rows, np.float64), edges)
    series = Series(meter, SeriesKind.LOAD, "kW", start, STEP_SECONDS, means)
    store.append_series([series], replace_values=True, allow_duplicates=True)
