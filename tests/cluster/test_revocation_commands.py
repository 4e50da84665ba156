"""A token or key that a command reports as revoked stops working, and stays so."""

import asyncio
import errno
import json
import shutil
from unittest import mock

import pytest
from msgspec.structs import replace

from cerise.cluster.backup import create_backup, restore_backup, verify_backup
from cerise.cluster.membership import renew_certificates
from cerise.config.alliance import load_alliance, load_revocations, read_manifest
from cerise.config.layout import ClusterDirectory, NodeDirectory
from cerise.errors import AuthorizationError, CeriseError
from cerise.identity.manifests import install_manifest
from cerise.identity.revocations import merge_revocations
from cerise.identity.tokens import TokenVerifier
from cerise.runtime.context import NodeContext
from cerise.runtime.gossip import GossipService, Update
from cerise.runtime.lock import lock_node_directory
from cerise.runtime.monitor import NodeMonitor
from tests.support.clusters import create_cluster, format_topology, run_cerise

GATEWAY = "north-gateway-0"


@pytest.fixture
def grid(tmp_path):
    with create_cluster(tmp_path / "grid", format_topology(("north", "south"))) as cluster:
        yield cluster


@pytest.fixture
def authority(grid, tmp_path):
    """An authority's directory that contains no node."""
    return shutil.copytree(
        grid.path, tmp_path / "authority", ignore=shutil.ignore_patterns("nodes")
    )


def get_token_path(path):
    return ClusterDirectory(path).get_token_path("op0", "control")


def revoke_default_token(path, exit_code=0):
    return run_cerise(
        "token", "revoke", "--cluster", path, get_token_path(path), exit_code=exit_code
    )


def is_revoked(alliance, token):
    verifier = TokenVerifier(alliance)
    return verifier.is_revoked(verifier.verify_signature(token.strip()))


def load_gateway_alliance(grid):
    return load_alliance(grid.get_node_directory(GATEWAY).path)


def test_change_that_reaches_no_node_fails(authority):
    assert "NOT in force" in revoke_default_token(authority, exit_code=4).stderr
    assert (
        "NOT in force" in run_cerise("member", "renew", "--cluster", authority, exit_code=4).stderr
    )


def test_node_with_a_full_disk_adopts_an_update_and_stores_it_later(grid, authority):
    directory, token = grid.get_node_directory(GATEWAY), get_token_path(grid.path).read_text()
    copy = NodeDirectory(shutil.copytree(directory.path, authority / "copy"))
    revoke_default_token(grid.path)
    renew_certificates(ClusterDirectory(grid.path))
    update = Update(read_manifest(grid.path), load_revocations(grid.path), 0.0)

    async def install_update():
        context = NodeContext(copy)
        with mock.patch("cerise.runtime.gossip.Listener"):
            gossip = GossipService(context, NodeMonitor(context).refresh_files)
        error = OSError(errno.ENOSPC, "No space left on device")
        with mock.patch("os.fsync", side_effect=error), pytest.raises(CeriseError, match="space"):
            await gossip._install(update)
        assert context.alliance.revision == 2 and is_revoked(context.alliance, token)
        assert load_alliance(copy.path).revision == 1
        await gossip._store_adopted_update()
        assert load_alliance(copy.path) == context.alliance

    asyncio.run(install_update())


def test_revoking_a_default_token_revokes_its_predecessor_and_not_its_successor(grid):
    first_token = get_token_path(grid.path).read_text()
    run_cerise("member", "renew", "--cluster", grid.path)
    revoke_default_token(grid.path)
    run_cerise("member", "renew", "--cluster", grid.path)

    assert is_revoked(load_gateway_alliance(grid), first_token)
    assert not is_revoked(load_gateway_alliance(grid), get_token_path(grid.path).read_text())


def test_corrupt_entry_does_not_block_other_revocations(grid, authority):
    run_cerise("token", "revoke", "--cluster", grid.path, "--operator", "op0", "--site", 7)
    (intact,) = load_revocations(grid.path)
    path = grid.path / "revocations.json"
    document = json.loads(path.read_bytes())
    document["revocations"][0]["expiry_seconds"] ^= 1
    path.write_text(json.dumps(document))

    revoke_default_token(grid.path)

    assert is_revoked(load_gateway_alliance(grid), get_token_path(grid.path).read_text())
    assert load_revocations(grid.path) == load_gateway_alliance(grid).revoked_tokens
    with pytest.raises(AuthorizationError):
        merge_revocations(authority, grid.alliance, [replace(intact, token_id="other"), intact])
    assert load_revocations(authority) == (intact,)


