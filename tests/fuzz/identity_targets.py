"""Parsers of topologies, manifests, certificates, tokens and join requests, with valid examples."""

import ssl
import tempfile
from collections.abc import Callable
from pathlib import Path

import jwt
import msgspec

from cerise.cluster.joining import create_request, decode_request
from cerise.config.alliance import read_manifest
from cerise.config.layout import NodeDirectory
from cerise.config.topology_file import parse_topology_file
from cerise.identity.authority import verify_first_manifest, verify_manifest
from cerise.identity.credentials import find_signing_key_path
from cerise.identity.keys import load_signing_key
from cerise.identity.principal import read_unverified_principal
from cerise.identity.tokens import TokenVerifier
from tests.support.clusters import create_cluster, format_topology, issue_test_token


def create_identity_parsers() -> dict[str, tuple[Callable[[bytes], object], bytes]]:
    """Return each parser with an example. A parser may raise only CeriseError."""
    topology = format_topology(("a", "b"))
    with tempfile.TemporaryDirectory() as name:
        cluster = create_cluster(Path(name, "cluster"), topology)
        alliance, manifest = cluster.alliance, read_manifest(cluster.path)
        request = create_request(NodeDirectory(Path(name, "node")), manifest, "a-replica-0", None)
        token = issue_test_token(cluster)
        signing_key = load_signing_key(find_signing_key_path(cluster.path, alliance, 0))
    verifier = TokenVerifier(alliance)
    token_key = jwt.Key.load(signing_key, "EdDSA")
    return {
        "topology": (lambda data: parse_topology_file(data, Path("input")), topology.encode()),
        "manifest": (lambda data: verify_first_manifest(data, "input"), manifest),
        "authority-certificate": (
            lambda data: verify_manifest(manifest, "input", ssl.DER_cert_to_PEM_cert(data)),
            ssl.PEM_cert_to_DER_cert(alliance.ca_certificate_pem),
        ),
        "token": (
            lambda data: verifier.verify(data.decode(errors="surrogateescape")),
            token.encode(),
        ),
        "signed-token-claims": (
            lambda data: verifier.verify(jwt.api_jws.encode(data, token_key, "EdDSA")),
            msgspec.json.encode(read_unverified_principal(token)),
        ),
        "join-request": (lambda data: decode_request(data, "input"), msgspec.json.encode(request)),
    }
