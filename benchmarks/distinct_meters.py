"""Counts different meters that stay unconfirmed, and altered copies that get a second budget.

python benchmarks/distinct_meters.py [FILE --interval-minutes 15 --skip-columns 1]

FILE is a CSV table with one column for each load. Without it the loads are generated. The refusal
of copies is bypassed, so only the comparison of a new name with the stored ones is measured.
"""

import argparse
import itertools
import sqlite3
import time
from collections import Counter
from collections.abc import Callable, Iterator, Sequence
from contextlib import closing

import numpy as np

from cerise.learning.history.overlap import list_disjoint_names
from cerise.learning.history.series import Values
from cerise.learning.history.store import CHUNK_SECONDS
from cerise.learning.synthetic import generate_meter

YEAR_DAY_COUNT = 364
# The first day and the day count of each period that is imported.
PERIODS = ((0, 364), (10, 35), (100, 70), (200, 35), (285, 70))
MAX_COPIED_LOAD_COUNT = 400


def round_values(days: Values, fraction: float) -> Values:
    step = fraction * np.nanmax(days)
    return np.asarray(np.round(days / step) * step)


def count_pulses(days: Values, fraction: float) -> Values:
    """Return the load as a counter reports it, whose pulse is `fraction` of the peak interval."""
    step = fraction * np.nanmax(days)
    pulses = np.diff(np.floor(np.nancumsum(days) / step), prepend=0).reshape(days.shape)
    return np.where(np.isnan(days), np.nan, step * pulses)


