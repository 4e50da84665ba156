"""A region is recovered from a copy that lacks shifts, or while a peer is absent."""

import shutil
from pathlib import Path

from cerise.client import Client, LimitChange
from cerise.cluster.local import LocalCluster
from cerise.cluster.region_recovery import start_recovery
from cerise.identity.tokens import TokenRole
from tests.cluster.shifts import create_client, request_shift
from tests.gateway.support import call_api
from tests.support.clusters import (
    format_topology,
    issue_test_token,
    run_cerise,
    run_cluster,
    wait_until,
)
from tests.support.recovery import recover_region

# North is the transit region, and operator 1 owns both directions that leave it.
TOPOLOGY = format_topology(("west", "north", "south"))
NORTH_INDEX = OWNER_INDEX = 1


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


def test_commands_name_an_unfinished_rebuild_as_the_cause(tmp_path: Path) -> None:
    names = [f"north-replica-{index}" for index in range(3)]
    with run_cluster(tmp_path / "grid", format_topology(("west", "north"))) as cluster:
        cluster.kill_node(*names, *(f"west-replica-{index}" for index in range(3)))
        for name in names[1:]:
            shutil.rmtree(cluster.get_node_directory(name).data_directory)
        start_recovery(cluster, NORTH_INDEX, None, False, print)
        for name in names:
            if not cluster.get_pid(name):
                cluster.start_node(name, wait=False)
        cluster.wait_for_leader(NORTH_INDEX)

        for command in (("shift", "export"), ("events",)):
            options = ("--cluster", cluster.path, "--from", "north", "--timeout", "2s")
            assert "rebuilding its bookings" in run_cerise(*command, *options, exit_code=4).stderr


def test_stalled_rebuild_lists_the_known_revocations(tmp_path: Path) -> None:
    names = [f"north-replica-{index}" for index in range(3)]
    with run_cluster(tmp_path / "grid", TOPOLOGY) as cluster:
        token = issue_test_token(cluster)
        with Client(cluster.alliance, token, timeout_seconds=30) as client:
            shift = request_shift(client)
        control_token = issue_test_token(cluster, TokenRole.CONTROL, OWNER_INDEX)
        with Client(cluster.alliance, control_token, timeout_seconds=30) as client:
            client.change_line("north-south", "north", LimitChange(limit_kw=0, curtail=True))
        wait_until(lambda: call_api(cluster, token, "GET", "/v1/revocations")[1].get("shifts"))
        # A recovery keeps only the entries that a later entry records as committed.
        with create_client(cluster.path) as client:
            assert request_shift(client).status == "refused"
        # A follower's disk may not have the revocation yet.
        names.sort(key=cluster.wait_for_leader(NORTH_INDEX).__ne__)
        cluster.kill_node(*names, *(f"west-replica-{index}" for index in range(3)))
        for name in names[1:]:
            shutil.rmtree(cluster.get_node_directory(name).data_directory)
        start_recovery(cluster, NORTH_INDEX, None, False, print)
        for name in names:
            if not cluster.get_pid(name):
                cluster.start_node(name, wait=False)

        # The leader sends its set at a tick after its election.
        def fetch_first_page():
            status, page = call_api(cluster, token, "GET", "/v1/revocations")
            return status == 200 and page["shifts"] and page

        page = wait_until(fetch_first_page)
        assert [each["id"] for each in page["shifts"]] == [shift.id]
        path = f"/v1/revocations?cursor={page['next_cursor']}"
        assert call_api(cluster, token, "GET", path)[0] == 503


def test_region_recovers_from_one_backup_without_overbooking(tmp_path: Path) -> None:
    names = [f"south-replica-{index}" for index in range(3)]
    with (
        run_cluster(tmp_path / "grid", format_topology(("north", "south"))) as cluster,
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
        cluster.kill_node(*names)
        for name in names:
            shutil.rmtree(cluster.get_node_directory(name).data_directory)

        run_cerise("node", "restore", tmp_path / "backup", directory.path)
        assert recover_region(cluster.path, region="south")["source_node"] == names[0]

        refusal = request_shift(client, "south", "north", power_kw=100_001)
        assert (refusal.reason, refusal.free_kw) == ("capacity", 100_000)
        assert client.get_shift(early_shift.id, "south").status == "accepted"
        assert client.get_shift(late_shift.id, "south").status == "accepted"
