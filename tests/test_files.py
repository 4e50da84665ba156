"""File operations."""

import os
from pathlib import Path

from cerise.files import overwrite_file_in_steps


def test_overwrite_replaces_longer_and_shorter_content(tmp_path: Path) -> None:
    path = tmp_path / "model"
    for size in (600_000, 1_000_000, 5, 0):
        data = os.urandom(size)

        overwrite_file_in_steps(path, data)

        assert path.read_bytes() == data
    assert path.stat().st_mode & 0o777 == 0o600
