"""A real leader whose network is degraded hands over."""

import pytest

from cerise.bench.network import WideAreaNetwork
from cerise.config.alliance import Role
from tests.support.clusters import create_cluster, format_topology, wait_until

NORTH, SOUTH = range(2)


@pytest.fixture(scope="module")
def stopped_cluster(tmp_path_factory):
    """Its timers are five times the default, except those of the connection lists."""
    settings = "[training]\nenabled = false\n[reservations]\n"
    settings += "prepare_timeout_ms = 750\ndeadline_ms = 1000"
    topology = format_topology(("north", "south"), settings=settings)
    return create_cluster(tmp_path_factory.mktemp("cluster"), topology)


@pytest.fixture(scope="module")
def network(stopped_cluster):
    with WideAreaNetwork(stopped_cluster.path, 0) as each:
        yield each


@pytest.fixture(scope="module")
def cluster(stopped_cluster, network):
    with stopped_cluster:
        stopped_cluster.start()
        yield stopped_cluster


def test_leader_that_cannot_send_to_a_region_hands_over_after_a_comparison(cluster, network):
    leader = cluster.alliance.get_node(cluster.wait_for_leader(NORTH))
    log_path = cluster.get_node_directory(leader.name).log_path
    receivers = cluster.alliance.list_nodes(Role.REPLICA, SOUTH)

    with network.block_links([leader], receivers, is_one_way=True):
        wait_until(lambda: cluster.wait_for_leader(NORTH) != leader.name)

    assert "this leader loses packets and hands over" in log_path.read_text()
