"""What a forecast covers, and the sizes of the network's inputs and outputs."""

import numpy as np

WEEK_HOURS = 168
CONTEXT_HOURS = 4 * WEEK_HOURS
HORIZON_HOURS = 24

# Dense at the top, because a tariff charges for the load's upper tail.
_LEVELS = np.array([0.05, 0.2, 0.35, 0.5, 0.65, 0.8, 0.9, 0.95, 0.975, 0.99])
QUANTILE_LEVELS = _LEVELS.astype(np.float32)
QUANTILE_COUNT = len(QUANTILE_LEVELS)
MEDIAN_INDEX = 3
# In an expected value, a quantile stands for the outcomes whose level is nearest to its own.
QUANTILE_WEIGHTS = np.diff((_LEVELS[1:] + _LEVELS[:-1]) / 2, prepend=0, append=1)

FEATURE_COUNT = 71
# The last week, then the hour of day as a one-hot vector.
TRUNK_INPUT_COUNT = WEEK_HOURS + 24
