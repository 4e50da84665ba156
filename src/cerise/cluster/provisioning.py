"""Creation of a cluster directory, and of the keys of nodes that live inside it."""

import contextlib
import hashlib
import itertools
import os
import secrets
import shutil
import time
from collections.abc import Iterator
from datetime import timedelta
from pathlib import Path

from cryptography.hazmat.primitives import hashes
from cryptography.hazmat.primitives.asymmetric import ec
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey
from cryptography.hazmat.primitives.kdf.hkdf import HKDF
from msgspec.structs import replace

from cerise.cluster.placement import place_nodes
from cerise.cluster.roles import RAFT_ROLES
from cerise.config.alliance import (
    LOCAL_HOSTS,
    MANIFEST_FILE_NAME,
    NEVER_TRAINED_ROUND,
    Alliance,
    Node,
    Role,
)
from cerise.config.cluster_version import MAX_CLUSTER_VERSION
from cerise.config.layout import (
    ClusterDirectory,
    NodeDirectory,
    NodeSettings,
)
from cerise.config.topology import Topology
from cerise.errors import AuthorizationError, InputError
from cerise.files import sync_directory, write_file_atomically
from cerise.identity.authority import (
    CERTIFICATE_LIFETIME,
    Authority,
    compute_cluster_id,
    create_authority,
)
from cerise.identity.keys import (
    compute_key_fingerprint,
    encode_private_key,
    generate_tls_key,
    load_signing_key,
    save_private_key,
)
from cerise.identity.manifests import install_manifest, write_manifest
from cerise.identity.principal import read_unverified_principal
from cerise.identity.tls import PeerIdentity, get_node_identity
from cerise.identity.tokens import TokenRole, issue_token
from cerise.paths import is_directory, path_exists
from cerise.runtime.lock import claim_data_directory


def initialize_cluster(
    path: Path, topology: Topology, *, generate_remote_keys: bool = False
) -> Alliance:
    """Create the cluster directory `path`, which must be absent or empty.

    Local nodes get their directories and keys here. Nodes on other machines join with their own
    keys, unless `generate_remote_keys` is set. A failure leaves `path` empty.
    """
    create_private_directory(path)
    if any(path.iterdir()):
        raise InputError(f"{path} is not empty; choose a new directory, or delete this one")
    directory = ClusterDirectory(path)
    authority = create_authority()
    admin_key = generate_tls_key()
    alliance = Alliance(
        cluster_id=compute_cluster_id(authority.key.public_key()),
        revision=1,
        start_time_seconds=int(time.time()),
        topology=topology,
        nodes=place_nodes(topology),
        ca_certificate_pem=authority.certificate_pem,
        operator_public_keys=(b"",) * len(topology.operators),
        admin_key_fingerprint=compute_key_fingerprint(admin_key.public_key()),
        active_version=MAX_CLUSTER_VERSION,
        departure_rounds={
            index: NEVER_TRAINED_ROUND
            for index, operator in enumerate(topology.operators)
            if not operator.trains
        },
    )
    try:
        save_private_key(directory.authority_key_path, authority.key)
        write_admin_credential(directory, authority, alliance, admin_key)
        alliance = generate_missing_keys(directory, authority, alliance, generate_remote_keys)
        store_manifest(directory, alliance, authority.sign_manifest(alliance))
    except BaseException:
        for child in path.iterdir():
            shutil.rmtree(child) if is_directory(child) else child.unlink()
        raise
    return alliance


def create_private_directory(path: Path) -> None:
    """Create `path` for its owner alone, unless it exists. Raise InputError if it is unusable."""
    try:
        path.mkdir(mode=0o700, parents=True, exist_ok=True)
    except OSError as error:
        raise InputError(f"cannot create {path} ({error.strerror}); choose another path") from None
    if not os.access(path, os.R_OK | os.W_OK | os.X_OK):
        raise InputError(f"{path} is not writable; choose another path")


def generate_missing_keys(
    directory: ClusterDirectory,
    authority: Authority,
    alliance: Alliance,
    include_remote: bool = False,
) -> Alliance:
    """Provision, inside `directory`, the local nodes and the operators without a machine.

    Returns `alliance` with their public keys.
    """
    joining_nodes = [
        node for node in alliance.nodes if not (include_remote or node.host in LOCAL_HOSTS)
    ]
    joining_operators = {node.index for node in joining_nodes if node.role is Role.OPERATOR}
    public_keys = list(alliance.operator_public_keys)
    for index, operator in enumerate(alliance.topology.operators):
        if operator.active and not public_keys[index] and index not in joining_operators:
            has_node = any(node.index == index for node in alliance.list_nodes(Role.OPERATOR))
            signing_key = (
                Ed25519PrivateKey.generate() if has_node else derive_signing_key(authority, index)
            )
            write_default_tokens(directory.path, alliance, index, signing_key)
            save_private_key(directory.get_signing_key_path(operator.name), signing_key)
            public_keys[index] = signing_key.public_key().public_bytes_raw()
    nodes = tuple(
        node
        if node.key_fingerprint or node in joining_nodes
        else _provision_node(directory, authority, alliance, node)
        for node in alliance.nodes
    )
    return replace(alliance, nodes=nodes, operator_public_keys=tuple(public_keys))


