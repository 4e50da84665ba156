"""Estimates from the recent rounds of one kind whether the next one will reach the minimum score.

A sum with gradients that misses it aborts its round. Privacy does not rest on this estimate.
journal/gradient-quorum.md compares the constants with alternatives.
"""

import math
from collections.abc import Sequence

import msgspec

from cerise.learning.training.count_score import SCORE_THRESHOLDS

# In standard deviations. At most about 1% of the rounds then abort, at any size of the alliance.
_MIN_MARGIN = 2.4
_SMOOTHING_RATE = 1 / 64
# A miss weighs more, because the variance omits absent operators and an alliance may have shrunk.
_MISS_SMOOTHING_RATE = 1 / 16
# Lowers the margin that a short history needs. Only large operators are active that early.
_PRIOR_ROUND_COUNT = 4


class ScoreHistory(msgspec.Struct, frozen=True):
    """Moving averages over the last `round_count` rounds."""

    round_count: int = 0
    # The total score above the minimum. A miss counts as 0, so that one fault is soon outweighed.
    surplus: float = 0.0
    variance: float = 0.0

    def add_round(self, scores: Sequence[int], min_score: int) -> "ScoreHistory":
        """Return the history after a round with these operators' `scores`."""
        surplus = sum(scores) - min_score
        # Scores at either end of their range vary least.
        variance = sum(score * (len(SCORE_THRESHOLDS) - score) for score in scores)
        min_rate = _MISS_SMOOTHING_RATE if surplus < 0 else _SMOOTHING_RATE
        rate = max(1 / (self.round_count + 1), min_rate)
        return ScoreHistory(
            self.round_count + 1,
            self.surplus + rate * (max(surplus, 0) - self.surplus),
            self.variance + rate * (variance - self.variance),
        )

    def has_margin(self) -> bool:
        """Return whether a miss is rare at the average score."""
        weight = self.round_count / (self.round_count + _PRIOR_ROUND_COUNT)
        return self.surplus > _MIN_MARGIN * math.sqrt(weight * self.variance)
