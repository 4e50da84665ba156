"""Times the cryptography of one round in this thread, and checks that the sum is exact."""

import statistics
import time
from collections import defaultdict
from collections.abc import Callable
from typing import Any, TypeVar

import numpy as np

from cerise.config.training import THRESHOLD
from cerise.crypto import KeyShare, RoundCipher, UpdateFormat, generate_local_key_shares

OPERATOR_COUNT = 14

Result = TypeVar("Result")


def measure_compute(
    update_format: UpdateFormat, parameter_set_name: str, repeat_count: int
) -> dict[str, float]:
    """Return the median time of each stage over `repeat_count` rounds, and the message sizes.

    `compute_seconds` is one quantization and encryption, the addition of all contributions, one
    partial decryption and the opening, each with its serialization. `proof_seconds` is one proof
    and the verification of all contributions.
    """
    key_shares = generate_local_key_shares(range(OPERATOR_COUNT), THRESHOLD, parameter_set_name)
    # An untimed small round loads the kernels and derives the per-epoch values.
    _measure_round(key_shares, UpdateFormat(100, 1.0), 0)
    runs = [_measure_round(key_shares, update_format, 1 + i) for i in range(repeat_count)]
    return {name: round(statistics.median(run[name] for run in runs), 4) for name in runs[0]}


def _measure_round(
    key_shares: dict[int, KeyShare], update_format: UpdateFormat, round_number: int
) -> dict[str, float]:
    seconds: dict[str, float] = defaultdict(float)

    def time_call(stage: str, function: Callable[..., Result], *arguments: Any) -> Result:
        start_time = time.perf_counter()
        result = function(*arguments)
        seconds[stage] += time.perf_counter() - start_time
        return result

    cipher = RoundCipher(key_shares[0].public_key, update_format, round_number, b"")
    generator = np.random.default_rng(round_number)
    expected_sum = np.zeros(update_format.parameter_count, np.int64)
    contributions: list[list[bytes]] = []
    sigma = update_format.norm_bound / (1.1 * update_format.parameter_count**0.5)
    for key_share in key_shares.values():
        values = sigma * generator.standard_normal(len(expected_sum), np.float32)
        update = time_call("quantize", cipher.quantize, values)
        expected_sum += update.values
        contributions.append(time_call("encrypt", list, cipher.encrypt(update, key_share)))
    seconds["prove"] = cipher.proving_seconds
    seconds["encrypt"] -= seconds["prove"]
    for stage in ("quantize", "encrypt", "prove"):
        seconds[stage] /= OPERATOR_COUNT

    for operator_index, chunks in enumerate(contributions):
        for index, chunk in enumerate(chunks):
            time_call("verify", cipher.verify_chunk, operator_index, index, chunk)
    sums = [
        time_call("add", cipher.add_chunks, index, chunks)
        for index, chunks in enumerate(zip(*contributions, strict=True))
    ]
    partials = {
        holder: [
            time_call("partial", cipher.decrypt_partially, key_shares[holder], index, sums[index])
            for index in range(cipher.threshold_chunk_count)
        ]
        for holder in range(THRESHOLD)
    }
    seconds["partial"] /= THRESHOLD
    opened = time_call("open", cipher.open_sum, key_shares[0], key_shares, sums, partials)
    if not np.array_equal(opened.values, expected_sum):
        raise RuntimeError("the opened sum differs from the sum of the quantized updates")
    proof_seconds = seconds["prove"] + seconds["verify"]
    return {
        **{f"{stage}_seconds": value for stage, value in seconds.items()},
        "upload_bytes": sum(map(len, contributions[0])),
        "partial_bytes": sum(map(len, partials[0])),
        "precision_margin_bits": opened.precision_margin_bits,
        "proof_seconds": proof_seconds,
        "compute_seconds": sum(seconds.values()) - proof_seconds,
    }
