"""The layout of a member's directory, and its snapshot files on a real file system."""

import contextlib
import fcntl
import os
import shutil
import struct
import time
from collections.abc import Iterable
from pathlib import Path

from cerise.errors import InputError
from cerise.files import read_file_range, sync_directory
from cerise.paths import is_directory, list_paths, path_exists

# From <linux/fs.h>.
_FS_IOC_GETFLAGS = 0x80086601
_FS_IOC_SETFLAGS = 0x40086602
_FS_NOCOW_FL = 0x00800000


class MemberDirectory:
    """`log/` holds the segments, `files/` the snapshot, and `damaged/` what was set aside."""

    def __init__(self, path: Path) -> None:
        self.path = path
        self.log_directory = path / "log"
        self.files_directory = path / "files"
        self.quarantine_directory = path / "damaged"
        self._lock_descriptor: int | None = None

    def create(self) -> None:
        """Create the directories that are missing."""
        for directory in (self.path, self.log_directory, self.files_directory):
            if not is_directory(directory):
                directory.mkdir(mode=0o700, parents=True)
                sync_directory(directory.parent)

    def acquire(self) -> None:
        """Create the directory if necessary and lock it, or raise InputError if it is in use."""
        self.create()
        descriptor = os.open(self.path, os.O_RDONLY | os.O_DIRECTORY)
        try:
            fcntl.flock(descriptor, fcntl.LOCK_EX | fcntl.LOCK_NB)
        except BlockingIOError:
            os.close(descriptor)
            raise InputError(f"{self.path} is in use by a running node; stop it first") from None
        self._lock_descriptor = descriptor

    def release(self) -> None:
        if self._lock_descriptor is not None:
            os.close(self._lock_descriptor)
            self._lock_descriptor = None

    def quarantine_paths(self, paths: Iterable[Path]) -> None:
        """Move files under `damaged/`, where they stay until a peer has replaced their content."""
        start_time_ns = time.time_ns()
        for path in paths:
            destination = self.quarantine_directory / f"{start_time_ns}-{path.parent.name}"
            destination.mkdir(mode=0o700, parents=True, exist_ok=True)
            sync_directory(self.path)
            path.rename(destination / path.name)
        sync_directory(self.log_directory)
        sync_directory(self.files_directory)

    def delete_quarantine(self) -> None:
        if path_exists(self.quarantine_directory):
            shutil.rmtree(self.quarantine_directory)

    def list_names(self) -> list[str]:
        return [path.name for path in self.files_directory.iterdir()]

    def get_file_size(self, name: str) -> int:
        return (self.files_directory / name).stat().st_size

    def read_file(self, name: str, offset: int, size: int) -> bytes:
        return read_file_range(self.files_directory / name, offset, size)

    def write_file(self, name: str, offset: int, data: bytes | memoryview) -> None:
        flags = os.O_WRONLY | os.O_DSYNC | (os.O_CREAT | os.O_TRUNC if offset == 0 else 0)
        descriptor = os.open(self.files_directory / name, flags, 0o600)
        try:
            write_fully(descriptor, data, offset)
            # A download can exceed memory, and reusing its pages is cheaper than finding others.
            os.posix_fadvise(descriptor, offset, len(data), os.POSIX_FADV_DONTNEED)
        finally:
            os.close(descriptor)

    def rename_file(self, name: str, new_name: str) -> None:
        sync_directory(self.files_directory)
        (self.files_directory / name).replace(self.files_directory / new_name)
        sync_directory(self.files_directory)

    def delete_file(self, name: str) -> None:
        (self.files_directory / name).unlink(missing_ok=True)

    def quarantine_files(self) -> None:
        self.quarantine_paths(sorted(self.files_directory.iterdir()))

    def delete_quarantined_files(self) -> None:
        """`damaged/` itself stays, since it tells the next start that the log may be short."""
        for path in list_paths(self.quarantine_directory, f"*-{self.files_directory.name}"):
            shutil.rmtree(path)


def prefer_overwrites(descriptor: int) -> None:
    """Have btrfs overwrite a still empty file in place, which needs no free space.

    Other file systems refuse the flag.
    """
    with contextlib.suppress(OSError):
        (flags,) = struct.unpack_from("i", fcntl.ioctl(descriptor, _FS_IOC_GETFLAGS, bytes(8)))
        fcntl.ioctl(descriptor, _FS_IOC_SETFLAGS, struct.pack("i4x", flags | _FS_NOCOW_FL))


def write_fully(
    descriptor: int, data: bytes | bytearray | memoryview, offset: int, flags: int = 0
) -> None:
    """Write all of `data` at `offset`. `flags` are those of pwritev2."""
    view = memoryview(data)
    while view:
        written_size = os.pwritev(descriptor, [view], offset, flags)
        view = view[written_size:]
        offset += written_size
