"""Caches of pure functions that every simulated process evaluates on the same arguments."""

import contextlib
from collections.abc import Iterator
from typing import Any
from unittest import mock

from cerise.crypto import RoundCipher
from cerise.rounds.signing import Roster


@contextlib.contextmanager
def memoize_cryptography() -> Iterator[None]:
    """Verify each signature and each proof once in a run, which has one roster."""
    is_signature_valid, verify_chunk = Roster.is_signature_valid, RoundCipher.verify_chunk
    result_by_signature: dict[tuple[Any, ...], bool] = {}
    valid_chunks: set[tuple[Any, ...]] = set()

    def verify_signature_once(roster: Roster, *arguments: Any) -> bool:
        if arguments not in result_by_signature:
            result_by_signature[arguments] = is_signature_valid(roster, *arguments)
        return result_by_signature[arguments]

    def verify_chunk_once(cipher: RoundCipher, *arguments: Any) -> None:
        if (key := (cipher.codec.round_digest, *arguments)) not in valid_chunks:
            verify_chunk(cipher, *arguments)
            valid_chunks.add(key)

    with (
        mock.patch.object(Roster, "is_signature_valid", verify_signature_once),
        mock.patch.object(RoundCipher, "verify_chunk", verify_chunk_once),
    ):
        yield
