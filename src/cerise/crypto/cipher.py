"""The cryptographic operations of one round, on bytes, for both ciphertext layouts."""

import time
from collections.abc import Collection, Iterable, Iterator, Mapping, Sequence
from typing import Any

import numpy as np
from numpy.typing import NDArray

from cerise.crypto.body import BodyCipher
from cerise.crypto.chunks import HEADER, RESERVED_COUNT, ChunkCodec, ChunkKind
from cerise.crypto.encoding import FixedPointGrid, QuantizedUpdate, UpdateFormat
from cerise.crypto.errors import CiphertextError
from cerise.crypto.keys import KeyShare, PublicKey
from cerise.crypto.opening import OpenedSum, SumOpener, compute_round_tag
from cerise.crypto.proof import create_proof, get_proof_size, verify_proof
from cerise.crypto.sampling import RandomStream, build_gaussian_table
from cerise.crypto.tag import TAG_LENGTH
from cerise.crypto.threshold import decrypt_blocks_partially, encrypt_blocks
from cerise.errors import InputError


class RoundCipher:
    """Encrypts, verifies, adds and decrypts the chunks of one round. Thread-safe.

    Chunks below `threshold_chunk_count` are threshold ciphertexts, each with a proof. A holder
    verifies and adds those itself. The remaining chunks are bodies, which anybody may add.
    """

    def __init__(
        self,
        public_key: PublicKey,
        update_format: UpdateFormat,
        round_number: int,
        parent_digest: bytes,
    ) -> None:
        self.public_key = public_key
        self.update_format = update_format
        self._parameters = public_key.context.parameters
        self.codec = ChunkCodec(public_key, update_format, round_number, parent_digest)
        self.grid = FixedPointGrid(
            update_format, self._parameters.sum_bound, len(public_key.members)
        )
        self.chunk_count = self.codec.chunk_count
        self.threshold_chunk_count = self.codec.threshold_chunk_count
        # The part of the time in `encrypt` that went into proofs, for reports.
        self.proving_seconds = 0.0
        max_block_count = public_key.context.budget.max_block_count
        if self.codec.block_count > max_block_count:
            raise InputError(
                f"parameter_count={update_format.parameter_count} needs {self.codec.block_count} "
                f"blocks, but the flooding noise covers {max_block_count}; use the hybrid layout"
            )

    def quantize(self, values: NDArray[Any]) -> QuantizedUpdate:
        """Clip and round a flat update. Raises `InputError` on NaN, infinity or a wrong shape."""
        return self.grid.quantize_values(values)

    def encrypt(self, update: QuantizedUpdate, key_share: KeyShare) -> Iterator[bytes]:
        """Yield the chunks of a contribution in order, under fresh randomness."""
        self._check_key_share(key_share)
        self._check_update(update)
        codec, parameters = self.codec, self._parameters
        operators = frozenset([key_share.operator_index])
        payload = update.values
        if codec.body_length:
            table = build_gaussian_table(parameters.encryption_sigma)
            payload = RandomStream().sample_symmetric((parameters.body_degree,), table)

        # The cap keeps the total of all members below half of the plaintext modulus.
        count_limit = parameters.primes[0] // (2 * len(self.public_key.members))
        saturated_count = min(update.saturated_count, count_limit)
        message = np.zeros(codec.block_count * codec.block_width, np.int32)
        message[:TAG_LENGTH] = compute_round_tag(
            key_share, codec, update.values, saturated_count, operators
        )
        message[TAG_LENGTH] = saturated_count
        message[RESERVED_COUNT : RESERVED_COUNT + len(payload)] = payload
        blocks = message.reshape(codec.block_count, codec.block_width)

        for index in range(self.threshold_chunk_count):
            header = codec.encode_header(ChunkKind.CONTRIBUTION, index, operators)
            chunk_blocks = blocks[codec.get_block_slice(index)]
            ciphertext, witness = encrypt_blocks(self.public_key, chunk_blocks)
            start_time = time.perf_counter()
            proof = create_proof(self.public_key, header, ciphertext, witness)
            self.proving_seconds += time.perf_counter() - start_time
            yield b"".join((header, ciphertext.c0.data, ciphertext.c1.data, proof))
        if codec.body_length:
            body_cipher = BodyCipher(parameters, codec.round_digest, payload)
            for index in range(self.threshold_chunk_count, self.chunk_count):
                values = update.values[codec.get_body_slice(index)]
                header = codec.encode_header(ChunkKind.CONTRIBUTION, index, operators)
                data = header + body_cipher.encrypt_chunk(index, values).data
                # Nobody else can check a body, and one wrong bit in it aborts the round.
                decrypted = np.empty_like(values)
                body_cipher.decrypt_chunk(index, codec.decode_body(data), decrypted)
                if not np.array_equal(decrypted, values):
                    raise CiphertextError(
                        f"chunk {index} does not decrypt to the update; test this machine's memory"
                    )
                yield data

    def verify_chunk(self, operator_index: int, chunk_index: int, data: bytes) -> None:
        """Raise `CiphertextError` unless `data` is that operator's valid chunk for this round."""
        operators = self.codec.decode_header(ChunkKind.CONTRIBUTION, chunk_index, data)
        if operators != {operator_index}:
            raise CiphertextError(
                f"chunk {chunk_index} names operator {min(operators)}, expected {operator_index}"
            )
        if chunk_index < self.threshold_chunk_count:
            ciphertext = self.codec.decode_ciphertext(chunk_index, data)
            proof = memoryview(data)[-get_proof_size(self._parameters) :]
            verify_proof(self.public_key, bytes(data[: HEADER.size]), ciphertext, proof)

    def add_chunks(self, chunk_index: int, chunks: Iterable[bytes]) -> bytes:
        """Add one chunk of at least `threshold` distinct contributions, one at a time.

        Proofs are not checked here; see `verify_chunk`.
        """
        codec, ring = self.codec, self.public_key.context.ring
        contributors: set[int] = set()
        totals: list[NDArray[Any]] = []
        for data in chunks:
            (operator,) = codec.decode_header(ChunkKind.CONTRIBUTION, chunk_index, data)
            if operator in contributors:
                raise CiphertextError(f"chunk {chunk_index} of operator {operator} appears twice")
            contributors.add(operator)
            if chunk_index < self.threshold_chunk_count:
                ciphertext = codec.decode_ciphertext(chunk_index, data)
                terms = [ciphertext.c0, ciphertext.c1]
                totals = list(map(ring.add_polynomials, totals, terms)) if totals else terms
            elif totals:
                totals[0] += codec.decode_body(data)
            else:
                totals = [codec.decode_body(data).copy()]
        if len(contributors) < self.public_key.threshold:
            raise CiphertextError(
                f"chunk {chunk_index} has {len(contributors)} contributors, below "
                f"threshold={self.public_key.threshold}"
            )
        header = codec.encode_header(ChunkKind.SUM, chunk_index, contributors)
        return b"".join((header, *(total.data for total in totals)))

    def decrypt_partially(self, key_share: KeyShare, chunk_index: int, own_sum: bytes) -> bytes:
        """Return this holder's partial decryption. The same arguments give the same bytes.

        `own_sum` must come from the holder's own `add_chunks` over chunks that passed
        `verify_chunk`, for the one manifest that a quorum endorsed in this round. Decrypting
        anything else can reveal an update or the key.
        """
        self._check_key_share(key_share)
        if not key_share.is_holder:
            raise InputError(f"operator_index={key_share.operator_index} is not a key holder")
        blocks = self.codec.get_block_slice(chunk_index)
        self.codec.decode_header(ChunkKind.SUM, chunk_index, own_sum)
        ciphertext = self.codec.decode_ciphertext(chunk_index, own_sum)
        partial = decrypt_blocks_partially(key_share, ciphertext, blocks.start)
        header = self.codec.encode_header(
            ChunkKind.PARTIAL, chunk_index, [key_share.operator_index]
        )
        return header + partial.tobytes()

    def open_sum(
        self,
        key_share: KeyShare,
        contributors: Collection[int],
        sums: Sequence[bytes],
        partials: Mapping[int, Sequence[bytes]],
        timeout_seconds: float = 10.0,
    ) -> OpenedSum:
        """Return the checked sum of the updates of `contributors`, or raise `DecryptionError`.

        `sums` has every chunk, and `partials` maps an operator index to its partial decryption
        of each threshold chunk. Both may load lazily. If a check fails, other quorums are tried
        for up to `timeout_seconds`.
        """
        self._check_key_share(key_share)
        opener = SumOpener(
            key_share, self.codec, self.grid, frozenset(contributors), sums, partials
        )
        return opener.open_sum(timeout_seconds)

    def _check_key_share(self, key_share: KeyShare) -> None:
        if key_share.public_key.digest != self.public_key.digest:
            raise InputError(
                f"the key share (epoch={key_share.public_key.epoch}) does not belong to this "
                f"round's public key (epoch={self.public_key.epoch})"
            )

    def _check_update(self, update: QuantizedUpdate) -> None:
        values = update.values
        if not (
            values.shape == (self.update_format.parameter_count,)
            and values.dtype == np.int32
            and self.grid.is_within_range(values, 1)
            and self.grid.is_within_norm(values, 1)
        ):
            raise InputError("update is outside this round's grid; create it with quantize()")
