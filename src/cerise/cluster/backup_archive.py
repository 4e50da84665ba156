"""A backup as one stream that may leave the machine: a tar archive, encrypted with age."""

import errno
import os
import shutil
import tarfile
import tempfile
from collections.abc import Callable, Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, contextmanager, suppress
from pathlib import Path
from typing import IO, Any

import pyrage

from cerise.cluster.backup import BackupIndex, copy_node
from cerise.config.layout import NodeDirectory
from cerise.errors import InputError, StorageError
from cerise.paths import path_exists
from cerise.runtime.copying import copy_file, create_synchronous_file, create_temporary_directory

_BUFFER_BYTES = 1 << 20
_OTHER_IDENTITY_PREFIXES = ("AGE-SECRET-KEY-PQ-", "AGE-PLUGIN-")


class _CheckedWriter:
    """Raises the first failed write on exit, since pyrage discards the error of its last one."""

    def __init__(self, output: IO[bytes]) -> None:
        self._output = output
        self._error: BaseException | None = None

    def __enter__(self) -> Any:
        return self

    def __exit__(self, *_: object) -> None:
        if self._error is not None:
            raise self._error

    def write(self, data: bytes) -> int:
        try:
            return self._output.write(data)
        except BaseException as error:
            self._error = self._error or error
            raise

    def flush(self) -> None:
        """Leave the flush, and its error, to the owner of `output`."""


class _Staging:
    """Keeps the copies for an archive from using the `reserved_byte_count` of the node's disk."""

    def __init__(self, reserved_byte_count: int, stack: ExitStack) -> None:
        self._reserved_byte_count = reserved_byte_count
        self._stack = stack
        self._links: list[tuple[Path, os.stat_result]] = []

    def link_file(self, source_path: Path, copy_path: Path) -> None:
        """Spare the node's disk a second copy, unless the file is on another file system."""
        try:
            os.link(source_path.resolve(), copy_path)
        except OSError as error:
            if error.errno not in (errno.EXDEV, errno.EPERM):
                raise
            self.prepare_copy(source_path, copy_path)
            copy_file(source_path, copy_path)
        else:
            self._links.append((source_path, copy_path.stat()))

    def check_links(self) -> None:
        """Raise StorageError if a linked file may differ from its checksum."""
        for source_path, old in self._links:
            with suppress(FileNotFoundError):
                new = source_path.stat()
                if os.path.samestat(old, new) and old.st_mtime_ns != new.st_mtime_ns:
                    raise StorageError(f"{source_path} was changed during the backup; repeat it")

    def prepare_copy(self, source_path: Path, copy_path: Path) -> None:
        """Make `copy_path` a link into TMPDIR if its own file system lacks room."""
        size = source_path.stat().st_size
        spare_size = shutil.disk_usage(copy_path.parent).free - self._reserved_byte_count
        if size <= max(spare_size, _BUFFER_BYTES):
            return
        parent = Path(tempfile.gettempdir())
        is_same_disk = parent.stat().st_dev == copy_path.parent.stat().st_dev
        if is_same_disk or shutil.disk_usage(parent).free < size:
            raise StorageError(
                f"a temporary copy of {source_path} needs {size >> 20} MiB beyond "
                "min_free_disk_mib; free that space, or set TMPDIR to another disk that has it"
            )
        directory = self._stack.enter_context(create_temporary_directory(parent))
        copy_path.symlink_to(directory / copy_path.name)


def create_identity(path: Path) -> str:
    """Write a new private key to `path`, and return its public key."""
    identity = pyrage.x25519.Identity.generate()
    recipient = str(identity.to_public())
    try:
        with os.fdopen(os.open(path, os.O_WRONLY | os.O_CREAT | os.O_EXCL, 0o600), "w") as file:
            file.write(f"# public key: {recipient}\n{identity}\n")
            file.flush()
            os.fsync(file.fileno())
    except OSError as error:
        raise InputError(f"cannot create {path}: {error.strerror}; pass a new path") from None
    return recipient


def parse_recipient(text: str) -> Any:
    """Return the public key in `text`. The error omits it, since it may be the private one."""
    try:
        return pyrage.x25519.Recipient.from_str(text.strip())
    except pyrage.RecipientError:
        raise InputError(
            "--recipient is not a public key of type X25519 (age1 and 58 more characters); "
            "post-quantum, plugin and SSH keys are not supported; "
            "`cerise node create-backup-key` prints one"
        ) from None


