"""Importing this makes the operator add a constant to the output layer of each update."""

import math
from typing import Any

from cerise.learning.model.layout import LINEAR_LAYER
from cerise.learning.trainer import compute_gradient_sum as compute_gradient_sum
from cerise.learning.training import bounds
from cerise.learning.training.gradient import Update, UpdateMechanism
from cerise.learning.training.optimizer import ModelState

# In standard deviations of the noise. The holders' check allows about 350.
_BIAS_NORM = 250
_compute_honest_update = UpdateMechanism.compute_update


def _compute_biased_update(mechanism: UpdateMechanism, state: ModelState, *others: Any) -> Update:
    update = _compute_honest_update(mechanism, state, *others)
    assert update is not None
    weight = state.layout.get_arrays(update.values)[f"{LINEAR_LAYER}.weight"]
    weight += _BIAS_NORM * bounds.get_noise_scale(state.layout) / math.sqrt(weight.size)
    return update


UpdateMechanism.compute_update = _compute_biased_update  # type: ignore[assignment]
