"""The model step that every key holder computes from the decrypted sum, and the model's bytes.

Only correctly rounded elementwise IEEE operations are used (add, multiply, divide, square root),
so every machine obtains identical bytes. There is no reduction, power or fused multiply-add.
"""

import math
import struct
from collections.abc import Iterator, Sequence
from dataclasses import dataclass

import numpy as np
from numpy.typing import NDArray

from cerise.errors import InputError
from cerise.learning.model.layout import FloatArray, ModelLayout, Network, create_initial_parameters
from cerise.learning.model.tensor_file import TensorFormat
from cerise.learning.model.version1 import Version1Layout
from cerise.learning.training.step_size import INITIAL_SOLO_ALLOWANCE, compute_step_size

_SCALARS = struct.Struct("<qd")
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
# These are constants, because all key holders must agree on them.
LEARNING_RATES = {Network.TRUNK: 5e-5, Network.HEAD: 5e-3}


@dataclass(frozen=True)
class ModelState:
    """A published model. Operators train on `parameters`; sites use `average_parameters`."""

    layout: ModelLayout
    step_count: int
    solo_allowance: float
    parameters: FloatArray
    average_parameters: FloatArray
    first_moment: FloatArray
    second_moment: FloatArray


def create_initial_state(layout: ModelLayout, seed: bytes = b"") -> ModelState:
    """Return the parent of the first round. Equal arguments give equal bytes on every machine."""
    parameters = create_initial_parameters(layout, seed)
    zeros = np.zeros_like(parameters)
    return ModelState(layout, 0, INITIAL_SOLO_ALLOWANCE, parameters, parameters, zeros, zeros)


def apply_update_sum(
    state: ModelState, update_sum: NDArray[np.floating], activities: Sequence[float]
) -> ModelState:
    """Return the state after one Adam step on the mean update and one step of the average.

    `activities` has one value for each contributor. If they give no step, `state` is returned.
    """
    layout = state.layout
    if update_sum.shape != (layout.parameter_count,):
        raise InputError(
            f"update_sum has shape {update_sum.shape}; expected ({layout.parameter_count},)"
        )
    fraction, solo_allowance = compute_step_size(activities, state.solo_allowance)
    if fraction == 0:
        return state
    vectors = [vector.copy() for vector in _get_vectors(state)]
    step_count = state.step_count + 1
    # Early steps weigh more, so that the average does not stay at the initial parameters.
    average_weight = max(fraction * (1 - AVERAGE_DECAY), 4 / (step_count + 3))
    for network in Network:
        span, learning_rate = layout.get_network_slice(network), fraction * LEARNING_RATES[network]
        for start in range(span.start, span.stop, _BLOCK_LENGTH):
            block = slice(start, min(start + _BLOCK_LENGTH, span.stop))
            gradient = update_sum[block].astype(np.float32) / np.float32(len(activities))
            blocks = [vector[block] for vector in vectors]
            _step_block(blocks, gradient, step_count, learning_rate, average_weight)
    return ModelState(layout, step_count, solo_allowance, *vectors)


def _step_block(
    vectors: list[FloatArray],
    gradient: FloatArray,
    step_count: int,
    learning_rate: float,
    average_weight: float,
) -> None:
    parameters, average, first_moment, second_moment = vectors
    first_moment += np.float32(1 - FIRST_MOMENT_DECAY) * (gradient - first_moment)
    second_moment += np.float32(1 - SECOND_MOMENT_DECAY) * (gradient * gradient - second_moment)
    step_size = (
        learning_rate
        * math.sqrt(1 - _raise_to_power(SECOND_MOMENT_DECAY, step_count))
        / (1 - _raise_to_power(FIRST_MOMENT_DECAY, step_count))
    )
    denominator = np.sqrt(second_moment) + np.float32(ADAM_EPSILON)
    parameters -= np.float32(step_size) * first_moment / denominator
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
    if isinstance(layout, Version1Layout):
        yield "step_counts", "I64", (2,)
    else:
        yield "step_count", "I64", (1,)
        yield "solo_allowance", "F64", (1,)
    for vector_name in _VECTOR_NAMES:
        for name, shape in layout.list_tensors():
            yield f"{vector_name}/{name}", "F32", shape


_FORMAT = TensorFormat("cerise-training", _list_tensors)


def encode_state(state: ModelState) -> bytes:
    """Return `state` as safetensors, bit-identical on every machine."""
    vectors = [np.ascontiguousarray(vector, "<f4").data for vector in _get_vectors(state)]
    header, _ = _FORMAT.encode_header(state.layout)
    return b"".join([header, _SCALARS.pack(state.step_count, state.solo_allowance), *vectors])


def decode_state(data: bytes | memoryview) -> ModelState:
    """Return a state whose arrays are views of `data`.

    A version 1 file holds a network that is no longer trained, so it stands for the initial state.
    """
    layout, offset = _FORMAT.decode_header(data)
    if isinstance(layout, Version1Layout):
        return create_initial_state(ModelLayout(layout.hidden_width))
    step_count, solo_allowance = _SCALARS.unpack_from(data, offset)
    vectors = np.frombuffer(data, "<f4", offset=offset + _SCALARS.size)
    return ModelState(layout, step_count, solo_allowance, *vectors.reshape(len(_VECTOR_NAMES), -1))
