"""Reads the stored shifts as of one moment, in key order. Runs in the background."""

import bisect
from collections.abc import Iterator, Sequence
from dataclasses import dataclass, field

import numpy as np

from cerise.protocol.records import (
    Records,
)
from cerise.reservations.kernels import scanning
from cerise.reservations.kernels.scanning import Selection
from cerise.reservations.records import (
    ROW_DTYPE,
    join_rows,
)
from cerise.reservations.store.sealed_file import MIN_KEY, Key, SealedFile, get_key

_PAGE_ROW_COUNT = 50_000


def select_rows(rows: Records, selection: Selection) -> Records:
    """Return a copy of the selected rows."""
    output = np.empty(len(rows), ROW_DTYPE)
    return output[: scanning.copy_selected_rows(rows, selection, output)]


def sort_current_rows(rows: Records) -> Records:
    """Return the highest revision of each shift, in key order."""
    id_high = np.ascontiguousarray(rows["id_high"])
    order = np.argsort(id_high)
    # Sorting by the whole key is several times slower, so only equal `id_high` pay for it.
    equals_next = np.diff(id_high[order]) == 0
    is_tied = np.zeros(len(rows), np.bool_)
    is_tied[1:] = equals_next
    is_tied[:-1] |= equals_next
    tied = order[is_tied]
    names = ("source", "site_key", "id_low", "id_high")
    order[is_tied] = tied[np.lexsort([rows[name][tied] for name in names])]
    output = np.empty(len(rows), ROW_DTYPE)
    return output[: scanning.gather_current_rows(rows, order, output)]


@dataclass(frozen=True)
class StoreView:
    """The shifts that match `selection`, among sorted files and unsorted tables."""

    selection: Selection
    files: Sequence[SealedFile]
    live_rows: Records = field(default_factory=lambda: np.empty(0, ROW_DTYPE))
    frozen_tables: Sequence[Records] = ()

    def select_table_rows(self, selection: Selection) -> Records:
        """Return the selected rows that are not in files yet."""
        # A frozen table's open rows were carried into its successor, and may be outdated.
        settled = selection._replace(include_open=False)
        frozen_rows = (select_rows(rows, settled) for rows in self.frozen_tables)
        return join_rows([select_rows(self.live_rows, selection), *frozen_rows])

    def read_page(self, start_key: Key) -> tuple[Records, Key | None]:
        """Return the next shifts from `start_key`, possibly none, and the next page's start."""
        files, end_key = self._bound_page(start_key)
        selection = self.selection._replace(
            min_id_time_ms=max(self.selection.min_id_time_ms, start_key[0] >> 16)
        )
        if end_key is not None:
            end_time_ms = min(selection.max_id_time_ms, (end_key[0] >> 16) + 1)
            selection = selection._replace(max_id_time_ms=end_time_ms)
        parts = [self.select_table_rows(selection)]
        for file in files:
            end = file.info.row_count if end_key is None else file.find_row_index(end_key)
            parts.append(
                select_rows(file.read_rows(file.find_row_index(start_key), end), selection)
            )

        rows = sort_current_rows(join_rows(parts))
        start = bisect.bisect_left(rows, start_key, key=get_key)
        end = len(rows) if end_key is None else bisect.bisect_left(rows, end_key, key=get_key)
        if end - start > 2 * _PAGE_ROW_COUNT:
            end = start + 2 * _PAGE_ROW_COUNT
            end_key = get_key(rows[end])
        if end_key is not None and end_key[0] >> 16 >= self.selection.max_id_time_ms:
            end_key = None
        return rows[start:end], end_key

    def iterate_pages(self) -> Iterator[Records]:
        """Yield all shifts."""
        key: Key | None = (self.selection.min_id_time_ms << 16, *MIN_KEY[1:])
        while key is not None:
            rows, key = self.read_page(key)
            yield rows

    def _bound_page(self, start_key: Key) -> tuple[list[SealedFile], Key | None]:
        """Return an end key that takes at most a page from each file, and the files below it."""
        files: list[SealedFile] = []
        end_key: Key | None = None
        row_count = 0
        for file in sorted(self.files, key=lambda file: file.info.min_key):
            info = file.info
            if info.max_key < start_key:
                continue
            if end_key is not None and info.min_key >= end_key:
                break
            if end_key is None and row_count >= _PAGE_ROW_COUNT and info.min_key > start_key:
                return files, info.min_key
            files.append(file)
            start = file.find_row_index(start_key)
            row_count += info.row_count - start
            if start + _PAGE_ROW_COUNT < info.row_count:
                file_end_key = file.read_key(start + _PAGE_ROW_COUNT)
                end_key = min(end_key or file_end_key, file_end_key)
        return files, end_key
