"""`cerise region recover` after the losses that broke earlier recoveries of a real region."""

import shutil
from contextlib import contextmanager
from datetime import UTC, datetime, timedelta

from cerise.bench.checker.disks import read_shift_numbers
from cerise.bench.network import WideAreaNetwork
from cerise.client import Client, ShiftRequest, create_shift_id
from cerise.cluster.region_recovery import start_recovery
from cerise.config.alliance import Role
from cerise.identity.credentials import load_default_token
from cerise.identity.principal import TokenRole
from cerise.protocol.shifts import parse_shift_id
from tests.cluster.shifts import (
    TWO_REGIONS,
    create_client,
    request_shift,
)
from tests.cluster.test_lost_limits import run_line_command
from tests.gateway.support import call_api
from tests.support.clusters import (
    create_cluster,
    format_topology,
    run_cerise,
    run_cerise_json,
    run_cluster,
    wait_until,
)
from tests.support.recovery import (
    NORTH_REPLICAS,
    destroy_disks,
    recover_region,
    resume_restarted_region,
)


def list_replicas(cluster, region_index):
    return cluster.alliance.list_nodes(Role.REPLICA, region_index)


def list_replica_names(cluster, region_index):
    return [node.name for node in list_replicas(cluster, region_index)]


def create_request(power_kw, destination="south", **terms):
    start = datetime.now(UTC) + timedelta(hours=1)
    end = start + timedelta(hours=1)
    fields = {"power_kw": power_kw, "start": start, "end": end, **terms}
    return ShiftRequest(id=create_shift_id(), source="north", destination=destination, **fields)


def wait_for_acceptance(client, *regions, power_kw):
    def request_once():
        shift = request_shift(client, *regions, power_kw=power_kw)
        return shift.status == "accepted" and shift

    return wait_until(request_once)


def test_backups_that_predate_a_region_keep_the_shifts_to_it(tmp_path):
    with run_cluster(tmp_path / "grid", format_topology(("west", "north"))) as cluster:
        directories = {name: cluster.get_node_directory(name) for name in NORTH_REPLICAS}
        for name, directory in directories.items():
            run_cerise("node", "backup", directory.path, tmp_path / name)
        (cluster.path / "topology.toml").write_text(format_topology(("west", "north", "south")))
        run_cerise("member", "apply", "--cluster", cluster.path)
        cluster.start()
        with create_client(cluster.path) as client:
            shift = wait_for_acceptance(client, power_kw=300_000)
            # West is the only other region in the backups' manifest.
            cluster.kill_node(*NORTH_REPLICAS, *list_replica_names(cluster, 0), "west-gateway-0")
            for name, directory in directories.items():
                shutil.rmtree(directory.path)
                run_cerise("node", "restore", tmp_path / name, directory.path)
            start_recovery(cluster, 1, None, False, print)
            for node in cluster.alliance.nodes:
                if node.role in (Role.REPLICA, Role.GATEWAY) and not cluster.get_pid(node.name):
                    cluster.start_node(node.name, wait=False)
            resume_restarted_region(cluster, "west-replica-0")

            assert recover_region(cluster.path)["unconfirmed_lines"] == []
            assert client.get_shift(shift.id, "north") == shift
            assert request_shift(client, power_kw=400_000).free_kw == 100_000


def send_once(cluster, request):
    """Send `request`, and give up before any timeout of the region."""
    token = load_default_token(cluster.path, cluster.alliance, TokenRole.SITE)
    with Client(cluster.alliance, token, timeout_seconds=1) as client:
        shift = client.request_shift(request)
    assert shift.status == "unknown", shift


def is_in_log(cluster, name, request):
    id_low = parse_shift_id(request.id)[1]
    numbers = read_shift_numbers(cluster.get_node_directory(name).raft_directory, id_low >> 32)
    return id_low % 2**32 in numbers


@contextmanager
def run_behind_proxies(path, region_names):
    cluster = create_cluster(path, format_topology(region_names))
    with WideAreaNetwork(path, 0, has_local_proxies=True) as network, cluster:
        cluster.start()
        with create_client(path) as client:
            yield cluster, network, client


def test_uncommitted_entry_of_a_deposed_leader_decides_nothing(tmp_path):
    with run_behind_proxies(tmp_path, TWO_REGIONS) as (cluster, network, client):
        earlier = wait_for_acceptance(client, power_kw=300_000)
        survivor = cluster.alliance.get_node(cluster.wait_for_leader(0))
        gateway = cluster.alliance.get_node("north-gateway-0")
        others = [node for node in list_replicas(cluster, 0) if node != survivor]
        with network.block_links([survivor, gateway], others):
            # Where it stands in the survivor's log, this request would be refused.
            request = create_request(300_000)
            send_once(cluster, request)
            cluster.kill_node(survivor.name, gateway.name)
            assert is_in_log(cluster, survivor.name, request)
            cluster.wait_for_leader(0)
        cluster.start_node(gateway.name)
        client.cancel_shift(earlier.id, "north")
        shift = client.request_shift(request)
        assert shift.status == "accepted"
        destroy_disks(cluster, [node.name for node in others])

        assert recover_region(cluster.path)["source_node"] == survivor.name
        assert client.get_shift(shift.id, "north") == shift
        assert request_shift(client, power_kw=400_000).free_kw == 100_000


