"""Durable copies of files and directories, for backups."""

import fcntl
import os
import shutil
import tempfile
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager, suppress
from pathlib import Path
from typing import IO

from cerise.errors import InputError, StorageError
from cerise.files import sync_directory
from cerise.paths import is_directory, list_paths, path_exists

_COPY_STEP_BYTES = 1 << 20
_TEMPORARY_SUFFIX = ".cerise.tmp"
_INNER_PREFIX = ".contents-of-parent."
# A new ext4 file system has this directory, which only root can read.
FSCK_DIRECTORY_NAME = "lost+found"


def list_contents(directory: Path) -> list[Path]:
    """Return what keeps `directory` from being empty, also if it is a mount point."""
    paths = set(list_paths(directory)) - {directory / FSCK_DIRECTORY_NAME}
    return sorted(paths - set(_list_temporary_paths(directory)))


def has_unfinished_contents(directory: Path) -> bool:
    """Return whether `create_directory_atomically` has begun to fill the existing `directory`."""
    return bool(list_paths(directory, f"{_INNER_PREFIX}*{_TEMPORARY_SUFFIX}"))


def _list_temporary_paths(parent: Path) -> list[Path]:
    return list_paths(parent, f".*{_TEMPORARY_SUFFIX}")


@contextmanager
def create_directory_atomically(target: Path) -> Iterator[Path]:
    """Yield a private directory that durably becomes `target` if the block succeeds.

    An existing empty `target` may be a mount point, which no rename can replace. So the private
    directory is then inside it, and disappears only after its contents have moved up.

    It first deletes the unfinished directories of killed processes, which can hold private keys.
    """
    if path_exists(target) and (not is_directory(target) or list_contents(target)):
        raise InputError(f"{target} exists and is not empty; move it aside or pass another path")
    try:
        destination = target.resolve()
        parent = destination if path_exists(destination) else destination.parent
        parent.mkdir(parents=True, exist_ok=True)
        with ExitStack() as stack:
            _delete_abandoned_directories(parent, includes_empty=parent == destination)
            prefix = _INNER_PREFIX if parent == destination else f".{target.name}."
            path = Path(tempfile.mkdtemp(_TEMPORARY_SUFFIX, prefix, parent))
            stack.enter_context(_lock_directory(path, fcntl.LOCK_EX))
            with ExitStack() as cleanup:
                cleanup.callback(shutil.rmtree, path, ignore_errors=True)
                yield path
                _sync_directory_tree(path)
                if parent != destination:
                    path.replace(destination)
                cleanup.pop_all()
            if parent == destination:
                _move_contents_up(path)
            sync_directory(parent)
    except OSError as error:
        raise StorageError(f"cannot create {target}: {error}") from error


def _sync_directory_tree(root: Path) -> None:
    for path in filter(is_directory, list_paths(root)):
        _sync_directory_tree(path)
    sync_directory(root)


@contextmanager
def create_temporary_directory(parent: Path) -> Iterator[Path]:
    """Yield a private directory in `parent`, and delete it, or else let the next caller do so."""
    _delete_abandoned_directories(parent, includes_empty=False)
    with (
        tempfile.TemporaryDirectory(_TEMPORARY_SUFFIX, ".", parent) as name,
        _lock_directory(Path(name), fcntl.LOCK_EX),
    ):
        yield Path(name)


def _move_contents_up(path: Path) -> None:
    # Only the owner of a mount point may change its mode.
    with suppress(PermissionError):
        path.parent.chmod(0o700)
    for child in list(path.iterdir()):
        child.chmod(child.stat().st_mode & 0o700)
        child.rename(path.parent / child.name)
    sync_directory(path.parent)
    path.rmdir()


@contextmanager
def _lock_directory(path: Path, operation: int) -> Iterator[None]:
    descriptor = os.open(path, os.O_RDONLY | os.O_DIRECTORY | os.O_NOFOLLOW)
    try:
        fcntl.flock(descriptor, operation)
        yield
    finally:
        os.close(descriptor)


def _delete_abandoned_directories(parent: Path, includes_empty: bool) -> None:
    for path in _list_temporary_paths(parent):
        with suppress(OSError):
            # An empty one may be another target's, and not locked yet.
            if includes_empty or any(path.iterdir()):
                with _lock_directory(path, fcntl.LOCK_EX | fcntl.LOCK_NB):
                    shutil.rmtree(path)


def create_synchronous_file(path: Path, flags: int = os.O_EXCL) -> IO[bytes]:
    """Return a file with mode 0600, whose contents are durable after each step and each flush.

    A log's commits wait behind all earlier writes to its disk, so those must not pile up.
    """
    descriptor = os.open(path, os.O_WRONLY | os.O_CREAT | os.O_DSYNC | flags, 0o600)
    return os.fdopen(descriptor, "wb", _COPY_STEP_BYTES)


def copy_file(source_path: Path, copy_path: Path) -> None:
    """Copy to a new file with mode 0600, whose contents are durable on return."""
    with source_path.open("rb") as source_file, create_synchronous_file(copy_path, 0) as output:
        shutil.copyfileobj(source_file, output, _COPY_STEP_BYTES)
