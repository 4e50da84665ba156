"""Versioned MessagePack records and strict parsing of residue arrays."""

import math
from typing import TypeVar

import msgspec
import numpy as np
from blake3 import blake3

from cerise.crypto.errors import CiphertextError, FormatVersionError
from cerise.crypto.ring import Residues, Ring

FORMAT_VERSION = 1
MAX_RECORD_BYTES = 16 << 20

Record = TypeVar("Record")


def check_version(version: int, description: str) -> None:
    if version != FORMAT_VERSION:
        raise FormatVersionError(
            f"{description} has format version {version}; this release reads version "
            f"{FORMAT_VERSION}, so upgrade cerise"
        )


def encode_record(record: object) -> bytes:
    """Return the version byte followed by `record` in MessagePack."""
    return bytes([FORMAT_VERSION]) + msgspec.msgpack.encode(record)


def decode_record(data: bytes, record_type: type[Record], description: str) -> Record:
    """Parse the output of `encode_record`, or raise `CiphertextError`."""
    if not 1 < len(data) <= MAX_RECORD_BYTES:
        raise CiphertextError(f"{description} has {len(data)} bytes, not 2 to {MAX_RECORD_BYTES}")
    check_version(data[0], description)
    try:
        return msgspec.msgpack.decode(memoryview(data)[1:], type=record_type)
    except (msgspec.DecodeError, UnicodeDecodeError, RecursionError) as error:
        raise CiphertextError(f"{description} is malformed: {error}") from None


def add_checksum(record: bytes) -> bytes:
    """Return `record` followed by its BLAKE3 digest, for storage."""
    return record + blake3(record).digest()


def remove_checksum(data: bytes, description: str) -> bytes:
    """Return the record in the output of `add_checksum`, after checking digest and version."""
    record = data[: -blake3.digest_size]
    if not record or add_checksum(record) != data:
        raise CiphertextError(f"{description} does not match its checksum")
    check_version(record[0], description)
    return record


def decode_residues(
    ring: Ring, data: bytes | memoryview, shape: tuple[int, ...], description: str
) -> Residues:
    """Return a read-only view of `data`. Unreduced residues are refused, not reduced."""
    expected_size = 4 * math.prod(shape)
    if len(data) != expected_size:
        raise CiphertextError(f"{description} has {len(data)} bytes, expected {expected_size}")
    residues = np.frombuffer(data, np.uint32).reshape(shape)
    if not ring.is_reduced(residues):
        raise CiphertextError(f"{description} has a coefficient outside its modulus")
    return residues
