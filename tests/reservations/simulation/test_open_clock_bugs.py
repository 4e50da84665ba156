"""Open bugs: wrong clocks that a region cannot tell from right ones."""

import pytest

from tests.reservations.simulation.clock_scenario import HOUR_MS, set_clocks
from tests.reservations.simulation.grid import SimulatedGrid
from tests.reservations.simulation.test_wrong_clocks import (
    adopt_wrong_time,
    book_shift,
)
from tests.reservations.support import NORTH


@pytest.fixture
def grid():
    return SimulatedGrid(0)


@pytest.mark.xfail(reason="KR15: log time never decreases", raises=AssertionError, strict=True)
def test_region_that_was_ahead_serves_after_its_clocks_are_corrected(grid):
    adopt_wrong_time(grid, NORTH, 2 * HOUR_MS)
    set_clocks(grid.simulation.nodes, 0)
    grid.simulation.run_for(4.0)

    book_shift(grid)
