"""A region whose log time is ahead changes nothing, and keeps its earlier final responses."""

import pytest

from cerise.errors import UnavailableError
from cerise.protocol.codes import Kind, Reason, Status
from cerise.protocol.control import SetLimit
from cerise.raft.core.clock import MAX_TIME_ERROR_MS
from tests.reservations.exports import read_export
from tests.reservations.simulation.clock_scenario import HOUR_MS, confirm_time, set_clocks
from tests.reservations.simulation.grid import SimulatedGrid
from tests.reservations.simulation.test_line_changes import call_leader
from tests.reservations.simulation.test_wrong_clocks import (
    adopt_wrong_time,
    book_shift,
    get_clock_state,
)
from tests.reservations.support import NORTH, SOUTH, create_change


@pytest.fixture
def grid():
    return SimulatedGrid(0)


def correct_clocks(grid):
    set_clocks(grid.simulation.nodes, 0)
    grid.simulation.run_for(4.0)


@pytest.mark.parametrize("kind", [Kind.RESERVE, Kind.CANCEL, Kind.LOOKUP])
def test_region_that_is_ahead_rejects_requests_and_limits(grid, kind):
    old_shift = book_shift(grid)
    expected_export = read_export(grid.get_machine(NORTH))
    adopt_wrong_time(grid, NORTH, 2 * HOUR_MS)
    correct_clocks(grid)

    shifts = [grid.submit(x, kind) for x in (old_shift, grid.create_shift(NORTH, SOUTH, 1))]
    grid.simulation.run_for(0.3)
    result = call_leader(grid, create_change(SetLimit, limit_kw=0, curtail=True), region=NORTH)

    assert [shift.last_status for shift in shifts] == 2 * [Status.REJECTED]
    assert isinstance(result, UnavailableError) and "ahead" in str(result)
    assert read_export(grid.get_machine(NORTH)) == expected_export


def test_region_that_was_ahead_serves_after_its_clocks_are_corrected(grid):
    set_clocks(grid.groups[NORTH].nodes, 2 * HOUR_MS)
    grid.simulation.run_for(0.1)
    assert not confirm_time(grid, NORTH, 2 * HOUR_MS, hears_peers=True)
    grid.simulation.run_for(0.6)

    correct_clocks(grid)

    book_shift(grid)


def test_refusal_by_a_wrong_time_stays_final_after_the_correction(grid):
    adopt_wrong_time(grid, NORTH, 600_000)
    shift = grid.request_shift(NORTH, SOUTH, 1, grid.get_current_interval() + 6)
    grid.simulation.run_for(0.2)
    assert shift.first_response[["status", "reason"]].item() == (Status.REFUSED, Reason.EXPIRED)
    correct_clocks(grid)

    grid.submit(shift)
    grid.simulation.run_for(0.3)

    assert shift.statuses == {Status.REFUSED}


def test_region_that_is_ahead_serves_once_the_clocks_approach_its_log_time(grid):
    adopt_wrong_time(grid, NORTH, MAX_TIME_ERROR_MS + 3000)
    correct_clocks(grid)
    assert get_clock_state(grid) == "ahead"

    grid.simulation.run_for(3.0)

    book_shift(grid)
