"""The `[training]` table of the topology file."""

from typing import Annotated, Literal

import msgspec

from cerise.errors import InputError

# Fewest operators in a sum, a decryption or a certificate.
THRESHOLD = 10
# The cost of the key sharing grows with the number of subsets of the key holders.
MAX_HOLDER_COUNT = 18
# A larger alliance has a committee of key holders. The noise of more updates would not decrypt.
COMMITTEE_SIZE = 14
MAX_TRAINING_OPERATOR_COUNT = 32
# The widest model whose blocks the secure set's flooding noise covers in the direct layout. Fewer
# holders have no limit. This layer cannot import `derive_noise_budget`, so a test compares the two.
_MAX_DIRECT_WIDTH_BY_HOLDER_COUNT = {14: 4707, 15: 2508, 16: 1952, 17: 1063, 18: 850}
_MAX_DIRECT_WIDTH_WITH_COMMITTEE = 3077

# What a running alliance may change. Aggregators and operators adopt these without a restart.
ADJUSTABLE_FIELDS = frozenset(
    {
        "collection_timeout_seconds",
        "upload_delay_seconds",
        "grace_seconds",
        "completion_timeout_seconds",
        "key_grace_seconds",
        "key_rotation_round_count",
        "round_offset_days",
    }
)

_Seconds = Annotated[float, msgspec.Meta(ge=0.01, le=7 * 86_400)]


class TrainingSettings(msgspec.Struct, frozen=True, forbid_unknown_fields=True, kw_only=True):
    """Settings of the training rounds."""

    # False runs no aggregator or operator process. A topology without operators implies it.
    enabled: bool = True
    # Round r is the r-th period since the alliance's start time.
    period_seconds: _Seconds = 300.0
    # Adds this many days' rounds to every round number, to pass the rounds that were sealed while
    # all clocks were ahead. It never falls. See journal/round-offset.md.
    round_offset_days: Annotated[int, msgspec.Meta(ge=0, le=36_500)] = 0
    # From the opening of a round until it is sealed or aborted at the latest.
    collection_timeout_seconds: _Seconds = 120.0
    # From the start of an operator's training until its upload. Three quarters of it are divided
    # among a custom trainer's sites. 0 selects a tenth of the period, and at most a quarter of
    # the collection timeout.
    upload_delay_seconds: Annotated[float, msgspec.Meta(ge=0, le=7 * 86_400)] = 0.0
    # How long the seal waits for the remaining operators after the tenth contribution.
    grace_seconds: _Seconds = 10.0
    # From the seal until an unpublished round aborts.
    completion_timeout_seconds: _Seconds = 120.0
    # How long key generation waits for the remaining operators once 10 are present.
    key_grace_seconds: _Seconds = 30.0
    key_rotation_round_count: Annotated[int, msgspec.Meta(ge=2, le=1 << 19)] = 2016
    # "direct" puts every coordinate under the threshold layer and so avoids the Hint-RLWE
    # assumption of "hybrid". It is off because its upload and computation are many times larger;
    # select it where that assumption is not acceptable. See journal/crypto-layouts.md.
    layout: Literal["hybrid", "direct"] = "hybrid"
    # "insecure-test" makes rounds cheap but gives no privacy, so select it only for tests.
    # Operators log a warning, and outside a local cluster they refuse it with trainer = "policy".
    # See journal/security-review.md.
    parameter_set: Literal["secure", "insecure-test"] = "secure"
    # Width of the policy's hidden layers. The default gives 3.0 million parameters.
    hidden_width: Annotated[int, msgspec.Meta(ge=1, le=8192)] = 1120
    # "regression" fits public synthetic data, so that benchmarks can recompute every sum.
    trainer: Literal["policy", "regression"] = "policy"

    def __post_init__(self) -> None:
        if (
            self.upload_delay_seconds
            and self.upload_delay_seconds >= self.collection_timeout_seconds
        ):
            raise ValueError(
                f"upload_delay_seconds={self.upload_delay_seconds:g} would miss every round; it "
                f"must be below collection_timeout_seconds={self.collection_timeout_seconds:g}"
            )

    def get_upload_delay_seconds(self) -> float:
        """Return `upload_delay_seconds`, or its default."""
        default_seconds = min(self.period_seconds / 10, self.collection_timeout_seconds / 4)
        return self.upload_delay_seconds or default_seconds

    @property
    def is_secure(self) -> bool:
        """Whether the encryption hides an update."""
        return self.parameter_set == "secure"

    def get_max_holder_count(self) -> int:
        """Return the most key holders whose flooding noise covers the model."""
        if self.layout != "direct" or not self.is_secure:
            return MAX_HOLDER_COUNT
        limits = _MAX_DIRECT_WIDTH_BY_HOLDER_COUNT.items()
        counts = (count for count, max_width in limits if self.hidden_width <= max_width)
        return max(counts, default=COMMITTEE_SIZE - 1)

    def check_operator_count(self, operator_count: int) -> None:
        """Raise InputError if enabled training cannot run with `operator_count` operators."""
        if not THRESHOLD <= operator_count <= MAX_TRAINING_OPERATOR_COUNT:
            raise InputError(
                f"training needs {THRESHOLD} to {MAX_TRAINING_OPERATOR_COUNT} operators, but "
                f"operator_count={operator_count}; change the operators or their `trains`, or set "
                "enabled = false in [training]"
            )
        max_width = _MAX_DIRECT_WIDTH_BY_HOLDER_COUNT.get(operator_count, self.hidden_width)
        if operator_count > MAX_HOLDER_COUNT:
            max_width = _MAX_DIRECT_WIDTH_WITH_COMMITTEE
        if self.layout == "direct" and self.is_secure and self.hidden_width > max_width:
            raise InputError(
                f'[training] hidden_width={self.hidden_width} is too large for layout="direct" '
                f'with operator_count={operator_count}; use layout = "hybrid", a hidden_width of '
                f"at most {max_width}, or fewer operators"
            )
