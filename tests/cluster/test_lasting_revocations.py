"""Revocations reach every node despite outdated copies, corrupt files and replaced keys."""

import asyncio
import shutil
from unittest import mock

import pytest

from cerise.cluster.joining import create_request, install_approval
from cerise.cluster.local import LocalCluster
from cerise.cluster.machine import install_approvals
from cerise.cluster.membership import apply_topology, approve_requests, renew_certificates
from cerise.cluster.provisioning import initialize_cluster
from cerise.cluster.publishing import publish_directory, synchronize_authority
from cerise.config.alliance import load_alliance, load_revocations, read_manifest
from cerise.config.layout import ClusterDirectory, NodeDirectory
from cerise.config.topology_file import parse_topology
from cerise.errors import AuthorizationError, InputError
from cerise.identity import revocations
from cerise.identity.keys import load_signing_key
from cerise.identity.manifests import install_manifest
from cerise.identity.principal import read_unverified_principal
from cerise.identity.tokens import TokenVerifier
from cerise.runtime.context import NodeContext
from cerise.runtime.gossip import GossipService, Update
from cerise.runtime.monitor import NodeMonitor
from tests.support.clusters import (
    create_cluster,
    format_topology,
    run_cerise,
    run_cerise_json,
    wait_until,
)

GATEWAY = "north-gateway-0"
TOPOLOGY = format_topology(("north", "south")).replace(
    'name = "op0"', 'name = "op0"\nhost = "127.0.0.1"'
)


@pytest.fixture
def grid(tmp_path):
    with create_cluster(tmp_path / "grid", TOPOLOGY) as cluster:
        yield cluster


@pytest.fixture
def authority(grid, tmp_path):
    """An authority's directory that contains no node."""
    return shutil.copytree(grid.path, tmp_path / "copy", ignore=shutil.ignore_patterns("nodes"))


def get_token_path(path):
    return ClusterDirectory(path).get_token_path("op0", "control")


def is_revoked(path, token):
    verifier = TokenVerifier(load_alliance(path))
    return verifier.is_revoked(verifier.verify_signature(token.strip()))


def start_node(grid, name):
    """Start one node, whose manifest port works although its region has no leader."""
    grid.start_node(name, wait=False)
    log_path = grid.get_node_directory(name).log_path
    wait_until(lambda: "node_started" in log_path.read_text())


def replace_node(authority_path, name, path):
    directory = NodeDirectory(path)
    request = create_request(directory, read_manifest(authority_path), name, None)
    approve_requests(ClusterDirectory(authority_path), [request], allow_replacement=True)
    return directory


def test_copies_of_remote_nodes_do_not_count_as_stored(tmp_path):
    hosts = 'gateway_hosts = ["127.0.0.2"]\nreplica_hosts = ["127.0.0.2", "127.0.0.3", "127.0.0.4"]'
    text = format_topology(("north", "south")).replace("gateway_count = 1", hosts)
    initialize_cluster(tmp_path / "grid", parse_topology(text), generate_remote_keys=True)

    assert not publish_directory(tmp_path / "grid").is_stored


@pytest.mark.parametrize(
    ("file_name", "old", "new"),
    [
        ("revocations.json", b'"signature":"', b'"signature":"\xff'),
        ("alliance.json", b'"signature":"', b'"signature":"\xff'),
        ("alliance.json", b'"revision": 1', b'"revision": 9'),
    ],
)
def test_running_node_repairs_a_corrupt_file(grid, tmp_path, file_name, old, new):
    run_cerise("token", "revoke", "--cluster", grid.path, "--operator", "op0", "--site", 7)
    path = shutil.copytree(grid.get_node_directory(GATEWAY).path, tmp_path / "node")
    run_cerise("token", "revoke", "--cluster", grid.path, get_token_path(grid.path))
    renew_certificates(ClusterDirectory(grid.path))
    entries = set(load_revocations(grid.path)) - set(load_revocations(path))

    async def install_update():
        context = NodeContext(NodeDirectory(path))
        with mock.patch("cerise.runtime.gossip.Listener"):
            gossip = GossipService(context, NodeMonitor(context).refresh_files)
        (path / file_name).write_bytes((path / file_name).read_bytes().replace(old, new))
        await gossip._install(Update(read_manifest(grid.path), tuple(entries), 0.0))
        assert context.alliance == load_alliance(path) == grid.alliance

    asyncio.run(install_update())


def test_corrupt_node_directory_does_not_block_a_revocation(grid):
    (grid.get_node_directory("north-replica-0").path / "revocations.json").write_text("{")

    result = run_cerise("token", "revoke", "--cluster", grid.path, get_token_path(grid.path))

    assert "NOT stored on north-replica-0" in result.stdout
    assert load_revocations(grid.get_node_directory(GATEWAY).path)


def test_higher_revision_of_an_outdated_authority_is_refused(grid, authority):
    departure = parse_topology(TOPOLOGY.replace('name = "op1"', 'name = "op1"\nactive = false'))
    apply_topology(ClusterDirectory(grid.path), departure)
    for _ in range(2):
        renew_certificates(ClusterDirectory(authority))

    with pytest.raises(AuthorizationError, match="does not descend"):
        install_manifest(grid.get_node_directory(GATEWAY).path, read_manifest(authority), "test")
    start_node(grid, GATEWAY)
    with pytest.raises(InputError, match="outdated"):
        synchronize_authority(ClusterDirectory(authority))


