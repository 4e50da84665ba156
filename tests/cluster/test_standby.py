"""A region loses every machine, serves from its standby, and returns to new replicas."""

import asyncio
import shutil

from click.testing import CliRunner

from cerise.cli.token import command as token_command
from cerise.cluster import revoking
from cerise.cluster.fetching import fetch_updates
from cerise.cluster.membership import apply_topology
from cerise.cluster.publishing import publish_directory
from cerise.cluster.region_recovery import start_recovery
from cerise.config.layout import ClusterDirectory
from cerise.config.topology_file import parse_topology
from cerise.dashboard.nodes import NodeProber
from cerise.dashboard.state import StateReader
from cerise.identity.principal import TokenRole
from cerise.identity.tls import create_admin_context
from cerise.raft.storage.clock_offset import CLOCK_OFFSET_NAME
from tests.cluster.shifts import TWO_REGIONS, create_client, request_shift_after_outage
from tests.cluster.test_lost_limits import run_line_command
from tests.support.clusters import (
    format_topology,
    issue_test_token,
    run_cerise,
    run_cerise_json,
    run_cluster,
    wait_until,
)
from tests.support.recovery import NORTH_REPLICAS, recover_region

STANDBY, STANDBY_GATEWAY = "north-replica-standby", "north-gateway-standby"
NORTH_NODES = [*NORTH_REPLICAS, "north-gateway-0"]
TOPOLOGY = format_topology(TWO_REGIONS, standby_region="south")


def wait_for_action(cluster, text):
    wait_until(lambda: text in (cluster.get_node_status(STANDBY).get("action") or ""))


def book_shift(client):
    shift = request_shift_after_outage(client)
    assert shift.status == "accepted"
    return shift


def revoke_token(cluster):
    path = cluster.path.with_name("revoked.token")
    path.write_text(issue_test_token(cluster, site_index=1))
    return CliRunner().invoke(token_command, ["revoke", "--cluster", str(cluster.path), str(path)])


def list_replica_leases(cluster):
    updates = fetch_updates(cluster.alliance, create_admin_context(cluster.alliance, cluster.path))
    return [updates[name].has_lease for name in NORTH_REPLICAS if name in updates]


def read_dashboard_health(cluster):
    async def read_health():
        token = issue_test_token(cluster, TokenRole.VIEWER)
        reader = StateReader(cluster.path, token, NodeProber(cluster.alliance))
        try:
            state = await reader.read_state()
        finally:
            await reader.close()
        assert [node.name for node in state.nodes if node.is_standby] == [STANDBY, STANDBY_GATEWAY]
        return state.health[0]

    return asyncio.run(read_health())


def wait_for_dashboard(cluster, is_standby_leader):
    def is_shown():
        health = read_dashboard_health(cluster)
        return health and health.has_majority and health.is_standby_leader == is_standby_leader

    wait_until(is_shown)


