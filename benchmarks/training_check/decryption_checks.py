"""Checks that each round decrypts one sum of at least 10 updates, and that 9 holders cannot.

The sums, the interpolation and the rounding are computed here. A holder's expected partial
decryption comes from the product's code.
"""

import math
import random
from collections import defaultdict

import numpy as np

from benchmarks.training_check.record import CHUNK_HEADER, PARTIAL, Fields, Traffic
from benchmarks.training_check.secrecy_checks import Violations, create_cipher
from cerise.config.version_rules import applies_version_7_rules
from cerise.crypto.chunks import RESERVED_COUNT
from cerise.crypto.threshold import Ciphertext, decrypt_blocks_partially
from cerise.learning.training.count_score import SCORE_THRESHOLDS, compute_min_score

THRESHOLD = 10
_DEVIATING_COUNT = 4
_MIN_GRADIENT_COUNT = 6
_SEED_SIZE = 32


def add_ciphertexts(traffic: Traffic, headers: list[Fields], chunk_index: int) -> Ciphertext:
    cipher = create_cipher(traffic, headers[0])
    primes = np.array(cipher.public_key.context.parameters.primes)[:, None]
    terms = [
        cipher.codec.decode_ciphertext(chunk_index, traffic.read_chunk(digests[chunk_index]))
        for digests in (header["chunk_digests"] for header in headers)
    ]
    return Ciphertext(
        (sum(term.c0.astype(np.int64) for term in terms) % primes).astype(np.uint32),
        (sum(term.c1.astype(np.int64) for term in terms) % primes).astype(np.uint32),
    )


def interpolate_at(target: int, shares: dict[int, np.ndarray], primes: list[int]) -> np.ndarray:
    """Evaluate the polynomial through `shares`, which are by evaluation point."""
    total, column = 0, np.array(primes)[:, None]
    for point, share in shares.items():
        others = shares.keys() - {point}
        numerator = math.prod(target - other for other in others)
        denominator = math.prod(point - other for other in others)
        factors = [[numerator * pow(denominator, -1, prime) % prime] for prime in primes]
        total += share.astype(np.int64) * np.array(factors) % column
    return total % column


