"""A recovery keeps the totals and the decided IDs after any change of retention."""

import pytest
from msgspec.structs import replace

from cerise.config.reservations import ReservationSettings
from cerise.protocol.codes import INTERVAL_MS, Kind, Status
from cerise.reservations.state.batch import create_configuration
from tests.reservations.exports import read_totals
from tests.reservations.recovery import force_recovery, resend_records
from tests.reservations.scripted import START_INTERVAL, ScriptedGrid
from tests.reservations.test_watermarks import exchange_watermarks

SHORT_SECONDS, LONG_SECONDS = 120, 604_800


def create_settings(seconds):
    return {"retention_seconds": seconds, "refusal_retention_seconds": seconds}


def change_retention(grid, seconds, regions):
    settings = ReservationSettings(**create_settings(seconds))
    topology = replace(grid.alliance.topology, reservations=settings)
    grid.alliance = replace(grid.alliance, revision=grid.alliance.revision + 1, topology=topology)
    for region in regions:
        region.commit(configuration=create_configuration(grid.alliance, region.index))
        region.commit()


def advance_time(grid, interval):
    grid.time_ms = interval * INTERVAL_MS
    for region in grid.regions:
        region.commit()
    exchange_watermarks(grid)


@pytest.mark.parametrize("lost_index", range(3))
@pytest.mark.parametrize("has_backup", [False, True])
@pytest.mark.parametrize("second_seconds", [SHORT_SECONDS, LONG_SECONDS])
@pytest.mark.parametrize("first_seconds", [SHORT_SECONDS, LONG_SECONDS])
@pytest.mark.parametrize("is_sealed", [False, True])
def test_recovery_changes_no_total_and_refuses_no_accepted_id(
    lost_index, has_backup, first_seconds, second_seconds, is_sealed
):
    grid = ScriptedGrid(**create_settings(first_seconds))
    north, _, south = grid.regions
    lost = grid.regions[lost_index]
    requests = [grid.book_shift(north, south, 100, interval_count=count) for count in (1, 3)]
    advance_time(grid, START_INTERVAL + 3)
    backup = lost.take_snapshot() if has_backup else None
    grid.decide(north, requests[1], Kind.CANCEL)
    requests += [
        grid.book_shift(north, south, 200, start_interval=START_INTERVAL + 4, interval_count=count)
        for count in (1, 50)
    ]
    advance_time(grid, START_INTERVAL + 12)
    for region in grid.regions if is_sealed else ():
        if region is not lost:
            region.take_snapshot()
    change_retention(grid, second_seconds, grid.regions)
    expected_totals = [read_totals(region.machine) for region in grid.regions]
    expected_statuses = [north.submit(request)["status"] for request in requests]
    grid.has_time_steps = True

    force_recovery(lost, backup)
    resend_records(grid)
    lost.commit()

    assert [read_totals(region.machine) for region in grid.regions] == expected_totals
    statuses = [north.submit(request)["status"] for request in requests]
    for actual, expected in zip(statuses, expected_statuses, strict=True):
        assert actual == expected or (expected == Status.FORGOTTEN and actual != Status.REFUSED)
    assert statuses[-1] == Status.ACCEPTED


def test_totals_reach_a_region_whose_retention_is_lowered_before_its_peers():
    grid = ScriptedGrid()
    north, _, south = grid.regions
    advance_time(grid, START_INTERVAL + 1)
    backup = north.take_snapshot()
    grid.book_shift(north, south, 100)
    advance_time(grid, START_INTERVAL + 12)
    expected_totals = read_totals(north.machine)

    force_recovery(north, backup)
    change_retention(grid, SHORT_SECONDS, [north])
    resend_records(grid)

    assert read_totals(north.machine) == expected_totals
