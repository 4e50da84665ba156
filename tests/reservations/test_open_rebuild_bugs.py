"""Open bugs: records that a rebuild cannot get from the other regions."""

from cerise.protocol.codes import Kind, Status
from tests.reservations.exports import read_export, read_totals
from tests.reservations.recovery import (
    confirm_direction,
    force_recovery,
    recover_without_loss,
    resend_records,
)
from tests.reservations.scripted import START_INTERVAL, ScriptedGrid
from tests.reservations.support import CENTRAL, CENTRAL_TO_SOUTH, SOUTH, TRIANGLE
from tests.reservations.test_known_line_issues import mark_known_issue
from tests.reservations.test_settlement import advance_days, book_running_shift
from tests.reservations.test_several_recoveries import is_rebuilding
from tests.reservations.test_uncommitted_entries import Survivor, collect_votes


def test_participant_counts_an_undelivered_ending_that_a_rebuild_repeats():
    grid = ScriptedGrid()
    north, central, _ = grid.regions
    north.submit(book_running_shift(grid, is_commit_delivered=True), Kind.CANCEL)
    grid.exchange_messages(excluded=[central])
    for _ in range(12):
        advance_days(grid, 1)
    expected = read_totals(north.machine, direction=CENTRAL_TO_SOUTH)

    recover_without_loss(grid, north)

    assert read_totals(central.machine, direction=CENTRAL_TO_SOUTH) == expected


def test_participant_counts_an_ending_whose_resend_arrives_after_retention():
    grid = ScriptedGrid()
    north, central, _ = grid.regions
    north.submit(book_running_shift(grid, is_commit_delivered=True), Kind.CANCEL)
    expected = read_totals(north.machine, direction=CENTRAL_TO_SOUTH)
    force_recovery(north, north.take_snapshot())
    resend_records(grid, excluded=[central])
    for _ in range(12):
        advance_days(grid, 1)

    resend_records(grid)

    for _ in range(2):
        for region in grid.regions:
            assert read_totals(region.machine, direction=CENTRAL_TO_SOUTH) == expected
            region.restore_snapshot(region.take_snapshot())
        recover_without_loss(grid, north)


@mark_known_issue("KR9: only the lost log and the site have the acceptance")
def test_acceptance_that_no_other_region_received_is_settled():
    grid = ScriptedGrid()
    north, _, _ = grid.regions
    backup = north.take_snapshot()
    north.submit(grid.create_request(SOUTH, 300_000))
    collect_votes(grid)
    expected = read_export(north.machine)

    force_recovery(north, backup)
    resend_records(grid)

    assert read_export(north.machine) == expected


@mark_known_issue("KR12: only the lost log has the time of the first replacement")
def test_shift_is_settled_until_its_lost_replacement():
    grid = ScriptedGrid(lines=TRIANGLE)
    north, _, south = grid.regions
    window = {"start_interval": START_INTERVAL, "interval_count": 12}
    first = grid.book_shift(north, south, 120_000, **window)
    backup = north.take_snapshot()
    second = grid.create_request(SOUTH, 60_000, replaces=first, **window)
    north.submit(second)
    north.send_to(south)
    south.send_to(north)
    north.submit(first, Kind.ACKNOWLEDGE_REVOCATION)
    expected_ms = read_export(north.machine)[first["id_low"].item()].ended_ms
    grid.time_ms += 60_000
    north.submit(grid.create_request(CENTRAL, 30_000, replaces=second, **window))
    grid.exchange_messages(excluded=[south])
    grid.time_ms += 1000

    force_recovery(north, backup)
    resend_records(grid)

    assert read_export(north.machine)[first["id_low"].item()].ended_ms == expected_ms


@mark_known_issue("KR5: no region has a record of the shift")
def test_shift_that_every_region_of_its_route_lost_keeps_its_capacity():
    grid = ScriptedGrid()
    _, central, south = grid.regions
    backups = [(region, region.take_snapshot()) for region in (central, south)]
    grid.book_shift(central, south, 300_000)
    for region, backup in backups:
        force_recovery(region, backup)
    resend_records(grid)
    confirm_direction(central, CENTRAL_TO_SOUTH)

    assert grid.decide(central, grid.create_request(SOUTH, 300_000))["status"] == Status.REFUSED


@mark_known_issue("KR31: any region may have a shift on the recovered region's lines")
def test_rebuild_ends_while_one_region_is_unreachable():
    grid = ScriptedGrid()
    north, _, south = grid.regions
    force_recovery(north, north.take_snapshot())

    resend_records(grid, excluded=[south])

    assert not is_rebuilding(north)


@mark_known_issue("only the lost disks and the site have the refusal")
def test_uncommitted_acceptance_of_an_unreported_refusal_is_not_settled():
    grid = ScriptedGrid()
    north, _, _ = grid.regions
    request = grid.create_request(SOUTH, 300_000)
    north.submit(request)
    with Survivor(north) as survivor:
        collect_votes(grid)
    north.time_out(request)

    survivor.force_recovery()
    resend_records(grid)

    assert north.get_status(request) != Status.ACCEPTED


@mark_known_issue("KR9: only the lost log and the site have the cancellation")
def test_cancellation_that_no_other_region_received_stays_final():
    grid = ScriptedGrid()
    north, _, south = grid.regions
    request = grid.book_shift(north, south, 1000)
    backup = north.take_snapshot()
    north.submit(request, Kind.CANCEL)

    force_recovery(north, backup)
    resend_records(grid)

    assert north.get_status(request) in (Status.CANCELLING, Status.CANCELLED)
