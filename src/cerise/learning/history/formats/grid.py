"""Places timestamped readings on a regular grid."""

from collections.abc import Iterable, Iterator, Mapping

import numpy as np

from cerise.config.units import format_time
from cerise.errors import InputError
from cerise.learning.history import options
from cerise.learning.history.formats.buffer import ReadingBuffer, SeriesKey
from cerise.learning.history.formats.durations import resolve_durations
from cerise.learning.history.formats.source import UnusableDocumentError
from cerise.learning.history.series import Series, SeriesKind, Timestamps, Values

# This many equal steps in a row are a resolution, not a pattern of gaps.
MIN_RUN_LENGTH = 12
# Gaps cost time and memory but no input, so their total is limited by the readings present.
MAX_GAPS_PER_READING = 100
_MIN_TIMESTAMP, _MAX_TIMESTAMP = (
    int(np.datetime64(str(year), "s").astype(np.int64))
    for year in (options.MIN_YEAR, options.MAX_YEAR + 1)
)


def build_series(key: SeriesKey, starts: Timestamps, values: Values) -> Iterator[Series]:
    """Yield the series whose intervals of `key.interval_seconds` begin at `starts`, if any.

    A reading that is repeated with the same value counts once.
    """
    starts, values = _sort_readings(key.name, starts, values)
    step_seconds = key.interval_seconds
    is_too_coarse = step_seconds > options.MAX_INTERVAL_SECONDS
    if len(starts) == 0 or (is_too_coarse and key.kind is SeriesKind.OTHER):
        return
    if is_too_coarse:
        raise UnusableDocumentError(
            f"series {key.name!r} is too coarse: it has one value per {step_seconds / 3600:g} "
            "hours; export it at a resolution of one hour or finer"
        )
    if step_seconds < options.MIN_INTERVAL_SECONDS or 3600 % step_seconds or step_seconds % 60:
        raise InputError(
            f"series {key.name!r} has an interval of {step_seconds} s; it must be a whole "
            "number of minutes that divides one hour"
        )
    indices, remainders = np.divmod(starts - starts[0], step_seconds)
    if remainders.any() or starts[0] % 60:
        raise InputError(
            f"series {key.name!r} is irregular: {format_time(starts[remainders.argmax()])} "
            f"is not on its {step_seconds // 60}-minute grid; export interval readings"
        )
    if indices[-1] >= options.MAX_SERIES_LENGTH:
        raise InputError(
            f"series {key.name!r} spans more than {options.MAX_SERIES_LENGTH} intervals; split it"
        )
    grid = np.full(indices[-1] + 1, np.nan)
    grid[indices] = values
    yield Series(
        key.name,
        key.kind,
        key.unit,
        int(starts[0]),
        step_seconds,
        grid,
        key.region,
        key.channel,
        key.is_public,
        key.required_channels,
    )


def build_buffered_series(buffer: ReadingBuffer) -> Iterator[Series]:
    """Yield, ordered by name, the series of a buffer that holds interval starts."""
    for key in sorted(buffer.get_keys()):
        yield from build_series(key, *buffer.read_readings(key))


