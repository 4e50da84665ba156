"""The messages that have waited for a region reach it at a pace that it can read rows for."""

import numpy as np
import pytest

from cerise.protocol.codes import Kind
from tests.reservations.simulation.grid import SimulatedGrid
from tests.reservations.support import CENTRAL, NORTH, change_fields, create_request, shrink_store


# The window grows with the round trip, whose first sample includes up to one heartbeat.
@pytest.mark.parametrize(
    ("latency_seconds", "shift_count", "max_window_count"),
    [(0.0005, 3000, 1500), (None, 16_000, 2666)],
)
@shrink_store()
def test_cancellations_for_a_returning_region_are_sent_a_few_at_a_time(
    latency_seconds, shift_count, max_window_count
):
    grid = SimulatedGrid(0, snapshot_interval_seconds=0.4)
    if latency_seconds:
        grid.simulation.network.remote_latency_seconds = latency_seconds
    simulation, replica = grid.simulation, grid.groups[NORTH].get_leader().application
    replica.host.send_to_gateway = lambda *_arguments: None
    request = create_request(grid.get_time_ms(), CENTRAL, 1, grid.get_current_interval() + 2)
    requests = change_fields(request.repeat(shift_count), id_low=np.arange(shift_count))
    replica.handle_requests(0, requests.tobytes())
    simulation.run_for(0.2)
    for node in grid.groups[CENTRAL].nodes:
        node.crash()
    replica.handle_requests(0, change_fields(requests, kind=Kind.CANCEL).tobytes())
    simulation.run_for(5)
    assert replica.machine.get_register("open_count") == shift_count

    for node in grid.groups[CENTRAL].nodes:
        node.start()
    simulation.run_until(lambda: replica.peers.count_backlog(CENTRAL) < shift_count)

    assert replica.peers.count_backlog(CENTRAL) > shift_count - max_window_count
    simulation.run_until(lambda: replica.machine.get_register("open_count") == 0)
