"""Durable copies of files and directories, for backups."""

import fcntl
import os
import shutil
import tempfile
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager, suppress
from pathlib import Path

from cerise.errors import InputError, StorageError
from cerise.files import sync_directory

_COPY_STEP_BYTES = 1 << 20
_TEMPORARY_SUFFIX = ".cerise.tmp"


@contextmanager
def create_directory_atomically(target: Path) -> Iterator[Path]:
    """Yield a private directory that durably becomes `target` if the block succeeds.

    It first deletes the unfinished directories of killed processes beside `target`, which can hold
    private keys.
    """
    if target.exists() and (not target.is_dir() or any(target.iterdir())):
        raise InputError(f"{target} exists and is not empty; move it aside or pass another path")
    try:
        target.parent.mkdir(parents=True, exist_ok=True)
        with ExitStack() as stack:
            _delete_abandoned_directories(target.parent)
            path = Path(tempfile.mkdtemp(_TEMPORARY_SUFFIX, f".{target.name}.", target.parent))
            stack.enter_context(_lock_directory(path, fcntl.LOCK_EX))
            stack.callback(shutil.rmtree, path, ignore_errors=True)
            yield path
            for parent, _, _ in os.walk(path):
                sync_directory(Path(parent))
            path.replace(target)
            sync_directory(target.parent)
    except OSError as error:
        raise StorageError(f"cannot create {target}: {error}") from error


@contextmanager
def _lock_directory(path: Path, operation: int) -> Iterator[None]:
    descriptor = os.open(path, os.O_RDONLY | os.O_DIRECTORY | os.O_NOFOLLOW)
    try:
        fcntl.flock(descriptor, operation)
        yield
    finally:
        os.close(descriptor)


def _delete_abandoned_directories(parent: Path) -> None:
    for path in parent.glob(f".*{_TEMPORARY_SUFFIX}"):
        with suppress(OSError):
            # An empty one may be new, and not locked yet.
            if any(path.iterdir()):
                with _lock_directory(path, fcntl.LOCK_EX | fcntl.LOCK_NB):
                    shutil.rmtree(path)


def copy_file(source_path: Path, copy_path: Path) -> None:
    """Copy to a new file with mode 0600, whose contents are durable on return."""
    with source_path.open("rb") as source_file:
        # Synchronous steps keep a backup on the log's disk from delaying its group commits.
        descriptor = os.open(copy_path, os.O_WRONLY | os.O_CREAT | os.O_DSYNC, 0o600)
        with os.fdopen(descriptor, "wb") as output_file:
            shutil.copyfileobj(source_file, output_file, _COPY_STEP_BYTES)
