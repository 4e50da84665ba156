"""Durable file operations."""

import contextlib
import errno
import fcntl
import os
import signal
import sys
import time
from collections.abc import Callable, Iterable, Iterator
from pathlib import Path
from typing import BinaryIO

from cerise.paths import is_directory

_WRITE_STEP_BYTES = 256 * 1024
_READ_RETRY_DELAYS_SECONDS = (0.1, 1.0, 4.0)


def sync_directory(directory: Path) -> None:
    """Make the creations, renames and deletions in `directory` durable."""
    descriptor = os.open(directory, os.O_RDONLY | os.O_DIRECTORY)
    try:
        os.fsync(descriptor)
    finally:
        os.close(descriptor)


def create_private_directory(directory: Path) -> None:
    """Durably create `directory` and its missing parents, unless it exists."""
    if not is_directory(directory):
        create_private_directory(directory.parent)
        directory.mkdir(mode=0o700, exist_ok=True)
        sync_directory(directory.parent)


def write_file_atomically(
    path: Path, *parts: bytes | memoryview, mode: int = 0o600, is_durable: bool = True
) -> None:
    """Replace `path` with the concatenation of `parts`. A crash leaves the old or the new file.

    With `is_durable=False` a power loss can damage the file, and one that is deleted within
    seconds never reaches the disk.
    """
    temporary_path = path.with_name(f".{path.name}.{os.urandom(4).hex()}.tmp")
    try:
        descriptor = os.open(temporary_path, os.O_WRONLY | os.O_CREAT | os.O_EXCL, mode)
        with os.fdopen(descriptor, "wb") as file:
            file.writelines(parts)
            file.flush()
            if is_durable:
                os.fsync(descriptor)
        temporary_path.replace(path)
    finally:
        temporary_path.unlink(missing_ok=True)
    if is_durable:
        sync_directory(path.parent)


def write_in_steps(
    file: BinaryIO, parts: Iterable[bytes | memoryview], step_byte_count: int
) -> None:
    """Write `parts` durably, syncing whenever `step_byte_count` bytes are unsynced.

    The fsync of a log on the same disk waits behind every write submitted before it.
    """
    unsynced_byte_count = 0
    for part in parts:
        for start in range(0, len(part), step_byte_count):
            if unsynced_byte_count >= step_byte_count:
                os.fdatasync(file.fileno())
                unsynced_byte_count = 0
            unsynced_byte_count += file.write(memoryview(part)[start : start + step_byte_count])
            file.flush()
    os.fdatasync(file.fileno())


def overwrite_file_in_steps(path: Path, data: bytes) -> None:
    """Replace the content of `path`, not atomically, without stalling a log on the same disk.

    The file's blocks are reused (journal/shift-benchmark.md).
    """
    with os.fdopen(os.open(path, os.O_WRONLY | os.O_CREAT, 0o600), "wb") as file:
        write_in_steps(file, [data], _WRITE_STEP_BYTES)
        file.truncate()


def is_resource_error(error: OSError) -> bool:
    """Return whether the process lacked descriptors or memory, which says nothing about a file."""
    return error.errno in (errno.EMFILE, errno.ENFILE, errno.ENOMEM)


def is_disk_error(error: OSError) -> bool:
    """Return whether the device has failed a read, or the file system has found corruption."""
    return error.errno in (errno.EIO, errno.EBADMSG, errno.EUCLEAN)


def is_content_lost(error: OSError) -> bool:
    """Return whether `error`, raised by `retry_read`, shows that the file must be replaced."""
    return is_disk_error(error) or isinstance(error, FileNotFoundError)


def retry_read(read: Callable[[], bytes]) -> bytes:
    """Call `read` again after a disk error. One that outlasts every attempt counts as permanent."""
    for delay_seconds in _READ_RETRY_DELAYS_SECONDS:
        try:
            return read()
        except OSError as error:
            if not is_disk_error(error):
                raise
        time.sleep(delay_seconds)
    return read()


def read_file_range(path: Path, offset: int, size: int) -> bytes:
    """Return up to `size` bytes from `offset`, with the attempts of `retry_read`."""

    def read() -> bytes:
        with path.open("rb", buffering=0) as file:
            return os.pread(file.fileno(), size, offset)

    return retry_read(read)


@contextlib.contextmanager
def exclude_writers(path: Path) -> Iterator[bool]:
    """Yield whether a process has `path` open for writing. If none has, new ones wait for the exit.

    This takes a Linux read lease, which only the file's owner can do. Otherwise it yields False.
    """
    with contextlib.ExitStack() as stack:
        has_writer = False
        if sys.platform == "linux":
            try:
                file = stack.enter_context(path.open("rb"))
                # A new writer causes a signal. SIGIO, the default, ends the process.
                fcntl.fcntl(file, fcntl.F_SETSIG, signal.SIGURG)
                fcntl.fcntl(file, fcntl.F_SETLEASE, fcntl.F_RDLCK)
            except OSError as error:
                has_writer = isinstance(error, BlockingIOError)
        yield has_writer
