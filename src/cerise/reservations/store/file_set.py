"""The sealed files of a replica at one moment. The layout is local: no decision depends on it."""

import contextlib
import heapq
from collections.abc import Callable, Iterable, Iterator, Mapping, Sequence
from itertools import starmap
from typing import Any, NamedTuple, get_args

import numpy as np
from numpy.typing import NDArray

from cerise.config.topology import MAX_OPERATOR_COUNT
from cerise.protocol.records import Records
from cerise.reservations.store.kernels.groups import FILE_DTYPE, RowCategory
from cerise.reservations.store.kernels.lookup import NO_FILE, search_files
from cerise.reservations.store.kernels.page_cache import NO_SHARED_PAGES, IndexPages
from cerise.reservations.store.kernels.zones import (
    Zone,
    create_empty_zones,
    find_matching_zones,
)
from cerise.reservations.store.sealed_file import SealedFile, UnreadableFileError
from cerise.reservations.table.layout import SEGMENT_DTYPE
from cerise.reservations.table.scanning import Selection


class FileChange(NamedTuple):
    """Files that replace others with the same content."""

    removed: Sequence[SealedFile]
    added: Sequence[SealedFile]
    # What the replica that supplied the content had already deleted.
    deleted_zones: Sequence[Zone] = ()


class Catalog:
    """Files of one record type, with an array of their zones."""

    def __init__(
        self,
        files: Iterable[SealedFile] = (),
        filters: Mapping[SealedFile, NDArray[np.uint32]] | None = None,
    ) -> None:
        self.files = list(files)
        descriptors = bytearray().join([file.descriptor for file in self.files])
        self.records = np.frombuffer(descriptors, FILE_DTYPE)
        # The records hold their addresses.
        self._filters = filters or {}
        for file, fingerprints in self._filters.items():
            record = self.records[self.files.index(file)]
            record["filter_address"] = fingerprints.ctypes.data
            record["filter_size"] = len(fingerprints)

    def iterate_groups(
        self, selection: Selection, get_priorities: Callable[[Records], NDArray[Any]]
    ) -> Iterator[tuple[Any, SealedFile, int]]:
        """Yield (priority, file, index) of each group that may match, lowest priority first.

        `get_priorities` takes the records of files or groups. No group may rank before its file.
        """
        indexes = find_matching_zones(self.records, selection)
        priorities = get_priorities(self.records.take(indexes)).tolist()
        heap = [(*pair, -1) for pair in zip(priorities, indexes.tolist(), strict=True)]
        heapq.heapify(heap)
        while heap:
            priority, file_index, group_index = heapq.heappop(heap)
            file = self.files[file_index]
            if group_index >= 0:
                yield priority, file, group_index
                continue
            indexes = find_matching_zones(file.groups, selection)
            priorities = get_priorities(file.groups.take(indexes)).tolist()
            for priority, group_index in zip(priorities, indexes.tolist(), strict=True):
                heapq.heappush(heap, (priority, file_index, group_index))

    def fill_readable_rows(
        self, rows: Records, shared_pages: IndexPages
    ) -> tuple[NDArray[np.bool_], IndexPages]:
        """Replace each of `rows`, which has a key and no status, by its newest copy, if any.

        Return which of them could be read, and the index pages of `search_files`. The files that
        the others need are repaired.
        """
        failed_indexes, index_pages = search_files(self.records, rows, shared_pages)
        for index in set(failed_indexes.tolist()) - {NO_FILE}:
            with contextlib.suppress(UnreadableFileError):
                self.files[index].report_corruption()
        is_read: NDArray[np.bool_] = failed_indexes == NO_FILE
        return is_read, index_pages

    def fill_rows(self, rows: Records) -> None:
        """Like `fill_readable_rows`, but raise UnreadableFileError unless all can be read."""
        failed_indexes, _ = search_files(self.records, rows, NO_SHARED_PAGES)
        if (index := failed_indexes.max(initial=NO_FILE)) != NO_FILE:
            self.files[index].report_corruption()


def _describe_filter(file: SealedFile, fingerprints: NDArray[np.uint32]) -> tuple[int, ...]:
    info = file.info
    bounds = (info.zone.min_id_time_ms, info.zone.max_id_time_ms)
    return (
        *bounds,
        info.file_id,
        0,
        fingerprints.ctypes.data,
        len(fingerprints),
        info.sealed_timestamp,
    )


class FileSet:
    """Immutable. `totals` count every event up to `sealed_timestamp`."""

    def __init__(
        self,
        files: Iterable[SealedFile] = (),
        sealed_timestamp: int = 0,
        deleted_zones: Records | None = None,
        first_total_interval: int = 0,
        filters: Mapping[SealedFile, NDArray[np.uint32]] | None = None,
    ) -> None:
        self.files = list(files)
        self.sealed_timestamp = sealed_timestamp
        # For each operator a zone that covers its deleted refusals, then one for its other shifts.
        self.deleted_zones = (
            create_empty_zones(2 * MAX_OPERATOR_COUNT) if deleted_zones is None else deleted_zones
        )
        # Key filters of the recent files, which new IDs may fall into.
        self.filters = filters or {}
        self.filter_segments = np.array(
            list(starmap(_describe_filter, self.filters.items())), SEGMENT_DTYPE
        )
        # The totals of earlier intervals lack shifts that were deleted before totals were kept.
        self.first_total_interval = first_total_interval
        self.rows = Catalog(self.list_files(*get_args(RowCategory)), self.filters)
        self.totals = Catalog(self.list_files("totals"))
        unfiltered = [file.info for file in self.rows.files if file not in self.filters]
        self.max_unfiltered_id_time_ms = max([-1, *(x.zone.max_id_time_ms for x in unfiltered)])
        self.max_unfiltered_timestamp = max([-1, *(info.sealed_timestamp for info in unfiltered)])
        # The `open` files, and all that may supersede their rows.
        open_files = self.list_files("open")
        checked_timestamp = min((file.info.checked_timestamp for file in open_files), default=None)
        self.open_rows = Catalog(
            file
            for file in self.rows.files
            if checked_timestamp is not None
            and (file.info.category == "open" or file.info.checked_timestamp >= checked_timestamp)
        )

    def list_files(self, *categories: str) -> list[SealedFile]:
        return [file for file in self.files if file.info.category in categories]
