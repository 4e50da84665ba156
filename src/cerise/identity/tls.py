"""TLS 1.3 contexts, and the identity that a peer's certificate proves."""

import contextlib
import re
import ssl
import time
from collections.abc import Callable, Iterable
from pathlib import Path

import msgspec

from cerise.config.alliance import Alliance, Node, Role
from cerise.config.cluster_version import MAX_CLUSTER_VERSION
from cerise.config.layout import ClusterDirectory, NodeDirectory
from cerise.errors import AuthorizationError, InputError
from cerise.paths import path_exists

_IDENTITY_URI = re.compile(
    rf"cerise://([0-9a-f]{{32}})/({'|'.join(Role)})/(\d{{1,3}})/(\d{{1,3}})/([0-9a-f]{{64}})"
)

# Links retry several times a second, so a peer that is still incompatible is seen again.
_INCOMPATIBLE_PEER_SECONDS = 5.0


class PeerIdentity(msgspec.Struct, frozen=True):
    """What the authority certified. `index` has the meaning of `Node.index`."""

    cluster_id: str
    role: Role
    region_index: int
    index: int


class AllianceContext(ssl.SSLContext):
    """A context with the keys that `get_peer_identity` accepts on its connections."""

    # The manifest's current key of every node. With None, a key that is newer than the manifest is
    # accepted too, so that a client survives the replacement of a gateway.
    key_fingerprints: dict[PeerIdentity, str] | None = None
    revoked_fingerprints: frozenset[str] = frozenset()
    # On a node, when each peer was last refused by `check_peer_protocol`.
    incompatible_times: dict[PeerIdentity, float] | None = None

    def add_revoked_keys(self, alliance: Alliance) -> None:
        """Refuse the keys that `alliance` revokes. An older revision reinstates none."""
        self.revoked_fingerprints |= frozenset(alliance.revoked_key_fingerprints)


def get_node_identity(alliance: Alliance, node: Node) -> PeerIdentity:
    """Return the identity in the certificate of `node`."""
    return PeerIdentity(alliance.cluster_id, node.role, node.region_index, node.index)


def get_server_name(node: Node | PeerIdentity) -> str:
    """Return the `server_hostname` that only the certificate of `node` matches."""
    return f"{node.role}-{node.region_index}-{node.index}.cerise.internal"


def format_identity_uri(identity: PeerIdentity, key_fingerprint: str) -> str:
    """Return the subject alternative name that carries `identity`."""
    return "cerise://" + "/".join(map(str, (*msgspec.structs.astuple(identity), key_fingerprint)))


def get_peer_identity(ssl_object: ssl.SSLObject | ssl.SSLSocket) -> PeerIdentity:
    """Return the identity of the peer after a completed handshake.

    Raises AuthorizationError if it has none, or if the manifest has replaced the peer's key.
    """
    match = _match_identity_uri(ssl_object)
    identity = PeerIdentity(match[1], Role(match[2]), int(match[3]), int(match[4]))
    if is_peer_key_revoked(ssl_object):
        raise AuthorizationError(
            f"the key of {identity.role} {identity.index} in region {identity.region_index} was "
            "replaced, and the manifest revokes it"
        )
    fingerprints = getattr(ssl_object.context, "key_fingerprints", None)
    if identity.role is not Role.ADMIN and fingerprints and fingerprints.get(identity) != match[5]:
        raise AuthorizationError(
            f"the key of {identity.role} {identity.index} in region {identity.region_index} is "
            "not in the manifest; the node was replaced, or this node's manifest is out of date"
        )
    return identity


def get_peer_fingerprint(ssl_object: ssl.SSLObject | ssl.SSLSocket) -> str:
    """Return the fingerprint of the peer's key, after a completed handshake."""
    return _match_identity_uri(ssl_object)[5]


def format_protocols(versions: Iterable[int]) -> list[str]:
    """Return the ALPN names of the cluster `versions`, newest first. 0.2.0 offers none."""
    return [f"cerise-node/{version}" for version in sorted(versions, reverse=True)]


def check_peer_protocol(ssl_object: ssl.SSLObject, peer: PeerIdentity) -> None:
    """On a node, record and refuse a `peer` that shares no cluster version with it."""
    times = getattr(ssl_object.context, "incompatible_times", None)
    if times is not None and ssl_object.selected_alpn_protocol() is None:
        times[peer] = time.monotonic()
        raise AuthorizationError(
            f"{peer.role} {peer.index} in region {peer.region_index} does not speak the active "
            "cluster version; upgrade the nodes that `cerise member list` shows as behind"
        )


def is_peer_key_revoked(ssl_object: ssl.SSLObject | ssl.SSLSocket) -> bool:
    """Return whether the connection's context refuses the peer's key, after the handshake."""
    fingerprints = getattr(ssl_object.context, "revoked_fingerprints", ())
    try:
        return bool(fingerprints) and get_peer_fingerprint(ssl_object) in fingerprints
    except ValueError:
        # The certificate is unavailable after a fatal TLS error.
        return True


def _match_identity_uri(ssl_object: ssl.SSLObject | ssl.SSLSocket) -> re.Match[str]:
    for name in (ssl_object.getpeercert() or {}).get("subjectAltName", ()):
        if name[0] == "URI" and (match := _IDENTITY_URI.fullmatch(str(name[1]))):
            return match
    raise AuthorizationError("the peer presented no alliance certificate")


