"""The size of a round's step, from the activity that each contributor reports.

An activity is a noised, smoothed count of sampled units, and 1 is a full batch. It is sent beside
the ciphertext, because a value inside the sum could not be limited for each operator.
"""

import math
from collections.abc import Sequence
from typing import Annotated, NamedTuple

import msgspec

MIN_ACTIVITY = -0.15
MAX_ACTIVITY = 2.0
Activity = Annotated[float, msgspec.Meta(ge=MIN_ACTIVITY, le=MAX_ACTIVITY)]

# The full steps that a single active operator can cause in an untrained model, and in one that
# several have trained.
INITIAL_SOLO_ALLOWANCE = 288.0
TRAINED_SOLO_ALLOWANCE = 0.5
_ALLOWANCE_CHANGE_PER_STEP = 0.03

# The count of a full batch, in standard deviations of its noise: about 1,070 sites by default.
FULL_COUNT = 4.8
_SMOOTHING_RATE = 0.1
_ACTIVITY_DEVIATION = math.sqrt(_SMOOTHING_RATE / (2 - _SMOOTHING_RATE)) / FULL_COUNT
_THRESHOLD_DEVIATION_COUNT = 4.0
_DROP_DEVIATION_COUNT = 3.0


class StepSize(NamedTuple):
    """`fraction` multiplies the learning rate. `solo_allowance` is what remains after the step."""

    fraction: float
    solo_allowance: float


def update_activity(activity: float, noised_count: float) -> float:
    """Return the next activity. `noised_count` is in standard deviations of its noise."""
    smoothed = activity + _SMOOTHING_RATE * (noised_count / FULL_COUNT - activity)
    # Without this limit, steps on pure noise would follow the retirement of the last units.
    limit = (noised_count + _DROP_DEVIATION_COUNT) / FULL_COUNT
    return max(MIN_ACTIVITY, min(smoothed, limit, MAX_ACTIVITY))


def compute_step_size(activities: Sequence[float], solo_allowance: float) -> StepSize:
    """Return the mean activity as the step, or zero if noise alone explains it.

    The part of the step that rests on the most active operator alone is charged to
    `solo_allowance`. All operations are correctly rounded, so every machine agrees.
    """
    count = len(activities)
    threshold = _THRESHOLD_DEVIATION_COUNT * _ACTIVITY_DEVIATION * math.sqrt(count)
    if math.fsum(activities) <= threshold:
        return StepSize(0.0, solo_allowance)
    *others, largest = sorted(min(activity, 1.0) for activity in activities)
    others_sum = math.fsum(others)
    joint_fraction = others_sum / (count - 1) if others_sum > threshold else 0.0
    solo_fraction = min(
        max((others_sum + largest) / count - joint_fraction, 0.0),
        solo_allowance / INITIAL_SOLO_ALLOWANCE,
    )
    change = _ALLOWANCE_CHANGE_PER_STEP * joint_fraction * (TRAINED_SOLO_ALLOWANCE - solo_allowance)
    return StepSize(joint_fraction + solo_fraction, solo_allowance + change - solo_fraction)
