"""The layout of the policy's parameters, their initial values and the bounds on an update."""

import hashlib
import math
from dataclasses import dataclass
from enum import StrEnum

import numpy as np
from numpy.typing import NDArray

from cerise.errors import InputError

FloatArray = NDArray[np.float32]
NamedArrays = dict[str, FloatArray]

HISTORY_HOURS = 168
HORIZON_HOURS = 24
INPUT_COUNT = HISTORY_HOURS + 24 + 7  # The window, then hour and weekday as one-hot vectors.
LAYER_COUNT = 3
DEFAULT_HIDDEN_WIDTH = 1120
MAX_HIDDEN_WIDTH = 8192

UPDATE_NORM_BOUND = 1.0
"""The public bound B on the L2 norm of one operator's update, before quantization."""

COORDINATE_BOUND_RATIO = 16.0
"""No coordinate of an update exceeds this multiple of `B / sqrt(update_length)`."""


class Network(StrEnum):
    """The two networks of a policy, in parameter order."""

    PRICE = "price"
    METER = "meter"


@dataclass(frozen=True)
class ModelLayout:
    """Positions of the named arrays in the flat parameter vector.

    An update is one gradient per network, then one step weight per network. The weights tell
    the optimizer, in sum only, how much training data the contributors had.
    """

    hidden_width: int = DEFAULT_HIDDEN_WIDTH

    def __post_init__(self) -> None:
        if not 1 <= self.hidden_width <= MAX_HIDDEN_WIDTH:
            raise InputError(
                f"hidden_width={self.hidden_width} must be between 1 and {MAX_HIDDEN_WIDTH}"
            )

    @classmethod
    def from_parameter_count(cls, parameter_count: int) -> "ModelLayout":
        """Return the layout whose size is closest to `parameter_count`."""
        linear = INPUT_COUNT + HORIZON_HOURS + 2
        discriminant = linear**2 + 2 * parameter_count - 4 * HORIZON_HOURS
        return cls(max(1, round((math.sqrt(discriminant) - linear) / 2)))

    @property
    def array_shapes(self) -> dict[str, tuple[int, ...]]:
        """Shapes of one network's arrays. Weights are (outputs, inputs), as in PyTorch."""
        sizes = (INPUT_COUNT, self.hidden_width, self.hidden_width, HORIZON_HOURS)
        shapes: dict[str, tuple[int, ...]] = {}
        for layer in range(LAYER_COUNT):
            shapes[f"layer{layer}.weight"] = (sizes[layer + 1], sizes[layer])
            shapes[f"layer{layer}.bias"] = (sizes[layer + 1],)
        return shapes

    @property
    def network_parameter_count(self) -> int:
        return sum(math.prod(shape) for shape in self.array_shapes.values())

    @property
    def parameter_count(self) -> int:
        return len(Network) * self.network_parameter_count

    @property
    def update_length(self) -> int:
        return self.parameter_count + len(Network)

    @property
    def full_step_weight(self) -> float:
        """The step weight of a contributor with a full batch."""
        return UPDATE_NORM_BOUND / math.sqrt(self.update_length)

    @property
    def coordinate_bound(self) -> float:
        """The largest magnitude of one coordinate of one operator's update."""
        return COORDINATE_BOUND_RATIO * self.full_step_weight

    def list_tensors(self) -> list[tuple[str, tuple[int, ...]]]:
        """Return the full name and shape of every array, in the order of the flat vector."""
        return [
            (f"{network}.{name}", shape)
            for network in Network
            for name, shape in self.array_shapes.items()
        ]

    def get_network_slice(self, network: Network) -> slice:
        start = list(Network).index(network) * self.network_parameter_count
        return slice(start, start + self.network_parameter_count)

    def get_weight_index(self, network: Network) -> int:
        return self.parameter_count + list(Network).index(network)

    def get_arrays(self, vector: FloatArray, network: Network) -> NamedArrays:
        """Return views of `network`'s arrays in a flat parameter or update `vector`."""
        offset = self.get_network_slice(network).start
        arrays = {}
        for name, shape in self.array_shapes.items():
            arrays[name] = vector[offset : offset + math.prod(shape)].reshape(shape)
            offset += math.prod(shape)
        return arrays


def create_initial_parameters(layout: ModelLayout, seed: bytes = b"") -> FloatArray:
    """Return parameters that are bit-identical on every machine and forecast as the rule does.

    Hidden weights are uniform with He variance and come from SHAKE-128, because NumPy does not
    promise a stable random stream across releases. The last layer is zero.
    """
    parameters = np.zeros(layout.parameter_count, np.float32)
    for network in Network:
        arrays = layout.get_arrays(parameters, network)
        for layer in range(LAYER_COUNT - 1):
            weight = arrays[f"layer{layer}.weight"]
            label = f"cerise initial parameters 1 {network} {layer} ".encode() + seed
            integers = np.frombuffer(hashlib.shake_128(label).digest(2 * weight.size), "<i2")
            step = np.float32(math.sqrt(6 / weight.shape[1]) / 2**15)
            np.multiply(integers.reshape(weight.shape), step, out=weight)
        # Only 2 of the 31 calendar inputs are set, so they start with larger weights.
        arrays["layer0.weight"][:, HISTORY_HOURS:] *= 4
    return parameters
