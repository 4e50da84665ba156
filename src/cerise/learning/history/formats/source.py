"""Opens a file, or the files inside a gzip or ZIP container, with a limit on their size."""

import functools
import gzip
import io
import re
import zipfile
from collections.abc import Callable, Iterator
from dataclasses import dataclass
from pathlib import Path
from typing import IO, Any

from cerise.errors import InputError
from cerise.learning.history.options import (
    MAX_ARCHIVE_MEMBER_COUNT,
    MAX_FILE_BYTES,
    MAX_LINE_BYTES,
)

_DOCUMENT_SUFFIX = re.compile(r"\.(x?html?|pdf|docx?|rtf|md|xslt?|xsd|css|js|png|jpe?g|gif|svg|db)")
_ZIP_METHODS = (zipfile.ZIP_STORED, zipfile.ZIP_DEFLATED, zipfile.ZIP_BZIP2, zipfile.ZIP_LZMA)


class UnusableDocumentError(InputError):
    """A document holds no interval readings. In an archive, it is left out."""


class _LimitedStream(io.RawIOBase):
    def __init__(self, stream: IO[bytes] | gzip.GzipFile, max_bytes: int) -> None:
        self._stream = stream
        self._max_bytes = max_bytes

    def readable(self) -> bool:
        return True

    def readinto(self, buffer: Any) -> int:
        data = self._stream.read(len(buffer))
        _check_size(self._stream.tell(), self._max_bytes)
        buffer[: len(data)] = data
        return len(data)

    def close(self) -> None:
        self._stream.close()
        super().close()


@dataclass(frozen=True)
class Source:
    """One document. `member_name` is its name in the ZIP archive at `path`, or empty."""

    path: Path
    member_name: str
    open_raw: Callable[[], IO[bytes] | gzip.GzipFile]

    @property
    def is_attachment(self) -> bool:
        """Whether this is an archive member for people to view, such as a web page or an image."""
        return bool(_DOCUMENT_SUFFIX.fullmatch(Path(self.member_name).suffix.lower()))

    def open_stream(self, max_bytes: int = MAX_FILE_BYTES) -> io.BufferedReader:
        """Return the decompressed bytes. Reading past `max_bytes` raises InputError."""
        _check_size(self.path.stat().st_size, max_bytes)
        return io.BufferedReader(_LimitedStream(self.open_raw(), max_bytes))

    def read_lines(self) -> Iterator[str]:
        """Yield the lines of UTF-8 text."""
        with io.TextIOWrapper(self.open_stream(), "utf-8-sig") as text:
            while line := text.readline(MAX_LINE_BYTES + 1):
                if len(line) > MAX_LINE_BYTES:
                    raise InputError(f"a line is longer than {MAX_LINE_BYTES} bytes")
                yield line


def list_sources(path: Path) -> Iterator[Source]:
    """Yield the documents in `path`. Each is valid until the next is requested."""
    with path.open("rb") as file:
        signature = file.read(4)
    if signature.startswith(b"\x1f\x8b"):
        yield Source(path, "", lambda: gzip.GzipFile(path))
    elif signature == b"PK\x03\x04":
        yield from _list_archive_members(path)
    else:
        yield Source(path, "", lambda: path.open("rb"))


def _list_archive_members(path: Path) -> Iterator[Source]:
    with zipfile.ZipFile(path) as archive:
        if "[Content_Types].xml" in archive.namelist():
            raise InputError("the file is an Excel workbook; save the sheet as CSV UTF-8")
        members = [
            member
            for member in archive.infolist()
            # macOS adds hidden metadata files to the archives that it creates.
            if not member.is_dir() and not Path(member.filename).name.startswith(".")
        ]
        if len(members) > MAX_ARCHIVE_MEMBER_COUNT:
            raise InputError(
                f"the archive has more than {MAX_ARCHIVE_MEMBER_COUNT} files; split it"
            )
        _check_size(sum(member.file_size for member in members), MAX_FILE_BYTES)
        for member in members:
            if member.flag_bits & 1:
                raise InputError("the archive is encrypted; extract it first")
            if member.compress_type not in _ZIP_METHODS:
                raise InputError(
                    f"the archive uses compression method {member.compress_type}, which is not "
                    "supported; extract it first"
                )
            yield Source(path, member.filename, functools.partial(archive.open, member))


def _check_size(byte_count: int, max_bytes: int) -> None:
    if byte_count > max_bytes:
        raise InputError(f"the content is larger than {max_bytes // 2**20} MiB; split the file")
