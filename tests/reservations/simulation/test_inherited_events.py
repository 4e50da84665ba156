"""The feed of a source has each event of an inherited hold once, and in order."""

import pytest

from cerise.protocol.codes import Kind, Status
from cerise.protocol.control import ReadEvents
from cerise.protocol.records import SHIFT_DTYPE, view_records
from cerise.reservations.queries.jobs import create_job
from tests.reservations.simulation.grid import SimulatedGrid
from tests.reservations.simulation.scenario import run_random_scenario
from tests.reservations.simulation.test_early_responses import accept_and_lose_votes, heal_and_check
from tests.reservations.support import NORTH, NORTH_TO_CENTRAL, SOUTH


def read_statuses(grid, cursor):
    page = create_job(grid.get_machine(NORTH), ReadEvents(cursor=cursor))()
    return view_records(page.rows, SHIFT_DTYPE)["status"].tolist(), page.next_cursor


@pytest.mark.parametrize("ending", [Status.CANCELLED, Status.REVOKED])
def test_ending_before_the_last_vote_is_reported_once(ending):
    grid = SimulatedGrid(0)
    shift = accept_and_lose_votes(grid)
    if ending == Status.CANCELLED:
        grid.submit(shift, Kind.CANCEL)
    else:
        grid.control_room.set_limit(NORTH_TO_CENTRAL, 0)
    grid.simulation.run_for(1)
    early_statuses, cursor = read_statuses(grid, 0)

    heal_and_check(grid)

    assert early_statuses + read_statuses(grid, cursor)[0] == [Status.ACCEPTED, ending]
    assert read_statuses(grid, 0)[0] == [Status.ACCEPTED, ending]


def test_ending_is_reported_when_a_forced_recovery_loses_the_last_vote():
    grid = SimulatedGrid(0)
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


def test_ending_of_a_restored_inherited_hold_is_settled_once():
    # In this seed, a report ends an inherited hold, and its votes stop counting after a snapshot.
    assert run_random_scenario(34700059)["forced_recovery"] == 1
