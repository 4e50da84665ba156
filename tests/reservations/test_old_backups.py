"""Forced recovery from a backup that is older than retention, whose age counts as a time step."""

import numpy as np
import pytest
from msgspec.structs import replace

from cerise.errors import InputError
from cerise.protocol.codes import INTERVAL_MS, Kind, Reason, Status
from cerise.protocol.control import ReadEvents, ScanShifts, SetLimit, ShiftFilter
from cerise.protocol.records import SHIFT_DTYPE
from cerise.reservations.node.line_exports import _create_checked_job
from cerise.reservations.queries.jobs import create_job
from tests.reservations.exports import read_totals
from tests.reservations.recovery import force_recovery, recover_without_loss, resend_records
from tests.reservations.scripted import START_INTERVAL, ScriptedGrid
from tests.reservations.support import CENTRAL_TO_SOUTH, NORTH, NORTH_TO_CENTRAL, create_change
from tests.reservations.test_attestation import ENERGY_FIELDS, attest_line
from tests.reservations.test_settlement import count_rows

pytestmark = pytest.mark.usefixtures("cluster_version")


@pytest.fixture
def grid():
    grid = ScriptedGrid()
    for region in grid.regions:
        settings = {"retention_seconds": 600, "refusal_retention_seconds": 600}
        region.commit(configuration=replace(region.machine.configuration, revision=2, **settings))
    return grid


def advance_past_retention(grid):
    grid.time_ms += 12 * INTERVAL_MS
    for region in grid.regions:
        region.commit()
    grid.has_time_steps = True


def read_line_export(region):
    page = create_job(region.machine, ScanShifts(filter=ShiftFilter(direction=CENTRAL_TO_SOUTH)))()
    fields = ["id_low", "status", "reason", "power_kw", "decided_timestamp", "ended_timestamp"]
    (row,) = np.frombuffer(page.rows, SHIFT_DTYPE)[fields].tolist()
    return row, page.released_ms


def export_line(region):
    call = ScanShifts(filter=ShiftFilter(direction=CENTRAL_TO_SOUTH))
    return _create_checked_job(region.machine, call, {})()


def read_line_totals(grid):
    return [
        read_totals(region.machine, ENERGY_FIELDS, direction=CENTRAL_TO_SOUTH)
        for region in grid.regions
    ]


@pytest.mark.parametrize("is_rebuilt", [False, True])
@pytest.mark.parametrize("is_attested", [False, True])
def test_second_release_of_a_restored_revocation_changes_nothing(grid, is_rebuilt, is_attested):
    north, central, south = grid.regions
    request = grid.book_shift(north, south, 300_000)
    grid.time_ms = (START_INTERVAL + 2) * INTERVAL_MS + 10_000
    central.commit(changes=[create_change(SetLimit, limit_kw=0, curtail=True)])
    resend_records(grid)
    assert north.get_status(request) == Status.REVOKED
    backup = north.take_snapshot()
    grid.time_ms += 10_000
    grid.decide(north, request, Kind.ACKNOWLEDGE_REVOCATION)
    central.take_snapshot()
    advance_past_retention(grid)
    expected = read_line_totals(grid), read_line_export(central)

    force_recovery(north, backup)
    if is_rebuilt:
        resend_records(grid)
    if is_attested:
        attest_line(grid, NORTH, request)
    response = grid.decide(north, request, Kind.ACKNOWLEDGE_REVOCATION)
    resend_records(grid)
    if response["reason"] == Reason.REBUILDING:
        grid.decide(north, request, Kind.ACKNOWLEDGE_REVOCATION)

    assert (read_line_totals(grid), read_line_export(central)) == expected
    assert grid.count_open_shifts() == 0


@pytest.mark.parametrize("is_sealed", [False, True])
def test_backup_does_not_undo_a_forgotten_cancellation_of_a_participant(grid, is_sealed):
    north, central, south = grid.regions
    request = grid.book_shift(north, south, 100_000)
    backup = north.take_snapshot()
    grid.decide(north, request, Kind.CANCEL)
    if is_sealed:
        central.take_snapshot()
    advance_past_retention(grid)
    expected = read_line_totals(grid), read_line_export(central)
    cursor = central.machine.get_register("timestamp")

    force_recovery(north, backup)
    resend_records(grid)

    assert (read_line_totals(grid), read_line_export(central)) == expected
    assert count_rows(central, ReadEvents, cursor, direction=CENTRAL_TO_SOUTH) == 0


def test_source_forgets_the_shifts_that_its_peers_have_forgotten(grid):
    north, central, south = grid.regions
    cancelled = grid.book_shift(north, central, 5000)
    retained = grid.book_shift(north, central, 5000, interval_count=9)
    backup = north.take_snapshot()
    grid.decide(north, cancelled, Kind.CANCEL)
    accepted = grid.book_shift(north, central, 5000)
    advance_past_retention(grid)

    force_recovery(north, backup)
    resend_records(grid, excluded=[south])
    assert north.get_status(cancelled) == Status.REJECTED
    north.restore_snapshot(north.take_snapshot())
    resend_records(grid)

    for request in (cancelled, accepted):
        assert north.get_status(request) == north.submit(request)["status"] == Status.FORGOTTEN
    assert north.get_status(retained) == Status.ACCEPTED


