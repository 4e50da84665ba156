"""An operator's own trainer, in PyTorch. docs/policy.md shows how to select it.

Put this directory on PYTHONPATH and write `trainer.toml` in the operator's data directory:

    function = "pytorch_trainer:compute_gradient_sum"
    clipping = "trainer"
"""

import numpy as np
import torch
from torch.nn import functional

from cerise.learning.features import Examples
from cerise.learning.model.dimensions import QUANTILE_LEVELS
from cerise.learning.model.network import TRUNK_OUTPUT_SCALE

Tensors = dict[str, torch.Tensor]


def compute_outputs(
    parameters: Tensors, inputs: torch.Tensor, trunk_inputs: torch.Tensor
) -> torch.Tensor:
    """The alliance's architecture. Sites run the same function, so do not change it."""

    def apply_layer(name: str, values: torch.Tensor) -> torch.Tensor:
        return functional.linear(values, parameters[f"{name}.weight"], parameters[f"{name}.bias"])

    trunk = trunk_inputs
    for index in range(3):
        trunk = apply_layer(f"trunk.layer{index}", trunk).relu()
    trunk = TRUNK_OUTPUT_SCALE * apply_layer("trunk.layer3", trunk).unflatten(-1, (24, -1))
    inputs = torch.cat([inputs, trunk], dim=-1)
    hidden = apply_layer("head.layer1", apply_layer("head.layer0", inputs).relu()).relu()
    return apply_layer("head.layer2", hidden) + apply_layer("head.linear", inputs)


def compute_loss(parameters: Tensors, examples: Examples) -> torch.Tensor:
    """The pinball loss. Change this function to train for another objective."""
    inputs, trunk_inputs = torch.tensor(examples.inputs), torch.tensor(examples.trunk_inputs)
    outputs = compute_outputs(parameters, inputs, trunk_inputs)
    errors = torch.tensor(examples.targets)[..., None] - outputs
    losses = errors * (torch.tensor(QUANTILE_LEVELS) - (errors < 0).float())
    return (torch.tensor(examples.weights) * losses.sum(dim=-1)).sum()


def compute_gradient_sum(
    parameters: dict[str, np.ndarray], examples: Examples, clip_norm: float | None
) -> dict[str, np.ndarray]:
    """Return the sum of the examples' gradients, each clipped to `clip_norm` unless it is None."""
    tensors = {name: torch.tensor(array, requires_grad=True) for name, array in parameters.items()}
    totals = {name: np.zeros_like(array) for name, array in parameters.items()}
    for index in range(len(examples.inputs)):
        compute_loss(tensors, examples.select_rows(index, index + 1)).backward()
        if clip_norm is not None:
            torch.nn.utils.clip_grad_norm_(tensors.values(), clip_norm)
        for name, tensor in tensors.items():
            totals[name] += np.asarray(tensor.grad)
            tensor.grad = None
    return totals
