"""Recognizes a load that is another one in whole pulses of a counter.

A counter carries its remainder forward, which reverses small changes. But the energy of any period
without a gap is correct to within one pulse.
"""

import numpy as np
from numpy.typing import NDArray

from cerise.learning.history.series import Values

# The allowed error in pulses. The part above 1 covers the error of the estimated factor.
_MAX_PULSE_ERROR = 1.125
# A constant load must exceed the allowed error by this factor, or any flat load would match.
_MIN_CONSTANT_ERROR_RATIO = 5
_MIN_COMMON_DAY_COUNT = 7
# The original has a finer resolution. Two flat loads with equal pulses can match by chance.
_MAX_RESOLUTION_RATIO = 0.5
# A smaller difference of two hourly means, relative to the peak, is floating-point error.
_MIN_RELATIVE_PULSE = 1e-5


def summarize_hours(hours: NDArray[np.float32]) -> Values:
    """Return the pulse size, which is the least difference of two `hours`, then each day's sum."""
    levels = np.sort(hours[np.isfinite(hours)])
    steps = np.diff(levels)
    steps = steps[steps > _MIN_RELATIVE_PULSE * np.abs(levels).max(initial=0)]
    day_sums = hours.reshape(-1, 24).sum(axis=1, dtype=np.float64)
    return np.append(steps.min() if len(steps) else 0, day_sums)


def match_day_sums(summary: Values, other_summaries: Values) -> NDArray[np.bool_]:
    """Return which rows of `other_summaries` have the daily energy of `summary`, up to a factor."""
    is_common = np.isfinite(summary[1:] + other_summaries[:, 1:])
    sums, other_sums = (np.where(is_common, x[..., 1:], 0) for x in (summary, other_summaries))
    run_counts = is_common[:, 0] + (is_common[:, 1:] > is_common[:, :-1]).sum(axis=1)
    with np.errstate(all="ignore"):
        factors = sums.sum(axis=1) / other_sums.sum(axis=1)
        errors = np.ptp((sums - factors[:, None] * other_sums).cumsum(axis=1), axis=1)
        pulse_sizes = np.abs(factors) * other_summaries[:, 0]
        finer, coarser = np.minimum(summary[0], pulse_sizes), np.maximum(summary[0], pulse_sizes)
        # Each run of days is wrong by less than a pulse, and `factors` can add as much again.
        is_match = (errors <= 2 * run_counts * coarser) & (finer < _MAX_RESOLUTION_RATIO * coarser)
    return np.asarray(is_match & (is_common.sum(axis=1) >= _MIN_COMMON_DAY_COUNT))


def is_pulse_copy(hours: NDArray[np.float32], other_hours: NDArray[np.float32]) -> bool:
    """Return whether the running totals of two loads are proportional, up to one pulse."""
    is_common = np.isfinite(hours + other_hours)
    run_starts = np.flatnonzero(np.diff(np.cumsum(~is_common)[is_common], prepend=-1))
    run_lengths = np.diff(run_starts, append=is_common.sum())

    def accumulate_runs(values: NDArray[np.float32]) -> Values:
        """Return the running total, minus its mean in each run of common hours."""
        totals = values[is_common].cumsum(dtype=np.float64)
        means = np.add.reduceat(totals, run_starts) / run_lengths
        return np.asarray(totals - np.repeat(means, run_lengths))

    totals = accumulate_runs(hours)

    def fit_totals(values: NDArray[np.float32]) -> tuple[float, float]:
        """Return the least-squares factor of `values`, and the largest range of a run's errors."""
        other_totals = accumulate_runs(values)
        factor = float(totals @ other_totals / (other_totals @ other_totals))
        errors = totals - factor * other_totals
        ranges = np.maximum.reduceat(errors, run_starts) - np.minimum.reduceat(errors, run_starts)
        return factor, ranges.max()

    with np.errstate(all="ignore"):
        (factor, error), (_, constant_error) = map(fit_totals, (other_hours, np.ones_like(hours)))
        pulse_size = max(summarize_hours(hours)[0], abs(factor) * summarize_hours(other_hours)[0])
    return bool(error <= _MAX_PULSE_ERROR * pulse_size < constant_error / _MIN_CONSTANT_ERROR_RATIO)
