"""Searches the frames that a cluster sent, recorded beneath TLS, for what must never be sent."""

import re
from collections import defaultdict
from collections.abc import Iterator, Sequence
from typing import TYPE_CHECKING

import numpy as np
from numpy.typing import NDArray

from cerise.crypto.chunks import HEADER, ChunkKind

if TYPE_CHECKING:
    from tests.rounds.training_cluster import TrainingCluster

# A vector is recognized by this many leading coordinates.
PATTERN_LENGTH = 4
_PAYLOAD_PREFIX_SIZE = 4 * PATTERN_LENGTH


def take_traffic(cluster: "TrainingCluster") -> bytes:
    """Stop recording, and return and delete everything that was recorded."""
    cluster.update_scenario(is_recording=False)
    paths = sorted(cluster.path.glob("nodes/*/traffic"))
    traffic = b"".join(path.read_bytes() for path in paths)
    for path in paths:
        path.unlink()
    return traffic


def _iterate_chunks(traffic: bytes, kind: ChunkKind) -> Iterator[tuple[int, int, int, bytes]]:
    """Yield the round, the index, the operator mask and the first payload bytes of each chunk."""
    for match in re.finditer(b"CRSC\x01\x00", traffic):
        _, _, actual_kind, index, mask, _, round_number, _ = HEADER.unpack_from(
            traffic, match.start()
        )
        if actual_kind == kind:
            start = match.start() + HEADER.size
            yield round_number, index, mask, traffic[start : start + _PAYLOAD_PREFIX_SIZE]


def find_partial_decryptions(traffic: bytes) -> dict[tuple[int, int, int], set[bytes]]:
    """Return the distinct partial decryptions by round, chunk index and holder."""
    partials = defaultdict(set)
    for round_number, index, mask, prefix in _iterate_chunks(traffic, ChunkKind.PARTIAL):
        partials[round_number, index, mask].add(prefix)
    return partials


def _compute_small_sums(vectors: Sequence[NDArray[np.generic]], minimum_count: int) -> NDArray:
    """Return the leading coordinates of the sum of every subset of fewer than 10 `vectors`."""
    sums = np.zeros((1, PATTERN_LENGTH), vectors[0].dtype)
    counts = np.zeros(1, int)
    for vector in vectors:
        sums = np.concatenate([sums, sums + vector[:PATTERN_LENGTH]])
        counts = np.concatenate([counts, counts + 1])
    return sums[(minimum_count <= counts) & (counts < 10)]


def _contains_any(traffic: bytes, patterns: NDArray[np.generic]) -> bool:
    """Return whether the bytes of any row of `patterns` occur in `traffic`, at any alignment."""
    rows = {row.tobytes() for row in patterns}
    row_size = patterns[0].nbytes
    # A table of the patterns' first three bytes leaves few offsets to compare.
    is_candidate = np.zeros(1 << 24, bool)
    is_candidate[[int.from_bytes(row[:3], "little") for row in rows]] = True
    words = np.ndarray((len(traffic) - row_size,), "<u4", traffic, strides=(1,))
    offsets = np.flatnonzero(is_candidate[words & 0xFFFFFF])
    return any(traffic[offset : offset + row_size] in rows for offset in offsets.tolist())


def find_leaks(
    traffic: bytes, updates: Sequence[NDArray[np.float32]], quantized: Sequence[NDArray[np.int32]]
) -> set[str]:
    """Return the kinds of leak in one round's `traffic`, given every operator's true update."""
    leaks = set()
    for vectors, wider_type in ((updates, np.float64), (quantized, np.int64)):
        for typed in (vectors, [vector.astype(wider_type) for vector in vectors]):
            if _contains_any(traffic, np.array([vector[:PATTERN_LENGTH] for vector in typed])):
                leaks.add("plaintext update")
            if _contains_any(traffic, _compute_small_sums(typed, 2)):
                leaks.add("plaintext partial sum")

    bodies = defaultdict(dict)
    for _, index, mask, prefix in _iterate_chunks(traffic, ChunkKind.CONTRIBUTION):
        if index > 0:
            bodies[index][mask] = np.frombuffer(prefix, np.int32)
    is_labelled_small = any(
        mask.bit_count() < 10 for _, _, mask, _ in _iterate_chunks(traffic, ChunkKind.SUM)
    )
    if is_labelled_small or any(
        _contains_any(traffic, _compute_small_sums(list(by_operator.values()), 2))
        for by_operator in bodies.values()
    ):
        leaks.add("encrypted partial sum")

    if any(len(distinct) > 1 for distinct in find_partial_decryptions(traffic).values()):
        leaks.add("second decrypted manifest")
    return leaks
