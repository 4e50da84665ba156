"""Durable copies of files and directories, for backups."""

import os
import shutil
import tempfile
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

from cerise.errors import InputError, StorageError
from cerise.files import sync_directory

_COPY_STEP_BYTES = 1 << 20


@contextmanager
def create_directory_atomically(target: Path) -> Iterator[Path]:
    """Yield a private directory that durably becomes `target` if the block succeeds."""
    if target.exists() and (not target.is_dir() or any(target.iterdir())):
        raise InputError(f"{target} exists and is not empty; move it aside or pass another path")
    try:
        target.parent.mkdir(parents=True, exist_ok=True)
        path = Path(tempfile.mkdtemp(".tmp", f".{target.name}.", target.parent))
        try:
            yield path
            for parent, _, _ in os.walk(path):
                sync_directory(Path(parent))
            path.replace(target)
            sync_directory(target.parent)
        finally:
            shutil.rmtree(path, ignore_errors=True)
    except OSError as error:
        raise StorageError(f"cannot create {target}: {error}") from error


def copy_file(source_path: Path, copy_path: Path) -> None:
    """Copy to a new file with mode 0600, whose contents are durable on return."""
    with source_path.open("rb") as source_file:
        # Synchronous steps keep a backup on the log's disk from delaying its group commits.
        descriptor = os.open(copy_path, os.O_WRONLY | os.O_CREAT | os.O_DSYNC, 0o600)
        with os.fdopen(descriptor, "wb") as output_file:
            shutil.copyfileobj(source_file, output_file, _COPY_STEP_BYTES)
