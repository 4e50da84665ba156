"""What operators sign during key generation, and the request and reply that carry it."""

from collections.abc import Iterable
from enum import IntEnum
from typing import Annotated, TypeVar

import msgspec

from cerise.config import training
from cerise.crypto.errors import CiphertextError
from cerise.crypto.parameters import MAX_HOLDER_COUNT
from cerise.crypto.sampling import derive_seed
from cerise.crypto.serialization import decode_record
from cerise.rounds.certificates import Count, Digest
from cerise.rounds.signing import Roster, Signed, Statement, VerificationError

Item = TypeVar("Item")
PerHolder = Annotated[tuple[Item, ...], msgspec.Meta(max_length=MAX_HOLDER_COUNT)]


class KeyGenerationError(VerificationError):
    """A key generation message or an epoch certificate is invalid.

    `suspects` are the operators whose messages failed a check. The relay may have altered them.
    """

    def __init__(self, message: str, suspects: Iterable[int] = ()) -> None:
        super().__init__(message)
        self.suspects = tuple(suspects)


class Phase(IntEnum):
    """The kind of statement that each holder posts, in protocol order."""

    SEEDS = 1
    COMMITMENT = 2
    LIST = 3
    REVEAL = 4
    CERTIFICATION = 5


class ExchangeKeyStatement(Statement, frozen=True, kw_only=True):
    """An X25519 public key that its owner uses as a holder in at most one attempt."""

    roster_digest: Digest
    exchange_key: Digest


class AttemptStatement(Statement, frozen=True, kw_only=True):
    """Base of the statements that are valid in one attempt only."""

    attempt_digest: Digest


class SeedStatement(AttemptStatement, frozen=True, kw_only=True):
    """The sender's contributions to the seeds that it shares with one recipient, encrypted."""

    ciphertext: bytes


class CommitmentStatement(AttemptStatement, frozen=True, kw_only=True):
    """The hash of a public-key share, and a digest of the seeds shared with each holder."""

    share_hash: Digest
    seed_digests: PerHolder[Digest]


class ShareListStatement(AttemptStatement, frozen=True, kw_only=True):
    """The share hashes of all holders."""

    share_hashes: PerHolder[Digest]


class RevealStatement(AttemptStatement, frozen=True, kw_only=True):
    """A public-key share."""

    share: bytes


class EncryptedTagSeeds(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    """The tag seed for the members outside a committee, each after its exchange key."""

    sender_key: Digest
    ciphertexts: PerHolder[tuple[Digest, Digest]]


class EpochStatement(Statement, frozen=True, kw_only=True, omit_defaults=True):
    """The result. The encoded public key names the epoch, the holders and the attempt."""

    first_round: Count
    roster_digest: Digest
    public_key: bytes
    tag_seeds: EncryptedTagSeeds | None = None


class Proposal(msgspec.Struct, frozen=True, forbid_unknown_fields=True, omit_defaults=True):
    """The start of an attempt: one `ExchangeKeyStatement` per holder, by increasing index."""

    epoch: Count
    exchange_keys: PerHolder[Signed]
    # With a committee, those of the other members that are present.
    recipient_keys: PerHolder[Signed] = ()


class Delivery(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    """Every holder's statement of one phase, in holder order, for one recipient."""

    attempt_digest: Digest
    phase: Phase
    statements: PerHolder[Signed]
    # The relay's choice of the epoch's first round. It is read in the REVEAL phase.
    first_round: Count


class Progress(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    """An operator's position in an attempt.

    `statements` has one entry per recipient in the SEEDS phase and one entry later. It is empty
    once the relay has acknowledged it. `suspects` is set if the operator abandoned the attempt.
    """

    attempt_digest: Digest
    phase: Phase
    statements: PerHolder[Signed]
    suspects: PerHolder[Count] | None = None


class KeyRequest(msgspec.Struct, frozen=True, forbid_unknown_fields=True, omit_defaults=True):
    """An operator's poll. `has_share` refers to `known_epoch`, which is 0 before the first."""

    known_epoch: Count
    has_share: bool
    exchange_key: Signed
    progress: Progress | None
    # From cluster version 7: for how long the relays have replied that the next epoch is due.
    wait_ms: Count = 0
    # The latest `KeyReply.suspects` since `known_epoch` began.
    suspects: PerHolder[Count] = ()


class KeyReply(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    """The relay's answer. At most one of `certificate`, `proposal` and `delivery` is set."""

    # Whether a new epoch is due, in which case the operator polls more often.
    is_generating: bool = False
    # Whether the relay holds the statements of the request's `progress`.
    is_acknowledged: bool = False
    certificate: bytes | None = None
    proposal: Proposal | None = None
    delivery: Delivery | None = None
    # From cluster version 7: who has failed or delays the attempts, for the next leader's relay.
    suspects: PerHolder[Count] | msgspec.UnsetType = msgspec.UNSET


def decode_message(data: bytes, message_type: type[Item]) -> Item:
    """Parse a versioned record, or raise `KeyGenerationError`."""
    try:
        return decode_record(data, message_type, message_type.__name__)
    except CiphertextError as error:
        raise KeyGenerationError(str(error)) from None


def needs_committee(roster: Roster) -> bool:
    """Return whether there are too many members for each to hold a share."""
    return len(roster.active_indexes) > roster.max_holder_count


def compute_roster_digest(roster: Roster) -> bytes:
    """Return a digest of the alliance, its current members and their signature keys."""
    keys = [roster.public_keys[index].public_bytes_raw() for index in roster.active_indexes]
    if roster.max_holder_count < len(keys) <= training.MAX_HOLDER_COUNT:
        # Makes a new epoch due if these members all hold a key from before cluster version 7.
        keys.append(b"committee")
    return derive_seed("roster", roster.alliance_id.encode(), *roster.active_indexes, *keys)


def compute_attempt_digest(proposal: Proposal) -> bytes:
    """Return a digest of the epoch and of each holder's fresh key and roster digest."""
    return derive_seed("attempt", msgspec.msgpack.encode(proposal))
