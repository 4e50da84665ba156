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


def list_window_starts(series: HourlySeries) -> NDArray[np.int64]:
    """Return the start hours for which `cut_windows` gives at least one reading to predict."""
    present_counts = np.concatenate([[0], np.cumsum(np.isfinite(series.values))])
    offsets = np.arange(WEEK_HOURS, len(series.values) - HORIZON_HOURS + 1)
    has_context = present_counts[offsets] - present_counts[offsets - WEEK_HOURS] >= WEEK_HOURS // 2
    has_target = present_counts[offsets + HORIZON_HOURS] > present_counts[offsets]
    start_hours: NDArray[np.int64] = series.start_hour + offsets[has_context & has_target]
    return start_hours


def has_private_gradient(series: HourlySeries) -> bool:
    """Return whether every example of `series` has a weight, and its readings vary.

    Anybody can compute the gradient of a constant meter, so it hides no other one.
    """
    readings = series.values[np.isfinite(series.values)]
    return len(list_window_starts(series)) > 0 and bool(readings.min() < readings.max())


def _select_window_starts(unit: HourlySeries, positions: NDArray[np.float64]) -> NDArray[np.int64]:
    start_hours = list_window_starts(unit)
    if len(start_hours) == 0:
        # The unit then has no readings to predict, so any window has the weight 0.
        return np.full(len(positions), unit.end_hour + HORIZON_HOURS)
    return start_hours[(positions * len(start_hours)).astype(np.int64)]


def create_examples(units: Sequence[HourlySeries], positions: NDArray[np.float64]) -> Examples:
    """Return one example for each of `units`, which depends on that unit alone.

    `positions` is (unit, window), in [0, 1): 0 is the first of `list_window_starts` and 1 the last.
    """
    start_hours = [_select_window_starts(*each) for each in zip(units, positions, strict=True)]
    windows, actual = map(np.concatenate, zip(*map(cut_windows, units, start_hours), strict=True))
    features = compute_features(windows, np.concatenate(start_hours))
    targets = features.encode_targets(actual)
    is_present = np.isfinite(targets)
    targets[~is_present] = 0
    weights = is_present.astype(np.float32) / np.float32(positions.shape[1])
    arrays = (features.inputs, features.trunk_inputs, targets, weights)
    return Examples(*(array.reshape(*positions.shape, *array.shape[1:]) for array in arrays))
