"""A source's leader that stalls or goes silent costs time, and never a right answer."""

import numpy as np
import pytest

from cerise.native import reference
from cerise.protocol.codes import Status
from tests.reservations.simulation.grid import SimulatedGrid
from tests.reservations.simulation.test_participant_failover import request_around_fault
from tests.reservations.support import CENTRAL, NORTH, SOUTH, change_fields, create_request

DEADLINE_SECONDS = 0.2


@pytest.mark.parametrize("seed", range(3))
@pytest.mark.parametrize(
    ("stall_seconds", "has_election"), [(0.005, False), (0.02, False), (0.08, True), (0.4, True)]
)
def test_stall_of_a_leader_makes_no_decision_late(seed, stall_seconds, has_election):
    grid = SimulatedGrid(seed)
    leader = grid.groups[NORTH].get_leader()

    def stall_leader():
        leader.pause()
        grid.simulation.call_later(stall_seconds, leader.resume)

    statuses, max_seconds = request_around_fault(grid, stall_leader)

    assert (grid.groups[NORTH].get_leader() is not leader) == has_election
    assert statuses == {Status.ACCEPTED}
    assert max_seconds < DEADLINE_SECONDS
    grid.check_final_state()


def test_takeover_needs_neither_a_larger_ring_nor_type_inference(monkeypatch):
    grid = SimulatedGrid(0)
    leader = grid.groups[NORTH].get_leader()
    follower = next(node for node in grid.groups[NORTH].nodes if node is not leader)
    ring, machine = follower.raft.state.log.arrays.ring, follower.application.machine
    monkeypatch.setattr(reference, "_store_functions_by_layout", {})
    machine.refresh_arrays()
    monkeypatch.delattr(reference.numba, "typeof")

    machine.set_gateway_count(2)
    follower.raft.bind_stages(propose=leader.application.leader.path.stages.propose)

    assert follower.raft.state.log.arrays.ring is ring


def request_with_slow_writes(seed, sync_seconds, is_leader_silent):
    """Return the time of the slowest decision. Each write takes half to twice `sync_seconds`."""
    grid = SimulatedGrid(seed)
    for node in grid.simulation.nodes:
        node.sync_seconds = sync_seconds
    grid.simulation.run_for(0.3)
    leader = grid.groups[NORTH].get_leader()

    statuses, max_seconds = request_around_fault(
        grid, leader.pause if is_leader_silent else lambda: None
    )

    assert statuses == {Status.ACCEPTED}
    leader.resume()
    grid.check_final_state()
    return max_seconds


@pytest.mark.parametrize("seed", range(3))
@pytest.mark.parametrize(
    ("sync_seconds", "is_leader_silent"), [(0.012, False), (0.012, True), (0.015, False)]
)
def test_decisions_with_slow_writes_are_timely(seed, sync_seconds, is_leader_silent):
    assert request_with_slow_writes(seed, sync_seconds, is_leader_silent) < DEADLINE_SECONDS


@pytest.mark.parametrize("seed", range(3))
@pytest.mark.parametrize("sync_seconds", [0.015, 0.02])
def test_failover_adds_only_its_timeout_and_three_writes_to_slow_decisions(seed, sync_seconds):
    # The timeout has up to 20% of jitter. A vote, the term's first entry and the lost one follow.
    failover_seconds = 1.2 * 0.032 + 3 * 2 * sync_seconds

    usual_seconds, delayed_seconds = (
        request_with_slow_writes(seed, sync_seconds, is_silent) for is_silent in (False, True)
    )

    assert usual_seconds < delayed_seconds < usual_seconds + failover_seconds


@pytest.mark.parametrize("batch_size", [1000, 4096])
def test_failover_is_timely_beside_a_site_that_sends_batches(batch_size):
    grid = SimulatedGrid(0)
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
