"""Forecasters: the rule and a published model."""

from dataclasses import dataclass
from typing import Protocol

import numpy as np
from numpy.typing import ArrayLike

from cerise.config.privacy import PrivacyUnit
from cerise.learning.model.compact import decode_compact_model
from cerise.learning.model.dimensions import WEEK_HOURS
from cerise.learning.model.inputs import compute_features
from cerise.learning.model.layout import FloatArray, ModelLayout, NamedArrays
from cerise.learning.model.network import compute_outputs
from cerise.learning.model.rule import compute_rule_quantiles
from cerise.learning.model.version1 import Version1Forecaster, Version1Layout


class Forecaster(Protocol):
    """Forecasts the quantiles of 24 hours from the 672 hours before them."""

    def compute_quantiles(self, windows: ArrayLike, start_hours: ArrayLike) -> FloatArray:
        """Map (count, 672) `windows`, NaN where missing, to ascending (count, 24, 10) quantiles.

        `start_hours` is each forecast's first hour since the Unix epoch, or one for all.
        """


@dataclass(frozen=True)
class RuleForecaster:
    """The rule, with the spread of its recent errors."""

    def compute_quantiles(self, windows: ArrayLike, start_hours: ArrayLike) -> FloatArray:
        return compute_rule_quantiles(windows)


@dataclass(frozen=True)
class NetworkForecaster:
    """The shared model. The rule replaces a forecast that is not finite."""

    parameters: NamedArrays

    def compute_quantiles(self, windows: ArrayLike, start_hours: ArrayLike) -> FloatArray:
        features = compute_features(windows, start_hours)
        with np.errstate(all="ignore"):
            outputs, _ = compute_outputs(self.parameters, features.inputs, features.trunk_inputs)
            quantiles = features.decode_quantiles(outputs)
        is_invalid = ~np.isfinite(outputs).all(axis=(1, 2))
        if is_invalid.any():
            quantiles[is_invalid] = compute_rule_quantiles(windows)[is_invalid]
        return quantiles


@dataclass(frozen=True)
class LastWeekForecaster:
    """Shows `parent` only the last week, which is all the context that a privacy block holds."""

    parent: Forecaster

    def compute_quantiles(self, windows: ArrayLike, start_hours: ArrayLike) -> FloatArray:
        recent = np.array(windows, np.float32)
        recent[..., :-WEEK_HOURS] = np.nan
        return self.parent.compute_quantiles(recent, start_hours)


@dataclass(frozen=True)
class Policy:
    """The two forecasters that a planner needs. `Policy()` is the rule."""

    price: Forecaster = RuleForecaster()
    meter: Forecaster = RuleForecaster()


def create_policy(layout: ModelLayout, parameters: FloatArray) -> Policy:
    """Return the policy of a flat parameter vector. A model forecasts only the meter."""
    forecaster_type = (
        Version1Forecaster if isinstance(layout, Version1Layout) else NetworkForecaster
    )
    return Policy(meter=forecaster_type(layout.get_arrays(parameters)))


def load_policy(compact_model: bytes | memoryview, privacy_unit: PrivacyUnit = "site") -> Policy:
    """Return the policy of a compact model that was trained under `privacy_unit`."""
    policy = create_policy(*decode_compact_model(compact_model))
    return Policy(meter=LastWeekForecaster(policy.meter)) if privacy_unit == "block" else policy
