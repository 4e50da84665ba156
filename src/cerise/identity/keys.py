"""Private key files."""

import hashlib
from pathlib import Path
from typing import TypeVar

from cryptography.exceptions import UnsupportedAlgorithm
from cryptography.hazmat.primitives import serialization
from cryptography.hazmat.primitives.asymmetric import ec
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey

from cerise.errors import AuthorizationError, StorageError
from cerise.files import write_file_atomically

_Key = TypeVar("_Key")


def generate_tls_key() -> ec.EllipticCurvePrivateKey:
    """Return a P-256 key: as fast as Ed25519 (journal/identity.md), and browsers accept it."""
    return ec.generate_private_key(ec.SECP256R1())


def compute_key_fingerprint(public_key: ec.EllipticCurvePublicKey) -> str:
    """Return the SHA-256 of the key's SubjectPublicKeyInfo in hexadecimal."""
    encoded = public_key.public_bytes(
        serialization.Encoding.DER, serialization.PublicFormat.SubjectPublicKeyInfo
    )
    return hashlib.sha256(encoded).hexdigest()


def encode_private_key(key: ec.EllipticCurvePrivateKey | Ed25519PrivateKey) -> bytes:
    """Return `key` as unencrypted PKCS #8 in PEM."""
    return key.private_bytes(
        serialization.Encoding.PEM, serialization.PrivateFormat.PKCS8, serialization.NoEncryption()
    )


def save_private_key(path: Path, key: ec.EllipticCurvePrivateKey | Ed25519PrivateKey) -> None:
    """Write `key` with mode 0600."""
    write_file_atomically(path, encode_private_key(key))


def _load_private_key(path: Path, key_type: type[_Key]) -> _Key:
    try:
        key = serialization.load_pem_private_key(path.read_bytes(), password=None)
    except OSError as error:
        raise AuthorizationError(
            f"{path}: cannot read the key ({error.strerror}); "
            "run the command on the machine and in the directory that holds it"
        ) from None
    except (ValueError, TypeError, UnsupportedAlgorithm):
        key = None
    if not isinstance(key, key_type):
        raise StorageError(f"{path} is not an unencrypted {key_type.__name__}; restore the file")
    return key


def load_tls_key(path: Path) -> ec.EllipticCurvePrivateKey:
    """Read a node's or the authority's key."""
    return _load_private_key(path, ec.EllipticCurvePrivateKey)  # type: ignore[type-abstract]


def load_signing_key(path: Path) -> Ed25519PrivateKey:
    """Read an operator's signing key."""
    return _load_private_key(path, Ed25519PrivateKey)  # type: ignore[type-abstract]
