"""Searches a run of locations: sorted words that name the file of each key of many files.

From its lowest bits, a location has the file's ordinal in the run, a digest of the key, and the low
bits of the ID's time. So the keys of a range of IDs share a page, whichever files they are in.
"""

from typing import Any

import numpy as np
from numpy.typing import NDArray

from cerise.jit import compile_cold_subroutine, compile_kernel, compile_subroutine
from cerise.native.buffers import view_address, view_records
from cerise.protocol.records import Records
from cerise.reservations.store.kernels.bloom import compute_key_digest
from cerise.reservations.store.kernels.page_cache import PageCache, load_page
from cerise.reservations.store.kernels.pages import (
    FIRST_COLUMN_POSITION,
    Words,
    create_columns,
    get_record_count,
    locate_column,
    read_value,
)
from cerise.reservations.table.memory import Record
from cerise.reservations.table.shifts import get_id_time_ms

ORDINAL_MASK = 0xFFFF
MAX_RUN_FILE_COUNT = ORDINAL_MASK + 1
LOCATION_COLUMNS = create_columns(
    np.dtype([("ordinal", "<u2"), ("digest", "<u2"), ("time_ms", "<u4")]), {}
)
RUN_DTYPE = np.dtype(
    [
        ("min_id_time_ms", "<i8"),
        ("max_id_time_ms", "<i8"),
        ("run_id", "<i8"),
        ("path_address", "<i8"),
        # The first location of each page. The first of those pages has the index 1.
        ("fences_address", "<i8"),
        ("fence_count", "<i8"),
        # The range of the search index's members that maps each ordinal to a file index, or to -1.
        ("first_member", "<i8"),
        ("file_count", "<i8"),
    ]
)
_WORD_DTYPE = np.dtype(np.int64)


@compile_subroutine
def _compute_location(key: Record) -> Any:
    """Return the key's location with the ordinal 0."""
    digest = np.int64(compute_key_digest(key) >> np.uint64(48))
    return (get_id_time_ms(key) & 0x7FFFFFFF) << 32 | digest << 16


@compile_kernel
def compute_locations(rows: Records, locations: Words) -> None:
    for index, row in enumerate(rows):
        locations[index] = _compute_location(row)


@compile_subroutine
def count_up_to(values: Words, value: Any) -> Any:
    """Return how many of the ascending `values` are at most `value`."""
    low, high = 0, len(values)
    while low < high:
        middle = (low + high) >> 1
        if values[middle] <= value:
            low = middle + 1
        else:
            high = middle
    return low


@compile_subroutine
def _read_location(page: Words, columns: Any, index: Any) -> Any:
    ordinal, digest = read_value(page, columns[0], index), read_value(page, columns[1], index)
    return read_value(page, columns[2], index) << 32 | digest << 16 | ordinal


@compile_subroutine
def _find_in_page(page: Words, location: Any, ordinals: NDArray[np.int32]) -> Any:
    """Put the ordinals that `page` has for `location` into `ordinals`, and return their count."""
    ordinal_column = locate_column(page, FIRST_COLUMN_POSITION, LOCATION_COLUMNS[0, 2])
    digest_column = locate_column(page, ordinal_column[4], LOCATION_COLUMNS[1, 2])
    time_column = locate_column(page, digest_column[4], LOCATION_COLUMNS[2, 2])
    columns, low, high = (ordinal_column, digest_column, time_column), 0, get_record_count(page)
    while low < high:
        middle = (low + high) >> 1
        if _read_location(page, columns, middle) < location:
            low = middle + 1
        else:
            high = middle
    for count in range(get_record_count(page) - low):
        ordinal = _read_location(page, columns, low + count) - location
        if ordinal > ORDINAL_MASK:
            return count
        ordinals[count] = ordinal
    return get_record_count(page) - low


@compile_cold_subroutine
def find_ordinals(cache: PageCache, run: Record, key: Record, ordinals: NDArray[np.int32]) -> int:
    """List the files of `run` that may have `key`. Return their count, or -1 if a read fails."""
    data = view_address(run.fences_address, 8 * run.fence_count)
    fences, location = view_records(data, 0, run.fence_count, _WORD_DTYPE), _compute_location(key)
    first_index, count = max(count_up_to(fences, location) - 1, 0), 0
    for fence_index in range(first_index, count_up_to(fences, location | ORDINAL_MASK)):
        slot = load_page(cache, (run.path_address, run.run_id), fence_index + 1, False)
        if slot < 0:
            return -1
        count += _find_in_page(cache.pages[slot], location, ordinals[count:])
    return count
