"""Creation of a cluster directory, and of the keys of nodes that live inside it."""

import shutil
import time
import uuid
from pathlib import Path

from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey
from msgspec.structs import replace

from cerise.cluster.placement import is_loopback, place_nodes
from cerise.cluster.roles import RAFT_ROLES
from cerise.config.alliance import MANIFEST_FILE_NAME, Alliance, Node, Role
from cerise.config.layout import (
    CA_CERTIFICATE_FILE_NAME,
    ClusterDirectory,
    NodeDirectory,
    NodeSettings,
)
from cerise.config.topology import Topology
from cerise.errors import InputError
from cerise.files import sync_directory, write_file_atomically
from cerise.identity.authority import CERTIFICATE_LIFETIME, Authority, create_authority
from cerise.identity.keys import (
    compute_key_fingerprint,
    encode_private_key,
    generate_tls_key,
    load_signing_key,
    save_private_key,
)
from cerise.identity.tls import PeerIdentity, get_node_identity
from cerise.identity.tokens import TokenRole, issue_token
from cerise.runtime.lock import claim_data_directory


def initialize_cluster(
    path: Path, topology: Topology, *, generate_remote_keys: bool = False
) -> Alliance:
    """Create the cluster directory `path`, which must be absent or empty.

    Nodes on loopback get their directories and keys here. Nodes on other machines join with their
    own keys, unless `generate_remote_keys` is set. A failure leaves `path` empty.
    """
    try:
        path.mkdir(mode=0o700, parents=True, exist_ok=True)
        if any(path.iterdir()):
            raise InputError(f"{path} is not empty; choose a new directory, or delete this one")
    except OSError as error:
        raise InputError(f"cannot create {path} ({error.strerror}); choose another path") from None
    directory = ClusterDirectory(path)
    cluster_id = uuid.uuid4().hex
    authority = create_authority(cluster_id)
    alliance = Alliance(
        cluster_id=cluster_id,
        revision=1,
        start_time_seconds=int(time.time()),
        topology=topology,
        nodes=place_nodes(topology),
        ca_certificate_pem=authority.certificate_pem,
        operator_public_keys=(b"",) * len(topology.operators),
    )
    try:
        save_private_key(directory.authority_key_path, authority.key)
        write_admin_credential(directory, authority, alliance)
        if generate_remote_keys or is_loopback(alliance.nodes[0].host):
            alliance = generate_missing_keys(directory, authority, alliance)
        store_manifest(directory, alliance, authority.sign_manifest(alliance))
    except BaseException:
        for child in path.iterdir():
            shutil.rmtree(child) if child.is_dir() else child.unlink()
        raise
    return alliance


def generate_missing_keys(
    directory: ClusterDirectory, authority: Authority, alliance: Alliance
) -> Alliance:
    """Provision, inside `directory`, each operator and node without a key. Returns the result."""
    public_keys = list(alliance.operator_public_keys)
    for index, operator in enumerate(alliance.topology.operators):
        if operator.active and not public_keys[index]:
            signing_key = Ed25519PrivateKey.generate()
            key_path = directory.get_signing_key_path(operator.name)
            key_path.parent.mkdir(mode=0o700, parents=True, exist_ok=True)
            save_private_key(key_path, signing_key)
            write_default_tokens(directory.path, alliance, index, signing_key)
            public_keys[index] = signing_key.public_key().public_bytes_raw()
    nodes = tuple(
        node if node.key_fingerprint else provision_node(directory, authority, alliance, node)
        for node in alliance.nodes
    )
    return replace(alliance, nodes=nodes, operator_public_keys=tuple(public_keys))


def provision_node(
    directory: ClusterDirectory, authority: Authority, alliance: Alliance, node: Node
) -> Node:
    """Give `node` a directory with a new key, and return it with that key's fingerprint."""
    node_directory = directory.get_node_directory(node.name)
    node_directory.path.mkdir(mode=0o700, parents=True, exist_ok=True)
    node_directory.save_settings(NodeSettings(name=node.name, cluster_id=alliance.cluster_id))
    key = generate_tls_key()
    save_private_key(node_directory.key_path, key)
    identity = get_node_identity(alliance, node)
    certificate = authority.issue_certificate(identity, key.public_key(), [node.host])
    write_file_atomically(node_directory.certificate_path, certificate, mode=0o644)
    if node.role is Role.OPERATOR:
        key_path = directory.get_signing_key_path(alliance.topology.operators[node.index].name)
        save_private_key(node_directory.signing_key_path, load_signing_key(key_path))
    create_initial_data(node_directory, node)
    sync_directory(node_directory.path.parent)
    return replace(node, key_fingerprint=compute_key_fingerprint(key.public_key()))


def create_initial_data(directory: NodeDirectory, node: Node) -> None:
    """Create the data directory of the first node in its slot, which founds its Raft group."""
    claim_data_directory(directory)
    if node.role in RAFT_ROLES and not directory.raft_directory.exists():
        write_file_atomically(directory.creation_marker_path)


def write_default_tokens(
    path: Path, alliance: Alliance, operator_index: int, signing_key: Ed25519PrivateKey
) -> None:
    """Write one token of each role for the operator, valid as long as a certificate."""
    for role in TokenRole:
        token = issue_token(
            alliance,
            signing_key,
            operator_index=operator_index,
            role=role,
            lifetime_seconds=CERTIFICATE_LIFETIME.total_seconds(),
        )
        operator_name = alliance.topology.operators[operator_index].name
        token_path = ClusterDirectory(path).get_token_path(operator_name, role)
        token_path.parent.mkdir(mode=0o700, parents=True, exist_ok=True)
        write_file_atomically(token_path, f"{token}\n".encode())


def write_admin_credential(
    directory: ClusterDirectory, authority: Authority, alliance: Alliance
) -> None:
    """Write a new key and certificate for commands that run in `directory`."""
    key = generate_tls_key()
    identity = PeerIdentity(alliance.cluster_id, Role.ADMIN, 0, 0)
    certificate = authority.issue_certificate(identity, key.public_key())
    write_file_atomically(directory.admin_credential_path, encode_private_key(key), certificate)


def write_public_files(path: Path, alliance: Alliance, manifest: bytes) -> None:
    """Write the signed `manifest` of `alliance` and the authority's certificate into `path`."""
    if not (path / CA_CERTIFICATE_FILE_NAME).exists():
        certificate = alliance.ca_certificate_pem.encode()
        write_file_atomically(path / CA_CERTIFICATE_FILE_NAME, certificate, mode=0o644)
    write_file_atomically(path / MANIFEST_FILE_NAME, manifest, mode=0o644)


def store_manifest(directory: ClusterDirectory, alliance: Alliance, manifest: bytes) -> None:
    """Write `manifest` into `directory`, then into each node directory inside it."""
    write_public_files(directory.path, alliance, manifest)
    for node in alliance.nodes:
        node_directory = directory.get_node_directory(node.name)
        if node_directory.settings_path.exists():
            write_public_files(node_directory.path, alliance, manifest)
