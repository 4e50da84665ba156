"""FileStorage on a real directory."""

import mmap
import os
from collections.abc import Iterable
from pathlib import Path

from cerise.errors import StorageError
from cerise.files import sync_directory, write_in_steps
from cerise.protocol.records import Records, view_bytes
from cerise.reservations.host import Payload

_SYNC_BYTE_COUNT = 1 << 20


class _MappedFile:
    def __init__(self, path: Path) -> None:
        self._file = path.open("rb", buffering=0)
        mapping = mmap.mmap(self._file.fileno(), 0, access=mmap.ACCESS_READ)
        mapping.madvise(mmap.MADV_RANDOM)
        self.mapping = memoryview(mapping)

    def __del__(self) -> None:
        if hasattr(self, "_file"):
            self._file.close()

    def read_into(self, rows: Records, offset: int) -> None:
        os.preadv(self._file.fileno(), [view_bytes(rows)], offset)


class DirectoryStorage:
    """Sealed files in `directory`."""

    def __init__(self, directory: Path) -> None:
        self._directory = directory

    def generate_file_id(self) -> int:
        return int.from_bytes(os.urandom(8))

    def write_file(self, name: str, parts: Iterable[Payload]) -> None:
        with (self._directory / name).open("xb") as file:
            write_in_steps(file, parts, _SYNC_BYTE_COUNT)
        sync_directory(self._directory)

    def open_file(self, name: str) -> _MappedFile:
        try:
            return _MappedFile(self._directory / name)
        except (FileNotFoundError, ValueError) as error:
            raise StorageError(f"sealed file {name} is missing or empty: {error}") from None

    def delete_file(self, name: str) -> None:
        (self._directory / name).unlink(missing_ok=True)
