"""Hands the rows that the leader has read from sealed files to the live table.

A key is cold if only a file may have its row. The leader reads such rows, as of
some timestamp, and puts them into an entry. Loading them changes no replicated state: it only
spares `load_row` the disk. A row without a status stands for a key that no file has.
"""

import numpy as np

from cerise.jit import compile_loop_kernel
from cerise.protocol.records import Records
from cerise.reservations.table.index import (
    allocate_row,
    find_frozen_row,
    find_live_row,
    mark_as_stored,
    may_be_in_file,
)
from cerise.reservations.table.layout import Table
from cerise.reservations.table.memory import get_record_at
from cerise.reservations.table.prefetching import prefetch_lookups


@compile_loop_kernel
def load_stored_rows(table: Table, rows: Records, read_timestamp: int) -> None:
    """Copy those of `rows` that cannot have changed since `read_timestamp` into the live table."""
    for index, row in enumerate(rows):
        prefetch_lookups(table, rows, index)
        source = np.int64(row.source)
        if (
            find_live_row(table, row, source) < 0
            and find_frozen_row(table, row, source, True) == 0
            and not may_be_in_file(table, row, read_timestamp)
        ):
            row_index = allocate_row(table, row, source)
            table.rows[row_index] = row
            mark_as_stored(table, row_index)


@compile_loop_kernel
def refresh_rows(table: Table, rows: Records, read_timestamp: int) -> bool:
    """Update `rows`, which were read at `read_timestamp`. Return False if that needs a file."""
    for index, row in enumerate(rows):
        source = np.int64(row.source)
        row_index = find_live_row(table, row, source)
        address = 0 if row_index >= 0 else find_frozen_row(table, row, source, True)
        if row_index >= 0:
            rows[index] = table.rows[row_index]
        elif address != 0:
            rows[index] = get_record_at(table.rows, address, 0)
        elif may_be_in_file(table, row, read_timestamp):
            return False
    return True
