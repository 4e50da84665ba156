"""The time in a line report, with which sites compare their clocks."""

import pytest

from cerise.protocol.control import ListLines
from tests.reservations.simulation.clock_scenario import confirm_time
from tests.reservations.simulation.grid import SimulatedGrid
from tests.reservations.simulation.test_line_changes import call_leader
from tests.reservations.simulation.test_wrong_clocks import restart_nodes
from tests.reservations.support import CENTRAL, NORTH, SOUTH


def test_report_after_an_outage_has_the_present_time_or_none():
    grid = SimulatedGrid(0)
    for node in [*grid.groups[NORTH].nodes, *grid.groups[SOUTH].nodes]:
        node.crash()
    restart_nodes(grid, grid.groups[CENTRAL].nodes, outage_seconds=65)

    report = call_leader(grid, ListLines(include_directions=False))
    assert report.log_time_ms < grid.get_time_ms() - 60_000
    assert report.current_time_ms is None

    assert confirm_time(grid, CENTRAL, 0)
    grid.simulation.run_for(0.1)
    report = call_leader(grid, ListLines(include_directions=False))
    assert report.current_time_ms == pytest.approx(grid.get_time_ms(), abs=1000)
