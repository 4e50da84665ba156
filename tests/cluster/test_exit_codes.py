"""The systemd unit restarts a node unless it exits with 2 or 5."""

import errno
import os
import sys
from pathlib import Path

import pytest

from cerise.cli.main import main
from tests.support.clusters import create_cluster


@pytest.mark.parametrize(
    ("file_name", "command"),
    [("node.json", "node status"), ("alliance.json", "member list --cluster")],
)
@pytest.mark.parametrize(
    ("error_number", "expected_code"), [(errno.ENFILE, 1), (errno.EIO, 1), (errno.ENOENT, 2)]
)
def test_transient_read_error_is_no_invalid_input(
    tmp_path, monkeypatch, file_name, command, error_number, expected_code
):
    directory = create_cluster(tmp_path / "grid").get_node_directory("north-gateway-0")
    read_bytes = Path.read_bytes

    def read_or_fail(path):
        if path.name == file_name:
            raise OSError(error_number, os.strerror(error_number))
        return read_bytes(path)

    monkeypatch.setattr(Path, "read_bytes", read_or_fail)
    monkeypatch.setattr(sys, "argv", ["cerise", *command.split(), str(directory.path)])

    with pytest.raises(SystemExit) as exit_info:
        main()

    assert exit_info.value.code == expected_code
