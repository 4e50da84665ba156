"""The alliance's certificate authority, which certifies nodes and signs manifest revisions."""

import ipaddress
from collections.abc import Iterable
from dataclasses import dataclass
from datetime import UTC, datetime, timedelta

import msgspec
from cryptography import x509
from cryptography.exceptions import InvalidSignature, UnsupportedAlgorithm
from cryptography.hazmat.primitives import hashes, serialization
from cryptography.hazmat.primitives.asymmetric import ec
from cryptography.x509.oid import ExtendedKeyUsageOID, NameOID

from cerise.config.alliance import (
    FORMAT_VERSION,
    LOOPBACK_HOST,
    Alliance,
    ManifestFile,
    decode_alliance,
    decode_manifest_file,
    encode_alliance,
)
from cerise.errors import AuthorizationError
from cerise.identity.keys import compute_key_fingerprint, generate_tls_key
from cerise.identity.tls import PeerIdentity, format_identity_uri, get_server_name

CERTIFICATE_LIFETIME = timedelta(days=365)
_AUTHORITY_LIFETIME = timedelta(days=20 * 365)
# A node whose clock is behind must still accept a new certificate.
_BACKDATING = timedelta(days=2)
# Separates manifest signatures from certificate signatures, which are over DER sequences.
_MANIFEST_DOMAIN = b"cerise manifest 1\0"


@dataclass(frozen=True)
class Authority:
    """The authority's key and self-signed certificate."""

    key: ec.EllipticCurvePrivateKey
    certificate_pem: str

    def issue_certificate(
        self,
        identity: PeerIdentity,
        public_key: ec.EllipticCurvePublicKey,
        hosts: Iterable[str] = (),
        lifetime: timedelta = CERTIFICATE_LIFETIME,
    ) -> bytes:
        """Return a PEM certificate for `identity` that is also valid for `hosts`."""
        names: list[x509.GeneralName] = [
            x509.UniformResourceIdentifier(
                format_identity_uri(identity, compute_key_fingerprint(public_key))
            ),
            x509.DNSName(get_server_name(identity)),
        ]
        for host in hosts:
            try:
                names.append(x509.IPAddress(ipaddress.ip_address(host)))
            except ValueError:
                names.append(x509.DNSName(host))
            if host == LOOPBACK_HOST:
                names.append(x509.DNSName("localhost"))
        usages = [ExtendedKeyUsageOID.SERVER_AUTH, ExtendedKeyUsageOID.CLIENT_AUTH]
        issuer = x509.load_pem_x509_certificate(self.certificate_pem.encode())
        return (
            _start_certificate(get_server_name(identity), public_key, lifetime, is_authority=False)
            .issuer_name(issuer.subject)
            .add_extension(x509.SubjectAlternativeName(names), critical=False)
            .add_extension(x509.ExtendedKeyUsage(usages), critical=False)
            .add_extension(
                x509.AuthorityKeyIdentifier.from_issuer_public_key(self.key.public_key()),
                critical=False,
            )
            .sign(self.key, hashes.SHA256())
            .public_bytes(serialization.Encoding.PEM)
        )

    def sign_manifest(self, alliance: Alliance) -> bytes:
        """Return the contents of a manifest file for `alliance`."""
        content = encode_alliance(alliance)
        signature = self.key.sign(_MANIFEST_DOMAIN + content, ec.ECDSA(hashes.SHA256()))
        return msgspec.json.encode(ManifestFile(FORMAT_VERSION, signature, msgspec.Raw(content)))


def compute_cluster_id(authority_key: ec.EllipticCurvePublicKey) -> str:
    """Return the ID of the cluster whose authority has `authority_key`."""
    return compute_key_fingerprint(authority_key)[:32]


def create_authority() -> Authority:
    """Generate the authority of a new alliance."""
    key = generate_tls_key()
    common_name = f"Cerise Grid {compute_cluster_id(key.public_key())}"
    certificate = (
        _start_certificate(common_name, key.public_key(), _AUTHORITY_LIFETIME, is_authority=True)
        .issuer_name(_create_name(common_name))
        .sign(key, hashes.SHA256())
    )
    return Authority(key, certificate.public_bytes(serialization.Encoding.PEM).decode())


def verify_manifest(content: bytes, source: object, ca_certificate_pem: str) -> Alliance:
    """Return the manifest in `content` if the authority `ca_certificate_pem` signed it."""
    manifest_file = decode_manifest_file(content, source)
    try:
        public_key = x509.load_pem_x509_certificate(ca_certificate_pem.encode()).public_key()
        if not isinstance(public_key, ec.EllipticCurvePublicKey):
            raise InvalidSignature
        message = _MANIFEST_DOMAIN + bytes(manifest_file.alliance)
        public_key.verify(manifest_file.signature, message, ec.ECDSA(hashes.SHA256()))
        alliance = decode_alliance(manifest_file, source)
        if alliance.cluster_id != compute_cluster_id(public_key):
            raise InvalidSignature
    except (InvalidSignature, UnsupportedAlgorithm, ValueError, x509.InvalidVersion):
        raise AuthorizationError(
            f"{source}: the manifest was edited or belongs to another cluster, because this "
            "alliance's authority did not sign it; copy it again from the authority"
        ) from None
    return alliance


def verify_first_manifest(content: bytes, source: object) -> Alliance:
    """Return the manifest in `content` if the authority that its `cluster_id` names signed it."""
    claimed = decode_alliance(decode_manifest_file(content, source), source)
    return verify_manifest(content, source, claimed.ca_certificate_pem)


def _create_name(common_name: str) -> x509.Name:
    return x509.Name([x509.NameAttribute(NameOID.COMMON_NAME, common_name)])


def _start_certificate(
    common_name: str,
    public_key: ec.EllipticCurvePublicKey,
    lifetime: timedelta,
    *,
    is_authority: bool,
) -> x509.CertificateBuilder:
    now = datetime.now(UTC)
    key_usage = x509.KeyUsage(
        digital_signature=True,
        content_commitment=False,
        key_encipherment=False,
        data_encipherment=False,
        key_agreement=False,
        key_cert_sign=is_authority,
        crl_sign=is_authority,
        encipher_only=False,
        decipher_only=False,
    )
    constraints = x509.BasicConstraints(ca=is_authority, path_length=0 if is_authority else None)
    return (
        x509.CertificateBuilder()
        .subject_name(_create_name(common_name))
        .public_key(public_key)
        .serial_number(x509.random_serial_number())
        .not_valid_before(now - _BACKDATING)
        .not_valid_after(now + lifetime)
        .add_extension(constraints, critical=True)
        .add_extension(key_usage, critical=True)
        .add_extension(x509.SubjectKeyIdentifier.from_public_key(public_key), critical=False)
    )
