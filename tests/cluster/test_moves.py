"""`cerise member approve --move` and `cerise member move`."""

from unittest import mock

import pytest
from msgspec.structs import replace

from cerise.cluster import moving
from cerise.cluster.joining import create_request, install_approval
from cerise.cluster.local import LocalCluster
from cerise.cluster.membership import (
    apply_topology,
    approve_requests,
    begin_moves,
    renew_certificates,
)
from cerise.cluster.publishing import publish_directory
from cerise.cluster.region_access import RegionAccess
from cerise.config.alliance import SUCCESSOR_SLOT, Role, read_manifest
from cerise.config.layout import ClusterDirectory, NodeDirectory
from cerise.config.topology_file import parse_topology
from cerise.errors import InputError
from cerise.reservations.node.membership_service import MembershipStatus
from cerise.runtime.context import NodeContext
from tests.support.clusters import (
    create_cluster,
    format_topology,
    run_cerise,
    run_cerise_json,
    run_cluster,
    wait_until,
)

NAME = "north-replica-1"
TOPOLOGY = format_topology(("north", "south"))


def format_hosts(address):
    hosts = f'replica_hosts = ["127.0.0.1", "{address}", "127.0.0.1"]'
    return TOPOLOGY.replace('name = "north"\n', f'name = "north"\n{hosts}\n')


def request_key(cluster, path, name=NAME):
    return create_request(NodeDirectory(path), read_manifest(cluster.path), name, None)


def begin_move(cluster, path, topology_text=TOPOLOGY, name=NAME):
    request = request_key(cluster, path, name)
    begin_moves(ClusterDirectory(cluster.path), [request], parse_topology(topology_text))
    install_approval(NodeDirectory(path), read_manifest(cluster.path), "the manifest")
    return request


def test_successor_is_a_learner_until_it_gets_the_slot(tmp_path):
    cluster = create_cluster(tmp_path / "grid", TOPOLOGY)
    directory, before = ClusterDirectory(cluster.path), cluster.alliance
    request = begin_move(cluster, tmp_path / "new", format_hosts("127.0.0.2:7500"))
    assert (cluster.alliance.nodes, cluster.alliance.topology) == (before.nodes, before.topology)
    context = NodeContext(NodeDirectory(tmp_path / "new"))
    assert context.is_learner and not context.is_new_group
    assert (context.node.index, context.node.host) == (SUCCESSOR_SLOT, "127.0.0.2")
    (successor,) = renew_certificates(directory).learners
    assert successor.certificate_pem != context.node.certificate_pem

    alliance = approve_requests(directory, [request], allow_replacement=True)
    context.adopt_alliance(alliance)
    assert not (alliance.learners or alliance.moves or context.is_learner)
    assert (context.node.name, context.node.index, context.node.port) == (NAME, 1, 7500)
    assert before.get_node(NAME).key_fingerprint in alliance.revoked_key_fingerprints
    # The edited topology file is now in force.
    assert apply_topology(directory, parse_topology(format_hosts("127.0.0.2:7500"))) == alliance


def test_moves_that_cannot_work_are_refused(tmp_path):
    old_cluster = create_cluster(tmp_path / "old", TOPOLOGY, active_version=5)
    with pytest.raises(InputError, match="member activate"):
        begin_move(old_cluster, tmp_path / "early")
    cluster = create_cluster(tmp_path / "grid", TOPOLOGY)
    directory = ClusterDirectory(cluster.path)
    with pytest.raises(InputError, match="for a replica"):
        begin_move(cluster, tmp_path / "gateway", name="north-gateway-0")
    used_address = f"127.0.0.1:{cluster.alliance.get_node(NAME).port}"
    with pytest.raises(InputError, match="new machine's address"):
        begin_move(cluster, tmp_path / "new", format_hosts(used_address))
    begin_move(cluster, tmp_path / "new")
    revision = cluster.alliance.revision
    begin_move(cluster, tmp_path / "new")
    with pytest.raises(InputError, match="is moving"):
        begin_move(cluster, tmp_path / "second", name="north-replica-2")
    with pytest.raises(InputError, match="is moving"):
        approve_requests(directory, [request_key(cluster, tmp_path / "x")], allow_replacement=True)
    with pytest.raises(InputError, match="is moving"):
        apply_topology(directory, parse_topology(format_hosts("127.0.0.2")))
    assert cluster.alliance.revision == revision


