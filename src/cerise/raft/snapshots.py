"""Stored snapshots: a manifest, a data file and the application's immutable files."""

import contextlib
import re
import struct
import zlib
from collections.abc import Iterable

import msgspec

from cerise.errors import StorageError
from cerise.raft.host import FileStore
from cerise.raft.interface import Snapshot
from cerise.raft.messages import (
    CHUNK_BYTES,
    DECODE_ERRORS,
    FILE_NAME_PATTERN,
    FileInfo,
    LogPosition,
    Manifest,
)

RESERVED_PREFIX = "raft-"
MANIFEST_NAME = "raft-manifest"
_TEMPORARY_MANIFEST_NAME = "raft-manifest.tmp"
_DOWNLOAD_PREFIX = "raft-download-"
_DAMAGED_PREFIX = "raft-damaged-"
_MAGIC = b"CERISNAP"
_VERSION = 1
# Magic, version and the CRC-32 of both; then the CRC-32 of the MessagePack manifest that follows.
_HEADER = struct.Struct("<8sIII")


class UnsupportedVersionError(StorageError):
    """An intact file is from a newer release. Unlike damage, this is never repaired."""


def compute_chunk_checksum(chunk: bytes | memoryview) -> bytes:
    return zlib.crc32(chunk).to_bytes(4, "little")


def is_chunk_valid(file: FileInfo, chunk_index: int, chunk: bytes) -> bool:
    expected_size = min(CHUNK_BYTES, file.size - chunk_index * CHUNK_BYTES)
    expected_checksum = file.checksums[4 * chunk_index : 4 * chunk_index + 4]
    return len(chunk) == expected_size and compute_chunk_checksum(chunk) == expected_checksum


def check_file_names(names: Iterable[str]) -> None:
    """Raise ValueError for a name that an application may not use in a snapshot."""
    for name in names:
        if name.startswith(RESERVED_PREFIX) or not re.match(FILE_NAME_PATTERN, name):
            raise ValueError(
                f"snapshot file name={name!r} must match {FILE_NAME_PATTERN} "
                f"and not start with {RESERVED_PREFIX!r}"
            )


def encode_manifest(manifest: Manifest) -> bytes:
    body = msgspec.msgpack.encode(manifest)
    version_checksum = zlib.crc32(_MAGIC + _VERSION.to_bytes(4, "little"))
    return _HEADER.pack(_MAGIC, _VERSION, version_checksum, zlib.crc32(body)) + body


def decode_manifest(data: bytes) -> Manifest:
    """Decode a manifest file, or raise StorageError."""
    if len(data) < _HEADER.size:
        raise StorageError(f"{MANIFEST_NAME} is truncated")
    magic, version, version_checksum, body_checksum = _HEADER.unpack_from(data)
    if magic != _MAGIC or version_checksum != zlib.crc32(data[:12]):
        raise StorageError(f"{MANIFEST_NAME} has a damaged header")
    if version != _VERSION:
        raise UnsupportedVersionError(
            f"{MANIFEST_NAME} has version={version}, but this release reads version {_VERSION}; "
            "upgrade this node"
        )
    if body_checksum != zlib.crc32(data[_HEADER.size :]):
        raise StorageError(f"{MANIFEST_NAME} fails its checksum")
    try:
        return msgspec.msgpack.decode(data[_HEADER.size :], type=Manifest)
    except DECODE_ERRORS as error:
        raise StorageError(f"{MANIFEST_NAME} is invalid: {error}") from None


