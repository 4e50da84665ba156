"""A participant that is slow or changes its leader refuses no shift that fits."""

from functools import partial

import pytest

from cerise.protocol.codes import Status
from tests.reservations.simulation.grid import SimulatedGrid
from tests.reservations.support import CENTRAL, NORTH, SOUTH


def request_around_fault(grid, inject_fault, step_count=50, fault_step=10):
    shifts = []
    for step in range(step_count):
        if step == fault_step:
            inject_fault()
        shifts.append(grid.request_shift(NORTH, SOUTH, 1))
        grid.simulation.run_for(0.005)
    grid.simulation.run_for(0.5)
    return {shift.last_status for shift in shifts[10:]}, max(
        shift.answer_seconds for shift in shifts
    )


@pytest.mark.parametrize("region", [NORTH, CENTRAL, SOUTH])
def test_silent_leader_makes_no_decision_late(region):
    grid = SimulatedGrid(region)
    statuses, max_seconds = request_around_fault(grid, grid.groups[region].get_leader().pause)

    assert statuses == {Status.ACCEPTED}
    assert max_seconds < 0.16


@pytest.mark.parametrize("region", [CENTRAL, SOUTH])
def test_slow_election_refuses_nothing(region):
    grid = SimulatedGrid(region)

    def silence_leader():
        grid.groups[region].get_leader().crash(is_power_loss=True)
        for node in grid.groups[region].nodes:
            node.sync_seconds = 0.035

    statuses, max_seconds = request_around_fault(grid, silence_leader)

    assert statuses == {Status.ACCEPTED}
    assert max_seconds > 0.2


@pytest.mark.parametrize("seed", range(6))
def test_slow_start_of_the_successor_refuses_nothing(seed):
    grid = SimulatedGrid(seed)
    group = grid.groups[SOUTH]

    def start_slowly(node, handle_leadership_change):
        if node.raft.is_leader:
            node.pause()
            grid.simulation.call_later(0.07, node.resume)
            node.call_later(0, handle_leadership_change)
        else:
            handle_leadership_change()

    for node in group.nodes:
        handler = node.application.handle_leadership_change
        node.application.handle_leadership_change = partial(start_slowly, node, handler)

    statuses, _ = request_around_fault(grid, group.get_leader().pause, fault_step=20)

    assert statuses == {Status.ACCEPTED}


def check_backlog(region, seed, fixed_sync_seconds=None, max_write_count=1):
    """Return whether the backlog has delayed a vote beyond the timeout of a slow region."""
    grid = SimulatedGrid(seed)
    group = grid.groups[region]
    for node in group.nodes:
        node.disk.max_write_count = max_write_count

    def slow_down_successor():
        for node in group.nodes:
            node.sync_seconds = 0.08
            if fixed_sync_seconds is not None:
                node._draw_sync_seconds = lambda: fixed_sync_seconds

    def replace_leader():
        old_leader = group.get_leader()
        old_leader.crash()
        grid.simulation.run_until(lambda: group.get_leader() not in (None, old_leader), 0.03)
        slow_down_successor()

    statuses, max_seconds = request_around_fault(grid, replace_leader, step_count=30)

    assert statuses == {Status.ACCEPTED}
    return max_seconds > 0.175


@pytest.mark.parametrize("region", [CENTRAL, SOUTH])
@pytest.mark.parametrize("seed", range(5))
@pytest.mark.parametrize(("sync_seconds", "max_write_count"), [(0.1, 1), (0.165, 1), (0.165, 32)])
def test_new_leader_with_steady_slow_syncs_refuses_nothing(
    region, seed, sync_seconds, max_write_count
):
    assert check_backlog(region, seed, sync_seconds, max_write_count)


@pytest.mark.parametrize("region", [CENTRAL, SOUTH])
def test_new_leader_with_a_backlog_refuses_nothing(region):
    assert check_backlog(region, seed=region)


def test_new_leader_with_a_long_backlog_refuses_nothing():
    # Sync times are random, so a few seeds have only a short backlog.
    assert sum(check_backlog(SOUTH, seed) for seed in range(310)) >= 300


def test_new_leader_with_overlapping_slow_syncs_refuses_nothing():
    assert sum(check_backlog(SOUTH, seed, max_write_count=32) for seed in range(40)) > 0


def test_participant_without_a_majority_is_refused_in_time():
    grid = SimulatedGrid(0)
    leader = grid.groups[SOUTH].get_leader()

    def silence_two_replicas():
        leader.pause()
        grid.groups[SOUTH].nodes[leader.slot - 1].pause()

    statuses, max_seconds = request_around_fault(grid, silence_two_replicas)

    assert statuses == {Status.REFUSED}
    assert max_seconds < 0.185


@pytest.mark.parametrize(("version", "max_answer_seconds"), [(5, 0.185), (6, 0.185 + 0.15)])
def test_sudden_rise_of_the_round_trip_times_out_only_the_first_shifts(version, max_answer_seconds):
    """From version 6, those timeouts take one more round trip."""
    grid = SimulatedGrid(0, active_version=version)
    grid.simulation.network.remote_latency_seconds = 0.075

    statuses, max_seconds = request_around_fault(grid, lambda: None)

    assert statuses == {Status.ACCEPTED}
    assert 0.15 < max_seconds < max_answer_seconds


def test_votes_that_keep_arriving_may_use_the_deadline():
    grid = SimulatedGrid(0)
    grid.simulation.network.remote_latency_seconds = 0.075
    # Until the leader has measured the new round trip, it times out the first shifts.
    grid.simulation.run_for(1.5)
    statuses, max_seconds = request_around_fault(grid, lambda: None)

    assert {shift.last_status for shift in grid.history.shifts.values()} == statuses
    assert statuses == {Status.ACCEPTED}
    assert 0.15 < max_seconds < 0.185


@pytest.mark.parametrize("min_retransmission_seconds", [0.02, 0.2])
def test_first_lost_packet_of_a_stream_refuses_no_fitting_shift(min_retransmission_seconds):
    grid = SimulatedGrid(0)
    network = grid.simulation.network
    pair = tuple(grid.groups[region].get_leader().name for region in (NORTH, CENTRAL))
    # TCP delivers nothing on that connection until the retransmission. The spare one is unaffected.
    network.should_hold = lambda packet: packet[:2] == pair and not packet.message[-1]

    shift = grid.request_shift(NORTH, SOUTH, 1)
    grid.simulation.run_for(min_retransmission_seconds + 3 * network.remote_latency_seconds)
    network.heal()
    network.deliver_packets(network.held_packets)
    grid.simulation.run_for(0.5)

    assert shift.last_status == Status.ACCEPTED
    assert shift.answer_seconds < 0.2


@pytest.mark.parametrize("region", [NORTH, CENTRAL, SOUTH])
def test_silent_leader_makes_no_decision_late_between_distant_regions(region):
    grid = SimulatedGrid(region)
    grid.simulation.network.remote_latency_seconds = 0.04
    grid.simulation.run_for(1)
    pause_leader = grid.groups[region].get_leader().pause

    statuses, max_seconds = request_around_fault(grid, pause_leader, fault_step=20)

    assert statuses == {Status.ACCEPTED}
    assert max_seconds < 0.17
