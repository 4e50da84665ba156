"""Cryptographically secure randomness for sampling and for privacy noise."""

import os

import numpy as np
from cryptography.hazmat.primitives.ciphers import Cipher, algorithms, modes
from numpy.typing import NDArray

_BLOCK_LENGTH = 32_768


class SecureRandom:
    """An AES-256-CTR stream. The key comes from the operating system.

    Pass `key` only in simulations that must repeat: whoever knows it can subtract the noise.
    """

    def __init__(self, key: bytes | None = None) -> None:
        cipher = Cipher(algorithms.AES256(key or os.urandom(32)), modes.CTR(bytes(16)))
        self._stream = cipher.encryptor()

    def draw_uniform(self, count: int) -> NDArray[np.float64]:
        """Return `count` values from a grid of 2^52 points, symmetric within (0, 1)."""
        words = np.frombuffer(self._stream.update(bytes(8 * count)), "<u8")
        integers: NDArray[np.int64] = (words >> np.uint64(12)).view(np.int64)
        return (integers + 0.5) * 2.0**-52

    def draw_integers(self, count: int, limit: int | NDArray[np.int64]) -> NDArray[np.int64]:
        """Return `count` integers in [0, limit)."""
        return (self.draw_uniform(count) * limit).astype(np.int64)

    def add_gaussian_noise(self, values: NDArray[np.float32], standard_deviation: float) -> None:
        """Add independent Gaussian noise to the one-dimensional `values`, in place.

        Each sum is formed in float64 and rounded once to float32. The noise's grid is far finer
        than float32's, so the low bits of a result do not reveal the value under it.
        """
        # Imported on use, because aggregators and sites would otherwise load SciPy.
        from scipy.special import ndtri

        for start in range(0, len(values), _BLOCK_LENGTH):
            block = values[start : start + _BLOCK_LENGTH]
            block[:] = block + standard_deviation * ndtri(self.draw_uniform(len(block)))
