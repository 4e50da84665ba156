"""The hash index of a table, whose slots follow the times of the IDs."""

import numpy as np
import pytest

from cerise.jit import compile_loop_kernel
from cerise.protocol.codes import Status
from cerise.reservations.records import ROW_DTYPE
from cerise.reservations.store.file_set import FileSet
from cerise.reservations.store.shift_store import ShiftStore
from cerise.reservations.store.table_pool import create_table
from cerise.reservations.table.index import find_frozen_row, insert_rows, may_have_key


@pytest.mark.parametrize("row_count", [1, 4, 2**15])
# With the last step, the times differ and still select the same slots.
@pytest.mark.parametrize("step_ms", [0, 1, 2**20])
def test_full_table_finds_each_key_whatever_the_times_of_the_ids(row_count, step_ms):
    rows, indexes = np.zeros(row_count, ROW_DTYPE), np.arange(row_count)
    rows["id_high"] = (1_800_000_000_000 + step_ms * indexes) << 16
    rows["id_low"] = indexes
    table = create_table(row_count)
    insert_rows(table, rows, indexes)

    rows["power_kw"] = indexes + 1
    insert_rows(table, rows, indexes[::-1].copy())

    assert table.header["row_count"] == np.count_nonzero(table.slots["row_number"]) == row_count
    assert table.rows.tobytes() == rows.tobytes()


@compile_loop_kernel
def probe_frozen_table(table, key):
    is_found = find_frozen_row(table, key, 0, True) != 0
    return may_have_key(table.frozen_tables[0], key), is_found


def test_frozen_table_is_probed_only_for_the_milliseconds_of_its_ids():
    rows, times_ms = np.zeros(4, ROW_DTYPE), np.array([0, 31, 32, 100_000])
    rows["id_high"], rows["status"] = (1_800_000_000_000 + times_ms) << 16, Status.ACCEPTED
    store = ShiftStore(rows, FileSet())
    store.freeze_table(0, 1, 0)
    others = rows.copy()
    others["id_high"] += 2 << 16

    assert [probe_frozen_table(store.table, row) for row in rows] == [(True, True)] * 4
    assert [probe_frozen_table(store.table, row) for row in others] == [(False, False)] * 4
