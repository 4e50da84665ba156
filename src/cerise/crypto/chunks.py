"""The division of a contribution into chunks, and their wire format.

The threshold layer encrypts a *payload* (the update in the direct layout, the one-time key in the
hybrid layout) after `RESERVED_COUNT` reserved coefficients. Threshold chunks come first, then the
body chunks of the hybrid layout.
"""

import math
import struct
from collections.abc import Iterable
from enum import IntEnum

import numpy as np
from numpy.typing import NDArray

from cerise.crypto.encoding import UpdateFormat
from cerise.crypto.errors import CiphertextError
from cerise.crypto.keys import PublicKey
from cerise.crypto.proof import get_proof_size
from cerise.crypto.ring import Residues
from cerise.crypto.sampling import derive_seed
from cerise.crypto.serialization import FORMAT_VERSION, check_version, decode_residues
from cerise.crypto.tag import TAG_LENGTH
from cerise.crypto.threshold import Ciphertext
from cerise.errors import InputError

MAX_CHUNK_BYTES = 4 << 20
# The tag, then the number of saturated coordinates.
RESERVED_COUNT = TAG_LENGTH + 1
_MAGIC = b"CRSC"
# Magic, version, kind, chunk index, member mask, epoch, round number, round digest.
HEADER = struct.Struct("<4sHHIIQQ32s")


class ChunkKind(IntEnum):
    CONTRIBUTION = 1
    SUM = 2
    PARTIAL = 3


