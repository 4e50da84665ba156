"""Stored snapshots: a metadata file, a data file and the application's immutable files."""

import contextlib
import re
import struct
import zlib
from collections import deque
from collections.abc import Callable, Iterable, Iterator
from itertools import count
from operator import attrgetter
from typing import NamedTuple

import msgspec
from msgspec.structs import replace

from cerise.errors import StorageError
from cerise.files import is_content_lost
from cerise.raft.core.messages import (
    CHUNK_BYTES,
    DECODE_ERRORS,
    FILE_NAME_PATTERN,
    Count,
    FileInfo,
    FileName,
    LogPosition,
    SnapshotMetadata,
)
from cerise.raft.host import FileStore
from cerise.raft.interface import Snapshot

RESERVED_PREFIX = "raft-"
METADATA_NAME = "raft-manifest"
# An application adds one of these to the name of a file that it cannot go on without.
CORRUPTION_SUFFIX = ".damaged"
READ_ERROR_SUFFIX = ".unreadable"
_TEMPORARY_METADATA_NAME = "raft-manifest.tmp"
_DOWNLOAD_PREFIX = "raft-download-"
_CORRUPT_PREFIX = "raft-damaged-"
_MAGIC = b"CERISNAP"
_VERSION = 2
# Magic, version and the CRC-32 of both; then the CRC-32 of the MessagePack metadata that follows.
_HEADER = struct.Struct("<8sIII")
# A thread takes the GIL back from the event loop after each system call (journal/stalls.md).
_CHUNKS_PER_READ = 8


class UnsupportedVersionError(StorageError):
    """An intact file is from a newer release. Unlike corruption, this is never repaired."""


class IncompleteSnapshotError(StorageError):
    """The metadata and the data file are intact, but an application file is missing or resized."""

    missing_names: frozenset[str] = frozenset()


class FileReadError(StorageError):
    """A read has failed, so the file's content is unknown."""


class StoredSnapshot(NamedTuple):
    """Snapshot metadata, prepared in the background for the members that download it."""

    metadata: SnapshotMetadata
    encoded_metadata: bytes
    metadata_file: FileInfo
    file_by_name: dict[str, FileInfo]


class DownloadPlan(NamedTuple):
    metadata: SnapshotMetadata
    downloaded_files: set[FileInfo]
    missing_files: deque[FileInfo]
    # Only the data file is planned. `SnapshotStore.plan_combination` then plans the others.
    awaits_combination: bool = False


def _compute_chunk_checksums(chunks: Iterable[bytes | memoryview]) -> bytes:
    return b"".join(zlib.crc32(chunk).to_bytes(4, "little") for chunk in chunks if chunk)


def _describe_chunks(name: str, chunks: Iterable[bytes | memoryview]) -> FileInfo:
    size = checksum = 0
    for chunk in chunks:
        size += len(chunk)
        checksum = zlib.crc32(_compute_chunk_checksums([chunk]), checksum)
    return FileInfo(name, size, checksum)


def _split_chunks(data: bytes) -> list[memoryview]:
    offsets = range(0, max(1, len(data)), CHUNK_BYTES)
    return [memoryview(data)[offset : offset + CHUNK_BYTES] for offset in offsets]


def prepare_snapshot(metadata: SnapshotMetadata) -> StoredSnapshot:
    data = encode_metadata(metadata)
    name = f"{METADATA_NAME}-{metadata.position.log_index}"
    metadata_file = _describe_chunks(name, _split_chunks(data))
    file_by_name = {file.name: file for file in (metadata_file, *metadata.files)}
    return StoredSnapshot(metadata, data, metadata_file, file_by_name)


def _check_file_names(names: Iterable[str]) -> None:
    """Raise ValueError for a name that an application may not use in a snapshot."""
    for name in names:
        if name.startswith(RESERVED_PREFIX) or not re.match(FILE_NAME_PATTERN, name):
            raise ValueError(
                f"snapshot file name={name!r} must match {FILE_NAME_PATTERN} "
                f"and not start with {RESERVED_PREFIX!r}"
            )


def encode_metadata(metadata: SnapshotMetadata) -> bytes:
    body = msgspec.msgpack.encode(metadata)
    version_checksum = zlib.crc32(_MAGIC + _VERSION.to_bytes(4, "little"))
    return _HEADER.pack(_MAGIC, _VERSION, version_checksum, zlib.crc32(body)) + body