def load_identities(path: Path) -> list[Any]:
    lines = map(str.strip, path.read_text("utf-8-sig", "replace").splitlines())
    keys = [line for line in lines if line and not line.startswith("#")]
    own_keys = [key for key in keys if not key.upper().startswith(_OTHER_IDENTITY_PREFIXES)]
    if keys and not own_keys:
        raise InputError(
            f"{path} has only post-quantum or plugin keys, and only X25519 keys are supported; "
            "pass the key file of the archive's --recipient"
        )
    with suppress(pyrage.IdentityError):
        if identities := list(map(pyrage.x25519.Identity.from_str, own_keys)):
            return identities
    raise InputError(f"{path} is not a key file of `cerise node create-backup-key` or age-keygen")


def write_archive(
    directory: NodeDirectory, recipients: Sequence[Any], output: IO[bytes]
) -> BackupIndex:
    """Write a backup of the running or stopped node, which each of `recipients` can decrypt."""

    def write_tar(pipe: IO[bytes]) -> None:
        with tarfile.open(
            fileobj=pipe, mode="w|", bufsize=_BUFFER_BYTES, dereference=True
        ) as archive:
            for child in sorted(path.iterdir()):
                archive.add(child, child.name)
            staging.check_links()

    def encrypt(pipe: IO[bytes]) -> None:
        with _CheckedWriter(output) as writer:
            pyrage.encrypt_io(pipe, writer, list(recipients))

    data_directory = directory.data_directory
    try:
        parent = data_directory if path_exists(data_directory) else directory.path
        with create_temporary_directory(parent) as temporary_path, ExitStack() as stack:
            path = temporary_path / "backup"
            staging = _Staging(directory.load_settings().min_free_disk_mib << 20, stack)
            index = copy_node(directory, path, staging.link_file, staging.prepare_copy)
            _run_pipeline(write_tar, encrypt)
        output.flush()
    except (OSError, pyrage.EncryptError) as error:
        raise StorageError(f"cannot write the archive of {directory.path}: {error}") from None
    return index


@contextmanager
def extract_archive(source: IO[bytes], identities: Sequence[Any], parent: Path) -> Iterator[Path]:
    """Yield the decrypted, unverified backup as a temporary directory in `parent`."""

    def read_tar(pipe: IO[bytes]) -> None:
        with tarfile.open(fileobj=pipe, mode="r|", bufsize=_BUFFER_BYTES) as archive:
            for member in archive:
                _extract_member(archive, member, path)
        # Only the last chunk shows that the stream is complete.
        while pipe.read(_BUFFER_BYTES):
            pass

    with create_temporary_directory(parent) as path:
        try:
            _run_pipeline(lambda pipe: pyrage.decrypt_io(source, pipe, list(identities)), read_tar)
        except (OSError, pyrage.DecryptError, tarfile.TarError) as error:
            raise StorageError(
                f"cannot read the archive: {error}; check that it is complete, that --identity "
                f"is its key, and that {parent} has room for it"
            ) from None
        yield path


def _extract_member(archive: tarfile.TarFile, member: tarfile.TarInfo, root: Path) -> None:
    """Anyone with the public key can write an archive, so only files below `root` are accepted."""
    path = (root / member.name).resolve()
    if not (path.is_relative_to(root.resolve()) and (member.isfile() or member.isdir())):
        raise tarfile.TarError(f"{member.name!r} is not a file of a backup")
    (path if member.isdir() else path.parent).mkdir(parents=True, exist_ok=True)
    if (content := archive.extractfile(member)) is not None:
        with create_synchronous_file(path) as file:
            shutil.copyfileobj(content, file, _BUFFER_BYTES)


def _run_pipeline(
    produce: Callable[[IO[bytes]], None], consume: Callable[[IO[bytes]], None]
) -> None:
    """Connect the two through a pipe, and raise the error of the one that failed first."""
    errors: list[Exception] = []

    def run_stage(stage: Callable[[IO[bytes]], None], descriptor: int, mode: str) -> None:
        # Closing the pipe ends the other stage, so the error is recorded before that.
        with suppress(BrokenPipeError), open(descriptor, mode) as pipe:
            try:
                stage(pipe)
            except Exception as error:
                errors.append(error)

    read_descriptor, write_descriptor = os.pipe()
    executor = ThreadPoolExecutor(1)
    producer = executor.submit(run_stage, produce, write_descriptor, "wb")
    run_stage(consume, read_descriptor, "rb")
    producer.result()
    executor.shutdown()
    if errors:
        raise errors[0]
