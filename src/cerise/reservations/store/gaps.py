"""Reads around corrupt row pages, whose rows are known only by their digests in the index."""

from collections import Counter
from dataclasses import replace

import numpy as np
from numpy.typing import NDArray

from cerise.protocol.records import Records
from cerise.reservations.store.file_set import Catalog
from cerise.reservations.store.kernels import groups
from cerise.reservations.store.sealed_file import Key, SealedFile, UnreadableFileError, get_key
from cerise.reservations.store.view import StoreView, select_rows
from cerise.reservations.table.scanning import Selection


class Gap:
    """The unreadable rows of one group. Creating it raises if their index is unreadable too."""

    def __init__(self, file: SealedFile, group_index: int) -> None:
        self._group = file.groups[group_index]
        self.intact_rows, self.zones = file.salvage_group(group_index)
        self._digests = np.empty(0, np.int64)
        self._intact_keys: set[Key] = set()
        self._found_keys: set[Key] = set()
        self._missing_counts: Counter[int] = Counter()
        if len(self.zones) > 0:
            digests = self._compute_digests(self.intact_rows)
            self._missing_counts.update(file.read_entries(group_index)["digest"].tolist())
            self._missing_counts -= Counter(digests.tolist())
            self._digests = np.array(list(self._missing_counts), np.int64)
            self._intact_keys.update(
                map(get_key, self.intact_rows[np.isin(digests, self._digests)])
            )

    @property
    def is_filled(self) -> bool:
        """Whether `take_rows` has had a row for each unreadable one."""
        return not +self._missing_counts

    def mark_rows(self, rows: Records) -> NDArray[np.bool_]:
        """Return which of at most MAX_GROUP_ROW_COUNT `rows` may have an unreadable copy here."""
        is_marked = np.isin(self._compute_digests(rows), self._digests)
        first_key, last_key = (tuple(self._group[x].tolist()) for x in ("first_key", "last_key"))
        for index in np.flatnonzero(is_marked):
            key = get_key(rows[index])
            is_marked[index] = first_key <= key <= last_key and key not in self._intact_keys
        return is_marked

    def take_rows(self, rows: Records) -> Records:
        """Return the marked `rows` that no earlier call has returned, and count them as found."""
        rows = rows[self.mark_rows(rows)]
        rows = rows.compress([get_key(row) not in self._found_keys for row in rows])
        self._found_keys.update(map(get_key, rows))
        self._missing_counts.subtract(self._compute_digests(rows).tolist())
        return rows

    def _compute_digests(self, rows: Records) -> NDArray[np.int64]:
        keys = np.arange(len(rows))
        groups.gather_rows(rows, keys.copy(), keys, int(self._group["digest_seed"]))
        return keys // groups.MAX_GROUP_ROW_COUNT


class _SalvagingFile(SealedFile):
    """A file whose scans skip corrupt pages, and append their groups to `gaps`."""

    def __init__(self, file: SealedFile, gaps: list[Gap]) -> None:
        vars(self).update(vars(file))
        self._original, self._gaps = file, gaps

    def scan_groups(
        self, first_index: int, is_read: NDArray[np.bool_], selection: Selection, spare_count: int
    ) -> tuple[Records, int]:
        del spare_count
        is_read[0] = True
        try:
            return super().scan_groups(first_index, np.zeros(1, np.bool_), selection, 0)
        except UnreadableFileError:
            self._gaps.append(gap := Gap(self, first_index))
            return select_rows(gap.intact_rows, selection), 0


def read_intact_page(view: StoreView, start_key: Key, max_count: int) -> tuple[Records, Key | None]:
    """Like `view.read_page`, without each shift whose newest copy may be on a corrupt page."""
    gaps: list[Gap] = []
    catalog = Catalog(_SalvagingFile(file, gaps) for file in view.catalog.files)
    rows, next_key = replace(view, catalog=catalog).read_page(start_key, max_count)
    for gap in gaps:
        rows = rows[~gap.mark_rows(rows)]
    return rows, next_key
