import errno
import os
import shutil
import sqlite3
from contextlib import closing
from pathlib import Path
from unittest import mock

import pytest

from cerise.cluster.backup import create_backup, restore_backup, verify_backup
from cerise.config.alliance import load_alliance
from cerise.config.layout import NodeDirectory
from cerise.errors import InputError, StorageError
from cerise.identity.inventory import load_tokens, record_tokens
from cerise.identity.keys import load_signing_key
from cerise.identity.principal import TokenRole, read_unverified_principal
from cerise.identity.tokens import issue_token
from cerise.runtime.context import NodeContext
from cerise.runtime.lock import claim_data_directory
from tests.cluster.shifts import TWO_REGIONS
from tests.support.clusters import create_cluster, format_topology, run_cerise


@pytest.fixture
def operator(tmp_path: Path) -> NodeDirectory:
    topology = format_topology(TWO_REGIONS, operator_count=10, settings="")
    return create_cluster(tmp_path / "cluster", topology).get_node_directory("operator-op3")


def test_operator_is_restored_with_its_history_and_without_its_key_share(
    operator: NodeDirectory, tmp_path: Path
) -> None:
    for name in ("keys", "history"):
        (operator.data_directory / name).mkdir()
    (operator.data_directory / "keys/epoch.share").write_bytes(b"secret share")
    history_name = "history/history.sqlite3"
    # The connection stays open, so the row is only in the write-ahead log.
    with closing(sqlite3.connect(operator.data_directory / history_name)) as connection:
        connection.executescript("PRAGMA journal_mode = WAL; CREATE TABLE t AS SELECT 42")
        create_backup(operator, tmp_path / "backup")
    restored = NodeDirectory(tmp_path / "restored")

    restore_backup(tmp_path / "backup", restored)

    assert NodeContext(restored).node.name == "operator-op3"
    assert restored.signing_key_path.read_bytes() == operator.signing_key_path.read_bytes()
    with closing(sqlite3.connect(restored.data_directory / history_name)) as connection:
        assert connection.execute("SELECT * FROM t").fetchall() == [(42,)]
    paths = [path for path in (tmp_path / "backup").rglob("*") if path.is_file()]
    assert not [path for path in paths if b"secret share" in path.read_bytes()]
    assert {path.stat().st_mode & 0o777 for path in paths} == {0o600}


def test_backup_has_every_file_of_the_rounds_except_the_upload(operator, tmp_path):
    names = {"certificates/7.json", "checkpoints/7.safetensors", "model.safetensors", "later-file"}
    for name in (*names, "upload"):
        path = operator.data_directory / "rounds" / name
        path.parent.mkdir(parents=True, exist_ok=True)
        path.write_text(name)
    create_backup(operator, tmp_path / "backup")

    restore_backup(tmp_path / "backup", NodeDirectory(tmp_path / "restored"))

    paths = (tmp_path / "restored/data/rounds").rglob("*")
    assert {path.read_text() for path in paths if path.is_file()} == names


@pytest.mark.parametrize(
    ("name", "content"), [("node.key", b"x"), ("node.key", None), ("new", b"")]
)
def test_damaged_backup_restores_nothing(
    operator: NodeDirectory, tmp_path: Path, name: str, content: bytes | None
) -> None:
    path = tmp_path / "backup"
    create_backup(operator, path)
    verify_backup(path)
    if content is None:
        (path / name).unlink()
    else:
        (path / name).write_bytes(content)

    with pytest.raises(StorageError, match=f"{name} is missing, added or damaged"):
        restore_backup(path, NodeDirectory(tmp_path / "restored"))
    assert not (tmp_path / "restored").exists()


def test_backup_of_another_node_is_refused(operator: NodeDirectory, tmp_path: Path) -> None:
    create_backup(operator, tmp_path / "backup")

    with pytest.raises(InputError, match="use that node's backup"):
        restore_backup(tmp_path / "backup", NodeDirectory(operator.path.with_name("operator-op4")))


@pytest.mark.parametrize("name", ["data.old", "old/data [1]"])
def test_data_that_was_moved_away_is_omitted(operator, tmp_path, name):
    (operator.data_directory / "keys").mkdir()
    (operator.data_directory / "keys/epoch.share").write_bytes(b"secret share")
    (operator.path / name).parent.mkdir(exist_ok=True)
    operator.data_directory.rename(operator.path / name)

    index = create_backup(operator, tmp_path / "backup")

    assert "signing.key" in index.digests
    assert not list((tmp_path / "backup").rglob("*.share"))


