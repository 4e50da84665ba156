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

_SEGMENT_HEADER_SIZE = 4096
_SALT = slice(28, 36)
_FRAME_HEADER = struct.Struct("<8sIQI")


def _iterate_log_writes(raft_directory: Path) -> Iterator[list[Any]]:
    for path in sorted(
        (raft_directory / "log").glob("*.log"), key=lambda path: path.stem.zfill(32)
    ):
        data = path.read_bytes()
        offset = _SEGMENT_HEADER_SIZE
        while offset + _FRAME_HEADER.size <= len(data):
            salt, checksum, _, size = _FRAME_HEADER.unpack_from(data, offset)
            end = offset + _FRAME_HEADER.size + size
            if salt != data[_SALT] or checksum != zlib.crc32(data[offset + 12 : end]):
                break
            yield msgspec.msgpack.decode(data[end - size : end])
            offset = end


def _read_log_payloads(raft_directory: Path) -> list[bytes]:
    """Return the payloads of the entries that no later write has replaced."""
    entries: list[tuple[int, bytes]] = []
    for _, previous_index, _, records in _iterate_log_writes(raft_directory):
        while records and entries and entries[-1][0] > previous_index:
            entries.pop()
        for index, record in enumerate(records, previous_index + 1):
            entries.append((index, record[2] if len(record) > 2 else b""))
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
