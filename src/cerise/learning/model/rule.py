"""The forecasting rule, and the treatment of missing hours."""

import numpy as np
from numpy.typing import ArrayLike

from cerise.errors import InputError
from cerise.learning.model.dimensions import (
    CONTEXT_HOURS,
    MEDIAN_INDEX,
    QUANTILE_LEVELS,
    WEEK_HOURS,
)
from cerise.learning.model.layout import FloatArray

# Of the seven days before: half their mean, a quarter last week, a quarter yesterday.
_DAY_WEIGHTS = (0.5 / 7 + 0.25 * np.array([1, 0, 0, 0, 0, 0, 1])).astype(np.float32)
# Maps the 28 days of a window to the rule's forecasts of its last 21.
_PAST_FORECAST_WEIGHTS = np.stack([np.pad(_DAY_WEIGHTS, (day, 21 - day)) for day in range(21)])


def fill_missing_hours(windows: ArrayLike) -> FloatArray:
    """Return (count, 672) `windows` as finite (count, 28, 24) days.

    In the last week a missing hour becomes the mean of its hour of day, else of the week, else 0.
    In an earlier week it becomes the value of one week later.
    """
    values = np.asarray(windows, np.float32)
    if values.ndim != 2 or values.shape[1] != CONTEXT_HOURS:
        raise InputError(f"windows has shape {values.shape}; expected (count, {CONTEXT_HOURS})")
    weeks = values.reshape(-1, 4, 7, 24)
    is_present = np.isfinite(weeks)
    if not is_present.all():
        weeks = np.where(is_present, weeks, np.float32(0))
        counts, totals = is_present[:, -1].sum(axis=1), weeks[:, -1].sum(axis=1)
        week_mean = totals.sum(1, keepdims=True) / np.maximum(counts.sum(1, keepdims=True), 1)
        replacement = np.where(counts > 0, totals / np.maximum(counts, 1), week_mean)[:, None]
        for index in (3, 2, 1, 0):
            np.copyto(weeks[:, index], replacement, where=~is_present[:, index])
            replacement = weeks[:, index]
    return weeks.reshape(-1, 28, 24)


def compute_baseline(days: FloatArray) -> FloatArray:
    """Return the rule's (count, 24) forecast of the day after (count, 28, 24) `days`."""
    return np.asarray(_DAY_WEIGHTS @ days[:, -7:])


def compute_rule_quantiles(windows: ArrayLike) -> FloatArray:
    """Return (count, 24, quantile): the rule, with the spread of its errors over three weeks."""
    days = fill_missing_hours(windows)
    forecasts = (_PAST_FORECAST_WEIGHTS @ days).reshape(-1, CONTEXT_HOURS - WEEK_HOURS)
    errors = np.asarray(windows, np.float32)[:, WEEK_HOURS:] - forecasts
    is_present = np.isfinite(errors)
    errors = np.sort(np.where(is_present, errors, np.float32(np.inf)))
    indexes = (is_present.sum(axis=1, keepdims=True) * QUANTILE_LEVELS).astype(np.int64)
    offsets: FloatArray = np.nan_to_num(np.take_along_axis(errors, indexes, 1), posinf=0)
    offsets -= offsets[:, [MEDIAN_INDEX]]
    return np.asarray(compute_baseline(days)[..., None] + offsets[:, None])
