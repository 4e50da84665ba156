"""The body of the hybrid layout: a_i * k + e_i + scale * m_i in Z_(2**32)[X] / (X**n + 1).

See Bell et al., "ACORN: Input Validation for Secure Aggregation" (USENIX Security 2023) for
adding under one-time RLWE keys, and Kim, Lee, Seo and Song, "Toward Practical Lattice-Based Proof
of Knowledge from Hint-MLWE" (CRYPTO 2023) for what the sums of keys and errors reveal.
"""

from functools import cache

import numpy as np
from numpy.typing import NDArray

from cerise.crypto.parameters import ParameterSet
from cerise.crypto.sampling import RandomStream, build_gaussian_table, derive_seed
from cerise.jit import compile_kernel

Floats = NDArray[np.float64]


class BodyCipher:
    """Encrypts under one key, or decrypts a sum of bodies under the sum of their keys.

    Products use a float64 FFT, which is exact while the key's coefficients are within
    `MAX_HOLDER_COUNT * encryption_bound`.
    """

    def __init__(
        self, parameters: ParameterSet, public_seed: bytes, key: NDArray[np.int32]
    ) -> None:
        self._parameters = parameters
        self._public_seed = public_seed
        self._twiddles = _build_twiddles(parameters.body_degree)
        spectrum, _ = _transform(key.astype(np.float64), np.empty(len(key)), self._twiddles)
        self._key_spectrum = spectrum / (parameters.body_degree // 2)

    def encrypt_chunk(self, chunk_index: int, message: NDArray[np.int32]) -> NDArray[np.int32]:
        table = build_gaussian_table(self._parameters.encryption_sigma)
        body = RandomStream().sample_symmetric(message.shape, table)
        body += message << self._parameters.body_scale_bits
        body += self.compute_mask(chunk_index, len(message))
        return body

    def decrypt_chunk(
        self, chunk_index: int, body: NDArray[np.int32], output: NDArray[np.int32]
    ) -> float:
        """Write the message to `output`. Return the largest noise as a fraction of the scale."""
        scale_bits = self._parameters.body_scale_bits
        half_scale = 1 << (scale_bits - 1)
        shifted = body - self.compute_mask(chunk_index, len(body))
        shifted += half_scale
        np.right_shift(shifted, scale_bits, out=output)
        shifted &= 2 * half_scale - 1
        largest_noise = max(int(shifted.max()) - half_scale, half_scale - int(shifted.min()))
        return largest_noise / (2 * half_scale)

    def compute_mask(self, chunk_index: int, length: int) -> NDArray[np.int32]:
        """Return the first `length` coefficients of the products a_i * k of one chunk."""
        degree = self._parameters.body_degree
        stream = RandomStream(derive_seed("body a", self._public_seed, chunk_index))
        blocks = stream.sample_uniform((-(-length // degree), degree), 32)
        _multiply_blocks(blocks, self._key_spectrum, self._twiddles)
        return blocks.reshape(-1)[:length]


# A real polynomial modulo X**n + 1 is determined by its remainder modulo X**(n / 2) - i, whose
# real parts are the lower n / 2 coefficients and whose imaginary parts are the upper ones. The
# kernels keep that layout, and transform it in the constant-geometry order of `ring`.


@cache
def _build_twiddles(degree: int) -> Floats:
    """Return the real and imaginary part of each butterfly's factor: (stage_count, 2, n / 4)."""
    # A factor X**m - exp(i * angle) splits into two with the angles angle / 2 and angle / 2 + pi.
    angles, stages = np.array([np.pi / 2]), []
    for _ in range(degree.bit_length() - 2):
        stages.append(np.resize(angles / 2, degree // 4))
        angles = np.stack([angles / 2, angles / 2 + np.pi], axis=1).reshape(-1)
    return np.stack([np.cos(stages), np.sin(stages)], axis=1)


@compile_kernel
def _apply_forward_stage(source: Floats, target: Floats, twiddles: Floats) -> None:
    count = len(source) // 4
    for index in range(count):
        cosine, sine = twiddles[0, index], twiddles[1, index]
        low_real, low_imaginary = source[index], source[np.uint64(2 * count + index)]
        real, imaginary = source[np.uint64(count + index)], source[np.uint64(3 * count + index)]
        real, imaginary = real * cosine - imaginary * sine, real * sine + imaginary * cosine
        target[np.uint64(2 * index)] = low_real + real
        target[np.uint64(2 * index + 1)] = low_real - real
        target[np.uint64(2 * count + 2 * index)] = low_imaginary + imaginary
        target[np.uint64(2 * count + 2 * index + 1)] = low_imaginary - imaginary


@compile_kernel
def _apply_inverse_stage(source: Floats, target: Floats, twiddles: Floats) -> None:
    count = len(source) // 4
    for index in range(count):
        cosine, sine = twiddles[0, index], twiddles[1, index]
        even_real, odd_real = source[np.uint64(2 * index)], source[np.uint64(2 * index + 1)]
        even_imaginary = source[np.uint64(2 * count + 2 * index)]
        odd_imaginary = source[np.uint64(2 * count + 2 * index + 1)]
        real, imaginary = even_real - odd_real, even_imaginary - odd_imaginary
        target[index] = even_real + odd_real
        target[np.uint64(count + index)] = real * cosine + imaginary * sine
        target[np.uint64(2 * count + index)] = even_imaginary + odd_imaginary
        target[np.uint64(3 * count + index)] = imaginary * cosine - real * sine


@compile_kernel
def _transform(source: Floats, target: Floats, twiddles: Floats) -> tuple[Floats, Floats]:
    """Return (FFT of `source`, the other buffer), overwriting both buffers."""
    for stage in range(len(twiddles)):
        _apply_forward_stage(source, target, twiddles[stage])
        source, target = target, source
    return source, target


@compile_kernel
def _multiply_spectra(left: Floats, right: Floats, products: Floats) -> None:
    half = len(left) // 2
    for index in range(half):
        upper = np.uint64(half + index)
        products[index] = left[index] * right[index] - left[upper] * right[upper]
        products[upper] = left[index] * right[upper] + left[upper] * right[index]


@compile_kernel
def _multiply_blocks(blocks: NDArray[np.int32], key_spectrum: Floats, twiddles: Floats) -> None:
    source, target = np.empty(len(key_spectrum)), np.empty(len(key_spectrum))
    for row in range(len(blocks)):
        block = blocks[row]
        for index in range(len(block)):
            source[index] = block[index]
        target, source = _transform(source, target, twiddles)
        _multiply_spectra(target, key_spectrum, source)
        for stage in range(len(twiddles) - 1, -1, -1):
            _apply_inverse_stage(source, target, twiddles[stage])
            source, target = target, source
        for index in range(len(block)):
            block[index] = np.int64(np.rint(source[index]))