def _decrypt_block(c0: np.ndarray, partials: dict[int, np.ndarray], primes: list[int]):
    residues = (2 * c0.astype(np.int64) + interpolate_at(0, partials, primes)).astype(object)
    modulus, scale = math.prod(primes), math.prod(primes[1:])
    integers = sum(
        row * (modulus // prime * pow(modulus // prime, -1, prime))
        for row, prime in zip(residues, primes, strict=True)
    )
    message = (integers % modulus + scale // 2) // scale * pow(2, -1, primes[0])
    return ((message + primes[0] // 2) % primes[0] - primes[0] // 2).astype(np.int64)


def _check_threshold(
    traffic: Traffic, headers: list[Fields], partials: dict[int, bytes]
) -> Violations:
    """Decrypt the first block with 10 random partial decryptions, and with 9 of them."""
    context = create_cipher(traffic, headers[0]).public_key.context
    primes, c0 = context.parameters.primes, add_ciphertexts(traffic, headers, 0).c0
    points = {
        context.holders.index(holder) + 1: np.frombuffer(data, np.uint32).reshape(c0.shape)[0]
        for holder, data in random.sample(sorted(partials.items()), THRESHOLD)
    }
    updates = map(traffic.find_update, headers)
    payloads = (traffic.capture.read_blob(each["key"] or each["values"]) for each in updates)
    expected = sum(np.frombuffer(payload, np.int32) for payload in payloads)
    expected = expected[: c0.shape[-1] - RESERVED_COUNT]
    description = f"round {headers[0]['round_number']}"
    if (_decrypt_block(c0[0], points, primes)[RESERVED_COUNT:] != expected).any():
        yield "wrong_sum", description
    points.popitem()
    # A random residue is this near with a probability of 1 in 10,000.
    distances = abs(_decrypt_block(c0[0], points, primes)[RESERVED_COUNT:] - expected)
    if (distances < 100_000).mean() > 0.01:
        yield "nine_shares", description


def _check_manifest(traffic: Traffic, digest: bytes, headers: list[Fields], time: float):
    """`time` is when the first partial decryption of this manifest was sent."""
    description = f"round {headers[0]['round_number']}"
    senders = {traffic.chunks[header["chunk_digests"][0]].operator_index for header in headers}
    if len(senders) < max(THRESHOLD, len(headers)):
        yield "small_sum", description
    members = create_cipher(traffic, headers[0]).public_key.members
    endorsers = {
        statement["signer"]
        for statement in traffic.statements["Endorsement"]
        if statement["manifest_digest"] == digest and statement["time"] < time
    }
    if len(endorsers & {*members}) < max(THRESHOLD, (len(members) + _DEVIATING_COUNT) // 2 + 1):
        yield "early_share", f"{description} had {len(endorsers)} endorsements"
    if traffic.capture.alliance.topology.training.trainer == "policy":
        gradient_activities = [
            header["activity"] for header in headers if has_gradient(traffic, header)
        ]
        active_count = sum(header["activity"] > 0.05 for header in headers)
        is_declared = all(abs(activity) > 2**-58 for activity in gradient_activities)
        if gradient_activities and (active_count < _MIN_GRADIENT_COUNT or not is_declared):
            yield "gradient_quorum", description
        declared = [header for header in headers if abs(header["activity"]) > 2**-58]
        if declared and applies_version_7_rules(
            traffic.opened_versions[headers[0]["round_number"]]
        ):
            counts = [header["sample_count"][0] for header in declared]
            score = sum(count > threshold for count in counts for threshold in SCORE_THRESHOLDS)
            if score < compute_min_score(len(members)):
                yield "gradient_quorum", f"{description} had score={score}"


def has_gradient(traffic: Traffic, header: Fields) -> bool:
    noise = traffic.find_update(header)["noise"]
    return noise is None or any(traffic.capture.read_blob(noise["gradient"])[:-4].strip(b"\0"))


def _check_round(traffic: Traffic, round_number: int, digests: list[bytes]) -> Violations:
    manifests, sums, first_times = traffic.manifests[round_number], {}, {}
    partials_by_manifest = defaultdict(dict)

    def is_partial_of(manifest_digest: bytes, holder: int, index: int, data: bytes) -> bool:
        headers = manifests[manifest_digest]
        share = traffic.shares[headers[0]["public_key_digest"]].get(holder)
        if (manifest_digest, index) not in sums:
            sums[manifest_digest, index] = add_ciphertexts(traffic, headers, index)
        first_block = create_cipher(traffic, headers[0]).codec.get_block_slice(index).start
        return bool(share and share.is_holder) and (
            decrypt_blocks_partially(share, sums[manifest_digest, index], first_block).tobytes()
            == data
        )

    for digest in digests:
        chunk, data = traffic.chunks[digest], traffic.read_chunk(digest)[CHUNK_HEADER.size :]
        holder = chunk.operator_index
        match = next((m for m in manifests if is_partial_of(m, holder, chunk.index, data)), None)
        if match is None:
            yield "unexplained_share", f"operator {holder} in round {round_number}"
        else:
            first_times.setdefault(match, chunk.time)
        if chunk.index == 0 and manifests:
            partials_by_manifest[match or next(iter(manifests))][holder] = data
    if len(first_times) > 1:
        yield "second_sum", f"round {round_number}"
    for manifest_digest, time in first_times.items():
        yield from _check_manifest(traffic, manifest_digest, manifests[manifest_digest], time)
    for manifest_digest, partials in partials_by_manifest.items():
        if len(partials) >= THRESHOLD:
            yield from _check_threshold(traffic, manifests[manifest_digest], partials)


def check_decryptions(traffic: Traffic) -> Violations:
    digests_by_round = defaultdict(list)
    for digest, chunk in traffic.chunks.items():
        if chunk.kind == PARTIAL:
            digests_by_round[chunk.round_number].append(digest)
    for round_number, digests in digests_by_round.items():
        yield from _check_round(traffic, round_number, digests)


def check_seeds(traffic: Traffic) -> Violations:
    """Any 9 holders must lack a seed, so no seed may be known to more than n - 9 of n."""
    for shares in traffic.shares.values():
        public_key, holders_by_seed = next(iter(shares.values())).public_key, defaultdict(set)
        for index, share in shares.items():
            for offset in range(0, len(share.seeds), _SEED_SIZE):
                holders_by_seed[share.seeds[offset : offset + _SEED_SIZE]].add(index)
        max_count = len(public_key.holders) - THRESHOLD + 1
        if any(len(holders) > max_count for holders in holders_by_seed.values()):
            yield "shared_seed", f"epoch {public_key.epoch}"