def decode_metadata(data: bytes) -> SnapshotMetadata:
    """Decode a metadata file, or raise StorageError."""
    if len(data) < _HEADER.size:
        raise StorageError(f"{METADATA_NAME} is truncated")
    magic, version, version_checksum, body_checksum = _HEADER.unpack_from(data)
    if magic != _MAGIC or version_checksum != zlib.crc32(data[:12]):
        raise StorageError(f"{METADATA_NAME} has a damaged header")
    if not 1 <= version <= _VERSION:
        raise UnsupportedVersionError(
            f"{METADATA_NAME} has version={version}, but this release reads 1 to {_VERSION}; "
            "upgrade this node"
        )
    if body_checksum != zlib.crc32(data[_HEADER.size :]):
        raise StorageError(f"{METADATA_NAME} fails its checksum")
    try:
        if version == 1:
            return _decode_version_1(data[_HEADER.size :])
        return msgspec.msgpack.decode(data[_HEADER.size :], type=SnapshotMetadata)
    except DECODE_ERRORS as error:
        raise StorageError(f"{METADATA_NAME} is invalid: {error}") from None


def _decode_version_1(body: bytes) -> SnapshotMetadata:
    """Version 1 listed the checksum of every chunk."""
    epoch, position, files = msgspec.msgpack.decode(
        body, type=tuple[Count, LogPosition, list[tuple[FileName, Count, bytes]]]
    )
    infos = (FileInfo(name, size, zlib.crc32(checksums)) for name, size, checksums in files)
    return SnapshotMetadata(epoch, position, tuple(infos))


