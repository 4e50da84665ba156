"""No line limit bounds the cancelled or replaced energy of an interval."""

import numpy as np
import pytest

from cerise.protocol.codes import INTERVAL_MS, Kind
from cerise.protocol.control import KW_MS_PER_MWH
from cerise.reservations.queries.settlement import read_totals_page
from cerise.reservations.store.file_set import Catalog
from cerise.reservations.store.sealed_file import FileWriter
from cerise.reservations.store.totals import (
    TotalsView,
    compute_totals,
    encode_totals,
    merge_totals,
    view_values,
)
from cerise.reservations.table.scanning import MAX_INTEGER, Selection
from tests.reservations.scripted import ScriptedGrid
from tests.reservations.support import MemoryStorage


@pytest.mark.parametrize("is_replaced", [False, True])
@pytest.mark.parametrize(
    ("power_kw", "row_count", "factor"),
    [
        (2 * 10**9, 7_700, 1),
        (2 * 10**9, 100_001, 1),
        (2 * 10**9, 1000, 10_000),
        (400_000, 1000, 200_000),
        (8191, 1000, 2 * 10**6),
        (4096, 1, 1),
    ],
)
def test_sum_beyond_64_bits_is_exact(is_replaced, power_kw, row_count, factor):
    grid = ScriptedGrid(limit_kw=2 * 10**9)
    north, central, _ = grid.regions
    request = grid.book_shift(north, central, power_kw, interval_count=3)
    if is_replaced:
        grid.book_shift(north, central, 1, interval_count=3, replaces=request)
    else:
        north.submit(request, Kind.CANCEL)
    grid.exchange_messages()
    rows = north.machine.store.live_rows
    rows = rows.compress(rows["id_low"] == request["id_low"]).repeat(row_count)
    totals = compute_totals(rows, (0, MAX_INTEGER), (0, MAX_INTEGER))
    # This wraps around as the sum of `factor` such tables does.
    view_values(totals)[:] *= np.int64(factor)
    writer = FileWriter(MemoryStorage())
    files = [writer.write_file("totals", encode_totals(totals), 1) for _ in range(2)]
    merged = writer.write_file("totals", encode_totals(merge_totals(files)), 1)

    page = read_totals_page(TotalsView(Selection(), Catalog([merged])), 0)

    name = "replaced_mwh" if is_replaced else "cancelled_mwh"
    expected_kw_ms = 2 * factor * row_count * power_kw * 3 * INTERVAL_MS
    assert sum(getattr(total, name) for total in page.totals) == expected_kw_ms / KW_MS_PER_MWH
