"""An immutable file of settled shifts in key order: a header, then ROW_DTYPE rows.

Each row's `tag` holds its checksum, so a lookup verifies only the rows that it depends on.
"""

import bisect
import struct
import zlib
from collections.abc import Iterable, Iterator
from typing import Literal, NoReturn

import msgspec
import numpy as np

from cerise.errors import CeriseError, StorageError
from cerise.protocol.records import (
    SHIFT_DTYPE,
    Records,
    view_bytes,
)
from cerise.reservations import version_2
from cerise.reservations.host import FileStorage, Payload
from cerise.reservations.kernels import scanning
from cerise.reservations.records import (
    ROW_DTYPE,
)

FORMAT_VERSION = 3
_MAGIC = b"CRSSHIFT"
# Magic, version and the CRC-32 of both, which tells a newer version from a damaged one.
_HEADER = struct.Struct("<8sII")
_BLOCK_ROW_COUNT = 32_768

# (id_high, id_low, site_key, source)
Key = tuple[int, int, int, int]
MIN_KEY: Key = (0, 0, 0, 0)
# `refused` files expire first. `overlay` files hold later transitions of old shifts, whose IDs
# would otherwise stretch the key range of every `accepted` file over the whole booking horizon.
Category = Literal["accepted", "refused", "overlay"]


def _encode_header(version: int) -> bytes:
    return _HEADER.pack(_MAGIC, version, zlib.crc32(_MAGIC + version.to_bytes(4, "little")))


def get_key(row: Records) -> Key:
    return int(row["id_high"]), int(row["id_low"]), int(row["site_key"]), int(row["source"])


class FileInfo(msgspec.Struct, array_like=True):
    """What a snapshot records about a file."""

    category: Category
    checksum_seed: int
    row_count: int = 0
    min_key: Key = MIN_KEY
    max_key: Key = MIN_KEY
    min_stamp: int = scanning.MAX_INTEGER
    max_stamp: int = 0
    max_accepted_end: int = -1

    @property
    def name(self) -> str:
        return f"{self.category}-{self.checksum_seed:016x}.shifts"

    def add_block(self, rows: Records) -> None:
        """Write the checksums of the file's next rows, and extend the ranges over them."""
        scanning.write_checksums(rows, np.uint64(self.checksum_seed), self.row_count)
        if self.row_count == 0:
            self.min_key = get_key(rows[0])
        self.max_key = get_key(rows[-1])
        self.row_count += len(rows)
        min_stamp, max_stamp, max_accepted_end = scanning.summarize_rows(rows)
        self.min_stamp = min(self.min_stamp, min_stamp)
        self.max_stamp = max(self.max_stamp, max_stamp)
        self.max_accepted_end = max(self.max_accepted_end, max_accepted_end)


class _ConvertedFile:
    """A file of version 2, converted in memory."""

    def __init__(self, content: bytes) -> None:
        self.mapping = memoryview(content)

    def read_into(self, rows: Records, offset: int) -> None:
        view_bytes(rows)[:] = self.mapping[offset : offset + rows.nbytes]


class SealedFile:
    """An open sealed file. Any thread may read it."""

    def __init__(self, storage: FileStorage, info: FileInfo) -> None:
        self.info = info
        self._storage = storage
        self._file = storage.open_file(info.name)
        mapping = self._file.mapping
        header = bytes(mapping[: _HEADER.size])
        _, version, _ = _HEADER.unpack(header.ljust(_HEADER.size, b"\0"))
        if header != _encode_header(version):
            self.discard_damaged()
        if not 1 <= version <= FORMAT_VERSION:
            # Not a StorageError, which would have the data replaced as damaged.
            raise CeriseError(
                f"sealed file {info.name} has format_version={version}, and this release reads "
                f"1 to {FORMAT_VERSION}; upgrade cerise"
            )
        if version < FORMAT_VERSION:
            self._file = self._convert_file(mapping[_HEADER.size :])
            mapping = self._file.mapping
        if len(mapping) != _HEADER.size + info.row_count * ROW_DTYPE.itemsize:
            self.discard_damaged()
        self.rows_address: int = np.frombuffer(mapping, np.uint8).ctypes.data + _HEADER.size

    def _convert_file(self, data: memoryview) -> "_ConvertedFile":
        seed = np.uint64(self.info.checksum_seed)
        has_size = len(data) == self.info.row_count * SHIFT_DTYPE.itemsize
        if not (has_size and version_2.verify_rows(data, seed)):
            self.discard_damaged()
        rows = version_2.convert_rows(data)
        scanning.write_checksums(rows, seed, 0)
        return _ConvertedFile(_encode_header(FORMAT_VERSION) + view_bytes(rows))

    def discard_damaged(self) -> NoReturn:
        """Delete the file and raise, so that the next start takes a snapshot from a peer."""
        self._storage.delete_file(self.info.name)
        raise StorageError(
            f"sealed file {self.info.name} is damaged; the replica restores it from a peer on start"
        )

    def read_rows(self, start: int, end: int) -> Records:
        """Return a verified copy of the rows from index `start` to `end`."""
        rows = np.empty(end - start, ROW_DTYPE)
        self._file.read_into(rows, _HEADER.size + start * ROW_DTYPE.itemsize)
        if not scanning.verify_checksums(rows, np.uint64(self.info.checksum_seed), start):
            self.discard_damaged()
        return rows

    def iterate_blocks(self) -> Iterator[Records]:
        """Yield verified copies of all rows."""
        for start in range(0, self.info.row_count, _BLOCK_ROW_COUNT):
            yield self.read_rows(start, min(start + _BLOCK_ROW_COUNT, self.info.row_count))

    def read_key(self, row_index: int) -> Key:
        return get_key(self.read_rows(row_index, row_index + 1)[0])

    def find_row_index(self, key: Key) -> int:
        """Return the number of rows that sort before `key`."""
        if key <= self.info.min_key:
            return 0
        if key > self.info.max_key:
            return self.info.row_count
        return bisect.bisect_left(range(self.info.row_count), key, key=self.read_key)


def write_sealed_file(
    storage: FileStorage, category: Category, blocks: Iterable[Records]
) -> list[SealedFile]:
    """Write sorted `blocks`, overwriting their `tag`. Return the file, or none if it is empty."""
    info = FileInfo(category, checksum_seed=storage.generate_file_id())

    def iterate_parts() -> Iterator[Payload]:
        yield _encode_header(FORMAT_VERSION)
        for rows in blocks:
            if len(rows) > 0:
                info.add_block(rows)
                yield view_bytes(rows)

    try:
        storage.write_file(info.name, iterate_parts())
    except OSError:
        storage.delete_file(info.name)
        raise
    if info.row_count == 0:
        storage.delete_file(info.name)
        return []
    return [SealedFile(storage, info)]
