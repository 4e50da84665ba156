"""A file that records where the log's last durable frame ends.

It is written after the frame is durable, and before the frame is acknowledged. So a log that ends
before the marker has lost a complete write, whereas a torn write is never covered by it.
"""

import contextlib
import os
import struct
import zlib
from pathlib import Path
from typing import NamedTuple

from cerise.raft.storage.block_buffer import BLOCK_BYTES
from cerise.raft.storage.directory import write_fully

END_MARKER_NAME = "end-marker"
_FIELDS = struct.Struct("<QQ")


class LogEnd(NamedTuple):
    """A segment's sequence number and an offset in it. The default precedes every frame."""

    sequence: int = 0
    offset: int = 0


def encode_end_marker(end: LogEnd) -> bytearray:
    fields = _FIELDS.pack(*end)
    return bytearray(fields + zlib.crc32(fields).to_bytes(4, "little"))


def read_end_marker(log_directory: Path) -> LogEnd:
    """Return the default if the marker is missing or invalid. Its own write can be torn."""
    with contextlib.suppress(OSError, struct.error):
        data = (log_directory / END_MARKER_NAME).read_bytes()
        end = LogEnd(*_FIELDS.unpack_from(data))
        if data.startswith(encode_end_marker(end)):
            return end
    return LogEnd()


def allocate_end_marker(log_directory: Path) -> None:
    """Give the file its block, so that no later write needs free space. Sync the directory next."""
    flags = os.O_WRONLY | os.O_CREAT | os.O_DSYNC
    descriptor = os.open(log_directory / END_MARKER_NAME, flags, 0o600)
    try:
        if os.fstat(descriptor).st_size < BLOCK_BYTES:
            write_fully(descriptor, bytes(BLOCK_BYTES), 0)
    finally:
        os.close(descriptor)
