"""An immutable file of pages: a header, groups of records, and a footer that lists the groups.

A file is opened for each read and never mapped, so it holds no descriptor and a read error is an
ordinary result.
"""

import bisect
import contextlib
import copy
import os
import struct
import weakref
import zlib
from collections.abc import Callable, Iterable, Iterator
from itertools import chain
from typing import TYPE_CHECKING, Any, Literal, NamedTuple, NoReturn, get_args

import msgspec
import numpy as np
import structlog
from numpy.typing import NDArray

from cerise.errors import CeriseError, StorageError, UnavailableError
from cerise.files import is_content_lost, is_disk_error, is_resource_error, read_file_range
from cerise.protocol.records import Records
from cerise.raft.host import is_disk_full_error
from cerise.raft.storage.snapshots import CORRUPTION_SUFFIX, READ_ERROR_SUFFIX
from cerise.reservations.host import FileStorage, Payload, Result
from cerise.reservations.records import ROW_DTYPE, join_rows
from cerise.reservations.store.kernels import group_scans, groups, pages
from cerise.reservations.store.kernels.groups import RowCategory
from cerise.reservations.store.kernels.pages import Words
from cerise.reservations.store.kernels.zones import (
    ZONE_DTYPE,
    Zone,
    find_matching_zones,
    merge_zones,
)
from cerise.reservations.store.locations import LocationRun
from cerise.reservations.table.scanning import ANY, Selection

if TYPE_CHECKING:
    from cerise.reservations.store.load_bounds import LoadBounds

FORMAT_VERSION = 3
_MAGIC = b"CRSSHIFT"
# Magic, version and the CRC-32 of both, which tells a newer version from a corrupt one.
HEADER = struct.Struct("<8sII")
# Small groups are written together, since a thread takes the GIL back from the event loop after
# each system call or kernel (journal/stalls.md).
_MIN_WRITE_PAGE_COUNT = 128

# (id_high, id_low, site_key, source)
Key = tuple[int, int, int, int]
MIN_KEY: Key = (0, 0, 0, 0)
Category = Literal[RowCategory, "totals", "outbox"]

_logger = structlog.get_logger(__name__)


class UnreadableFileError(UnavailableError):
    """A read failed: the file is corrupt, was merged meanwhile, or could not be opened."""

    def __init__(self, file: "SealedFile") -> None:
        super().__init__(f"sealed file {file.name} cannot be read now; repeat the call")
        self.file = file


def run_file_job(job: Callable[[], Result]) -> Result | None:
    """Return None if `job` must be repeated later, for an unreadable file or lacking resources."""
    try:
        return job()
    except UnreadableFileError:
        return None
    except OSError as error:
        if is_disk_full_error(error) or is_resource_error(error):
            _logger.error("a file job failed and will be repeated", reason=str(error))
            return None
        raise


def encode_header(version: int) -> bytes:
    return HEADER.pack(_MAGIC, version, zlib.crc32(_MAGIC + version.to_bytes(4, "little")))


_HEADER_PAGE = encode_header(FORMAT_VERSION).ljust(pages.PAGE_SIZE, b"\0")


def get_key(row: Records) -> Key:
    return int(row["id_high"]), int(row["id_low"]), int(row["site_key"]), int(row["source"])


def format_file_name(category: str, file_id: int) -> str:
    suffix = "shifts" if category in get_args(RowCategory) else "records"
    return f"{category}-{file_id:016x}.{suffix}"


class FileInfo(msgspec.Struct, frozen=True, array_like=True):
    """What a snapshot records about a file."""

    category: Category
    file_id: int
    zone: Zone
    record_count: int
    group_count: int
    footer_page: int
    page_count: int
    # The region's timestamp when the newest table that the file has rows of was frozen.
    sealed_timestamp: int
    # No file that was sealed before this timestamp supersedes a row of this `open` file.
    checked_timestamp: int


class Group(NamedTuple):
    """Encoded records. `sections` holds their pages, their zone maps' and their index's."""

    zone: Zone
    record_count: int
    sections: tuple[Words, ...]
    first_key: Key = MIN_KEY
    last_key: Key = MIN_KEY
    digest_seed: int = 0


