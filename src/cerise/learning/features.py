"""Training examples. One example is all that one privacy unit contributes to a round."""

from collections.abc import Sequence
from dataclasses import dataclass

import numpy as np
from numpy.typing import NDArray

from cerise.learning.model.dimensions import CONTEXT_HOURS, HORIZON_HOURS, WEEK_HOURS
from cerise.learning.model.inputs import compute_features
from cerise.learning.model.layout import FloatArray
from cerise.learning.series import HourlySeries

# The shortest series that gives an example: a week of context and the day after it.
EXAMPLE_HOURS = WEEK_HOURS + HORIZON_HOURS


@dataclass(frozen=True)
class Examples:
    """Examples of equally many windows each. The first two axes are (example, window).

    The other axes are (24, 71) for `inputs`, (192,) for `trunk_inputs`, and (24,) for `targets`
    and for `weights`, which is each hour's weight in the loss and 0 where a reading is missing.
    """

    inputs: FloatArray
    trunk_inputs: FloatArray
    targets: FloatArray
    weights: FloatArray

    def select_rows(self, start: int, stop: int) -> "Examples":
        return Examples(*(array[start:stop] for array in vars(self).values()))


def cut_windows(
    series: HourlySeries, start_hours: NDArray[np.int64]
) -> tuple[FloatArray, FloatArray]:
    """Return the 672 hours before each of `start_hours`, and the 24 from it on.

    Those 24 are NaN if more than half of the week before them is missing.
    """
    values = series.get_windows(start_hours - CONTEXT_HOURS, CONTEXT_HOURS + HORIZON_HOURS)
    windows, actual = values[:, :CONTEXT_HOURS], values[:, CONTEXT_HOURS:]
    actual[np.isfinite(windows[:, -WEEK_HOURS:]).sum(axis=1) < WEEK_HOURS // 2] = np.nan
    return windows, actual


def create_examples(units: Sequence[HourlySeries], positions: NDArray[np.float64]) -> Examples:
    """Return one example for each of `units`, which depends on that unit alone.

    `positions` is (unit, window), in [0, 1): 0 is the unit's earliest window and 1 its latest.
    """
    start_hours = [
        unit.start_hour
        + WEEK_HOURS
        + (row * max(len(unit.values) - EXAMPLE_HOURS + 1, 0)).astype(np.int64)
        for unit, row in zip(units, positions, strict=True)
    ]
    windows, actual = map(np.concatenate, zip(*map(cut_windows, units, start_hours), strict=True))
    features = compute_features(windows, np.concatenate(start_hours))
    targets = features.encode_targets(actual)
    is_present = np.isfinite(targets)
    targets[~is_present] = 0
    weights = is_present.astype(np.float32) / np.float32(positions.shape[1])
    arrays = (features.inputs, features.trunk_inputs, targets, weights)
    return Examples(*(array.reshape(*positions.shape, *array.shape[1:]) for array in arrays))
