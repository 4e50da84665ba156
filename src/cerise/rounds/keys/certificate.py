"""The certificate that fixes an epoch's public key and first round."""

from dataclasses import dataclass, field

from cerise.crypto import CiphertextError, PublicKey
from cerise.rounds.keys.messages import (
    EncryptedTagSeeds,
    EpochStatement,
    KeyGenerationError,
    decode_message,
)
from cerise.rounds.signing import (
    THRESHOLD,
    Certificate,
    Roster,
    VerificationError,
    decode_statement,
)

# The most by which an epoch may exceed its first round, so that a later round can supersede it.
# Epochs rise by at most one in a round, and by one more when the round log loses its disks.
MAX_EPOCH_LEAD = 1000


@dataclass(frozen=True)
class EpochCertificate:
    """An `EpochStatement` that at least `THRESHOLD` of its holders signed."""

    first_round: int
    roster_digest: bytes
    public_key: PublicKey
    encoded: bytes = field(repr=False)
    tag_seeds: EncryptedTagSeeds | None = field(default=None, repr=False)

    @property
    def epoch(self) -> int:
        return self.public_key.epoch

    def is_valid_for(self, roster: Roster) -> bool:
        """Return whether an operator with `roster` accepts this certificate."""
        try:
            self.decode(self.encoded, roster)
        except KeyGenerationError:
            return False
        return True

    @classmethod
    def decode(cls, data: bytes, roster: Roster) -> "EpochCertificate":
        """Parse and verify `data`, or raise `KeyGenerationError`."""
        certificate = decode_message(data, Certificate)
        try:
            statement = decode_statement(certificate.payload, EpochStatement)
            public_key = PublicKey.from_bytes(statement.public_key)
            if public_key.threshold != THRESHOLD:
                raise VerificationError(f"threshold={public_key.threshold} is not {THRESHOLD}")
            if public_key.epoch > statement.first_round + MAX_EPOCH_LEAD:
                raise VerificationError(
                    f"epoch={public_key.epoch} is too high for first_round={statement.first_round}"
                )
            if not set(certificate.signatures) <= set(public_key.holders):
                raise VerificationError("a signer is not a holder")
            # Holders sign an epoch in the round before its first.
            roster.verify_certificate(
                certificate, EpochStatement, statement.first_round - 1, public_key.holders
            )
        except (VerificationError, CiphertextError) as error:
            raise KeyGenerationError(f"invalid epoch certificate: {error}") from None
        return cls(
            statement.first_round, statement.roster_digest, public_key, data, statement.tag_seeds
        )
