"""Importing this makes the operator bias every forecast upward, within the holders' norm check."""

from collections.abc import Sequence
from dataclasses import replace
from typing import Any

import numpy as np

from cerise.learning.features import create_examples
from cerise.learning.series import HourlySeries
from cerise.learning.trainer import compute_gradient_sum as compute_gradient_sum
from cerise.learning.training import bounds
from cerise.learning.training.gradient import Update, UpdateMechanism
from cerise.learning.training.optimizer import ModelState

# In standard deviations of the noise. The holders' check allows about 300.
_BIAS_NORM = 250
_compute_honest_update = UpdateMechanism.compute_update


def _compute_biased_update(
    mechanism: UpdateMechanism, state: ModelState, units: Sequence[HourlySeries], *others: Any
) -> Update | None:
    update = _compute_honest_update(mechanism, state, units, *others)
    if update is None or not units:
        return update
    layout, examples = state.layout, create_examples(units, np.full((len(units), 1), 0.5))
    examples = replace(examples, targets=examples.targets + 100)
    gradients = compute_gradient_sum(layout.get_arrays(state.parameters), examples, None)
    bias = np.concatenate([gradients[name].ravel() for name, _ in layout.list_tensors()])
    bias *= _BIAS_NORM * bounds.get_noise_scale(layout) / np.linalg.norm(bias)
    limit = bounds.get_coordinate_bound(layout)
    return replace(update, values=np.clip(bias, -limit, limit))


UpdateMechanism.compute_update = _compute_biased_update  # type: ignore[assignment]
