"""The format of an update, which the training settings determine."""

from cerise.config.training import TrainingSettings
from cerise.crypto import UpdateFormat
from cerise.learning.model.layout import UPDATE_NORM_BOUND, ModelLayout


def create_update_format(settings: TrainingSettings) -> UpdateFormat:
    """Return the shape, bounds and ciphertext layout of one operator's update."""
    model_layout = ModelLayout(settings.hidden_width)
    return UpdateFormat(
        model_layout.update_length,
        UPDATE_NORM_BOUND,
        model_layout.coordinate_bound,
        settings.layout,
    )
