"""The `[privacy]` table of the topology file."""

from typing import Annotated, Literal

import msgspec
from msgspec import Meta

PrivacyUnit = Literal["block", "site", "none"]


class PrivacySettings(msgspec.Struct, frozen=True, forbid_unknown_fields=True, kw_only=True):
    """The differential privacy guarantee of every operator's meter readings."""

    # "site" protects all readings of a site together. "block" protects each 8-day block by itself,
    # so a site's year has 45 budgets; it keeps training on new readings. "none" adds no noise: use
    # it only on data that is not confidential. See journal/differential-privacy.md.
    unit: PrivacyUnit = "site"
    # When a site's rounds start under unit = "site". Alliances of release 0.1.0 have "backlog",
    # in which all sites share the backlog rounds and a later site never trains.
    budget_start: Literal["first-use", "backlog"] = "first-use"
    # What the budget covers under budget_start = "first-use". With "first-year" a site goes on
    # training in the common rounds. With "lifetime", which alliances of release 0.2.0 have, it
    # spends all of it in its initial rounds, and trains again only if its operator opts in.
    budget_period: Literal["first-year", "lifetime"] = "first-year"
    # The budget of one unit.
    epsilon: Annotated[float, Meta(ge=0.05, le=50)] = 3.0
    delta: Annotated[float, Meta(ge=1e-12, le=1e-3)] = 1e-7
    # The noise's standard deviation over the clipping norm. The sampling rate follows from it.
    noise_multiplier: Annotated[float, Meta(ge=1, le=100)] = 2.0
    # The earliest round of a site or of a block from before the start, and its initial rounds.
    backlog_first_round: Annotated[int, Meta(ge=0)] = 0
    backlog_round_count: Annotated[int, Meta(ge=1, le=100_000)] = 288
    # How long after its end a newer block becomes eligible. Import readings within this time.
    import_delay_hours: Annotated[int, Meta(ge=0, le=8760)] = 24

    @property
    def has_site_ledger(self) -> bool:
        """Whether the ledger records a first round for each site."""
        return self.unit == "site" and self.budget_start == "first-use"
