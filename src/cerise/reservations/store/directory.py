"""FileStorage on a real directory."""

import contextlib
import os
from collections.abc import Iterable
from pathlib import Path

from cerise.files import sync_directory, write_in_steps
from cerise.reservations.host import Payload

_SYNC_BYTE_COUNT = 1 << 20


class DirectoryStorage:
    """Sealed files in `directory`."""

    def __init__(self, directory: Path, index_directory: Path | None = None) -> None:
        self.index_directory = index_directory
        self._directory = directory
        self.corrupt_names: set[str] = set()

    def generate_file_id(self) -> int:
        return int.from_bytes(os.urandom(8)) >> 1

    def write_file(self, name: str, parts: Iterable[Payload]) -> None:
        with self.get_path(name).open("xb") as file:
            write_in_steps(file, parts, _SYNC_BYTE_COUNT)
        sync_directory(self._directory)

    def get_path(self, name: str) -> Path:
        return self._directory / name

    def delete_file(self, name: str) -> None:
        self.get_path(name).unlink(missing_ok=True)

    def set_file_aside(self, name: str, suffix: str) -> None:
        with contextlib.suppress(FileNotFoundError):
            self.get_path(name).rename(self.get_path(name + suffix))
