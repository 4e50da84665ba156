"""Arithmetic in Z_q[X] / (X**N + 1), where q is a product of primes below 2**31.

A polynomial is a uint32 array of shape (prime_count, N) that holds reduced coefficients.
Leading axes are batches. Operations that act per coefficient accept any length in the last axis.
"""

import math
from collections.abc import Sequence
from functools import cache
from typing import Any

import numpy as np
from numpy.typing import NDArray

from cerise.crypto.parameters import ParameterSet
from cerise.crypto.sampling import derive_seed
from cerise.jit import compile_kernel

Residues = NDArray[np.uint32]


class Ring:
    """The ring of one parameter set, with its number-theoretic transform (NTT) tables."""

    def __init__(self, degree: int, primes: tuple[int, ...]) -> None:
        self.degree = degree
        self.primes = primes
        self.modulus = math.prod(primes)
        self.prime_column = np.array(primes, np.uint32)[:, None]
        self._prime_array = np.array(primes, np.uint32)
        roots = [(_find_root(prime, degree), prime) for prime in primes]
        self._forward = np.stack([_build_twiddles(root, prime, degree) for root, prime in roots])
        self._inverse = np.stack(
            [_build_twiddles(pow(root, -1, prime), prime, degree) for root, prime in roots]
        )

    def lift_integers(self, values: NDArray[np.int32]) -> Residues:
        """Return the residues of `values`, whose magnitudes are below every prime."""
        residues = values.view(np.uint32)[..., None, :]
        shifted: Residues = residues + self.prime_column
        np.minimum(shifted, residues, out=shifted)
        return shifted

    def derive_uniform(self, seed: bytes) -> Residues:
        """Expand `seed` to a uniform polynomial with SHAKE-256 and rejection sampling."""
        rows = []
        for prime in self.primes:
            data = derive_seed("uniform polynomial", seed, prime, length=8 * self.degree)
            candidates = np.frombuffer(data, "<u4") >> (32 - prime.bit_length())
            rows.append(candidates[candidates < prime][: self.degree])
        return np.stack(rows)

    def is_reduced(self, residues: Residues) -> bool:
        return bool((residues.max(axis=-1, keepdims=True) < self.prime_column).all())

    def add_polynomials(self, left: Residues, right: Residues) -> Residues:
        return self.combine_linearly([1, 1], [left, right])

    def combine_linearly(self, factors: Sequence[int], terms: Sequence[Residues]) -> Residues:
        """Return the sum of `factors[i] * terms[i]`."""
        total = np.zeros(terms[0].shape, np.uint32)
        batch_shape = (-1, *total.shape[-2:])
        for factor, term in zip(factors, terms, strict=True):
            factor_residues = np.array([factor % prime for prime in self.primes], np.uint32)
            _add_scalar_multiple(
                total.reshape(batch_shape),
                _as_kernel_input(term).reshape(batch_shape),
                factor_residues,
                self._prime_array,
            )
        return total

    def add_monomial_multiples(
        self, totals: Residues, polynomials: Residues, exponents: NDArray[np.int32]
    ) -> None:
        """Add `X**exponents[i, j] * polynomials[j]` to `totals[i]`, for every i and j, in place.

        The arrays may hold only the first primes' residues.
        """
        reduced_exponents = exponents % (2 * self.degree)
        _add_rotations(totals, _as_kernel_input(polynomials), reduced_exponents, self._prime_array)

    def prepare_multiplier(self, polynomial: Residues) -> Residues:
        """Precompute the form of `polynomial` that `multiply_polynomials` takes."""
        spectrum = self.combine_linearly([pow(self.degree, -1, self.modulus)], [polynomial])
        for index, prime in enumerate(self._prime_array):
            scratch = np.empty(self.degree, np.uint32)
            spectrum[index] = _transform(spectrum[index], scratch, self._forward[index], prime)[0]
        return np.stack([spectrum, _compute_quotients(spectrum, self.prime_column)], axis=1)

    def multiply_polynomials(self, multiplier: Residues, polynomials: Residues) -> Residues:
        """Return the product of a prepared `multiplier` and each of `polynomials`."""
        products = np.array(polynomials, order="C")
        batch = products.reshape(-1, len(self.primes), self.degree)
        _multiply_batch(batch, multiplier, self._forward, self._inverse, self._prime_array)
        return products


@cache
def get_ring(parameters: ParameterSet) -> Ring:
    return Ring(parameters.ring_degree, parameters.primes)


def _as_kernel_input(residues: Residues) -> Residues:
    """Return a read-only contiguous view, so that Numba compiles one signature per kernel."""
    view = np.ascontiguousarray(residues).view()
    view.flags.writeable = False
    return view


