"""Owns the arrays in which the kernels look up shifts."""

import os
from collections.abc import Sequence
from typing import NamedTuple

import numpy as np

from cerise.protocol.records import (
    Records,
)
from cerise.reservations.kernels.layout import SEGMENT_DTYPE, SLOT_DTYPE, TABLE_HEADER_DTYPE, Table
from cerise.reservations.kernels.scanning import REFUSED_MASK, Selection
from cerise.reservations.kernels.table import carry_open_rows
from cerise.reservations.records import (
    ROW_DTYPE,
)
from cerise.reservations.store.sealed_file import SealedFile
from cerise.reservations.store.view import StoreView, select_rows

# A table is never rehashed. A full one is frozen, and its successor is sized from it.
MIN_TABLE_CAPACITY = 2**15
_MAX_TABLE_CAPACITY = 2**19


class FrozenTable(NamedTuple):
    """A table that takes no more writes. `descriptor` is a SEGMENT_DTYPE record."""

    rows: Records
    slots: Records
    descriptor: tuple[int, ...]


def _create_table(row_count: int) -> Table:
    capacity = 1 << (max(row_count, MIN_TABLE_CAPACITY) - 1).bit_length()
    # A secret seed keeps a client from choosing IDs that collide.
    header = np.array([(0, int.from_bytes(os.urandom(8)), -1)], TABLE_HEADER_DTYPE)
    slots = np.zeros(2 * capacity, SLOT_DTYPE)
    return Table(header, np.empty(capacity, ROW_DTYPE), slots, np.empty(0, SEGMENT_DTYPE))


def _describe_file(file: SealedFile) -> tuple[int, ...]:
    info = file.info
    bounds = (info.min_key[0], info.max_key[0])
    return (*bounds, file.rows_address, info.row_count, 0, 0, info.checksum_seed)


class ShiftStore:
    """All shifts of a region. `table` is replaced by every method that changes the layout."""

    def __init__(self, open_rows: Records, files: Sequence[SealedFile]) -> None:
        self.table = _create_table(2 * len(open_rows))
        self.files = files
        self._frozen_tables: list[FrozenTable] = []
        self._files_by_segment: dict[int, SealedFile] = {}
        carry_open_rows(open_rows, self.table)
        self._index_segments()

    @property
    def live_rows(self) -> Records:
        return self.table.rows[: self.table.header["row_count"][0]]

    @property
    def free_row_count(self) -> int:
        return len(self.table.rows) - int(self.table.header["row_count"][0])

    @property
    def frozen_table_count(self) -> int:
        return len(self._frozen_tables)

    def freeze_table(self, required_row_count: int) -> Records:
        """Start a new live table that holds the open shifts, and return the rows of the old one."""
        rows, old = self.live_rows, self.table
        self.table = _create_table(
            max(min(2 * len(rows) + 1, _MAX_TABLE_CAPACITY), 2 * required_row_count)
        )
        bounds = carry_open_rows(rows, self.table)
        addresses = (rows.ctypes.data, len(rows), old.slots.ctypes.data, len(old.slots))
        descriptor = (*bounds, *addresses, int(old.header["hash_seed"][0]))
        self._frozen_tables.append(FrozenTable(rows, old.slots, descriptor))
        self._index_segments()
        return rows

    def replace_oldest_frozen_table(self, files: Sequence[SealedFile]) -> None:
        """Switch to `files`, which hold the earlier files' rows and the oldest frozen table's."""
        del self._frozen_tables[0]
        self.files = files
        self._index_segments()

    def discard_damaged_file(self) -> None:
        """Raise StorageError if a lookup has met a wrong checksum."""
        segment_index = int(self.table.header["damaged_segment"][0])
        if segment_index >= 0:
            self._files_by_segment[segment_index].discard_damaged()

    def create_view(self, selection: Selection) -> StoreView:
        """Return the selected shifts as they are now. Only matching live rows are copied."""
        files = [
            file
            for file in self.files
            if file.info.max_stamp > selection.after_stamp
            and (selection.status_mask & REFUSED_MASK or file.info.category != "refused")
        ]
        frozen_tables = [table.rows for table in self._frozen_tables]
        return StoreView(selection, files, select_rows(self.live_rows, selection), frozen_tables)

    def _index_segments(self) -> None:
        descriptors = [_describe_file(file) for file in self.files]
        descriptors += [table.descriptor for table in self._frozen_tables]
        segments = np.array(descriptors, SEGMENT_DTYPE)
        order = np.argsort(segments["max_id_high"])[::-1]
        self._files_by_segment = {
            segment_index: self.files[index]
            for segment_index, index in enumerate(order.tolist())
            if index < len(self.files)
        }
        self.table = self.table._replace(segments=segments[order])
