"""Tests whether one round's noised counts show the gradients of more than one operator.

An operator without a gradient counts no unit, so its count is a fresh standard Gaussian, whatever
happened before. Scores are never negative, so no subset of the members scores more than all of
them. journal/gradient-quorum.md has the argument and the alternatives.
"""

import functools
import math
from collections.abc import Iterable

import numpy as np
from numpy.typing import NDArray

from cerise.learning.training.sample_counts import SampleCount

# A count scores 1 for each of these that it exceeds, in standard deviations of its noise.
SCORE_THRESHOLDS = (0.75, 1.25, 1.75, 2.25)
# Half of the documented 1 in 10,000.
MAX_FALSE_POSITIVE_RATE = 5e-5


@functools.cache
def compute_min_score(member_count: int) -> int:
    """Return the least total that one gradient reaches with MAX_FALSE_POSITIVE_RATE at most.

    Rounding cannot make machines disagree: a test checks that no probability is near that limit.
    """
    tail_probabilities = compute_noise_tail(member_count - 1)
    return len(SCORE_THRESHOLDS) + int(np.sum(tail_probabilities > MAX_FALSE_POSITIVE_RATE))


def compute_noise_tail(operator_count: int) -> NDArray[np.float64]:
    """Return, for each total, the probability that `operator_count` counts of noise reach it."""
    tail = [1.0, *(math.erfc(each / math.sqrt(2)) / 2 for each in SCORE_THRESHOLDS), 0.0]
    probabilities = functools.reduce(np.convolve, [-np.diff(tail)] * operator_count, np.ones(1))
    return np.cumsum(probabilities[::-1])[::-1]


def compute_score(count: SampleCount | None) -> int:
    """Return the number of SCORE_THRESHOLDS that `count` exceeds."""
    return sum(count.observed > each for each in SCORE_THRESHOLDS) if count else 0


def has_min_score(counts: Iterable[SampleCount | None], member_count: int) -> bool:
    """Return whether `counts`, from any subset of `member_count` operators, pass the test."""
    return sum(map(compute_score, counts)) >= compute_min_score(member_count)