def _find_root(prime: int, degree: int) -> int:
    """Return a primitive root of unity of order `2 * degree`."""
    roots = (pow(base, (prime - 1) // (2 * degree), prime) for base in range(2, 1000))
    return next(root for root in roots if pow(root, degree, prime) == prime - 1)


def _compute_quotients(factors: NDArray[Any], primes: Residues | int) -> Residues:
    """Return floor(factor * 2**32 / prime), the constant of Shoup's multiplication."""
    return ((factors.astype(np.uint64) << 32) // primes).astype(np.uint32)


def _build_twiddles(root: int, prime: int, degree: int) -> Residues:
    """Return the factor and Shoup quotient of each butterfly: (stage_count, 2, degree / 2)."""
    stage_count = degree.bit_length() - 1
    # Powers of `root` in bit-reversed order of their exponents.
    powers = np.ones(1, np.uint64)
    for stage in range(stage_count):
        powers = np.concatenate([powers, powers * pow(root, degree >> (stage + 1), prime) % prime])
    stages = [np.resize(powers[1 << i : 2 << i], degree // 2) for i in range(stage_count)]
    factors = np.stack(stages).astype(np.uint32)
    return np.stack([factors, _compute_quotients(factors, prime)], axis=1)


@compile_kernel
def _reduce_once(value: Any, prime: Any) -> Any:
    return min(np.uint32(value), np.uint32(value - prime))


@compile_kernel
def _multiply_shoup(value: Any, factor: Any, quotient: Any, prime: Any) -> Any:
    estimate = (np.uint64(value) * np.uint64(quotient)) >> np.uint64(32)
    return _reduce_once(value * factor - estimate * prime, prime)


@compile_kernel
def _apply_forward_stage(
    source: Residues, target: Residues, twiddles: Residues, prime: Any
) -> None:
    half = len(source) // 2
    for index in range(half):
        low, high = source[index], source[np.uint64(half + index)]
        product = _multiply_shoup(high, twiddles[0, index], twiddles[1, index], prime)
        target[np.uint64(2 * index)] = _reduce_once(low + product, prime)
        target[np.uint64(2 * index + 1)] = _reduce_once(low + prime - product, prime)


@compile_kernel
def _apply_inverse_stage(
    source: Residues, target: Residues, twiddles: Residues, prime: Any
) -> None:
    half = len(source) // 2
    for index in range(half):
        even, odd = source[np.uint64(2 * index)], source[np.uint64(2 * index + 1)]
        difference = np.uint32(even + prime - odd)
        product = _multiply_shoup(difference, twiddles[0, index], twiddles[1, index], prime)
        target[index] = _reduce_once(even + odd, prime)
        target[np.uint64(half + index)] = product


@compile_kernel
def _transform(
    source: Residues, target: Residues, twiddles: Residues, prime: Any
) -> tuple[Residues, Residues]:
    """Return (NTT of `source`, the other buffer), overwriting both buffers.

    In the constant-geometry order every stage is one loop over N / 2 butterflies. LLVM vectorizes
    that loop if its indexes are unsigned, which removes Numba's test for negative ones.
    """
    for stage in range(len(twiddles)):
        _apply_forward_stage(source, target, twiddles[stage], prime)
        source, target = target, source
    return source, target


@compile_kernel
def _transform_back(source: Residues, target: Residues, twiddles: Residues, prime: Any) -> None:
    """Undo `_transform` up to a factor of N. The result is in `_transform`'s input buffer."""
    for stage in range(len(twiddles) - 1, -1, -1):
        _apply_inverse_stage(source, target, twiddles[stage], prime)
        source, target = target, source


@compile_kernel
def _multiply_batch(
    batch: Residues, multiplier: Residues, forward: Residues, inverse: Residues, primes: Residues
) -> None:
    scratch = np.empty(batch.shape[2], np.uint32)
    # The prime is the outer loop so that its tables stay in the cache for the whole batch.
    for prime_index in range(len(primes)):
        prime = primes[prime_index]
        factors, quotients = multiplier[prime_index, 0], multiplier[prime_index, 1]
        for row in range(len(batch)):
            values, other = _transform(
                batch[row, prime_index], scratch, forward[prime_index], prime
            )
            for index in range(len(values)):
                values[index] = _multiply_shoup(
                    values[index], factors[index], quotients[index], prime
                )
            _transform_back(values, other, inverse[prime_index], prime)


@compile_kernel
def _add_scalar_multiple(
    totals: Residues, terms: Residues, factors: Residues, primes: Residues
) -> None:
    for row in range(len(totals)):
        for prime_index in range(len(primes)):
            prime, factor = primes[prime_index], factors[prime_index]
            quotient = np.uint32((np.uint64(factor) << np.uint64(32)) // np.uint64(prime))
            total, term = totals[row, prime_index], terms[row, prime_index]
            for index in range(len(total)):
                product = _multiply_shoup(term[index], factor, quotient, prime)
                total[index] = _reduce_once(total[index] + product, prime)


@compile_kernel
def _add_signed(total: Residues, term: Residues, is_negated: bool, prime: Any) -> None:
    for index in range(len(total)):
        addend = np.uint32(prime - term[index]) if is_negated else term[index]
        total[index] = _reduce_once(total[index] + addend, prime)


@compile_kernel
def _add_rotations(
    totals: Residues, polynomials: Residues, exponents: NDArray[np.int32], primes: Residues
) -> None:
    degree = totals.shape[2]
    for row in range(len(totals)):
        for prime_index in range(totals.shape[1]):
            total, prime = totals[row, prime_index], primes[prime_index]
            for column in range(len(polynomials)):
                term = polynomials[column, prime_index]
                shift = exponents[row, column] % degree
                is_negated = exponents[row, column] >= degree
                _add_signed(total[shift:], term[: degree - shift], is_negated, prime)
                _add_signed(total[:shift], term[degree - shift :], not is_negated, prime)
