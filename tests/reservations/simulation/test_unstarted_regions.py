"""A limit that is `applied` beside regions that have never started survives its region's loss."""

import itertools
from functools import partial

import pytest

from cerise.protocol.control import SetLimit
from tests.reservations.simulation.clients import Gateway
from tests.reservations.simulation.grid import START_INTERVAL, SimulatedGrid
from tests.reservations.simulation.nodes import SimulatedReplica
from tests.reservations.simulation.test_line_changes import call_leader
from tests.reservations.support import (
    CENTRAL,
    CENTRAL_TO_NORTH,
    CHAIN,
    create_alliance,
    create_change,
)


def add_unstarted_regions(grid, region_count):
    """Return the stopped replicas of the new regions."""
    old_nodes = list(grid.simulation.nodes)
    grid.alliance = create_alliance(
        lines=tuple(itertools.pairwise(range(region_count))), revision=2
    )
    for index in range(len(grid.groups), region_count):
        create_replica = partial(SimulatedReplica, grid, index)
        grid.groups.append(grid.simulation.add_group(f"added{index}", 3, create_replica))
        grid.gateways.append([Gateway(grid, index, number) for number in range(2)])
    new_nodes = [node for node in grid.simulation.nodes if node not in old_nodes]
    # A group's nodes start with the next events.
    grid.simulation.run_until(lambda: all(node.is_running for node in new_nodes))
    for node in new_nodes:
        node.crash()
    for node in old_nodes:
        node.call_later(0, node.application.update_alliance, grid.alliance)
    grid.simulation.run_for(0.5)
    assert not any(node.is_running for node in new_nodes)
    return new_nodes


@pytest.mark.parametrize("seed", range(3))
def test_limit_survives_the_loss_of_its_region_while_added_regions_start(seed):
    grid = SimulatedGrid(seed, lines=CHAIN[:1])
    simulation, generator, central = grid.simulation, grid.generator, grid.groups[CENTRAL]
    old_disk = central.nodes[0].copy_disk()
    new_nodes = add_unstarted_regions(grid, 4 + seed % 2)
    limits_kw = itertools.count(300_000, -1000)

    def lower_limit():
        change = create_change(SetLimit, CENTRAL_TO_NORTH, limit_kw=next(limits_kw))
        return call_leader(grid, change).status, change.limit_kw

    results = [lower_limit()]
    assert results[0][0] == "applied"
    for node in generator.sample(new_nodes, generator.randrange(len(new_nodes) + 1)):
        node.start()
        simulation.network.heal()
        peer = generator.choice([group for group in grid.groups if group is not central])
        simulation.network.partition(central.node_names, peer.node_names)
        simulation.run_for(generator.uniform(0, 0.5))
        results.append(lower_limit())
    grid.force_recovery(CENTRAL, central.nodes[0], old_disk)
    simulation.network.heal()
    for node in new_nodes:
        node.start()
    simulation.run_until(lambda: all(group.is_healthy() for group in grid.groups))
    simulation.run_for(2)
    grid.settle()

    limit_kw = grid.get_machine(CENTRAL).lines.find_limit_kw(CENTRAL_TO_NORTH, START_INTERVAL + 2)
    assert limit_kw <= min(each_kw for status, each_kw in results if status == "applied")
