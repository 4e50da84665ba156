"""Encrypted archives, through the command line."""

import errno
import fcntl
import io
import json
import math
import os
import shlex
import shutil
import subprocess
import sys
import tarfile
import time
from pathlib import Path

import pyrage
import pytest

from cerise.cli.backup import _open_output
from cerise.cluster.backup import verify_backup
from cerise.cluster.backup_archive import (
    extract_archive,
    load_identities,
    parse_recipient,
    write_archive,
)
from cerise.config.alliance import Role
from cerise.errors import StorageError
from tests.cluster.shifts import TWO_REGIONS
from tests.support.clusters import create_cluster, format_topology, run_cerise, run_cluster

CERISE = sys.executable, "-m", "cerise"
TOPOLOGY = format_topology(TWO_REGIONS, operator_count=0)
NAME = "north-replica-0"


@pytest.fixture
def key_path(tmp_path):
    return tmp_path / "backup.key"


@pytest.fixture
def recipient(key_path):
    return run_cerise("node", "create-backup-key", key_path).stdout.strip()


@pytest.fixture
def node(tmp_path):
    directory = create_cluster(tmp_path / "cluster", TOPOLOGY).get_node_directory("north-gateway-0")
    # Larger than a pipe's buffer and than a chunk of age.
    (directory.path / "notes").write_bytes(os.urandom(3 << 20))
    return directory


def list_temporary_paths(root):
    return list(root.rglob("*.tmp"))


def read_backup_time(cluster):
    lines = cluster.fetch_admin_page(NAME, "/metrics").decode().splitlines()
    return next(float(x.split()[1]) for x in lines if x.startswith("cerise_last_backup_timestamp"))


def test_running_replica_is_piped_into_its_replacement(tmp_path, key_path, recipient):
    with run_cluster(tmp_path / "cluster", TOPOLOGY, [Role.REPLICA]) as cluster:
        directory, start_seconds = cluster.get_node_directory(NAME), int(time.time())
        assert read_backup_time(cluster) == 0
        command = [*CERISE, "node", "backup", directory.path, "-", "--recipient", recipient]
        archive = subprocess.run(command, check=True, capture_output=True).stdout
        assert start_seconds <= read_backup_time(cluster) <= time.time()
        cluster.stop_node(NAME)
        directory.data_directory.rename(tmp_path / "lost")

        command = [*CERISE, "node", "restore", "-", directory.path, "--identity", key_path]
        subprocess.run(command, check=True, input=archive)

        assert list(directory.raft_directory.rglob("*"))
        cluster.start_node(NAME)
    assert directory.key_path.read_bytes()[30:60] not in archive
    assert list_temporary_paths(tmp_path) == []


def test_archive_whose_last_write_fails_is_an_error(node, recipient):
    class LimitedOutput(io.BytesIO):
        write_count = 0

        def __init__(self, max_write_count):
            super().__init__()
            self.max_write_count = max_write_count

        def write(self, data):
            self.write_count += 1
            if self.write_count > self.max_write_count:
                raise OSError(errno.ENOSPC, os.strerror(errno.ENOSPC))
            return super().write(data)

    recipients = [parse_recipient(recipient)]
    # The tar file grows in steps of 10 KiB, so one size leaves a last chunk that pyrage buffers.
    for step_count in range(7):
        (node.path / "notes").write_bytes(bytes(step_count * tarfile.RECORDSIZE))
        write_archive(node, recipients, output := LimitedOutput(math.inf))

        with pytest.raises(StorageError, match="No space left"):
            write_archive(node, recipients, LimitedOutput(output.write_count - 1))


def test_each_recipient_restores_an_archive_file(node, tmp_path, key_path, recipient):
    other_key_path, archive_path = tmp_path / "other.key", tmp_path / "archive"
    other = run_cerise("node", "create-backup-key", other_key_path).stdout
    options = "--recipient", recipient, "--recipient", other
    run_cerise("node", "backup", node.path, archive_path, *options)
    # As Notepad saves it.
    other_key_path.write_text(other_key_path.read_text(), "utf-8-sig", newline="\r\n")

    run_cerise("node", "verify-backup", archive_path, "--identity", key_path)
    run_cerise("node", "restore", archive_path, tmp_path / "new/node", "--identity", other_key_path)

    for name in ("node.key", "notes"):
        assert (tmp_path / "new/node" / name).read_bytes() == (node.path / name).read_bytes()
    assert (tmp_path / "new/node/node.key").stat().st_mode & 0o777 == 0o600
    assert key_path.stat().st_mode & 0o777 == 0o600


