"""Reads a replica's log by its documented framing, and entries and snapshots with its code."""

import hashlib
import struct
import zlib
from collections.abc import Iterator
from pathlib import Path
from typing import Any

import msgspec
import numpy as np

from cerise.bench.load.record import STORED_DTYPE, Rows, concatenate_rows, select_rows
from cerise.protocol.codes import Status
from cerise.reservations.inspection import iterate_stored_shifts
from cerise.reservations.state.batch import encode_message
from cerise.reservations.state.entry_codec import decode_batch

_BLOCK_SIZE = 4096
_VERSION_OFFSET = 8
_SALT = slice(28, 36)
_PACKED_FRAME_HEADER = struct.Struct("<8sIQI")
# Of version 3: salt, checksum, size of the records, and `previous_index`.
_FRAME_HEADER = struct.Struct("<8sqq16xq48x")
# The size of the payload, and the number of admissions.
_RECORD_HEADER = struct.Struct("<16xIH2x")

# `previous_index`, and the payloads after it.
_Write = tuple[int, list[bytes]]


def _iterate_packed_writes(data: bytes) -> Iterator[_Write]:
    offset = _BLOCK_SIZE
    while offset + _PACKED_FRAME_HEADER.size <= len(data):
        salt, checksum, _, size = _PACKED_FRAME_HEADER.unpack_from(data, offset)
        end = offset + _PACKED_FRAME_HEADER.size + size
        if salt != data[_SALT] or checksum != zlib.crc32(data[offset + 12 : end]):
            break
        _, previous_index, _, records = msgspec.msgpack.decode(data[end - size : end])
        yield previous_index, [record[2] if len(record) > 2 else b"" for record in records]
        offset = end


def _iterate_repairs(blocks: Any, salt: bytes) -> Iterator[bytes]:
    """Yield what the frame at the start of `blocks` may be, if at most one block is corrupt."""
    error = blocks[0].copy()
    for count in range(1, len(blocks)):
        error ^= blocks[count]
        for header, indexes in ((blocks[0], [None, *range(1, count)]), (blocks[0] ^ error, [0])):
            frame_salt, _, size, _ = _FRAME_HEADER.unpack_from(header)
            if frame_salt == salt and (_FRAME_HEADER.size + size - 1) // _BLOCK_SIZE == count - 1:
                for index in indexes:
                    content = blocks[:count].copy()
                    if index is not None:
                        content[index] ^= error
                    yield content.tobytes()[: _FRAME_HEADER.size + size]


def _has_checksum(frame: bytes, first_block_index: int) -> bool:
    starts = range(0, len(frame), _BLOCK_SIZE)
    crcs = (zlib.crc32(frame[max(i, 16) : i + _BLOCK_SIZE], first_block_index) for i in starts)
    checksum: int = _FRAME_HEADER.unpack_from(frame)[1]
    return checksum == sum((2 * index + 1) * crc for index, crc in enumerate(crcs))


def _iterate_parity_writes(data: bytes) -> Iterator[_Write]:
    blocks = np.frombuffer(data, np.uint8, len(data) - len(data) % _BLOCK_SIZE)
    blocks, index = blocks.reshape(-1, _BLOCK_SIZE), 1
    while index < len(blocks):
        repairs = _iterate_repairs(blocks[index:], data[_SALT])
        if (frame := next((each for each in repairs if _has_checksum(each, index)), None)) is None:
            break
        payloads, offset = [], _FRAME_HEADER.size
        while offset < len(frame):
            size, admission_count = _RECORD_HEADER.unpack_from(frame, offset)
            offset += _RECORD_HEADER.size
            payloads.append(frame[offset : offset + size])
            offset += size + -size % 8 + 16 * admission_count
        yield _FRAME_HEADER.unpack_from(frame)[3], payloads
        index += (len(frame) - 1) // _BLOCK_SIZE + 2


def _iterate_log_writes(raft_directory: Path) -> Iterator[_Write]:
    for path in sorted((raft_directory / "log").glob("*.log")):
        data = path.read_bytes()
        has_parity = data.startswith(b"\3", _VERSION_OFFSET)
        yield from (_iterate_parity_writes if has_parity else _iterate_packed_writes)(data)


def _read_log_payloads(raft_directory: Path) -> list[bytes]:
    """Return the payloads of the entries that no later write has replaced."""
    entries: list[tuple[int, bytes]] = []
    for previous_index, payloads in _iterate_log_writes(raft_directory):
        while payloads and entries and entries[-1][0] > previous_index:
            entries.pop()
        entries += enumerate(payloads, previous_index + 1)
    return [payload for _, payload in entries]


def _read_snapshot_rows(raft_directory: Path, marker: int) -> Rows:
    pages = (np.frombuffer(page, STORED_DTYPE) for page in iterate_stored_shifts(raft_directory))
    return concatenate_rows(
        [select_rows(rows, rows["marker"] == marker) for rows in pages], STORED_DTYPE
    )


def read_shift_numbers(raft_directory: Path, marker: int) -> Rows:
    """Return the numbers of the run's shifts in the log or snapshot of a stopped replica."""
    parts = [_read_snapshot_rows(raft_directory, marker)["number"]]
    # A packed array does not contain its records' IDs.
    batches = map(decode_batch, filter(None, _read_log_payloads(raft_directory)))
    data = b"".join(map(encode_message, batches))
    # Records are at any offset within MessagePack. In an ID, the number precedes the marker.
    for offset in range(min(4, len(data))):
        words = np.frombuffer(data, "<u4", (len(data) - offset) // 4, offset)
        parts.append(words[:-1][words[1:] == marker])
    return np.unique(np.concatenate(parts))


def compute_booking_digest(rows: Rows, region: int) -> str:
    """Return the count and a hash of the accepted shifts that start or end in `region`."""
    is_party = (rows["source"] == region) | (rows["destination"] == region)
    rows = select_rows(rows, is_party & (rows["status"] == Status.ACCEPTED))
    order = np.argsort(rows["number"])
    digest = hashlib.sha256()
    for field in ("id_high", "number", "site_key", "power_kw", "start", "interval_count", "route"):
        digest.update(rows[field][order].tobytes())
    return f"{len(rows)}:{digest.hexdigest()[:16]}"


def read_booking_digest(raft_directory: Path, marker: int, region: int) -> str:
    """Return `compute_booking_digest` of the run's shifts in the replica's latest snapshot."""
    return compute_booking_digest(_read_snapshot_rows(raft_directory, marker), region)
