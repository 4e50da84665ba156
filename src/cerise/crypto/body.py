"""The body of the hybrid layout: a_i * k + e_i + scale * m_i in Z_(2**32)[X] / (X**n + 1)."""

import numpy as np
from numpy.typing import NDArray

from cerise.crypto.parameters import ParameterSet
from cerise.crypto.sampling import RandomStream, build_gaussian_table, derive_seed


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
        half = parameters.body_degree // 2
        self._twist = np.exp(1j * np.pi * np.arange(half) / (2 * half))
        self._key_spectrum = np.fft.fft((key[:half] + 1j * key[half:]) * self._twist)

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
        half = degree // 2
        stream = RandomStream(derive_seed("body a", self._public_seed, chunk_index))
        blocks = stream.sample_uniform((-(-length // degree), degree), 32)
        spectra = np.fft.fft((blocks[:, :half] + 1j * blocks[:, half:]) * self._twist)
        products = np.fft.ifft(spectra * self._key_spectrum) * self._twist.conj()
        blocks[:, :half] = np.rint(products.real).astype(np.int64)
        blocks[:, half:] = np.rint(products.imag).astype(np.int64)
        return blocks.reshape(-1)[:length]
