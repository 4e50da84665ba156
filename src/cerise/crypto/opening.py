"""Opening a sum: choosing a quorum of partial decryptions and checking what it decrypts."""

import math
import os
import time
from collections.abc import Iterator, Mapping, Sequence
from contextlib import suppress
from dataclasses import dataclass, field

import numpy as np
from numpy.typing import NDArray

from cerise.crypto.body import BodyCipher
from cerise.crypto.chunks import RESERVED_COUNT, ChunkCodec, ChunkKind
from cerise.crypto.encoding import FixedPointGrid
from cerise.crypto.errors import CiphertextError, DecryptionError
from cerise.crypto.keys import KeyShare
from cerise.crypto.ring import Residues
from cerise.crypto.sampling import SEED_BYTES, derive_seed
from cerise.crypto.shamir import compute_fingerprint, find_consistent_groups
from cerise.crypto.tag import TAG_LENGTH, compute_tag
from cerise.crypto.threshold import combine_partials


@dataclass(frozen=True)
class OpenedSum:
    """The exact sum of the quantized updates. The real sum is `values * step`."""

    values: NDArray[np.int32] = field(repr=False)
    step: float
    # The total over all contributors. It is added under encryption, like the updates.
    saturated_count: int
    # log2 of half a grid step over the largest decryption noise.
    precision_margin_bits: float
    # Operators whose partial decryptions are malformed or disagree with the quorum that was used.
    # This is a diagnostic, not proof: colluding holders can make an honest one the outlier.
    wrong_holders: tuple[int, ...]


def compute_round_tag(
    key_share: KeyShare,
    codec: ChunkCodec,
    values: NDArray[np.int32],
    saturated_count: int,
    contributors: frozenset[int],
) -> NDArray[np.int32]:
    round_seed = derive_seed("round tag", key_share.tag_seed, codec.round_digest)
    modulus = key_share.public_key.context.ring.primes[0]
    return compute_tag(round_seed, modulus, values, saturated_count, contributors)


