"""Release 0.5.0 recovers regions by force under cluster version 5, and is then upgraded offline."""

from datetime import timedelta

import pytest

from cerise.bench.shifts.checkout import precompile_checkout, use_checkout
from cerise.cluster.local import LocalCluster
from cerise.cluster.roles import RESERVATION_ROLES
from cerise.config.cluster_version import MIN_CLUSTER_VERSION
from cerise.identity.tokens import TokenRole
from tests.cluster.shifts import TWO_REGIONS, create_client, request_shift
from tests.cluster.test_lost_limits import (
    NORTH_INDEX,
    OWNER_INDEX,
    TOPOLOGY,
    export_shifts,
    run_line_command,
)
from tests.cluster.test_recovery_cases import list_replica_names, wait_for_acceptance
from tests.compatibility.support import extract_release
from tests.gateway.support import call_api
from tests.support.clusters import (
    create_cluster,
    format_topology,
    issue_test_token,
    run_cerise,
    run_cerise_json,
)
from tests.support.recovery import (
    NORTH_REPLICAS,
    destroy_disks,
    recover_region,
    restore_north_from_backup,
)


@pytest.fixture(scope="module")
def release(pytestconfig):
    checkout = extract_release(pytestconfig, "4b4f1c0f")
    precompile_checkout(checkout)
    return checkout


def start_release(cluster):
    """Start the stopped nodes. Call it in a `use_checkout` block."""
    run_cerise("cluster", "start", cluster.path, *(f"--role={role}" for role in RESERVATION_ROLES))


def upgrade_offline(cluster):
    cluster.stop()
    assert "activate --offline" in run_cerise("cluster", "start", cluster.path, exit_code=2).stderr
    run_cerise("member", "activate", "--offline", "--cluster", cluster.path)
    assert cluster.alliance.active_version == MIN_CLUSTER_VERSION
    cluster.start(RESERVATION_ROLES)


def check_monitoring(cluster: LocalCluster, expected_lines: list[str]) -> None:
    leader_name = cluster.wait_for_leader(NORTH_INDEX)
    status = run_cerise_json("node", "status", cluster.get_node_directory(leader_name).path)
    assert status["unconfirmed_lines"] == expected_lines
    metrics = (cluster.fetch_admin_page(leader_name, "/metrics") or b"").decode()
    assert f"cerise_unconfirmed_lines {len(expected_lines)}.0" in metrics


def confirm_over_http(cluster: LocalCluster, line_name: str) -> None:
    token = issue_test_token(cluster, TokenRole.CONTROL, OWNER_INDEX)
    lines = call_api(cluster, token, "GET", "/v1/lines")[1]["lines"]
    (line,) = (line for line in lines if line["line"] == line_name)
    interval = line["intervals"][0]
    assert (line["unconfirmed"], interval["free_kw"], interval["closed"]) == (True, 0, False)
    path = f"/v1/lines/{line_name}/changes"
    body = {"action": "confirm", "recovery_epoch": line["recovery_epoch"]}

    other_token = issue_test_token(cluster, TokenRole.CONTROL)
    assert call_api(cluster, other_token, "POST", path, body)[0] == 403
    assert call_api(cluster, token, "POST", path, body | {"recovery_epoch": 0})[0] == 400
    assert call_api(cluster, token, "POST", path, body)[1]["status"] == "applied"


