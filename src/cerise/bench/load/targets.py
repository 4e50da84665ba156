"""Chooses the earlier messages that cancellations, replacements and lookups refer to."""

from enum import IntEnum

import numpy as np

from cerise.bench.load.record import Rows
from cerise.jit import compile_kernel

# A site refers to a shift only after its decision was due.
MIN_AGE_SECONDS = 0.3
# The share of the references that go to the latest shift. The others are uniform over all.
_LATEST_SHARE = 0.1


class Purpose(IntEnum):
    RESERVE = 0
    CANCEL = 1
    REPLACE = 2
    LOOKUP = 3


@compile_kernel
def choose_targets(times: Rows, purposes: Rows, draws: Rows) -> Rows:
    """Return the index of each message's target, or its own index for a reservation.

    `times` ascend, and `draws` are uniform in [0, 1). A reservation is cancelled or replaced at
    most once. A message that finds no target gets the purpose RESERVE.
    """
    targets = np.arange(len(times))
    candidates = np.empty(len(times), np.int64)
    candidate_count = next_index = 0
    for index in range(len(times)):
        while times[next_index] < times[index] - MIN_AGE_SECONDS:
            candidates[candidate_count] = next_index
            candidate_count += purposes[next_index] == Purpose.RESERVE.value
            next_index += 1
        if candidate_count == 0:
            purposes[index] = Purpose.RESERVE.value
        if purposes[index] == Purpose.RESERVE.value:
            continue
        position = int(draws[index] / (1 - _LATEST_SHARE) * candidate_count)
        position = min(position, candidate_count - 1)
        targets[index] = candidates[position]
        if purposes[index] != Purpose.LOOKUP.value:
            candidate_count -= 1
            candidates[position] = candidates[candidate_count]
    return targets
