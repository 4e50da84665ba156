"""The network's forward pass and the default trainer, in NumPy."""

from collections.abc import Callable, Mapping

import numpy as np

from cerise.learning.features import Examples
from cerise.learning.model.layout import LAYER_COUNT, FloatArray, NamedArrays

HUBER_THRESHOLD = 0.5

Trainer = Callable[[NamedArrays, Examples, float | None], Mapping[str, FloatArray]]
"""`trainer(parameters, examples, clip_norm)` returns the sum of the per-example gradients of one
network, as arrays with the names and shapes of `parameters`. Unless `clip_norm` is None, each
example's gradient is first scaled down to that L2 norm."""


def compute_activations(parameters: NamedArrays, inputs: FloatArray) -> list[FloatArray]:
    """Return the input of each layer, followed by the network's output."""
    activations = [inputs]
    for layer in range(LAYER_COUNT):
        output = activations[-1] @ parameters[f"layer{layer}.weight"].T
        output += parameters[f"layer{layer}.bias"]
        if layer < LAYER_COUNT - 1:
            np.maximum(output, 0, out=output)
        activations.append(output)
    return activations


def compute_gradient_sum(
    parameters: NamedArrays, examples: Examples, clip_norm: float | None
) -> NamedArrays:
    """The default `Trainer`. An example's loss is the Huber loss summed over its 24 hours.

    A dense layer's per-example gradient is the outer product of its error and its input, so its
    norm is the product of their norms and it is never materialised ("ghost clipping").
    """
    *layer_inputs, output = compute_activations(parameters, examples.inputs)
    errors = [np.clip(output - examples.targets, -HUBER_THRESHOLD, HUBER_THRESHOLD)]
    for layer in range(LAYER_COUNT - 1, 0, -1):
        error = errors[0] @ parameters[f"layer{layer}.weight"]
        error *= layer_inputs[layer] > 0
        errors.insert(0, error)
    if clip_norm is not None:
        squared_norms = sum(
            _sum_squares(error) * (_sum_squares(layer_input) + 1)
            for error, layer_input in zip(errors, layer_inputs, strict=True)
        )
        factors = clip_norm / np.maximum(np.sqrt(squared_norms), clip_norm)
        for error in errors:
            error *= factors[:, None]
    gradients = {}
    for layer, (error, layer_input) in enumerate(zip(errors, layer_inputs, strict=True)):
        gradients[f"layer{layer}.weight"] = error.T @ layer_input
        gradients[f"layer{layer}.bias"] = error.sum(axis=0)
    return gradients


def _sum_squares(rows: FloatArray) -> FloatArray:
    squares: FloatArray = np.einsum("ij,ij->i", rows, rows)
    return squares
