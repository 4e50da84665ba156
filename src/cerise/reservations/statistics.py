"""The counters of a replica that kernels update. They outlast its terms as leader."""

import sys
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from cerise.jit import register_functions

# What a request waits for: its batch to close, that batch to commit, and a peer to commit
# a message and acknowledge it.
STAGE_NAMES = ("batch", "commit", "peer")
BATCH_STAGE, COMMIT_STAGE, PEER_STAGE = range(len(STAGE_NAMES))
_BOUNDS_MS = (0.25, 0.5, 1, 1.5, 2, 3, 4, 6, 8, 12, 16, 24, 32, 34, 36, 40, 48, 64, 100, 200)
BOUNDS_SECONDS = tuple(bound_ms / 1000 for bound_ms in _BOUNDS_MS)
# Where a merged copy of a request came from, compared with the first one.
ORIGIN_NAMES = ("same_gateway", "other_gateway")


class Statistics(NamedTuple):
    latency_counts: NDArray[np.int64]  # [stage, bucket]. The last bucket has no bound.
    latency_sums_seconds: NDArray[np.float64]  # [stage]
    merged_counts: NDArray[np.int64]  # [origin]


def create_statistics() -> Statistics:
    stage_count = len(STAGE_NAMES)
    counts = np.zeros((stage_count, len(BOUNDS_SECONDS) + 1), np.int64)
    return Statistics(counts, np.zeros(stage_count), np.zeros(len(ORIGIN_NAMES), np.int64))


def record_latency(statistics: Statistics, stage: int, seconds: float) -> None:
    bucket_index = 0
    for bound_seconds in BOUNDS_SECONDS:
        bucket_index += seconds > bound_seconds
    statistics.latency_counts[stage, bucket_index] += 1
    statistics.latency_sums_seconds[stage] += seconds


register_functions(sys.modules[__name__])
