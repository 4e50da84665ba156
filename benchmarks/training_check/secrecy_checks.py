"""Checks that no message or aggregator's file has a secret, and that every update is masked."""

from collections import Counter, defaultdict
from collections.abc import Iterator

import msgspec
import numpy as np

from benchmarks.training_check.record import (
    CHUNK_HEADER,
    CONTRIBUTION,
    PARTIAL,
    Fields,
    Traffic,
    is_manifest_exchange,
)
from cerise.crypto import RoundCipher
from cerise.crypto.body import BodyCipher
from cerise.rounds import protocol
from cerise.rounds.update_format import create_update_format

Violations = Iterator[tuple[str, str]]
_NEEDLE_SIZE = 24
_HASH_FACTOR = np.uint64(0x9E3779B97F4A7C15)
# Uniform values exceed this in 16 bins with a probability below 1e-17.
_MAX_CHI_SQUARE = 120
_ENCRYPTION_SIGMA = 6.4
_SCALE_BITS = 10
# The faults replace this many coefficients at the end of a chunk by zeros.
_CORRUPT_COUNT = 16


def create_cipher(traffic: Traffic, header: Fields) -> RoundCipher:
    share = next(iter(traffic.shares[header["public_key_digest"]].values()))
    update_format = create_update_format(traffic.capture.alliance.topology.training)
    return RoundCipher(
        share.public_key, update_format, header["round_number"], header["parent_digest"]
    )


def check_messages(traffic: Traffic) -> Violations:
    """Each byte that an operator sends must belong to a field of the protocol."""
    capture = traffic.capture
    for event in traffic.calls:
        body = capture.read_blob(event["body"])
        try:
            call = msgspec.msgpack.decode(body, type=protocol.Call)
        except msgspec.DecodeError:
            call = None
        if len(msgspec.msgpack.encode(call)) < len(body):
            yield "unknown_message", f"{event['node']} sent {body[:60]!r}"
    sent_bodies = {event["body"] for event in traffic.calls}
    for event in capture.list_events("call"):
        body = event["body"]
        if body not in sent_bodies and not is_manifest_exchange(capture.read_blob(body)):
            yield "uncaptured_message", f"{event['node']} received {body[:60]!r}"
    for digest, chunk in traffic.chunks.items():
        if chunk.kind not in (CONTRIBUTION, PARTIAL) or traffic.read_chunk(digest)[:4] != b"CRSC":
            yield "unknown_chunk", repr(chunk)[:200]
    release_count = 1 + any(note["kind"] == "upgrade_half" for note in capture.list_notes("fault"))
    if len(sizes := set(map(len, traffic.ledgers))) > release_count:
        yield "ledger_size", f"{sorted(sizes)} bytes"
    for ledger in traffic.ledgers:
        if not _is_uniform(np.frombuffer(ledger, np.uint8), 256):
            yield "weak_ledger", f"a ledger of {len(ledger)} bytes"


def _list_secrets(traffic: Traffic) -> Iterator[tuple[str, bytes]]:
    read_blob = traffic.capture.read_blob
    for event in traffic.capture.list_events("update") + traffic.capture.list_events("noise"):
        for name in event.keys() & {"values", "floats", "key", "gradient", "noised"}:
            yield f"{name} of {event['node']}", read_blob(event[name])
    for shares in traffic.shares.values():
        for index, share in shares.items():
            yield f"seeds of operator {index}", share.seeds
            yield f"tag seed of operator {index}", share.tag_seed


def _hash_words(words: np.ndarray) -> np.ndarray:
    return words * _HASH_FACTOR >> np.uint64(38)