def derive_signing_key(authority: Authority, operator_index: int) -> Ed25519PrivateKey:
    """Return the key of an operator without a node, which no node's backup would hold."""
    secret = authority.key.private_numbers().private_value.to_bytes(32)
    context = f"cerise operator signing key {operator_index}".encode()
    seed = HKDF(hashes.SHA256(), length=32, salt=None, info=context).derive(secret)
    return Ed25519PrivateKey.from_private_bytes(seed)


def _provision_node(
    directory: ClusterDirectory, authority: Authority, alliance: Alliance, node: Node
) -> Node:
    node_directory = directory.get_node_directory(node.name)
    node_directory.path.mkdir(mode=0o700, parents=True, exist_ok=True)
    node_directory.save_settings(NodeSettings(name=node.name, cluster_id=alliance.cluster_id))
    key = generate_tls_key()
    save_private_key(node_directory.key_path, key)
    if node.role is Role.OPERATOR:
        key_path = directory.get_signing_key_path(alliance.topology.operators[node.index].name)
        save_private_key(node_directory.signing_key_path, load_signing_key(key_path))
    create_initial_data(node_directory, node)
    sync_directory(node_directory.path.parent)
    return certify_node(authority, alliance, node, key.public_key())


def certify_node(
    authority: Authority,
    alliance: Alliance,
    node: Node,
    public_key: ec.EllipticCurvePublicKey,
    lifetime: timedelta = CERTIFICATE_LIFETIME,
) -> Node:
    """Return `node` with a new certificate for `public_key`."""
    identity = get_node_identity(alliance, node)
    certificate = authority.issue_certificate(identity, public_key, [node.host], lifetime)
    fingerprint = compute_key_fingerprint(public_key)
    return replace(node, key_fingerprint=fingerprint, certificate_pem=certificate.decode())


def create_initial_data(directory: NodeDirectory, node: Node) -> None:
    """Create the data directory of a new node. Only a slot's first node founds its Raft group."""
    claim_data_directory(directory)
    if node.role in RAFT_ROLES and node.is_founder and not path_exists(directory.raft_directory):
        write_file_atomically(directory.creation_marker_path)


def write_default_tokens(
    path: Path,
    alliance: Alliance,
    operator_index: int,
    signing_key: Ed25519PrivateKey,
    has_revocations: bool = True,
) -> None:
    """Write one token of each role for the operator, valid as long as a certificate.

    Each keeps its predecessor's ID unless that is revoked, so one revocation ends both. Without
    `has_revocations`, `alliance` may lack some, so a token whose file is missing gets a random ID.
    """
    operator_name = alliance.topology.operators[operator_index].name
    revoked_ids = {
        entry.token_id
        for entry in alliance.revoked_tokens
        if entry.operator_index == operator_index
    }
    for role in (each for each in TokenRole if each is not TokenRole.FLEET):
        token_path = ClusterDirectory(path).get_token_path(operator_name, role)
        token_ids = _iterate_default_token_ids(token_path, signing_key, role, has_revocations)
        token = issue_token(
            alliance,
            signing_key,
            operator_index=operator_index,
            role=role,
            lifetime_seconds=CERTIFICATE_LIFETIME.total_seconds(),
            token_id=next(each for each in token_ids if each not in revoked_ids),
        )
        token_path.parent.mkdir(mode=0o700, parents=True, exist_ok=True)
        write_file_atomically(token_path, f"{token}\n".encode())


def _iterate_default_token_ids(
    token_path: Path, signing_key: Ed25519PrivateKey, role: TokenRole, may_derive: bool
) -> Iterator[str]:
    """Yield the stored token's ID, and then IDs that can be derived again if the file is lost."""
    with contextlib.suppress(FileNotFoundError, AuthorizationError):
        yield read_unverified_principal(token_path.read_text(errors="replace").strip()).token_id
    if not may_derive:
        yield secrets.token_hex(8)
    for number in itertools.count():
        signature = signing_key.sign(f"cerise default token ID\0{role}\0{number}".encode())
        yield hashlib.sha256(signature).hexdigest()[:16]


def write_admin_credential(
    directory: ClusterDirectory,
    authority: Authority,
    alliance: Alliance,
    key: ec.EllipticCurvePrivateKey,
    lifetime: timedelta = CERTIFICATE_LIFETIME,
) -> None:
    """Write `key` and a certificate for it, for commands that run in `directory`."""
    identity = PeerIdentity(alliance.cluster_id, Role.ADMIN, 0, 0)
    certificate = authority.issue_certificate(identity, key.public_key(), lifetime=lifetime)
    write_file_atomically(directory.admin_credential_path, encode_private_key(key), certificate)


def store_manifest(directory: ClusterDirectory, alliance: Alliance, manifest: bytes) -> None:
    """Write the signed `manifest` into `directory`, then into each node directory inside it."""
    write_manifest(directory.path, alliance, manifest)
    for node in alliance.nodes:
        node_directory = directory.get_node_directory(node.name)
        if path_exists(node_directory.path / MANIFEST_FILE_NAME):
            install_manifest(node_directory.path, manifest, directory.path)
        elif path_exists(node_directory.settings_path):
            write_manifest(node_directory.path, alliance, manifest)
