"""A leader that loses packets to other regions hands over, and only to a follower that does not."""

import pytest

from cerise.protocol.codes import Status
from tests.reservations.simulation.grid import SimulatedGrid
from tests.reservations.simulation.nodes import get_gateway_name
from tests.reservations.simulation.paths import start_path_comparisons
from tests.reservations.support import CENTRAL, NORTH, SOUTH

DEADLINE_SECONDS = 0.2


def create_grid(seed):
    grid = SimulatedGrid(seed)
    return grid, *start_path_comparisons(grid)


def list_nodes_leader_first(grid, region):
    return sorted(grid.groups[region].nodes, key=lambda node: not node.raft.is_leader)


def run_load(grid, seconds):
    shifts = []
    for step in range(round(seconds / 0.01)):
        shifts.append(grid.request_shift(*((NORTH, SOUTH) if step % 2 else (CENTRAL, NORTH)), 1))
        grid.simulation.run_for(0.01)
    return shifts


def count_handovers(grid):
    return [len(group.checker.leaders) - 1 for group in grid.groups]


def check_timely_acceptances(grid):
    shifts = run_load(grid, 0.5)
    grid.simulation.run_for(DEADLINE_SECONDS)
    assert {shift.last_status for shift in shifts} == {Status.ACCEPTED}
    assert max(shift.answer_seconds for shift in shifts) < DEADLINE_SECONDS / 2


@pytest.mark.parametrize("seed", range(2))
@pytest.mark.parametrize("is_outbound", [True, False])
@pytest.mark.parametrize(("probability", "max_seconds"), [(1, 0.7), (0.2, 2.0)])
def test_leader_hands_over_to_the_only_follower_without_loss(
    seed, is_outbound, probability, max_seconds
):
    grid, paths, _ = create_grid(seed)
    *lossy_nodes, sound_node = list_nodes_leader_first(grid, NORTH)
    ends = lossy_nodes, grid.groups[CENTRAL].nodes
    paths.lose_packets(*(ends if is_outbound else reversed(ends)), probability)

    run_load(grid, max_seconds)

    assert grid.groups[NORTH].get_leader() is sound_node
    check_timely_acceptances(grid)
    assert count_handovers(grid) == [1, 0, 0]
    paths.probability_by_pair.clear()
    grid.check_final_state()


@pytest.mark.parametrize("is_one_way", [False, True])
@pytest.mark.parametrize("fault", ["gateways", "peer_leader"])
def test_leader_that_is_cut_off_hands_over_within_a_second(fault, is_one_way):
    grid, _, _ = create_grid(0)
    run_load(grid, 0.3)
    leader, names = grid.groups[NORTH].get_leader(), [get_gateway_name(NORTH, x) for x in (0, 1)]
    if fault == "peer_leader":
        names = [grid.groups[CENTRAL].get_leader().name]
    grid.simulation.network.partition([leader.name], names, one_way=is_one_way)

    run_load(grid, 0.8)

    check_timely_acceptances(grid)
    assert max(count_handovers(grid)) == 1


@pytest.mark.parametrize(("replica_count", "gateway_count"), [(1, 1), (3, 2)])
def test_leader_stays_if_it_reaches_a_gateway_or_no_follower_does(replica_count, gateway_count):
    grid, _, _ = create_grid(0)
    run_load(grid, 0.3)
    grid.simulation.network.partition(
        [node.name for node in list_nodes_leader_first(grid, NORTH)[:replica_count]],
        [get_gateway_name(NORTH, index) for index in range(gateway_count)],
    )

    run_load(grid, 2)

    assert count_handovers(grid) == [0, 0, 0]


@pytest.mark.parametrize("probability", [0.05, 0.2, 0.5, 1])
def test_loss_that_a_whole_region_shares_moves_no_leadership(probability):
    grid, paths, probes_by_name = create_grid(0)
    paths.lose_packets(grid.groups[NORTH].nodes, grid.groups[CENTRAL].nodes, probability)

    run_load(grid, 8)

    assert all(probes_by_name[node.name].ping_count for node in grid.groups[NORTH].nodes)
    assert count_handovers(grid) == [0, 0, 0]


def test_leader_stays_if_its_followers_lose_packets_to_another_region():
    grid, paths, _ = create_grid(0)
    leader, *followers = list_nodes_leader_first(grid, NORTH)
    paths.lose_packets([leader], grid.groups[CENTRAL].nodes, 1)
    paths.lose_packets(followers, grid.groups[SOUTH].nodes, 0.5)

    run_load(grid, 2)

    assert count_handovers(grid) == [0, 0, 0]


def test_loss_that_follows_the_leadership_does_not_rotate_it():
    grid, paths, _ = create_grid(0)

    for _ in range(50):
        paths.probability_by_pair.clear()
        paths.lose_packets(list_nodes_leader_first(grid, NORTH)[:1], grid.groups[SOUTH].nodes, 1)
        run_load(grid, 0.1)

    assert count_handovers(grid) == [2, 0, 0]


def test_leader_whose_loop_is_busy_stays():
    grid, _, probes_by_name = create_grid(0)
    leader = grid.groups[NORTH].get_leader()
    leader.application.peers.list_impaired_peers = lambda _now: [CENTRAL]

    for _ in range(60):
        leader.pause()
        grid.simulation.run_for(0.06 if leader.raft.core.leader.timeout_extension_ms else 0.02)
        leader.cpu_seconds = grid.simulation.now
        leader.resume()
        grid.simulation.run_for(0.001)

    assert probes_by_name[leader.name].ping_count
    assert count_handovers(grid) == [0, 0, 0]


def test_no_pings_are_sent_without_a_fault_or_for_a_failover():
    grid, _, probes_by_name = create_grid(0)

    run_load(grid, 0.5)
    grid.groups[CENTRAL].get_leader().pause()
    run_load(grid, 0.5)

    assert not any(probes.ping_count for probes in probes_by_name.values())


@pytest.mark.parametrize("sync_seconds", [0.03, 0.1])
def test_slow_disk_of_a_leader_delays_no_decision(sync_seconds):
    """Its followers are a majority without it, so it has no reason to hand over."""
    grid, _, _ = create_grid(0)
    grid.groups[NORTH].get_leader().sync_seconds = sync_seconds

    run_load(grid, 1)

    check_timely_acceptances(grid)
    assert count_handovers(grid) == [0, 0, 0]
