"""A rebuild under cluster version 4 adds an acceptance to a tombstone, but no booking."""

import pytest

from cerise.protocol.codes import Kind, Status
from tests.reservations.exports import read_export, read_release_times, read_totals
from tests.reservations.recovery import force_recovery, resend_records
from tests.reservations.scripted import START_INTERVAL, ScriptedGrid
from tests.reservations.support import CENTRAL_TO_SOUTH
from tests.reservations.test_uncommitted_entries import check_agreement, write_version_4


def rebuild_over_tombstone(is_replaced):
    """Return a grid that version 4 has rebuilt, and the lost shift that its site has cancelled."""
    with write_version_4():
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


@pytest.mark.parametrize("is_restarted", [False, True])
def test_activation_releases_and_settles_a_routeless_revocation(is_restarted):
    grid, request = rebuild_over_tombstone(is_replaced=True)
    north, central, _ = grid.regions
    shift_id, cancellation_ms = request["id_low"].item(), grid.time_ms - 5000
    expected = read_export(central.machine)[shift_id]
    assert expected.status == Status.REVOKED
    if is_restarted:
        north.commit()
        north.restore_snapshot(north.take_snapshot())
        north.run_bulk_work()
        north.restore_snapshot(north.take_snapshot())

    resend_records(grid)

    assert central.get_reserved_kw(CENTRAL_TO_SOUTH) == 0
    assert read_export(north.machine)[shift_id] == expected
    for region in grid.regions:
        assert read_release_times(region.machine) == {shift_id: cancellation_ms}
    check_agreement(grid, request)
    assert count_shifts(north) == 3


@pytest.mark.parametrize("is_restarted", [False, True])
@pytest.mark.parametrize("hour_count", [2, 160])
def test_late_activation_settles_a_routeless_revocation(hour_count, is_restarted):
    grid, request = rebuild_over_tombstone(is_replaced=True)
    north, central, _ = grid.regions
    shift_id = request["id_low"].item()
    expected = read_export(central.machine)[shift_id]
    grid.time_ms += hour_count * 3_600_000
    if is_restarted:
        with write_version_4():
            for region in grid.regions * 2:
                region.commit()
                region.restore_snapshot(region.take_snapshot())

    resend_records(grid)

    assert read_export(north.machine)[shift_id] == expected
    assert north.get_status(request) == Status.REVOKED
    assert shift_id in read_release_times(central.machine)
    check_agreement(grid, request)
    assert count_shifts(north) == 3
