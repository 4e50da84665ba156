"""The layout of the model's parameters, and their initial values."""

import hashlib
import itertools
import math
from dataclasses import dataclass
from enum import StrEnum

import numpy as np
from numpy.typing import NDArray

from cerise.errors import InputError
from cerise.learning.model.dimensions import (
    FEATURE_COUNT,
    HORIZON_HOURS,
    QUANTILE_COUNT,
    TRUNK_INPUT_COUNT,
)

FloatArray = NDArray[np.float32]
NamedArrays = dict[str, FloatArray]

DEFAULT_HIDDEN_WIDTH = 1120
MAX_HIDDEN_WIDTH = 8192
MAX_HEAD_WIDTH = 64
TRUNK_OUTPUTS_PER_HOUR = 10

TRUNK_LAYERS = ("trunk.layer0", "trunk.layer1", "trunk.layer2", "trunk.layer3")
HEAD_LAYERS = ("head.layer0", "head.layer1", "head.layer2")
LINEAR_LAYER = "head.linear"
# Typical quantiles of the rule's error, in the network's unit.
_INITIAL_QUANTILES = (-0.5, -0.2, -0.1, 0.0, 0.1, 0.2, 0.35, 0.5, 0.65, 0.8)


class Network(StrEnum):
    """The two parts of the model, in parameter order. Each has its own learning rate."""

    TRUNK = "trunk"
    HEAD = "head"


@dataclass(frozen=True)
class ModelLayout:
    """Positions of the named arrays in the flat parameter vector."""

    hidden_width: int = DEFAULT_HIDDEN_WIDTH

    def __post_init__(self) -> None:
        if not 1 <= self.hidden_width <= MAX_HIDDEN_WIDTH:
            raise InputError(
                f"hidden_width={self.hidden_width} must be between 1 and {MAX_HIDDEN_WIDTH}"
            )

    @classmethod
    def from_parameter_count(cls, parameter_count: int) -> "ModelLayout":
        """Return the layout whose size is closest to `parameter_count`."""
        width = 1
        while cls(width).parameter_count < parameter_count:
            width += 1
        layouts = (cls(max(width - 1, 1)), cls(width))
        return min(layouts, key=lambda layout: abs(layout.parameter_count - parameter_count))

    def list_layers(self) -> list[tuple[str, int, int]]:
        """Return each dense layer's name, input count and output count, in parameter order."""
        width, head_width = self.hidden_width, min(self.hidden_width, MAX_HEAD_WIDTH)
        head_input_count = FEATURE_COUNT + TRUNK_OUTPUTS_PER_HOUR
        paths = (
            (TRUNK_INPUT_COUNT, width, width, width, HORIZON_HOURS * TRUNK_OUTPUTS_PER_HOUR),
            (head_input_count, head_width, head_width, QUANTILE_COUNT),
            (head_input_count, QUANTILE_COUNT),
        )
        sizes = [pair for path in paths for pair in itertools.pairwise(path)]
        names = (*TRUNK_LAYERS, *HEAD_LAYERS, LINEAR_LAYER)
        return [(name, *pair) for name, pair in zip(names, sizes, strict=True)]

    def list_tensors(self) -> list[tuple[str, tuple[int, ...]]]:
        """Return every array's name and shape. Weights are (outputs, inputs), as in PyTorch."""
        tensors: list[tuple[str, tuple[int, ...]]] = []
        for name, input_count, output_count in self.list_layers():
            tensors.append((f"{name}.weight", (output_count, input_count)))
            tensors.append((f"{name}.bias", (output_count,)))
        return tensors

    @property
    def parameter_count(self) -> int:
        return sum(math.prod(shape) for _, shape in self.list_tensors())

    def get_network_slice(self, network: Network) -> slice:
        tensors = self.list_tensors()[: 2 * len(TRUNK_LAYERS)]
        count = sum(math.prod(shape) for _, shape in tensors)
        return slice(0, count) if network is Network.TRUNK else slice(count, self.parameter_count)

    def get_arrays(self, vector: FloatArray) -> NamedArrays:
        """Return views of the arrays in a flat parameter or gradient `vector`."""
        arrays, offset = {}, 0
        for name, shape in self.list_tensors():
            arrays[name] = vector[offset : offset + math.prod(shape)].reshape(shape)
            offset += math.prod(shape)
        return arrays


def create_initial_parameters(layout: ModelLayout, seed: bytes = b"") -> FloatArray:
    """Return parameters that are bit-identical on every machine. Their median is the rule.

    Hidden weights are uniform with He variance and come from SHAKE-128, because NumPy does not
    promise a stable random stream across releases. Output weights are zero.
    """
    parameters = np.zeros(layout.parameter_count, np.float32)
    arrays = layout.get_arrays(parameters)
    for name in (*TRUNK_LAYERS[:-1], *HEAD_LAYERS[:-1]):
        weight = arrays[f"{name}.weight"]
        label = f"cerise initial parameters 2 {name} ".encode() + seed
        integers = np.frombuffer(hashlib.shake_128(label).digest(2 * weight.size), "<i2")
        step = np.float32(math.sqrt(6 / weight.shape[1]) / 2**15)
        np.multiply(integers.reshape(weight.shape), step, out=weight)
    arrays[f"{LINEAR_LAYER}.bias"][:] = _INITIAL_QUANTILES
    return parameters
