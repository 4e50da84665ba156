"""Provides the live tables. A thread faults in each one's pages before the event loop needs it.

In a virtual machine, page faults take up to 5 ms a megabyte. The heap retains freed memory
(`node/allocator.py`), so under steady load each table reuses that of a retired one.
"""

import mmap
import os
from collections import deque
from collections.abc import Callable
from functools import partial

import numpy as np

from cerise.reservations.records import ROW_DTYPE
from cerise.reservations.table.index import BUCKET_SLOT_COUNT
from cerise.reservations.table.layout import (
    FILTER_DTYPE,
    FROZEN_TABLE_DTYPE,
    ID_TIME_WORD_COUNT,
    SLOT_DTYPE,
    TABLE_HEADER_DTYPE,
    Table,
)
from cerise.reservations.table.scanning import MAX_INTEGER

# A table is never rehashed. A full one is frozen, and the pool then prepares larger ones.
# The least one lasts through a sudden load until that is done.
MIN_TABLE_CAPACITY = 2**17
_MAX_TABLE_CAPACITY = 2**19
# The capacity for each expected row. A replica may freeze a table with a quarter of it free.
_CAPACITY_FACTOR = 1.6
# A table that has filled up means rising load, and so the live one may fill up too.
_GROWTH_FACTOR = 3
_FULL_SHARE = 0.7
# A timed snapshot soon after a full table says nothing about the load.
_HISTORY_LENGTH = 3
_MAX_RETIRED_COUNT = 2


def create_table(capacity: int) -> Table:
    """Return an empty table of `capacity` rows, without frozen tables or files."""
    # A secret seed keeps a client from choosing IDs that collide.
    seed = int.from_bytes(os.urandom(8)) >> 1
    header = np.array([(0, seed, MAX_INTEGER, -1, -1, -1, -1, -1, 0, 0)], TABLE_HEADER_DTYPE)
    slot_count = 2 << (capacity - 1).bit_length()
    # A bucket of slots must be one cache line, since only that is prefetched.
    slots = np.zeros(slot_count + BUCKET_SLOT_COUNT, SLOT_DTYPE)
    slots = slots[-slots.ctypes.data // slots.itemsize % BUCKET_SLOT_COUNT :][:slot_count]
    id_times = np.zeros(ID_TIME_WORD_COUNT, np.uint32)
    stored = np.empty(0, FROZEN_TABLE_DTYPE), np.empty(0, FILTER_DTYPE)
    rows, digests = np.empty(capacity, ROW_DTYPE), np.zeros(capacity, np.int64)
    return Table(header, rows, slots, id_times, digests, *stored)


def _create_resident_table(row_count: int, retired_tables: list[Table]) -> Table:
    """Return an empty table in which the first `row_count` rows cause no page fault. Blocks."""
    # Freeing them may shrink the heap, which takes milliseconds.
    retired_tables.clear()
    table = create_table(max(row_count, MIN_TABLE_CAPACITY))
    for records in (table.slots, table.rows[:row_count], table.stored_digests[:row_count]):
        records.view(np.uint8)[:: mmap.PAGESIZE] = 0
    return table


class TablePool:
    """Holds at most one spare table."""

    def __init__(self) -> None:
        self.spare_table: Table | None = None
        self._is_preparing = False
        self._retired_tables: deque[Table] = deque(maxlen=_MAX_RETIRED_COUNT)
        self._expected_row_counts: deque[int] = deque([0], _HISTORY_LENGTH)

    def take_table(self, min_capacity: int) -> Table:
        """Return the spare table if it has `min_capacity` rows, or else a small new one."""
        table, self.spare_table = self.spare_table, None
        if table is not None and len(table.rows) >= min_capacity:
            return table
        return create_table(max(min_capacity, MIN_TABLE_CAPACITY))

    def record_usage(self, row_count: int, capacity: int) -> None:
        """Size the next spare table by one that was frozen with `row_count` of `capacity` rows."""
        is_full = row_count > _FULL_SHARE * capacity
        self._expected_row_counts.append(row_count * (_GROWTH_FACTOR if is_full else 1))

    def retire_table(self, table: Table) -> None:
        """Have the next job free `table`."""
        self._retired_tables.append(table)

    def plan_spare_table(self) -> Callable[[], Table] | None:
        """Return a job that creates the argument of `set_spare_table`, unless one is running."""
        if self._is_preparing:
            return None
        self._is_preparing = True
        row_count = min(int(_CAPACITY_FACTOR * max(self._expected_row_counts)), _MAX_TABLE_CAPACITY)
        retired_tables = list(self._retired_tables)
        self._retired_tables.clear()
        return partial(_create_resident_table, row_count, retired_tables)

    def set_spare_table(self, table: Table) -> None:
        self.spare_table, self._is_preparing = table, False
