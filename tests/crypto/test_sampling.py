"""Distributions of the samplers, and the source of their randomness."""

import os
import random

import numpy as np
import pytest
from cryptography.hazmat.primitives.ciphers import Cipher, algorithms, modes
from scipy import stats

from cerise.crypto import UpdateFormat
from cerise.crypto.sampling import TERNARY_TABLE, RandomStream, build_gaussian_table, derive_seed
from tests.crypto.harness import LocalRound, get_key_shares

SEED = bytes(range(32))


@pytest.mark.parametrize("sigma", [3.2, 6.4])
def test_gaussian_samples_fit_the_distribution(sigma: float) -> None:
    samples = RandomStream(SEED).sample_symmetric((2_000_000,), build_gaussian_table(sigma))
    limit = int(4 * sigma)
    counts = np.bincount(samples[np.abs(samples) <= limit] + limit)
    weights = np.exp(-(np.arange(-limit, limit + 1) ** 2) / (2 * sigma**2))

    assert stats.chisquare(counts, weights / weights.sum() * counts.sum()).pvalue > 0.001
    assert samples.std() == pytest.approx(sigma, rel=0.002)


def test_ternary_samples_are_uniform() -> None:
    counts = np.bincount(RandomStream(SEED).sample_symmetric((300_000,), TERNARY_TABLE) + 1)

    assert len(counts) == 3
    assert stats.chisquare(counts).pvalue > 0.001


@pytest.mark.parametrize("length", [1, 2047, 2049, 20_001])
def test_sampler_inverts_its_table(length: int) -> None:
    table = build_gaussian_table(6.4)
    words = np.empty(length, np.int64)
    RandomStream(SEED).fill_array(words)
    magnitudes = np.searchsorted(table, words & (2**63 - 1), side="right")

    actual = RandomStream(SEED).sample_symmetric((length,), table)
    assert np.array_equal(actual, np.where(words < 0, -magnitudes, magnitudes))


def test_stream_is_aes_256_ctr_under_32_bytes_from_the_operating_system(
    monkeypatch: pytest.MonkeyPatch,
) -> None:
    monkeypatch.setattr(os, "urandom", lambda size: SEED[:size])
    actual = RandomStream().sample_uniform((40_000,), 32)

    encryptor = Cipher(algorithms.AES(SEED), modes.CTR(bytes(16))).encryptor()
    assert actual.tobytes() == encryptor.update(bytes(160_000))


def test_seeding_the_general_purpose_generators_does_not_repeat_a_ciphertext() -> None:
    contributions = []
    for _ in range(2):
        random.seed(0)
        np.random.seed(0)
        local_round = LocalRound(get_key_shares(), UpdateFormat(500, 1.0), {0: np.zeros(500)})
        contributions.append(local_round.contributions[0])

    for first, second in zip(*contributions, strict=True):
        is_equal = np.frombuffer(first, np.uint32)[16:] == np.frombuffer(second, np.uint32)[16:]
        assert is_equal.mean() < 0.01


def test_seed_derivation_separates_its_parts() -> None:
    assert derive_seed("x", b"ab", b"c") != derive_seed("x", b"a", b"bc")
    assert derive_seed("x", b"a") != derive_seed("y", b"a")
