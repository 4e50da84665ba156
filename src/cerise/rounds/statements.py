"""What operators sign during a round. Every signature also covers the alliance ID."""

from collections.abc import Mapping
from typing import Annotated

import msgspec

from cerise.learning.training.sample_counts import SampleCount
from cerise.learning.training.step_size import Activity
from cerise.rounds.certificates import ChunkDigests, Count, Digest, compute_digest
from cerise.rounds.signing import Roster, Signed, Statement, encode_statement

NONCE_SIZE = 16
Signature = Annotated[bytes, msgspec.Meta(max_length=64)]
Nonce = Annotated[bytes, msgspec.Meta(min_length=NONCE_SIZE, max_length=NONCE_SIZE)]


# Without its defaults, a statement that release 0.1.0 signed keeps its canonical encoding.
class Header(Statement, frozen=True, kw_only=True, omit_defaults=True):
    """A contribution: the threshold chunks with their proofs, then the chunks of the body."""

    operator_index: Count
    epoch: Count
    public_key_digest: Digest
    round_number: Count
    parent_digest: Digest
    chunk_digests: ChunkDigests
    activity: Activity = 1.0
    # Over the LedgerRound of this round. Empty without a site ledger.
    ledger_signature: Signature = b""
    # The training file of the checkpoint that this operator votes to continue from, if any.
    restore_digest: Annotated[bytes, msgspec.Meta(max_length=32)] = b""
    # None before cluster version 5, and for an update without noise.
    sample_count: SampleCount | None = None


class LedgerRound(Statement, frozen=True, kw_only=True):
    """The signer has written its site ledger in this round."""

    round_number: Count


class LedgerReceipt(msgspec.Struct, frozen=True, array_like=True):
    """An operator's signed LedgerRound, as another operator records it."""

    round_number: Count
    signature: Signature

    def is_signed_by(self, operator_index: int, roster: Roster) -> bool:
        payload = encode_statement(LedgerRound(round_number=self.round_number))
        return roster.is_signature_valid(operator_index, payload, self.signature)


class Endorsement(Statement, frozen=True, kw_only=True):
    """A holder's promise to help decrypt no other manifest of this round."""

    epoch: Count
    round_number: Count
    manifest_digest: Digest


class ModelEndorsement(Statement, frozen=True, kw_only=True):
    """A holder's promise to sign no other ModelStatement of this round."""

    round_number: Count
    manifest_digest: Digest
    statement_digest: Digest


class PartialDecryption(Statement, frozen=True, kw_only=True):
    """A holder's partial decryption of a manifest's sum: one chunk per threshold chunk."""

    round_number: Count
    manifest_digest: Digest
    chunk_digests: ChunkDigests


class OpeningFailure(Statement, frozen=True, kw_only=True):
    """Why a holder obtained no valid sum from any quorum and any aggregator."""

    round_number: Count
    manifest_digest: Digest
    reason: Annotated[str, msgspec.Meta(pattern=r"\A[ -~]{0,400}\Z")]


class Attestation(Statement, frozen=True, kw_only=True, omit_defaults=True):
    """After it saw `nonces`, neither the signer's clock nor its disk was past `latest_round`."""

    nonces: Annotated[tuple[Nonce, ...], msgspec.Meta(max_length=64)]
    latest_round: Count
    # Operator indexes, each with the latest receipt that the signer has recorded.
    ledger_receipts: Annotated[
        tuple[tuple[int, LedgerReceipt], ...], msgspec.Meta(max_length=256)
    ] = ()
    # No process of the signer had certified a model of a later round. From cluster version 6.
    max_model_round: Count | None = None


def compute_manifest_digest(headers: Mapping[int, Signed]) -> bytes:
    """Return the digest of the signed headers by operator index."""
    payloads = [headers[operator_index].payload for operator_index in sorted(headers)]
    return compute_digest(msgspec.msgpack.encode(payloads))
