"""Finds, and reads, the pages of sealed files that `load_row` would wait for.

Nothing here changes replicated state, so a wrong result costs only time.
"""

import mmap
from typing import Any

import numpy as np
from numba import types
from numpy.typing import NDArray

from cerise.jit import compile_kernel, compile_loop_kernel, compile_subroutine
from cerise.reservations.codes import Kind
from cerise.reservations.kernels.layout import Table
from cerise.reservations.kernels.memory import Record, get_record_at
from cerise.reservations.kernels.shifts import is_open
from cerise.reservations.kernels.table import compare_key, find_live_row
from cerise.reservations.records import SHIFT_DTYPE, Records

_PAGE_SIZE = mmap.PAGESIZE
_ROW_SIZE = SHIFT_DTYPE.itemsize

# What mincore last reported for a page, and in which second of log time.
PAGE_STATUS_DTYPE = np.dtype([("flags", "u1"), ("second", "<i8"), ("page", "<i8")], align=True)

_mincore = types.ExternalFunction("mincore", types.intc(types.intp, types.intp, types.intp))


@compile_loop_kernel
def is_settled_in_table(table: Table, keys: Records, source: int) -> bool:
    """Return whether the shift of `keys[0]` is in the live table and awaits nothing."""
    row_index = find_live_row(table, keys[0], source)
    return row_index >= 0 and not is_open(table.rows[row_index])


@compile_subroutine
def _is_resident(address: int, page_statuses: Records, second: int) -> Any:
    page = address // _PAGE_SIZE
    index = page % len(page_statuses)
    status = page_statuses[index]
    if not (status.flags & 1 and status.page == page and status.second == second):
        status.flags, status.page, status.second = 0, page, second
        flags_address = np.int64(page_statuses.ctypes.data) + index * page_statuses.itemsize
        _mincore(page * _PAGE_SIZE, 1, flags_address)
    return status.flags & 1


@compile_subroutine
def _search_files(
    segments: Records,
    like: Records,
    key: Record,
    sources: tuple[int, int],
    page_statuses: Records,
    second: int,
) -> Any:
    """Read the sealed rows that `load_row` would. With `page_statuses`, return -1 before a fault.

    Any other result only keeps the compiler from removing the reads.
    """
    source = sources[1] if key.kind >= Kind.VOTE else sources[0]
    parity = 0
    for segment in segments:
        if key.id_high > segment.max_id_high:
            break
        if key.id_high < segment.min_id_high or segment.slots_address != 0:
            continue
        low, high = 0, segment.row_count
        while low < high:
            middle = (low + high) >> 1
            address = segment.rows_address + middle * _ROW_SIZE
            if len(page_statuses) > 0 and not (
                _is_resident(address, page_statuses, second)
                and _is_resident(address + _ROW_SIZE - 1, page_statuses, second)
            ):
                return -1
            row = get_record_at(like, segment.rows_address, middle)
            parity ^= row.ended_stamp != 0
            if compare_key(row, key, source) < 0:
                low = middle + 1
            else:
                high = middle
    return parity


@compile_loop_kernel
def mark_cold_keys(
    segments: Records,
    like: Records,
    keys: Records,
    sources: tuple[int, int],
    page_statuses: Records,
    second: int,
    is_cold: NDArray[np.bool_],
) -> None:
    """Clear `is_cold` for each key whose pages are all resident.

    `like` is any array of rows. `sources` holds the source region of the keys, and that of a
    participant's replies among them.
    """
    for index, key in enumerate(keys):
        if is_cold[index]:
            is_cold[index] = _search_files(segments, like, key, sources, page_statuses, second) < 0


@compile_kernel
def read_pages(segments: Records, like: Records, keys: Records, sources: tuple[int, int]) -> int:
    """Make the pages of `keys` resident. The result has no meaning."""
    no_statuses = np.empty(0, PAGE_STATUS_DTYPE)
    parity = 0
    for key in keys:
        parity ^= _search_files(segments, like, key, sources, no_statuses, 0)
    return parity
