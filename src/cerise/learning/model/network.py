"""The network's forward and backward passes, in NumPy.

The trunk reads the last week and gives each forecast hour a few values. The head, which all 24
hours share, maps those and the hour's features to quantiles, beside a linear path.
"""

from collections.abc import Sequence

import numpy as np

from cerise.learning.model.dimensions import HORIZON_HOURS
from cerise.learning.model.layout import (
    HEAD_LAYERS,
    LINEAR_LAYER,
    TRUNK_LAYERS,
    TRUNK_OUTPUTS_PER_HOUR,
    FloatArray,
    NamedArrays,
)

# Scales the trunk's share of an example's gradient norm, which clipping takes from the head.
TRUNK_OUTPUT_SCALE = 0.1


def apply_layers(
    parameters: NamedArrays, names: Sequence[str], values: FloatArray, layer_inputs: NamedArrays
) -> FloatArray:
    """Apply dense layers with a ReLU between each two, and add their inputs to `layer_inputs`."""
    for name in names:
        layer_inputs[name] = values
        values = values @ parameters[f"{name}.weight"].T
        values += parameters[f"{name}.bias"]
        if name != names[-1]:
            np.maximum(values, 0, out=values)
    return values


def compute_outputs(
    parameters: NamedArrays, inputs: FloatArray, trunk_inputs: FloatArray
) -> tuple[FloatArray, NamedArrays]:
    """Return the (..., 24, quantile) outputs, and each layer's input as a matrix."""
    layer_inputs: NamedArrays = {}
    trunk_inputs = trunk_inputs.reshape(-1, trunk_inputs.shape[-1])
    trunk_outputs = apply_layers(parameters, TRUNK_LAYERS, trunk_inputs, layer_inputs)
    trunk_outputs = TRUNK_OUTPUT_SCALE * trunk_outputs.reshape(-1, TRUNK_OUTPUTS_PER_HOUR)
    head_inputs = np.hstack([inputs.reshape(-1, inputs.shape[-1]), trunk_outputs])
    outputs = apply_layers(parameters, HEAD_LAYERS, head_inputs, layer_inputs)
    outputs += apply_layers(parameters, [LINEAR_LAYER], head_inputs, layer_inputs)
    return outputs.reshape(*inputs.shape[:-1], outputs.shape[-1]), layer_inputs


def compute_layer_errors(
    parameters: NamedArrays, layer_inputs: NamedArrays, output_errors: FloatArray
) -> NamedArrays:
    """Return the loss's derivative by each layer's output, given that by the network's."""
    errors = {LINEAR_LAYER: output_errors.reshape(-1, output_errors.shape[-1])}

    def propagate_error(names: tuple[str, ...], error: FloatArray) -> None:
        for name in reversed(names):
            errors[name] = error
            if name != names[0]:
                error = error @ parameters[f"{name}.weight"]
                error *= layer_inputs[name] > 0

    propagate_error(HEAD_LAYERS, errors[LINEAR_LAYER])
    first, second = (
        errors[name] @ parameters[f"{name}.weight"][:, -TRUNK_OUTPUTS_PER_HOUR:]
        for name in (HEAD_LAYERS[0], LINEAR_LAYER)
    )
    trunk_error = np.float32(TRUNK_OUTPUT_SCALE) * (first + second)
    propagate_error(TRUNK_LAYERS, trunk_error.reshape(-1, HORIZON_HOURS * TRUNK_OUTPUTS_PER_HOUR))
    return errors
