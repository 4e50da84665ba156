"""Key derivation, an AES-256-CTR random stream, and samplers that read from it."""

import hashlib
import os
from decimal import Decimal, localcontext
from functools import cache
from itertools import accumulate

import numpy as np
from cryptography.hazmat.primitives.ciphers import Cipher, algorithms, modes
from numpy.typing import NDArray

from cerise.jit import compile_kernel

SEED_BYTES = 32
_ZEROS = memoryview(bytes(1 << 16))
_INITIAL_COUNTER = modes.CTR(bytes(16))
_SAMPLER_BATCH_SIZE = 1 << 13
_MAGNITUDE_MASK = 2**63 - 1


def derive_seed(purpose: str, *parts: bytes | int, length: int = SEED_BYTES) -> bytes:
    """Return SHAKE-256 of an injective encoding of `purpose` and `parts`."""
    shake = hashlib.shake_256()
    for part in (b"cerise/1/" + purpose.encode(), *parts):
        encoded = part.to_bytes(8, "little") if isinstance(part, int) else part
        shake.update(len(encoded).to_bytes(8, "little"))
        shake.update(encoded)
    return shake.digest(length)


class RandomStream:
    """The AES-256-CTR key stream of `seed`, or of a fresh operating-system seed."""

    def __init__(self, seed: bytes | None = None) -> None:
        key = os.urandom(SEED_BYTES) if seed is None else seed
        self._encryptor = Cipher(algorithms.AES256(key), _INITIAL_COUNTER).encryptor()

    def fill_array(self, output: NDArray[np.generic]) -> None:
        """Overwrite the C-contiguous array `output` with random bytes."""
        view = output.data.cast("B")
        for start in range(0, len(view), len(_ZEROS)):
            target = view[start : start + len(_ZEROS)]
            self._encryptor.update_into(_ZEROS[: len(target)], target)

    def sample_uniform(self, shape: tuple[int, ...], bit_count: int) -> NDArray[np.int32]:
        """Return integers uniform in [-2**(bit_count - 1), 2**(bit_count - 1))."""
        values = np.empty(shape, np.int32)
        self.fill_array(values)
        if bit_count < 32:
            values >>= 32 - bit_count
        return values

    def sample_symmetric(
        self, shape: tuple[int, ...], table: NDArray[np.int64]
    ) -> NDArray[np.int32]:
        """Return integers with a random sign and the magnitude distribution of `table`.

        `table[i]` is 2**63 * P(magnitude <= i), so no magnitude exceeds `len(table)`.
        """
        values = np.empty(shape, np.int32)
        flat_values = values.reshape(-1)
        words = np.empty(min(values.size, _SAMPLER_BATCH_SIZE), np.int64)
        for start in range(0, values.size, _SAMPLER_BATCH_SIZE):
            batch = flat_values[start : start + _SAMPLER_BATCH_SIZE]
            self.fill_array(words[: len(batch)])
            _invert_distribution(words, table, batch)
        return values


TERNARY_TABLE = np.array([2**63 // 3], np.int64)


@cache
def build_gaussian_table(sigma: float) -> NDArray[np.int64]:
    """Return the `sample_symmetric` table of the discrete Gaussian, to 63 bits.

    Decimal arithmetic gives every machine the same table, which PRSS requires.
    """
    with localcontext(prec=50):
        variance = Decimal(str(sigma)) ** 2
        weights = [
            (2 if magnitude else 1) * (-(magnitude**2) / (2 * variance)).exp()
            for magnitude in range(int(16 * sigma))
        ]
        total = sum(weights)
        thresholds = [round(2**63 * partial / total) for partial in accumulate(weights)]
    return np.array([threshold for threshold in thresholds if threshold < 2**63], np.int64)


@compile_kernel
def _invert_distribution(
    words: NDArray[np.int64], table: NDArray[np.int64], output: NDArray[np.int32]
) -> None:
    # Each sample is compared with every threshold, so timing does not depend on its value.
    # Samples are the inner loop so that it vectorizes; four thresholds share each load and store.
    limits = np.full(-(-len(table) // 4) * 4, _MAGNITUDE_MASK, np.int64)
    limits[: len(table)] = table - 1
    for start in range(0, len(output), 2048):
        batch, results = words[start : start + 2048], output[start : start + 2048]
        results[:] = 0
        for offset in range(0, len(limits), 4):
            first, second, third, fourth = limits[offset : offset + 4]
            for index in range(len(results)):
                uniform = batch[index] & _MAGNITUDE_MASK
                results[index] += (
                    (uniform > first) + (uniform > second) + (uniform > third) + (uniform > fourth)
                )
        for index in range(len(results)):
            sign = batch[index] >> 63
            results[index] = (results[index] ^ sign) - sign
