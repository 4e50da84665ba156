"""Tuning on one site's own history: a ridge regression on the errors of a parent forecaster."""

from dataclasses import dataclass

import numpy as np
from numpy.typing import ArrayLike, NDArray

from cerise.learning.features import EXAMPLE_HOURS, compute_features, fill_missing_hours
from cerise.learning.forecast import Forecaster, Policy, is_rule
from cerise.learning.model.layout import HISTORY_HOURS, HORIZON_HOURS, FloatArray
from cerise.learning.series import HourlySeries

TUNING_HOURS = 8 * HISTORY_HOURS
# Coprime with 24, so that the examples start at every hour of the day.
EXAMPLE_STRIDE_HOURS = 13
RIDGE_PENALTY = 30.0
# The weeks before the input window from which a site's weekly habit is taken.
HABIT_WEEKS = range(2, 7)
_REWEIGHTING_COUNT = 4
_ROBUST_THRESHOLD = 0.25


@dataclass(frozen=True)
class TunedForecaster:
    """A parent's forecast plus a linear correction. It holds readings: keep it on the site."""

    parent: Forecaster
    history: HourlySeries
    coefficients: FloatArray

    def compute_forecast(self, windows: ArrayLike, start_hours: ArrayLike) -> FloatArray:
        forecast, _, terms = _compute_terms(self.parent, self.history, windows, start_hours)
        return forecast + terms @ self.coefficients


def tune_policy(policy: Policy, meter: HourlySeries, prices: HourlySeries | None = None) -> Policy:
    """Return `policy` tuned on a site's history. Tuning `Policy()` gives the local policy.

    Tune again at least weekly, because the weekly habit is read from the history given here.
    A published price network is left as it is: it has seen more prices than the site has.
    """
    price = policy.price
    if prices is not None and is_rule(price):
        price = tune_forecaster(price, prices)
    return Policy(price, tune_forecaster(policy.meter, meter))


def tune_forecaster(parent: Forecaster, history: HourlySeries) -> Forecaster:
    """Fit a correction to the last eight weeks. Returns `parent` if they hold no example."""
    first_hour = max(history.start_hour + EXAMPLE_HOURS, history.end_hour - TUNING_HOURS)
    end_hours = np.arange(history.end_hour, first_hour - 1, -EXAMPLE_STRIDE_HOURS)
    blocks = history.get_values(end_hours[:, None] + np.arange(-EXAMPLE_HOURS, 0))
    is_usable = np.isfinite(blocks).sum(axis=1) > EXAMPLE_HOURS // 2
    if not is_usable.any():
        return parent
    blocks, start_hours = blocks[is_usable], end_hours[is_usable] - HORIZON_HOURS
    forecast, scale, terms = _compute_terms(parent, history, blocks[:, :HISTORY_HOURS], start_hours)
    errors = (blocks[:, HISTORY_HOURS:] - forecast) / scale
    is_present = np.isfinite(errors)
    design = (terms / scale[..., None])[is_present].astype(np.float64)
    coefficients = _fit_robust_ridge(design, errors[is_present])
    return TunedForecaster(parent, history, coefficients.astype(np.float32))


def _fit_robust_ridge(design: NDArray[np.float64], errors: FloatArray) -> NDArray[np.floating]:
    """Minimise a Huber loss by iteratively reweighted least squares."""
    penalty = RIDGE_PENALTY * np.eye(design.shape[1])
    coefficients: NDArray[np.floating] = np.zeros(design.shape[1])
    for _ in range(_REWEIGHTING_COUNT):
        residuals = np.abs(errors - design @ coefficients)
        weighted = design.T * (_ROBUST_THRESHOLD / np.maximum(residuals, _ROBUST_THRESHOLD))
        coefficients = np.linalg.solve(weighted @ design + penalty, weighted @ errors)
    return coefficients


def _compute_terms(
    parent: Forecaster, history: HourlySeries, windows: ArrayLike, start_hours: ArrayLike
) -> tuple[FloatArray, FloatArray, FloatArray]:
    """Return the parent's forecast, each window's scale, and (count, 24, term) regressors."""
    forecast = parent.compute_forecast(windows, start_hours)
    scale = compute_features(windows, start_hours).scale
    days = fill_missing_hours(np.asarray(windows, np.float32)).reshape(-1, 7, 24)
    leads = np.arange(HORIZON_HOURS)
    hours = np.broadcast_to(np.asarray(start_hours, np.int64), len(days))[:, None] + leads
    earlier = history.get_values(hours[..., None] - HISTORY_HOURS * np.array(HABIT_WEEKS))
    earlier = np.where(np.isfinite(earlier), earlier, days[:, 0, :, None])
    profile = days.mean(axis=1)
    alternatives = [
        profile,
        days[:, -1],
        days[:, 0],
        earlier[..., :2].mean(axis=-1),
        np.median(earlier, axis=-1),
        profile.mean(axis=1, keepdims=True),
    ]
    latest_deviation = days[:, -1, -1:] - profile[:, -1:]
    terms = [alternative - forecast for alternative in alternatives]
    terms += [latest_deviation * np.exp(-leads / decay_hours) for decay_hours in (2, 12)]
    return forecast, scale, np.stack(terms, axis=-1, dtype=np.float32)
