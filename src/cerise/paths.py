"""Tests and listings of paths, which raise OSError unless the path is known to be absent.

`Path.glob` hides errors, and so do `Path.exists`, `is_dir` and `is_file` from Python 3.14. An
unreadable log, ledger or signing record would then read as a new, empty one.
"""

import fnmatch
import stat
from pathlib import Path

_ABSENCE_ERRORS = (FileNotFoundError, NotADirectoryError)


def path_exists(path: Path) -> bool:
    return _read_file_type(path) is not None


def is_directory(path: Path) -> bool:
    return _read_file_type(path) == stat.S_IFDIR


def is_regular_file(path: Path) -> bool:
    return _read_file_type(path) == stat.S_IFREG


def list_paths(directory: Path, name_pattern: str = "*") -> list[Path]:
    """Return the sorted entries of `directory` that match `name_pattern`; none if it is absent."""
    try:
        return sorted(
            path for path in directory.iterdir() if fnmatch.fnmatchcase(path.name, name_pattern)
        )
    except _ABSENCE_ERRORS:
        return []


def _read_file_type(path: Path) -> int | None:
    try:
        return stat.S_IFMT(path.stat().st_mode)
    except _ABSENCE_ERRORS:
        return None