def test_outdated_authority_signs_nothing(grid, authority):
    run_cerise("member", "renew", "--cluster", grid.path)
    grid.start()
    manifest = read_manifest(authority)

    assert "outdated" in run_cerise("member", "renew", "--cluster", authority, exit_code=2).stderr
    assert read_manifest(authority) == manifest


def test_node_refuses_the_revisions_of_an_outdated_authority(grid, authority):
    for path in (grid.path, grid.path, authority):
        renew_certificates(ClusterDirectory(path))

    for message in ("differs from the installed", "reinstates a revoked key"):
        renew_certificates(ClusterDirectory(authority))
        with pytest.raises(AuthorizationError, match=message):
            install_manifest(
                grid.get_node_directory(GATEWAY).path, read_manifest(authority), "test"
            )


def test_gateway_fetches_revocations_before_it_serves(grid):
    grid.start()
    revoke_default_token(grid.path)
    grid.stop_node(GATEWAY)
    directory = grid.get_node_directory(GATEWAY)
    (directory.path / "revocations.json").unlink()
    directory.log_path.unlink()

    grid.start_node(GATEWAY)

    log = directory.log_path.read_text()
    assert "alliance_changed" in log[: log.index("node_started")]


def test_replacement_with_the_current_key_is_refused(grid):
    path = grid.get_node_directory(GATEWAY).path
    run_cerise("member", "request", path, "--node", GATEWAY, "--manifest", path / "alliance.json")
    arguments = ("--cluster", grid.path, path / f"{GATEWAY}.request.json")

    result = run_cerise("member", "approve", "--replace", *arguments, exit_code=2)

    assert "revokes no key" in result.stderr
    assert f"keep the key of {GATEWAY}" in run_cerise("member", "approve", *arguments).stdout


def test_restored_authority_can_revoke_the_tokens_of_an_operator_without_a_node(grid):
    token = get_token_path(grid.path).read_text()
    shutil.rmtree(grid.path / "operators")

    run_cerise("member", "renew", "--cluster", grid.path)
    revoke_default_token(grid.path)

    assert is_revoked(load_gateway_alliance(grid), token)


def test_new_site_token_outranks_a_revocation_that_only_the_nodes_have(grid):
    options = ("--cluster", grid.path, "--operator", "op0", "--site", 7)
    run_cerise("token", "revoke", *options)
    (grid.path / "revocations.json").unlink()

    token = run_cerise("token", "issue", *options).stdout

    assert not is_revoked(load_gateway_alliance(grid), token)


def test_node_with_a_corrupt_manifest_does_not_start(grid):
    directory = grid.get_node_directory("north-replica-0")
    path = directory.path / "alliance.json"
    path.write_bytes(path.read_bytes().replace(b" 400000", b" 600000"))

    with pytest.raises(AuthorizationError, match="did not sign it"):
        NodeContext(directory)


def test_repeated_apply_completes_a_node_directory(grid):
    path = grid.get_node_directory(GATEWAY).path
    (path / "alliance.json").unlink()
    (grid.path / "topology.toml").write_text(format_topology(("north", "south")))

    run_cerise("member", "apply", "--cluster", grid.path)

    assert read_manifest(path) == read_manifest(grid.path)


def test_install_skips_the_directory_of_a_departed_node(grid):
    directory = grid.get_node_directory(GATEWAY)
    departed = NodeDirectory(shutil.copytree(directory.path, directory.path.with_name("departed")))
    departed.save_settings(replace(departed.load_settings(), name="departed"))

    result = run_cerise(
        "member", "install", directory.path.parent, "--manifest", grid.path / "alliance.json"
    )

    assert GATEWAY in result.stdout.splitlines()[0]


def test_backup_restores_models_and_no_ciphertext_or_vote(grid, tmp_path):
    directory, restored = grid.get_node_directory(GATEWAY), NodeDirectory(tmp_path / "restored")
    (directory.data_directory / "rounds/checkpoints").mkdir(parents=True)
    expected = {"model.safetensors", "model.alternate.safetensors", "model.certificate.json"}
    expected.add("checkpoints/1-ab.safetensors")
    for name in (*expected, "checkpoints/vote.json", "upload"):
        (directory.data_directory / "rounds" / name).write_text("{}")

    create_backup(directory, tmp_path / "backup")
    restore_backup(tmp_path / "backup", restored)

    root = restored.data_directory / "rounds"
    assert {str(path.relative_to(root)) for path in root.rglob("*") if path.is_file()} == expected


def test_lock_file_does_not_invalidate_a_backup(grid, tmp_path):
    index = create_backup(grid.get_node_directory(GATEWAY), tmp_path / "backup")

    with lock_node_directory(NodeDirectory(tmp_path / "backup")):
        assert verify_backup(tmp_path / "backup") == index
