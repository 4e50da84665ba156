"""The `[privacy]` table of the topology file."""

from typing import Annotated, Literal

import msgspec
from msgspec import Meta

PrivacyUnit = Literal["block", "site", "none"]


class PrivacySettings(msgspec.Struct, frozen=True, forbid_unknown_fields=True, kw_only=True):
    """The differential privacy guarantee of every operator's meter readings."""

    # "block" protects each 8-day block of a site. "site" protects a site's whole history, which
    # also hides its long-run habits, but trains only in the backlog rounds and learns less.
    # "none" adds no noise: use it only on data that is not confidential. The scores of each are
    # in journal/differential-privacy.md.
    unit: PrivacyUnit = "block"
    # The budget of one unit over its whole lifetime.
    epsilon: Annotated[float, Meta(ge=0.05, le=50)] = 3.0
    delta: Annotated[float, Meta(ge=1e-12, le=1e-3)] = 1e-7
    # The noise's standard deviation over the clipping norm. The sampling rate follows from it.
    noise_multiplier: Annotated[float, Meta(ge=1, le=100)] = 2.0
    # The rounds in which history from before the alliance's start is used.
    backlog_first_round: Annotated[int, Meta(ge=0)] = 0
    backlog_round_count: Annotated[int, Meta(ge=1, le=100_000)] = 288
    # How long after its end a newer block becomes eligible. Import readings within this time.
    import_delay_hours: Annotated[int, Meta(ge=0, le=8760)] = 24
