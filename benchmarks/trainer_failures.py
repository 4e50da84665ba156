"""How often key holders decrypt a sum in which the sites of all operators but one have stopped.

Simulates only the noised counts, under the default privacy settings.
"""

from collections.abc import Callable
from typing import NamedTuple

import numpy as np

from cerise.config.privacy import PrivacySettings
from cerise.learning.privacy.accounting import calibrate_sampling_rate
from cerise.learning.privacy.eligibility import PrivacySchedule
from cerise.learning.training.gradient import COUNT_WEIGHT
from cerise.learning.training.gradient_quorum import GradientQuorum, is_sum_decryptable
from cerise.learning.training.sample_counts import create_sample_count
from cerise.learning.training.step_size import update_activity

WARMUP_ROUND_COUNT = 40
IS_FAILING_BY_PATTERN: dict[str, Callable[[int], bool]] = {
    "none": lambda _: False,
    "isolated": lambda index: index % 40 == 39,
    "intermittent": lambda index: index % 3 > 0,
}


class Rates(NamedTuple):
    """Fractions of the rounds with a failure, or of all rounds under the pattern "none"."""

    # Sums of pure noise are not included.
    decrypted: float
    aborted: float


def measure_rates(
    operator_count: int, site_count: int, pattern: str, round_count: int, has_counts: bool = True
) -> Rates:
    """Simulate operators with `site_count` sites each. Without `has_counts`, none are reported."""
    settings, generator = PrivacySettings(), np.random.default_rng(0)
    schedule = PrivacySchedule(settings, 0, 300)
    rate = calibrate_sampling_rate(settings, schedule.site_rounds.first_year_round_count)
    quorum, outcomes = GradientQuorum(schedule), []
    activities = previous_counts = [0.0] * operator_count
    for index in range(WARMUP_ROUND_COUNT + round_count):
        round_number = index * schedule.site_rounds.daily_interval
        unit_counts = generator.binomial(site_count, rate, operator_count)
        if is_failing := IS_FAILING_BY_PATTERN[pattern](index):
            unit_counts[1:] = 0
        counts = generator.normal(COUNT_WEIGHT * unit_counts / settings.noise_multiplier).tolist()
        reports = list(map(create_sample_count, counts, previous_counts, activities)) * has_counts
        activities, previous_counts = list(map(update_activity, activities, counts)), counts
        if index >= WARMUP_ROUND_COUNT and (is_failing or pattern == "none"):
            has_gradient = quorum.is_gradient_permitted(round_number)
            is_decryptable = is_sum_decryptable(activities, reports)
            outcomes.append((has_gradient and is_decryptable, has_gradient and not is_decryptable))
        quorum.record_activities(round_number, dict(enumerate(activities)), reports)
    return Rates(*np.mean(outcomes, axis=0))


def main() -> None:
    for size in ((14, 643), (10, 643), (14, 300), (10, 200)):
        for pattern in IS_FAILING_BY_PATTERN:
            for has_counts in (False, True):
                decrypted, aborted = measure_rates(*size, pattern, 80_000, has_counts)
                print(f"{size} {pattern} {has_counts=}: {decrypted=:.2%} {aborted=:.2%}")


if __name__ == "__main__":
    main()
