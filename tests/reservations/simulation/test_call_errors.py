"""A leader that cannot write its first batch names the cause in its errors."""

from cerise.protocol.control import ListShifts
from cerise.reservations.node.control_service import handle_call
from tests.reservations.simulation.grid import SimulatedGrid
from tests.reservations.support import NORTH


def test_every_error_of_a_recovered_leader_names_the_rebuild():
    grid = SimulatedGrid(0)
    grid.simulation.run_for(1)
    north, *peers = grid.groups
    for group in peers:
        for node in group.nodes:
            node.crash()
    grid.force_recovery(NORTH, north.nodes[0], north.nodes[0].copy_disk())
    grid.simulation.run_until(north.get_leader)
    errors = []

    for _ in range(40):
        handle_call(north.get_leader().application, ListShifts(), errors.append)
        grid.simulation.run_for(0.1)

    assert len(errors) == 40
    assert all("rebuilding its bookings" in str(error) for error in errors)
    assert "time is not confirmed" in str(errors[0])
    assert "time is not confirmed" not in str(errors[-1])
