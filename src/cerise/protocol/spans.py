"""When the shifts in SHIFT_DTYPE rows were reserved, for settlement."""

import numpy as np
from numpy.typing import NDArray

from cerise.protocol.codes import INTERVAL_MS, TIMESTAMP_COUNTER_BITS
from cerise.protocol.records import Records

NEVER_MS = 2**62


def get_times_ms(timestamps: NDArray[np.uint64]) -> NDArray[np.int64]:
    return (timestamps >> TIMESTAMP_COUNTER_BITS).astype(np.int64)


def compute_windows_ms(rows: Records) -> tuple[NDArray[np.int64], NDArray[np.int64]]:
    start_ms = rows["start_interval"].astype(np.int64) * INTERVAL_MS
    return start_ms, start_ms + rows["interval_count"].astype(np.int64) * INTERVAL_MS


def compute_spans_ms(rows: Records) -> tuple[NDArray[np.int64], ...]:
    """Return when each shift's reservation starts and ends, and when its window ends."""
    ended_ms = get_times_ms(rows["ended_timestamp"])
    window_start_ms, window_end_ms = compute_windows_ms(rows)
    start_ms = np.maximum(window_start_ms, get_times_ms(rows["decided_timestamp"]))
    end_ms = np.minimum(window_end_ms, np.where(ended_ms > 0, ended_ms, NEVER_MS))
    return start_ms, end_ms, window_end_ms
