"""An interrupted backup leaves no copy of the private keys."""

import signal
import subprocess
import sys

import pytest

from cerise.cluster.backup import create_backup
from cerise.runtime.copying import create_directory_atomically
from tests.support.clusters import create_cluster

# Runs the command line, and signals itself once every file is copied.
SCRIPT = """
import signal, sys
from cerise.cli.main import main
from cerise.cluster import backup
number = int(sys.argv.pop(1))
backup._hash_file = lambda path: signal.raise_signal(number)
main()
"""


@pytest.mark.parametrize("signal_number", [signal.SIGTERM, signal.SIGKILL])
def test_unfinished_backup_is_deleted(tmp_path, signal_number):
    directory = create_cluster(tmp_path / "grid").get_node_directory("north-gateway-0")
    parent = tmp_path / "backups"
    arguments = [str(int(signal_number)), "node", "backup", directory.path, parent / "first"]

    assert subprocess.run([sys.executable, "-c", SCRIPT, *arguments], check=False).returncode

    assert any(parent.iterdir()) == (signal_number == signal.SIGKILL)
    with create_directory_atomically(parent / "concurrent") as path:
        (path / "file").touch()
        create_backup(directory, parent / "second")
    assert {path.name for path in parent.iterdir()} == {"concurrent", "second"}
    assert (parent / "concurrent/file").exists()
