"""The derived noise budget, and measured noise against it."""

import math
from dataclasses import replace
from typing import Any

import numpy as np
import pytest

from cerise.config.training import MAX_HOLDER_COUNT, THRESHOLD
from cerise.crypto import MAX_CHUNK_BYTES, PARAMETER_SETS, Layout, RoundCipher, UpdateFormat
from cerise.crypto.chunks import ChunkKind
from cerise.crypto.parameters import derive_noise_budget
from cerise.crypto.sampling import TERNARY_TABLE
from cerise.crypto.shamir import interpolate_shares
from cerise.errors import InputError
from tests.crypto.harness import LAYOUTS, LocalRound, get_key_shares
from tests.crypto.reference import center_value, convert_to_integers, multiply_negacyclic

SECURE = PARAMETER_SETS["secure"]


@pytest.mark.parametrize("holder_count", range(THRESHOLD, MAX_HOLDER_COUNT + 1))
def test_every_configurable_holder_count_has_a_budget(holder_count: int) -> None:
    budget = derive_noise_budget(SECURE, holder_count, THRESHOLD)

    assert 0.25 < budget.noise_bound < 0.5
    assert budget.statistical_security_bits >= 40


@pytest.mark.parametrize(
    ("changes", "message"),
    [
        ({"ring_degree": 4096}, "security table"),
        ({"body_degree": 1024}, "security table"),
        ({"encryption_sigma": 3.2}, "encryption_sigma"),
        ({"key_error_sigma": 1.0}, "key_error_sigma"),
        ({"proof_repetition_count": 9}, "soundness"),
        ({"proof_mask_bits": 24}, "too little slack"),
        ({"primes": SECURE.primes[:5]}, "statistical security"),
        ({"body_scale_bits": 9}, "body noise"),
    ],
)
def test_parameter_set_that_misses_a_requirement_is_refused(
    changes: dict[str, Any], message: str
) -> None:
    with pytest.raises(InputError, match=message):
        derive_noise_budget(replace(SECURE, **changes), 14, 10)


@pytest.mark.parametrize(("holder_count", "threshold"), [(9, 10), (14, 1), (33, 33), (19, 10)])
def test_unsupported_holder_count_is_refused(holder_count: int, threshold: int) -> None:
    with pytest.raises(InputError, match=f"threshold={threshold}"):
        derive_noise_budget(SECURE, holder_count, threshold)


def test_model_beyond_the_flooding_budget_is_refused() -> None:
    public_key = get_key_shares(name="secure")[0].public_key
    RoundCipher(public_key, UpdateFormat(30_000_000, 1.0, layout="direct"), 1, b"")
    with pytest.raises(InputError, match="flooding noise covers"):
        RoundCipher(public_key, UpdateFormat(50_000_000, 1.0, layout="direct"), 1, b"")


@pytest.mark.parametrize(
    ("layout", "parameter_count", "max_total_bytes"),
    [("hybrid", 3_000_000, 13.5e6), ("hybrid", 200_000_000, 802e6), ("direct", 30_000_000, 1.8e9)],
)
def test_upload_of_any_size_is_split_into_bounded_chunks(
    layout: Layout, parameter_count: int, max_total_bytes: float
) -> None:
    public_key = get_key_shares(name="secure")[0].public_key
    cipher = RoundCipher(public_key, UpdateFormat(parameter_count, 1.0, layout=layout), 1, b"")
    sizes = [
        cipher.codec.get_size(ChunkKind.CONTRIBUTION, index) for index in range(cipher.chunk_count)
    ]

    assert max(sizes) <= MAX_CHUNK_BYTES
    assert 4 * parameter_count < sum(sizes) <= max_total_bytes


@pytest.mark.parametrize("layout", LAYOUTS)
def test_measured_noise_is_within_the_stated_bounds(layout: Layout) -> None:
    key_shares = get_key_shares(name="secure")
    local_round = LocalRound(key_shares, UpdateFormat(8000, 1.0, layout=layout))
    local_round.verify_contributions()
    local_round.decrypt_partially(range(4, 14))
    context, codec = local_round.public_key.context, local_round.cipher.codec
    ring, budget = context.ring, context.budget
    ciphertext = codec.decode_ciphertext(0, local_round.sums[0])
    c0 = convert_to_integers(ring, ciphertext.c0[0])

    # The test rebuilds the secret key, which no process ever does, to separate the two noises.
    label = context.derive_label("secret")
    shares = {
        i: key_shares[i].seed_share.share_small(ring, label, TERNARY_TABLE) for i in range(10)
    }
    secret = convert_to_integers(ring, interpolate_shares(ring, shares))
    product = multiply_negacyclic(convert_to_integers(ring, ciphertext.c1[0]), secret, ring.modulus)
    doubled = [2 * (left + right) for left, right in zip(c0, product, strict=False)]
    hidden_noise = np.array([float(center_value(value, SECURE.scale)) for value in doubled])
    partials = {i: codec.decode_c0(0, chunks[0])[0] for i, chunks in local_round.partials.items()}
    combined = convert_to_integers(ring, interpolate_shares(ring, partials))
    noise = np.array(
        [
            center_value(2 * a + b, SECURE.scale) / SECURE.scale
            for a, b in zip(c0, combined, strict=True)
        ]
    )

    assert np.std(secret) == pytest.approx(math.sqrt(2002 * 2 / 3), rel=0.1)
    honest_sigma = 2 * 6.4 * math.sqrt(14 * ring.degree * 2002 * (3.2**2 + 2 / 3))
    assert hidden_noise.std() == pytest.approx(honest_sigma, rel=0.15)
    assert math.log2(np.linalg.norm(hidden_noise)) < budget.hidden_noise_bits
    flood_sigma = 2.0**budget.flooding_bits * math.sqrt(2002 / 12) / SECURE.scale
    assert noise.std() == pytest.approx(flood_sigma, rel=0.15)
    assert np.abs(noise).max() < budget.noise_bound
    opened = local_round.open_sum()
    assert np.array_equal(opened.values, local_round.compute_expected_sum())
    assert 1 < opened.precision_margin_bits <= math.log2(0.5 / np.abs(noise).max()) + 1e-6
