"""Protocol violations by a peer. A caller's own mistake raises `InputError` instead."""

from cerise.errors import CeriseError


class CiphertextError(CeriseError):
    """A key, ciphertext or partial decryption is malformed or belongs to another context."""


class FormatVersionError(CiphertextError):
    """The data has a format version that this release does not read."""


class ProofError(CiphertextError):
    """The proof of knowledge on a threshold ciphertext is invalid."""


class DecryptionError(CeriseError):
    """No quorum of partial decryptions gave a sum that passes the integrity checks."""
