"""A fault of a minority of a region's replicas starts no cold start."""

import pytest

from cerise.protocol.codes import Status
from cerise.raft.core.messages import VoteRequest
from tests.reservations.simulation.grid import SimulatedGrid
from tests.reservations.simulation.test_cold_start import cut_off_central, request_shift
from tests.reservations.support import CENTRAL, NORTH


@pytest.mark.parametrize("replica_count", [3, 5])
def test_restarted_leader_that_wins_with_the_longest_log_needs_no_peer(replica_count):
    grid = SimulatedGrid(0, replica_count=replica_count)
    leader = grid.groups[CENTRAL].get_leader()
    grid.simulation.network.isolate([leader.name])
    leader.application.leader.update_alliance(grid.alliance)
    grid.simulation.run_for(0.005)
    leader.crash(is_power_loss=True)
    cut_off_central(grid, NORTH)
    # Otherwise the others' election timeouts end first in half of the runs.
    other_names = set(grid.groups[CENTRAL].node_names) - {leader.name}
    grid.simulation.network.should_hold = lambda packet: (
        isinstance(packet.message, VoteRequest) and packet.source in other_names
    )

    leader.start()
    grid.simulation.run_for(1)

    assert grid.groups[CENTRAL].get_leader() is leader
    assert request_shift(grid).statuses == {Status.ACCEPTED}
