"""The frame format and its incremental parser, without I/O.

A frame is an 8-byte header (u32 payload size, u8 format version, u8 kind, two zero bytes; little
endian) followed by the payload.
"""

import struct
from collections.abc import Iterator

from cerise.errors import CeriseError

FORMAT_VERSION = 1
HEADER = struct.Struct("<IBBH")
HEADER_SIZE = HEADER.size
DEFAULT_MAX_PAYLOAD_BYTES = 32 * 2**20

# Kinds that the transport uses itself. Applications use 1 to 239.
KEEPALIVE_KIND = 240
CALL_KIND = 241
RESULT_KIND = 242
ERROR_KIND = 243


class ProtocolError(CeriseError):
    """The peer violated the protocol. Raising it from a frame handler closes the connection."""


def encode_header(kind: int, payload_size: int) -> bytes:
    """Return the header of a frame with `payload_size` bytes of payload."""
    return HEADER.pack(payload_size, FORMAT_VERSION, kind, 0)


class FrameParser:
    """Splits a byte stream into frames. Memory grows only with the bytes actually received."""

    __slots__ = ("_chunks", "_missing_size", "max_payload_bytes")

    def __init__(self, max_payload_bytes: int = DEFAULT_MAX_PAYLOAD_BYTES) -> None:
        self.max_payload_bytes = max_payload_bytes
        # The received part of an incomplete frame, and the bytes needed before parsing resumes.
        self._chunks: list[bytes] = []
        self._missing_size = 0

    def parse_frames(self, data: bytes) -> Iterator[tuple[int, bytes]]:
        """Yield `(kind, payload)` for each frame that `data` completes.

        The caller exhausts the iterator or discards the parser. An invalid header raises
        ProtocolError as soon as its last byte arrives.
        """
        if self._chunks:
            self._chunks.append(data)
            self._missing_size -= len(data)
            if self._missing_size > 0:
                return
            data = b"".join(self._chunks)
            self._chunks.clear()
        start, data_size = 0, len(data)
        while start < data_size:
            end = start + HEADER_SIZE
            if end <= data_size:
                payload_size, version, kind, reserved = HEADER.unpack_from(data, start)
                if version != FORMAT_VERSION or reserved:
                    raise ProtocolError(
                        f"frame has version={version} and reserved={reserved}, expected "
                        f"{FORMAT_VERSION} and 0; run the same release on both nodes"
                    )
                if payload_size > self.max_payload_bytes:
                    raise ProtocolError(
                        f"frame payload_size={payload_size} exceeds "
                        f"max_payload_bytes={self.max_payload_bytes}"
                    )
                end += payload_size
            if end > data_size:
                self._chunks.append(data[start:])
                self._missing_size = end - data_size
                return
            yield kind, data[start + HEADER_SIZE : end]
            start = end
