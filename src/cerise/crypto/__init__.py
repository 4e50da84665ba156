"""Threshold encryption of model updates. See docs/cryptography.md. Importing this loads Numba."""

from cerise.crypto.chunks import MAX_CHUNK_BYTES
from cerise.crypto.cipher import RoundCipher
from cerise.crypto.encoding import Layout, QuantizedUpdate, UpdateFormat
from cerise.crypto.errors import CiphertextError, DecryptionError, ProofError
from cerise.crypto.keys import KeyShare, PublicKey, generate_local_key_shares
from cerise.crypto.opening import OpenedSum
from cerise.crypto.parameters import PARAMETER_SETS

__all__ = [
    "MAX_CHUNK_BYTES",
    "PARAMETER_SETS",
    "CiphertextError",
    "DecryptionError",
    "KeyShare",
    "Layout",
    "OpenedSum",
    "ProofError",
    "PublicKey",
    "QuantizedUpdate",
    "RoundCipher",
    "UpdateFormat",
    "generate_local_key_shares",
]
