"""What operators sign during a round. Every signature also covers the alliance ID."""

from collections.abc import Mapping
from typing import Annotated

import msgspec

from cerise.rounds.certificates import ChunkDigests, Count, Digest, compute_digest
from cerise.rounds.signing import Signed, Statement

NONCE_SIZE = 16
Nonce = Annotated[bytes, msgspec.Meta(min_length=NONCE_SIZE, max_length=NONCE_SIZE)]


class Header(Statement, frozen=True, kw_only=True):
    """A contribution: the threshold chunks with their proofs, then the chunks of the body."""

    operator_index: Count
    epoch: Count
    public_key_digest: Digest
    round_number: Count
    parent_digest: Digest
    chunk_digests: ChunkDigests


class Endorsement(Statement, frozen=True, kw_only=True):
    """A holder's promise to help decrypt no other manifest of this round."""

    epoch: Count
    round_number: Count
    manifest_digest: Digest


class PartialDecryption(Statement, frozen=True, kw_only=True):
    """A holder's partial decryption of a manifest's sum: one chunk per threshold chunk."""

    round_number: Count
    manifest_digest: Digest
    chunk_digests: ChunkDigests


class Attestation(Statement, frozen=True, kw_only=True):
    """After it saw `nonces`, neither the signer's clock nor its disk was past `latest_round`."""

    nonces: Annotated[tuple[Nonce, ...], msgspec.Meta(max_length=64)]
    latest_round: Count


def compute_manifest_digest(headers: Mapping[int, Signed]) -> bytes:
    """Return the digest of the signed headers by operator index."""
    payloads = [headers[operator_index].payload for operator_index in sorted(headers)]
    return compute_digest(msgspec.msgpack.encode(payloads))