@pytest.mark.parametrize("damage", ["truncated", "last_byte", "flipped", "wrong_key", "empty"])
def test_unreadable_archive_restores_nothing(node, tmp_path, key_path, recipient, damage):
    path = tmp_path / "archive"
    run_cerise("node", "backup", node.path, path, "--recipient", recipient)
    content = bytearray(path.read_bytes())
    content[len(content) // 2] ^= damage == "flipped"
    path.write_bytes(content[: {"truncated": 1 << 20, "last_byte": -1, "empty": 0}.get(damage)])
    if damage == "wrong_key":
        key_path.unlink()
        run_cerise("node", "create-backup-key", key_path)

    arguments = "node", "restore", path, tmp_path / "restored", "--identity", key_path
    result = run_cerise(*arguments, exit_code=6)

    assert "cannot read the archive" in result.stderr
    assert not (tmp_path / "restored").exists() and list_temporary_paths(tmp_path) == []


@pytest.mark.parametrize("name", ["../escaped", "{root}/escaped", "link"])
def test_archive_writes_nothing_outside_its_directory(tmp_path, key_path, recipient, name):
    member, content = tarfile.TarInfo(name.format(root=tmp_path)), io.BytesIO()
    if name == "link":
        member.type, member.linkname = tarfile.SYMTYPE, str(key_path)
    with tarfile.open(fileobj=content, mode="w") as archive:
        archive.addfile(member)
    path = tmp_path / "archive"
    path.write_bytes(pyrage.encrypt(content.getvalue(), [parse_recipient(recipient)]))

    arguments = "node", "restore", path, tmp_path / "restored", "--identity", key_path
    result = run_cerise(*arguments, exit_code=6)

    assert "is not a file of a backup" in result.stderr
    assert not (tmp_path / "escaped").exists()


@pytest.mark.parametrize("command", ["cat > /dev/null; exit 3", "head -c 100 > /dev/null"])
def test_failed_upload_is_not_recorded(node, tmp_path, recipient, command):
    arguments = "node", "backup", node.path, "--recipient", recipient, "--pipe-to", command

    assert "--pipe-to exited" in run_cerise(*arguments, exit_code=4).stderr

    assert not node.backup_marker_path.exists() and list_temporary_paths(tmp_path) == []


def test_failed_backup_does_not_complete_its_upload(node, tmp_path, recipient):
    (node.data_directory / "raft").mkdir(parents=True)
    command = f"cat > /dev/null && touch {tmp_path / 'uploaded'}"

    result = subprocess.run(
        [*CERISE, "node", "backup", node.path, "--recipient", recipient, "--pipe-to", command],
        # The run ends once the uploader has closed this pipe too.
        capture_output=True,
    )

    assert result.returncode != 0
    assert not (tmp_path / "uploaded").exists()


def test_command_of_the_systemd_unit_stores_an_archive(node, tmp_path, key_path, recipient):
    unit = (Path(__file__).parents[2] / "deploy/cerise-backup@.service").read_text()
    line = next(line for line in unit.splitlines() if line.startswith("ExecStart="))
    values = {
        "/var/lib/cerise/%i": node.path,
        "${RECIPIENT}": recipient,
        "${UPLOAD_COMMAND}": f"cat > {tmp_path / 'archive'}",
    }

    run_cerise(*(values.get(word, word) for word in shlex.split(line)[1:]))

    run_cerise("node", "verify-backup", tmp_path / "archive", "--identity", key_path)
    assert node.backup_marker_path.exists()


def test_no_key_is_written_unencrypted_echoed_or_overwritten(node, key_path, recipient):
    key_text = key_path.read_text()
    private_key = key_text.split()[-1]

    for arguments, expected in (
        (("backup", node.path, "-"), "needs --recipient"),
        (("backup", node.path, "--pipe-to", "cat"), "needs --recipient"),
        (("backup", node.path, "-", "--recipient", private_key), "not a public key"),
        (("backup", node.path, key_path, "--recipient", recipient), "exists"),
        (("create-backup-key", key_path), "exists"),
        (("verify-backup", key_path), "pass --identity"),
        (("verify-backup", key_path, "--identity", node.key_path), "not a key file"),
    ):
        result = run_cerise("node", *arguments, exit_code=2)
        assert result.stdout == "" and expected in result.stderr
        assert private_key not in result.stderr
    assert key_path.read_text() == key_text


def test_archive_opens_from_a_pipe_with_keys_of_several_types(node, tmp_path, key_path, recipient):
    archive_path, other_key = tmp_path / "archive", "AGE-SECRET-KEY-PQ-1" + "Q" * 58
    run_cerise("node", "backup", node.path, archive_path, "--recipient", recipient)
    key_path.write_text(f"{other_key}\n{key_path.read_text()}")

    command = [*CERISE, "node", "verify-backup", "/dev/stdin", "--identity", key_path]
    subprocess.run(command, check=True, input=archive_path.read_bytes())

    key_path.write_text(other_key)
    for arguments, expected in (
        (("verify-backup", archive_path, "--identity", key_path), "only X25519"),
        (("verify-backup", tmp_path / "missing", "--identity", key_path), "does not exist"),
        (("backup", node.path, "-", "--recipient", "age1pq1" + "q" * 58), "post-quantum"),
        (("backup", node.path, "/dev/stdout", "--recipient", recipient), "pass -"),
    ):
        assert expected in run_cerise("node", *arguments, exit_code=2).stderr


def test_archive_fails_if_a_linked_file_changes(node):
    class EditingOutput(io.BytesIO):
        def write(self, data):
            os.utime(node.path / "notes", ns=(0, 0))
            return super().write(data)

    with pytest.raises(StorageError, match="notes was changed"):
        write_archive(node, [pyrage.x25519.Identity.generate().to_public()], EditingOutput())


@pytest.mark.parametrize("has_other_disk", [False, True])
def test_archive_copies_nothing_into_the_reserve(node, tmp_path, monkeypatch, has_other_disk):
    (model_path := node.data_directory / "rounds" / "model.safetensors").parent.mkdir(parents=True)
    model_path.write_bytes(os.urandom(2 << 20))
    settings = json.loads(node.settings_path.read_text())
    node.settings_path.write_text(json.dumps(settings | {"min_free_disk_mib": 2**40}))
    monkeypatch.setattr("tempfile.tempdir", "/dev/shm" if has_other_disk else str(tmp_path))
    identity, output = pyrage.x25519.Identity.generate(), io.BytesIO()

    if not has_other_disk:
        with pytest.raises(StorageError, match=r"needs 2 MiB .* TMPDIR"):
            write_archive(node, [identity.to_public()], output)
        return
    write_archive(node, [identity.to_public()], output)

    with extract_archive(io.BytesIO(output.getvalue()), [identity], tmp_path) as path:
        assert "data/rounds/model.safetensors" in verify_backup(path).digests


@pytest.mark.parametrize("needs_temporary_copy", [False, True])
def test_archive_without_a_usable_tmpdir_is_complete_or_fails(
    node, monkeypatch, needs_temporary_copy
):
    """Case `archive_omits_small_files`."""

    def find_no_directory():
        raise FileNotFoundError(errno.ENOENT, "No usable temporary directory found")

    (model_path := node.data_directory / "rounds" / "model.safetensors").parent.mkdir(parents=True)
    model_path.write_bytes(os.urandom(2 << 20))
    settings = json.loads(node.settings_path.read_text())
    settings["min_free_disk_mib"] = 2**40 if needs_temporary_copy else 1
    node.settings_path.write_text(json.dumps(settings))
    monkeypatch.setattr("tempfile.gettempdir", find_no_directory)
    recipients = [pyrage.x25519.Identity.generate().to_public()]

    if needs_temporary_copy:
        with pytest.raises(StorageError, match="No usable temporary directory"):
            write_archive(node, recipients, io.BytesIO())
    else:
        names = write_archive(node, recipients, io.BytesIO()).digests.keys()
        assert names >= {node.settings_path.name, "data/rounds/model.safetensors"}


def test_archive_links_small_data_files(node):
    """Case `aggregator_archive_fills_disk`."""
    (chunk_path := node.data_directory / "chunks" / "model-1").parent.mkdir(parents=True)
    chunk_path.write_bytes(bytes(1 << 20))
    link_counts = set()

    class CountingOutput(io.BytesIO):
        def write(self, data):
            link_counts.add(chunk_path.stat().st_nlink)
            return super().write(data)

    write_archive(node, [pyrage.x25519.Identity.generate().to_public()], CountingOutput())

    assert 2 in link_counts


def test_archive_and_its_extraction_leave_no_unsynced_writes_to_delay_a_log(
    node, tmp_path, key_path, recipient, monkeypatch
):
    def is_synchronous(file):
        return bool(fcntl.fcntl(file, fcntl.F_GETFL) & os.O_DSYNC)

    def copy_content(source, output, *arguments):
        are_synchronous.append(is_synchronous(output))
        copyfileobj(source, output, *arguments)

    with _open_output(path := tmp_path / "archive") as output:
        are_synchronous, copyfileobj = [is_synchronous(output)], shutil.copyfileobj
        write_archive(node, [parse_recipient(recipient)], output)
    monkeypatch.setattr(shutil, "copyfileobj", copy_content)

    with path.open("rb") as source, extract_archive(source, load_identities(key_path), tmp_path):
        assert len(are_synchronous) > 2
        assert all(are_synchronous)
