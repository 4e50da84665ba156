"""Turns meter readings at arbitrary times into the history's 5-minute means."""

import sqlite3
import time
from collections.abc import Sequence
from dataclasses import replace
from datetime import datetime
from typing import Annotated

import msgspec
import numpy as np
from numpy.typing import NDArray

from cerise.config.units import format_time
from cerise.errors import InputError
from cerise.files import create_private_directory
from cerise.learning.history.posted_readings import open_posted_readings
from cerise.learning.history.series import Series, SeriesKind, Values
from cerise.learning.history.store import AppendResult, HistoryStore
from cerise.rounds.distribution.readings import MAX_POWER_KW, STEP_SECONDS

_MAX_DURATION_SECONDS = 3600
# A sample lasts until the next reading, if that follows within this time.
_MAX_SAMPLE_SECONDS = 1000
_MAX_JITTER_SECONDS = 10
_MIN_COVERED_FRACTION = 0.8
_MAX_AGE_SECONDS = 730 * 86_400
# A reading affects no interval that is further from its start.
_MAX_EFFECT_SECONDS = _MAX_DURATION_SECONDS + _MAX_SAMPLE_SECONDS + STEP_SECONDS
# Readings are kept for as long as a late one may change their intervals.
_RETENTION_SECONDS = _MAX_AGE_SECONDS + 3 * _MAX_EFFECT_SECONDS
# For this long after it arrives, changing a reading needs `replace`. Release 0.3.0 then deletes it.
_PROTECTED_SECONDS = 7 * 86_400
# The `start` of this row is the time before which release 0.3.0 may have deleted readings. Its
# `received` is 0, so that release deletes the row too.
_MARKER_METER = "\n"
_WINDOW_SECONDS = 86_400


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
    if len(rows) == 0:
        return np.full(len(edges) - 1, np.nan)
    starts, durations, powers_kw = rows.T
    gaps = np.diff(starts, append=np.inf)
    sample_durations = np.where(gaps <= _MAX_SAMPLE_SECONDS, gaps, 0)
    durations = np.where(durations > 0, durations, sample_durations)
    ends = starts + durations
    # Each piece lies within one interval, and within one reading or none.
    cuts = np.unique(np.concatenate([edges, starts, ends]).clip(edges[0], edges[-1]))
    indices = np.searchsorted(starts, cuts[:-1], "right") - 1
    is_active = (indices >= 0) & (cuts[:-1] < ends[indices])
    # A period resumes after the readings inside it. The one that starts last has priority.
    for index in np.flatnonzero(durations > gaps)[::-1]:
        pieces = slice(*np.searchsorted(cuts, [starts[index], ends[index]]))
        indices[pieces][~is_active[pieces]] = index
        is_active[pieces] = True
    lengths = np.diff(cuts) * is_active
    intervals = np.searchsorted(edges, cuts[:-1], "right") - 1
    covered = np.bincount(intervals, lengths)
    is_covered = covered >= _MIN_COVERED_FRACTION * STEP_SECONDS
    means: Values = np.bincount(intervals, lengths * powers_kw[indices]) / np.where(
        is_covered, covered, np.nan
    )
    return means


