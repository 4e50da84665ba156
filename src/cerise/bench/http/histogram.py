"""Latency histograms with logarithmic bins, which can be added across load generators."""

import math
from typing import Any

import numpy as np
from numpy.typing import NDArray

_BIN_RATIO = 1.002
# Covers 1 microsecond to 8 minutes.
BIN_COUNT = 10_000


def compute_bins(latencies_us: NDArray[Any]) -> NDArray[np.int64]:
    """Return the bin of each latency."""
    bins = np.ceil(np.log(np.maximum(latencies_us, 1)) / math.log(_BIN_RATIO))
    result: NDArray[np.int64] = np.minimum(bins, BIN_COUNT - 1).astype(np.int64)
    return result


def compute_quantile_ms(histogram: NDArray[np.int64], quantile: float) -> float | None:
    """Return the upper edge of the quantile's bin, at most 0.2% too high, or None if empty."""
    cumulative_counts = np.cumsum(histogram)
    if not cumulative_counts[-1]:
        return None
    index = int(np.searchsorted(cumulative_counts, quantile * cumulative_counts[-1]))
    return round(_BIN_RATIO**index / 1000, 2)
