"""A region that was forced to recover from an old state rebuilds its bookings from its peers."""

import pytest

from cerise.reservations.codes import Kind, Reason, Status
from tests.reservations.scripted import ScriptedGrid
from tests.reservations.support import CENTRAL_TO_SOUTH, NORTH_TO_CENTRAL, SOUTH


@pytest.fixture
def grid():
    return ScriptedGrid()


def force_recovery(region, snapshot):
    region.restore_snapshot(snapshot)
    region.epoch += 1
    region.commit()


def resend_records(grid, excluded=()):
    grid.exchange_messages(excluded)
    for region in grid.regions:
        region.run_bulk_work()
    grid.exchange_messages(excluded)


@pytest.mark.parametrize("lost_index", range(3))
def test_lost_acceptances_and_cancellations_are_rebuilt(grid, lost_index):
    north, central, south = grid.regions
    cancelled = grid.book_shift(north, south, 7)
    snapshot = grid.regions[lost_index].take_snapshot()
    north.submit(cancelled, Kind.CANCEL)
    accepted = grid.book_shift(north, south, 300_000)

    force_recovery(grid.regions[lost_index], snapshot)
    resend_records(grid)

    assert (north.get_status(accepted), north.get_status(cancelled)) == (
        Status.ACCEPTED,
        Status.CANCELLED,
    )
    assert (
        north.get_reserved_kw(NORTH_TO_CENTRAL)
        == central.get_reserved_kw(CENTRAL_TO_SOUTH)
        == 300_000
    )
    assert grid.count_open_shifts() == 0
    grid.book_shift(north, south, 100_000)


def test_lines_stay_closed_until_every_peer_has_resent(grid):
    north, central, south = grid.regions
    snapshot = central.take_snapshot()
    grid.book_shift(north, south, 400_000)
    force_recovery(central, snapshot)
    request = grid.create_request(SOUTH, 1000)

    resend_records(grid, excluded=[north])
    assert central.submit(request)[["status", "reason"]].item() == (
        Status.REJECTED,
        Reason.REBUILDING,
    )
    resend_records(grid)
    assert central.submit(request)[["status", "reason"]].item() == (Status.REFUSED, Reason.CAPACITY)


@pytest.mark.parametrize("has_hold", [True, False])
def test_shift_whose_acceptance_reached_only_its_site_keeps_its_capacity(grid, has_hold):
    north, central, south = grid.regions
    request = grid.create_request(SOUTH, 300_000)
    snapshot = north.take_snapshot()
    north.submit(request)
    if has_hold:
        snapshot = north.take_snapshot()
    for participant in (central, south):
        north.send_to(participant)
        participant.send_to(north)
    assert north.get_last_answer(request)["status"] == Status.ACCEPTED

    force_recovery(north, snapshot)
    resend_records(grid)

    assert north.revocations[0][["status", "reason"]].item() == (
        Status.REVOKED,
        Reason.REGION_RECOVERED,
    )
    assert (
        north.get_reserved_kw(NORTH_TO_CENTRAL)
        == central.get_reserved_kw(CENTRAL_TO_SOUTH)
        == 300_000
    )
    north.submit(request, Kind.ACKNOWLEDGE_REVOCATION)
    grid.exchange_messages()
    assert north.get_reserved_kw(NORTH_TO_CENTRAL) == central.get_reserved_kw(CENTRAL_TO_SOUTH) == 0
    assert grid.count_open_shifts() == 0


def test_hold_of_a_forgotten_refusal_is_released_and_creates_no_shift(grid):
    north, central, _ = grid.regions
    request = grid.create_request(SOUTH, 300_000)
    north.submit(request)
    north.send_to(central)
    snapshot = central.take_snapshot()
    north.time_out(request)
    grid.time_ms += 3_700_000
    grid.exchange_messages()

    force_recovery(central, snapshot)
    resend_records(grid)

    assert north.get_status(request) == Status.FORGOTTEN
    assert grid.count_open_shifts() == 0


def test_lost_vote_is_not_counted(grid):
    north, central, south = grid.regions
    snapshot = central.take_snapshot()
    request = grid.create_request(SOUTH, 300_000)
    north.submit(request)
    grid.exchange_messages(excluded=[south])
    force_recovery(central, snapshot)

    central.send_to(north)
    north.run_bulk_work()
    grid.exchange_messages(excluded=[central])
    resend_records(grid)

    assert north.get_status(request) == Status.REFUSED
    assert grid.count_open_shifts() == 0