def test_gateway_asks_other_regions_before_it_serves(grid, authority):
    start_node(grid, "south-gateway-0")
    # Only that gateway gets it.
    run_cerise("token", "revoke", "--cluster", authority, get_token_path(authority), exit_code=4)

    start_node(grid, GATEWAY)

    log = grid.get_node_directory(GATEWAY).log_path.read_text()
    assert "alliance_changed" in log[: log.index("node_started")]


def test_outdated_directory_confirms_no_revocation(grid, authority, tmp_path):
    replace_node(grid.path, "south-gateway-0", tmp_path / "new")
    publish_directory(grid.path)
    start_node(grid, GATEWAY)
    arguments = ("token", "revoke", "--cluster", authority, get_token_path(authority))

    assert "outdated" in run_cerise(*arguments, exit_code=2).stderr
    assert is_revoked(grid.get_node_directory(GATEWAY).path, get_token_path(authority).read_text())


def test_replacement_spreads_from_the_new_node(grid, authority):
    start_node(grid, "south-gateway-0")
    directory = replace_node(authority, GATEWAY, authority / "nodes" / GATEWAY)
    install_approval(directory, read_manifest(authority), "test")

    with LocalCluster(authority) as machine:
        start_node(machine, GATEWAY)
        wait_until(lambda: grid.get_node_status("south-gateway-0").get("manifest_revision") == 2)


@pytest.mark.parametrize("is_reachable", [True, False])
def test_replaced_operator_gets_valid_default_tokens(grid, tmp_path, is_reachable):
    run_cerise("token", "revoke", "--cluster", grid.path, get_token_path(grid.path))
    (tmp_path / "new").mkdir()
    shutil.copy(grid.get_node_directory("operator-op0").signing_key_path, tmp_path / "new")
    directory = replace_node(grid.path, "operator-op0", tmp_path / "new")
    if is_reachable:
        start_node(grid, GATEWAY)

    install_approval(directory, read_manifest(grid.path), "test")

    assert not is_revoked(grid.path, get_token_path(directory.path).read_text())


def test_directory_of_a_replaced_node_is_skipped(grid, tmp_path):
    replace_node(grid.path, GATEWAY, tmp_path / "new")

    assert GATEWAY not in [node.name for node in grid.list_nodes()]
    assert install_approvals(grid.path / "nodes", read_manifest(grid.path), "test").revision == 2


def test_restored_directory_issues_a_valid_site_token(grid, authority):
    options = ("--operator", "op0", "--site", 7)
    run_cerise("token", "revoke", "--cluster", grid.path, *options)
    start_node(grid, GATEWAY)

    token = run_cerise("token", "issue", "--cluster", authority, *options).stdout

    assert not is_revoked(grid.path, token)


def test_revocation_by_id_succeeds_only_for_the_issuer(grid):
    issue = ("token", "issue", "--cluster", grid.path, "--operator", "op1", "--role", "control")
    issued = run_cerise_json(*issue)
    revoke = ("token", "revoke", "--id", issued["id"], "--cluster")

    assert "op1" in run_cerise(*revoke, grid.path, "--operator", "op0", exit_code=2).stderr
    grid.start()
    operator_path = grid.get_node_directory("operator-op0").path
    assert "ONLY IF" in run_cerise(*revoke, operator_path, exit_code=2).stderr
    run_cerise(*revoke, grid.path, "--operator", "op1")
    assert is_revoked(grid.path, issued["token"])


def test_revocation_of_a_default_token_outlasts_it_and_is_stored_once(grid):
    token_path = get_token_path(grid.path)
    expiry_seconds = read_unverified_principal(token_path.read_text().strip()).expiry_seconds

    for _ in range(2):
        run_cerise("token", "revoke", "--cluster", grid.path, token_path)

    (entry,) = load_revocations(grid.path)
    assert entry.expiry_seconds > expiry_seconds + 365 * 86_400


def test_revocation_that_a_full_node_drops_is_an_error(grid, authority):
    alliance = grid.alliance
    key = load_signing_key(ClusterDirectory(grid.path).get_signing_key_path("op0"))
    entry, *others = (
        revocations.sign_revocation(alliance, key, 0, f"{number:016x}", 2**36)
        for number in range(revocations.MAX_REVOCATION_COUNT_PER_OPERATOR + 1)
    )
    revocations.merge_revocations(grid.get_node_directory(GATEWAY).path, alliance, others)
    start_node(grid, GATEWAY)

    run_cerise("token", "revoke", "--cluster", authority, get_token_path(authority), exit_code=2)

    # As if the node had become full after the command's check.
    (authority / "revocations.json").unlink()
    revocations.merge_revocations(authority, alliance, [entry])
    with pytest.raises(InputError, match=f"NOT revoked on {GATEWAY}"):
        publish_directory(authority, entry)


def test_restored_directory_warns_offline_and_grants_nothing(grid, authority):
    options = ("--operator", "op0", "--site", 7)
    issue = ("token", "issue", "--cluster", authority, *options)
    earlier_token = run_cerise(*issue).stdout
    run_cerise("token", "revoke", "--cluster", grid.path, *options)

    offline = run_cerise(*issue)
    start_node(grid, GATEWAY)
    online = run_cerise(*issue)

    assert "may already be revoked" in offline.stderr
    assert is_revoked(grid.path, earlier_token) and is_revoked(grid.path, offline.stdout)
    assert "revoked" not in online.stderr and not is_revoked(grid.path, online.stdout)


def test_revocation_by_id_ignores_the_case_of_the_operator_name(grid):
    options = ("--cluster", grid.path, "--operator", "OP0")
    issued = run_cerise_json("token", "issue", *options, "--role", "control")

    run_cerise("token", "revoke", *options, "--id", issued["id"])

    assert is_revoked(grid.path, issued["token"])
