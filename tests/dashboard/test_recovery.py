"""The dashboard after a forced recovery, which changes its cluster for good."""

import pytest

from tests.dashboard.support import open_page, wait_for_text
from tests.support.clusters import run_cerise, run_cluster
from tests.support.recovery import recover_north_from_backup


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with run_cluster(tmp_path_factory.mktemp("cluster"), active_version=5) as each:
        yield each


def test_page_marks_the_lines_of_a_recovered_region(cluster, url, browser, tmp_path):
    backup_path = tmp_path / "backup"
    run_cerise("node", "backup", cluster.get_node_directory("north-replica-0").path, backup_path)
    recover_north_from_backup(cluster, backup_path)

    open_page(browser, cluster, url)

    wait_for_text(browser, "lines", "MW, unconfirmed")
    wait_for_text(browser, "map", "unconfirmed")