def _create_context(alliance: Alliance, *, is_server: bool) -> AllianceContext:
    context = AllianceContext(ssl.PROTOCOL_TLS_SERVER if is_server else ssl.PROTOCOL_TLS_CLIENT)
    context.add_revoked_keys(alliance)
    context.minimum_version = ssl.TLSVersion.TLSv1_3
    context.load_verify_locations(cadata=alliance.ca_certificate_pem)
    # A system that prefers P-384 makes handshakes ten times slower (journal/identity.md). From 3.5,
    # OpenSSL prefers a fast post-quantum hybrid, which naming one group would disable. A server
    # takes the client's choice, since Python can name only one group and some clients lack X25519.
    if not is_server and ssl.OPENSSL_VERSION_INFO < (3, 5):
        # Older Python releases cannot select X25519, and keep the system's order.
        with contextlib.suppress(ssl.SSLError):
            context.set_ecdh_curve("X25519")
    if is_server:
        # No client resumes sessions, so tickets would only cost time in every handshake.
        context.num_tickets = 0
    return context


def _load_credential(context: ssl.SSLContext, certificate_path: Path, key_path: Path) -> None:
    try:
        context.load_cert_chain(certificate_path, key_path)
    except OSError as error:
        raise InputError(
            f"{certificate_path}: cannot load the certificate with {key_path.name} "
            f"({error.strerror}); install a certificate with `cerise member install`"
        ) from None


def create_site_context(alliance: Alliance) -> AllianceContext:
    """Return a client context without a certificate, which trusts only the alliance's authority."""
    return _create_context(alliance, is_server=False)


def create_admin_context(alliance: Alliance, directory: Path) -> ssl.SSLContext:
    """Return a client context with the certificate in a cluster directory or a node directory."""
    context = _create_context(alliance, is_server=False)
    admin_path = ClusterDirectory(directory).admin_credential_path
    node_directory = NodeDirectory(directory)
    if path_exists(admin_path):
        _load_credential(context, admin_path, admin_path)
    elif path_exists(node_directory.certificate_path):
        _load_credential(context, node_directory.certificate_path, node_directory.key_path)
    else:
        raise AuthorizationError(
            f"{directory} holds no certificate; pass the directory that `cerise init` created, "
            "or an operator's node directory"
        )
    return context


class NodeTls:
    """A node's contexts. The objects never change, and renewals apply to new connections."""

    def __init__(self, alliance: Alliance, directory: NodeDirectory) -> None:
        self._directory = directory
        # Mutual TLS between nodes.
        self.peer_server = _create_context(alliance, is_server=True)
        # It also accepts a key that is newer than the manifest, whose holder brings the revision.
        self.manifest_server = _create_context(alliance, is_server=True)
        self.peer_server.verify_mode = self.manifest_server.verify_mode = ssl.CERT_REQUIRED
        self.peer_client = _create_context(alliance, is_server=False)
        self._incompatible_times: dict[PeerIdentity, float] = {}
        for context in (self.peer_server, self.peer_client):
            context.incompatible_times = self._incompatible_times
        # For sites, which authenticate with a token.
        self.public_server = _create_context(alliance, is_server=True)
        # Called by `reload_certificate`, for contexts that are not the `ssl` module's.
        self.reload_handlers: list[Callable[[], None]] = []
        self.reload_certificate()
        self.update_trusted_keys(alliance)
        self.update_protocols(alliance)

    def list_incompatible_peers(self, alliance: Alliance) -> list[str]:
        """Return the names of the nodes that were just refused for their protocol version."""
        min_time = time.monotonic() - _INCOMPATIBLE_PEER_SECONDS
        peers = {peer for peer, seen in self._incompatible_times.items() if seen > min_time}
        return [node.name for node in alliance.nodes if get_node_identity(alliance, node) in peers]

    def reload_certificate(self) -> None:
        """Load the node's certificate again. On InputError the previous one stays in use."""
        # A failed load can leave a context without a key, so a scratch context goes first.
        scratch_context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
        servers = (self.peer_server, self.manifest_server, self.public_server)
        for context in (scratch_context, self.peer_client, *servers):
            _load_credential(context, self._directory.certificate_path, self._directory.key_path)
        for handler in self.reload_handlers:
            handler()

    def update_protocols(self, alliance: Alliance) -> None:
        """Offer the active cluster version and later ones, which refuses nodes that are too old."""
        protocols = format_protocols(range(alliance.active_version, MAX_CLUSTER_VERSION + 1))
        for context in (self.peer_server, self.manifest_server, self.peer_client):
            context.set_alpn_protocols(protocols)

    def update_trusted_keys(self, alliance: Alliance) -> None:
        """Make `get_peer_identity` accept exactly the node keys that `alliance` lists."""
        self.peer_server.add_revoked_keys(alliance)
        self.manifest_server.add_revoked_keys(alliance)
        # A new object makes the open connections check their peers again.
        self.manifest_server.key_fingerprints = {}
        self.peer_server.key_fingerprints = self.peer_client.key_fingerprints = {
            get_node_identity(alliance, node): node.key_fingerprint
            for node in alliance.list_processes()
        }
