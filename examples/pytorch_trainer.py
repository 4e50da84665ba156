"""An operator's own trainer, in PyTorch. docs/policy.md shows how to select it.

Put this directory on PYTHONPATH and write `trainer.toml` in the operator's data directory:

    function = "pytorch_trainer:compute_gradient_sum"
    clipping = "trainer"
"""

import numpy as np
import torch
from torch.func import functional_call, grad, vmap
from torch.nn import functional

from cerise.learning.features import Examples
from cerise.learning.trainer import HUBER_THRESHOLD

# Per-example gradients take 6 MB each at the default model size.
MICROBATCH_SIZE = 16


class ForecastNetwork(torch.nn.Module):
    """The alliance's architecture. The sizes come from the parameters passed to each call."""

    def __init__(self) -> None:
        super().__init__()
        self.layer0, self.layer1, self.layer2 = (torch.nn.Linear(1, 1) for _ in range(3))

    def forward(self, inputs: torch.Tensor) -> torch.Tensor:
        return self.layer2(self.layer1(self.layer0(inputs).relu()).relu())


NETWORK = ForecastNetwork()


def compute_loss(
    parameters: dict[str, torch.Tensor], inputs: torch.Tensor, targets: torch.Tensor
) -> torch.Tensor:
    """Change this function to train for another objective."""
    outputs = functional_call(NETWORK, parameters, (inputs,))
    return functional.huber_loss(outputs, targets, reduction="sum", delta=HUBER_THRESHOLD)


def compute_gradient_sum(
    parameters: dict[str, np.ndarray], examples: Examples, clip_norm: float | None
) -> dict[str, np.ndarray]:
    """Return the sum of the examples' gradients, each clipped to `clip_norm` unless it is None."""
    tensors = {name: torch.tensor(array) for name, array in parameters.items()}
    inputs, targets = torch.tensor(examples.inputs), torch.tensor(examples.targets)
    if clip_norm is None:
        return {name: g.numpy() for name, g in grad(compute_loss)(tensors, inputs, targets).items()}
    totals = {name: torch.zeros_like(tensor) for name, tensor in tensors.items()}
    for batch in zip(inputs.split(MICROBATCH_SIZE), targets.split(MICROBATCH_SIZE), strict=True):
        gradients = vmap(grad(compute_loss), in_dims=(None, 0, 0))(tensors, *batch)
        norms = torch.stack([g.flatten(1).norm(dim=1) for g in gradients.values()]).norm(dim=0)
        factors = clip_norm / norms.clamp(min=clip_norm)
        for name, gradient in gradients.items():
            totals[name] += torch.tensordot(factors, gradient, dims=1)
    return {name: total.numpy() for name, total in totals.items()}
