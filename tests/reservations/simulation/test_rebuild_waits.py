"""A recovered region decides nothing while any other region may have records that it lacks."""

from cerise.protocol.codes import Kind, Status
from cerise.reservations.node.control_service import get_status
from cerise.reservations.node.metrics import describe_replica
from tests.reservations.simulation.grid import SimulatedGrid
from tests.reservations.simulation.test_simulation import isolate_region
from tests.reservations.support import CENTRAL, SOUTH


def test_rebuild_awaits_an_unreachable_region_and_names_it():
    """Only south knows that central has accepted this shift, and has booked its line."""
    grid = SimulatedGrid(0)
    survivor = grid.groups[CENTRAL].nodes[0]
    old_disk = survivor.copy_disk()
    shift = grid.request_shift(CENTRAL, SOUTH, 300_000)
    grid.simulation.run_for(0.5)
    isolate_region(grid, SOUTH)
    grid.force_recovery(CENTRAL, survivor, old_disk)
    grid.simulation.run_for(5)

    grid.submit(shift, Kind.LOOKUP)
    second_shift = grid.request_shift(CENTRAL, SOUTH, 300_000)
    grid.simulation.run_for(0.5)
    status = describe_replica(grid.groups[CENTRAL].get_leader().application)

    assert (status["rejection_cause"], status["awaited_regions"]) == ("rebuilding", ["region2"])
    assert "region2" in get_status(grid.groups[CENTRAL].get_leader().application).action
    assert (shift.last_status, second_shift.last_status) == (Status.REJECTED, Status.REJECTED)
    grid.simulation.network.heal()
    grid.simulation.run_for(3)
    assert (shift.last_status, second_shift.last_status) == (Status.ACCEPTED, Status.REFUSED)
