"""Polynomial arithmetic on Python integers, independent of the code under test."""

import math
from collections.abc import Sequence

import numpy as np

from cerise.crypto.ring import Residues, Ring


def multiply_negacyclic(left: Sequence[int], right: Sequence[int], modulus: int) -> list[int]:
    """Multiply modulo X**N + 1 with one product of big integers (Kronecker substitution)."""
    degree = len(left)
    width = (2 * modulus.bit_length() + degree.bit_length()) // 8 + 1

    def pack_coefficients(values: Sequence[int]) -> int:
        data = b"".join((value % modulus).to_bytes(width, "little") for value in values)
        return int.from_bytes(data, "little")

    data = (pack_coefficients(left) * pack_coefficients(right)).to_bytes(
        2 * degree * width, "little"
    )
    product = [int.from_bytes(data[i : i + width], "little") for i in range(0, len(data), width)]
    return [(product[i] - product[degree + i]) % modulus for i in range(degree)]


def convert_to_integers(ring: Ring, residues: Residues) -> list[int]:
    """Return the centered coefficients of one polynomial."""
    basis = [ring.modulus // prime * pow(ring.modulus // prime, -1, prime) for prime in ring.primes]
    totals = (sum(map(math.prod, zip(basis, row, strict=True))) for row in residues.T.tolist())
    return [center_value(total, ring.modulus) for total in totals]


def convert_to_residues(ring: Ring, values: Sequence[int]) -> Residues:
    return np.array([[value % prime for value in values] for prime in ring.primes], np.uint32)


def center_value(value: int, modulus: int) -> int:
    return (value + modulus // 2) % modulus - modulus // 2
