"""What the page shows during faults of a real cluster. Each test starts from a healthy one."""

import json
import shutil
import time
from concurrent.futures import ThreadPoolExecutor, as_completed
from http.client import HTTPConnection
from urllib.parse import urlsplit

import pytest

from cerise.bench.network import WideAreaNetwork
from cerise.client import Client
from cerise.config.alliance import MANIFEST_FILE_NAME, Role
from cerise.identity.tokens import TokenRole
from tests.dashboard.support import (
    get_text,
    log_in,
    open_page,
    read_url,
    run_dashboard,
    wait_for_text,
)
from tests.gateway.support import call_api
from tests.gateway.test_http import create_body
from tests.support.clusters import (
    create_cluster,
    format_topology,
    issue_test_token,
    run_cerise,
    wait_until,
)

NORTH, SOUTH = 0, 1


@pytest.fixture(scope="module")
def stopped_cluster(tmp_path_factory):
    topology = format_topology(("north", "south"), gateway_count=2)
    return create_cluster(tmp_path_factory.mktemp("cluster"), topology)


@pytest.fixture(scope="module")
def network(stopped_cluster):
    with WideAreaNetwork(stopped_cluster.path, 0, has_local_proxies=True) as each:
        yield each


@pytest.fixture(scope="module")
def cluster(stopped_cluster, network):
    with stopped_cluster:
        yield stopped_cluster


@pytest.fixture
def page(cluster, url, browser):
    cluster.start()
    open_page(browser, cluster, url)
    wait_for_text(browser, "health", "Healthy")
    return browser


def test_gateway_that_is_cut_off_from_its_replicas_is_named(cluster, network, page):
    replicas = cluster.alliance.list_nodes(Role.REPLICA, NORTH)
    gateways = cluster.alliance.list_nodes(Role.GATEWAY, NORTH)
    for gateway in gateways:
        with network.block_links([gateway], replicas):
            banner = f"every region decides, but {gateway.name} is cut off from its replicas."
            wait_for_text(page, "health", f"Degraded: {banner}")
    with network.block_links(gateways, replicas):
        wait_for_text(page, "health", "Outage: north has no gateway that reaches its replicas")


def test_gateway_that_is_cut_off_from_the_leader_is_named(cluster, network, page):
    gateway = cluster.alliance.list_nodes(Role.GATEWAY, NORTH)[1]
    leader = cluster.alliance.get_node(cluster.wait_for_leader(NORTH))

    with network.block_links([gateway], [leader]):
        wait_for_text(page, "health", "north-gateway-1 is cut off from its leader")


def test_follower_that_is_cut_off_from_its_peers_is_named(cluster, network, page):
    replicas = cluster.alliance.list_nodes(Role.REPLICA, NORTH)
    leader_name = cluster.wait_for_leader(NORTH)
    follower = next(each for each in replicas if each.name != leader_name)
    peers = [each for each in replicas if each != follower]

    with network.block_links([follower], peers):
        wait_for_text(page, "health", f"{follower.name} is cut off from its leader")
    wait_for_text(page, "health", "Healthy")


def test_p99_covers_every_gateway(cluster, network, page):
    replicas = cluster.alliance.list_nodes(Role.REPLICA, NORTH)
    token = issue_test_token(cluster)
    # The summary changes with each refresh, so the page records its texts.
    page.execute_script("""
    const summary = document.getElementById("summary");
    new MutationObserver(() => window.summaries.push(summary.textContent))
      .observe(summary, { subtree: true, characterData: true, childList: true });
    """)
    for gateway in cluster.alliance.list_nodes(Role.GATEWAY, NORTH):
        wait_until(lambda: "p99 \N{EN DASH}" in get_text(page, "summary"))
        page.execute_script("window.summaries = []")
        body = create_body(power_kw=1)
        with ThreadPoolExecutor() as executor, network.block_links([gateway], replicas):
            response = executor.submit(
                call_api, cluster, token, "POST", "/v1/shifts", body, gateway.name
            )
            time.sleep(0.6)
        response.result()
        wait_until(lambda: "> 200 ms" in page.execute_script("return window.summaries.join()"), 20)


