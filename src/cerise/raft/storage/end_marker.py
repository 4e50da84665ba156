"""A file that records where the log's last durable frame ends.

It is written after the frame is durable, and before the frame is acknowledged. So a log that ends
before the marker has lost a complete write, whereas a torn write is never covered by it.
"""

import os
import struct
import zlib
from pathlib import Path
from typing import NamedTuple

from cerise.files import is_disk_error, retry_read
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


def check_log_end(log_directory: Path, end: LogEnd) -> str | None:
    """Return why a log that ends at `end` may have lost a durable frame, or None.

    A marker that is missing or invalid shows no loss, because its own write can be torn.
    """
    path = log_directory / END_MARKER_NAME
    try:
        data = retry_read(path.read_bytes)
        marker = LogEnd(*_FIELDS.unpack_from(data))
    except (FileNotFoundError, struct.error):
        return None
    except OSError as error:
        if not is_disk_error(error):
            raise
        return f"cannot read {path}: {error}"
    if data.startswith(encode_end_marker(marker)) and end < marker:
        return f"the log ends at {end}, but was durable up to {marker}"
    return None


def allocate_end_marker(log_directory: Path) -> None:
    """Give the file its block, so that no later write needs free space. Sync the directory next."""
    flags = os.O_WRONLY | os.O_CREAT | os.O_DSYNC
    descriptor = os.open(log_directory / END_MARKER_NAME, flags, 0o600)
    try:
        if os.fstat(descriptor).st_size < BLOCK_BYTES:
            write_fully(descriptor, bytes(BLOCK_BYTES), 0)
    finally:
        os.close(descriptor)