@pytest.mark.parametrize(
    ("old_status", "new_position", "is_handed_over"),
    [
        (MembershipStatus(3, position=(2, 9), is_retired=True), (2, 9), True),
        (MembershipStatus(3, position=(2, 9), is_retired=True), (3, 8), True),
        (MembershipStatus(3, position=(2, 9), is_retired=True), (2, 8), False),
        (MembershipStatus(3, position=(2, 9), is_retired=True), (1, 10), False),
        (MembershipStatus(3, position=(2, 9), is_retired=True), None, False),
        (MembershipStatus(3, position=(2, 9)), (2, 9), False),
        (MembershipStatus(3, is_retired=True), (2, 9), False),
        (MembershipStatus(1, position=(2, 9), is_retired=True), (2, 9), False),
    ],
)
def test_slot_passes_only_from_a_retired_replica_to_a_current_successor(
    tmp_path, monkeypatch, old_status, new_position, is_handed_over
):
    cluster = create_cluster(tmp_path / "grid", TOPOLOGY)
    directory = ClusterDirectory(cluster.path)
    begin_move(cluster, tmp_path / "new")
    (move,) = cluster.alliance.moves
    moving.set_retired(RegionAccess(directory, 0), move, is_retired=True)
    assert cluster.alliance.moves == (replace(move, is_retired=True),)
    statuses = old_status, MembershipStatus(3, position=new_position)
    monkeypatch.setattr(moving, "_FINAL_ENTRIES_TIMEOUT_SECONDS", 0.02)
    with mock.patch.object(
        RegionAccess,
        "fetch_statuses",
        lambda _self, nodes: dict(zip(nodes, statuses, strict=True)),
    ):
        moving._advance_move(RegionAccess(directory, 0), NAME)
    assert cluster.alliance.moves == (() if is_handed_over else (move,))


def test_running_replica_moves_after_a_cancelled_move(tmp_path):
    with run_cluster(tmp_path / "grid", TOPOLOGY, [Role.REPLICA]) as cluster:
        directory, name = ClusterDirectory(cluster.path), cluster.wait_for_leader(0)
        options = "--cluster", cluster.path
        begin_move(cluster, tmp_path / "cancelled", name=name)
        result = run_cerise("member", "move", name, *options, "--wait", "3s", exit_code=4)
        assert "successor to start" in result.stderr
        assert cluster.wait_for_leader(0) != name
        # As an interrupted command leaves it.
        moving.set_retired(RegionAccess(directory, 0), *cluster.alliance.moves, is_retired=True)
        wait_until(lambda: "member move" in (cluster.get_node_status(name).get("action") or ""))
        assert not cluster.get_node_status(name)["ready"]
        assert cluster.fetch_admin_page(name, "/metrics")
        run_cerise("member", "move", name, *options, "--cancel")
        cluster.wait_until_ready([name])

        path, manifest = tmp_path / "new", ("--manifest", cluster.path / "alliance.json")
        directory.topology_path.write_text(TOPOLOGY)
        run_cerise("member", "request", path, "--node", name, *manifest)
        run_cerise("member", "approve", *options, "--move", path / f"{name}.request.json")
        with LocalCluster(path) as machine:
            run_cerise("member", "install", path, *manifest)
            run_cerise("node", "preflight", path)
            machine.start_node(name, wait=False)
            assert run_cerise_json("member", "list", *options)["nodes"][-1]["name"].startswith(name)
            run_cerise("member", "move", name, *options, "--wait", "60s")
            assert machine.get_node_status(name)["ready"]
            wait_until(lambda: "revokes" in cluster.get_node_status(name)["action"])
            # Without the old machine and the leader, a new leader needs the successor's vote.
            others = [node.name for node in cluster.list_nodes([Role.REPLICA])]
            leader_name = next(
                each for each in others[:2] if cluster.get_node_status(each)["leader"]
            )
            (follower_name,) = set(others[:2]) - {leader_name}
            cluster.kill_node(leader_name)
            wait_until(
                lambda: (
                    machine.get_node_status(name)["leader"]
                    or cluster.get_node_status(follower_name)["leader"]
                )
            )


def test_region_serves_without_a_replica_that_is_lost_during_the_handover(tmp_path, monkeypatch):
    # After either timeout, the command would reinstate the old replica instead.
    monkeypatch.setattr(moving, "_FINAL_ENTRIES_TIMEOUT_SECONDS", 60)
    monkeypatch.setattr("cerise.cluster.region_access._CALL_TIMEOUT_SECONDS", 60)
    with run_cluster(tmp_path / "grid", TOPOLOGY, [Role.REPLICA]) as cluster:
        directory, path = ClusterDirectory(cluster.path), tmp_path / "new"
        begin_move(cluster, path)
        publish_directory(cluster.path)
        with LocalCluster(path) as machine:
            machine.start_node(NAME)
            access = RegionAccess(directory, 0)
            moving.set_retired(access, *access.alliance.moves, is_retired=True)
            nodes = access.alliance.get_node(NAME), *access.alliance.learners

            def is_successor_current():
                old, new = map(access.fetch_statuses(nodes).get, nodes)
                return old and new and new.position >= old.position

            wait_until(is_successor_current)
            cluster.kill_node("north-replica-2")

            moving.finish_move(directory, NAME, 60, print)

            applied_index = machine.get_node_status(NAME)["applied_index"]
            wait_until(lambda: machine.get_node_status(NAME)["applied_index"] > applied_index + 1)