def test_command_lists_a_shift_whose_site_saw_unknown(tmp_path):
    with run_behind_proxies(tmp_path, TWO_REGIONS) as (cluster, network, client):
        wait_for_acceptance(client, power_kw=1000)
        request = create_request(2000)
        north, south = (list_replicas(cluster, index) for index in range(2))
        with network.block_links(south, north, is_one_way=True):
            send_once(cluster, request)
            destroy_disks(cluster, NORTH_REPLICAS)

        (listed,) = recover_region(cluster.path)["accepted_shifts"]

        shift = client.get_shift(request.id, "north")
        assert shift.status == "accepted"
        assert (listed["id"], listed["operator"], listed["power_kw"]) == (shift.id, "op0", 2000)
        assert datetime.fromisoformat(listed["end"]) == shift.end
        command = ("region", "recover", "north", "--cluster", cluster.path, "--confirm")
        assert shift.id in run_cerise(*command).stdout


def test_overlapping_losses_wait_for_every_record_and_for_the_owners(tmp_path):
    with run_behind_proxies(tmp_path, ("north", "central", "south")) as (cluster, network, client):
        shift = wait_for_acceptance(client, power_kw=300_000)
        wait_until(lambda: cluster.get_node_status("south-replica-0")["open_count"] == 0)
        destroy_disks(cluster, NORTH_REPLICAS + list_replica_names(cluster, 1))
        options = ("--cluster", cluster.path, "--confirm", "--wait", "2s")

        def describe_wait(region):
            return run_cerise_json("region", "recover", region, *options, exit_code=4)["error"]

        with network.block_links(list_replicas(cluster, 0), list_replicas(cluster, 2)):
            describe_wait("north")
            wait_until(lambda: "waits for the records of north;" in describe_wait("central"))

        assert "north-central" in recover_region(cluster.path)["unconfirmed_lines"]
        assert (
            "central-south" in recover_region(cluster.path, region="central")["unconfirmed_lines"]
        )
        assert request_shift(client, "central").reason == "line_unconfirmed"
        run_cerise(
            "line", "confirm", "central-south", "--cluster", cluster.path, "--from", "central"
        )
        assert request_shift(client, "central", power_kw=400_000).status == "refused"
        assert client.get_shift(shift.id, "north").status in ("accepted", "revoked")


def test_rolled_back_region_names_the_command_and_gets_its_changes_back(tmp_path):
    with (
        run_cluster(tmp_path / "grid", format_topology(TWO_REGIONS)) as cluster,
        create_client(cluster.path) as client,
    ):
        wait_for_acceptance(client, power_kw=1000)
        directories = {name: cluster.get_node_directory(name) for name in NORTH_REPLICAS}
        cluster.kill_node(*NORTH_REPLICAS)
        for name, directory in directories.items():
            shutil.copytree(directory.data_directory, tmp_path / name)
        cluster.start()
        run_line_command(cluster, "set-limit", "north-south", "--limit", "800MW")
        shift = wait_for_acceptance(client, power_kw=600_000)
        run_line_command(cluster, "set-limit", "north-south", "--limit", "700MW")
        destroy_disks(cluster, NORTH_REPLICAS)
        for name, directory in directories.items():
            (tmp_path / name).rename(directory.data_directory)
            cluster.start_node(name, wait=False)
        log_paths = [each.log_path for each in directories.values()]
        advice = f"`cerise region recover north --cluster {cluster.path}`"
        wait_until(lambda: any(advice in x.read_text() for x in log_paths))

        result = recover_region(cluster.path)

        assert (result["step"], result["unconfirmed_lines"]) == ("recover", [])
        assert cluster.alliance.recoveries[-1].source_index == 0
        assert request_shift(client, power_kw=100_000).free_kw == 99_000
        assert client.get_shift(shift.id, "north") == shift
        # The lost log may have revoked the shift, so an acknowledgement ends it.
        token = load_default_token(cluster.path, cluster.alliance, TokenRole.SITE)
        call_api(cluster, token, "POST", f"/v1/shifts/{shift.id}/acknowledgement")
        assert client.get_shift(shift.id, "north").reason == "region_recovered"
