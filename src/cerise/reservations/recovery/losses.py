"""Records which shifts the entries that a forced recovery lost could have revoked.

The register `losses` has one row for each recovery, newest first. Its columns are in `layout.py`.
"""

import numpy as np

from cerise.protocol.codes import HORIZON_INTERVAL_COUNT, INTERVAL_MS

_HORIZON_MS = (HORIZON_INTERVAL_COUNT + 2) * INTERVAL_MS


def open_loss(registers: np.void, start_interval: int) -> None:
    """Add the loss of a recovery whose surviving log ends in `start_interval`."""
    losses = registers["losses"]
    if registers["rebuilding_mask"] != 0:
        # The previous loss is still open, and grows to cover this one.
        start_interval = losses[0, 0]
    else:
        oldest_start_interval = losses[-1, 0]
        losses[1:] = losses[:-1]
        if oldest_start_interval != 0:
            losses[-1, 0] = oldest_start_interval
    losses[0] = (start_interval, registers["admission_ceiling_ms"], 0)


def close_loss(registers: np.void) -> None:
    """End the newest loss with the rebuild, during which the region decides no new shift."""
    registers["losses"][0, 2] = registers["timestamp"]


def compute_unexpirable_id_time_ms(registers: np.void) -> int:
    """Return the ID time up to which no revocation may expire yet, or 0.

    A discarded log has no earlier time to measure a clock step from. So the shifts that its rebuild
    restores count as running until the booking horizon has passed on the monotonic clock.
    """
    time_ms = int(registers["log_time_ms"] - registers["deletion_lag_ms"])
    ceilings_ms = [
        ceiling_ms
        for start_interval, ceiling_ms, _ in registers["losses"].tolist()
        if start_interval == 0 and time_ms < ceiling_ms + _HORIZON_MS
    ]
    return max(ceilings_ms, default=0)
