"""The rows of `CapacityLedger.site_kw`, one for each site and direction that needs one.

`site_entries` is sorted, and has one entry for each row:
`(site_key << 8 | direction) << _ROW_BITS | row index`, or UNUSED_ENTRY. Unused rows come last.
"""

from typing import Any

import numpy as np
from numpy.typing import NDArray

from cerise.jit import compile_subroutine
from cerise.reservations.capacity.row_storage import extend_rows
from cerise.reservations.table.layout import RING_LENGTH, CapacityLedger
from cerise.reservations.table.memory import Record

_ROW_BITS = 23
_ROW_MASK = (1 << _ROW_BITS) - 1
UNUSED_ENTRY = 2**63 - 1
_RESERVED_ROW_COUNT = 2**17


@compile_subroutine
def _bisect_entries(ledger: CapacityLedger, entry: int) -> int:
    low, high = 0, len(ledger.site_entries)
    while low < high:
        middle = (low + high) >> 1
        if ledger.site_entries[middle] < entry:
            low = middle + 1
        else:
            high = middle
    return low


@compile_subroutine
def _create_entry(shift: Record, direction: int) -> Any:
    return (np.int64(shift.site_key) << 8 | direction) << _ROW_BITS


@compile_subroutine
def unpack_entry(entry: Any) -> tuple[Any, Any, Any]:
    """Return the site key, direction and row index of a used `entry`."""
    return entry >> _ROW_BITS >> 8, entry >> _ROW_BITS & 0xFF, entry & _ROW_MASK


@compile_subroutine
def find_site_row(ledger: CapacityLedger, shift: Record, direction: int) -> Any:
    """Return the row index for the shift's site and `direction`, or -1."""
    entry, entries = _create_entry(shift, direction), ledger.site_entries
    index = _bisect_entries(ledger, entry)
    if index < len(entries) and entries[index] & ~_ROW_MASK == entry:
        return entries[index] & _ROW_MASK
    return -1


@compile_subroutine
def allocate_site_row(ledger: CapacityLedger, shift: Record, direction: int) -> int:
    """Return a new row's index, for a site and direction that have none."""
    entry, entries = _create_entry(shift, direction), ledger.site_entries
    index, row_index = _bisect_entries(ledger, entry), _bisect_entries(ledger, UNUSED_ENTRY)
    if row_index == len(entries):
        raise OverflowError("the table of site usage is full")
    for later_index in range(row_index, index, -1):
        entries[later_index] = entries[later_index - 1]
    entries[index] = entry | row_index
    return row_index


def count_site_rows(ledger: CapacityLedger) -> int:
    return int(ledger.site_entries.searchsorted(UNUSED_ENTRY))


def count_rows_by_direction(ledger: CapacityLedger) -> list[int]:
    directions = ledger.site_entries[: count_site_rows(ledger)] >> _ROW_BITS & 0xFF
    counts: list[int] = np.bincount(directions, minlength=0x100).tolist()
    return counts


def list_site_rows(ledger: CapacityLedger) -> tuple[NDArray[np.int64], NDArray[np.int32]]:
    """Return `site_key << 8 | direction` for each used row, sorted, and a copy of those rows."""
    entries = ledger.site_entries[: count_site_rows(ledger)]
    return entries >> _ROW_BITS, ledger.site_kw.take(entries & _ROW_MASK, axis=0)


def dump_site_rows(ledger: CapacityLedger) -> tuple[bytes, bytes]:
    """Return the used entries and rows."""
    count = count_site_rows(ledger)
    return ledger.site_entries[:count].tobytes(), ledger.site_kw[:count].tobytes()


def load_site_rows(
    ledger: CapacityLedger, dump: tuple[bytes, bytes], spare_count: int = 0
) -> CapacityLedger:
    """Return `ledger` with the rows of `dump` and `spare_count` unused ones."""
    entries = np.frombuffer(dump[0], np.int64)
    # An Account of a site without a row has a view of row 0, which it never reads.
    ledger = ledger._replace(
        site_entries=entries.copy(), site_kw=np.zeros((1, RING_LENGTH), np.int32)
    )
    if len(entries) + spare_count > 0:
        ledger = extend_site_rows(ledger, len(entries) + spare_count)
        ledger.site_kw[: len(entries)] = np.frombuffer(dump[1], np.int32).reshape(-1, RING_LENGTH)
    return ledger


def extend_site_rows(ledger: CapacityLedger, row_count: int) -> CapacityLedger:
    """Return a ledger with unused rows up to `row_count`. It takes over the arrays of `ledger`."""
    unused = np.full(row_count - len(ledger.site_entries), UNUSED_ENTRY)
    site_kw = extend_rows(ledger.site_kw, row_count, _RESERVED_ROW_COUNT)
    return ledger._replace(site_entries=np.append(ledger.site_entries, unused), site_kw=site_kw)


def free_empty_site_rows(ledger: CapacityLedger, start: int, end: int) -> None:
    """Free the empty rows among those from `start` to `end`. The last rows take their indexes."""
    count = count_site_rows(ledger)
    freed = start + np.flatnonzero(~ledger.site_kw[start : min(end, count)].any(axis=1))
    if len(freed) == 0:
        return
    entries, kept_count = ledger.site_entries[:count], count - len(freed)
    indexes = np.arange(count)
    indexes[freed] = -1
    moved, holes = indexes[kept_count:][indexes[kept_count:] >= 0], freed[freed < kept_count]
    ledger.site_kw[holes], ledger.site_kw[moved], indexes[moved] = ledger.site_kw[moved], 0, holes
    indexes = indexes[entries & _ROW_MASK]
    entries[:kept_count] = (entries & ~_ROW_MASK | indexes)[indexes >= 0]
    entries[kept_count:] = UNUSED_ENTRY
