"""A private copy of each archived data directory."""

import tarfile
from pathlib import Path

import pytest

from tests.compatibility.support import ARCHIVE_PATHS, Fixture


@pytest.fixture(params=ARCHIVE_PATHS, ids=lambda path: path.name)
def stored(request: pytest.FixtureRequest, tmp_path: Path) -> Fixture:
    with tarfile.open(request.param) as archive:
        for member in archive:
            path = tmp_path / member.name
            path.parent.mkdir(parents=True, exist_ok=True)
            path.write_bytes(archive.extractfile(member).read())
    return Fixture(tmp_path)
