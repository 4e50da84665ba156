"""A rebuild under cluster version 4 adds an acceptance to a tombstone, but no booking."""

from unittest.mock import patch

import pytest

from cerise.protocol.codes import Kind
from tests.reservations.exports import read_totals
from tests.reservations.recovery import force_recovery, resend_records
from tests.reservations.scripted import START_INTERVAL, ScriptedGrid


def rebuild_over_tombstone(is_replaced):
    """Return a grid that version 4 has rebuilt, and the lost shift that its site has cancelled."""
    with patch("tests.reservations.scripted.FORMAT_VERSION", 4):
        grid = ScriptedGrid()
        north, central, south = grid.regions
        window = {"start_interval": START_INTERVAL, "interval_count": 48}
        grid.book_shift(north, central, 1000, **window)
        backup = north.take_snapshot()
        request = grid.book_shift(north, south, 200_000, **window)
        grid.time_ms += 5000
        grid.book_shift(north, central, 1000, replaces=request if is_replaced else None, **window)
        grid.time_ms += 5000
        north.restore_snapshot(backup)
        north.submit(request, Kind.CANCEL)
        grid.time_ms += 5000
        force_recovery(north, north.take_snapshot())
        resend_records(grid)
    return grid, request


def count_shifts(region):
    return sum(count for (count,) in read_totals(region.machine, ["shift_count"]).values())


@pytest.mark.parametrize("is_sealed", [False, True])
def test_repaired_cancellation_is_counted_once(is_sealed):
    grid, _ = rebuild_over_tombstone(is_replaced=False)
    north = grid.regions[0]
    if is_sealed:
        north.take_snapshot()

    resend_records(grid)

    assert count_shifts(north) == 3
