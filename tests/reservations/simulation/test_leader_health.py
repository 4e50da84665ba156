"""A leader that cannot serve hands over, unless no follower would serve better."""

import errno
import os

import pytest
from msgspec.structs import replace
from structlog.testing import capture_logs

from cerise.config.alliance import Node, Role
from cerise.protocol.codes import Status
from tests.reservations.simulation.grid import SimulatedGrid
from tests.reservations.simulation.nodes import get_gateway_name
from tests.reservations.support import NORTH, SOUTH


def fail_file_creation(node):
    def write_file(_name, _parts):
        raise OSError(errno.ENOSPC, os.strerror(errno.ENOSPC))

    node.application.host.files.write_file = write_file


def run_load(grid, seconds):
    for _ in range(round(seconds / 0.1)):
        grid.request_shift(NORTH, SOUTH, 1)
        grid.simulation.run_for(0.1)


def run_connection_checks(grid, seconds):
    """Report to each replica the nodes that it can exchange packets with, as its server does."""
    is_reachable = grid.simulation.network.is_reachable

    nodes = grid.alliance.nodes + tuple(
        Node(member.name, Role.REPLICA, region, member.slot, "", 0, 0, 0, 0)
        for region, group in enumerate(grid.groups)
        for member in group.nodes
    )
    alliance = replace(grid.alliance, nodes=nodes)
    for _ in range(round(seconds / 0.25)):
        for member in (member for group in grid.groups for member in group.nodes):
            member.application.alliance = alliance
            member.application.update_connections(
                {
                    node.name
                    for node in nodes
                    if is_reachable(member.name, node.name) and is_reachable(node.name, member.name)
                }
            )
        grid.simulation.run_for(0.25)


def count_leaders(grid):
    return [len(group.checker.leaders) for group in grid.groups]


def check_acceptance(grid):
    shifts = [grid.request_shift(NORTH, SOUTH, 1), grid.request_shift(SOUTH, NORTH, 1)]
    grid.simulation.run_for(0.5)
    assert [shift.last_status for shift in shifts] == [Status.ACCEPTED] * 2


def test_leader_that_cannot_create_files_hands_over_and_logs_the_error():
    grid = SimulatedGrid(0, snapshot_interval_seconds=0.4)
    leader = grid.groups[NORTH].get_leader()
    fail_file_creation(leader)

    with capture_logs() as logs:
        run_load(grid, 3)

    assert grid.groups[NORTH].get_leader() is not leader
    assert not leader.application.can_store_shifts()
    assert any(os.strerror(errno.ENOSPC) in each.get("reason", "") for each in logs)
    check_acceptance(grid)


def test_leader_stays_if_no_member_can_create_files():
    grid = SimulatedGrid(0, snapshot_interval_seconds=0.4)
    for node in grid.groups[NORTH].nodes:
        fail_file_creation(node)
    run_load(grid, 4)
    leader_counts = count_leaders(grid)

    run_load(grid, 4)

    assert count_leaders(grid) == leader_counts


@pytest.mark.parametrize("is_file_current", [True, False])
def test_leader_hands_over_for_a_corrupt_file_that_it_still_uses(is_file_current):
    grid = SimulatedGrid(0, snapshot_interval_seconds=0.4)
    run_load(grid, 1)
    leader = grid.groups[NORTH].get_leader()
    name = leader.application.machine.store.file_set.list_files("accepted")[-1].name

    leader.application.host.files.corrupt_names.add(name if is_file_current else "merged.shifts")
    grid.simulation.run_for(0.1)

    assert (grid.groups[NORTH].get_leader() is not leader) == is_file_current
    grid.check_final_state()


@pytest.mark.parametrize("seed", range(2))
@pytest.mark.parametrize("fault", ["gateways", "peer_leader", "one_direction", "peer_region"])
def test_unreachable_leader_hands_over_once(fault, seed):
    grid = SimulatedGrid(seed)
    leader, peer_leader = grid.groups[NORTH].get_leader(), grid.groups[SOUTH].get_leader()
    names = {
        "gateways": [get_gateway_name(NORTH, index) for index in range(2)],
        "peer_region": grid.groups[SOUTH].node_names,
    }.get(fault, [peer_leader.name])
    leader_counts = count_leaders(grid)

    grid.simulation.network.partition([leader.name], names, one_way=fault == "one_direction")
    run_connection_checks(grid, 10)

    check_acceptance(grid)
    assert all(new <= old + 1 for new, old in zip(count_leaders(grid), leader_counts, strict=True))


@pytest.mark.parametrize("fault", ["all_gateways", "one_gateway", "peer_region", "peer_follower"])
def test_leader_stays_if_a_handover_would_restore_nothing(fault):
    grid = SimulatedGrid(0)
    north, south = grid.groups[NORTH], grid.groups[SOUTH]
    gateway_names = [get_gateway_name(NORTH, index) for index in range(2)]
    follower_names = [node.name for node in south.nodes if not node.raft.is_leader]
    leader_counts = count_leaders(grid)

    grid.simulation.network.partition(
        *{
            "all_gateways": (north.node_names, gateway_names),
            "one_gateway": ([north.get_leader().name], gateway_names[:1]),
            "peer_region": (north.node_names, south.node_names),
            "peer_follower": ([north.get_leader().name], follower_names[:1]),
        }[fault]
    )
    run_connection_checks(grid, 6)

    assert count_leaders(grid) == leader_counts
