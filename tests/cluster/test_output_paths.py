"""A command that fails, or cannot write where it is told to, leaves no output."""

import itertools
import subprocess
import sys
from pathlib import Path

import pytest
from click.testing import CliRunner

from cerise.cli.main import root_command
from tests.support.clusters import create_cluster, format_topology, run_cerise


@pytest.fixture(scope="module")
def stopped_cluster(tmp_path_factory):
    return create_cluster(tmp_path_factory.mktemp("cluster"), format_topology(("north", "south")))


REMOTE_PATHS = "s3://bucket/x", "remote:x/y", "admin@10.0.0.1:/x", "host:2027", "host01:2027-01-09"


@pytest.mark.parametrize(
    ("command", "target"), [*itertools.product(["init", "backup"], REMOTE_PATHS), ("init", "-")]
)
def test_remote_path_is_refused(stopped_cluster, tmp_path, monkeypatch, command, target):
    monkeypatch.chdir(tmp_path)
    node_path = stopped_cluster.get_node_directory("north-replica-0").path
    arguments = ["init"] if command == "init" else ["node", "backup", str(node_path)]

    result = CliRunner().invoke(root_command, [*arguments, target])

    assert result.exit_code == 2 and "is not a local path" in result.output
    assert list(tmp_path.iterdir()) == []


@pytest.mark.parametrize("target", ["north-2027-01-09T10:00:00+01:00", "./s3:x", "backups/a:b"])
def test_local_path_may_contain_a_colon(stopped_cluster, tmp_path, monkeypatch, target):
    monkeypatch.chdir(tmp_path)

    run_cerise("node", "backup", stopped_cluster.get_node_directory("north-replica-0").path, target)

    assert (tmp_path / target / "backup.json").is_file()


def test_export_to_a_full_disk_names_the_cause(cluster):
    command = [sys.executable, "-m", "cerise", "shift", "export", "--cluster", cluster.path]
    with Path("/dev/full").open("wb") as output:
        result = subprocess.run(command, stdout=output, stderr=subprocess.PIPE, text=True)

    assert result.returncode == 2 and "Traceback" not in result.stderr
    assert "No space left on device; the export is incomplete" in result.stderr


def test_failed_export_prints_no_header_and_no_row(cluster):
    options = ["--cluster", cluster.path]
    window = ["--power", "1MW", "--start", "+10m", "--duration", "15m"]
    run_cerise("shift", "request", *options, "--from", "north", "--to", "central", *window)
    assert len(run_cerise("shift", "export", *options).stdout.splitlines()) == 2
    cluster.kill_node("south-gateway-0")

    for extra_options in ([], ["--summary"]):
        result = run_cerise("shift", "export", *options, *extra_options, exit_code=4)
        assert result.stdout == ""
