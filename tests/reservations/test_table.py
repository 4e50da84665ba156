"""The hash index of a table, whose slots follow the times of the IDs."""

import numpy as np
import pytest

from cerise.reservations.records import ROW_DTYPE
from cerise.reservations.store.table_pool import create_table
from cerise.reservations.table.index import insert_rows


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