def test_peer_that_is_ahead_does_not_shorten_retention(grid):
    north, central, south = grid.regions
    request = grid.book_shift(north, central, 5000, interval_count=9)
    advance_past_retention(grid)
    south.machine.registers["retention_floor_interval"] += 1000
    south.machine.registers["refusal_floor_ms"] += 1000 * INTERVAL_MS

    recover_without_loss(grid, north)

    assert north.get_status(request) == Status.ACCEPTED


def test_totals_of_a_recovered_source_mark_no_shift_of_a_participant_as_deleted(grid):
    north, central, south = grid.regions
    grid.book_shift(north, south, 5000, interval_count=24)
    advance_past_retention(grid)

    recover_without_loss(grid, north)

    for _ in range(2):
        assert count_rows(central, direction=CENTRAL_TO_SOUTH) == 1
        assert count_rows(central, ReadEvents, cursor=1, direction=CENTRAL_TO_SOUTH) == 1
        central.restore_snapshot(central.take_snapshot())


@pytest.mark.parametrize("is_sealed", [False, True])
@pytest.mark.parametrize("is_replacement", [False, True])
def test_forgotten_shift_that_is_undecided_in_the_backup_is_not_revoked(
    grid, is_replacement, is_sealed
):
    north, _, south = grid.regions
    base = grid.book_shift(north, south, 5000) if is_replacement else None
    request = grid.create_request(south.index, 5000, replaces=base)
    north.submit(request)
    backup = north.take_snapshot()
    grid.exchange_messages()
    if is_replacement:
        grid.decide(north, base, Kind.ACKNOWLEDGE_REVOCATION)
    advance_past_retention(grid)
    expected = read_line_totals(grid)
    north.revocations.clear()

    force_recovery(north, backup)
    north.submit(request)
    if is_sealed:
        north.take_snapshot()
    resend_records(grid)

    assert north.get_last_response(request)["status"] == Status.FORGOTTEN
    for _ in range(2):
        assert north.get_status(request) == north.submit(request)["status"] == Status.FORGOTTEN
        assert north.revocations == []
        assert grid.count_open_shifts() == 0
        assert not north.machine.lines.ledger.cells["held_kw"].any()
        assert read_line_totals(grid) == expected
        north.restore_snapshot(north.take_snapshot())


def test_forgotten_shift_releases_the_hold_of_a_participant(grid):
    north, central, south = grid.regions
    north.submit(grid.create_request(south.index, 5000))
    north.send_to(central)
    advance_past_retention(grid)
    assert central.get_reserved_kw(CENTRAL_TO_SOUTH) == 5000

    recover_without_loss(grid, north)

    assert central.get_reserved_kw(CENTRAL_TO_SOUTH) == grid.count_open_shifts() == 0


@pytest.mark.parametrize("is_peer_ahead", [False, True])
def test_retained_shift_that_is_undecided_in_the_backup_is_revoked(grid, is_peer_ahead):
    north, _, south = grid.regions
    request = grid.create_request(south.index, 5000, interval_count=9)
    north.submit(request)
    advance_past_retention(grid)
    if is_peer_ahead:
        south.machine.registers["retention_floor_interval"] += 1000

    recover_without_loss(grid, north)

    assert north.get_status(request) == Status.REVOKED


@pytest.mark.parametrize("is_stopped", [False, True])
@pytest.mark.parametrize("is_running", [False, True])
def test_participant_exports_a_dropped_revocation_of_a_forgotten_shift(
    grid, is_running, is_stopped
):
    north, central, south = grid.regions
    request = grid.book_shift(north, south, 300_000)
    if is_running:
        grid.time_ms = (START_INTERVAL + 2) * INTERVAL_MS + 10_000
    north.commit(changes=[create_change(SetLimit, NORTH_TO_CENTRAL, limit_kw=0, curtail=True)])
    north.run_bulk_work()
    grid.time_ms += 12 * INTERVAL_MS
    for region in [north] if is_stopped else grid.regions:
        region.commit()
    grid.has_time_steps = True

    recover_without_loss(grid, north)

    for _ in range(2):
        if is_stopped:
            assert np.frombuffer(export_line(central).rows, SHIFT_DTYPE)["status"] == Status.REVOKED
        else:
            with pytest.raises(InputError, match="missed the termination"):
                export_line(central)
        grid.decide(north, request, Kind.ACKNOWLEDGE_REVOCATION)
    assert read_line_totals(grid) == [read_line_totals(grid)[0]] * 3
