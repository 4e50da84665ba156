"""The compact inference form that sites download: 8-bit weights with one scale per row."""

import math
from collections.abc import Iterator

import numpy as np

from cerise.learning.model.layout import FloatArray, ModelLayout
from cerise.learning.model.tensor_file import TensorFormat
from cerise.learning.training.optimizer import ModelState

_LARGEST_LEVEL = np.float32(127)


def _list_tensors(layout: ModelLayout) -> Iterator[tuple[str, str, tuple[int, ...]]]:
    for name, shape in layout.list_tensors():
        yield f"scale/{name}", "F32", (*shape[:-1], 1)
    for name, shape in layout.list_tensors():
        yield f"level/{name}", "I8", shape


_FORMAT = TensorFormat("cerise-inference", _list_tensors)


def _list_matrices(layout: ModelLayout, parameters: FloatArray) -> list[FloatArray]:
    return [np.atleast_2d(array) for array in layout.get_arrays(parameters).values()]


def encode_compact_model(state: ModelState) -> bytes:
    """Return the inference form of `state` as safetensors, bit-identical on every machine."""
    scale_parts, level_parts = [], []
    for rows in _list_matrices(state.layout, state.average_parameters):
        scales = np.abs(rows).max(axis=1, keepdims=True) / _LARGEST_LEVEL
        np.maximum(scales, np.finfo(np.float32).tiny, out=scales)
        scale_parts.append(scales.astype("<f4").tobytes())
        level_parts.append(np.rint(rows / scales).astype(np.int8).tobytes())
    return b"".join([_FORMAT.encode_header(state.layout)[0], *scale_parts, *level_parts])


def get_compact_size(layout: ModelLayout) -> int:
    """Return the length in bytes of a compact model with this layout."""
    return _FORMAT.encode_header(layout)[1]


def decode_compact_model(data: bytes | memoryview) -> tuple[ModelLayout, FloatArray]:
    """Return the layout and the flat float32 parameters of a compact model."""
    layout, offset = _FORMAT.decode_header(data)
    row_count = sum(math.prod(shape[:-1]) for _, shape in layout.list_tensors())
    scales = np.frombuffer(data, "<f4", row_count, offset)
    parameters = np.frombuffer(data, np.int8, offset=offset + scales.nbytes).astype(np.float32)
    for rows in _list_matrices(layout, parameters):
        rows *= scales[: len(rows), None]
        scales = scales[len(rows) :]
    return layout, parameters