def test_standby_serves_a_lost_region_and_hands_it_back(tmp_path, monkeypatch):
    # The command would outwait the lost gateway.
    monkeypatch.setattr(revoking, "LEASE_SECONDS", 0)
    with run_cluster(tmp_path / "grid", TOPOLOGY) as cluster, create_client(cluster.path) as client:
        assert recover_region(cluster.path)["step"] == "none"
        # The standby lacks this change and this shift.
        cluster.kill_node(STANDBY, STANDBY_GATEWAY)
        run_line_command(cluster, "set-limit", "north-south", "--limit", "321MW")
        shifts = [book_shift(client)]
        cluster.kill_node(*NORTH_NODES)
        for name in NORTH_NODES:
            shutil.rmtree(cluster.get_node_directory(name).data_directory)
            cluster.get_node_directory(name).path.rename(tmp_path / name)
        # As after a reboot, only the other region can confirm the standby's clock.
        raft_directory = cluster.get_node_directory(STANDBY).data_directory / "raft"
        (raft_directory / CLOCK_OFFSET_NAME).unlink(missing_ok=True)
        # This gateway gets its first lease without a replica of its region.
        cluster.start_node(STANDBY_GATEWAY, wait=False)
        cluster.start_node(STANDBY, wait=False)
        wait_for_action(cluster, f"`cerise region recover north --cluster {cluster.path}`")
        assert "NOT confirmed in north," in str(revoke_token(cluster).exception)

        first = recover_region(cluster.path)

        assert (first["source_node"], first["unconfirmed_lines"]) == (STANDBY, [])
        assert client.get_shift(shifts[0].id, "north") == shifts[0]
        # This command starts without a proof of the gateway's key.
        assert "321 MW" in run_line_command(cluster, "show", "north-south")
        shifts.append(book_shift(client))
        wait_for_action(cluster, "serves alone until north-replica-0")
        assert revoke_token(cluster).exception is None
        wait_for_dashboard(cluster, is_standby_leader=True)

        cluster.kill_node(STANDBY)
        cluster.start_node(STANDBY, wait=False)
        wait_for_action(cluster, f"`cerise region recover north --cluster {cluster.path}`")
        plan = run_cerise_json("region", "recover", "north", "--cluster", cluster.path)
        assert (plan["serving"], plan["copies"][0]["epoch"]) == (False, first["epoch"])
        assert recover_region(cluster.path)["epoch"] > first["epoch"]
        shifts.append(book_shift(client))

        for name in NORTH_NODES:
            shutil.copy(cluster.path / "alliance.json", tmp_path / name)
            (tmp_path / name).rename(cluster.get_node_directory(name).path)
        for name in NORTH_REPLICAS[:2]:
            cluster.start_node(name, wait=False)
        for name in NORTH_REPLICAS[:2]:
            wait_until(lambda name=name: cluster.get_node_status(name).get("applied_index"))
        assert not any(list_replica_leases(cluster))
        cluster.start()
        wait_until(lambda: cluster.wait_for_leader(0) in NORTH_REPLICAS)
        wait_until(lambda: not cluster.get_node_status(STANDBY)["action"])
        wait_until(lambda: list_replica_leases(cluster) == [True] * 3)
        wait_for_dashboard(cluster, is_standby_leader=False)
        cluster.kill_node(STANDBY, STANDBY_GATEWAY)
        shifts.append(book_shift(client))
        assert [client.get_shift(shift.id, "north") for shift in shifts] == shifts

        # A client that knows only the lost gateways gets the manifest from another region.
        cluster.kill_node("north-gateway-0")
        topology = parse_topology(TOPOLOGY.replace("gateway_count = 1", "gateway_count = 2", 1))
        apply_topology(ClusterDirectory(cluster.path), topology)
        publish_directory(cluster.path)
        cluster.start_node("north-gateway-1")
        assert client.get_shift(shifts[0].id, "north") == shifts[0]


def test_status_and_error_name_the_command_if_standbys_lead_every_region(tmp_path):
    topology = TOPOLOGY.replace('name = "south"', 'name = "south"\nstandby_region = "north"')
    with run_cluster(tmp_path / "grid", topology) as cluster:
        with create_client(cluster.path) as client:
            shift = book_shift(client)
            cluster.kill_node(*NORTH_NODES)
            # The command would also start the local replicas.
            start_recovery(cluster, 0, STANDBY, False, print)
            wait_until(lambda: client.get_shift(shift.id, "north") == shift)
        cluster.kill_node(*(name.replace("north", "south") for name in NORTH_NODES))
        start_recovery(cluster, 1, "south-replica-standby", False, print)
        listing = "line", "list", "--from", "north", "--cluster", cluster.path, "--timeout", "2s"

        wait_for_action(cluster, "cerise cluster start")
        wait_until(lambda: "cerise cluster start" in run_cerise(*listing, exit_code=4).stderr)
        cluster.start()

        with create_client(cluster.path) as client:
            wait_until(lambda: client.get_shift(shift.id, "north") == shift)
            book_shift(client)