def test_lines_take_no_shifts_until_the_owner_confirms_the_limits(release, tmp_path):
    backup_path = tmp_path / "backup"
    with (
        create_cluster(tmp_path / "grid", TOPOLOGY, active_version=5) as cluster,
        create_client(cluster.path) as client,
    ):
        with use_checkout(release):
            start_release(cluster)
            shift = request_shift(client, power_kw=40_000)
            run_cerise(
                "node", "backup", cluster.get_node_directory("north-replica-0").path, backup_path
            )
            run_line_command(cluster, "set-limit", "north-south", "--limit", "100MW")
            # These start in the current interval, unless it ends within the delay.
            start_delay = timedelta(seconds=2)
            for source in ("north", "west"):
                client.cancel_shift(
                    request_shift(client, source, start_delay=start_delay).id, source
                )
            request_shift(client, "north", "west", start_delay=start_delay)
            expected_exports = export_shifts(cluster)
            assert [len(lines) - 1 for lines in expected_exports] == [4, 3]

            restore_north_from_backup(cluster, backup_path)
            run_cerise(
                "node",
                "force-recover",
                cluster.get_node_directory(NORTH_REPLICAS[0]).path,
                "--confirm",
            )
            start_release(cluster)
            # An export awaits the end of the rebuild.
            export_shifts(cluster)

        upgrade_offline(cluster)

        assert export_shifts(cluster) == expected_exports
        for source in ("north", "west"):
            refusal = request_shift(client, source, power_kw=300_000)
            assert (refusal.reason, refusal.line) == ("line_unconfirmed", "north-south")
            assert "until its owner confirms" in (refusal.detail or "")
        assert client.get_shift(shift.id, "north").status == "accepted"
        assert request_shift(client, "south", "north").status == "accepted"
        assert run_line_command(cluster, "list").count("unconfirmed") == 2
        output = run_line_command(cluster, "show", "north-south")
        assert "`cerise line confirm north-south --from north`" in output
        assert "set-limit" not in output

        run_line_command(cluster, "set-limit", "north-south", "--limit", "100MW")
        run_line_command(cluster, "confirm", "north-south", "--preview")
        check_monitoring(cluster, ["west-north", "north-south"])
        run_line_command(cluster, "confirm", "north-south", "--reason", "Limits compared")

        refusal = request_shift(client, power_kw=300_000)
        assert (refusal.reason, refusal.free_kw) == ("capacity", 60_000)
        assert request_shift(client, "west", power_kw=60_000).status == "accepted"
        assert "Limits compared" in run_line_command(cluster, "show", "north-south")
        assert request_shift(client, "north", "west").reason == "line_unconfirmed"

        confirm_over_http(cluster, "west-north")

        assert request_shift(client, "north", "west").status == "accepted"
        check_monitoring(cluster, [])


def test_manifest_records_the_forced_recoveries_of_cluster_version_5(release, tmp_path):
    with (
        create_cluster(
            tmp_path / "grid", format_topology(TWO_REGIONS), active_version=5
        ) as cluster,
        create_client(cluster.path) as client,
    ):
        node_path = cluster.get_node_directory(NORTH_REPLICAS[0]).path
        with use_checkout(release):
            start_release(cluster)
            shift = wait_for_acceptance(client, power_kw=1000)
            run_cerise("node", "backup", node_path, tmp_path / "before")
            epochs = []
            for index, region in enumerate(TWO_REGIONS):
                first, *others = list_replica_names(cluster, index)
                cluster.kill_node(first, *others)
                destroy_disks(cluster, others)
                command = (
                    "node",
                    "force-recover",
                    cluster.get_node_directory(first).path,
                    "--confirm",
                )
                epochs.append(run_cerise_json(*command)["epoch"])
                start_release(cluster)
                options = ("--cluster", cluster.path, "--from", region, "--timeout", "30s")
                run_cerise("line", "confirm", "north-south", *options)
            run_cerise("node", "backup", node_path, tmp_path / "after")
        upgrade_offline(cluster)
        run_line_command(cluster, "set-limit", "north-south", "--limit", "100MW")

        restore_north_from_backup(cluster, tmp_path / "before")
        (copy,) = run_cerise_json("region", "recover", "north", "--cluster", cluster.path)["copies"]
        assert "earlier recovery" in copy["problem"]
        restore_north_from_backup(cluster, tmp_path / "after")
        result = recover_region(cluster.path)

        assert (result["source_node"], result["unconfirmed_lines"]) == (NORTH_REPLICAS[0], [])
        assert [each.epoch for each in cluster.alliance.list_recoveries(0)][:-1] == epochs[:1]
        assert cluster.alliance.get_region_epoch(1) == epochs[1]
        assert client.get_shift(shift.id, "north") == shift
        assert request_shift(client, power_kw=100_000).free_kw == 99_000
        assert not list(cluster.path.glob("nodes/south-*/data/raft-before-*"))
