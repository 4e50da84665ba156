"""The sealed files of a replica at one moment. The layout is local: no decision depends on it."""

import heapq
from collections.abc import Callable, Iterable, Iterator, Mapping, Sequence
from itertools import starmap
from typing import Any, NamedTuple, get_args

import numpy as np
from numpy.typing import NDArray

from cerise.config.topology import MAX_OPERATOR_COUNT
from cerise.protocol.records import Records
from cerise.reservations.store.kernels.groups import FILE_DTYPE, RowCategory
from cerise.reservations.store.kernels.zones import (
    Zone,
    create_empty_zones,
    find_matching_zones,
)
from cerise.reservations.store.sealed_file import SealedFile
from cerise.reservations.store.search_index import SearchIndex
from cerise.reservations.table.layout import FILTER_DTYPE
from cerise.reservations.table.scanning import ANY, Selection


class FileChange(NamedTuple):
    """Files that replace others with the same content."""

    removed: Sequence[SealedFile]
    added: Sequence[SealedFile]
    # What the replica that supplied the content had already deleted.
    deleted_zones: Sequence[Zone] = ()


class Catalog:
    """Files of one record type, with an array of their zones."""

    def __init__(self, files: Iterable[SealedFile] = ()) -> None:
        self.files = list(files)
        descriptors = bytearray().join([file.descriptor for file in self.files])
        self.records = np.frombuffer(descriptors, FILE_DTYPE)

    def iterate_groups(
        self, selection: Selection, get_priorities: Callable[[Records], NDArray[Any]]
    ) -> Iterator[tuple[Any, SealedFile, int]]:
        """Yield (priority, file, index) of each group that may match, lowest priority first.

        `get_priorities` takes the records of files or groups. No group may rank before its file.
        """
        indexes = find_matching_zones(self.records, selection)
        if (site_key := selection.site_key) != ANY:
            indexes = indexes.compress(
                [self.files[x].may_have_site(site_key) for x in indexes.tolist()]
            )
        priorities = get_priorities(self.records.take(indexes)).tolist()
        heap = [(*pair, -1) for pair in zip(priorities, indexes.tolist(), strict=True)]
        heapq.heapify(heap)
        while heap:
            priority, file_index, group_index = heapq.heappop(heap)
            file = self.files[file_index]
            if group_index >= 0:
                yield priority, file, group_index
                continue
            if len(indexes := file.find_groups(selection)) == 0:
                continue
            priorities = get_priorities(file.groups.take(indexes)).tolist()
            for priority, group_index in zip(priorities, indexes.tolist(), strict=True):
                heapq.heappush(heap, (priority, file_index, group_index))


def _describe_filter(file: SealedFile, fingerprints: NDArray[np.uint32]) -> tuple[int, ...]:
    info = file.info
    bounds = (info.zone.min_id_time_ms, info.zone.max_id_time_ms)
    return (
        *bounds,
        info.file_id,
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
        records = np.array(list(starmap(_describe_filter, self.filters.items())), FILTER_DTYPE)
        self.filter_records = records[np.argsort(-records["max_id_time_ms"])]
        # The totals of earlier intervals lack shifts that were deleted before totals were kept.
        self.first_total_interval = first_total_interval
        self.rows = Catalog(self.list_files(*get_args(RowCategory)))
        self.search_index = SearchIndex(self.rows.files, self.rows.records)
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
