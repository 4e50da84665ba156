"""A forced recovery from a disk and a manifest that are older than a line (version 5)."""

from cerise.protocol.codes import Status
from tests.reservations.simulation.grid import START_INTERVAL, SimulatedGrid
from tests.reservations.support import CHAIN, NORTH, SOUTH, create_alliance

NORTH_TO_SOUTH = 2 * len(CHAIN)


def install_alliance(grid, alliance):
    grid.alliance = alliance
    for node in grid.simulation.nodes:
        node.application.update_alliance(alliance)
    grid.simulation.run_for(1)


def test_restored_shift_is_booked_on_a_line_that_the_backup_lacks():
    grid = SimulatedGrid(0, active_version=5)
    old_alliance, survivor = grid.alliance, grid.groups[NORTH].nodes[0]
    old_disk = survivor.copy_disk()
    new_alliance = create_alliance(lines=(*CHAIN, (NORTH, SOUTH)), revision=2, active_version=5)
    install_alliance(grid, new_alliance)
    shift = grid.request_shift(NORTH, SOUTH, 300_000)
    grid.simulation.run_for(0.5)
    assert (shift.last_status, shift.route) == (Status.ACCEPTED, (NORTH_TO_SOUTH,))

    grid.alliance = old_alliance
    grid.force_recovery(NORTH, survivor, old_disk)
    grid.simulation.run_for(3)
    install_alliance(grid, new_alliance)
    grid.simulation.run_until(lambda: not grid.get_machine(NORTH).get_register("rebuilding_mask"))

    lines = grid.get_machine(NORTH).lines
    cells = lines.read_cells(NORTH_TO_SOUTH, START_INTERVAL + 2, START_INTERVAL + 3)
    assert cells["booked_kw"].tolist() == [300_000]
