"""The default trainer, and the sum of the gradients of a round's privacy units."""

import functools
import math
import time
from collections.abc import Callable, Mapping, Sequence

import numpy as np

from cerise.learning.features import Examples, create_examples
from cerise.learning.model.dimensions import QUANTILE_LEVELS
from cerise.learning.model.layout import FloatArray, ModelLayout, NamedArrays
from cerise.learning.model.network import compute_layer_errors, compute_outputs
from cerise.learning.privacy.noise import SecureRandom
from cerise.learning.series import HourlySeries, convert_to_hourly
from cerise.learning.synthetic import generate_meter

# The windows over which a whole site's gradient is averaged before it is clipped.
SITE_WINDOW_COUNT = 32
# The windows that one call of a trainer receives, which bounds its memory.
MAX_CALL_WINDOWS = 512

Trainer = Callable[[NamedArrays, Examples, float | None], Mapping[str, FloatArray]]
"""`trainer(parameters, examples, clip_norm)` returns the sum of the examples' gradients, as arrays
with the names and shapes of `parameters`. Unless `clip_norm` is None, each example's gradient is
first scaled down to that L2 norm."""


@functools.cache
def create_public_site(index: int) -> HourlySeries:
    """Return a year of synthetic readings, for padding and for probing a custom trainer."""
    return convert_to_hourly(generate_meter(f"public site {index}", "", 0, 365 * 86_400))


def compute_gradient(
    layout: ModelLayout,
    parameters: FloatArray,
    units: Sequence[HourlySeries],
    window_count: int,
    clip_norm: float | None,
    random: SecureRandom,
    trainer: Trainer,
    slot_count: int = 0,
    deadline_seconds: float = math.inf,
) -> FloatArray:
    """Return the flat sum of the gradients of `units`, each over `window_count` random windows.

    A unit's gradient depends on that unit alone, and its L2 norm is at most `clip_norm`. Examples
    of weight zero pad the work to `slot_count` units. Raises TimeoutError if a batch ends after
    `deadline_seconds` on the monotonic clock.
    """
    arrays = layout.get_arrays(parameters)
    for array in arrays.values():
        array.flags.writeable = False
    gradient = np.zeros(layout.parameter_count, np.float32)
    slots = [*units, *[create_public_site(0)] * (slot_count - len(units))]
    batch_size = max(MAX_CALL_WINDOWS // window_count, 1)
    for start in range(0, len(slots), batch_size):
        batch = slots[start : start + batch_size]
        positions = random.draw_uniform(len(batch) * window_count).reshape(len(batch), -1)
        examples = create_examples(batch, positions)
        examples.weights[max(len(units) - start, 0) :] = 0
        gradients = trainer(arrays, examples, clip_norm)
        for name, total in layout.get_arrays(gradient).items():
            total += gradients[name]
        if time.monotonic() > deadline_seconds:
            raise TimeoutError
    return gradient


def compute_gradient_sum(
    parameters: NamedArrays, examples: Examples, clip_norm: float | None
) -> NamedArrays:
    """The default `Trainer`. The loss is the weighted sum of each hour's pinball losses."""
    outputs, layer_inputs = compute_outputs(parameters, examples.inputs, examples.trunk_inputs)
    output_errors = (outputs > examples.targets[..., None]) - QUANTILE_LEVELS
    output_errors *= examples.weights[..., None]
    errors = compute_layer_errors(parameters, layer_inputs, output_errors)
    count = len(examples.inputs)
    factors = np.ones(count, np.float32)
    if clip_norm is not None:
        squares = [_compute_squared_norms(errors[n], layer_inputs[n], count) for n in errors]
        factors = clip_norm / np.maximum(np.sqrt(np.sum(squares, axis=0)), clip_norm)
    gradients = {}
    for name, error in errors.items():
        row_factors = np.repeat(factors, len(error) // count)
        # An example that overflows adds zero. A NaN sum would reveal that it was sampled.
        is_invalid = ~(row_factors > 0)
        row_factors[is_invalid] = error[is_invalid] = layer_inputs[name][is_invalid] = 0
        gradients[f"{name}.weight"] = (error * row_factors[:, None]).T @ layer_inputs[name]
        gradients[f"{name}.bias"] = row_factors @ error
    return gradients


def _compute_squared_norms(errors: FloatArray, inputs: FloatArray, count: int) -> FloatArray:
    """Return the squared norm of each of `count` examples' gradients of one dense layer.

    A gradient `E.T @ X` has the squared norm `sum((E @ E.T) * (X @ X.T))`, so a large one is never
    materialised ("ghost clipping": Li, Tramer, Liang and Hashimoto, ICLR 2022).
    """
    errors, inputs = (array.reshape(count, -1, array.shape[-1]) for array in (errors, inputs))
    row_count, output_count, input_count = *errors.shape[1:], inputs.shape[2]
    squares: FloatArray = np.square(np.ones(row_count, np.float32) @ errors).sum(axis=1)
    if row_count * (output_count + input_count) < output_count * input_count:
        products = (errors @ errors.swapaxes(1, 2)) * (inputs @ inputs.swapaxes(1, 2))
        # The margin covers the rounding error where the rows' gradients cancel each other.
        squares += products.sum(axis=(1, 2)) + 1e-5 * np.abs(products).sum(axis=(1, 2))
    else:
        squares += np.square(errors.swapaxes(1, 2) @ inputs).sum(axis=(1, 2))
    return squares
