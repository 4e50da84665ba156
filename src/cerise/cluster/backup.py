"""Backups of a node directory. A backup has the same layout, plus an index of checksums."""

import fnmatch
import glob
import hashlib
import os
import sqlite3
import time
import warnings
from collections.abc import Callable
from contextlib import closing, suppress
from pathlib import Path

import msgspec

from cerise.config.alliance import Role
from cerise.config.layout import FOUNDER_PREFIX, REPLACED_LOG_PREFIX, NodeDirectory
from cerise.errors import InputError, StorageError
from cerise.files import write_file_atomically
from cerise.identity.inventory import restore_tokens
from cerise.paths import is_directory, is_regular_file, list_paths, path_exists
from cerise.raft.storage import backup as raft_backup
from cerise.runtime.copying import (
    FSCK_DIRECTORY_NAME,
    copy_file,
    create_directory_atomically,
    list_contents,
)
from cerise.runtime.lock import check_data_owner, check_restore_finished, lock_node_directory
from cerise.versioning import decode_versioned_json

FORMAT_VERSION = 1
INDEX_FILE_NAME = "backup.json"
# These are copied last, in this order: the certificate's model stays intact while the next one is
# written.
_MODEL_FILE_NAMES = (
    "data/rounds/model.certificate.json",
    "data/rounds/model.safetensors",
    "data/rounds/model.alternate.safetensors",
)
_DATABASE_SUFFIX = ".sqlite3"
# A node overwrites these. It replaces its other files by renaming.
_MUTABLE_PATTERNS = (*_MODEL_FILE_NAMES, "data/rounds/checkpoints/partial", f"*{_DATABASE_SUFFIX}")
# Outside `data`, an editor may overwrite a file of this size.
_MAX_SETTINGS_BYTES = 1 << 20
# The vote may have been withdrawn or have succeeded since. Repeating it would discard training.
_VOTE_NAME = "data/rounds/checkpoints/vote.json"
_EXCLUDED_PATTERNS = (
    "node.lock",
    "node.log*",
    "last-backup",
    "data/new-group",
    # Raft makes its own consistent copy.
    "data/raft",
    f"data/{REPLACED_LOG_PREFIX}*",
    # A restored copy would found its epoch a second time.
    f"data/{FOUNDER_PREFIX}*",
    # Key shares and ciphertexts are erased when their epoch or round ends. A copy would undo that.
    "data/keys",
    "data/rounds/upload",
    "data/chunks/ciphertext-*",
    # Only a forced recovery needs them, and the operator reuses their files.
    "data/rounds/earlier-models",
    # Unfinished writes.
    "*.tmp",
    "*.sqlite3-*",
)


class BackupIndex(msgspec.Struct, frozen=True):
    """The contents of `backup.json`."""

    format_version: int
    cluster_id: str
    node_name: str
    time_seconds: int
    # Relative path -> SHA-256 in hexadecimal.
    digests: dict[str, str]


def create_backup(directory: NodeDirectory, output_path: Path) -> BackupIndex:
    """Copy a running or stopped node to the new directory `output_path`, which holds its keys."""
    if output_path.resolve().is_relative_to(directory.path.resolve()):
        raise InputError(f"{output_path} is inside the node directory; choose a path outside it")
    index = copy_node(directory, output_path, copy_file, lambda *_: None)
    record_backup(directory, index)
    return index


def record_backup(directory: NodeDirectory, index: BackupIndex) -> None:
    """Give the node's metric the time of a backup that has reached its destination."""
    # The directory may be a read-only snapshot, which no node runs from.
    with suppress(OSError):
        directory.backup_marker_path.touch()
        os.utime(directory.backup_marker_path, (index.time_seconds, index.time_seconds))


def copy_node(
    directory: NodeDirectory,
    output_path: Path,
    copy_immutable_file: Callable[[Path, Path], None],
    prepare_copy: Callable[[Path, Path], None],
) -> BackupIndex:
    """Write a backup. `prepare_copy` precedes each copy of a file that changes in place."""

    def copy_mutable_file(source: Path, target: Path) -> None:
        prepare_copy(source, target)
        (_copy_database if source.suffix == _DATABASE_SUFFIX else copy_file)(source, target)

    def copy_live_file(name: str) -> None:
        is_mutable = any(fnmatch.fnmatchcase(name, each) for each in _MUTABLE_PATTERNS)
        (path / name).parent.mkdir(mode=0o700, parents=True, exist_ok=True)
        try:
            if not name.startswith("data/"):
                is_mutable |= (directory.path / name).stat().st_size <= _MAX_SETTINGS_BYTES
            copy = copy_mutable_file if is_mutable else copy_immutable_file
            copy(directory.path / name, path / name)
        except FileNotFoundError:
            # A running node deletes what it no longer needs. Any other missing path is an error.
            if path_exists(directory.path / name):
                raise
            (path / name).unlink(missing_ok=True)

    settings = directory.load_settings()
    check_data_owner(directory)
    with create_directory_atomically(output_path) as path:
        # The log goes first, so that the chunks that it names are copied after it.
        if path_exists(directory.raft_directory):
            group = _format_group(settings.cluster_id, settings.name)
            raft_backup.create_backup(
                directory.raft_directory,
                NodeDirectory(path).raft_directory,
                group=group,
                copy_snapshot_file=copy_immutable_file,
                copy_segment=copy_mutable_file,
            )
        patterns = (*_EXCLUDED_PATTERNS, *map(glob.escape, _list_former_data_names(directory)))
        for name in _list_files(directory.path, (*patterns, *_MODEL_FILE_NAMES)):
            copy_live_file(name)
        for name in _MODEL_FILE_NAMES:
            if path_exists(directory.path / name):
                copy_live_file(name)
        digests = {name: _hash_file(path / name) for name in _list_files(path)}
        index = BackupIndex(
            FORMAT_VERSION, settings.cluster_id, settings.name, int(time.time()), digests
        )
        write_file_atomically(path / INDEX_FILE_NAME, msgspec.json.encode(index))
    return index


