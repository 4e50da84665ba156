"""Samples of curtailed rows, which have one row for each combination of site, route and flags.

Those three determine the counters that a shift holds, so a sample names all sites that hold one.
"""

from collections.abc import Iterable

import numpy as np
from numpy.typing import NDArray

from cerise.config.routes import MAX_ROUTE_LENGTH
from cerise.protocol.codes import Flag
from cerise.protocol.records import Records
from cerise.reservations.records import join_rows
from cerise.reservations.store.row_files import iterate_blocks
from cerise.reservations.store.sealed_file import SealedFile

_CLASS_DTYPE = np.dtype(
    [("site_key", "<u4"), ("flags", "<u2"), ("route", "u1", (MAX_ROUTE_LENGTH,))]
)
_HASH_FACTOR = np.uint64(0x9E3779B97F4A7C15)
_MIN_BATCH_ROW_COUNT = 16_384


def encode_classes(rows: Records) -> NDArray[np.bytes_]:
    """Return the site, flags and route of each of `rows` as one value."""
    classes = np.empty(len(rows), _CLASS_DTYPE)
    for name in _CLASS_DTYPE.names or ():
        classes[name] = rows[name]
    return classes.view(f"S{_CLASS_DTYPE.itemsize}")


def _select_last_rows(rows: Records) -> Records:
    """Return the last curtailed row of each class. A hash collision only adds rows."""
    indexes = np.flatnonzero(rows["flags"] & Flag.CURTAILING.value)
    low, high = encode_classes(rows).view(np.uint64).reshape(-1, 2)[indexes].T
    order = np.argsort(low * _HASH_FACTOR + high)
    is_first = np.ones(len(order), np.bool_)
    is_first[1:] = np.diff(low[order]) | np.diff(high[order]) != 0
    return rows.take(np.maximum.reduceat(indexes[order], np.flatnonzero(is_first)))


def sample_curtailed_rows(blocks: Iterable[Records]) -> Records:
    """Return the sample of `blocks`, with the last row of each class."""
    parts = [join_rows([])]
    for block in blocks:
        parts.append(block)
        if sum(map(len, parts)) > 2 * len(parts[0]) + _MIN_BATCH_ROW_COUNT:
            parts = [_select_last_rows(join_rows(parts))]
    return _select_last_rows(join_rows(parts))


def load_curtailed_sample(file: SealedFile) -> Records:
    """Return the sample of an `open` file, which only the first call reads."""
    if file.curtailed_sample is None:
        file.curtailed_sample = sample_curtailed_rows(rows for rows, _ in iterate_blocks(file))
    return file.curtailed_sample
