"""The dashboard after overlapping losses, which changes its cluster for good."""

import pytest

from tests.dashboard.support import open_page, wait_for_text
from tests.support.clusters import run_cerise, run_cluster
from tests.support.recovery import NORTH_REPLICAS, destroy_disks, recover_region


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with run_cluster(tmp_path_factory.mktemp("cluster")) as each:
        yield each


def test_page_marks_the_lines_of_a_recovered_region(cluster, url, browser):
    destroy_disks(cluster, [*NORTH_REPLICAS, *(f"central-replica-{index}" for index in range(3))])
    options = ("--cluster", cluster.path, "--confirm", "--wait", "2s")
    run_cerise("region", "recover", "north", *options, exit_code=4)
    recover_region(cluster.path, region="central")
    assert recover_region(cluster.path)["unconfirmed_lines"]

    open_page(browser, cluster, url)

    wait_for_text(browser, "lines", "MW, unconfirmed")
    wait_for_text(browser, "map", "unconfirmed")
