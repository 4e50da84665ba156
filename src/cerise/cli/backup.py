"""The commands of `cerise node` that write and read backups."""

import os
import signal
import subprocess
import sys
import tempfile
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from pathlib import Path
from typing import IO, TYPE_CHECKING

import click

from cerise.cli.common import LocalPath, format_option, node_argument, print_result
from cerise.config.layout import NodeDirectory
from cerise.config.units import format_time
from cerise.errors import InputError, StorageError, UnavailableError
from cerise.files import sync_directory
from cerise.paths import is_directory, path_exists
from cerise.runtime.copying import create_synchronous_file, create_temporary_directory

# Each command imports these modules itself, because `node run` must import NumPy after `load_role`.
if TYPE_CHECKING:
    from cerise.cluster.backup import BackupIndex

_UPLOADER_EXIT_SECONDS = 1.0
_STANDARD_STREAM = Path("-")
# Not resolved here, because the link /dev/stdin leads to no name if it is a pipe.
_BACKUP_PATH = LocalPath(allow_dash=True)

_identity_option = click.option(
    "--identity",
    type=click.Path(exists=True, dir_okay=False, path_type=Path),
    help="The key file that decrypts BACKUP, which is then an archive, or - for standard input.",
)


@click.command("create-backup-key")
@click.argument("key_file", type=LocalPath(dir_okay=False))
@format_option
def create_backup_key(key_file: Path) -> None:
    """Write a private key for --identity to KEY_FILE, and print its --recipient.

    Keep the file away from the machines that it backs up. No archive opens without it.
    """
    from cerise.cluster.backup_archive import create_identity

    recipient = create_identity(key_file)
    print_result({"recipient": recipient}, lambda: recipient)


@click.command("backup")
@node_argument
@click.argument("backup", type=_BACKUP_PATH, required=False)
@click.option(
    "--recipient",
    "recipient_texts",
    multiple=True,
    metavar="KEY",
    help="Write one archive, encrypted to this public key. BACKUP may be - for standard output.",
)
@click.option(
    "--pipe-to",
    metavar="COMMAND",
    help="Instead of BACKUP: a shell command that stores the archive from its standard input.",
)
@format_option
def back_up_node(
    directory: NodeDirectory,
    backup: Path | None,
    recipient_texts: tuple[str, ...],
    pipe_to: str | None,
) -> None:
    """Copy the node in DIRECTORY, with its private keys, to the new directory or archive BACKUP."""
    from cerise.cluster.backup import create_backup, record_backup
    from cerise.cluster.backup_archive import parse_recipient, write_archive

    if (backup is None) == (not pipe_to):
        raise InputError("pass either BACKUP or --pipe-to")
    _interrupt_on_termination()
    if recipient_texts:
        recipients = list(map(parse_recipient, recipient_texts))
        with _run_uploader(str(pipe_to)) if backup is None else _open_output(backup) as output:
            index = write_archive(directory, recipients, output)
        record_backup(directory, index)
    elif backup is None or backup == _STANDARD_STREAM:
        raise InputError(
            "an archive has the node's private keys, so it needs --recipient; "
            "`cerise node create-backup-key` prints one"
        )
    else:
        index = create_backup(directory, backup.resolve())
    if backup != _STANDARD_STREAM:
        _print_backup(index, "Created")


@click.command("verify-backup")
@click.argument("backup", type=_BACKUP_PATH)
@_identity_option
@format_option
def check_backup(backup: Path, identity: Path | None) -> None:
    """Check every file of BACKUP. An archive is decrypted into $TMPDIR meanwhile."""
    from cerise.cluster.backup import verify_backup

    _interrupt_on_termination()
    with _open_backup(backup, identity, Path(tempfile.gettempdir())) as path:
        index = verify_backup(path)
    _print_backup(index, "Verified")


