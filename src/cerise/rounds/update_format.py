"""The format of an update, which the training settings determine."""

from cerise.config.training import TrainingSettings
from cerise.crypto import UpdateFormat
from cerise.learning.model.layout import ModelLayout
from cerise.learning.training.bounds import UPDATE_NORM_BOUND, get_coordinate_bound


def create_update_format(settings: TrainingSettings) -> UpdateFormat:
    """Return the shape, bounds and ciphertext layout of one operator's update."""
    model_layout = ModelLayout(settings.hidden_width)
    return UpdateFormat(
        model_layout.parameter_count,
        UPDATE_NORM_BOUND,
        get_coordinate_bound(model_layout),
        settings.layout,
    )