def store_readings(
    store: HistoryStore,
    meter: str,
    readings: Sequence[Reading],
    replace_values: bool,
    now: float | None = None,
) -> AppendResult:
    """Durably store all `readings` or none, and update the intervals that they affect.

    `now` is the site's time, and defaults to the machine's.
    """
    now = time.time() if now is None else now
    rows = [_convert_reading(reading, now) for reading in readings]
    create_private_directory(store.path.parent)
    with open_posted_readings(store.path.parent) as connection:
        complete_start = _prune_readings(connection, now)
        starts = np.array([start for start, _, _ in rows], np.float64)
        windows = _list_windows(starts)
        old_means = [
            _compute_means(_read_rows(connection, meter, edges), edges) for edges in windows
        ]
        added_count = unchanged_count = 0
        for reading, row in zip(readings, rows, strict=True):
            stored = connection.execute(
                "SELECT start, duration, power_kw, received FROM readings "
                "WHERE meter = ? AND start = ?",
                (meter, row[0]),
            ).fetchone()
            if stored is None:
                added_count += 1
            elif stored[:3] == row:
                unchanged_count += 1
            elif not replace_values and stored[3] >= now - _PROTECTED_SECONDS:
                raise InputError(
                    f"meter {meter!r} already has another reading at "
                    f"{reading.time.isoformat()}; set replace to true to correct it"
                )
            connection.execute("REPLACE INTO readings VALUES (?, ?, ?, ?, ?)", (meter, *row, now))
        updates, erasures = [], []
        for edges, old in zip(windows, old_means, strict=True):
            window_rows = _read_rows(connection, meter, edges)
            new = _compute_means(window_rows, edges)
            series = Series(meter, SeriesKind.LOAD, "kW", int(edges[0]), STEP_SECONDS, new)
            history = _read_history(store, series)
            is_posted = np.isin(window_rows[:, 0], starts)
            # An interval whose mean stays the same keeps a correction that was imported.
            is_updated = ~_are_equal(old, new) | np.isnan(history)
            is_computed = _are_equal(old, history)
            if replace_values:
                is_updated |= _compute_share(window_rows, is_posted, edges) > 0
            else:
                is_uncertain = (edges[:-1] < complete_start) & ~(is_computed | np.isnan(history))
                is_period = is_posted & (window_rows[:, 1] > 0)
                is_uncertain &= _compute_share(window_rows, is_period, edges) < 1
                _refuse_intervals(series, is_updated & is_uncertain & ~_are_equal(history, new))
            updates.append(replace(series, values=np.where(is_updated, new, np.nan)))
            erasures.append(
                replace(series, values=np.where(np.isnan(new) & is_computed, old, np.nan))
            )
        store.append_series(updates, replace_values=True, allow_duplicates=True)
        if erasures := [mask for mask in erasures if mask.count_values()]:
            store.erase_values(erasures)
    replaced_count = len(rows) - added_count - unchanged_count
    return AppendResult(meter, added_count, unchanged_count, replaced_count)


def _prune_readings(connection: sqlite3.Connection, now: float) -> float:
    """Delete expired readings, and return the time from which none has been deleted early."""
    query = "SELECT start FROM readings WHERE meter = ?"
    if connection.execute(query, (_MARKER_METER,)).fetchone() is None:
        has_readings = connection.execute("SELECT 1 FROM readings LIMIT 1").fetchone()
        start = now - _PROTECTED_SECONDS + _MAX_EFFECT_SECONDS if has_readings else 0
        connection.execute("INSERT INTO readings VALUES (?, ?, 0, 0, 0)", (_MARKER_METER, start))
    statement = "DELETE FROM readings WHERE received > 0 AND received < ?"
    connection.execute(statement, (now - _RETENTION_SECONDS,))
    return float(connection.execute(query, (_MARKER_METER,)).fetchone()[0])


def _list_windows(starts: Values) -> list[Values]:
    """Return the edges of the intervals that readings at `starts` may affect, a day at a time."""
    first_edges = (starts - _MAX_SAMPLE_SECONDS) // STEP_SECONDS * STEP_SECONDS
    offsets = np.arange(0, _MAX_EFFECT_SECONDS, STEP_SECONDS)
    edges = np.unique(np.unique(first_edges)[:, None] + offsets)
    days = np.split(edges, np.flatnonzero(np.diff(edges // _WINDOW_SECONDS)) + 1)
    return [np.arange(day[0], day[-1] + 2 * STEP_SECONDS, STEP_SECONDS) for day in days]


def _read_rows(connection: sqlite3.Connection, meter: str, edges: Values) -> Values:
    rows = connection.execute(
        "SELECT start, duration, power_kw FROM readings "
        "WHERE meter = ? AND start BETWEEN ? AND ? ORDER BY start",
        (meter, edges[0] - _MAX_DURATION_SECONDS, edges[-1] + _MAX_SAMPLE_SECONDS),
    ).fetchall()
    return np.array(rows, np.float64).reshape(-1, 3)


def _read_history(store: HistoryStore, series: Series) -> Values:
    """Return the stored values of the intervals of `series`."""
    stored = store.find_series(
        series.name, start=series.first_start, end=series.end, interval_seconds=STEP_SECONDS
    )
    return np.full(len(series.values), np.nan) if stored is None else stored.values


def _compute_share(rows: Values, is_selected: NDArray[np.bool_], edges: Values) -> Values:
    """Return the part of each mean that the selected `rows` determine, or NaN for a gap."""
    return _compute_means(np.column_stack([rows[:, :2], is_selected]), edges)


def _are_equal(first: Values, second: Values) -> NDArray[np.bool_]:
    return np.isclose(first, second, rtol=1e-9, atol=1e-12)


def _refuse_intervals(series: Series, is_refused: NDArray[np.bool_]) -> None:
    if is_refused.any():
        start = series.first_start + STEP_SECONDS * int(is_refused.argmax())
        raise InputError(
            f"meter {series.name!r} has a mean at {format_time(start)} whose readings are not "
            "stored; post all readings of that interval, and set replace to true"
        )
