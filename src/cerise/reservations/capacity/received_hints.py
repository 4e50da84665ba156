"""Checks and loads the bytes of another region's hint.

They are the runs of `hints.py`. From cluster version 5, a separator and the ranges of
`site_hints.py` may follow.
"""

import numpy as np

from cerise.config.version_rules import tracks_site_shares
from cerise.jit import compile_loop_kernel, compile_subroutine
from cerise.native.buffers import copy_bytes, view_bytes, view_records
from cerise.protocol.hints import RUN_DTYPE, SEPARATOR_INDEX, SITE_RANGE_DTYPE
from cerise.reservations.capacity.hints import MAX_RUN_COUNT, TABLE_SIZE, load_runs
from cerise.reservations.capacity.site_hints import MAX_SITE_RANGE_COUNT
from cerise.reservations.table.layout import Hints
from cerise.reservations.table.packing import Bytes

_RUN_SIZE = RUN_DTYPE.itemsize
_RANGE_SIZE = SITE_RANGE_DTYPE.itemsize
SEPARATOR = np.array([(SEPARATOR_INDEX, 0)], RUN_DTYPE).tobytes()


@compile_subroutine
def _split_hint(data: Bytes, version: int) -> tuple[int, int]:
    """Return the offsets at which the runs end and the site ranges start."""
    if tracks_site_shares(version):
        for index, run in enumerate(view_records(data, 0, len(data) // _RUN_SIZE, RUN_DTYPE)):
            if run.index == SEPARATOR_INDEX:
                return index * _RUN_SIZE, (index + 1) * _RUN_SIZE
    return len(data), len(data)


@compile_loop_kernel
def is_valid_hint(data: Bytes, version: int) -> bool:
    runs_end, ranges_start = _split_hint(data, version)
    range_count, range_remainder = divmod(len(data) - ranges_start, _RANGE_SIZE)
    run_count, run_remainder = divmod(runs_end, _RUN_SIZE)
    if range_remainder or run_remainder:
        return False
    if range_count > MAX_SITE_RANGE_COUNT or run_count > MAX_RUN_COUNT:
        return False
    previous_index = -1
    for run in view_records(data, 0, run_count, RUN_DTYPE):
        if not previous_index < run.index < TABLE_SIZE:
            return False
        previous_index = int(run.index)
    return True


@compile_loop_kernel
def load_hint(hints: Hints, direction: int, data: Bytes, version: int) -> None:
    """Replace the hint of `direction`, if that is known, by the valid `data`."""
    if direction >= len(hints.free_kw):
        return
    runs_end, ranges_start = _split_hint(data, version)
    load_runs(
        hints.free_kw[direction],
        hints.has_allowance[direction],
        hints.allowed_kw[direction],
        view_records(data, 0, runs_end // _RUN_SIZE, RUN_DTYPE),
    )
    size = copy_bytes(view_bytes(hints.site_ranges[direction]), 0, data[ranges_start:])
    hints.site_range_counts[direction] = size // _RANGE_SIZE
