"""The lock that gives one process a node directory. The kernel releases it when the holder dies."""

import fcntl
import os
import re
import struct
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from pathlib import Path
from typing import BinaryIO

import msgspec

from cerise.config.alliance import Node
from cerise.config.layout import NodeDirectory
from cerise.errors import InputError, StorageError
from cerise.files import write_file_atomically
from cerise.runtime.copying import has_unfinished_contents

OWNER_FORMAT_VERSION = 1
# `struct flock` on Linux: type, whence, start, length, pid.
FLOCK_RECORD = struct.Struct("hhqqi4x")


class ListenAddress(msgspec.Struct, frozen=True):
    """The contents of the lock file: the address with which process `pid` started."""

    pid: int
    host: str
    port: int
    admin_port: int


def record_listen_address(lock_file: BinaryIO, node: Node) -> None:
    """Let commands find this process after the manifest has given `node` another address."""
    address = ListenAddress(os.getpid(), node.host, node.port, node.admin_port)
    # A node also starts on a full disk.
    with suppress(OSError):
        lock_file.truncate(0)
        os.write(lock_file.fileno(), msgspec.json.encode(address))


def read_listen_address(directory: NodeDirectory) -> ListenAddress | None:
    """Return what the holder of `directory` has recorded. The holder must not call this."""
    with suppress(OSError, msgspec.DecodeError):
        address = msgspec.json.decode(directory.lock_path.read_bytes(), type=ListenAddress)
        if address.pid == get_lock_holder(directory):
            return address
    return None


def find_lock_holder(descriptor: int, offset: int = 0, length: int = 0) -> int | None:
    """Return the ID of another process with a POSIX lock in the range. Length 0 is unbounded."""
    query = FLOCK_RECORD.pack(fcntl.F_WRLCK, os.SEEK_SET, offset, length, 0)
    lock_type, *_, pid = FLOCK_RECORD.unpack(fcntl.fcntl(descriptor, fcntl.F_GETLK, query))
    return None if lock_type == fcntl.F_UNLCK else int(pid)


def get_lock_holder(directory: NodeDirectory) -> int | None:
    """Return the ID of the process that holds `directory`, or None.

    The holder must not call this: closing any descriptor of the file releases a POSIX lock.
    """
    try:
        with directory.lock_path.open("rb") as file:
            pid = find_lock_holder(file.fileno())
    except FileNotFoundError:
        return None
    if pid is not None and pid <= 0:
        # Such a value would make `os.kill` signal a whole process group.
        raise InputError(
            f"{directory.path} is in use by a process in another container or on another machine; "
            "run the command there"
        )
    return pid


@contextmanager
def lock_node_directory(directory: NodeDirectory) -> Iterator[BinaryIO]:
    """Hold `directory` exclusively, or raise InputError if another process does."""
    with directory.lock_path.open("ab") as file:
        try:
            fcntl.lockf(file, fcntl.LOCK_EX | fcntl.LOCK_NB)
        except (BlockingIOError, PermissionError):
            raise InputError(
                f"{directory.path} is in use by process {get_lock_holder(directory)}; "
                "stop that node first"
            ) from None
        yield file


def check_data_owner(directory: NodeDirectory) -> bool:
    """Return whether the data directory has an owner. Raise StorageError if it is another node.

    An empty, truncated or overwritten file names no owner, like a missing one.
    """
    settings = directory.load_settings()
    try:
        owner = directory.data_owner_path.read_text(errors="replace")
    except FileNotFoundError:
        return False
    match = re.match(r"cerise-data (\d{1,9})\b", owner)
    if match and int(match[1]) != OWNER_FORMAT_VERSION:
        raise StorageError(
            f"{directory.data_owner_path}: format_version={match[1]} is not supported (expected "
            f"{OWNER_FORMAT_VERSION}); upgrade cerise"
        )
    if owner == _format_owner(directory):
        return True
    if re.fullmatch(r"cerise-data \d+ \S+ \S+\n", owner):
        raise StorageError(
            f"{directory.data_directory} belongs to {owner.strip()[:200]!r}, not to node "
            f"{settings.name} of cluster {settings.cluster_id}; restore this node's own data, or "
            "move the directory away to start with an empty disk"
        )
    return False


def check_restore_finished(path: Path) -> None:
    """Raise InputError if `path` has only a part of a backup."""
    if has_unfinished_contents(path):
        raise InputError(
            f"a restore into {path} was interrupted; empty that directory, and run "
            "`cerise node restore` again"
        )


def claim_data_directory(directory: NodeDirectory) -> None:
    """Create the data directory for this node, unless it belongs to another node or cluster."""
    for parent in (directory.path, directory.data_directory):
        check_restore_finished(parent)
    if not check_data_owner(directory):
        directory.data_directory.mkdir(mode=0o700, exist_ok=True)
        write_file_atomically(directory.data_owner_path, _format_owner(directory).encode())


def _format_owner(directory: NodeDirectory) -> str:
    settings = directory.load_settings()
    return f"cerise-data {OWNER_FORMAT_VERSION} {settings.cluster_id} {settings.name}\n"