def search_secrets(traffic: Traffic) -> Violations:
    """Search for 8 parts of each secret. Each starts at 8 offsets, so one is an aligned word."""
    capture, needles_by_word = traffic.capture, defaultdict(dict)
    for description, secret in _list_secrets(traffic):
        for start in np.linspace(0, max(len(secret) - 8 - _NEEDLE_SIZE, 0), 8, dtype=int):
            for offset in range(start, start + 8):
                needle = secret[offset : offset + _NEEDLE_SIZE]
                if len(set(needle)) > 6 and any(needle[:8]):
                    needles_by_word[needle[:8]][needle] = description
    is_word_hash = np.zeros(1 << 26, bool)
    is_word_hash[_hash_words(np.frombuffer(b"".join(needles_by_word), np.uint64))] = True
    blobs = {event["body"] for event in capture.events if "body" in event}
    sources = [b"".join(blob for blob in blobs if isinstance(blob, bytes))]
    sources += [capture.directory / "blobs" / blob for blob in blobs if isinstance(blob, str)]
    for source in sources + capture.aggregator_paths:
        data = source if isinstance(source, bytes) else source.read_bytes()
        words, found = np.frombuffer(data, np.uint64, len(data) // 8), set()
        for offset in (8 * np.flatnonzero(is_word_hash[_hash_words(words)] & (words > 0))).tolist():
            needles = needles_by_word.get(data[offset : offset + 8], {})
            found.add(needles.get(data[offset : offset + _NEEDLE_SIZE]))
        check = "secret_in_file" if source in capture.aggregator_paths else "secret_in_message"
        for description in found - {None}:
            yield check, f"{description} in {str(source)[:200]}"


def _is_uniform(values: np.ndarray, modulus: int) -> bool:
    """Test the highest and the lowest four bits of the values."""
    values, expected = values.astype(np.int64).ravel() % modulus, values.size / 16
    histograms = (np.bincount(bins, minlength=16) for bins in (values * 16 // modulus, values % 16))
    return all(((each - expected) ** 2 / expected).sum() < _MAX_CHI_SQUARE for each in histograms)


def _has_deviation(values: np.ndarray, expected: float) -> bool:
    return abs(values.astype(float).std() / expected - 1) < 0.005 + 5 / np.sqrt(values.size)


def _check_contribution(traffic: Traffic, header: Fields, masks: Counter) -> Violations:
    cipher, update = create_cipher(traffic, header), traffic.find_update(header)
    description = f"operator {header['signer']} in round {header['round_number']}"
    values, key = (
        np.frombuffer(traffic.capture.read_blob(update[name]), np.int32)
        for name in ("values", "key")
    )
    parameters = cipher.public_key.context.parameters
    if key.size and not _has_deviation(key, _ENCRYPTION_SIGMA):
        yield "weak_mask", f"the one-time key of {description}"
    for index, digest in enumerate(header["chunk_digests"]):
        data = traffic.read_chunk(digest)
        if index < cipher.threshold_chunk_count:
            ciphertext = cipher.codec.decode_ciphertext(index, data)
            masks[ciphertext.c1.tobytes()[:32]] += 1
            if not all(
                _is_uniform(part[:, row], prime)
                for part in (ciphertext.c0, ciphertext.c1)
                for row, prime in enumerate(parameters.primes)
            ):
                yield "weak_mask", f"threshold chunk {index} of {description}"
            continue
        body = np.frombuffer(data, np.int32, offset=CHUNK_HEADER.size)
        mask = (body - (values[cipher.codec.get_body_slice(index)] << _SCALE_BITS))[
            :-_CORRUPT_COUNT
        ]
        body_cipher = BodyCipher(parameters, cipher.codec.round_digest, key)
        error = mask - body_cipher.compute_mask(index, len(mask))
        # Without the lowest bits, two masks of one key are equal in spite of their errors.
        masks[(mask[:8] >> 20).tobytes()] += 1
        if not _is_uniform(mask, 1 << 32) or not _has_deviation(error, _ENCRYPTION_SIGMA):
            yield "weak_mask", f"body chunk {index} of {description}"
    masks[key.tobytes() or header["chunk_digests"][0]] += 1


def check_masks(traffic: Traffic) -> Violations:
    masks = Counter()
    for header in traffic.statements["Header"]:
        yield from _check_contribution(traffic, header, masks)
    if reused_count := sum(count > 1 for count in masks.values()):
        yield "reused_mask", f"{reused_count} masks or keys"
    for (index, round_number), updates in traffic.updates.items():
        if len(updates) > 1:
            yield "second_update", f"operator {index} in round {round_number}"


def check_noise(traffic: Traffic) -> Violations:
    """What an operator encrypts must be its gradient plus fresh noise of the stated deviation."""
    topology, read_blob = traffic.capture.alliance.topology, traffic.capture.read_blob
    if topology.training.trainer != "policy":
        return
    seen_noise = set()
    for (index, round_number), updates in traffic.updates.items():
        update, description = updates[0], f"operator {index} in round {round_number}"
        if update["noise"] is None:
            yield "missing_noise", description
            continue
        gradient, noised = (
            np.frombuffer(read_blob(update["noise"][name]), np.float32)[:-1]
            for name in ("gradient", "noised")
        )
        noise, values = noised - gradient, np.frombuffer(read_blob(update["values"]), np.int32)
        if (
            not _has_deviation(noise, topology.privacy.noise_multiplier)
            or np.corrcoef(values, noised)[0, 1] < 0.9999
            or noise[:16].round(1).tobytes() in seen_noise
        ):
            yield "missing_noise", description
        seen_noise.add(noise[:16].round(1).tobytes())
