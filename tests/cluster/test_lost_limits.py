"""Under cluster version 5, a region is restored from a backup that lacks shifts or line changes."""

import shutil
from datetime import timedelta
from functools import partial
from pathlib import Path

import pytest

from cerise.client import Client, LimitChange
from cerise.cluster.local import LocalCluster
from cerise.config.alliance import Role, load_alliance
from cerise.identity.tokens import TokenRole
from tests.cluster.shifts import create_client, request_shift
from tests.gateway.support import call_api
from tests.support.clusters import (
    format_topology,
    issue_test_token,
    run_cerise,
    run_cerise_json,
    run_cluster,
    wait_until,
)
from tests.support.recovery import recover_north_from_backup

# North is the transit region, and operator 1 owns both directions that leave it.
TOPOLOGY = format_topology(("west", "north", "south"))
NORTH_INDEX = OWNER_INDEX = 1
run_version_5 = partial(run_cluster, active_version=5)


def run_line_command(cluster: LocalCluster, *arguments: str) -> str:
    options = ("--cluster", cluster.path, "--from", "north", "--timeout", "30s")
    return run_cerise("line", *arguments, *options).stdout


def export_shifts(cluster: LocalCluster) -> list[list[str]]:
    """Return the CSV lines of the operators' export, and of the export of north's line."""
    command = ("shift", "export", "--cluster", cluster.path, "--timeout", "30s")
    return [
        sorted(run_cerise(*command, *options).stdout.splitlines())
        for options in ((), ("--line", "north-south", "--from", "north"))
    ]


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


def test_lines_take_no_shifts_until_the_owner_confirms_the_limits(tmp_path: Path) -> None:
    backup_path = tmp_path / "backup"
    with (
        run_version_5(tmp_path / "grid", TOPOLOGY) as cluster,
        create_client(cluster.path) as client,
    ):
        shift = request_shift(client, power_kw=40_000)
        run_cerise(
            "node", "backup", cluster.get_node_directory("north-replica-0").path, backup_path
        )
        run_line_command(cluster, "set-limit", "north-south", "--limit", "100MW")
        # These start in the current interval, unless it ends within the delay.
        start_delay = timedelta(seconds=2)
        for source in ("north", "west"):
            client.cancel_shift(request_shift(client, source, start_delay=start_delay).id, source)
        request_shift(client, "north", "west", start_delay=start_delay)
        expected_exports = export_shifts(cluster)
        assert [len(lines) - 1 for lines in expected_exports] == [4, 3]

        recover_north_from_backup(cluster, backup_path)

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


def test_backup_from_before_a_region_joined_recovers_its_line_and_shifts(tmp_path: Path) -> None:
    names = [f"north-replica-{index}" for index in range(3)]
    with run_version_5(tmp_path / "grid", format_topology(("west", "north"))) as cluster:
        directories = {name: cluster.get_node_directory(name) for name in names}
        for name, directory in directories.items():
            run_cerise("node", "backup", directory.path, tmp_path / name)
        (cluster.path / "topology.toml").write_text(TOPOLOGY)
        run_cerise("member", "apply", "--cluster", cluster.path)
        cluster.start()
        with create_client(cluster.path) as client:
            shift = request_shift(client)
            cluster.kill_node(*names)
            for name, directory in directories.items():
                shutil.rmtree(directory.path)
                run_cerise("node", "restore", tmp_path / name, directory.path)
            survivor, *others = directories.values()
            for directory in others:
                shutil.rmtree(directory.data_directory)

            run_cerise("node", "force-recover", survivor.path, "--confirm")

            assert load_alliance(survivor.path).revision == cluster.alliance.revision
            cluster.start()
            assert client.get_shift(shift.id, "north").status in ("accepted", "revoked")
            assert request_shift(client).reason == "line_unconfirmed"


def test_commands_name_an_unfinished_rebuild_as_the_cause(tmp_path: Path) -> None:
    names = [f"north-replica-{index}" for index in range(3)]
    with run_version_5(tmp_path / "grid", format_topology(("west", "north"))) as cluster:
        cluster.kill_node(*names, *(f"west-replica-{index}" for index in range(3)))
        for name in names[1:]:
            shutil.rmtree(cluster.get_node_directory(name).data_directory)
        run_cerise("node", "force-recover", cluster.get_node_directory(names[0]).path, "--confirm")
        for name in names:
            cluster.start_node(name, wait=False)
        cluster.wait_for_leader(NORTH_INDEX)

        for command in (("shift", "export"), ("events",)):
            options = ("--cluster", cluster.path, "--from", "north", "--timeout", "2s")
            assert "rebuilding its bookings" in run_cerise(*command, *options, exit_code=4).stderr


