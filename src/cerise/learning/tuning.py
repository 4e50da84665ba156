"""Tuning at a site: its own quantile regression, blended with the rule and the shared model."""

import math
from collections.abc import Sequence
from dataclasses import dataclass

import numpy as np
from numpy.typing import ArrayLike

from cerise.learning.features import cut_windows
from cerise.learning.forecast import Forecaster, Policy, RuleForecaster
from cerise.learning.model.dimensions import (
    CONTEXT_HOURS,
    HORIZON_HOURS,
    QUANTILE_COUNT,
    QUANTILE_LEVELS,
    WEEK_HOURS,
)
from cerise.learning.model.inputs import compute_features
from cerise.learning.model.layout import FloatArray
from cerise.learning.model.regression import (
    apply_quantile_regression,
    compute_pinball_loss,
    fit_quantile_regression,
)
from cerise.learning.series import HourlySeries

TUNING_HOURS = 52 * WEEK_HOURS
# Windows start at every hour of the day in turn, and no two forecast the same hour.
_WINDOW_STRIDE_HOURS = HORIZON_HOURS + 1
# The latest windows, about 28 days, on which the forecasters are compared.
_SCORED_WINDOW_COUNT = 27
# A loss that is 3.5% higher halves a forecaster's weight.
_WEIGHT_EXPONENT = 20


@dataclass(frozen=True)
class RegressionForecaster:
    """A linear function of the shared model's features."""

    coefficients: FloatArray

    def compute_quantiles(self, windows: ArrayLike, start_hours: ArrayLike) -> FloatArray:
        features = compute_features(windows, start_hours)
        outputs = apply_quantile_regression(self.coefficients, features.inputs)
        return features.decode_quantiles(outputs)


@dataclass(frozen=True)
class BlendedForecaster:
    """The weighted mean of its members' quantiles."""

    members: Sequence[Forecaster]
    weights: FloatArray

    def compute_quantiles(self, windows: ArrayLike, start_hours: ArrayLike) -> FloatArray:
        forecasts = [member.compute_quantiles(windows, start_hours) for member in self.members]
        return np.asarray(np.average(forecasts, 0, self.weights))


class SiteFit:
    """A regression on the last year of `history`. It holds readings: keep it on the site.

    `delay_hours` is how late the site gets its readings. They are hidden in every window, so that
    the forecasters are fitted and compared as they will be used.
    """

    def __init__(self, history: HourlySeries, delay_hours: int = 0) -> None:
        first_hour = max(history.start_hour + WEEK_HOURS, history.end_hour - TUNING_HOURS)
        hours = np.arange(history.end_hour - HORIZON_HOURS, first_hour - 1, -_WINDOW_STRIDE_HOURS)
        windows, actual = cut_windows(history, hours)
        windows[:, max(CONTEXT_HOURS - delay_hours, 0) :] = np.nan
        is_usable = np.isfinite(actual).any(axis=1)
        hours, windows, actual = hours[is_usable], windows[is_usable], actual[is_usable]
        count = min(len(hours), _SCORED_WINDOW_COUNT)
        self._hours, self._actual = hours[:count], actual[:count]
        self._windows = windows[:count].copy()
        self.rule_loss = self.compute_loss(RuleForecaster())
        self.regression: Forecaster = RuleForecaster()
        self.regression_loss = self.rule_loss
        self._short_history = None if count else history
        self._delay_hours = delay_hours
        if count < 2:
            return
        # Each of two fits leaves out every other scored window, so the loss is out of sample.
        features = compute_features(windows, hours)
        targets = features.encode_targets(actual)
        fits, outputs = [], np.full((*actual.shape, QUANTILE_COUNT), np.nan, np.float32)
        for rows in (slice(0, count, 2), slice(1, count, 2)):
            other_targets = targets.copy()
            other_targets[rows] = np.nan
            fits.append(fit_quantile_regression(features.inputs, other_targets))
            outputs[rows] = apply_quantile_regression(fits[-1], features.inputs[rows])
        quantiles = features.decode_quantiles(outputs)[:count]
        self.regression_loss = compute_pinball_loss(quantiles, self._actual)
        # A fit on few windows is too narrow, so its held-out errors correct its intercepts.
        errors = (targets[..., None] - outputs)[:count][np.isfinite(self._actual)]
        coefficients = np.mean(fits, axis=0)
        coefficients[-1] += count / len(hours) * np.diag(np.quantile(errors, QUANTILE_LEVELS, 0))
        self.regression = RegressionForecaster(coefficients)

    def compute_loss(self, forecaster: Forecaster, rows: slice = slice(None)) -> float:
        """Return the pinball loss over the last 28 days, or 0 if they hold no window."""
        if len(self._hours) == 0:
            return 0.0
        quantiles = forecaster.compute_quantiles(self._windows[rows], self._hours[rows])
        return compute_pinball_loss(quantiles, self._actual[rows])

    def create_blend(self, parent: Forecaster) -> Forecaster:
        """Blend the rule, the regression and `parent`."""
        if self._short_history is not None:
            return _blend_on_short_history(parent, self._short_history, self._delay_hours)
        members, losses = (
            [RuleForecaster(), self.regression],
            [self.rule_loss, self.regression_loss],
        )
        if not isinstance(parent, RuleForecaster):
            members.append(parent)
            losses.append(self.compute_loss(parent))
        return _blend_by_loss(members, losses)


def _blend_by_loss(members: list[Forecaster], losses: list[float]) -> Forecaster:
    ratios = [min(losses) / loss if loss > 0 else 1 for loss in losses]
    return BlendedForecaster(members, np.array(ratios, np.float32) ** _WEIGHT_EXPONENT)


def _blend_on_short_history(
    parent: Forecaster, history: HourlySeries, delay_hours: int
) -> Forecaster:
    """Compare `parent` with the rule on partial windows in the later half of the readings."""
    rule = RuleForecaster()
    hours = history.start_hour + np.flatnonzero(np.isfinite(history.values))
    # The rule needs a day of context to be a meaningful baseline.
    if len(hours) < 2 * HORIZON_HOURS or isinstance(parent, RuleForecaster):
        return rule
    hours = hours[len(hours) // 2 :]
    hours = hours[:: math.ceil(len(hours) / _SCORED_WINDOW_COUNT)]
    windows = history.get_windows(hours - CONTEXT_HOURS, CONTEXT_HOURS)
    windows[:, max(CONTEXT_HOURS - delay_hours, 0) :] = np.nan
    actual = history.get_windows(hours, HORIZON_HOURS)
    members = [rule, parent]
    losses = [
        compute_pinball_loss(member.compute_quantiles(windows, hours), actual) for member in members
    ]
    # Equal losses are no evidence for `parent`, as with constant or wholly hidden readings.
    return _blend_by_loss(members, losses) if losses[1] < losses[0] else rule


def tune_policy(policy: Policy, meter: HourlySeries, prices: HourlySeries | None = None) -> Policy:
    """Return `policy` blended on a site's history. Tuning `Policy()` gives the local policy."""
    price = policy.price if prices is None else SiteFit(prices).create_blend(policy.price)
    return Policy(price, SiteFit(meter).create_blend(policy.meter))