def test_gateway_that_rejects_every_request_is_named(cluster, page):
    token = issue_test_token(cluster)
    bodies = [create_body(start="+100h") for _ in range(10)]

    def send_requests():
        call_api(cluster, token, "POST", "/v1/shift-batches", {"shifts": bodies}, "north-gateway-1")
        return "north-gateway-1 rejects every request" in get_text(page, "health")

    wait_until(send_requests, 20)


def test_partition_is_an_outage(cluster, network, page):
    sides = [cluster.alliance.list_nodes(Role.REPLICA, index) for index in (NORTH, SOUTH)]

    with network.block_links(*sides):
        wait_for_text(page, "health", "Outage: north cannot reach south; south cannot reach north")
        wait_for_text(page, "lines", "Takes no shifts: south is unreachable")


def test_leader_without_followers_is_an_outage_at_once(cluster, page):
    leader_name = cluster.wait_for_leader(NORTH)
    replicas = cluster.alliance.list_nodes(Role.REPLICA, NORTH)
    follower_names = [node.name for node in replicas if node.name != leader_name]

    cluster.kill_node(*follower_names)

    def get_banner():
        text = get_text(page, "health")
        return all(f"{name} is down" in text for name in follower_names) and text

    assert wait_until(get_banner).startswith("Outage: north has no majority of its replicas")


def test_health_is_readable_while_calls_await_a_leader(cluster):
    cluster.start()
    token = issue_test_token(cluster, TokenRole.VIEWER)
    cluster.kill_node("north-gateway-1", *(f"north-replica-{index}" for index in range(3)))

    with (
        ThreadPoolExecutor(9) as executor,
        Client(cluster.path, token, timeout_seconds=2) as client,
    ):
        calls = [executor.submit(call_api, cluster, token, "GET", "/v1/lines") for _ in range(9)]
        assert "8 calls in progress" in next(as_completed(calls)).result()[1]["detail"]
        assert client.get_health("north").replicas == [None] * 3


def test_call_to_a_region_without_a_leader_names_that_cause(cluster):
    cluster.start()
    cluster.kill_node("north-replica-0", "north-replica-1", "north-replica-2")

    result = run_cerise("line", "list", "--cluster", cluster.path, "--timeout", "2s", exit_code=4)

    assert "did not respond within" not in result.stderr
    assert "leader" in result.stderr


def test_stopped_cluster_has_every_node_named_and_no_totals(cluster, page):
    names = [node.name for node in cluster.alliance.nodes]

    cluster.kill_node(*names)

    wait_until(lambda: all(f"{name} is down" in get_text(page, "health") for name in names), 20)
    assert "Accepted a second \N{EN DASH} Refused a second \N{EN DASH}" in get_text(page, "summary")


def test_refused_token_stays_refused_while_the_cluster_is_stopped(cluster, browser, tmp_path):
    cluster.start()
    # This directory never gets the revocation.
    shutil.copy(cluster.path / MANIFEST_FILE_NAME, tmp_path)
    token = issue_test_token(cluster, TokenRole.VIEWER)
    (tmp_path / "token").write_text(token)
    run_cerise("token", "revoke", "--cluster", cluster.path, tmp_path / "token")

    with run_dashboard(tmp_path) as server:
        browser.get(read_url(server))
        log_in(browser, token)
        wait_for_text(browser, "login-error", "revoked")
        cluster.kill_node(*(node.name for node in cluster.alliance.nodes))
        browser.refresh()
        log_in(browser, token)

        wait_until(lambda: get_text(browser, "login-error") or get_text(browser, "health"))
        assert "revoked" in get_text(browser, "login-error")


def test_token_that_no_gateway_has_checked_reads_no_state(tmp_path):
    # The stopped nodes may have a revocation.
    with create_cluster(tmp_path / "cluster", format_topology(("north", "south"))) as cluster:
        shutil.copy(cluster.path / MANIFEST_FILE_NAME, tmp_path)
        token = issue_test_token(cluster, TokenRole.VIEWER)

        with run_dashboard(tmp_path) as server:
            connection = HTTPConnection(urlsplit(read_url(server)).netloc, timeout=60)
            connection.request("GET", "/state", headers={"authorization": f"Bearer {token}"})
            response = connection.getresponse()
            document = json.load(response)
            connection.close()

    assert (response.status, document["detail"]) == (503, "no gateway is reachable")
    assert "nodes" not in document