def infer_series(
    key: SeriesKey,
    timestamps: Timestamps,
    values: Values,
    *,
    is_interval_end: bool,
    stated_intervals: Timestamps | None,
    has_own_rows: bool,
    is_interval_saved: bool,
) -> Iterator[Series]:
    """Yield one series for each resolution that the table states, or that its spacing shows.

    `stated_intervals` has a row of starts and a row of durations. `has_own_rows` says that the
    rows without a value were not written for another column.
    """
    present_timestamps, present_values = _sort_readings(key.name, timestamps, values)
    if len(present_timestamps) == 0:
        return
    durations = None
    if stated_intervals is not None:
        stated_starts, indices = np.unique(stated_intervals[0], return_index=True)
        stated = stated_intervals[1, indices[np.searchsorted(stated_starts, present_timestamps)]]
        durations = resolve_durations(
            key.name, present_timestamps, stated, np.unique(timestamps), key.interval_seconds
        )
    if durations is None and key.interval_seconds:
        if is_interval_saved:
            _check_saved_interval(key, np.unique(timestamps))
        durations = np.full(len(present_timestamps), key.interval_seconds)
    if durations is None:
        durations = _infer_durations(present_timestamps, is_interval_end)
        if len(durations) == 0:
            durations = np.full(len(present_timestamps), _find_usual_step(key.name, timestamps))
        elif durations.min() < durations.max():
            row_times = np.unique(timestamps)
            row_durations = _infer_durations(row_times, is_interval_end)
            if len(row_durations):
                row_durations = row_durations[np.searchsorted(row_times, present_timestamps)]
                is_coarser = durations > row_durations
                if has_own_rows:
                    durations = row_durations
                elif is_coarser.any() and key.kind is not SeriesKind.PRICE:
                    raise InputError(
                        f"series {key.name!r} has regular empty cells from "
                        f"{format_time(present_timestamps[is_coarser.argmax()])}; pass "
                        "--interval-minutes if they are gaps, or split the file where the "
                        "resolution changes"
                    )
    starts = present_timestamps - durations if is_interval_end else present_timestamps
    for duration in dict.fromkeys(durations[_find_run_starts(durations)].tolist()):
        is_selected = durations == duration
        yield from build_series(
            key._replace(interval_seconds=duration),
            starts[is_selected],
            present_values[is_selected],
        )


def sum_readings(
    name: str, registers: Mapping[str, tuple[Timestamps, Values]], read_options: options.ReadOptions
) -> tuple[Timestamps, Values]:
    """Add up the tariff registers of one meter, of which an empty one is inactive or missing.

    It is missing if it usually has a value beside the others, and inactive if it never counts
    while another does. Anything else raises InputError, unless `empty_register` settles it.
    """
    readings = [_sort_readings(name, *part) for part in registers.values()]
    distinct = np.unique(np.concatenate([row_times for row_times, _ in registers.values()]))
    table = np.full((len(readings), len(distinct)), np.nan)
    for row, (timestamps, values) in zip(table, readings, strict=True):
        row[np.searchsorted(distinct, timestamps)] = values
    if read_options.empty_register == "gap":
        return distinct, table.sum(axis=0)
    is_present, is_active = ~np.isnan(table), np.nan_to_num(table) != 0
    sums = np.where(is_present.any(axis=0), np.nansum(table, axis=0), np.nan)
    if read_options.empty_register == "zero":
        return distinct, sums
    is_alternating = is_present.sum(axis=0).max() <= 1 and is_present.any(axis=1).all()
    for index, (register, (row_times, _)) in enumerate(registers.items()):
        has_other, has_active = (
            np.delete(flags, index, axis=0).any(axis=0) for flags in (is_present, is_active)
        )
        has_row = (row_times.min() <= distinct) & (distinct <= row_times.max())
        is_concurrent = (is_active[index] & has_active).any()
        for is_selected in (has_active, has_other & ~has_active):
            is_empty = is_selected & ~is_present[index]
            if 2 * np.count_nonzero(is_empty) <= np.count_nonzero(is_selected):
                sums[is_empty] = np.nan
                # Before its first row or after its last, the register may not be installed.
                is_unclear = is_empty & ~has_row
            else:
                # A partial sum must not replace a complete one.
                is_unsafe = read_options.is_correction and not is_alternating
                is_unclear = is_empty & (is_concurrent or is_unsafe)
            if is_unclear.any():
                raise InputError(
                    f"register {register!r} of series {name!r} has no value at "
                    f"{format_time(distinct[is_unclear.argmax()])}; pass --empty-register zero if "
                    "it is inactive there, or --empty-register gap if its readings are missing"
                )
    return distinct, sums


