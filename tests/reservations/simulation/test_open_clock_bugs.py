"""Open bugs: wrong clocks that a region cannot tell from right ones."""

import pytest

from cerise.protocol.codes import Kind, Status
from cerise.raft.core.clock import MAX_TIME_ERROR_MS, LogClock
from tests.reservations.simulation.clock_scenario import HOUR_MS, set_clocks
from tests.reservations.simulation.grid import SimulatedGrid
from tests.reservations.simulation.test_wrong_clocks import (
    adopt_wrong_time,
    book_shift,
    get_time_error_ms,
    restart_nodes,
)
from tests.reservations.support import NORTH
from tests.reservations.test_known_line_issues import mark_known_issue
from tests.simulation.node import START_WALL_TIME_MS


@pytest.fixture
def grid():
    return SimulatedGrid(0)


@mark_known_issue("KR15: log time never decreases")
def test_region_that_was_ahead_serves_after_its_clocks_are_corrected(grid):
    adopt_wrong_time(grid, NORTH, 2 * HOUR_MS)
    set_clocks(grid.simulation.nodes, 0)
    grid.simulation.run_for(4.0)

    book_shift(grid)


@mark_known_issue("regions that boot at the same wrong time confirm each other")
def test_alliance_that_boots_with_slow_clocks_does_not_cancel_a_finished_shift(grid):
    shift = book_shift(grid)
    for node in grid.simulation.nodes:
        node.crash(is_power_loss=True)
    set_clocks(grid.simulation.nodes, -HOUR_MS)
    restart_nodes(grid, grid.simulation.nodes, outage_seconds=3600)
    grid.simulation.run_for(1.0)

    grid.submit(shift, Kind.CANCEL)
    grid.simulation.run_for(0.5)

    assert shift.last_status not in (Status.CANCELLING, Status.CANCELLED)


@mark_known_issue("KR18: an unreported pause looks like a wrong step of every wall clock")
def test_alliance_catches_up_after_an_unreported_pause(grid):
    set_clocks(grid.simulation.nodes, 3 * HOUR_MS)

    grid.simulation.run_for(3.5)

    assert abs(get_time_error_ms(grid) - 3 * HOUR_MS) < 1000


@mark_known_issue("KR19: the clock slews toward the wall clocks by up to 1%")
def test_common_drift_of_the_wall_clocks_is_not_followed():
    clock = LogClock(member_count=3, now=0.0)
    for now in range(7200):
        for slot in range(3):
            clock.record_wall_time(now, slot, START_WALL_TIME_MS + 1009 * now)
        clock.compare_wall_clocks(now, log_time_ms=0)

    assert abs(clock.get_time_ms(7200) - START_WALL_TIME_MS - 7_200_000) <= MAX_TIME_ERROR_MS
