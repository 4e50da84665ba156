"""Gives the tag seed to the members outside the committee, through the epoch's certificate.

The sender's key derives from the seed, so every holder computes and signs the same ciphertexts.
"""

import contextlib
from collections.abc import Iterable

from cryptography.hazmat.primitives.asymmetric.x25519 import X25519PrivateKey, X25519PublicKey

from cerise.crypto.keys import KeyContext
from cerise.crypto.sampling import derive_seed
from cerise.rounds.keys.messages import EncryptedTagSeeds


def _apply_pad(context: KeyContext, secret: bytes, recipient_key: bytes, data: bytes) -> bytes:
    pad = context.derive_label("tag seed pad", secret, recipient_key)
    return bytes(left ^ right for left, right in zip(data, pad, strict=True))


def encrypt_tag_seed(
    context: KeyContext, tag_seed: bytes, recipient_keys: Iterable[bytes]
) -> EncryptedTagSeeds:
    """Encrypt `tag_seed` for each X25519 key. One of low order gets nothing."""
    private_key = X25519PrivateKey.from_private_bytes(derive_seed("tag seed sender", tag_seed))
    ciphertexts = {}
    for key in recipient_keys:
        with contextlib.suppress(ValueError):
            secret = private_key.exchange(X25519PublicKey.from_public_bytes(key))
            ciphertexts[key] = _apply_pad(context, secret, key, tag_seed)
    return EncryptedTagSeeds(
        private_key.public_key().public_bytes_raw(), tuple(ciphertexts.items())
    )


def decrypt_tag_seed(
    context: KeyContext, seeds: EncryptedTagSeeds, private_key: X25519PrivateKey
) -> bytes | None:
    """Return the tag seed, or None if the certified `seeds` have none for `private_key`."""
    key = private_key.public_key().public_bytes_raw()
    if (ciphertext := dict(seeds.ciphertexts).get(key)) is None:
        return None
    secret = private_key.exchange(X25519PublicKey.from_public_bytes(seeds.sender_key))
    return _apply_pad(context, secret, key, ciphertext)