def create_mount_point(path: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    """Make `path` act like the root of a new file system, which no rename can replace or enter."""
    (path / "lost+found").mkdir(parents=True)

    def rename_within_file_system(source: Path, target: Path) -> None:
        if (path in source.parents) != (path in Path(target).parents) or target == path:
            raise OSError(errno.EXDEV, os.strerror(errno.EXDEV))
        os.rename(source, target)  # noqa: PTH104

    monkeypatch.setattr(Path, "rename", rename_within_file_system)
    monkeypatch.setattr(Path, "replace", rename_within_file_system)


@pytest.mark.parametrize("kind", ["mount point", "link", "dangling link"])
@pytest.mark.parametrize("target_name", ["backup", "data"])
def test_backup_and_restore_fill_a_mount_point_or_link(
    operator: NodeDirectory, tmp_path: Path, monkeypatch, target_name: str, kind: str
) -> None:
    def prepare_target(path: Path) -> None:
        if kind == "mount point":
            create_mount_point(path, monkeypatch)
        else:
            path.symlink_to(tmp_path / "disk")
        if kind == "link":
            (tmp_path / "disk").mkdir()

    (operator.data_directory / "kept").write_text("content")
    if target_name == "backup":
        prepare_target(tmp_path / "backup")
    create_backup(operator, tmp_path / "backup")
    shutil.rmtree(operator.data_directory)
    if target_name == "data":
        prepare_target(operator.data_directory)

    restore_backup(tmp_path / "backup", operator)

    claim_data_directory(operator)
    assert (operator.data_directory / "kept").read_text() == "content"
    assert kind == "mount point" or any((tmp_path / "disk").iterdir())


def test_node_refuses_a_half_restored_mount_point(
    operator: NodeDirectory, tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    (operator.data_directory / "kept").touch()
    create_backup(operator, tmp_path / "backup")
    shutil.rmtree(operator.data_directory)
    operator.data_directory.mkdir()
    with monkeypatch.context() as patch, pytest.raises(StorageError):
        patch.setattr(Path, "rename", mock.Mock(side_effect=OSError(errno.EIO, "failed")))
        restore_backup(tmp_path / "backup", operator)

    with pytest.raises(InputError, match="was interrupted"):
        claim_data_directory(operator)
    restore_backup(tmp_path / "backup", operator)
    claim_data_directory(operator)


def test_repetition_of_an_interrupted_restore_is_refused(operator, tmp_path, monkeypatch):
    create_backup(operator, tmp_path / "backup")
    (restored := NodeDirectory(tmp_path / "restored")).path.mkdir()
    with monkeypatch.context() as patch, pytest.raises(StorageError):
        patch.setattr(Path, "rename", mock.Mock(side_effect=OSError(errno.EIO, "failed")))
        restore_backup(tmp_path / "backup", restored)
    next(restored.path.glob(".*.tmp/node.json")).rename(restored.settings_path)

    with pytest.raises(InputError, match="was interrupted"):
        restore_backup(tmp_path / "backup", restored)


def test_corrupt_database_gives_no_backup(operator, tmp_path):
    path = operator.data_directory / "history.sqlite3"
    with closing(sqlite3.connect(path)) as connection:
        connection.executescript("CREATE TABLE t AS SELECT 42")
    with path.open("r+b") as file:
        file.seek(4096)
        file.write(bytes(4096))

    with pytest.raises(StorageError, match=r"history\.sqlite3 is corrupt"):
        create_backup(operator, tmp_path / "backup")

    assert not operator.backup_marker_path.exists()


def test_restore_into_a_replacement_adds_the_issued_tokens(operator, tmp_path):
    def issue_site_token(site_index):
        options = {"operator_index": 3, "role": TokenRole.SITE, "site_index": site_index}
        token = issue_token(load_alliance(operator.path), key, **options)
        record_tokens(operator.path, [read_unverified_principal(token)])

    key = load_signing_key(operator.signing_key_path)
    issue_site_token(1)
    create_backup(operator, tmp_path / "backup")
    (operator.path / "tokens.sqlite3").unlink()
    issue_site_token(2)

    restore_backup(tmp_path / "backup", operator)

    assert sorted(each.site_index for each in load_tokens(operator.path)) == [1, 2]
    verify_backup(tmp_path / "backup")


def test_corrupt_token_list_does_not_prevent_a_restore(operator, tmp_path):
    (operator.data_directory / "kept").touch()
    (operator.path / "tokens.sqlite3").write_bytes(b"corrupt" * 1000)
    # Release 0.5.0 did not check the databases that it copied.
    with mock.patch("cerise.cluster.backup._copy_database", copy_unchecked_file):
        create_backup(operator, tmp_path / "backup")
    shutil.rmtree(operator.data_directory)

    result = run_cerise("node", "restore", tmp_path / "backup", operator.path)

    assert "`cerise token list` will lack" in result.stderr
    assert (operator.data_directory / "kept").exists()


def copy_unchecked_file(source, target):
    target.parent.mkdir(parents=True, exist_ok=True)
    shutil.copy(source, target)
