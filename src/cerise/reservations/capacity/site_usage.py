"""The rows of `CapacityLedger.site_kw`, one for each site and direction that needs one.

`site_entries` is sorted, and has one entry for each row:
`(site_key << 8 | direction) << _ROW_BITS | row index`, or UNUSED_ENTRY. Unused rows come last.
"""

from typing import Any

import numpy as np

from cerise.jit import compile_subroutine
from cerise.reservations.table.layout import RING_LENGTH, CapacityLedger
from cerise.reservations.table.memory import Record

_ROW_BITS = 23
_ROW_MASK = (1 << _ROW_BITS) - 1
UNUSED_ENTRY = 2**63 - 1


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
    site_kw = np.zeros((max(len(entries) + spare_count, 1), RING_LENGTH), np.int32)
    site_kw[: len(entries)] = np.frombuffer(dump[1], np.int32).reshape(-1, RING_LENGTH)
    entries = np.append(entries, np.full(spare_count, UNUSED_ENTRY))
    return ledger._replace(site_entries=entries, site_kw=site_kw)


def free_empty_site_rows(ledger: CapacityLedger) -> None:
    count = count_site_rows(ledger)
    entries = ledger.site_entries[:count]
    kept = entries[np.isin(entries & _ROW_MASK, np.flatnonzero(ledger.site_kw[:count].any(axis=1)))]
    ledger.site_kw[: len(kept)] = ledger.site_kw[kept & _ROW_MASK]
    ledger.site_kw[len(kept) : count] = 0
    entries[: len(kept)] = kept & ~_ROW_MASK | np.arange(len(kept))
    entries[len(kept) :] = UNUSED_ENTRY
