"""An I/O error never reads as an absent file or an empty directory."""

import ast
import errno
import os
from pathlib import Path

import pytest

import cerise
from cerise.errors import StorageError
from cerise.fleet.directory import FleetDirectory
from cerise.paths import is_directory, is_regular_file, list_paths, path_exists
from cerise.raft.core.messages import Record
from cerise.raft.storage.backup import create_backup
from tests.raft.storage import SynchronousLog, create_reader

PACKAGE = Path(cerise.__file__).parent
ERROR_HIDING_NAMES = {
    "exists",
    "glob",
    "iglob",
    "is_dir",
    "is_file",
    "isdir",
    "isfile",
    "rglob",
    "walk",
}
# These read no stored state: benchmarks, the demo, a cache and the members of a ZIP file.
EXEMPT_PREFIXES = (
    "bench/",
    "cli/bench",
    "demo/",
    "kernel_cache",
    "learning/history/formats/source",
)
# The methods of a tar file's member.
EXEMPT_EXPRESSIONS = {"member.isdir", "member.isfile"}


def inject_error(monkeypatch, function_names, failing_path, error_number, skipped_count=0):
    """Make the named functions of `os` fail for `failing_path`, after `skipped_count` calls."""
    calls = []

    def wrap_function(function):
        def call(path, *arguments, **options):
            if str(path) == str(failing_path):
                calls.append(path)
                if len(calls) > skipped_count:
                    raise OSError(error_number, os.strerror(error_number), str(path))
            return function(path, *arguments, **options)

        return call

    for name in function_names:
        monkeypatch.setattr(os, name, wrap_function(getattr(os, name)))


def test_source_calls_no_function_that_hides_errors():
    sources = {path.relative_to(PACKAGE).as_posix(): path for path in PACKAGE.rglob("*.py")}
    uses = [
        f"{name}:{node.lineno}"
        for name, path in sources.items()
        if not name.startswith(EXEMPT_PREFIXES)
        for node in ast.walk(ast.parse(path.read_bytes()))
        if isinstance(node, ast.Attribute)
        and node.attr in ERROR_HIDING_NAMES
        and ast.unparse(node) not in EXEMPT_EXPRESSIONS
    ]

    assert sources
    assert uses == [], "use the functions of cerise.paths"


@pytest.mark.parametrize("function", [path_exists, is_directory, is_regular_file, list_paths])
@pytest.mark.parametrize("error_number", [errno.EIO, errno.EACCES, errno.ENFILE])
def test_only_an_absent_path_reads_as_absent(tmp_path, monkeypatch, function, error_number):
    (tmp_path / "file").touch()
    assert not function(tmp_path / "absent")
    assert not function(tmp_path / "file" / "child")
    inject_error(monkeypatch, ["stat", "listdir", "scandir"], tmp_path, error_number)

    with pytest.raises(OSError, match=os.strerror(error_number)):
        function(tmp_path)


@pytest.fixture
def log(tmp_path):
    log = SynchronousLog(tmp_path / "member")
    assert log.write_records((0, 0), [Record(1, 1, b"payload")])
    log.close()
    return log


def test_failed_listing_stops_the_start_and_leaves_the_log(log, monkeypatch):
    with monkeypatch.context() as patch, pytest.raises(PermissionError):
        inject_error(patch, ["listdir", "scandir"], log.directory.log_directory, errno.EACCES)
        create_reader(log.directory).load_log(0)

    stored = create_reader(log.directory).load_log(0)
    assert (stored.log.last_index, stored.corruption) == (1, None)


@pytest.mark.parametrize("skipped_count", [0, 1])
def test_failed_listing_gives_no_backup(log, tmp_path, monkeypatch, skipped_count):
    log_directory = log.directory.log_directory
    inject_error(monkeypatch, ["listdir", "scandir"], log_directory, errno.EACCES, skipped_count)

    with pytest.raises((PermissionError, StorageError), match="Permission denied"):
        create_backup(log.directory.path, tmp_path / "backup", group="north")

    assert not (tmp_path / "backup").exists()


def test_fleet_lists_a_site_whose_directory_is_unreadable(tmp_path, monkeypatch):
    fleet = FleetDirectory(tmp_path)
    for site_index in range(3):
        fleet.get_site_directory(site_index).path.mkdir(parents=True)
    for site_index in range(2):
        fleet.get_site_directory(site_index).settings_path.touch()
    inject_error(monkeypatch, ["stat"], fleet.get_site_directory(1).settings_path, errno.EACCES)

    assert fleet.list_site_indexes() == [0, 1]
