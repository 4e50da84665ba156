"""Linear quantile regression, and the pinball loss."""

import numpy as np

from cerise.learning.model.dimensions import QUANTILE_COUNT, QUANTILE_LEVELS
from cerise.learning.model.layout import FloatArray

RIDGE_PENALTY = 30.0
_ITERATION_COUNT = 30


def compute_pinball_loss(quantiles: FloatArray, actual: FloatArray) -> float:
    """Return the total loss of (..., quantile) forecasts, over the finite values of `actual`."""
    is_present = np.isfinite(actual)
    errors = actual[is_present][:, None] - quantiles[is_present]
    return float((errors * (QUANTILE_LEVELS - (errors < 0))).sum(dtype=np.float64))


def fit_quantile_regression(inputs: FloatArray, targets: FloatArray) -> FloatArray:
    """Return (feature + 1, quantile) coefficients, the intercepts last. NaN targets are ignored.

    Minimises the pinball loss with a ridge penalty by ADMM (Boyd et al. 2011, section 6.1), in
    which all quantiles and iterations share one matrix inverse.
    """
    is_present = np.isfinite(targets)
    values = targets[is_present][:, None]
    design = np.hstack([inputs[is_present], np.ones_like(values)])
    penalties = np.append(np.full(inputs.shape[-1], RIDGE_PENALTY), 1e-3)
    inverse = np.linalg.inv(design.T @ design + np.diag(penalties)).astype(np.float32)
    upper = np.tile(QUANTILE_LEVELS, (len(values), 1))
    lower = upper - 1
    coefficients: FloatArray = np.tile(inverse @ (design.T @ values), QUANTILE_COUNT)
    coefficients[-1] += np.quantile(values - design @ coefficients[:, :1], QUANTILE_LEVELS)
    duals = np.zeros((len(values), QUANTILE_COUNT), np.float32)
    for _ in range(_ITERATION_COUNT):
        fitted = design @ coefficients
        next_duals = np.clip(values - fitted + duals, lower, upper)
        coefficients[:] = inverse @ (design.T @ (fitted + 2 * next_duals - duals))
        duals = next_duals
    return coefficients


def apply_quantile_regression(coefficients: FloatArray, inputs: FloatArray) -> FloatArray:
    """Map (..., feature) `inputs` to (..., quantile)."""
    outputs: FloatArray = inputs @ coefficients[:-1] + coefficients[-1]
    return outputs