class SnapshotStore:
    """Blocking operations on one member's snapshot. They must not run concurrently."""

    def __init__(self, files: FileStore) -> None:
        self.files = files
        # Set by an application that replaces its own corrupt files. It gets the file's name.
        self.request_repair: Callable[[str], None] | None = None
        # Set by an application that saves snapshots even when idle, once every member answers a
        # request for an offer. A member with an incomplete snapshot then keeps its log.
        self.can_request_offer = False
        # Set by an application that can also repair an incomplete snapshot. It gets the snapshot
        # and the names of its missing files, and calls `RaftMember.replace_incomplete_snapshot`.
        self.request_snapshot_repair: Callable[[Snapshot, frozenset[str]], None] | None = None
        # Set by an application whose stored files can replace some of a later snapshot's. In the
        # background, it gets the stored snapshot and the offered one, and returns the latter's
        # state with files of both.
        self.combine_snapshots: Callable[[Snapshot, Snapshot], Snapshot] | None = None
        # The files that `_select_intact_files` has read since the last installation.
        self._is_intact_by_file: dict[FileInfo, bool] = {}

    def read_metadata(self) -> SnapshotMetadata | None:
        if METADATA_NAME not in self.files.list_names():
            return None
        return decode_metadata(b"".join(self._iterate_chunks(METADATA_NAME)))

    def verify_files(self, metadata: SnapshotMetadata) -> None:
        """Raise StorageError unless every file of `metadata` is complete and its data file intact.

        The application's files can be too large to read at every start. It checks what it reads.
        """
        self.verify_file(metadata.files[0])
        if missing_files := set(metadata.files) - self._find_present_files(metadata):
            file = min(missing_files, key=attrgetter("name"))
            error = IncompleteSnapshotError(
                f"snapshot file {file.name} is missing or does not have size={file.size}"
            )
            error.missing_names = frozenset(each.name for each in missing_files)
            raise error

    def restore_quarantined_files(self, metadata: SnapshotMetadata) -> FileReadError | None:
        """Remove the `READ_ERROR_SUFFIX` of intact files. Return the error of an unreadable one."""
        names, read_error = set(self.files.list_names()), None
        for file in metadata.files:
            if (name := file.name + READ_ERROR_SUFFIX) in names:
                try:
                    if _describe_chunks(file.name, self._iterate_chunks(name)) == file:
                        self.files.rename_file(name, file.name)
                except FileReadError as error:
                    read_error = error
        return read_error

    def _find_present_files(self, metadata: SnapshotMetadata) -> set[FileInfo]:
        names = set(self.files.list_names())
        return {
            file
            for file in metadata.files
            if file.name in names and self.files.get_file_size(file.name) == file.size
        }

    def verify_file(self, file: FileInfo) -> None:
        """Read the whole file, and raise StorageError unless it is intact."""
        if _describe_chunks(file.name, self._iterate_chunks(file.name)) != file:
            raise StorageError(f"snapshot file {file.name} is damaged")

    def read_snapshot(self, metadata: SnapshotMetadata, data_prefix: str = "") -> Snapshot:
        data_file, *application_files = metadata.files
        chunks = list(self._iterate_chunks(data_prefix + data_file.name))
        if _describe_chunks(data_file.name, chunks) != data_file:
            raise StorageError(f"snapshot file {data_file.name} is damaged")
        names = tuple(file.name for file in application_files)
        return Snapshot(metadata.position.log_index, b"".join(chunks), names)

    def serve_chunk(self, file: FileInfo, chunk_index: int, is_suspect: bool) -> bytes | None:
        """Return the chunk, or None if the application will replace its corrupt file.

        Any other corrupt file is renamed, so that the next start repairs it.
        """
        try:
            if is_suspect:
                self.verify_file(file)
            return self._read_chunks(file.name, chunk_index, 1)
        except StorageError:
            if self.request_repair is not None and not file.name.startswith(RESERVED_PREFIX):
                self.request_repair(file.name)
                return None
            with contextlib.suppress(OSError):
                self.files.rename_file(file.name, _CORRUPT_PREFIX + file.name)
            raise

    def save_snapshot(
        self,
        epoch: int,
        position: LogPosition,
        snapshot: Snapshot,
        previous: SnapshotMetadata | None,
    ) -> StoredSnapshot:
        """Make `snapshot` the stored one. Files of `previous` are not read again."""
        known_files = {file.name: file for file in previous.files} if previous else {}
        new_names = [name for name in snapshot.file_names if name not in known_files]
        _check_file_names(new_names)
        for name in new_names:
            known_files[name] = _describe_chunks(name, self._iterate_chunks(name))
        data_name = f"{RESERVED_PREFIX}data-{position.log_index}"
        if data_name in known_files:
            # A repaired snapshot can have the index of `previous`, which must survive a crash.
            data_name += "-repaired"
        self._write_file(data_name, snapshot.data)
        data_file = _describe_chunks(data_name, _split_chunks(snapshot.data))
        files = (data_file, *(known_files[name] for name in snapshot.file_names))
        return self._write_metadata(SnapshotMetadata(epoch, position, files))

    def write_downloaded_chunks(
        self, file: FileInfo, first_index: int, chunks: list[bytes]
    ) -> bytes:
        """Return the checksums of the chunks."""
        name = _DOWNLOAD_PREFIX + file.name
        self.files.write_file(name, first_index * CHUNK_BYTES, b"".join(chunks))
        return _compute_chunk_checksums(chunks)

    def plan_download(
        self, metadata_file: FileInfo, downloaded_files: set[FileInfo], epoch: int
    ) -> DownloadPlan:
        """Plan the download of the snapshot of `epoch` whose `metadata_file` has arrived."""
        data = b"".join(self._iterate_chunks(_DOWNLOAD_PREFIX + metadata_file.name))
        metadata, stored = decode_metadata(data), self.read_metadata()
        # A snapshot of another epoch may have entries that a recovery gave up.
        if self.combine_snapshots is None or stored is None or stored.epoch != epoch:
            return self._plan_files(metadata, downloaded_files)
        plan = self._plan_files(metadata, downloaded_files - {metadata.files[0]})
        return plan._replace(missing_files=deque(metadata.files[:1]), awaits_combination=True)

    def plan_combination(
        self, metadata: SnapshotMetadata, downloaded_files: set[FileInfo]
    ) -> DownloadPlan:
        """Once the data file of `metadata` has arrived, replace its files by stored ones."""
        stored = self.read_metadata()
        assert self.combine_snapshots is not None
        assert stored is not None
        offered = self.read_snapshot(metadata, _DOWNLOAD_PREFIX)
        try:
            self.verify_files(stored)
            snapshot = self.combine_snapshots(self.read_snapshot(stored), offered)
        except StorageError:
            return self._plan_files(metadata, downloaded_files)
        data_name = f"{RESERVED_PREFIX}data-{snapshot.log_index}-combined"
        data_file = _describe_chunks(data_name, _split_chunks(snapshot.data))
        self._write_file(_DOWNLOAD_PREFIX + data_name, snapshot.data)
        file_by_name = {file.name: file for file in (*metadata.files, *stored.files)}
        files = (data_file, *(file_by_name[name] for name in snapshot.file_names))
        return self._plan_files(replace(metadata, files=files), downloaded_files | {data_file})

    def _plan_files(
        self, metadata: SnapshotMetadata, downloaded_files: set[FileInfo]
    ) -> DownloadPlan:
        """Delete the downloads that `metadata` does not name."""
        kept_files, stored = downloaded_files.intersection(metadata.files), self.read_metadata()
        self.delete_downloads(kept_files)
        present_files = self._find_present_files(stored) if stored else set()
        if stored and len(present_files) < len(stored.files):
            # What cost this member one file may have corrupted others.
            present_files = self._select_intact_files(present_files.intersection(metadata.files))
        present_files |= kept_files
        missing_files = deque(file for file in metadata.files if file not in present_files)
        return DownloadPlan(metadata, kept_files, missing_files)

    def _select_intact_files(self, files: set[FileInfo]) -> set[FileInfo]:
        for file in files - self._is_intact_by_file.keys():
            try:
                self.verify_file(file)
            except StorageError:
                self._is_intact_by_file[file] = False
            else:
                self._is_intact_by_file[file] = True
        return set(filter(self._is_intact_by_file.get, files))

    def install_download(
        self, metadata: SnapshotMetadata, downloaded_files: set[FileInfo]
    ) -> tuple[StoredSnapshot, Snapshot]:
        """Make a completely downloaded snapshot the stored one."""
        self._is_intact_by_file.clear()
        for file in metadata.files:
            if file in downloaded_files:
                self.files.rename_file(_DOWNLOAD_PREFIX + file.name, file.name)
        return self._write_metadata(metadata), self.read_snapshot(metadata)

    def delete_files(self, names: Iterable[str]) -> None:
        for name in names:
            self.files.delete_file(name)

    def delete_obsolete_files(
        self, name_lists: Iterable[Iterable[str]], *kept_name_lists: Iterable[str]
    ) -> None:
        self.delete_files(sorted(set[str]().union(*name_lists).difference(*kept_name_lists)))

    def delete_downloads(self, kept_files: Iterable[FileInfo] = ()) -> None:
        names = [name for name in self.files.list_names() if name.startswith(_DOWNLOAD_PREFIX)]
        self.delete_obsolete_files([names], (_DOWNLOAD_PREFIX + file.name for file in kept_files))

    def delete_unnamed_files(self, metadata: SnapshotMetadata | None) -> None:
        kept_names = {METADATA_NAME, *(file.name for file in (metadata.files if metadata else ()))}
        self.delete_files(name for name in self.files.list_names() if name not in kept_names)

    def _write_metadata(self, metadata: SnapshotMetadata) -> StoredSnapshot:
        stored = prepare_snapshot(metadata)
        self._write_file(_TEMPORARY_METADATA_NAME, stored.encoded_metadata)
        self.files.rename_file(_TEMPORARY_METADATA_NAME, METADATA_NAME)
        return stored

    def _write_file(self, name: str, data: bytes) -> None:
        try:
            # Writing a chunk at a time keeps the log's own writes from queueing behind a burst.
            for chunk_index, chunk in enumerate(_split_chunks(data)):
                self.files.write_file(name, chunk_index * CHUNK_BYTES, chunk)
        except OSError:
            self.files.delete_file(name)
            raise

    def _read_chunks(self, name: str, first_index: int, chunk_count: int) -> bytes:
        try:
            return self.files.read_file(name, first_index * CHUNK_BYTES, chunk_count * CHUNK_BYTES)
        except OSError as error:
            if not is_content_lost(error):
                raise
            raise FileReadError(f"cannot read snapshot file {name}: {error}") from error

    def _iterate_chunks(self, name: str) -> Iterator[memoryview]:
        for first_index in count(step=_CHUNKS_PER_READ):
            data = self._read_chunks(name, first_index, _CHUNKS_PER_READ)
            yield from _split_chunks(data) if data else ()
            if len(data) < _CHUNKS_PER_READ * CHUNK_BYTES:
                return
