"""What the round log reports to commands, the HTTP API and the dashboard."""

from typing import Literal

import msgspec

Phase = Literal["collecting", "endorsing", "decrypting", "certifying", "published", "aborted"]


class RoundSummary(msgspec.Struct, frozen=True, kw_only=True):
    """One round. Times are Unix milliseconds of log time, None until the step is reached."""

    round_number: int
    phase: Phase
    epoch: int
    layout: str
    contributor_indexes: tuple[int, ...] = ()
    # Why the log refused an operator's contribution, by operator index.
    refusals: dict[int, str] = {}
    # The operator that this round identified as the cause of sums that failed to open.
    faulty_operator_index: int | None = None
    abort_reason: str | None = None
    opened_ms: int
    sealed_ms: int | None = None
    endorsed_ms: int | None = None
    decrypted_ms: int | None = None
    finished_ms: int | None = None
    partial_decryption_count: int = 0
    # Largest contribution, before replication.
    upload_bytes: int = 0
    # Bits between the largest decryption noise measured and half a step of the fixed-point grid.
    precision_margin_bits: float | None = None
    # Coordinates that contributors clamped to the fixed-point range, summed over contributors.
    saturated_count: int | None = None
    # Hexadecimal BLAKE3 digest of the published training file.
    model_digest: str | None = None
    # The hexadecimal digest of the checkpoint that a contributor voted for, by operator index.
    restore_votes: dict[int, str] = {}


class KeySummary(msgspec.Struct, frozen=True, omit_defaults=True):
    """An activated key epoch."""

    epoch: int
    first_round: int
    holder_indexes: tuple[int, ...]
    # The members outside the committee, in an alliance of over 18 training operators.
    non_holder_indexes: tuple[int, ...] = ()

    @property
    def member_indexes(self) -> tuple[int, ...]:
        return self.holder_indexes + self.non_holder_indexes


class RoundReport(msgspec.Struct, frozen=True):
    """Recent rounds, newest first, and the key epochs in force or pending."""

    rounds: list[RoundSummary]
    latest_model_round: int | None
    epochs: list[KeySummary]
    # The latest round whose model differs from its parent, and when it was published.
    last_learned_round: int | None = None
    last_learned_ms: int | None = None
