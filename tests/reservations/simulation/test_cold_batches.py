"""Which requests wait for a replacement whose base must be read from disk."""

import pytest

from cerise.protocol.codes import Reason, Status
from cerise.protocol.replica_wire import CONTINUES_BATCH_MASK
from tests.reservations.simulation.grid import SimulatedGrid
from tests.reservations.simulation.nodes import SimulatedHost
from tests.reservations.simulation.test_cold_shifts import record_responses, stall_reads
from tests.reservations.support import NORTH, SOUTH, change_fields, shrink_store


@pytest.fixture
def grid(monkeypatch):
    monkeypatch.setattr(SimulatedHost, "get_read_budget", lambda _host: 0)
    with shrink_store():
        yield SimulatedGrid(0, snapshot_interval_seconds=0.4, admission_window_seconds=1)


@pytest.fixture
def replacement(grid):
    """An unsent replacement, whose base takes a second to read."""
    base = grid.request_shift(NORTH, SOUTH, 1)
    grid.simulation.run_for(2.5)
    stall_reads(grid.groups[NORTH].nodes, 1.0)
    return grid.create_shift(NORTH, SOUTH, 2, replaces=base.request)


def encode_batch(first, *others):
    marked = [change_fields(request, route_mask=CONTINUES_BATCH_MASK) for request in others]
    return b"".join(request.tobytes() for request in (first, *marked))


def test_other_requests_of_the_site_in_the_same_frame_do_not_wait(grid, replacement):
    shifts = [grid.create_shift(NORTH, SOUTH, 1) for _ in range(3)]
    single, *batch = (shift.request for shift in shifts)
    frame = encode_batch(replacement.request) + encode_batch(single) + encode_batch(*batch)

    grid.groups[NORTH].get_leader().application.handle_requests(0, frame)
    grid.simulation.run_for(0.06)

    assert [shift.statuses for shift in shifts] == 3 * [{Status.ACCEPTED}]
    assert not replacement.statuses


def test_batch_that_the_search_queue_splits_stays_behind_the_replacement(grid, replacement):
    leader = grid.groups[NORTH].get_leader().application
    responses = record_responses(leader)
    requests = [
        change_fields(grid.create_shift(NORTH, SOUTH, 1).request, interval_count=480)
        for _ in range(999)
    ]

    leader.handle_requests(0, encode_batch(replacement.request, *requests))
    grid.simulation.run_for(0.5)

    assert {int(response["reason"]) for response in responses} <= {Reason.OVERLOADED}
