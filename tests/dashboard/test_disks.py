"""The page names aggregators and operators that are low on disk."""

import pytest

from cerise.config.alliance import Role
from tests.dashboard.support import get_text, open_page, wait_for_text, write_min_free_disk
from tests.gateway.support import call_api
from tests.support.clusters import create_cluster, format_topology, issue_test_token


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    topology = format_topology(operator_count=12, settings="")
    with create_cluster(tmp_path_factory.mktemp("cluster"), topology) as each:
        yield each


def test_nodes_below_min_free_disk_are_named(cluster, url, browser):
    aggregators = cluster.alliance.list_nodes(Role.AGGREGATOR)
    low_names = [aggregators[0].name, cluster.alliance.list_nodes(Role.OPERATOR)[1].name]
    for name in low_names:
        write_min_free_disk(cluster, name, 2**40)
    # The replicas endorse the gateway's key. They reach no other region, so it has no lease.
    north_names = ("north-gateway-0", "north-replica-0", "north-replica-1")
    for name in (*low_names, aggregators[1].name, *north_names):
        cluster.start_node(name, wait=False)

    open_page(browser, cluster, url)

    for name in low_names:
        wait_for_text(browser, "health", f"{name} is low on disk")
    wait_for_text(browser, "aggregators", f"{aggregators[1].name} up")
    assert get_text(browser, "health").count("low on disk") == 2
    assert call_api(cluster, issue_test_token(cluster), "GET", "/v1/disks")[0] == 403