def verify_backup(path: Path) -> BackupIndex:
    """Return the index of the backup at `path`, or raise StorageError that names a corrupt file."""
    index_path = path / INDEX_FILE_NAME
    if not is_regular_file(index_path):
        raise InputError(f"{index_path} is missing; pass the output of `cerise node backup`")
    index = decode_versioned_json(index_path.read_bytes(), index_path, BackupIndex, FORMAT_VERSION)
    # A command that only reads the backup leaves its lock file.
    names = set(_list_files(path, (INDEX_FILE_NAME, NodeDirectory(path).lock_path.name)))
    for name in sorted(names | index.digests.keys()):
        if name not in names or _hash_file(path / name) != index.digests.get(name):
            raise StorageError(f"{path / name} is missing, added or damaged; use another backup")
    if path_exists(NodeDirectory(path).raft_directory):
        raft_backup.verify_backup(NodeDirectory(path).raft_directory)
    return index


def restore_backup(
    backup_path: Path,
    directory: NodeDirectory,
    report_warning: Callable[[str], None] = warnings.warn,
) -> BackupIndex:
    """Verify a backup, then recreate a node directory, or the data and tokens of an existing one.

    Existing data is never overwritten.
    """
    index = verify_backup(backup_path)
    if not path_exists(directory.settings_path):
        _restore_subdirectory(backup_path, index, "", directory.path)
        return index
    check_restore_finished(directory.path)
    settings = directory.load_settings()
    if (settings.cluster_id, settings.name) != (index.cluster_id, index.node_name):
        raise InputError(
            f"the backup is of node {index.node_name} in cluster {index.cluster_id}, but "
            f"{directory.path} is {settings.name} in {settings.cluster_id}; use that node's backup"
        )
    with lock_node_directory(directory):
        try:
            restore_tokens(backup_path, directory.path)
        except StorageError as error:
            cause = error.__context__ or error
            report_warning(f"`cerise token list` will lack the backup's tokens: {cause}")
        if list_contents(directory.data_directory) == [directory.data_owner_path]:
            directory.data_owner_path.unlink()
        _restore_subdirectory(backup_path, index, "data/", directory.data_directory)
    return index


def _restore_subdirectory(backup_path: Path, index: BackupIndex, prefix: str, target: Path) -> None:
    raft_name = NodeDirectory(Path()).raft_directory.as_posix()
    with create_directory_atomically(target) as path:
        for name in index.digests.keys() - {_VOTE_NAME}:
            if name.startswith(prefix) and not name.startswith(f"{raft_name}/"):
                copy_path = path / name.removeprefix(prefix)
                copy_path.parent.mkdir(mode=0o700, parents=True, exist_ok=True)
                copy_file(backup_path / name, copy_path)
        if index.node_name.startswith(f"{Role.OPERATOR}-"):
            # `cerise node run` must limit NumPy's threads before it is imported.
            from cerise.learning.privacy.ledger import set_ledger_outdated

            set_ledger_outdated(path / "data/".removeprefix(prefix), True)
        if path_exists(backup_path / raft_name):
            group = _format_group(index.cluster_id, index.node_name)
            raft_backup.restore_backup(
                backup_path / raft_name, path / raft_name.removeprefix(prefix), group=group
            )


def _list_former_data_names(directory: NodeDirectory) -> list[str]:
    """Return the data directories that were moved aside, which can hold key shares."""
    paths = map(Path, _list_files(directory.path, (directory.data_directory.name,)))
    return [path.parent.as_posix() for path in paths if path.name == directory.data_owner_path.name]


def _list_files(root: Path, excluded_patterns: tuple[str, ...] = (), prefix: str = "") -> list[str]:
    names: list[str] = []
    for path in list_paths(root / prefix):
        name = prefix + path.name
        is_excluded = any(fnmatch.fnmatchcase(name, pattern) for pattern in excluded_patterns)
        if is_excluded or path.name == FSCK_DIRECTORY_NAME:
            continue
        names += _list_files(root, excluded_patterns, f"{name}/") if is_directory(path) else [name]
    return names


def _copy_database(source: Path, target: Path) -> None:
    target.touch(mode=0o600)
    try:
        with closing(sqlite3.connect(source)) as old, closing(sqlite3.connect(target)) as new:
            old.backup(new)
            # The copy takes pages as they are.
            (result,) = new.execute("PRAGMA quick_check(1)").fetchone()
    except sqlite3.Error as error:
        raise StorageError(f"cannot copy {source}: {error}") from None
    if result != "ok":
        raise StorageError(f"{source} is corrupt ({result}); restore it from an earlier backup")


def _format_group(cluster_id: str, node_name: str) -> str:
    """Name the Raft group of a replica or aggregator: its name without the slot."""
    return f"{cluster_id}/{node_name.rpartition('-')[0]}"


def _hash_file(path: Path) -> str:
    with path.open("rb") as file:
        return hashlib.file_digest(file, "sha256").hexdigest()