def limit_gaps(series_list: Iterable[Series]) -> Iterator[Series]:
    """Yield `series_list`, raising InputError once it consists almost entirely of gaps."""
    remaining_count = 10 * options.MAX_SERIES_LENGTH
    for series in series_list:
        remaining_count += MAX_GAPS_PER_READING * series.count_values() - len(series.values)
        if remaining_count < 0:
            raise InputError(
                f"the file has more than {MAX_GAPS_PER_READING} missing intervals per reading; "
                "check its dates, or split it by period"
            )
        yield series


def _sort_readings(name: str, timestamps: Timestamps, values: Values) -> tuple[Timestamps, Values]:
    """Return the readings that have a value, in time order, without repeats."""
    is_present = ~np.isnan(values)
    if not is_present.all():
        timestamps, values = timestamps[is_present], values[is_present]
    if len(values) == 0:
        return timestamps, values
    if timestamps.min() < _MIN_TIMESTAMP or timestamps.max() >= _MAX_TIMESTAMP:
        raise InputError(
            f"series {name!r} has a date outside the years {options.MIN_YEAR} to {options.MAX_YEAR}"
        )
    if np.isinf(values).any():
        raise InputError(
            f"series {name!r} has an infinite value at "
            f"{format_time(timestamps[np.isinf(values).argmax()])}; leave the cell empty"
        )
    if (timestamps[1:] > timestamps[:-1]).all():
        return timestamps, values
    order = np.argsort(timestamps, kind="stable")
    timestamps, values = timestamps[order], values[order]
    is_repeat = timestamps[1:] == timestamps[:-1]
    is_conflict = is_repeat & (values[1:] != values[:-1])
    if is_conflict.any():
        raise InputError(
            f"series {name!r} has two different values at "
            f"{format_time(timestamps[is_conflict.argmax()])}; remove one, check the time "
            "zone, or pass --name-column or --time-column if a column distinguishes the rows"
        )
    is_kept = np.append(True, ~is_repeat)
    return timestamps[is_kept], values[is_kept]


def _find_run_starts(values: Timestamps) -> Timestamps:
    return np.flatnonzero(np.append(True, values[1:] != values[:-1]))


def _infer_durations(timestamps: Timestamps, is_interval_end: bool) -> Timestamps:
    """Give each reading the step of the latest long run. The result is empty without one."""
    steps = np.diff(timestamps)
    if len(steps) == 0:
        return steps
    run_starts = _find_run_starts(steps)
    run_lengths = np.diff(run_starts, append=len(steps))
    run_starts = run_starts[
        (run_lengths >= MIN_RUN_LENGTH) & (steps[run_starts] <= options.MAX_INTERVAL_SECONDS)
    ]
    if len(run_starts) == 0:
        return run_starts
    # steps[i] is the duration of reading i, or of reading i + 1 if timestamps mark the end.
    boundaries = np.concatenate(([0], run_starts[1:] + is_interval_end, [len(timestamps)]))
    durations = np.repeat(steps[run_starts], np.diff(boundaries))
    # A short stretch at a finer resolution must not overlap its neighbours.
    constrained = durations[1:] if is_interval_end else durations[:-1]
    if (steps < constrained).any():
        return durations[:0]
    return durations


def _check_saved_interval(key: SeriesKey, row_times: Timestamps) -> None:
    """Raise InputError if the rows' spacing contradicts the interval of an earlier file."""
    steps = _infer_durations(row_times, is_interval_end=False)
    if len(steps) == 0:
        steps = np.sort(np.diff(row_times))[:1]
    if len(steps := steps[steps != key.interval_seconds]):
        raise InputError(
            f"series {key.name!r} has rows {steps[0] / 60:g} minutes apart, but the saved mapping "
            f"has interval_minutes={key.interval_seconds // 60}; pass --interval-minutes, with "
            "--accept-mapping to save it"
        )


def _find_usual_step(name: str, timestamps: Timestamps) -> int:
    steps, counts = np.unique(np.diff(np.unique(timestamps)), return_counts=True)
    if len(steps) == 0:
        raise InputError(
            f"series {name!r} has a single timestamp, so its interval is unknown; "
            "check the spelling of the name, or pass --interval-minutes"
        )
    return int(steps[counts.argmax()])
