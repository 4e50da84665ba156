"""Pseudorandom secret sharing (PRSS) of small polynomials.

Every set A of `holder_count - threshold + 1` holders has one seed, which expands to a small
polynomial x_A for each label. Holder j computes sum(x_A * f_A(j)) over its sets, where f_A is 1
at 0 and 0 at each holder outside A. That is a Shamir share of sum(x_A). Any `threshold - 1`
holders lack the seed of exactly one set.

See Cramer, Damgård and Ishai, "Share Conversion, Pseudorandom Secret-Sharing and Applications to
Secure Computation" (TCC 2005).
"""

import math
from collections.abc import Callable
from dataclasses import dataclass, field
from functools import lru_cache
from itertools import combinations

import numpy as np
from blake3 import blake3
from numpy.typing import NDArray

from cerise.crypto.ring import Residues, Ring
from cerise.crypto.sampling import SEED_BYTES, RandomStream
from cerise.jit import compile_kernel

_LIMB_BITS = 32


def list_seed_sets(holder_count: int, threshold: int, position: int) -> list[tuple[int, ...]]:
    """Return the sets that contain `position`, in the order of that holder's seeds."""
    seed_sets = combinations(range(holder_count), holder_count - threshold + 1)
    return [members for members in seed_sets if position in members]


@dataclass(frozen=True)
class _Weights:
    """f_A(j) = numerator / denominator * sum(pieces[A, i] * 2**(i * piece_bits))."""

    pieces: NDArray[np.int32]
    piece_bits: int
    numerator: int
    denominator: int


@lru_cache(maxsize=64)
def _compute_weights(holder_count: int, threshold: int, position: int) -> _Weights:
    # Over a common denominator the weights are integers of about 33 bits at 10 of 14. Two pieces
    # of each replace one residue per prime, and the sums need no modular reduction.
    weights = [
        math.prod(i + 1 if i in members else i - position for i in range(holder_count))
        for members in list_seed_sets(holder_count, threshold, position)
    ]
    divisor = math.gcd(*weights)
    weights = [weight // divisor for weight in weights]
    # The sum over all sets of limb * piece must fit in int64.
    piece_bits = 63 - _LIMB_BITS - len(weights).bit_length()
    shifts = range(0, max(map(abs, weights)).bit_length(), piece_bits)
    pieces = [
        [(abs(weight) >> shift) % 2**piece_bits * (-1 if weight < 0 else 1) for shift in shifts]
        for weight in weights
    ]
    return _Weights(np.array(pieces, np.int32), piece_bits, divisor, math.factorial(holder_count))


@dataclass(frozen=True)
class SeedShare:
    """The seeds of one holder, concatenated in `list_seed_sets` order."""

    holder_count: int
    threshold: int
    position: int
    seeds: bytes = field(repr=False)

    def share_small(self, ring: Ring, label: bytes, table: NDArray[np.int64]) -> Residues:
        """Return a share of a polynomial to which each set adds a sample of `table`."""
        shape = (1, ring.degree)
        return self._share(ring, label, shape, lambda stream: stream.sample_symmetric(shape, table))

    def share_uniform(self, ring: Ring, label: bytes, length: int, bit_count: int) -> Residues:
        """Return a share of `length` values to which each set adds a `bit_count`-bit integer.

        Each term is uniform on 2**bit_count consecutive integers centered near zero.
        """
        limb_count = -(-bit_count // _LIMB_BITS)
        # The lowest limb is the short one, which keeps the range centered to within 2**-32.
        lowest_bits = bit_count - (limb_count - 1) * _LIMB_BITS
        limbs = np.empty((limb_count, length), np.int32)

        def sample_limbs(stream: RandomStream) -> NDArray[np.int32]:
            stream.fill_array(limbs)
            limbs[0] >>= _LIMB_BITS - lowest_bits
            return limbs

        return self._share(ring, label, limbs.shape, sample_limbs, lowest_bits)

    def _share(
        self,
        ring: Ring,
        label: bytes,
        shape: tuple[int, ...],
        sample_limbs: Callable[[RandomStream], NDArray[np.int32]],
        lowest_bits: int = _LIMB_BITS,
    ) -> Residues:
        weights = _compute_weights(self.holder_count, self.threshold, self.position)
        sums = np.zeros((weights.pieces.shape[1], *shape), np.int64)
        for index, pieces in enumerate(weights.pieces):
            seed = self.seeds[index * SEED_BYTES : (index + 1) * SEED_BYTES]
            stream = RandomStream(blake3(label, key=seed).digest())
            _accumulate_limbs(sums, sample_limbs(stream), pieces)
        common_factor = weights.numerator * pow(weights.denominator, -1, ring.modulus)
        limb_shifts = [0, *(lowest_bits + i * _LIMB_BITS for i in range(shape[0] - 1))]
        factors = [
            common_factor << (piece_index * weights.piece_bits + limb_shift)
            for piece_index in range(len(sums))
            for limb_shift in limb_shifts
        ]
        terms = (sums.reshape(-1, 1, shape[1]) % ring.prime_column).astype(np.uint32)
        return ring.combine_linearly(factors, list(terms))


@compile_kernel
def _accumulate_limbs(
    sums: NDArray[np.int64], limbs: NDArray[np.int32], pieces: NDArray[np.int32]
) -> None:
    for limb_index in range(len(limbs)):
        limb = limbs[limb_index]
        for piece_index in range(len(pieces)):
            total, piece = sums[piece_index, limb_index], pieces[piece_index]
            for index in range(len(limb)):
                total[index] += np.int64(limb[index]) * np.int64(piece)