class SiteIndex(NamedTuple):
    """The sorted sites of a file, each with a mask of the 64ths of the file that have its rows."""

    # Of 32 and 64 bits. A listing searches every file, and a NumPy scalar costs ten times as much.
    site_keys: memoryview
    masks: memoryview

    @staticmethod
    def get_bits(group_count: int) -> NDArray[np.uint64]:
        """Return the bit of each group in `masks`."""
        return np.uint64(1) << np.arange(group_count, dtype=np.uint64) * 64 // group_count

    def get_mask(self, site_key: int) -> int:
        index = bisect.bisect_left(self.site_keys, site_key)
        is_found = index < len(self.site_keys) and self.site_keys[index] == site_key
        return self.masks[index] if is_found else 0


class SealedFile:
    """A sealed file with its footer in memory. Any thread may read it."""

    def __init__(self, storage: FileStorage, info: FileInfo) -> None:
        self.info = info
        self.name = format_file_name(info.category, info.file_id)
        self._storage = storage
        self._path = np.frombuffer(os.fsencode(storage.get_path(self.name)) + b"\0", np.uint8)
        self._path_address: int = self._path.ctypes.data
        self._groups = np.empty(info.group_count, groups.GROUP_DTYPE)
        self._has_footer = False
        self._original: SealedFile | None = None
        # A background thread may set these at any time. The next SearchIndex then uses them.
        self.bloom_filter: Words | None = None
        self.location_run: LocationRun | None = None
        # See `load_curtailed_sample`.
        self.curtailed_sample: Records | None = None
        self.load_bounds: LoadBounds | None = None
        self.site_index: SiteIndex | None = None
        if read_version(storage, self.name) != FORMAT_VERSION:
            storage.corrupt_names.add(self.name)
        with contextlib.suppress(UnreadableFileError):
            self._read_pages(info.footer_page, info.page_count, groups.GROUP_COLUMNS, self._groups)
            self._has_footer = True
        first_key = (min(info.zone.min_id_time_ms, info.zone.max_id_time_ms) << 16, *MIN_KEY[1:])
        addresses = (self._path_address, self._groups.ctypes.data)
        group_count = info.group_count if self._has_footer else -1
        fields = (*info.zone, first_key, info.file_id, *addresses, group_count)
        self.descriptor = np.array([fields], groups.FILE_DTYPE).tobytes()

    def pin_content(self) -> "SealedFile":
        """Return a copy for scans, which holds a descriptor and so outlasts the file's deletion."""
        try:
            descriptor = os.open(self._storage.get_path(self.name), os.O_RDONLY)
        except OSError as error:
            if not is_content_lost(error):
                raise
            self.report_corruption()
        pinned = copy.copy(self)
        weakref.finalize(pinned, os.close, descriptor)
        pinned._path = np.frombuffer(b"/proc/self/fd/%d\0" % descriptor, np.uint8)
        pinned._path_address = pinned._path.ctypes.data
        # Its `descriptor` has the address of this object's path.
        pinned._original = self
        return pinned

    @property
    def groups(self) -> Records:
        if not self._has_footer:
            self.report_corruption()
        return self._groups

    def report_corruption(self) -> NoReturn:
        """Have the file repaired, and raise UnreadableFileError."""
        self._storage.corrupt_names.add(self.name)
        raise UnreadableFileError(self)

    def discard_corrupt(self) -> NoReturn:
        """Raise an error that stops the replica, after an entry needed a page that was unreadable.

        A file that is corrupt or has a disk error is set aside. The next start uses it again if
        the disk error has ended, and otherwise replaces it with a peer's data.
        """
        suffix = CORRUPTION_SUFFIX
        try:
            if not self._is_corrupt():
                raise UnreadableFileError(self)
        except OSError as error:
            if not is_disk_error(error):
                raise
            suffix = READ_ERROR_SUFFIX
        self._storage.set_file_aside(self.name, suffix)
        raise StorageError(
            f"sealed file {self.name} is damaged; the replica restores it from a peer on start"
        )

    def _is_corrupt(self) -> bool:
        """Return whether a page is missing or wrong. Unlike a kernel, raise for an I/O error."""
        try:
            file = self._storage.get_path(self.name).open("rb")
        except FileNotFoundError:
            return True
        with file:
            file.seek(pages.PAGE_SIZE)
            page = np.empty((1, pages.PAGE_WORD_COUNT), np.int64)
            for page_index in range(1, self.info.page_count):
                size, checksum = file.readinto(page.data), page[0, -1]
                pages.write_checksums(page, self.info.file_id, page_index)
                if size != pages.PAGE_SIZE or checksum != page[0, -1]:
                    return True
        return False

    def salvage_group(self, group_index: int) -> tuple[Records, Records]:
        """Return the rows of the group's intact pages, in no order, and the zones of the others."""
        group = self.groups[group_index]
        first_page, zone_page = int(group["first_page"]), int(group["zone_page"])
        with contextlib.suppress(UnreadableFileError):
            rows = self.read_group(group_index, ROW_DTYPE, groups.ROW_COLUMNS)
            return rows, np.empty(0, ZONE_DTYPE)
        parts, lost_indexes = [], []
        for page_index in range(first_page, zone_page):
            rows = np.zeros(pages.MAX_PAGE_RECORD_COUNT, ROW_DTYPE)
            try:
                self.read_page(page_index, groups.ROW_COLUMNS, rows)
            except UnreadableFileError:
                lost_indexes.append(page_index - first_page)
            else:
                parts.append(rows.compress(rows["status"] != 0))
        zones = np.empty(zone_page - first_page, ZONE_DTYPE)
        try:
            self._read_pages(zone_page, int(group["index_page"]), groups.ZONE_COLUMNS, zones)
        except UnreadableFileError:
            zones[:] = merge_zones(self.groups[group_index : group_index + 1])
        return join_rows(parts), zones.take(lost_indexes)

    def may_have_site(self, site_key: int) -> bool:
        return (site_index := self.site_index) is None or site_index.get_mask(site_key) != 0

    def find_groups(self, selection: Selection) -> NDArray[np.int64]:
        """Return the indexes of the groups that may have a selected row."""
        if selection.site_key == ANY or (site_index := self.site_index) is None:
            return np.asarray(find_matching_zones(self.groups, selection))
        if (mask := site_index.get_mask(selection.site_key)) == 0:
            return np.empty(0, np.int64)
        indexes: NDArray[np.int64] = find_matching_zones(self.groups, selection)
        return indexes.compress(
            SiteIndex.get_bits(self.info.group_count)[indexes] & np.uint64(mask)
        )

    def scan_group(self, group_index: int, selection: Selection) -> tuple[Records, int]:
        """Return the group's selected rows, in no order, and the number of pages read."""
        return self.scan_groups(group_index, np.zeros(1, np.bool_), selection, 0)

    def scan_groups(
        self, first_index: int, is_read: NDArray[np.bool_], selection: Selection, spare_count: int
    ) -> tuple[Records, int]:
        """Like `scan_group`, and continue with later groups until there are `spare_count` rows.

        `is_read` marks the groups from `first_index` on that were, and now are, read.
        """
        selected = self.groups[first_index : first_index + len(is_read)]
        rows = np.empty(int(selected["record_count"].max()) + spare_count, ROW_DTYPE)
        file = (self._path_address, self.info.file_id)
        row_count, page_count = group_scans.scan_groups(file, selected, is_read, selection, rows)
        if row_count < 0:
            self.report_corruption()
        rows.resize(row_count, refcheck=False)
        return rows, page_count

    def read_group(self, group_index: int, dtype: np.dtype[Any], columns: Words) -> Records:
        """Return all records of the group."""
        group = self.groups[group_index]
        records = np.empty(group["record_count"], dtype)
        self._read_pages(int(group["first_page"]), int(group["zone_page"]), columns, records)
        return records

    def read_entries(self, group_index: int) -> Records:
        """Return the index of a group of rows, as ENTRY_DTYPE records in their order."""
        group = self.groups[group_index]
        entries = np.empty(group["record_count"], groups.ENTRY_DTYPE)
        page_range = int(group["index_page"]), int(group["end_page"]) - 1
        self._read_pages(*page_range, groups.ENTRY_COLUMNS, entries)
        return entries

    def read_unindexed_records(self, columns: Words, output: Records) -> None:
        """Fill `output` with all records of a file whose groups have no zone maps or index."""
        self._read_pages(1, self.info.footer_page, columns, output)

    def read_page(self, page_index: int, columns: Words, output: Records) -> None:
        """Fill the start of `output` with the records of one page."""
        self._read_pages(page_index, page_index + 1, columns, output)

    def verify_pages(self, start_page: int, end_page: int) -> None:
        if start_page == 0:
            self._verify_header_page()
        self._read_pages(max(start_page, 1), end_page, groups.GROUP_COLUMNS, self._groups[:0])

    def _verify_header_page(self) -> None:
        try:
            with self._storage.get_path(self.name).open("rb") as file:
                page = file.read(pages.PAGE_SIZE)
        except OSError:
            self.report_corruption()
        if page != _HEADER_PAGE:
            self.report_corruption()

    def _read_pages(self, start: int, end: int, columns: Words, output: Records) -> None:
        if not pages.read_records(
            self._path_address, self.info.file_id, (start, end), columns, output.view(np.int64)
        ):
            self.report_corruption()


