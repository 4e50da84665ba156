"""A linear integrity tag that aggregators cannot forge.

A tag is `TAG_LENGTH` inner products of the update with secret per-round vectors, plus a
per-operator pad, modulo the plaintext prime. Tags add like the updates, so the tag of a sum shows
that each listed contributor was added once and nothing else was. Each vector is the tensor product
of two short ones, which avoids expanding a random value per coordinate. An altered sum passes one
inner product with probability about 2**-29, and all five with about 2**-145.
"""

from collections.abc import Iterable

import numpy as np
from numpy.typing import NDArray

from cerise.crypto.sampling import RandomStream, derive_seed
from cerise.crypto.threshold import center_residues
from cerise.jit import compile_kernel

TAG_LENGTH = 5
_ROW_LENGTH = 2048
_FACTOR_BITS = 30


def compute_tag(
    round_seed: bytes,
    modulus: int,
    values: NDArray[np.int32],
    saturated_count: int,
    contributors: Iterable[int],
) -> NDArray[np.int32]:
    """Return the centered tag of `values`, whose magnitudes are below 2**22."""
    stream = RandomStream(derive_seed("tag vectors", round_seed))
    column_factors = stream.sample_uniform((TAG_LENGTH, _ROW_LENGTH), _FACTOR_BITS)
    row_count = -(-len(values) // _ROW_LENGTH)
    # The extra row holds `saturated_count`.
    row_factors = stream.sample_uniform((row_count + 1, TAG_LENGTH), _FACTOR_BITS)
    row_products = np.full(row_factors.shape, saturated_count, np.int64)
    _multiply_rows(values, column_factors, row_products[:row_count])
    tag = (row_products % modulus * row_factors % modulus).sum(axis=0)
    for operator_index in contributors:
        pad = derive_seed("tag pad", round_seed, operator_index, length=8 * TAG_LENGTH)
        tag += np.frombuffer(pad, np.int64) % modulus
    return center_residues(tag, modulus)


@compile_kernel
def _multiply_rows(
    values: NDArray[np.int32], column_factors: NDArray[np.int32], output: NDArray[np.int64]
) -> None:
    for row_index in range(len(output)):
        row = values[row_index * _ROW_LENGTH : (row_index + 1) * _ROW_LENGTH]
        for tag_index in range(TAG_LENGTH):
            factors = column_factors[tag_index]
            total = 0
            for index in range(len(row)):
                total += row[index] * factors[index]
            output[row_index, tag_index] = total
