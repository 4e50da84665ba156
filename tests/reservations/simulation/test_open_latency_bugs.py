"""Late decisions. Each test has a passing case that differs only by the cause."""

from dataclasses import replace

import numpy as np
import pytest

from cerise.protocol.codes import Status
from cerise.reservations.state.entry_codec import measure_entry
from tests.reservations.simulation.grid import SimulatedGrid
from tests.reservations.simulation.test_open_stall_bugs import expect_failure
from tests.reservations.support import (
    CENTRAL,
    NORTH,
    SOUTH,
    change_fields,
    create_request,
)

DEADLINE_SECONDS = 0.2


@pytest.mark.parametrize(
    "batch_size", [1000, expect_failure(4096, "KR43: full entries raise the election timeout")]
)
def test_failover_is_timely_beside_a_site_that_sends_batches(batch_size):
    grid = SimulatedGrid(0)
    for node in grid.simulation.nodes:
        # As in a server.
        node.raft.state.options = replace(node.raft.state.options, measure_entry=measure_entry)
    leader = grid.groups[NORTH].get_leader()
    leader.application.host.send_to_gateway = lambda *_arguments: None
    for index in range(3):
        start = grid.get_current_interval() + 2
        request = create_request(grid.get_time_ms(), CENTRAL, 1, start, operator_index=1)
        ids = index * batch_size + np.arange(batch_size)
        requests = change_fields(request.repeat(batch_size), id_low=ids)
        leader.application.handle_requests(0, requests.tobytes())
        grid.simulation.run_for(0.5)

    leader.pause()
    shift = grid.request_shift(NORTH, SOUTH, 1)
    grid.simulation.run_for(1.0)

    assert shift.last_status == Status.ACCEPTED
    assert shift.answer_seconds < DEADLINE_SECONDS
