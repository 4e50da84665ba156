"""Recognizes a meter's running total, which as energy per interval would be a huge load."""

import numpy as np

from cerise.learning.history.series import Values

# Pairs of a number of rises, and the largest ratio of a typical rise to the level, at which values
# that never really fall are a register. A load can rise a few times in a row, but in larger steps.
_THRESHOLDS = ((20, np.inf), (5, 0.01), (2, 0.001))
# Corrections of estimated readings take back at most this part of the rises.
_MAX_CORRECTED_FRACTION = 0.1


def is_cumulative(values: Values) -> bool:
    """Return whether `values` only rise, apart from pauses, corrections, dropouts and resets."""
    values = values[values > 0]
    steps = np.diff(values)
    rises, falls = steps[steps > 0], -steps[steps < 0]
    total_rise = rises.sum()
    # A rollover or a new meter falls by more than a load could have risen before.
    is_reset = (falls > total_rise) | (len(rises) > 300 * len(falls))
    if len(rises) == 0 or falls[~is_reset].sum() > _MAX_CORRECTED_FRACTION * total_rise:
        return False
    ratio = np.median(rises) / values.max()
    return any(len(rises) >= count and ratio < max_ratio for count, max_ratio in _THRESHOLDS)
