"""A rebuilding region reports a shift as replaced only once every peer has reported."""

import pytest

from cerise.protocol.codes import Status
from tests.reservations.simulation.grid import SimulatedGrid
from tests.reservations.support import CENTRAL, NORTH, SOUTH


@pytest.mark.parametrize("has_reconnection", [False, True])
def test_restored_replacement_is_pushed_when_the_rebuild_ends(has_reconnection):
    grid = SimulatedGrid(0)
    grid.acknowledges_revocations = False
    simulation, survivor = grid.simulation, grid.groups[NORTH].nodes[0]
    base = grid.request_shift(NORTH, CENTRAL, 1000)
    simulation.run_for(0.5)
    old_disk = survivor.copy_disk()
    grid.request_shift(NORTH, CENTRAL, 500, replaces=base.request)
    simulation.run_for(1)
    base.statuses.remove(Status.REVOKED)

    simulation.network.isolate(node.name for node in grid.groups[SOUTH].nodes)
    grid.force_recovery(NORTH, survivor, old_disk)
    simulation.run_for(3)
    if has_reconnection:
        grid.gateways[NORTH][0].reconnect()
    simulation.run_for(0.5)
    assert grid.get_machine(NORTH).recovery.awaited_mask == 1 << SOUTH
    assert base.statuses == {Status.ACCEPTED}

    simulation.network.heal()
    simulation.run_for(3)
    assert base.statuses == {Status.ACCEPTED, Status.REVOKED}
