"""The parser of the site protocol's frames, for both ends of a connection."""

from collections.abc import Iterator, Mapping

from cerise.protocol.wire import (
    FRAME_HEADER,
    MAX_RESPONSE_BYTES,
    PROTOCOL_VERSION,
    FailureCode,
    SiteFrame,
)

_HEADER_SIZE = FRAME_HEADER.size


class FrameError(Exception):
    """The peer violated the protocol, so the connection must close."""

    def __init__(self, code: FailureCode, message: str) -> None:
        super().__init__(message)
        self.code = code


class SiteFrameParser:
    """Splits a byte stream into frames.

    `limits` maps each expected kind to its largest payload, and may change between two frames.
    None permits every kind, up to MAX_RESPONSE_BYTES.
    """

    __slots__ = ("_required_size", "limits", "partial_frame")

    def __init__(self, limits: Mapping[int, int] | None = None) -> None:
        self.limits = limits
        self.partial_frame = bytearray()
        self._required_size = 0

    def parse_frames(self, data: bytes) -> Iterator[tuple[int, bytes]]:
        """Yield the kind and payload of each frame that `data` completes, or raise FrameError."""
        if self.partial_frame:
            self.partial_frame += data
            if len(self.partial_frame) < self._required_size:
                return
            data = bytes(self.partial_frame)
            self.partial_frame.clear()
        start, size = 0, len(data)
        while start < size:
            end = start + _HEADER_SIZE
            if end <= size:
                length, kind, version = FRAME_HEADER.unpack_from(data, start)
                limit = MAX_RESPONSE_BYTES if self.limits is None else self.limits.get(kind, -1)
                if version != PROTOCOL_VERSION or length > limit:
                    raise self._create_header_error(length, kind, version, limit)
                end += length
            if end > size:
                self.partial_frame += data[start:]
                self._required_size = end - start
                return
            yield kind, data[start + _HEADER_SIZE : end]
            start = end

    def _create_header_error(self, length: int, kind: int, version: int, limit: int) -> FrameError:
        if version != PROTOCOL_VERSION:
            return FrameError(
                FailureCode.UNSUPPORTED_VERSION,
                f"protocol version={version} is not supported; use {PROTOCOL_VERSION}",
            )
        if limit < 0:
            expected = " or ".join(SiteFrame(each).name for each in self.limits or ())
            return FrameError(
                FailureCode.MALFORMED_FRAME, f"frame kind={kind} is unexpected; send {expected}"
            )
        return FrameError(
            FailureCode.OVERSIZED_FRAME,
            f"a frame of kind={kind} and {length} bytes exceeds the limit of {limit}; "
            "send smaller frames",
        )
