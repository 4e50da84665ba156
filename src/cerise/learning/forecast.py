"""Forecasters: the rule and a published model."""

from dataclasses import dataclass
from typing import Protocol

import numpy as np
from numpy.typing import ArrayLike

from cerise.learning.features import compute_features
from cerise.learning.model.compact import decode_compact_model
from cerise.learning.model.layout import FloatArray, ModelLayout, NamedArrays, Network
from cerise.learning.trainer import compute_activations


class Forecaster(Protocol):
    """Forecasts 24 hours from the 168 before them."""

    def compute_forecast(self, windows: ArrayLike, start_hours: ArrayLike) -> FloatArray:
        """Map (count, 168) `windows`, NaN where missing, to finite (count, 24) forecasts.

        `start_hours` is each forecast's first hour since the Unix epoch, or one for all.
        """


@dataclass(frozen=True)
class NetworkForecaster:
    """The rule plus a network's correction. Without `parameters` it is the rule."""

    parameters: NamedArrays | None = None

    def compute_forecast(self, windows: ArrayLike, start_hours: ArrayLike) -> FloatArray:
        features = compute_features(windows, start_hours)
        if self.parameters is None:
            return features.baseline
        with np.errstate(all="ignore"):
            output = compute_activations(self.parameters, features.inputs)[-1]
            forecast = features.baseline + features.scale * output
        return np.where(np.isfinite(forecast), forecast, features.baseline)


@dataclass(frozen=True)
class Policy:
    """The two forecasters that a planner needs. `Policy()` is the rule."""

    price: Forecaster = NetworkForecaster()
    meter: Forecaster = NetworkForecaster()


def is_rule(forecaster: Forecaster) -> bool:
    """Return whether `forecaster` is the rule with no correction."""
    return isinstance(forecaster, NetworkForecaster) and forecaster.parameters is None


def create_policy(layout: ModelLayout, parameters: FloatArray) -> Policy:
    """Return the policy of a flat parameter vector."""
    return Policy(
        *(NetworkForecaster(layout.get_arrays(parameters, network)) for network in Network)
    )


def load_policy(compact_model: bytes | memoryview) -> Policy:
    """Return the policy of a compact model. Sites in one process can share the result."""
    return create_policy(*decode_compact_model(compact_model))