class SumOpener:
    """Opens the sum of one manifest. See `RoundCipher.open_sum` for the arguments."""

    def __init__(
        self,
        key_share: KeyShare,
        codec: ChunkCodec,
        grid: FixedPointGrid,
        contributors: frozenset[int],
        sums: Sequence[bytes],
        partials: Mapping[int, Sequence[bytes]],
    ) -> None:
        self._key_share = key_share
        self._context = key_share.public_key.context
        self._codec = codec
        self._grid = grid
        self._contributors = contributors
        self._sums = sums
        self._partials = partials
        self._chunk_order = list(range(codec.threshold_chunk_count))

    def open_sum(self, timeout_seconds: float) -> OpenedSum:
        deadline = time.monotonic() + timeout_seconds
        context = self._context
        if len(self._sums) != self._codec.chunk_count:
            raise DecryptionError(
                f"got {len(self._sums)} sum chunks, expected {self._codec.chunk_count}"
            )
        fingerprints = self._fingerprint_partials()
        if len(fingerprints) < context.threshold:
            raise DecryptionError(
                f"{len(fingerprints)} well-formed partial decryptions are below "
                f"threshold={context.threshold}; wait for more holders"
            )
        failures = []
        for group in find_consistent_groups(fingerprints, context.threshold, context.ring.modulus):
            wrong_holders = set(self._partials) - {context.holders[i] for i in group}
            try:
                return self._open_with(group[: context.threshold], tuple(sorted(wrong_holders)))
            except DecryptionError as error:
                failures.append(str(error))
            except CiphertextError as error:
                raise DecryptionError(str(error)) from None
            if time.monotonic() > deadline:
                break
        raise DecryptionError(
            f"none of {len(failures)} quorums opens the sum; the first failed because {failures[0]}"
        )

    def _fingerprint_partials(self) -> dict[int, int]:
        """Return the fingerprint of each well-formed partial decryption, by holder position."""
        seed, fingerprints = os.urandom(SEED_BYTES), {}
        for position, holder in enumerate(self._context.holders):
            with suppress(CiphertextError):
                parts = self._read_partial(holder)
                fingerprints[position] = compute_fingerprint(self._context.ring, seed, parts)
        return fingerprints

    def _read_partial(self, holder: int) -> Iterator[Residues]:
        chunks = self._partials.get(holder, ())
        if len(chunks) != self._codec.threshold_chunk_count:
            raise CiphertextError(f"operator {holder} sent {len(chunks)} partial chunks")
        for chunk_index, data in enumerate(chunks):
            if self._codec.decode_header(ChunkKind.PARTIAL, chunk_index, data) != {holder}:
                raise CiphertextError(f"partial chunk {chunk_index} is not from operator {holder}")
            yield self._codec.decode_c0(chunk_index, data)

    def _open_with(self, quorum: Sequence[int], wrong_holders: tuple[int, ...]) -> OpenedSum:
        codec = self._codec
        message, noise = self._decrypt_threshold_chunks(quorum)
        values = message[RESERVED_COUNT : RESERVED_COUNT + codec.payload_length]
        # The tag does not cover the padding, so errors confined to it would go unnoticed.
        if message[RESERVED_COUNT + codec.payload_length :].any():
            raise DecryptionError("the padding of the last block is not zero")
        if codec.body_length:
            self._check_key_sum(values)
            values, body_noise = self._decrypt_body(values)
            noise = max(noise, body_noise)
        saturated_count = int(message[TAG_LENGTH])
        self._check_norm(values)
        self._check_tag(values, saturated_count, message[:TAG_LENGTH])
        margin_bits = math.log2(0.5 / noise) if noise else math.inf
        return OpenedSum(values, self._grid.step, saturated_count, margin_bits, wrong_holders)

    def _read_sum(self, chunk_index: int) -> bytes:
        data = self._sums[chunk_index]
        if self._codec.decode_header(ChunkKind.SUM, chunk_index, data) != self._contributors:
            raise CiphertextError(f"sum chunk {chunk_index} does not list the contributors")
        return data

    def _decrypt_threshold_chunks(self, quorum: Sequence[int]) -> tuple[NDArray[np.int32], float]:
        codec, context = self._codec, self._context
        message = np.empty((codec.block_count, codec.block_width), np.int32)
        largest_noise = 0.0
        for index in self._chunk_order:
            c0 = codec.decode_c0(index, self._read_sum(index))
            partials = {
                i: codec.decode_c0(index, self._partials[context.holders[i]][index]) for i in quorum
            }
            message[codec.get_block_slice(index)], noise = combine_partials(context, c0, partials)
            if noise > context.budget.noise_bound:
                # The next quorum probably fails on the same chunk, so it starts there.
                self._chunk_order.remove(index)
                self._chunk_order.insert(0, index)
                raise DecryptionError(f"the noise in chunk {index} exceeds its bound")
            largest_noise = max(largest_noise, noise)
        return message.reshape(-1), largest_noise

    def _decrypt_body(self, key_sum: NDArray[np.int32]) -> tuple[NDArray[np.int32], float]:
        codec = self._codec
        cipher = BodyCipher(self._context.parameters, codec.round_digest, key_sum)
        values = np.empty(codec.body_length, np.int32)
        noise = max(
            cipher.decrypt_chunk(
                index, codec.decode_body(self._read_sum(index)), values[codec.get_body_slice(index)]
            )
            for index in range(codec.threshold_chunk_count, codec.chunk_count)
        )
        return values, noise

    def _check_key_sum(self, key_sum: NDArray[np.int32]) -> None:
        bound = len(self._contributors) * self._context.parameters.encryption_bound
        if np.abs(key_sum).max() > bound:
            raise DecryptionError(f"a coefficient of the key sum exceeds {bound}")

    def _check_norm(self, values: NDArray[np.int32]) -> None:
        count = len(self._contributors)
        if not self._grid.is_within_range(values, count):
            raise DecryptionError(f"a coordinate exceeds the range of {count} updates")
        if not self._grid.is_within_norm(values, count):
            raise DecryptionError(f"the L2 norm exceeds the bound of {count} updates")

    def _check_tag(
        self, values: NDArray[np.int32], saturated_count: int, tag: NDArray[np.int32]
    ) -> None:
        expected_tag = compute_round_tag(
            self._key_share, self._codec, values, saturated_count, self._contributors
        )
        if not np.array_equal(tag, expected_tag):
            raise DecryptionError("the integrity tag does not match the sum and its contributors")
