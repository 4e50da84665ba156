"""`cerise region recover` in an authority's directory that holds no node."""

import shutil

import pytest

from cerise.cluster import region_recovery
from cerise.cluster.joining import install_approval
from cerise.cluster.local import LocalCluster
from cerise.cluster.membership import apply_topology, approve_requests
from cerise.cluster.publishing import publish_directory
from cerise.config.alliance import load_alliance, read_manifest
from cerise.config.topology_file import parse_topology
from cerise.errors import UnavailableError
from tests.cluster.shifts import create_client, request_shift_after_outage
from tests.cluster.test_joining import TOPOLOGY, Deployment
from tests.support.clusters import run_cerise, wait_until
from tests.support.recovery import NORTH_REPLICAS, destroy_disks, recover_region

pytestmark = pytest.mark.exclusive
MOVED_TOPOLOGY = TOPOLOGY.replace(
    '["127.0.0.11", "127.0.0.12", "127.0.0.13"]', '["127.0.0.41", "127.0.0.42", "127.0.0.43"]'
)


@pytest.fixture
def deployment(tmp_path):
    deployment = Deployment(tmp_path)
    deployment.join_all()
    with deployment.machines:
        deployment.machines.start()
        yield deployment


@pytest.fixture
def client(deployment):
    with create_client(deployment.machines.get_node_directory("operator-oak").path) as each:
        yield each


def test_running_replicas_learn_of_the_revision_and_start_from_a_survivor(
    deployment, client, monkeypatch
):
    machines, authority_path = deployment.machines, deployment.authority.path
    shift = request_shift_after_outage(client)
    machines.kill_node(*NORTH_REPLICAS)
    destroy_disks(machines, NORTH_REPLICAS[:2])
    survivor_path = machines.get_node_directory(NORTH_REPLICAS[2]).path
    result = run_cerise("node", "force-recover", survivor_path, "--confirm", exit_code=2)
    assert "`cerise region recover north" in result.stderr

    # The absent replica may have the best copy, so nothing is signed without it.
    for name in NORTH_REPLICAS[:2]:
        machines.start_node(name, wait=False)
    wait_until(lambda: all("epoch" in machines.get_node_status(x) for x in NORTH_REPLICAS[:2]))
    monkeypatch.setattr(region_recovery, "_REPLICA_TIMEOUT_SECONDS", 0)
    with pytest.raises(UnavailableError, match="because north-replica-2 did not answer"):
        region_recovery.start_recovery(LocalCluster(authority_path), 0, None, False, print)
    assert load_alliance(authority_path).recoveries == ()
    machines.start_node(NORTH_REPLICAS[2], wait=False)
    pids = list(map(machines.get_pid, NORTH_REPLICAS))

    result = recover_region(authority_path)

    assert result["source_node"] == NORTH_REPLICAS[2]
    assert list(map(machines.get_pid, NORTH_REPLICAS)) == pids
    assert client.get_shift(shift.id, "north") == shift
    assert request_shift_after_outage(client).status == "accepted"


@pytest.mark.parametrize("keeps_keys", [False, True])
def test_group_that_was_only_cut_off_stays_out_of_its_successor(
    deployment, client, tmp_path, keeps_keys
):
    old_machines, authority = deployment.machines, deployment.authority
    shift = request_shift_after_outage(client)
    for name in NORTH_REPLICAS:
        old_machines.pause_node(name)
    apply_topology(authority, parse_topology(MOVED_TOPOLOGY))
    with LocalCluster(tmp_path / "new") as new_machines:
        directories = {name: new_machines.get_node_directory(name) for name in NORTH_REPLICAS}
        if keeps_keys:
            for name, directory in directories.items():
                ignore = shutil.ignore_patterns("data", "node.lo*")
                shutil.copytree(
                    old_machines.get_node_directory(name).path, directory.path, ignore=ignore
                )
        else:
            requests = [deployment.request(*each) for each in directories.items()]
            approve_requests(authority, requests, allow_replacement=True)
        publish_directory(authority.path)
        shutil.copy(authority.path / "alliance.json", new_machines.path)
        for name, directory in directories.items():
            install_approval(directory, read_manifest(authority.path), "test")
            new_machines.start_node(name, wait=False)

        epoch = recover_region(authority.path)["epoch"]
        for name in NORTH_REPLICAS:
            old_machines.resume_node(name)
        shifts = [request_shift_after_outage(client) for _ in range(20)]

        assert {each.status for each in shifts} == {"accepted"}
        assert [client.get_shift(each.id, "north") for each in (shift, *shifts)] == [shift, *shifts]
        assert old_machines.get_node_status("north-gateway-0")["epoch"] == epoch
        for name in NORTH_REPLICAS:
            assert new_machines.get_node_status(name)["epoch"] == epoch
            assert old_machines.get_node_status(name).get("accepted_count", 1) == 1


def test_second_of_two_unreachable_groups_is_replaced_only_after_a_declaration(
    deployment, tmp_path, monkeypatch
):
    old_machines, authority = deployment.machines, deployment.authority
    names = [f"{region}-replica-{index}" for region in ("north", "south") for index in range(3)]
    for name in names:
        old_machines.pause_node(name)
    topology = MOVED_TOPOLOGY.replace(
        '["127.0.0.21", "127.0.0.22", "127.0.0.23"]', '["127.0.0.51", "127.0.0.52", "127.0.0.53"]'
    )
    apply_topology(authority, parse_topology(topology))
    with LocalCluster(tmp_path / "new") as new_machines:
        new_machines.path.mkdir(exist_ok=True)
        shutil.copy(authority.path / "alliance.json", new_machines.path)
        for name in names:
            directory = new_machines.get_node_directory(name)
            ignore = shutil.ignore_patterns("data", "node.lo*")
            shutil.copytree(
                old_machines.get_node_directory(name).path, directory.path, ignore=ignore
            )
            install_approval(directory, read_manifest(authority.path), "test")
            new_machines.start_node(name, wait=False)
        wait_until(lambda: all("epoch" in new_machines.get_node_status(name) for name in names))
        region_recovery.start_recovery(LocalCluster(authority.path), 0, None, False, print)
        monkeypatch.setattr(region_recovery, "_REPLICA_TIMEOUT_SECONDS", 0)

        with pytest.raises(UnavailableError, match="of south and of north may still run"):
            region_recovery.start_recovery(LocalCluster(authority.path), 1, None, False, print)

        assert len(load_alliance(authority.path).recoveries) == 1
        plan = run_cerise("region", "recover", "south", "--cluster", authority.path).stdout
        assert "--old-replicas-stopped" in plan
        old_machines.kill_node(*names)
        assert recover_region(authority.path, "--old-replicas-stopped", region="south")["serving"]
        assert recover_region(authority.path)["step"] == "none"
