"""An inherited hold is settled, and each feed has each of its events once and in order."""

import numba
import pytest
from msgspec.structs import replace

from cerise.protocol.codes import Kind, Status
from cerise.protocol.control import ReadEvents, ShiftFilter
from cerise.protocol.records import SHIFT_DTYPE, view_records
from cerise.reservations.legacy.inheritance import inherit_holds, stop_counting_votes
from cerise.reservations.queries.jobs import create_job
from tests.reservations.exports import check_totals, read_export
from tests.reservations.recovery import force_recovery, recover_without_loss, resend_records
from tests.reservations.scripted import ScriptedGrid
from tests.reservations.simulation.grid import SimulatedGrid
from tests.reservations.simulation.test_early_responses import accept_and_lose_votes, heal_and_check
from tests.reservations.support import CENTRAL, CENTRAL_TO_SOUTH, NORTH, NORTH_TO_CENTRAL, SOUTH


def read_statuses(grid, cursor, region=NORTH):
    """Read the feed of the source's own shifts, or that of the transit line."""
    shift_filter = ShiftFilter(direction=CENTRAL_TO_SOUTH if region == CENTRAL else None)
    page = create_job(grid.get_machine(region), ReadEvents(filter=shift_filter, cursor=cursor))()
    return view_records(page.rows, SHIFT_DTYPE)["status"].tolist(), page.next_cursor


@pytest.mark.parametrize("termination", [Status.CANCELLED, Status.REVOKED])
@pytest.mark.parametrize("region", [NORTH, CENTRAL])
def test_termination_before_the_last_vote_is_reported_once(termination, region):
    grid = SimulatedGrid(0, has_early_responses=True)
    shift = accept_and_lose_votes(grid)
    if termination == Status.CANCELLED:
        grid.submit(shift, Kind.CANCEL)
    else:
        grid.control_room.set_limit(NORTH_TO_CENTRAL, 0)
    grid.simulation.run_for(1)
    early_statuses, cursor = read_statuses(grid, 0, region)

    heal_and_check(grid)

    assert early_statuses + read_statuses(grid, cursor, region)[0] == [Status.ACCEPTED, termination]
    assert read_statuses(grid, 0, region)[0] == [Status.ACCEPTED, termination]


def test_termination_is_reported_when_a_forced_recovery_loses_the_last_vote():
    grid = SimulatedGrid(0, has_early_responses=True)
    survivor = grid.groups[SOUTH].nodes[0]
    old_disk = survivor.copy_disk()
    accept_and_lose_votes(grid)
    grid.control_room.set_limit(NORTH_TO_CENTRAL, 0)
    grid.simulation.run_for(1)
    grid.request_shift(NORTH, SOUTH, 1)
    grid.simulation.run_for(0.3)
    early_statuses, cursor = read_statuses(grid, 0)
    grid.force_recovery(SOUTH, survivor, old_disk)
    grid.control_room.confirm_lines(SOUTH)

    heal_and_check(grid)

    actual = early_statuses + read_statuses(grid, cursor)[0]
    assert actual.count(Status.REVOKED) == 1
    assert sorted(actual) == sorted(read_statuses(grid, 0)[0])


def test_transit_feed_reports_a_termination_that_a_no_vote_follows():
    grid = ScriptedGrid()
    north, central, south = grid.regions
    request = grid.create_request(SOUTH, 1)
    north.submit(request)
    inherit_holds(north.machine.arrays)
    north.submit(request, Kind.CANCEL)
    grid.exchange_messages(excluded=(south,))
    call = ReadEvents(filter=ShiftFilter(direction=CENTRAL_TO_SOUTH), cursor=0)
    first_page = create_job(central.machine, call)()

    # A region that marks itself as unreachable votes no.
    south.commit(chunks=[north.create_chunk(south)], unreachable_mask=1 << SOUTH)
    grid.exchange_messages()

    second_page = create_job(central.machine, replace(call, cursor=first_page.next_cursor))()
    rows = view_records(first_page.rows + second_page.rows, SHIFT_DTYPE)
    assert (rows["status"].tolist(), grid.count_open_shifts()) == ([Status.CANCELLED], 0)


@pytest.mark.parametrize("is_cancelled", [False, True])
def test_accepted_shift_is_settled_when_a_forced_recovery_loses_its_vote(is_cancelled):
    grid = SimulatedGrid(0, has_early_responses=True)
    survivor = grid.groups[SOUTH].nodes[0]
    old_disk = survivor.copy_disk()
    shift = accept_and_lose_votes(grid)
    if is_cancelled:
        grid.submit(shift, Kind.CANCEL)
    grid.simulation.run_for(0.1)
    grid.force_recovery(SOUTH, survivor, old_disk)
    grid.control_room.confirm_lines(SOUTH)

    heal_and_check(grid)

    assert shift.request["id_low"].item() in read_export(grid.get_machine(NORTH))


def test_recovered_participant_repeats_the_power_that_it_granted():
    grid = ScriptedGrid()
    north, central, south = grid.regions
    grid.book_shift(central, south, 150_000)
    request = grid.create_request(SOUTH, 300_000, min_power_kw=1)
    north.submit(request)
    north.send_to(central)
    inherit_holds(north.machine.arrays)

    recover_without_loss(grid, central)

    assert north.submit(request, Kind.LOOKUP)["power_kw"] == 250_000
    for region in grid.regions:
        assert read_export(region.machine)[request["id_low"].item()].status == Status.REVOKED


@numba.njit
def stop_counting_votes_of_first_row(state):
    stop_counting_votes(state, state.table.rows[0])


@pytest.mark.parametrize("stops_counting_votes", [False, True])
def test_termination_of_a_restored_inherited_hold_is_settled_once(stops_counting_votes):
    """A report adds the acceptance to an ended hold, whose last vote follows a snapshot."""
    grid = ScriptedGrid()
    north, _, south = grid.regions
    request = grid.create_request(SOUTH, 1000)
    north.submit(request)
    inherit_holds(north.machine.arrays)
    north.submit(request, Kind.CANCEL)
    snapshot = north.take_snapshot()
    grid.exchange_messages()
    force_recovery(north, snapshot)
    resend_records(grid, excluded=[south])
    (row,) = north.machine.store.live_rows
    assert row["missing_vote_mask"] and row["decided_timestamp"] and row["ended_timestamp"]
    north.take_snapshot()
    call = ReadEvents(filter=ShiftFilter(), cursor=0)
    first_page = create_job(north.machine, call)()

    if stops_counting_votes:
        # The last vote of this script is a yes, which does not call the subroutine.
        stop_counting_votes_of_first_row(north.machine.arrays)
    resend_records(grid)

    second_page = create_job(north.machine, replace(call, cursor=first_page.next_cursor))()
    rows = view_records(first_page.rows + second_page.rows, SHIFT_DTYPE)
    assert rows["status"].tolist() == [Status.ACCEPTED, Status.CANCELLED]
    assert grid.count_open_shifts() == 0
    for region in grid.regions:
        check_totals(region.machine)
