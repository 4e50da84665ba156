"""Agreement on the PRSS seeds and the tag seed over pairwise encrypted channels."""

import os
from collections.abc import Sequence

import numpy as np
from cryptography.exceptions import InvalidTag
from cryptography.hazmat.primitives.asymmetric.x25519 import X25519PrivateKey, X25519PublicKey
from cryptography.hazmat.primitives.ciphers.aead import AESGCM

from cerise.crypto.keys import KeyContext
from cerise.crypto.prss import list_seed_sets
from cerise.crypto.sampling import SEED_BYTES, derive_seed
from cerise.rounds.keys.messages import KeyGenerationError

# Each key encrypts one message, so a constant nonce is safe.
_NONCE = bytes(12)


class SeedExchange:
    """One holder's side of the exchange. Holders are identified by position.

    Each seed is the hash of one contribution from each member of its set. The tag seed is the
    seed of one more set, which contains every holder.
    """

    def __init__(
        self,
        context: KeyContext,
        position: int,
        private_key: X25519PrivateKey,
        exchange_keys: Sequence[bytes],
    ) -> None:
        self._context = context
        self._position = position
        self._label = context.derive_label("seed exchange")
        holder_count = len(context.holders)
        self._seed_sets = [
            *list_seed_sets(holder_count, context.threshold, position),
            tuple(range(holder_count)),
        ]
        self._is_member = np.zeros((holder_count, len(self._seed_sets)), np.bool_)
        for row, members in enumerate(self._seed_sets):
            self._is_member[list(members), row] = True
        self._shared_secrets = []
        for holder, exchange_key in zip(context.holders, exchange_keys, strict=True):
            try:
                public_key = X25519PublicKey.from_public_bytes(exchange_key)
                self._shared_secrets.append(private_key.exchange(public_key))
            except ValueError:
                raise KeyGenerationError("an exchange key has low order", [holder]) from None

    def encrypt_contributions(self) -> list[bytes]:
        """Draw the contributions and return one ciphertext per holder. Call this once."""
        random_bytes = os.urandom(len(self._seed_sets) * SEED_BYTES)
        contributions = np.frombuffer(random_bytes, np.uint8).reshape(-1, SEED_BYTES)
        return [
            self._create_cipher(self._position, recipient).encrypt(
                _NONCE, contributions[is_shared].tobytes(), None
            )
            for recipient, is_shared in enumerate(self._is_member)
        ]

    def derive_seeds(self, ciphertexts: Sequence[bytes]) -> tuple[bytes, bytes, list[bytes]]:
        """Return the PRSS seeds, the tag seed, and a digest of those shared with each holder."""
        contributions = np.zeros((len(self._seed_sets), len(ciphertexts), SEED_BYTES), np.uint8)
        for sender, ciphertext in enumerate(ciphertexts):
            try:
                cipher = self._create_cipher(sender, self._position)
                received = np.frombuffer(cipher.decrypt(_NONCE, ciphertext, None), np.uint8)
                is_shared = self._is_member[sender]
                contributions[is_shared, sender] = received.reshape(is_shared.sum(), SEED_BYTES)
            except (InvalidTag, ValueError):
                holder = self._context.holders[sender]
                raise KeyGenerationError(
                    f"the seed contributions of operator {holder} are malformed", [holder]
                ) from None
        seeds = b"".join(derive_seed("seed", self._label, row.tobytes()) for row in contributions)
        rows = np.frombuffer(seeds, np.uint8).reshape(-1, SEED_BYTES)
        digests = [
            derive_seed("seed confirmation", rows[is_shared].tobytes())
            for is_shared in self._is_member
        ]
        return seeds[:-SEED_BYTES], seeds[-SEED_BYTES:], digests

    def _create_cipher(self, sender: int, recipient: int) -> AESGCM:
        secret = self._shared_secrets[recipient if sender == self._position else sender]
        return AESGCM(derive_seed("seed channel", self._label, secret, sender, recipient))
