"""Reads a replica's disk by the formats in docs/replication.md and docs/reservations.md."""

import hashlib
import struct
import zlib
from collections.abc import Iterator
from pathlib import Path
from typing import Any

import msgspec
import numpy as np

from cerise.bench.faults.record import STORED_DTYPE, Rows, concatenate_rows, select_rows
from cerise.protocol.codes import Status

_SEGMENT_HEADER_SIZE = 4096
_SALT = slice(28, 36)
_FRAME_HEADER = struct.Struct("<8sIQI")
_MANIFEST_HEADER_SIZE = 20
_SEALED_MAGIC = b"CRSSHIFT"
_SEALED_HEADER_SIZE = 16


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


def _iterate_snapshot_files(raft_directory: Path) -> Iterator[bytes]:
    """Yield the content of each file that the manifest names, with the state decompressed."""
    path = raft_directory / "files" / "raft-manifest"
    if path.exists():
        *_, files = msgspec.msgpack.decode(path.read_bytes()[_MANIFEST_HEADER_SIZE:])
        for index, (name, *_) in enumerate(files):
            data = path.with_name(name).read_bytes()
            yield data if index else zlib.decompress(data)


def read_shift_numbers(raft_directory: Path, marker: int) -> Rows:
    """Return the numbers of the run's shifts in the log or snapshot of a stopped replica."""
    parts = []
    log = b"".join(_read_log_payloads(raft_directory))
    for data in (log, *_iterate_snapshot_files(raft_directory)):
        # Records are at any offset within MessagePack. In an ID, the number precedes the marker.
        for offset in range(min(4, len(data))):
            words = np.frombuffer(data, "<u4", (len(data) - offset) // 4, offset)
            parts.append(words[:-1][words[1:] == marker])
    return np.unique(np.concatenate([np.empty(0, "<u4"), *parts]))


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
    parts = []
    for data in _iterate_snapshot_files(raft_directory):
        if data.startswith(_SEALED_MAGIC):
            rows = np.frombuffer(data, STORED_DTYPE, offset=_SEALED_HEADER_SIZE)
            parts.append(select_rows(rows, rows["marker"] == marker))
    rows = concatenate_rows(parts, STORED_DTYPE)
    order = np.argsort(rows["number"].astype(np.int64) << 8 | rows["revision"])
    is_latest = np.diff(rows["number"][order].astype(np.int64), append=-1) != 0
    return compute_booking_digest(select_rows(rows, order[is_latest]), region)
