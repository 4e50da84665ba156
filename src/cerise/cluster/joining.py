"""The member's side of joining. Private keys are generated here and never leave the directory."""

import hashlib
from collections.abc import Sequence

import msgspec
from cryptography.exceptions import InvalidSignature
from cryptography.hazmat.primitives import hashes, serialization
from cryptography.hazmat.primitives.asymmetric import ec
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey, Ed25519PublicKey

from cerise.cluster.fetching import fetch_revocations
from cerise.cluster.provisioning import (
    create_initial_data,
    create_private_directory,
    write_default_tokens,
)
from cerise.config.alliance import Alliance, Role, load_alliance
from cerise.config.layout import NodeDirectory, NodeSettings
from cerise.errors import AuthorizationError, InputError
from cerise.identity.authority import verify_first_manifest, verify_manifest
from cerise.identity.keys import (
    compute_key_fingerprint,
    generate_tls_key,
    load_signing_key,
    load_tls_key,
    save_private_key,
)
from cerise.identity.manifests import install_manifest, write_manifest
from cerise.paths import path_exists
from cerise.versioning import decode_versioned_json

REQUEST_FORMAT_VERSION = 1


class JoinRequest(msgspec.Struct, frozen=True):
    """A node's public keys, each with a signature that proves possession of the private key."""

    format_version: int
    cluster_id: str
    node_name: str
    # An uncompressed P-256 point.
    tls_public_key: bytes
    # Raw Ed25519. Empty unless the node is an operator.
    operator_public_key: bytes
    tls_signature: bytes = b""
    operator_signature: bytes = b""

    @property
    def fingerprint(self) -> str:
        """What the member and the approver compare over a channel that both trust."""
        return hashlib.sha256(self.encode_statement()).hexdigest()[:32]

    def encode_statement(self) -> bytes:
        """Return the bytes that both signatures cover."""
        fields = (self.cluster_id, self.node_name, self.tls_public_key, self.operator_public_key)
        return b"cerise join request 1\0" + msgspec.msgpack.encode(fields)

    def get_tls_public_key(self) -> ec.EllipticCurvePublicKey:
        return ec.EllipticCurvePublicKey.from_encoded_point(ec.SECP256R1(), self.tls_public_key)


def decode_request(content: bytes, source: object) -> JoinRequest:
    """Return the request in `content` after checking its signatures."""
    request = decode_versioned_json(content, source, JoinRequest, REQUEST_FORMAT_VERSION)
    statement = request.encode_statement()
    try:
        request.get_tls_public_key().verify(
            request.tls_signature, statement, ec.ECDSA(hashes.SHA256())
        )
        if request.operator_public_key:
            operator_key = Ed25519PublicKey.from_public_bytes(request.operator_public_key)
            operator_key.verify(request.operator_signature, statement)
    except (InvalidSignature, ValueError):
        raise AuthorizationError(
            f"{source}: the request was edited or is not signed by its keys; "
            "create it again with `cerise member request`"
        ) from None
    return request


def decode_requests(content: bytes, source: object) -> list[JoinRequest]:
    """Return the request of one node, or those in a machine's JSON array."""
    try:
        parts = list(map(bytes, msgspec.json.decode(content, type=list[msgspec.Raw])))
    except (msgspec.DecodeError, RecursionError):
        parts = []
    return [decode_request(part, source) for part in parts or [content]]


def compute_fingerprint(requests: Sequence[JoinRequest]) -> str:
    """Return one fingerprint that covers all `requests` of a file."""
    joined = "".join(request.fingerprint for request in requests)
    return joined if len(requests) == 1 else hashlib.sha256(joined.encode()).hexdigest()[:32]


def create_request(
    directory: NodeDirectory, manifest: bytes, node_name: str, expected_cluster_id: str | None
) -> JoinRequest:
    """Prepare `directory` for node `node_name`. Keys that are already there are kept."""
    alliance = verify_first_manifest(manifest, "the manifest")
    if expected_cluster_id not in (None, alliance.cluster_id):
        raise AuthorizationError(
            f"the manifest has cluster_id={alliance.cluster_id}, not {expected_cluster_id}; "
            "get the manifest of the right alliance"
        )
    node = alliance.get_node(node_name)
    if path_exists(directory.settings_path):
        settings = directory.load_settings()
        if (settings.cluster_id, settings.name) != (alliance.cluster_id, node.name):
            raise InputError(
                f"{directory.path} belongs to node {settings.name} of cluster "
                f"{settings.cluster_id}; choose a new directory"
            )
    else:
        create_private_directory(directory.path)
        # An operator that replaces its machine brings its signing key.
        if any(path != directory.signing_key_path for path in directory.path.iterdir()):
            raise InputError(f"{directory.path} is not empty; choose a new directory")
        write_manifest(directory.path, alliance, manifest)
        directory.save_settings(NodeSettings(name=node.name, cluster_id=alliance.cluster_id))
    if not path_exists(directory.key_path):
        save_private_key(directory.key_path, generate_tls_key())
    tls_key = load_tls_key(directory.key_path)
    signing_key = None
    if node.role is Role.OPERATOR:
        if not path_exists(directory.signing_key_path):
            save_private_key(directory.signing_key_path, Ed25519PrivateKey.generate())
        signing_key = load_signing_key(directory.signing_key_path)
    request = JoinRequest(
        REQUEST_FORMAT_VERSION,
        alliance.cluster_id,
        node.name,
        tls_key.public_key().public_bytes(
            serialization.Encoding.X962, serialization.PublicFormat.UncompressedPoint
        ),
        signing_key.public_key().public_bytes_raw() if signing_key else b"",
    )
    statement = request.encode_statement()
    return msgspec.structs.replace(
        request,
        tls_signature=tls_key.sign(statement, ec.ECDSA(hashes.SHA256())),
        operator_signature=signing_key.sign(statement) if signing_key else b"",
    )


def install_approval(directory: NodeDirectory, manifest: bytes, source: object) -> Alliance:
    """Install a manifest that certifies the directory's key. Returns the manifest now there."""
    settings = directory.load_settings()
    current = load_alliance(directory.path)
    alliance = verify_manifest(manifest, source, current.ca_certificate_pem)
    if alliance.revision < current.revision:
        raise InputError(
            f"{source} is revision {alliance.revision}, and the node already has revision "
            f"{current.revision}; get the latest manifest from the authority"
        )
    fingerprint = compute_key_fingerprint(load_tls_key(directory.key_path).public_key())
    node = alliance.get_key_holder(settings.name, fingerprint)
    if node.key_fingerprint != fingerprint:
        raise AuthorizationError(
            f"{source} (revision {alliance.revision}) does not certify this directory's key for "
            f"{node.name}; send its request to the authority for `cerise member approve`, and "
            "install the manifest that results"
        )
    if not path_exists(directory.certificate_path):
        create_initial_data(directory, node)
    install_manifest(directory.path, manifest, source)
    if node.role is Role.OPERATOR:
        signing_key = load_signing_key(directory.signing_key_path)
        installed, has_revocations = load_alliance(directory.path), True
        # A signing key that the alliance already knew may have revoked its default tokens.
        if signing_key.public_key().public_bytes_raw() in current.operator_public_keys:
            installed, has_revocations = fetch_revocations(directory.path)
        write_default_tokens(directory.path, installed, node.index, signing_key, has_revocations)
    return alliance
