"""Arrays that gain rows without being copied, because address space for more is reserved."""

import math
from typing import Any

import numpy as np

from cerise.native.buffers import create_sparse_array


def extend_rows(rows: Any, row_count: int, reserved_count: int) -> Any:
    """Return `rows` followed by zeros, with `row_count` rows. `rows` must not be used any more.

    Only an array that this function has not returned, or that outgrows its reserve, is copied.
    """
    row_shape, storage = rows.shape[1:], rows.base
    row_size = math.prod(row_shape)
    if isinstance(storage, np.ndarray) and storage.size >= row_count * row_size:
        return storage.reshape(-1, *row_shape)[:row_count]
    storage = create_sparse_array(max(2 * row_count, reserved_count) * row_size, rows.dtype)
    extended = storage.reshape(-1, *row_shape)[:row_count]
    # As bytes, records are copied ten times faster than by field.
    extended[: len(rows)].view(np.uint8)[:] = rows.view(np.uint8)
    return extended
