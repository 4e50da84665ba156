"""Compares rules that keep gradients out of sums that would miss the score and abort their round.

Every operator sees every manifest here. benchmarks/trainer_failures.py runs the chosen rule with
faults. See journal/gradient-quorum.md. This runs on the commit that added it.
"""

from concurrent.futures import ProcessPoolExecutor
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from cerise.learning.training.count_score import SCORE_THRESHOLDS, compute_min_score

SAMPLING_RATE, UNIT_COUNT, FULL_COUNT = 0.02995, 0.15, 4.8
ROUND_COUNT, TRIAL_COUNT, FIRST_ROUND_COUNT = 3000, 200, 10
# The number of members, and the sites of those that are present.
REQUIRED = [(14, [643] * 14), (10, [643] * 10), (14, [643] * 10), (14, [643] * 10 + [0] * 4)]
ALLIANCES = [
    *REQUIRED,
    *((10, [sites] * 10) for sites in range(350, 625, 25)),
    *((14, [sites] * 14) for sites in range(300, 520, 20)),
    *((32, [sites] * 32) for sites in range(220, 340, 10)),
    *((10 + empty, [643] * 10 + [0] * empty) for empty in (6, 8, 11, 14, 22)),
    *((14, [4000, 2000, 1000, 500, 300] + [sites] * 9) for sites in (134, 200, 250, 300)),
]


class Rule(NamedTuple):
    """A margin is the mean score above the least passing one, over the root of a variance."""

    min_margin: float
    window: int
    # Whether gradients, once added, continue until a miss.
    has_hysteresis: bool = False
    # Otherwise the variance is the number of members.
    is_variance_estimated: bool = False
    # What a refused sum adds to `min_margin`. That expires in 100 rounds.
    penalty: float = 0.0
    # Whether operators report their result in the next manifest, and all act on that.
    is_reported: bool = False
    # The variance of a history of n rounds is multiplied by n / (n + prior_round_count).
    prior_round_count: int = 0
    window_after_miss: int = 64
    # Whether a miss with fewer than 10 active operators ends the history. Otherwise two misses do.
    is_reset_by_activity: bool = False
    # The window for a miss alone. With it, the prior is weighed against all rounds since a reset.
    miss_window: int = 0


RULES = [
    *(Rule(margin, 1) for margin in (0, 2, 3)),
    *(Rule(margin, 32, each) for each in (False, True) for margin in (2.0, 2.4, 2.8)),
    *(Rule(margin, 32, True, False, each) for margin, each in ((1.6, 0.2), (2.0, 0.1))),
    *(Rule(margin, 32, each, True) for each in (False, True) for margin in (2.4, 2.6, 2.8, 3.0)),
    *(Rule(margin, window, True, True) for margin in (2.6, 2.8) for window in (16, 64)),
    *(Rule(margin, 32, True, True, 0.1) for margin in (2.4, 2.6)),
    *(
        Rule(margin, window, False, True, 0.0, True, count)
        for margin, window in ((2.4, 32), (2.5, 64), (2.6, 64), (2.7, 64))
        for count in (0, 2)
    ),
    *(Rule(2.6, 64, False, True, 0.0, True, 2, window) for window in (16, 8)),
    *(
        Rule(margin, 64, False, True, 0.0, True, count, window, True)
        for margin, count in ((2.5, 2), (2.6, 2), (2.6, 4))
        for window in (32, 16)
    ),
    *(
        Rule(margin, window, False, True, 0.0, True, 4, ROUND_COUNT, True, miss_window)
        for margin in (2.4, 2.5)
        for window, miss_window in ((32, 16), (32, 8), (64, 16), (64, 8))
    ),
]


def sample_rounds(alliance: tuple[int, list[int]]) -> NDArray[np.float32]:
    """Return the surplus score, its variance, the members and the active ones of each round."""
    (member_count, sites), generator = alliance, np.random.default_rng(0)
    sampled = generator.binomial(sites, SAMPLING_RATE, (ROUND_COUNT, TRIAL_COUNT, len(sites)))
    counts = generator.normal(UNIT_COUNT * sampled)
    scores = np.searchsorted(SCORE_THRESHOLDS, counts)
    activity, active_counts = np.zeros(counts.shape[1:]), []
    for count in counts:
        activity = np.minimum(0.9 * activity + 0.1 * count / FULL_COUNT, (count + 3) / FULL_COUNT)
        active_counts.append((activity > 0.1).sum(axis=1))
    surpluses = scores.sum(axis=2) - compute_min_score(member_count)
    variances = (scores * (len(SCORE_THRESHOLDS) - scores)).sum(axis=2)
    member_counts = np.full_like(surpluses, member_count)
    return np.array([surpluses, variances, member_counts, active_counts], np.float32)


def simulate_rule(rule: Rule, rounds: NDArray[np.float32]) -> NDArray[np.bool_]:
    """Return whether each (round, alliance, trial) has gradients."""
    mean, mean_variance, length, penalty = np.zeros((4, *rounds.shape[2:]))
    is_permitted, was_miss, had_margin = np.zeros((3, *mean.shape), bool)
    results = []
    for surplus, variance, member_count, active_count in zip(*rounds, strict=True):
        results.append(is_permitted)
        is_miss = surplus < 0
        is_reset = is_miss & (active_count < 10 if rule.is_reset_by_activity else was_miss)
        max_length = ROUND_COUNT if rule.miss_window else rule.window
        length = np.where(is_reset, 0, np.minimum(length + 1, max_length))
        length = np.where(is_miss, np.minimum(length, rule.window_after_miss), length)
        window = np.where(is_miss, rule.miss_window or rule.window, rule.window)
        mean += (np.maximum(surplus, 0) - mean) / np.clip(length, 1, window)
        mean_variance += (variance - mean_variance) / np.clip(length, 1, window)
        penalty = np.maximum(penalty - rule.penalty / 100, 0)
        penalty += rule.penalty * (is_permitted & is_miss)
        deviation = np.sqrt(mean_variance if rule.is_variance_estimated else member_count)
        deviation /= np.sqrt(1 + rule.prior_round_count / np.maximum(length, 1))
        has_margin = mean >= (rule.min_margin + penalty) * deviation
        if rule.is_reported:
            has_margin, had_margin = had_margin, has_margin
        has_margin |= is_permitted & rule.has_hysteresis
        is_permitted, was_miss = has_margin & ~is_miss & (active_count >= 10), is_miss
    return np.array(results)


def main() -> None:
    with ProcessPoolExecutor(4) as executor:
        rounds = np.stack(list(executor.map(sample_rounds, ALLIANCES)), axis=2)
    is_miss, count = rounds[0] < 0, len(REQUIRED)
    print("rule; aborted: most, most in 288 rounds, mean; REQUIRED: learned, in the first rounds")
    for rule in RULES:
        has_gradient = simulate_rule(rule, rounds)
        is_aborted, is_learned = has_gradient & is_miss, (has_gradient & ~is_miss)[:, :count]
        print(
            tuple(rule),
            *(f"{each.mean(axis=(0, 2)).max():.2%}" for each in (is_aborted, is_aborted[:288])),
            f"{is_aborted.mean():.2%}",
            *(f"{rate:.2%}" for rate in is_learned.mean(axis=(0, 2))),
            *(f"{each:.2f}" for each in is_learned[:FIRST_ROUND_COUNT].sum(axis=0).mean(axis=1)),
            flush=True,
        )


if __name__ == "__main__":
    main()
