"""What a leader does when its queue of frames has no room."""

from cerise.protocol.codes import Status
from cerise.protocol.control import SetLimit
from tests.reservations.simulation.grid import SimulatedGrid
from tests.reservations.simulation.test_line_changes import call_leader
from tests.reservations.support import NORTH, NORTH_TO_CENTRAL, SOUTH, create_change


def test_revocation_that_found_no_room_reaches_the_gateways_later():
    grid = SimulatedGrid(0)
    grid.acknowledges_revocations = False
    shift = grid.request_shift(NORTH, SOUTH, 300_000)
    grid.simulation.run_for(0.5)
    replica = grid.groups[NORTH].get_leader().application
    path, frames, masks = replica.leader.path, replica.host.frames, []
    deliver_entry, flush_frames = path.deliver_entry, replica.host.flush_frames

    def deliver_without_room(*arguments):
        frames.used_sizes[0], replica.host.flush_frames = len(frames.data), lambda: None
        deliver_entry(*arguments)
        frames.used_sizes[0], replica.host.flush_frames = 0, flush_frames
        masks.append(path.registers.incomplete_gateway_mask)

    path.deliver_entry = deliver_without_room
    change = create_change(SetLimit, direction=NORTH_TO_CENTRAL, limit_kw=0, curtail=True)
    call_leader(grid, change, region=NORTH)
    grid.simulation.run_for(0.5)

    assert 0b11 in masks
    assert Status.REVOKED in shift.statuses
