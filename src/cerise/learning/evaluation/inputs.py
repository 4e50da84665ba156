"""Reading of the evaluation's files."""

import math
from collections import defaultdict
from collections.abc import Sequence
from dataclasses import replace
from pathlib import Path

import numpy as np

from cerise.errors import InputError
from cerise.learning.history.options import ReadOptions
from cerise.learning.history.readers import stream_file
from cerise.learning.history.series import Series, SeriesKind
from cerise.learning.history.units import convert_to_rate

_FINEST_INTERVAL_SECONDS = 300


def read_series(
    paths: Sequence[Path], kind: SeriesKind, options: ReadOptions, until_seconds: int | None = None
) -> list[Series]:
    """Return the files' series of `kind`, one per name. A series without a unit counts as one."""
    # The caller has said what the files hold, and nothing is stored.
    options = replace(options, accept_mapping=True)
    parts_by_name: dict[str, list[Series]] = defaultdict(list)
    for series in (each for path in paths for each in stream_file(path, options)):
        if series.kind is kind:
            parts_by_name[series.name].append(convert_to_rate(series))
        elif series.kind is SeriesKind.UNKNOWN:
            parts_by_name[series.name].append(series)
    if not parts_by_name:
        raise InputError(
            f"{paths[0]}: the file has no {kind} series; `cerise data inspect` lists what it holds"
        )
    merged = (_merge_parts(parts, until_seconds) for parts in parts_by_name.values())
    series_list = [series for series in merged if len(series.values)]
    if not series_list:
        raise InputError(f"{paths[0]}: the file has no {kind} before --until; pass a later time")
    return series_list


def _merge_parts(parts: list[Series], until_seconds: int | None) -> Series:
    """Join the parts of a series whose resolution changes, on a grid of 5 minutes or more."""
    step_seconds = math.lcm(
        math.gcd(3600, *(part.interval_seconds for part in parts)), _FINEST_INTERVAL_SECONDS
    )
    start, end = min(part.first_start for part in parts), max(part.end for part in parts)
    end = end if until_seconds is None else min(end, until_seconds)
    aligned = [part.resample(step_seconds).select_range(start, end) for part in parts]
    values = np.fmax.reduce([part.values for part in aligned])
    return replace(aligned[0], values=values).trim_missing()
