"""The proof that most of a region's replicas accepted a gateway's key after a client had asked.

It lets a client with an old manifest withhold its token from a key that was revoked since. A nonce
makes it fresh, so no clock takes part. See journal/key-proofs.md.
"""

import hashlib
from collections.abc import Sequence

import msgspec
from cryptography import x509
from cryptography.exceptions import InvalidSignature, UnsupportedAlgorithm
from cryptography.hazmat.primitives import hashes
from cryptography.hazmat.primitives.asymmetric import ec

from cerise.config.alliance import Alliance, Node, Role
from cerise.identity.keys import compute_key_fingerprint
from cerise.identity.tls import format_identity_uri, get_node_identity

# Separates these signatures from those of TLS, which use the same keys.
_DOMAIN = b"cerise key proof 1\0"


class Endorsement(msgspec.Struct, frozen=True):
    """One replica's signature, and the revision of its manifest."""

    replica_index: int
    certificate_pem: str
    revision: int
    signature: bytes


class KeyProof(msgspec.Struct, frozen=True):
    """The endorsements of the nonces that several clients have sent to one gateway."""

    nonces: list[bytes]
    endorsements: list[Endorsement]


def hash_nonces(nonces: Sequence[bytes]) -> bytes:
    return hashlib.sha256(b"".join(nonces)).digest()


def endorse_key(
    alliance: Alliance,
    replica: Node,
    key: ec.EllipticCurvePrivateKey,
    gateway_fingerprint: str,
    nonce_hash: bytes,
) -> Endorsement:
    """Return the statement of `replica`, whose TLS key is `key`, that it accepts the gateway's."""
    statement = _encode_statement(alliance.revision, gateway_fingerprint, nonce_hash)
    signature = key.sign(statement, ec.ECDSA(hashes.SHA256()))
    return Endorsement(replica.index, replica.certificate_pem, alliance.revision, signature)


def verify_proof(
    alliance: Alliance, gateway: Node, gateway_fingerprint: str, nonce: bytes, proof: KeyProof
) -> int | None:
    """Return the latest revision that the replicas know, or None unless most endorse the key."""
    replicas = {
        node.index: node for node in alliance.list_nodes(Role.REPLICA, gateway.region_index)
    }
    nonce_hash, revision_by_index = hash_nonces(proof.nonces), {}
    for index, each in {each.replica_index: each for each in proof.endorsements}.items():
        if index in replicas and 0 <= each.revision < 1 << 64:
            statement = _encode_statement(each.revision, gateway_fingerprint, nonce_hash)
            if _is_signed_by(alliance, replicas[index], each, statement):
                revision_by_index[index] = each.revision
    # During a growth, the gateway may count either the old replicas or all.
    has_majority = any(
        2 * sum(node.index in revision_by_index for node in voters) > len(voters)
        for voters in alliance.list_voter_sets(gateway.region_index)
    )
    return max(revision_by_index.values()) if nonce in proof.nonces and has_majority else None


def _encode_statement(revision: int, gateway_fingerprint: str, nonce_hash: bytes) -> bytes:
    return _DOMAIN + revision.to_bytes(8, "little") + gateway_fingerprint.encode() + nonce_hash


def _is_signed_by(
    alliance: Alliance, replica: Node, endorsement: Endorsement, statement: bytes
) -> bool:
    """The replica may have been replaced since `alliance`, so the authority names its key."""
    try:
        certificate = x509.load_pem_x509_certificate(endorsement.certificate_pem.encode())
        if endorsement.certificate_pem != replica.certificate_pem:
            authority = x509.load_pem_x509_certificate(alliance.ca_certificate_pem.encode())
            certificate.verify_directly_issued_by(authority)
        key = certificate.public_key()
        if not isinstance(key, ec.EllipticCurvePublicKey):
            return False
        key.verify(endorsement.signature, statement, ec.ECDSA(hashes.SHA256()))
        names = certificate.extensions.get_extension_for_class(x509.SubjectAlternativeName).value
    except (
        InvalidSignature,
        TypeError,
        UnsupportedAlgorithm,
        ValueError,
        x509.ExtensionNotFound,
        x509.InvalidVersion,
    ):
        return False
    fingerprint = compute_key_fingerprint(key)
    uri = format_identity_uri(get_node_identity(alliance, replica), fingerprint)
    return (
        uri in names.get_values_for_type(x509.UniformResourceIdentifier)
        and fingerprint not in alliance.revoked_key_fingerprints
    )
