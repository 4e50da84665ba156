"""The compact inference form that sites download: 8-bit weights with one scale per row."""

import math
import struct

import numpy as np

from cerise.errors import StorageError
from cerise.learning.model import FloatArray, ModelLayout, Network
from cerise.learning.optimizer import ModelState

COMPACT_MAGIC = b"CRSINFER"
COMPACT_VERSION = 1
_HEADER = struct.Struct("<8sII")
_LARGEST_LEVEL = np.float32(127)


def encode_compact_model(state: ModelState) -> bytes:
    """Return the inference form of `state`. It is bit-identical on every machine."""
    layout = state.layout
    parts = [_HEADER.pack(COMPACT_MAGIC, COMPACT_VERSION, layout.hidden_width)]
    for network in Network:
        for array in layout.get_arrays(state.average_parameters, network).values():
            rows = np.atleast_2d(array)
            scales = np.abs(rows).max(axis=1, keepdims=True) / _LARGEST_LEVEL
            np.maximum(scales, np.finfo(np.float32).tiny, out=scales)
            levels = np.rint(rows / scales).astype(np.int8)
            parts += [scales.astype("<f4").tobytes(), levels.tobytes()]
    return b"".join(parts)


def get_compact_size(layout: ModelLayout) -> int:
    """Return the length in bytes of a compact model with this layout."""
    row_count = sum(math.prod(shape[:-1]) for shape in layout.array_shapes.values())
    return _HEADER.size + layout.parameter_count + 4 * len(Network) * row_count


def decode_compact_model(data: bytes | memoryview) -> tuple[ModelLayout, FloatArray]:
    """Return the layout and the flat float32 parameters of a compact model."""
    if len(data) < _HEADER.size or data[: len(COMPACT_MAGIC)] != COMPACT_MAGIC:
        raise StorageError("the data is not a compact Cerise model")
    _, version, hidden_width = _HEADER.unpack_from(data)
    if version != COMPACT_VERSION:
        raise StorageError(f"compact model version={version} is not supported; upgrade Cerise")
    layout = ModelLayout(hidden_width)
    if len(data) != get_compact_size(layout):
        raise StorageError(
            f"compact model has {len(data)} bytes; expected {get_compact_size(layout)}"
        )
    parameters = np.empty(layout.parameter_count, np.float32)
    offset = _HEADER.size
    for network in Network:
        for array in layout.get_arrays(parameters, network).values():
            rows = np.atleast_2d(array)
            scales = np.frombuffer(data, "<f4", len(rows), offset)
            levels = np.frombuffer(data, np.int8, rows.size, offset + scales.nbytes)
            np.multiply(levels.reshape(rows.shape), scales[:, None], out=rows)
            offset += scales.nbytes + levels.nbytes
    return layout, parameters
