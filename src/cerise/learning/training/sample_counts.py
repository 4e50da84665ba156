"""One round's noised counts, and the test that cluster version 6 applies to them.

Counts are in standard deviations of their noise. They are outputs of the accounted mechanism, so
releasing them spends no more budget.
"""

import math
from collections.abc import Iterable
from typing import Annotated

import msgspec

from cerise.learning.training.step_size import FULL_COUNT

# These limits keep a few large operators from deciding the result.
_MAX_EXPECTED_COUNT = 2.5
_MAX_OBSERVED_COUNT = 5.0
# The natural logarithm of how much likelier than working trainers a failure must make the counts.
_MIN_LOG_LIKELIHOOD_RATIO = 5.0


class SampleCount(msgspec.Struct, frozen=True, array_like=True):
    """An operator's noised count of a round, and the count that its earlier ones predict."""

    observed: Annotated[float, msgspec.Meta(ge=-_MAX_OBSERVED_COUNT, le=_MAX_OBSERVED_COUNT)]
    expected: Annotated[float, msgspec.Meta(ge=0, le=_MAX_EXPECTED_COUNT)]


def create_sample_count(
    noised_count: float, previous_count: float, previous_activity: float
) -> SampleCount:
    """Return the report of `noised_count`. The other two are of the last round of the same kind."""
    # Intermittent failures lower the activity, but not the count of a round without a failure.
    expected = max(FULL_COUNT * previous_activity, previous_count - 1, 0.0)
    observed = max(-_MAX_OBSERVED_COUNT, min(noised_count, _MAX_OBSERVED_COUNT))
    return SampleCount(observed, min(expected, _MAX_EXPECTED_COUNT))


def have_counts_collapsed(counts: Iterable[SampleCount | None]) -> bool:
    """Return whether all counts but one are far likelier without samples than as expected.

    Only cluster version 6 uses this test, and `SampleCount.expected`.
    """
    log_ratios = sorted(
        count.expected * (count.expected / 2 - count.observed) for count in counts if count
    )
    return math.fsum(log_ratios[1:]) > _MIN_LOG_LIKELIHOOD_RATIO