class ChunkCodec:
    """Builds and parses the chunks of one round. Every size follows from the arguments."""

    def __init__(
        self,
        public_key: PublicKey,
        update_format: UpdateFormat,
        round_number: int,
        parent_digest: bytes,
    ) -> None:
        self._public_key = public_key
        self._round_number = round_number
        self._parameters = parameters = public_key.context.parameters
        self._ring = public_key.context.ring
        self.round_digest = derive_seed(
            "round",
            public_key.digest,
            round_number,
            parent_digest,
            update_format.layout.encode(),
            update_format.parameter_count,
            struct.pack("<dd", update_format.norm_bound, update_format.get_coordinate_bound()),
        )
        is_hybrid = update_format.layout == "hybrid"
        self.payload_length = parameters.body_degree if is_hybrid else update_format.parameter_count
        self.body_length = update_format.parameter_count if is_hybrid else 0
        self.block_width = min(parameters.ring_degree, RESERVED_COUNT + self.payload_length)
        self.block_count = -(-(RESERVED_COUNT + self.payload_length) // self.block_width)
        self.threshold_chunk_count = -(-self.block_count // parameters.threshold_blocks_per_chunk)
        self._body_chunk_length = parameters.body_blocks_per_chunk * parameters.body_degree
        body_chunk_count = -(-self.body_length // self._body_chunk_length)
        self.chunk_count = self.threshold_chunk_count + body_chunk_count

    def get_block_slice(self, chunk_index: int) -> slice:
        """Return the blocks of a threshold chunk."""
        if not 0 <= chunk_index < self.threshold_chunk_count:
            raise InputError(
                f"chunk_index={chunk_index} must be below "
                f"threshold_chunk_count={self.threshold_chunk_count}"
            )
        step = self._parameters.threshold_blocks_per_chunk
        return slice(chunk_index * step, min((chunk_index + 1) * step, self.block_count))

    def get_body_slice(self, chunk_index: int) -> slice:
        """Return the coordinates of a body chunk."""
        start = (chunk_index - self.threshold_chunk_count) * self._body_chunk_length
        return slice(start, min(start + self._body_chunk_length, self.body_length))

    def get_size(self, kind: ChunkKind, chunk_index: int) -> int:
        if not 0 <= chunk_index < self.chunk_count:
            raise CiphertextError(
                f"chunk_index={chunk_index} must be below chunk_count={self.chunk_count}"
            )
        if chunk_index >= self.threshold_chunk_count:
            coordinates = self.get_body_slice(chunk_index)
            return HEADER.size + 4 * int(coordinates.stop - coordinates.start)
        c0_shape, c1_shape = self._get_shapes(chunk_index)
        size = HEADER.size + 4 * math.prod(c0_shape)
        if kind is not ChunkKind.PARTIAL:
            size += 4 * math.prod(c1_shape)
        if kind is ChunkKind.CONTRIBUTION:
            size += get_proof_size(self._parameters)
        return size

    def encode_header(self, kind: ChunkKind, chunk_index: int, operators: Iterable[int]) -> bytes:
        members = self._public_key.members
        mask = sum(1 << members.index(operator) for operator in operators)
        fields = (kind, chunk_index, mask, self._public_key.epoch, self._round_number)
        return HEADER.pack(_MAGIC, FORMAT_VERSION, *fields, self.round_digest)

    def decode_header(self, kind: ChunkKind, chunk_index: int, data: bytes) -> frozenset[int]:
        """Check the header and the size of `data`. Return the operators that it names."""
        description = f"{kind.name.lower()} chunk {chunk_index}"
        if len(data) < HEADER.size or data[:4] != _MAGIC:
            raise CiphertextError(f"{description} does not start with a chunk header")
        _, version, actual_kind, actual_index, mask, epoch, round_number, round_digest = (
            HEADER.unpack_from(data)
        )
        check_version(version, description)
        for name, actual, expected in (
            ("epoch", epoch, self._public_key.epoch),
            ("round_number", round_number, self._round_number),
            ("kind", actual_kind, kind.value),
            ("chunk_index", actual_index, chunk_index),
            ("size", len(data), self.get_size(kind, chunk_index)),
        ):
            if actual != expected:
                raise CiphertextError(f"{description} has {name}={actual}, expected {expected}")
        if round_digest != self.round_digest:
            raise CiphertextError(f"{description} is for another key, parent or update format")
        members = self._public_key.members
        operators = frozenset(member for i, member in enumerate(members) if mask >> i & 1)
        if mask >> len(members) or (kind is not ChunkKind.SUM and len(operators) != 1):
            raise CiphertextError(f"{description} has an invalid holder mask {mask:#x}")
        if kind is ChunkKind.SUM and len(operators) < self._public_key.threshold:
            raise CiphertextError(
                f"{description} has {len(operators)} contributors, below "
                f"threshold={self._public_key.threshold}"
            )
        return operators

    def decode_c0(self, chunk_index: int, data: bytes) -> Residues:
        """Return `c0`, or the partial decryption, of a chunk that passed `decode_header`."""
        return self._decode_array(data, HEADER.size, self._get_shapes(chunk_index)[0])

    def decode_ciphertext(self, chunk_index: int, data: bytes) -> Ciphertext:
        """Return the ciphertext of a threshold chunk that passed `decode_header`."""
        c0 = self.decode_c0(chunk_index, data)
        c1_shape = self._get_shapes(chunk_index)[1]
        return Ciphertext(c0, self._decode_array(data, HEADER.size + c0.nbytes, c1_shape))

    def decode_body(self, data: bytes) -> NDArray[np.int32]:
        """Return the coefficients of a body chunk that passed `decode_header`."""
        return np.frombuffer(data, np.int32, offset=HEADER.size)

    def _get_shapes(self, chunk_index: int) -> tuple[tuple[int, ...], tuple[int, ...]]:
        blocks = self.get_block_slice(chunk_index)
        batch_shape = (blocks.stop - blocks.start, len(self._ring.primes))
        return (*batch_shape, self.block_width), (*batch_shape, self._ring.degree)

    def _decode_array(self, data: bytes, offset: int, shape: tuple[int, ...]) -> Residues:
        view = memoryview(data)[offset : offset + 4 * math.prod(shape)]
        return decode_residues(self._ring, view, shape, "threshold chunk")
