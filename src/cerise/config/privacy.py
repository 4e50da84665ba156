"""The `[privacy]` table of the topology file."""

from typing import Annotated, Literal

import msgspec
from msgspec import Meta

PrivacyUnit = Literal["block", "site", "none"]


class PrivacySettings(msgspec.Struct, frozen=True, forbid_unknown_fields=True, kw_only=True):
    """The differential privacy guarantee of every operator's meter readings."""

    # "site" protects all readings of a site together. "none" adds no noise, which gives a better
    # model but exposes the readings: use it only on data that is not confidential. See
    # journal/differential-privacy.md. Only the manifest of an older alliance has "block", which
    # cannot change; learning/privacy/conversion.py reads it as "site".
    unit: PrivacyUnit = "site"
    # Only an older alliance has "backlog", which is read as a lifetime budget.
    budget_start: Literal["first-use", "backlog"] = "first-use"
    # What the budget covers. With "first-year" a site goes on training in the common rounds. With
    # "lifetime" it spends all of it in its initial rounds, and trains again after an opt-in. That
    # bounds epsilon for good but stops the model's learning, so select it only where members
    # require that bound. See journal/training-schedule.md.
    budget_period: Literal["first-year", "lifetime"] = "first-year"
    # The budget of one unit.
    epsilon: Annotated[float, Meta(ge=0.05, le=50)] = 3.0
    delta: Annotated[float, Meta(ge=1e-12, le=1e-3)] = 1e-7
    # The noise's standard deviation over the clipping norm. The sampling rate follows from it.
    noise_multiplier: Annotated[float, Meta(ge=1, le=100)] = 2.0
    # The earliest round of a site, and the number of its initial rounds.
    backlog_first_round: Annotated[int, Meta(ge=0)] = 0
    backlog_round_count: Annotated[int, Meta(ge=1, le=100_000)] = 288
    # It has no effect, but every manifest and ledger stores it.
    import_delay_hours: Annotated[int, Meta(ge=0, le=8760)] = 24

    @property
    def has_site_ledger(self) -> bool:
        """Whether the ledger records a first round for each site."""
        return self.unit != "none"

    @property
    def has_backlog_start(self) -> bool:
        """Whether the readings from before the alliance's start shared one span of rounds."""
        return self.unit == "site" and self.budget_start == "backlog"

    @property
    def has_lifetime_budget(self) -> bool:
        """Whether a site stops after its initial rounds, unless its operator opts in."""
        return self.has_backlog_start or (self.unit == "site" and self.budget_period == "lifetime")