class SnapshotStore:
    """Blocking operations on one member's snapshot. They must not run concurrently."""

    def __init__(self, files: FileStore) -> None:
        self.files = files

    def read_manifest(self) -> Manifest | None:
        if MANIFEST_NAME not in self.files.list_names():
            return None
        return decode_manifest(self._read_whole_file(MANIFEST_NAME))

    def verify_files(self, manifest: Manifest) -> None:
        """Raise StorageError unless every file of `manifest` is complete and its data file intact.

        The application's files can be too large to read at every start. It checks what it reads.
        """
        missing_names = {file.name for file in manifest.files} - set(self.files.list_names())
        if missing_names:
            raise StorageError(f"snapshot file {min(missing_names)} is missing")
        for file in manifest.files:
            if file.size and len(self.files.read_file(file.name, file.size - 1, 2)) != 1:
                raise StorageError(f"snapshot file {file.name} does not have size={file.size}")
        self.read_snapshot(manifest)

    def read_snapshot(self, manifest: Manifest) -> Snapshot:
        data_file, *application_files = manifest.files
        data = b"".join(self.read_chunk(data_file, i) for i in range(data_file.chunk_count))
        return Snapshot(
            manifest.position.log_index, data, tuple(file.name for file in application_files)
        )

    def read_chunk(self, file: FileInfo, chunk_index: int) -> bytes:
        """Return a verified chunk, or raise StorageError."""
        try:
            chunk = self.files.read_file(file.name, chunk_index * CHUNK_BYTES, CHUNK_BYTES)
        except OSError as error:
            raise StorageError(f"cannot read snapshot file {file.name}: {error}") from error
        if not is_chunk_valid(file, chunk_index, chunk):
            raise StorageError(f"snapshot file {file.name} is damaged in chunk {chunk_index}")
        return chunk

    def serve_chunk(self, file: FileInfo, chunk_index: int) -> bytes:
        """Like `read_chunk`, but a damaged file is renamed so that the next start repairs it."""
        try:
            return self.read_chunk(file, chunk_index)
        except StorageError:
            with contextlib.suppress(OSError):
                self.files.rename_file(file.name, _DAMAGED_PREFIX + file.name)
            raise

    def save_snapshot(
        self, epoch: int, position: LogPosition, snapshot: Snapshot, previous: Manifest | None
    ) -> Manifest:
        """Make `snapshot` the stored one. Files of `previous` are not read again."""
        data_name = f"{RESERVED_PREFIX}data-{position.log_index}"
        data = memoryview(snapshot.data)
        checksums = b""
        try:
            # Writing a chunk at a time keeps the log's own writes from queueing behind a burst.
            for offset in range(0, max(1, len(data)), CHUNK_BYTES):
                chunk = data[offset : offset + CHUNK_BYTES]
                self.files.write_file(data_name, offset, chunk)
                if chunk:
                    checksums += compute_chunk_checksum(chunk)
        except OSError:
            self.files.delete_file(data_name)
            raise
        known_files = {file.name: file for file in previous.files} if previous else {}
        files = [known_files.get(name) or self._describe_file(name) for name in snapshot.file_names]
        manifest = Manifest(epoch, position, (FileInfo(data_name, len(data), checksums), *files))
        self._write_manifest(manifest)
        return manifest

    def write_downloaded_chunk(self, file: FileInfo, chunk_index: int, chunk: bytes) -> None:
        self.files.write_file(_DOWNLOAD_PREFIX + file.name, chunk_index * CHUNK_BYTES, chunk)

    def install_download(self, manifest: Manifest, downloaded_names: Iterable[str]) -> Snapshot:
        """Make a completely downloaded snapshot the stored one."""
        for name in downloaded_names:
            self.files.rename_file(_DOWNLOAD_PREFIX + name, name)
        self._write_manifest(manifest)
        return self.read_snapshot(manifest)

    def delete_files(self, names: Iterable[str]) -> None:
        for name in names:
            self.files.delete_file(name)

    def delete_downloads(self) -> None:
        self.delete_files(n for n in self.files.list_names() if n.startswith(_DOWNLOAD_PREFIX))

    def delete_unnamed_files(self, manifest: Manifest | None) -> None:
        kept_names = {MANIFEST_NAME, *(file.name for file in (manifest.files if manifest else ()))}
        self.delete_files(name for name in self.files.list_names() if name not in kept_names)

    def _write_manifest(self, manifest: Manifest) -> None:
        self.files.write_file(_TEMPORARY_MANIFEST_NAME, 0, encode_manifest(manifest))
        self.files.rename_file(_TEMPORARY_MANIFEST_NAME, MANIFEST_NAME)

    def _read_whole_file(self, name: str) -> bytes:
        data = bytearray()
        while chunk := self.files.read_file(name, len(data), CHUNK_BYTES):
            data += chunk
        return bytes(data)

    def _describe_file(self, name: str) -> FileInfo:
        size = 0
        checksums = bytearray()
        while chunk := self.files.read_file(name, size, CHUNK_BYTES):
            size += len(chunk)
            checksums += compute_chunk_checksum(chunk)
        return FileInfo(name, size, bytes(checksums))
