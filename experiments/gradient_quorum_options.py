"""Compares rules that bound the decryption of one gradient. See journal/gradient-quorum.md.

The count tests are sampled on one round with every gradient added. The sparse-vector declaration is
calculated. This runs on the commit that added it.
"""

import math
from collections.abc import Callable

import numpy as np
from dp_accounting.pld import common
from dp_accounting.pld import privacy_loss_distribution as loss_distribution
from numpy.typing import NDArray
from scipy.optimize import brentq
from scipy.stats import binom, norm

from cerise.learning.training.count_score import (
    MAX_FALSE_POSITIVE_RATE,
    SCORE_THRESHOLDS,
    compute_min_score,
)

SAMPLING_RATE, UNIT_COUNT, YEAR_ROUND_COUNT = 0.02995, 0.15, 1282
TRIAL_COUNT = 1_000_000
# The start and end of a site's first two phases, and the start of its third.
CHANGE_COUNT = 5
Counts = NDArray[np.float64]
Rule = Callable[[Counts], NDArray[np.bool_]]


def find_max_miss_rate(member_count: int) -> float:
    """Return how often each of the others may wrongly count, if a sum needs five of them."""
    return brentq(lambda rate: binom.sf(4, member_count - 1, rate) - MAX_FALSE_POSITIVE_RATE, 0, 1)


def check_trimmed_sum(counts: Counts) -> NDArray[np.bool_]:
    threshold = norm.isf(1e-4) * math.sqrt(counts.shape[1] - 1)
    return np.asarray(counts.sum(axis=1) - counts.max(axis=1) > threshold)


def check_chosen_trimmed_sum(counts: Counts) -> NDArray[np.bool_]:
    """The same rule, for the manifest of 10 or more that aggregators would choose."""
    sums = np.cumsum(np.sort(counts)[:, -2::-1], axis=1)[:, 8:]
    return np.asarray((sums > norm.isf(1e-4) * np.sqrt(np.arange(9, counts.shape[1]))).any(axis=1))


def check_sixth_count(counts: Counts) -> NDArray[np.bool_]:
    return np.asarray((counts > norm.isf(find_max_miss_rate(counts.shape[1]))).sum(axis=1) >= 6)


def check_score(counts: Counts) -> NDArray[np.bool_]:
    scores = np.searchsorted(SCORE_THRESHOLDS, counts).sum(axis=1)
    return np.asarray(scores >= compute_min_score(counts.shape[1]))


def compare_count_tests() -> None:
    generator = np.random.default_rng(0)
    rules: list[Rule] = [
        check_trimmed_sum,
        check_chosen_trimmed_sum,
        check_sixth_count,
        check_score,
    ]
    cases = [[5000] * few + [0] * (count - few) for count in (14, 32) for few in (1, 2, 3, 4, 5)]
    cases += [[643] * 10, [643] * 14, [300] * 14, [200] * 10, [281] * 32, [643] * 10 + [0] * 22]
    print("operators, those with sites, sites of each:", *(rule.__name__ for rule in rules))
    for sites in cases:
        sampled = generator.binomial(sites, SAMPLING_RATE, (TRIAL_COUNT, len(sites)))
        counts = np.clip(generator.normal(UNIT_COUNT * sampled), -5, 5)
        rates = (f"{rule(counts).mean():.4%}" for rule in rules)
        print(f"{len(sites)}, {np.count_nonzero(sites)}, {sites[0]}:", *rates, flush=True)


def compute_total_epsilon(sampling_rate: float, change_epsilon: float) -> float:
    rounds = loss_distribution.from_gaussian_mechanism(
        2, sampling_prob=sampling_rate, value_discretization_interval=1e-3
    )
    change = loss_distribution.from_privacy_parameters(
        common.DifferentialPrivacyParameters(change_epsilon, 0), value_discretization_interval=1e-3
    )
    total = rounds.self_compose(YEAR_ROUND_COUNT).compose(change.self_compose(CHANGE_COUNT))
    return float(total.get_epsilon_for_delta(1e-7))


def compare_declarations() -> None:
    """AboveThreshold errs by over x with a probability of about 2/3 exp(-x epsilon / 4)."""
    for member_count, site_count in ((14, 643), (32, 643), (14, 300), (10, 200)):
        # Below the threshold: a stop is missed. Above: one false stop in ten years.
        error_rates = find_max_miss_rate(member_count), 0.1 / YEAR_ROUND_COUNT
        epsilon = 4 * sum(math.log(2 / 3 / rate) for rate in error_rates) / site_count
        rate = SAMPLING_RATE
        while rate > 0.001 and compute_total_epsilon(rate, epsilon) > 3:
            rate *= 0.98
        print(
            f"{member_count} of {site_count}: epsilon {epsilon:.3f} for each change; in all "
            f"{compute_total_epsilon(SAMPLING_RATE, epsilon):.2f}, or 3 with "
            f"{rate / SAMPLING_RATE:.0%} of the sampling rate",
            flush=True,
        )


if __name__ == "__main__":
    compare_count_tests()
    compare_declarations()
