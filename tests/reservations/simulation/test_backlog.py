"""The messages that have waited for a region reach it at a pace that it can read rows for."""

import numpy as np

from cerise.protocol.codes import Kind
from tests.reservations.simulation.grid import SimulatedGrid
from tests.reservations.support import CENTRAL, NORTH, change_fields, create_request, shrink_store


@shrink_store()
def test_cancellations_for_a_returning_region_are_sent_a_few_at_a_time():
    grid = SimulatedGrid(0, snapshot_interval_seconds=0.4)
    simulation, replica = grid.simulation, grid.groups[NORTH].get_leader().application
    replica.host.send_to_gateway = lambda *_arguments: None
    request = create_request(grid.get_time_ms(), CENTRAL, 1, grid.get_current_interval() + 2)
    requests = change_fields(request.repeat(16_000), id_low=np.arange(16_000))
    replica.handle_requests(0, requests.tobytes())
    simulation.run_for(0.2)
    for node in grid.groups[CENTRAL].nodes:
        node.crash()
    replica.handle_requests(0, change_fields(requests, kind=Kind.CANCEL).tobytes())
    simulation.run_for(5)
    assert replica.machine.get_register("open_count") == 16_000

    for node in grid.groups[CENTRAL].nodes:
        node.start()
    simulation.run_until(lambda: replica.peers.count_backlog(CENTRAL) < 16_000)

    # A sixth of the backlog is the window for a round trip of 45 ms.
    assert replica.peers.count_backlog(CENTRAL) > 16_000 * 5 // 6
    simulation.run_until(lambda: replica.machine.get_register("open_count") == 0)
