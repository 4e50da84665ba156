"""An alliance whose nodes have their own addresses and directories, as on separate machines."""

import shutil
from collections.abc import Iterator
from pathlib import Path

import pytest

from cerise.cluster.joining import JoinRequest, create_request, install_approval
from cerise.cluster.local import LocalCluster
from cerise.cluster.membership import approve_requests
from cerise.cluster.placement import place_nodes
from cerise.cluster.provisioning import initialize_cluster
from cerise.config.alliance import load_alliance, read_manifest
from cerise.config.layout import ClusterDirectory, NodeDirectory
from cerise.config.topology_file import parse_topology
from cerise.errors import AuthorizationError, InputError
from tests.cluster.shifts import create_client, request_shift, request_shift_after_outage
from tests.support.clusters import run_cerise, run_cerise_json, wait_until

TOPOLOGY = """
[[region]]
name = "north"
replica_hosts = ["127.0.0.11", "127.0.0.12", "127.0.0.13"]
gateway_hosts = ["127.0.0.11"]
[[region]]
name = "south"
replica_hosts = ["127.0.0.21", "127.0.0.22", "127.0.0.23"]
gateway_hosts = ["127.0.0.21"]
[[line]]
name = "north-south"
regions = ["north", "south"]
limit_mw = 400
[[operator]]
name = "oak"
host = "127.0.0.31"
[training]
enabled = false
"""


class Deployment:
    """The authority's directory, and a second directory that stands for all other machines."""

    def __init__(self, path: Path) -> None:
        self.authority = ClusterDirectory(path / "authority")
        self.machines = LocalCluster(path / "machines")
        initialize_cluster(self.authority.path, parse_topology(TOPOLOGY))

    def request(self, name: str, directory: NodeDirectory | None = None) -> JoinRequest:
        directory = directory or self.machines.get_node_directory(name)
        return create_request(directory, read_manifest(self.authority.path), name, None)

    def join_all(self) -> None:
        names = [node.name for node in load_alliance(self.authority.path).nodes]
        approve_requests(self.authority, list(map(self.request, names)), allow_replacement=False)
        for name in names:
            directory = self.machines.get_node_directory(name)
            install_approval(directory, read_manifest(self.authority.path), "test")
        shutil.copy(self.authority.path / "alliance.json", self.machines.path)


@pytest.fixture
def deployment(tmp_path: Path) -> Iterator[Deployment]:
    deployment = Deployment(tmp_path)
    with deployment.machines:
        yield deployment


@pytest.mark.exclusive
def test_joined_alliance_books_replaces_a_replica_and_spreads_changes(
    deployment: Deployment,
) -> None:
    deployment.join_all()
    authority_path, machines = deployment.authority.path, deployment.machines
    manifest_path = authority_path / "alliance.json"
    key_files = [path for path in authority_path.rglob("*") if b"PRIVATE KEY" in path.read_bytes()]
    assert {path.name for path in key_files} == {"authority.key", "admin.pem"}
    machines.start()
    operator_path = machines.get_node_directory("operator-oak").path
    with create_client(operator_path) as client:
        shift = request_shift(client)
        assert shift.status == "accepted"

        # The gateway misses the replacement and a revocation, and must learn both from a peer.
        machines.kill_node("north-replica-0", "south-gateway-0")
        directory = machines.get_node_directory("north-replica-0")
        shutil.rmtree(directory.path)
        old_nodes = load_alliance(authority_path).nodes
        request = run_cerise_json(
            "member",
            "request",
            directory.path,
            "--manifest",
            manifest_path,
            "--node",
            "north-replica-0",
        )
        approval = ("member", "approve", "--cluster", authority_path, request["request"])
        assert "pass --replace" in run_cerise(*approval, exit_code=2).stderr
        run_cerise(*approval, "--replace", "--fingerprint", "0", exit_code=2)
        run_cerise(*approval, "--replace", "--fingerprint", request["fingerprint"])
        run_cerise("member", "install", directory.path, "--manifest", manifest_path)
        issued = run_cerise_json("token", "issue", "--cluster", operator_path, "--role", "control")
        run_cerise("token", "revoke", "--cluster", operator_path, "--id", issued["id"])
        assert not directory.creation_marker_path.exists()
        assert load_alliance(authority_path).nodes[1:] == old_nodes[1:]
        machines.start()
        machines.kill_node("north-replica-1")

        assert client.get_shift(shift.id, "north").status == "accepted"
        assert request_shift_after_outage(client).status == "accepted"
    gateway_path = machines.get_node_directory("south-gateway-0").path
    wait_until(lambda: load_alliance(gateway_path).revoked_tokens)
    wait_until(lambda: machines.get_node_status("south-gateway-0").get("manifest_revision") == 3)


@pytest.mark.parametrize(
    ("options", "expected_text"),
    [((), "cerise member request"), (("--generate-remote-keys",), "to its machine")],
)
def test_init_names_the_next_step(
    tmp_path: Path, options: tuple[str, ...], expected_text: str
) -> None:
    topology_path = tmp_path / "topology.toml"
    topology_path.write_text(TOPOLOGY)

    output = run_cerise("init", tmp_path / "grid", "--topology", topology_path, *options).stdout

    assert expected_text in output
    assert "cluster start" not in output


def test_unapproved_or_foreign_requests_change_nothing(
    deployment: Deployment, tmp_path: Path
) -> None:
    manifest = read_manifest(deployment.authority.path)
    request = deployment.request("north-replica-0")
    foreign_request = Deployment(tmp_path / "foreign").request("north-replica-1")

    with pytest.raises(AuthorizationError, match="does not certify"):
        install_approval(
            deployment.machines.get_node_directory("north-replica-0"), manifest, "test"
        )
    with pytest.raises(AuthorizationError, match="is for cluster"):
        approve_requests(deployment.authority, [request, foreign_request], allow_replacement=False)
    with pytest.raises(AuthorizationError, match="right alliance"):
        create_request(NodeDirectory(tmp_path / "node"), manifest, "north-replica-2", "0" * 32)
    assert read_manifest(deployment.authority.path) == manifest


def test_replaced_operator_must_keep_its_signing_key(
    deployment: Deployment, tmp_path: Path
) -> None:
    deployment.join_all()
    directory = NodeDirectory(tmp_path / "replacement")
    request = deployment.request("operator-oak", directory)
    with pytest.raises(InputError, match="new signing key"):
        approve_requests(deployment.authority, [request], allow_replacement=True)

    shutil.copy(
        deployment.machines.get_node_directory("operator-oak").signing_key_path, directory.path
    )
    request = deployment.request("operator-oak", directory)
    alliance = approve_requests(deployment.authority, [request], allow_replacement=True)

    assert alliance.operator_public_keys == deployment.machines.alliance.operator_public_keys


def test_nodes_on_one_host_get_separate_default_ports() -> None:
    text = TOPOLOGY.replace("127.0.0.", "192.0.2.")

    nodes = {node.name: node for node in place_nodes(parse_topology(text))}

    assert (nodes["north-replica-0"].port, nodes["north-gateway-0"].port) == (7400, 7404)
    with pytest.raises(InputError, match=r"both use 192\.0\.2\.11:8002"):
        place_nodes(
            parse_topology(text.replace('11", ', '11:8000", ').replace('11"]', '11:8002"]'))
        )
    with pytest.raises(InputError, match="south-gateway-0 is on loopback"):
        place_nodes(parse_topology(text.replace('gateway_hosts = ["192.0.2.21"]', "")))
