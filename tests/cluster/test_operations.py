"""Operations on one running cluster. Each test leaves every node running."""

import ssl
from collections.abc import Iterator
from pathlib import Path

import msgspec
import pytest

from cerise.client import Client
from cerise.cluster.local import LocalCluster
from cerise.cluster.rolling_restart import restart_nodes
from cerise.errors import AuthorizationError
from tests.cluster.shifts import TWO_REGIONS, create_client, request_shift
from tests.support.clusters import (
    format_topology,
    issue_test_token,
    run_cerise,
    run_cerise_json,
    run_cluster,
    wait_until,
)

TOPOLOGY = format_topology(TWO_REGIONS)


@pytest.fixture(scope="module")
def cluster(tmp_path_factory: pytest.TempPathFactory) -> Iterator[LocalCluster]:
    with run_cluster(tmp_path_factory.mktemp("cluster"), TOPOLOGY) as running_cluster:
        yield running_cluster


def list_pids(cluster: LocalCluster) -> list[int | None]:
    return [cluster.get_pid(node.name) for node in cluster.list_nodes()]


def test_admin_port_serves_health_and_metrics(cluster: LocalCluster) -> None:
    assert cluster.fetch_admin_page("north-replica-0", "/livez") == b"live\n"
    assert cluster.fetch_admin_page("north-replica-0", "/readyz") == b"ready\n"
    assert cluster.fetch_admin_page("north-replica-0", "/missing") is None
    metrics = cluster.fetch_admin_page("north-gateway-0", "/metrics") or b""
    assert b'cerise_node_info{node="north-gateway-0",region="north",role="gateway"} 1.0' in metrics


def test_preflight_of_a_running_node_reaches_its_peers(cluster: LocalCluster) -> None:
    report = run_cerise_json(
        "node", "preflight", cluster.get_node_directory("north-gateway-0").path
    )

    details = {check["name"]: check["detail"] for check in report["checks"]}
    assert details["peers"] == "7 of 7 answer"
    assert details["clock"].startswith("within")


def test_renewal_reaches_new_connections_without_a_restart(cluster: LocalCluster) -> None:
    pids = list_pids(cluster)

    result = run_cerise_json("member", "renew", "--cluster", cluster.path)

    assert len(result["updated_nodes"]) == 8
    node = cluster.alliance.get_node("north-gateway-0")
    for port in (node.port, node.http_port):
        assert ssl.get_server_certificate((node.host, port)) == node.certificate_pem
    assert list_pids(cluster) == pids


def test_revocation_ends_an_open_connection(cluster: LocalCluster, tmp_path: Path) -> None:
    token = issue_test_token(cluster, site_index=5)
    (tmp_path / "token").write_text(token)
    with Client(cluster.alliance, token) as client, create_client(cluster.path) as other_client:
        assert request_shift(client).status == "accepted"

        run_cerise("token", "revoke", "--cluster", cluster.path, tmp_path / "token")

        with pytest.raises(AuthorizationError, match="revoked"):
            request_shift(client)
        assert request_shift(other_client).status == "accepted"


def test_nearly_full_disk_sheds_requests_and_keeps_the_shifts(cluster: LocalCluster) -> None:
    names = [f"north-replica-{index}" for index in range(3)]

    def restart_with_disk_reserve(min_free_disk_mib: int) -> None:
        cluster.kill_node(*names)
        for name in names:
            directory = cluster.get_node_directory(name)
            settings = directory.load_settings()
            directory.save_settings(
                msgspec.structs.replace(settings, min_free_disk_mib=min_free_disk_mib)
            )
        cluster.start()

    with create_client(cluster.path) as client:
        shift = request_shift(client)
        restart_with_disk_reserve(2**40)
        try:
            result = run_cerise_json(
                *(
                    "shift",
                    "request",
                    "--cluster",
                    cluster.path,
                    "--from",
                    "north",
                    "--to",
                    "south",
                ),
                *("--power", "1MW", "--start", "+1h", "--duration", "5m", "--timeout", "2s"),
                exit_code=4,
            )
        finally:
            restart_with_disk_reserve(512)

        assert (result["status"], result["reason"]) == ("rejected", "overloaded")
        assert client.get_shift(shift.id).status == "accepted"
        assert request_shift(client).status == "accepted"


def test_rolling_restart_replaces_each_process_and_keeps_the_shifts(cluster: LocalCluster) -> None:
    with create_client(cluster.path) as client:
        shift = request_shift(client)
        cluster.kill_node("north-replica-2")
        pids = list_pids(cluster)
        assert "majority" in run_cerise("cluster", "restart", cluster.path, exit_code=4).stderr
        assert list_pids(cluster) == pids
        cluster.start()

        restart_nodes(cluster)

        assert None not in list_pids(cluster)
        assert not set(list_pids(cluster)) & set(pids)
        assert client.get_shift(shift.id).status == "accepted"


def test_region_and_line_are_added_while_the_alliance_runs(cluster: LocalCluster) -> None:
    pids = list_pids(cluster)
    old_nodes = cluster.alliance.nodes
    (cluster.path / "topology.toml").write_text(format_topology((*TWO_REGIONS, "east")))

    result = run_cerise_json("member", "apply", "--cluster", cluster.path)
    cluster.start()

    assert result["changes"] == ["add region east", "add line south-east"]
    assert cluster.alliance.nodes[:8] == old_nodes
    with create_client(cluster.path) as client:
        assert request_shift(client, "north", "east").route == ("north-south", "south-east")
        assert request_shift(client, "east", "north").status == "accepted"

        def request_final_reasons():
            # South answers `contended` until it has the outcome of the first shift.
            return {request_shift(client, "south", "east", power_kw=400_000).reason} - {"contended"}

        assert wait_until(request_final_reasons, 5) == {"capacity"}
    assert list_pids(cluster)[:8] == pids
