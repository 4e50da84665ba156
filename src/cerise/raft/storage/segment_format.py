"""The bytes of a log segment: a header, then one checksummed frame for each group commit.

The frames here are the packed ones of versions 1 and 2. Version 3 has those of `parity_frames.py`.
"""

import struct
import zlib
from typing import NamedTuple

import msgspec

from cerise.errors import StorageError
from cerise.raft.core.log import LogWrite
from cerise.raft.core.messages import DECODE_ERRORS
from cerise.raft.storage.snapshots import UnsupportedVersionError

# The header has a block of its own, so no torn frame can corrupt it.
HEADER_BYTES = 4096
SALT_BYTES = 8
_MAGIC = b"CERISLOG"
# Version 1 has the same layout, without `DiskState.NEW`.
PACKED_VERSION = 2
PARITY_VERSION = 3
_VERSION = PARITY_VERSION
# Magic, version, sequence number, allocated size and salt. Their CRC-32 follows.
_HEADER = struct.Struct("<8sIQQ8s")
# Salt, CRC-32 of everything after it, frame number and body size.
_FRAME_HEADER = struct.Struct("<8sIQI")
_CHECKED_OFFSET = 12

_encoder = msgspec.msgpack.Encoder()
_decoder = msgspec.msgpack.Decoder(LogWrite)


class SegmentHeader(NamedTuple):
    sequence: int
    size: int
    # Random bytes that start every frame. They tell frames from the leftovers in a recycled file.
    salt: bytes
    version: int = PACKED_VERSION


class Frame(NamedTuple):
    # Consecutive across segments, so a missing frame or segment is noticed.
    number: int
    write: LogWrite
    end_offset: int
    # The frames with lower numbers were durable before this one's write began.
    durable_count: int
    is_repaired: bool = False


def encode_header(header: SegmentHeader) -> bytes:
    fields = _HEADER.pack(_MAGIC, header.version, header.sequence, header.size, header.salt)
    return (fields + zlib.crc32(fields).to_bytes(4, "little")).ljust(HEADER_BYTES, b"\0")


def decode_header(data: bytes) -> SegmentHeader:
    """Decode the start of a segment, or raise StorageError."""
    checksum = data[_HEADER.size : _HEADER.size + 4]
    if checksum != zlib.crc32(data[: _HEADER.size]).to_bytes(4, "little"):
        raise StorageError("the segment header fails its checksum")
    magic, version, sequence, size, salt = _HEADER.unpack_from(data)
    if magic != _MAGIC:
        raise StorageError("the file is not a log segment")
    if not 1 <= version <= _VERSION:
        raise UnsupportedVersionError(
            f"a log segment has version={version}, but this release reads up to {_VERSION}; "
            "upgrade this node"
        )
    return SegmentHeader(sequence, size, salt, version)


def encode_frame(write: LogWrite) -> bytearray:
    """Encode `write` behind room for the header, which `seal_frame` fills in."""
    frame = bytearray(_FRAME_HEADER.size)
    _encoder.encode_into(write, frame, -1)
    return frame


def seal_frame(frame: bytearray, salt: bytes, number: int) -> None:
    _FRAME_HEADER.pack_into(frame, 0, salt, 0, number, len(frame) - _FRAME_HEADER.size)
    checksum = zlib.crc32(memoryview(frame)[_CHECKED_OFFSET:])
    frame[SALT_BYTES:_CHECKED_OFFSET] = checksum.to_bytes(4, "little")


def decode_frame(data: bytes, offset: int, salt: bytes) -> Frame | None:
    """Return the frame at `offset`, or None if there is no intact one."""
    body_offset = offset + _FRAME_HEADER.size
    if body_offset > len(data):
        return None
    frame_salt, checksum, number, body_size = _FRAME_HEADER.unpack_from(data, offset)
    end_offset = body_offset + body_size
    view = memoryview(data)
    if (
        frame_salt != salt
        or end_offset > len(data)
        or checksum != zlib.crc32(view[offset + _CHECKED_OFFSET : end_offset])
    ):
        return None
    try:
        return Frame(number, _decoder.decode(view[body_offset:end_offset]), end_offset, number)
    except DECODE_ERRORS as error:
        raise StorageError(f"the frame at offset {offset} is invalid: {error}") from None


def decode_frames(data: bytes, header: SegmentHeader) -> list[Frame]:
    """Return the packed frames without a torn last one. Raise StorageError for corruption."""
    frames = []
    offset = HEADER_BYTES
    while (frame := decode_frame(data, offset, header.salt)) is not None:
        frames.append(frame)
        offset = frame.end_offset
    # A frame is written only after its predecessor is durable, so a torn frame has no successor.
    if data.find(header.salt, offset + 1) >= 0:
        raise StorageError(f"the frame at offset {offset} is damaged")
    return frames
