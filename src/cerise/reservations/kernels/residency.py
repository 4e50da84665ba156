"""Finds, and reads, the pages of sealed files that `load_row` would wait for.

Nothing here changes replicated state, so a wrong result costs only time.
"""

import mmap
from typing import Any

import numpy as np
from numba import types
from numpy.typing import NDArray

from cerise.jit import compile_kernel, compile_loop_kernel, compile_subroutine
from cerise.protocol.codes import Kind
from cerise.protocol.records import Records
from cerise.reservations.kernels.layout import Table
from cerise.reservations.kernels.memory import Record
from cerise.reservations.kernels.shifts import is_open
from cerise.reservations.kernels.table import ROW_SIZE, create_file_search, find_live_row

_PAGE_SIZE = mmap.PAGESIZE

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
def _touch_row(row: Record, address: int, context: tuple[Records, int]) -> Any:
    """Read the row's last field, or return -1 if a checked page of the row is not resident."""
    page_statuses, second = context
    if len(page_statuses) > 0 and not (
        _is_resident(address, page_statuses, second)
        and _is_resident(address + ROW_SIZE - 1, page_statuses, second)
    ):
        return -1
    return int(row.partner_id_low != 0)


_bisect_file = create_file_search(_touch_row)


@compile_subroutine
def _search_files(
    segments: Records,
    like: Records,
    key: Record,
    sources: tuple[int, int],
    page_statuses: Records,
    second: int,
) -> Any:
    """Read the sealed rows that `load_row` would. With `page_statuses`, stop before a page fault.

    The result is then negative. Any other only keeps the compiler from removing the reads.
    """
    source = sources[1] if key.kind >= Kind.VOTE else sources[0]
    parity = 0
    for segment in segments:
        if key.id_high > segment.max_id_high:
            break
        if key.id_high < segment.min_id_high or segment.slots_address != 0:
            continue
        parity ^= _bisect_file(like, segment, key, source, (page_statuses, second))[1]
        if parity < 0:
            break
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