def test_stalled_rebuild_lists_the_known_revocations(tmp_path: Path) -> None:
    names = [f"north-replica-{index}" for index in range(3)]
    with run_version_5(tmp_path / "grid", TOPOLOGY) as cluster:
        token = issue_test_token(cluster)
        with Client(cluster.alliance, token, timeout_seconds=30) as client:
            shift = request_shift(client)
        control_token = issue_test_token(cluster, TokenRole.CONTROL, OWNER_INDEX)
        with Client(cluster.alliance, control_token, timeout_seconds=30) as client:
            client.change_line("north-south", "north", LimitChange(limit_kw=0, curtail=True))
        wait_until(lambda: call_api(cluster, token, "GET", "/v1/revocations")[1].get("shifts"))
        # A follower's disk may not have the revocation yet.
        names.sort(key=cluster.wait_for_leader(NORTH_INDEX).__ne__)
        cluster.kill_node(*names, *(f"west-replica-{index}" for index in range(3)))
        for name in names[1:]:
            shutil.rmtree(cluster.get_node_directory(name).data_directory)
        run_cerise("node", "force-recover", cluster.get_node_directory(names[0]).path, "--confirm")
        for name in names:
            cluster.start_node(name, wait=False)
        path = f"/v1/shifts/{shift.id}"
        wait_until(lambda: call_api(cluster, token, "GET", path)[1].get("status") == "revoked")

        # The leader sends its set at a tick, which can follow the response to the lookup.
        def fetch_first_page():
            status, page = call_api(cluster, token, "GET", "/v1/revocations")
            return status == 200 and page

        page = wait_until(fetch_first_page)
        assert [each["id"] for each in page["shifts"]] == [shift.id]
        path = f"/v1/revocations?cursor={page['next_cursor']}"
        assert call_api(cluster, token, "GET", path)[0] == 503


@pytest.mark.parametrize("keeps_gateways", [True, False])
def test_confirmation_awaits_a_region_that_no_backup_has(tmp_path, keeps_gateways):
    with run_version_5(tmp_path / "grid", format_topology(("west", "north"))) as cluster:
        roles = [Role.REPLICA] if keeps_gateways else [Role.REPLICA, Role.GATEWAY]
        names = [node.name for node in cluster.alliance.nodes if node.role in roles]
        directories = {name: cluster.get_node_directory(name) for name in names}
        for name, directory in directories.items():
            run_cerise("node", "backup", directory.path, tmp_path / name)
        (cluster.path / "topology.toml").write_text(TOPOLOGY)
        run_cerise("member", "apply", "--cluster", cluster.path)
        cluster.start()
        with create_client(cluster.path) as client:
            wait_until(
                lambda: (
                    request_shift(client, "south", "west", power_kw=300_000).status == "accepted"
                )
            )
            south_names = [x.name for x in cluster.alliance.nodes if x.name.startswith("south-")]
            cluster.kill_node(*names, *south_names)
            for name, directory in directories.items():
                shutil.rmtree(directory.path)
                run_cerise("node", "restore", tmp_path / name, directory.path)
                if name.endswith("-replica-0"):
                    run_cerise("node", "force-recover", directory.path, "--confirm")
                    assert load_alliance(directory.path).revision == 1 + keeps_gateways
                elif "-replica-" in name:
                    shutil.rmtree(directory.data_directory)
            for name in names:
                cluster.start_node(name, wait=False)
            leader_path = cluster.get_node_directory(cluster.wait_for_leader(NORTH_INDEX)).path
            # Two restored regions of three do not confirm each other's clocks.
            run_cerise("node", "confirm-time", leader_path, "now")

            options = ("--cluster", cluster.path, "--from", "north", "--timeout", "3s")
            command = ("line", "confirm", "west-north", *options)
            cause = "rebuilding its bookings" if keeps_gateways else "knows 2 of the 3 regions"
            wait_until(lambda: cause in run_cerise(*command, exit_code=4).stderr)

            cluster.start()
            run_line_command(cluster, "confirm", "west-north")
            refusal = request_shift(client, "north", "west", power_kw=300_000)
            assert (refusal.reason, refusal.free_kw) == ("capacity", 100_000)


def test_region_recovers_from_one_backup_without_overbooking(tmp_path: Path) -> None:
    names = [f"south-replica-{index}" for index in range(3)]
    with (
        run_version_5(tmp_path / "grid", format_topology(("north", "south"))) as cluster,
        create_client(cluster.path) as client,
    ):
        directory = cluster.get_node_directory(names[0])
        early_shift = request_shift(client, "south", "north", power_kw=100_000)
        run_cerise("node", "backup", directory.path, tmp_path / "backup")
        late_shift = request_shift(client, "south", "north", power_kw=200_000)
        cluster.kill_node(names[0])
        assert (
            "not empty"
            in run_cerise(
                "node", "restore", tmp_path / "backup", directory.path, exit_code=2
            ).stderr
        )
        assert (
            "is running"
            in run_cerise("node", "force-recover", directory.path, "--confirm", exit_code=2).stderr
        )
        command = ("region", "recover", "south", "--cluster", cluster.path, "--confirm")
        assert "node force-recover" in run_cerise(*command, exit_code=2).stderr
        cluster.kill_node(*names)
        for name in names:
            shutil.rmtree(cluster.get_node_directory(name).data_directory)

        run_cerise("node", "restore", tmp_path / "backup", directory.path)
        assert run_cerise_json("node", "force-recover", directory.path)["epoch"] == 0
        assert run_cerise_json("node", "force-recover", directory.path, "--confirm")["epoch"] > 0
        cluster.start()
        options = ("--cluster", cluster.path, "--from", "south", "--timeout", "30s")
        run_cerise("line", "confirm", "north-south", *options)

        refusal = request_shift(client, "south", "north", power_kw=100_001)
        assert (refusal.reason, refusal.free_kw) == ("capacity", 100_000)
        assert client.get_shift(early_shift.id, "south").status == "accepted"
        assert client.get_shift(late_shift.id, "south").status in ("accepted", "revoked")
