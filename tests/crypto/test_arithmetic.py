"""Ring arithmetic, the body's FFT and PRSS against big-integer references."""

import random
from itertools import combinations

import numpy as np
import pytest
from blake3 import blake3

from cerise.crypto import PARAMETER_SETS
from cerise.crypto.body import BodyCipher
from cerise.crypto.parameters import MAX_HOLDER_COUNT
from cerise.crypto.prss import SeedShare, list_seed_sets
from cerise.crypto.ring import get_ring
from cerise.crypto.sampling import RandomStream, derive_seed
from cerise.crypto.shamir import find_consistent_groups, interpolate_shares
from tests.crypto.reference import convert_to_integers, convert_to_residues, multiply_negacyclic

SMALL_RING = get_ring(PARAMETER_SETS["insecure-test"])


@pytest.mark.parametrize(
    ("name", "is_extreme"), [("secure", False), ("insecure-test", False), ("insecure-test", True)]
)
def test_ring_product_matches_the_reference(name: str, is_extreme: bool) -> None:
    ring, generator = get_ring(PARAMETER_SETS[name]), random.Random(1)
    left, right = (
        [-1 if is_extreme else generator.randrange(ring.modulus) for _ in range(ring.degree)]
        for _ in range(2)
    )
    multiplier = ring.prepare_multiplier(convert_to_residues(ring, left))
    actual = ring.multiply_polynomials(multiplier, convert_to_residues(ring, right))

    expected = multiply_negacyclic(left, right, ring.modulus)
    assert np.array_equal(actual, convert_to_residues(ring, expected))


@pytest.mark.parametrize("exponent", [0, 1, 255, 256, 257, 511, -3])
def test_monomial_multiple_matches_the_reference(exponent: int) -> None:
    ring, generator = SMALL_RING, random.Random(exponent)
    values = [0, -1, *(generator.randrange(ring.modulus) for _ in range(ring.degree - 2))]
    monomial = [0] * ring.degree
    monomial[exponent % ring.degree] = -1 if exponent // ring.degree % 2 else 1
    total = np.zeros((1, len(ring.primes), ring.degree), np.uint32)
    polynomials = convert_to_residues(ring, values)[None]
    ring.add_monomial_multiples(total, polynomials, np.array([[exponent]], np.int32))

    expected = multiply_negacyclic(values, monomial, ring.modulus)
    assert np.array_equal(total[0], convert_to_residues(ring, expected))


@pytest.mark.parametrize("pattern", ["constant", "alternating", "random"])
def test_body_product_is_exact_for_the_largest_key_sum(pattern: str) -> None:
    parameters = PARAMETER_SETS["secure"]
    degree = parameters.body_degree
    signs = {
        "constant": np.ones(degree),
        "alternating": (-1) ** np.arange(degree),
        "random": np.random.default_rng(0).choice([-1, 1], degree),
    }[pattern]
    key = (signs * MAX_HOLDER_COUNT * parameters.encryption_bound).astype(np.int32)
    mask = BodyCipher(parameters, b"seed", key).compute_mask(3, 16 * degree)

    blocks = RandomStream(derive_seed("body a", b"seed", 3)).sample_uniform((16, degree), 32)
    expected = [multiply_negacyclic(block, key.tolist(), 2**32) for block in blocks.tolist()]
    assert mask.view(np.uint32).reshape(16, degree).tolist() == expected


@pytest.mark.parametrize(
    ("holder_count", "threshold"), [(2, 2), (5, 3), (10, 10), (14, 10), (9, 2)]
)
@pytest.mark.parametrize("bit_count", [31, 32, 33, 146, 160])
def test_any_quorum_recovers_the_sum_over_all_seed_sets(
    holder_count: int, threshold: int, bit_count: int
) -> None:
    generator, length = random.Random(bit_count), 4
    seed_sets = combinations(range(holder_count), holder_count - threshold + 1)
    seed_by_set = {members: generator.randbytes(32) for members in seed_sets}
    limb_count = -(-bit_count // 32)
    unused_bits = 32 * limb_count - bit_count
    expected = [0] * length
    for seed in seed_by_set.values():
        stream = RandomStream(blake3(b"label", key=seed).digest())
        for i, limbs in enumerate(stream.sample_uniform((limb_count, length), 32).T.tolist()):
            expected[i] += sum(limb << 32 * j for j, limb in enumerate(limbs)) >> unused_bits

    shares = {}
    for position in generator.sample(range(holder_count), threshold):
        seeds = b"".join(seed_by_set[s] for s in list_seed_sets(holder_count, threshold, position))
        seed_share = SeedShare(holder_count, threshold, position, seeds)
        shares[position] = seed_share.share_uniform(SMALL_RING, b"label", length, bit_count)

    assert convert_to_integers(SMALL_RING, interpolate_shares(SMALL_RING, shares)) == expected
    shares.popitem()
    assert convert_to_integers(SMALL_RING, interpolate_shares(SMALL_RING, shares)) != expected


def test_every_nine_holders_lack_exactly_one_seed() -> None:
    sets_by_position = [set(list_seed_sets(14, 10, position)) for position in range(14)]
    for coalition in combinations(sets_by_position, 9):
        assert len(set().union(*coalition)) == 2001


@pytest.mark.parametrize("wrong_count", range(4))
def test_first_consistent_group_is_the_correct_shares(wrong_count: int) -> None:
    generator, modulus = random.Random(wrong_count), SMALL_RING.modulus
    coefficients = [generator.randrange(modulus) for _ in range(10)]
    shares = {
        i: sum(c * (i + 1) ** power for power, c in enumerate(coefficients)) % modulus
        for i in range(14)
    }
    for position in range(wrong_count):
        shares[position] = generator.randrange(modulus)

    assert next(find_consistent_groups(shares, 10, modulus)) == tuple(range(wrong_count, 14))
