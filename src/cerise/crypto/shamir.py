"""Shamir interpolation. The holder at position `i` has the evaluation point `i + 1`.

See Shamir, "How to Share a Secret" (Communications of the ACM, 1979).
"""

import math
import random
from collections.abc import Iterable, Iterator, Mapping, Sequence
from itertools import combinations

import numpy as np

from cerise.crypto.ring import Residues, Ring
from cerise.crypto.sampling import RandomStream

SECRET_POSITION = -1
# 31-bit residues times factors of this width, summed over 2**14 coefficients, fit in int64.
_FINGERPRINT_BITS = 18


def compute_lagrange_factors(positions: Sequence[int], target: int, modulus: int) -> list[int]:
    """Return the factors that map the shares at `positions` to the share at `target`."""
    factors = []
    for position in positions:
        others = [other for other in positions if other != position]
        numerator = math.prod(target - other for other in others)
        denominator = math.prod(position - other for other in others)
        factors.append(numerator * pow(denominator, -1, modulus) % modulus)
    return factors


def interpolate_shares(
    ring: Ring, shares: Mapping[int, Residues], target: int = SECRET_POSITION
) -> Residues:
    """Evaluate the polynomial through `shares` (by position) at `target`."""
    factors = compute_lagrange_factors(list(shares), target, ring.modulus)
    return ring.combine_linearly(factors, list(shares.values()))


def compute_fingerprint(ring: Ring, seed: bytes, share_parts: Iterable[Residues]) -> int:
    """Return a random linear function, chosen by `seed`, of a share that is given in parts.

    Linear functions of shares are shares, so quorums can be compared on one integer per holder.
    An error goes unnoticed with probability 2**-18, so the result only guides a search.
    """
    stream, residues = RandomStream(seed), np.zeros(ring.prime_column.shape, np.int64)
    for part in share_parts:
        blocks = part.reshape(-1, *part.shape[-2:]).astype(np.int64)
        factors = stream.sample_uniform((len(blocks), part.shape[-1], 1), _FINGERPRINT_BITS)
        residues += (blocks @ factors % ring.prime_column).sum(axis=0)
    terms = zip(residues.ravel().tolist(), ring.primes, strict=True)
    return int(sum(residue * (ring.modulus // prime) for residue, prime in terms) % ring.modulus)


def find_consistent_groups(
    shares: Mapping[int, int], threshold: int, modulus: int
) -> Iterator[tuple[int, ...]]:
    """Yield each maximal set of positions whose scalar `shares` lie on one polynomial.

    Sets with spare shares come first, because a spare share confirms them. The order is otherwise
    random, so that a search that starts again tries other sets.
    """
    positions = sorted(shares)
    # threshold + 1 shares lie on one polynomial if their highest divided difference is zero. With
    # each share divided once by its distances to all others, that test needs no inversion.
    scaled_shares = {
        i: shares[i] * pow(math.prod(i - j for j in positions if j != i), -1, modulus) % modulus
        for i in positions
    }

    def is_consistent(subset: Sequence[int]) -> bool:
        omitted = [j for j in positions if j not in subset]
        terms = (scaled_shares[i] * math.prod([i - j for j in omitted]) for i in subset)
        return sum(terms) % modulus == 0

    def extend_quorum(quorum: Sequence[int]) -> tuple[int, ...]:
        return tuple(i for i in positions if i in quorum or is_consistent((*quorum, i)))

    if len(extend_quorum(positions[:threshold])) == len(positions):
        yield tuple(positions)
        return
    confirmed_groups: list[set[int]] = []

    def iterate_unconfirmed_subsets(size: int) -> Iterator[tuple[int, ...]]:
        subsets = list(combinations(positions, size))
        random.shuffle(subsets)
        return (s for s in subsets if not any(group.issuperset(s) for group in confirmed_groups))

    for subset in filter(is_consistent, iterate_unconfirmed_subsets(threshold + 1)):
        group = extend_quorum(subset[:threshold])
        confirmed_groups.append(set(group))
        yield group
    yield from iterate_unconfirmed_subsets(threshold)
