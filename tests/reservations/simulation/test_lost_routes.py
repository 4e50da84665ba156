"""Every region of a route loses the same shift, one of them by a rollback."""

import pytest

from cerise.reservations.recovery.phases import Phase
from tests.reservations.simulation.grid import SimulatedGrid
from tests.reservations.simulation.test_cold_start import (
    copy_disks,
    get_rejection_cause,
    request_shift,
    roll_back_central,
)
from tests.reservations.simulation.test_simulation import copy_first_disk
from tests.reservations.support import CENTRAL, NORTH, SOUTH


@pytest.mark.parametrize("has_later_message", [False, True])
def test_route_that_one_region_lost_and_the_other_rolled_back_awaits_its_owners(has_later_message):
    """Only a later message to north reveals the rollback. Otherwise both are recovered at once."""
    grid = SimulatedGrid(0)
    # The exports that it compares are incomplete in this test.
    grid._settlement.record_exports = lambda *_: ()
    disks, backup = copy_disks(grid), copy_first_disk(grid, SOUTH)
    request_shift(grid, SOUTH, CENTRAL)
    if has_later_message:
        request_shift(grid, CENTRAL, NORTH)
    for node in grid.groups[SOUTH].nodes:
        node.crash()
    roll_back_central(grid, disks)
    if not has_later_message:
        grid.force_recovery(CENTRAL, grid.groups[CENTRAL].nodes[0], disks[0])

    grid.force_recovery(*backup)
    grid.simulation.run_for(3)
    if has_later_message:
        assert get_rejection_cause(grid) == "rolled_back"
        grid.force_recovery(CENTRAL, grid.groups[CENTRAL].nodes[0], disks[0])
    grid.simulation.run_for(5)

    phases = {grid.get_machine(region).recovery.phase for region in (CENTRAL, SOUTH)}
    assert phases == {Phase.AWAITING_CONFIRMATION}
