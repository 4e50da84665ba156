"""The model step that every key holder computes from the decrypted sum, and the model's bytes.

Only correctly rounded elementwise IEEE operations are used (add, multiply, divide, square root),
so every machine obtains identical bytes. There is no reduction, power or fused multiply-add.
"""

import math
from collections.abc import Iterator
from dataclasses import dataclass, replace

import numpy as np
from numpy.typing import NDArray

from cerise.errors import InputError
from cerise.learning.model.layout import FloatArray, ModelLayout, Network, create_initial_parameters
from cerise.learning.model.tensor_file import TensorFormat
from cerise.learning.model.version1 import Version1Layout

_VECTOR_NAMES = ("weights", "average", "first_moment", "second_moment")
# Blocks of this many coordinates keep the temporaries of a step in the processor's cache.
_BLOCK_LENGTH = 32_768

FIRST_MOMENT_DECAY = 0.9
SECOND_MOMENT_DECAY = 0.99
ADAM_EPSILON = 1e-9
AVERAGE_DECAY = 0.95
# Smaller magnitudes become zero. Decay would otherwise reach subnormal numbers, which are slow
# and which a process in flush-to-zero mode rounds differently.
_SMALLEST_MAGNITUDE = np.float32(1e-18)


@dataclass(frozen=True)
class StepSettings:
    """Optimizer settings of one network. They are constants, as all key holders must agree."""

    learning_rate: float
    weight_decay: float


STEP_SETTINGS = {
    Network.TRUNK: StepSettings(learning_rate=5e-5, weight_decay=0.0),
    Network.HEAD: StepSettings(learning_rate=5e-3, weight_decay=0.0),
}


@dataclass(frozen=True)
class ModelState:
    """A published model. Operators train on `parameters`; sites use `average_parameters`."""

    layout: ModelLayout
    step_counts: tuple[int, ...]
    parameters: FloatArray
    average_parameters: FloatArray
    first_moment: FloatArray
    second_moment: FloatArray


def create_initial_state(layout: ModelLayout, seed: bytes = b"") -> ModelState:
    """Return the parent of the first round. Equal arguments give equal bytes on every machine."""
    parameters = create_initial_parameters(layout, seed)
    zeros = np.zeros_like(parameters)
    return ModelState(layout, (0,) * len(Network), parameters, parameters, zeros, zeros)


def apply_update_sum(
    state: ModelState,
    update_sum: NDArray[np.floating],
    contributor_count: int,
) -> ModelState:
    """Return the state after one Adam step on the mean update and one step of the average.

    The contributors' mean step weight scales the learning rate. A network for which nobody had
    training examples stays unchanged.
    """
    layout = state.layout
    if update_sum.shape != (layout.update_length,):
        raise InputError(
            f"update_sum has shape {update_sum.shape}; expected ({layout.update_length},)"
        )
    vectors = [vector.copy() for vector in _get_vectors(state)]
    step_counts = list(state.step_counts)
    for index, network in enumerate(Network):
        weight_sum = float(update_sum[layout.get_weight_index(network)])
        if weight_sum <= 0:
            continue
        step_fraction = min(1.0, weight_sum / contributor_count / layout.full_step_weight)
        settings = STEP_SETTINGS[network]
        settings = replace(settings, learning_rate=step_fraction * settings.learning_rate)
        step_counts[index] += 1
        span = layout.get_network_slice(network)
        for start in range(span.start, span.stop, _BLOCK_LENGTH):
            block = slice(start, min(start + _BLOCK_LENGTH, span.stop))
            gradient = update_sum[block].astype(np.float32) / np.float32(contributor_count)
            _step_block(
                [vector[block] for vector in vectors],
                gradient,
                step_counts[index],
                settings,
            )
    return ModelState(layout, tuple(step_counts), *vectors)


def _step_block(
    vectors: list[FloatArray], gradient: FloatArray, step_count: int, settings: StepSettings
) -> None:
    parameters, average, first_moment, second_moment = vectors
    first_moment += np.float32(1 - FIRST_MOMENT_DECAY) * (gradient - first_moment)
    second_moment += np.float32(1 - SECOND_MOMENT_DECAY) * (gradient * gradient - second_moment)
    step_size = (
        settings.learning_rate
        * math.sqrt(1 - _raise_to_power(SECOND_MOMENT_DECAY, step_count))
        / (1 - _raise_to_power(FIRST_MOMENT_DECAY, step_count))
    )
    parameters *= np.float32(1 - settings.learning_rate * settings.weight_decay)
    denominator = np.sqrt(second_moment) + np.float32(ADAM_EPSILON)
    parameters -= np.float32(step_size) * first_moment / denominator
    # Early steps weigh more, so that the average does not stay at the initial parameters.
    average_weight = max(1 - AVERAGE_DECAY, 4 / (step_count + 3))
    average += np.float32(average_weight) * (parameters - average)
    for vector in vectors:
        vector *= np.abs(vector) >= _SMALLEST_MAGNITUDE


def _raise_to_power(base: float, exponent: int) -> float:
    """Square and multiply. The C library's `pow` may round differently on another machine."""
    result = 1.0
    while exponent:
        if exponent & 1:
            result *= base
        base *= base
        exponent >>= 1
    return result


def _get_vectors(state: ModelState) -> list[FloatArray]:
    return [state.parameters, state.average_parameters, state.first_moment, state.second_moment]


def _list_tensors(layout: ModelLayout) -> Iterator[tuple[str, str, tuple[int, ...]]]:
    yield "step_counts", "I64", (len(Network),)
    for vector_name in _VECTOR_NAMES:
        for name, shape in layout.list_tensors():
            yield f"{vector_name}/{name}", "F32", shape


_FORMAT = TensorFormat("cerise-training", _list_tensors)


def encode_state(state: ModelState) -> bytes:
    """Return `state` as safetensors, bit-identical on every machine."""
    vectors = [np.ascontiguousarray(vector, "<f4").data for vector in _get_vectors(state)]
    header, _ = _FORMAT.encode_header(state.layout)
    return b"".join([header, np.array(state.step_counts, "<i8").data, *vectors])


def decode_state(data: bytes | memoryview) -> ModelState:
    """Return a state whose arrays are views of `data`.

    A version 1 file holds a network that is no longer trained, so it stands for the initial state.
    """
    layout, offset = _FORMAT.decode_header(data)
    if isinstance(layout, Version1Layout):
        return create_initial_state(ModelLayout(layout.hidden_width))
    step_counts = np.frombuffer(data, "<i8", len(Network), offset)
    vectors = np.frombuffer(data, "<f4", offset=offset + step_counts.nbytes)
    return ModelState(layout, tuple(step_counts.tolist()), *vectors.reshape(len(_VECTOR_NAMES), -1))
