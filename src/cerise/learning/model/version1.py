"""The meter forecast of a model that release 0.1.0 published. Nothing trains this kind."""

import itertools
from dataclasses import dataclass

import numpy as np
from numpy.typing import ArrayLike

from cerise.learning.model.dimensions import HORIZON_HOURS, TRUNK_INPUT_COUNT
from cerise.learning.model.inputs import compute_features, get_weekdays
from cerise.learning.model.layout import FloatArray, ModelLayout, NamedArrays
from cerise.learning.model.network import apply_layers
from cerise.learning.model.rule import compute_rule_quantiles


class Version1Layout(ModelLayout):
    """A perceptron for prices and one for the meter, each of which corrects the rule."""

    def list_layers(self) -> list[tuple[str, int, int]]:
        sizes = (TRUNK_INPUT_COUNT + 7, self.hidden_width, self.hidden_width, HORIZON_HOURS)
        return [
            (f"{network}.layer{index}", *pair)
            for network in ("price", "meter")
            for index, pair in enumerate(itertools.pairwise(sizes))
        ]


@dataclass(frozen=True)
class Version1Forecaster:
    """The rule's quantiles, moved by the meter network's correction."""

    parameters: NamedArrays

    def compute_quantiles(self, windows: ArrayLike, start_hours: ArrayLike) -> FloatArray:
        features = compute_features(windows, start_hours)
        hours = np.broadcast_to(np.asarray(start_hours, np.int64), len(features.scale))
        inputs = np.hstack(
            [features.trunk_inputs, np.eye(7, dtype=np.float32)[get_weekdays(hours)]]
        )
        names = [f"meter.layer{index}" for index in range(3)]
        corrections = features.scale * apply_layers(self.parameters, names, inputs, {})
        return compute_rule_quantiles(windows) + corrections[..., None]
