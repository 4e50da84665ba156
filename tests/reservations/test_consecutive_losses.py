"""An answered outcome survives any series of losses in which each recovery ends before the next."""

import pytest

from cerise.protocol.codes import Kind, Status
from tests.reservations.exports import check_totals
from tests.reservations.recovery import force_recovery
from tests.reservations.scripted import ScriptedGrid
from tests.reservations.support import CENTRAL, NORTH, SOUTH
from tests.reservations.test_protection import (
    TIMEOUT,
    create_timeout,
    exchange_chunks,
    finish_rebuild,
    for_each_release,
    get_answer,
)
from tests.reservations.test_uncommitted_entries import list_reserved_kw

for_each_order = pytest.mark.parametrize(
    "lost_indexes", [[CENTRAL, SOUTH, NORTH], [NORTH, SOUTH, CENTRAL, NORTH] * 2], ids=str
)


def discard_disks_in_turn(grid, lost_indexes):
    for index in lost_indexes:
        force_recovery(grid.regions[index], None)
        finish_rebuild(grid)
        assert grid.regions[index].machine.recovery.phase == "serving"


@for_each_release
@for_each_order
def test_release_survives_the_loss_of_its_participant_and_then_its_source(
    create_release, lost_indexes
):
    grid = ScriptedGrid()
    north = grid.regions[NORTH]
    request, _ = create_release(grid)
    grid.exchange_messages()
    expected = get_answer(north, request)

    discard_disks_in_turn(grid, lost_indexes)

    assert get_answer(north, request) == expected
    assert get_answer(north, request, Kind.RESERVE) == expected
    for region in grid.regions:
        check_totals(region.machine)


@for_each_order
@pytest.mark.parametrize("options", [{}, {"min_power_kw": 1, "alternatives": [CENTRAL]}], ids=str)
@pytest.mark.parametrize("holder_count", [0, 1])
def test_timeout_that_a_recovery_derived_survives_later_losses(lost_indexes, options, holder_count):
    grid = ScriptedGrid()
    north, central, _ = grid.regions
    north.submit(request := grid.create_request(SOUTH, 300_000, **options))
    if holder_count:
        north.send_to(central)
    force_recovery(north, north.take_snapshot())
    finish_rebuild(grid)
    assert get_answer(north, request) == TIMEOUT

    discard_disks_in_turn(grid, lost_indexes)

    assert get_answer(north, request) == TIMEOUT
    assert get_answer(north, request, Kind.RESERVE) == TIMEOUT
    assert not any(list_reserved_kw(grid))
    assert grid.count_open_shifts() == 0


@for_each_order
@pytest.mark.parametrize("kind", [Kind.TIME_OUT, Kind.CANCEL])
def test_outcome_that_only_a_witness_has_survives_consecutive_losses(lost_indexes, kind):
    grid = ScriptedGrid()
    north, _, south = grid.regions
    request = grid.create_request(CENTRAL, 1000)
    if kind == Kind.TIME_OUT:
        north.submit(request)
        north.time_out(request, responsive_peers=[SOUTH])
    else:
        north.submit(request, kind, responsive_peers=[SOUTH])
    exchange_chunks(north, south)
    expected = get_answer(north, request)

    discard_disks_in_turn(grid, lost_indexes)

    assert get_answer(north, request, Kind.RESERVE) == expected


def test_timeout_whose_abort_was_lost_with_its_participant_survives_the_loss_of_its_source():
    grid = ScriptedGrid()
    request, _ = create_timeout(grid)

    discard_disks_in_turn(grid, [CENTRAL, NORTH])

    assert get_answer(grid.regions[NORTH], request) == TIMEOUT


def test_timeout_on_a_rolled_back_disk_is_not_resent_to_a_participant_that_holds_the_shift():
    grid = ScriptedGrid()
    north, central, _ = grid.regions
    force_recovery(central, None)
    finish_rebuild(grid)
    north.submit(request := grid.create_request(CENTRAL, 1000))
    backup = north.take_snapshot()
    exchange_chunks(north, central)
    assert north.get_status(request) == Status.ACCEPTED
    north.restore_snapshot(backup)
    north.time_out(request)
    north.machine.recovery.halt()

    force_recovery(north, north.take_snapshot())
    # A resend waits for the peer's request.
    grid.exchange_messages()
    north.run_bulk_work()
    finish_rebuild(grid)

    assert north.get_status(request) == Status.ACCEPTED