def read_version(storage: FileStorage, name: str) -> int | None:
    """Return the file's format version, or None if its header is corrupt."""
    try:
        header = read_file_range(storage.get_path(name), 0, HEADER.size)
    except OSError as error:
        if not is_content_lost(error):
            raise
        return None
    version: int = HEADER.unpack(header.ljust(HEADER.size, b"\0"))[1]
    if header != encode_header(version):
        return None
    if version > FORMAT_VERSION:
        # Not a StorageError, which would have the data replaced as corrupt.
        raise CeriseError(
            f"sealed file {name} has format_version={version}, and this release reads "
            f"1 to {FORMAT_VERSION}; upgrade cerise"
        )
    return version


class FileWriter:
    """Writes sealed files. As a context manager, it deletes them all after an exception."""

    def __init__(self, storage: FileStorage) -> None:
        self._storage = storage
        self._names: list[str] = []
        self.files: list[SealedFile] = []

    def __enter__(self) -> "FileWriter":
        return self

    def __exit__(self, error_type: object, *_details: object) -> None:
        if error_type is not None:
            self.delete_files()

    def delete_files(self) -> None:
        for name in self._names:
            self._storage.delete_file(name)

    def write_file(
        self,
        category: Category,
        content: Iterable[Group],
        timestamp: int,
        checked_timestamp: int = 0,
    ) -> SealedFile | None:
        """Write a file with `sealed_timestamp=stamp`, unless `content` is empty."""
        content = iter(content)
        if (first_group := next(content, None)) is None:
            return None
        file_id = self._storage.generate_file_id()
        entries: list[tuple[object, ...]] = []
        page_count = footer_page = 1
        unwritten_sections: list[Words] = []

        def add_section(section: Words) -> int:
            nonlocal page_count
            unwritten_sections.append(section)
            page_count += len(section)
            return page_count

        def finish_pages() -> Payload:
            data = bytearray().join([section.data for section in unwritten_sections])
            unwritten_sections.clear()
            block = np.frombuffer(data, np.int64).reshape(-1, pages.PAGE_WORD_COUNT)
            pages.write_checksums(block, file_id, page_count - len(block))
            return memoryview(data)

        def iterate_parts() -> Iterator[Payload]:
            nonlocal footer_page
            yield _HEADER_PAGE
            for group in chain([first_group], content):
                if sum(map(len, unwritten_sections)) >= _MIN_WRITE_PAGE_COUNT:
                    yield finish_pages()
                bounds = [page_count, *map(add_section, group.sections)]
                bounds += [page_count] * (4 - len(bounds))
                keys = (group.first_key, group.last_key, group.digest_seed)
                entries.append((*group.zone, *keys, group.record_count, *bounds))
            footer_page = page_count
            words = np.array(entries, groups.GROUP_DTYPE).view(np.int64)
            add_section(pages.encode_pages(words, groups.GROUP_COLUMNS))
            yield finish_pages()

        self._names.append(name := format_file_name(category, file_id))
        self._storage.write_file(name, iterate_parts())
        footer = np.array(entries, groups.GROUP_DTYPE)
        counts = (int(footer["record_count"].sum()), len(footer), footer_page, page_count)
        info = FileInfo(
            category,
            file_id,
            merge_zones(footer),
            *counts,
            timestamp,
            checked_timestamp or timestamp,
        )
        self.files.append(file := SealedFile(self._storage, info))
        return file
