"""A stopping gateway moves its clients without losing a request."""

import http.client
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

from cerise.cluster.local import LocalCluster
from cerise.protocol import wire
from tests.gateway.support import RawSite, connect_tls, encode_record
from tests.support.clusters import (
    format_topology,
    issue_test_token,
    run_cerise_json,
    run_cluster,
    wait_until,
)


@pytest.fixture
def load_cluster(tmp_path: Path) -> Iterator[LocalCluster]:
    """A cluster of its own, because the load books every time window."""
    with run_cluster(tmp_path, format_topology(("north", "south"), gateway_count=2)) as cluster:
        yield cluster


def test_connection_is_served_after_goaway_and_then_closed(cluster: LocalCluster) -> None:
    with RawSite(cluster, issue_test_token(cluster)) as site, ThreadPoolExecutor(1) as executor:
        restart = executor.submit(cluster.restart_node, "north-gateway-0")

        assert site.read_frame() == (wire.SiteFrame.GOAWAY, b"")
        assert site.exchange_record(encode_record(power_kw=0, tag=7)).tag == 7
        assert site.socket.recv(1) == b""
        restart.result()


def test_busy_http_connection_is_told_of_its_close(cluster: LocalCluster) -> None:
    connection = http.client.HTTPConnection("gateway")
    connection.sock = connect_tls(cluster, "http_port")
    headers = {"authorization": f"Bearer {issue_test_token(cluster)}"}

    def send_request() -> http.client.HTTPResponse:
        connection.request("GET", "/v1/regions", headers=headers)
        response = connection.getresponse()
        response.read()
        assert response.status == 200
        return response

    send_request()
    with ThreadPoolExecutor(1) as executor:
        restart = executor.submit(cluster.restart_node, "north-gateway-0")
        while send_request().getheader("connection") != "close":
            pass
        restart.result()


def test_restarting_a_gateway_under_load_drops_no_connection(load_cluster: LocalCluster) -> None:
    cluster = load_cluster

    def count_acceptances() -> int:
        return int(cluster.get_node_status("north-replica-0")["accepted_count"])

    options = ("--cluster", cluster.path, "--rate", 300, "--sites", 60, "--duration", 6)
    initial_count = count_acceptances()
    with ThreadPoolExecutor(1) as executor:
        load = executor.submit(run_cerise_json, "bench", "shifts", *options)
        wait_until(lambda: count_acceptances() > initial_count)
        cluster.restart_node("north-gateway-0")
        report = load.result()

    assert report["disconnect_count"] == report["violation_count"] == 0