def shift_values(days: Values, hour_count: int) -> Values:
    return np.roll(days, hour_count * days.shape[1] // 24)


def repeat_profile(days: Values, day_count: int) -> Values:
    """Return the mean profile of `day_count` days, repeated."""
    return np.resize(np.nanmean(days.reshape(-1, day_count, days.shape[1]), axis=0), days.shape)


FLEET_VARIANTS: dict[str, Callable[[Values], Values]] = {
    "unchanged": lambda days: days,
    "rounded to 10%": lambda days: round_values(days, 0.1),
    "pulses of 20%": lambda days: count_pulses(days, 0.2),
    "flat, pulses of 20%": lambda days: count_pulses(days + 10 * np.nanmax(days), 0.2),
    "on or off": lambda days: np.where(np.isnan(days), np.nan, days > np.nanmean(days)),
    "daily profile": lambda days: repeat_profile(days, 1),
    "weekly profile": lambda days: repeat_profile(days, 7),
}
COPIES: dict[str, Callable[[Values], Values]] = {
    "rounded to 1%": lambda days: round_values(days, 0.01),
    "rounded to 10%": lambda days: round_values(days, 0.1),
    "rounded to 1%, 1 hour early": lambda days: round_values(shift_values(days, -1), 0.01),
    "rounded to 5%, 24 hours late": lambda days: round_values(shift_values(days, 24), 0.05),
    "rounded to 10%, 6 hours late": lambda days: round_values(shift_values(days, 6), 0.1),
    "pulses of 5%": lambda days: count_pulses(days, 0.05),
    "pulses of 20%": lambda days: count_pulses(days, 0.2),
    "pulses of 100%": lambda days: count_pulses(days, 1),
}


def create_fleets(loads: list[Values]) -> Iterator[tuple[str, list[Values]]]:
    """Yield each variant of all `loads`, then fleets that mix the variants."""
    for label, create_variant in FLEET_VARIANTS.items():
        yield label, list(map(create_variant, loads))
    variants = itertools.cycle(FLEET_VARIANTS.values())
    yield "mixed", [next(variants)(days) for days in loads]
    flat = [days + 10 * np.nanmax(days) for days in loads]
    yield "flat, half in pulses", flat[::2] + [count_pulses(days, 0.2) for days in flat[1::2]]


def count_unconfirmed(known_loads: Sequence[Values], new_loads: Sequence[Values]) -> int:
    """Each load has a row for each day of the year."""
    loads = [*known_loads, *new_loads]
    names = list(map(str, range(len(loads))))
    with closing(sqlite3.connect(":memory:")) as connection:
        connection.execute('CREATE TABLE series (name PRIMARY KEY, first_start, "end", kind)')
        connection.execute('CREATE TABLE chunks (name, start, "values", PRIMARY KEY (name, start))')
        for name, days in zip(names, loads, strict=True):
            if len(starts := np.flatnonzero(np.isfinite(days)) * 86_400 // days.shape[1]):
                row = name, int(starts[0]), int(starts[-1]) + 86_400 // days.shape[1]
                connection.execute("INSERT INTO series VALUES (?, ?, ?, 'load')", row)
            for index, chunk in enumerate(days.reshape(YEAR_DAY_COUNT // 28, -1)):
                if np.isfinite(chunk).any():
                    chunk_row = name, index * CHUNK_SECONDS, chunk.tobytes()
                    connection.execute("INSERT INTO chunks VALUES (?, ?, ?)", chunk_row)
        count = len(known_loads)
        return len(list_disjoint_names(connection, names[count:], names[:count]))


def select_days(days: Values, first_day: int, day_count: int) -> Values:
    result = np.full_like(days, np.nan)
    result[first_day : first_day + day_count] = days[first_day : first_day + day_count]
    return result


def renumber_meter(days: Values, first_day: int, day_count: int, is_frozen: bool) -> list[Values]:
    """Return both names' readings. From the middle on, the old name reports a constant."""
    middle = first_day + day_count // 2
    old = days.copy()
    old[middle:] = days[middle - 1, -1] if is_frozen else 0
    return [select_days(old, first_day, day_count), select_days(days, middle, day_count // 2)]


def read_loads(path: str, interval_minutes: int, skipped_column_count: int) -> list[Values]:
    """Return each column's first year of readings, with its times modulo 52 weeks."""
    columns = np.genfromtxt(path, delimiter=",", skip_header=1).T[skipped_column_count:]
    size = YEAR_DAY_COUNT * 1440 // interval_minutes
    loads = []
    for column in columns:
        first_index = int(np.isfinite(column).argmax())
        values = np.append(column, np.full(size, np.nan))[first_index : first_index + size]
        loads.append(np.roll(values, first_index).reshape(YEAR_DAY_COUNT, -1))
    return loads


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("file", nargs="?")
    parser.add_argument("--interval-minutes", type=int, default=60)
    parser.add_argument("--skip-columns", type=int, default=1)
    parser.add_argument("--generated-count", type=int, default=1000)
    options = parser.parse_args()
    if options.file:
        loads = read_loads(options.file, options.interval_minutes, options.skip_columns)
    else:
        loads = [
            generate_meter(str(index), "", 0, YEAR_DAY_COUNT * 86_400).values.reshape(-1, 24)
            for index in range(options.generated_count)
        ]
    for label, fleet in create_fleets(loads):
        start_seconds = time.process_time()
        counts = [
            count_unconfirmed([], [select_days(days, *period) for days in fleet])
            for period in PERIODS
        ]
        seconds = time.process_time() - start_seconds
        print(f"unconfirmed of {len(loads)}, {label}: {counts} in {seconds:.1f} s", flush=True)
    accepted_counts: Counter[str] = Counter()
    loads = loads[:MAX_COPIED_LOAD_COUNT]
    for days in loads:
        for period in PERIODS[1:]:
            pairs = {
                label: [select_days(each, *period) for each in (days, create_copy(days))]
                for label, create_copy in COPIES.items()
            }
            pairs["renumbered, then zeros"] = renumber_meter(days, *period, is_frozen=False)
            pairs["renumbered, then frozen"] = renumber_meter(days, *period, is_frozen=True)
            for label, (original, copy) in pairs.items():
                accepted_counts[label] += 1 - count_unconfirmed([original], [copy])
    for label, count in accepted_counts.items():
        print(f"second budgets of {len(loads) * len(PERIODS[1:])}, {label}: {count}")


if __name__ == "__main__":
    main()
