"""Records which shifts the entries that a forced recovery lost could have revoked.

The register `losses` has one row for each recovery, newest first. Its columns are in `layout.py`.
"""

import numpy as np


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
    registers["losses"][0, 2] = registers["stamp"]
