"""Recomputes, without encryption, the model that a round of the regression trainer must publish."""

from collections.abc import Iterable

import numpy as np

from cerise.config.training import TrainingSettings
from cerise.crypto import PARAMETER_SETS
from cerise.crypto.encoding import FixedPointGrid
from cerise.learning.training.optimizer import ModelState, apply_update_sum
from cerise.rounds.operator.trainers import RegressionTrainer
from cerise.rounds.update_format import create_update_format


def create_grid(settings: TrainingSettings, holder_count: int) -> FixedPointGrid:
    """Return the fixed-point grid of an epoch with `holder_count` holders."""
    sum_bound = PARAMETER_SETS[settings.parameter_set].sum_bound
    return FixedPointGrid(create_update_format(settings), sum_bound, holder_count)


def compute_expected_state(
    parent: ModelState, round_number: int, contributor_indexes: Iterable[int], grid: FixedPointGrid
) -> ModelState:
    """Return the model after a step on the integer sum of the contributors' quantized updates.

    The first moment keeps the mean update in float32, so a sum that is off by one grid step in one
    coordinate gives other bytes.
    """
    integer_sum = np.zeros(parent.layout.parameter_count, np.int64)
    activities = []
    for operator_index in contributor_indexes:
        update = RegressionTrainer(operator_index).compute_update(parent, round_number)
        integer_sum += grid.quantize_values(update.values).values
        activities.append(update.activity)
    update_sum = integer_sum.astype(np.float32) * np.float32(grid.step)
    return apply_update_sum(parent, update_sum, activities)
