"""The banner's commands work when they are pasted into a shell."""

import re
import shlex
import shutil

import pytest

from cerise.config.alliance import Role
from tests.dashboard.support import get_text, open_page, wait_for_text
from tests.support.clusters import create_cluster, format_topology, run_cerise, wait_until

REPLICA_NAMES = [f"north-replica-{index}" for index in range(3)]


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    regions = ("north", "south")
    topology = format_topology(regions, operator_count=12, settings="", standby_region="south")
    with create_cluster(tmp_path_factory.mktemp("cluster") / "my grid", topology) as each:
        each.start([Role.REPLICA, Role.GATEWAY, Role.AGGREGATOR])
        yield each


@pytest.fixture
def page(cluster, url, browser):
    open_page(browser, cluster, url)
    wait_for_text(browser, "summary", "2 of 2")
    return browser


def paste_command(page, pattern, *options):
    """Run the command in the banner's first group of `pattern`."""
    command = wait_until(lambda: re.search(pattern, get_text(page, "health")))[1]
    return run_cerise(*shlex.split(command)[1:], *options)


def test_aggregators_resume_by_the_banners_command(cluster, page):
    names = [node.name for node in cluster.alliance.list_nodes(Role.AGGREGATOR)]
    cluster.kill_node(*names)
    for name in names[: len(names) // 2 + 1]:
        cluster.start_node(name, wait=False)

    result = paste_command(
        page, rf"On aggregator-[^`]*{names[-1]}\)[^`]*`(cerise node resume [^`]+)`"
    )

    assert "has resumed" in result.stdout
    wait_until(lambda: "node resume" not in get_text(page, "health"))


def test_standby_is_promoted_by_the_banners_command_and_states_its_action(cluster, page):
    gateway_names = [
        x.name for x in cluster.alliance.list_nodes(Role.GATEWAY, 0, includes_standby=True)
    ]
    cluster.kill_node(*gateway_names)
    wait_for_text(page, "health", "north has no gateway that answers")
    assert "region recover" not in get_text(page, "health")
    for name in gateway_names:
        cluster.start_node(name, wait=False)

    cluster.kill_node(*REPLICA_NAMES)
    for name in REPLICA_NAMES:
        shutil.rmtree(cluster.get_node_directory(name).path)
    paste_command(page, r"`(cerise region recover [^`]+)`", "--confirm")

    wait_for_text(page, "health", "On north-replica-standby: this standby serves alone until")