@click.command("restore")
@click.argument("backup", type=_BACKUP_PATH)
@click.argument("directory", type=LocalPath(file_okay=False, resolve_path=True))
@_identity_option
@format_option
def restore_node(backup: Path, directory: Path, identity: Path | None) -> None:
    """Verify BACKUP and restore it to DIRECTORY, which is new or has no data."""
    from cerise.cluster.backup import restore_backup

    _interrupt_on_termination()
    node_directory = NodeDirectory(directory)
    # The disk that will hold the data is the one that is known to be large.
    parent = next(
        filter(is_directory, (node_directory.data_directory, directory, *directory.parents))
    )
    with _open_backup(backup, identity, parent) as path:
        index = restore_backup(path, node_directory, lambda text: click.echo(text, err=True))
    _print_backup(index, "Verified and restored")


COMMANDS = create_backup_key, back_up_node, check_backup, restore_node


@contextmanager
def _open_backup(backup: Path, identity: Path | None, parent: Path) -> Iterator[Path]:
    """Yield the directory of `backup`, which is a temporary one in `parent` for an archive."""
    from cerise.cluster.backup_archive import extract_archive, load_identities

    is_archive = backup == _STANDARD_STREAM or (path_exists(backup) and not is_directory(backup))
    if identity is None and is_archive:
        raise InputError(f"{backup} is not a directory; pass --identity if it is an archive")
    if identity is None:
        yield backup.resolve()
        return
    if not (is_archive or path_exists(backup)):
        raise InputError(f"{backup} does not exist; pass an archive, or - for standard input")
    if not is_archive:
        raise InputError(f"{backup} is not an archive file; omit --identity for a directory")
    with (
        click.open_file(backup, "rb") as source,
        extract_archive(source, load_identities(identity), parent) as path,
    ):
        yield path


@contextmanager
def _open_output(path: Path) -> Iterator[IO[bytes]]:
    """Yield standard output, or a file that gets the new name `path` once it is complete."""
    if path == _STANDARD_STREAM:
        if sys.stdout.isatty():
            raise InputError("standard output is a terminal; redirect it, or pass a path")
        yield sys.stdout.buffer
        return
    if path.is_fifo() or path.is_char_device():
        raise InputError(f"{path} is a pipe or a device; pass - and redirect standard output")
    if path_exists(path := path.resolve()):
        raise InputError(f"{path} exists; move it aside or pass another path")
    try:
        path.parent.mkdir(parents=True, exist_ok=True)
        with create_temporary_directory(path.parent) as temporary_path:
            with create_synchronous_file(temporary_path / path.name) as output:
                yield output
            (temporary_path / path.name).rename(path)
        sync_directory(path.parent)
    except OSError as error:
        raise StorageError(f"cannot create {path}: {error}") from None


def _create_upload_error(exit_code: int) -> UnavailableError:
    return UnavailableError(
        f"--pipe-to exited with {exit_code} before the upload succeeded, so no backup is recorded; "
        "check that command, and repeat the backup"
    )


@contextmanager
def _run_uploader(command: str) -> Iterator[IO[bytes]]:
    """Yield the command's input. After an error it is killed, so it sees no end of file."""
    process = subprocess.Popen(
        command, shell=True, stdin=subprocess.PIPE, stdout=sys.stderr, start_new_session=True
    )
    assert process.stdin is not None
    try:
        yield process.stdin
        process.stdin.close()
        if process.wait() != 0:
            raise _create_upload_error(process.returncode)
    except (StorageError, BrokenPipeError):
        # The write fails if the command has ended, which is no fault of the node's files.
        with suppress(subprocess.TimeoutExpired):
            raise _create_upload_error(process.wait(_UPLOADER_EXIT_SECONDS)) from None
        raise
    finally:
        if process.returncode is None:
            os.killpg(process.pid, signal.SIGKILL)
            process.wait()
        with suppress(BrokenPipeError):
            process.stdin.close()


def _print_backup(index: "BackupIndex", action: str) -> None:
    created = format_time(index.time_seconds)
    print_result(
        {
            "node": index.node_name,
            "cluster_id": index.cluster_id,
            "created": created,
            "file_count": len(index.digests),
        },
        lambda: f"{action} the backup of {index.node_name} from {created}.",
    )


def _interrupt_on_termination() -> None:
    """Make SIGTERM and SIGHUP delete an unfinished copy of the private keys, as Ctrl-C does."""
    for signal_number in (signal.SIGTERM, signal.SIGHUP):
        if signal.getsignal(signal_number) is not signal.SIG_IGN:
            signal.signal(signal_number, signal.default_int_handler)
