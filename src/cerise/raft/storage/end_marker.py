"""A file that records how far the log was durable, and which segment must exist.

A marker covers only frames whose writes had completed. So a log that ends before a marker has lost
a complete write, whereas a torn write is never covered. Each of the file's two blocks has a marker.
"""

import os
import zlib
from collections.abc import Container
from pathlib import Path
from typing import NamedTuple

import numpy as np

from cerise.errors import StorageError
from cerise.files import is_disk_error, retry_read, write_file_atomically
from cerise.raft.storage.block_buffer import BLOCK_BYTES
from cerise.raft.storage.directory import prefer_overwrites, write_fully

END_MARKER_NAME = "end-marker"
# Each checksum is the CRC-32 of the fields between it and the previous one.
MARKER_DTYPE = np.dtype(
    [
        ("sequence", "<u8"),
        ("offset", "<u8"),
        ("end_checksum", "<u4"),
        ("required_sequence", "<u8"),
        ("checksum", "<u4"),
    ]
)
END_BYTES = 16
MARKER_BYTES = MARKER_DTYPE.itemsize
_BLOCK_COUNT = 2


class LogEnd(NamedTuple):
    """A segment's sequence number and an offset in it. The default precedes every frame."""

    sequence: int = 0
    offset: int = 0


class EndMarker(NamedTuple):
    end: LogEnd = LogEnd()
    # The segment that may have confirmed frames after `end`, or 0.
    required_sequence: int = 0
    block_index: int = 0

    def get_min_end(self, sequences: Container[int]) -> LogEnd:
        """Return the end that a log must reach whose files have the numbers `sequences`."""
        if self.required_sequence in sequences:
            return self.end
        return max(self.end, LogEnd(self.required_sequence, 0))


def read_end_marker(log_directory: Path) -> EndMarker:
    """Return the latest marker, or raise StorageError if the disk cannot read it.

    One that is missing or invalid shows no loss, because its own write can be torn.
    """
    path = log_directory / END_MARKER_NAME
    try:
        data = retry_read(path.read_bytes)
    except FileNotFoundError:
        return EndMarker()
    except OSError as error:
        if not is_disk_error(error):
            raise
        raise StorageError(f"cannot read {path}: {error}") from error
    return max(_decode_marker(data, block_index) for block_index in range(_BLOCK_COUNT))


def _decode_marker(data: bytes, block_index: int) -> EndMarker:
    block = data[block_index * BLOCK_BYTES :][:MARKER_BYTES].ljust(MARKER_BYTES, b"\0")
    *end, end_checksum, required_sequence, checksum = np.frombuffer(block, MARKER_DTYPE)[0].item()
    if end_checksum != zlib.crc32(block[:END_BYTES]):
        return EndMarker()
    has_sequence = checksum == zlib.crc32(block[END_BYTES + 4 : -4])
    return EndMarker(LogEnd(*end), required_sequence if has_sequence else 0, block_index)


def reset_end_marker(log_directory: Path, end: LogEnd) -> None:
    """Replace both markers by one at `end` that requires no segment."""
    fields = np.array(end, "<u8").tobytes()
    marker = fields + zlib.crc32(fields).to_bytes(4, "little")
    content = marker.ljust(_BLOCK_COUNT * BLOCK_BYTES, b"\0")
    write_file_atomically(log_directory / END_MARKER_NAME, content)


def allocate_end_marker(log_directory: Path) -> None:
    """Give the file its blocks, so that no later write needs space. Sync the directory next."""
    flags = os.O_WRONLY | os.O_CREAT | os.O_DSYNC
    descriptor = os.open(log_directory / END_MARKER_NAME, flags, 0o600)
    try:
        prefer_overwrites(descriptor)
        size = os.fstat(descriptor).st_size
        write_fully(descriptor, bytes(max(_BLOCK_COUNT * BLOCK_BYTES - size, 0)), size)
    finally:
        os.close(descriptor)
