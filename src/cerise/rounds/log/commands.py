"""The entries of the round log. The leader checks signatures and proofs before it proposes one."""

from typing import Annotated

import msgspec

from cerise.rounds.certificates import Count
from cerise.rounds.records import KeySummary
from cerise.rounds.signing import Certificate, Signed
from cerise.rounds.statements import Nonce

# JSON cannot hold the infinite margin of a sum without noise.
MAX_MARGIN_BITS = 1024.0


class _Command(msgspec.Struct, frozen=True, tag=True):
    """Base of all commands. Applying a command twice has the effect of applying it once."""


class ActivateEpoch(_Command, frozen=True):
    """Use a generated key from its first round. `certificate` is an encoded EpochCertificate."""

    summary: KeySummary
    endorsement_quorum: int
    certificate: bytes


class AddChallenge(_Command, frozen=True):
    """Publish the nonce that an operator drew when it started."""

    operator_index: Count
    nonce: Nonce


class AddAttestation(_Command, frozen=True):
    """Replace the signer's Attestation."""

    signed: Signed


class StoreLedger(_Command, frozen=True):
    """Replace the operator's encrypted site ledger during that round."""

    operator_index: Count
    round_number: Count
    data: bytes


class JoinRound(_Command, frozen=True):
    """Record that an operator has started to train for the round."""

    round_number: Count
    operator_index: Count


class AddContribution(_Command, frozen=True):
    """Record a signed Header whose chunks are replicated and whose proofs are valid."""

    signed: Signed


class AddEndorsement(_Command, frozen=True):
    """Record a signed Endorsement."""

    signed: Signed


class AddPartialDecryption(_Command, frozen=True):
    """Record a signed PartialDecryption."""

    signed: Signed


class AddModelEndorsement(_Command, frozen=True):
    """From cluster version 5: record a signed ModelEndorsement."""

    signed: Signed


class AddCertification(_Command, frozen=True, omit_defaults=True):
    """Record a signed ModelStatement with the holder's measurements of the sum."""

    signed: Signed
    precision_margin_bits: Annotated[float, msgspec.Meta(ge=-MAX_MARGIN_BITS, le=MAX_MARGIN_BITS)]
    saturated_count: Count
    # From cluster version 5: the holder's signed MemberList.
    member_list: Signed | None = None


class AddOpeningFailure(_Command, frozen=True):
    """Record a signed OpeningFailure."""

    signed: Signed


class RetryRound(_Command, frozen=True):
    """Restart the deadline of an unfinished round. A sealed manifest stays."""

    round_number: Count


class OpenRound(_Command, frozen=True):
    """Start collecting contributions."""

    round_number: int
    layout: str
    # From cluster version 7: `PrivacySchedule.get_round_kind`, but at least 0.
    round_kind: int | msgspec.UnsetType = msgspec.UNSET


class RecordAdmission(_Command, frozen=True):
    """Record the size of an operator's upload, or why the leader refused it."""

    round_number: int
    operator_index: int
    upload_bytes: int = 0
    refusal: str | None = None


class SealRound(_Command, frozen=True):
    """End the collection: fix the manifest, or abort with fewer than 10 contributions."""

    round_number: int


class PublishModel(_Command, frozen=True):
    """Publish the certified model, whose chunks are replicated."""

    round_number: int


class RestoreModel(_Command, frozen=True):
    """From cluster version 5: record a publication that a forced recovery removed from the log."""

    certificate: Certificate
    layout: str


class ExpireRound(_Command, frozen=True):
    """Abort a sealed round at its deadline."""

    round_number: int


class SetTime(_Command, frozen=True):
    """From cluster version 5: the time of the entry's other commands, while log time is ahead."""

    time_ms: int


class DiscardRounds(_Command, frozen=True):
    """From cluster version 5: delete the rounds after `round_number` and the last sealed one."""

    round_number: int


SignedCommand = (
    AddAttestation
    | AddContribution
    | AddEndorsement
    | AddPartialDecryption
    | AddModelEndorsement
    | AddCertification
    | AddOpeningFailure
)
# What a client may submit. The other commands originate in the leader.
ClientCommand = SignedCommand | AddChallenge | StoreLedger | JoinRound | RetryRound
Command = (
    ClientCommand
    | ActivateEpoch
    | OpenRound
    | RecordAdmission
    | SealRound
    | PublishModel
    | RestoreModel
    | ExpireRound
    | DiscardRounds
)
