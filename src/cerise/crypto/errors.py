"""Protocol violations by a peer. A caller's own mistake raises `InputError` instead."""

from collections.abc import Iterable

from cerise.errors import CeriseError


class CiphertextError(CeriseError):
    """A key, ciphertext or partial decryption is malformed or belongs to another context."""


class FormatVersionError(CiphertextError):
    """The data has a format version that this release does not read."""


class ProofError(CiphertextError):
    """The proof of knowledge on a threshold ciphertext is invalid."""


class InconsistentSharesError(CiphertextError):
    """Public-key shares are malformed or not on one polynomial. `suspects` may be empty."""

    def __init__(self, message: str, suspects: Iterable[int]) -> None:
        super().__init__(message)
        self.suspects = tuple(suspects)


class DecryptionError(CeriseError):
    """No quorum of partial decryptions gave a sum that passes the integrity checks."""
