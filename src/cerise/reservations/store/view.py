"""Reads the stored shifts as of one moment, in key order. Runs in the background."""

import bisect
from collections.abc import Iterator, Sequence
from dataclasses import dataclass, field, replace
from operator import itemgetter

import numpy as np
from numpy.typing import NDArray

from cerise.protocol.codes import Status
from cerise.protocol.records import Records, join_records
from cerise.reservations.records import ATTESTATION_STATUS, ROW_DTYPE
from cerise.reservations.store.file_set import Catalog
from cerise.reservations.store.kernels.zones import merge_zones
from cerise.reservations.store.sealed_file import MIN_KEY, Key, SealedFile, get_key
from cerise.reservations.table import scanning
from cerise.reservations.table.scanning import ANY, MAX_INTEGER, REFUSED_MASK, Selection

_PAGE_ROW_COUNT = 32_768
# A result ends early once this many 4 KiB pages were read for it, even if few rows have matched.
MAX_READ_PAGE_COUNT = 4096
# A site's rows each have their own page, so its results may read this many times as much.
_SITE_PAGE_FACTOR = 8
_DENSE_CATEGORIES = ("accepted", "refused")
_AHEAD_GROUP_COUNT = 16


def select_rows(rows: Records, *selections: Selection) -> Records:
    """Return a copy of the rows that match one of the disjoint `selections`."""
    output, count = np.empty(len(rows), ROW_DTYPE), 0
    for selection in selections:
        count += scanning.copy_selected_rows(rows, selection, output[count:])
    output.resize(count, refcheck=False)
    return output


def sort_by_key(rows: Records, indexes: NDArray[np.int64], id_highs: Records) -> NDArray[np.int64]:
    """Return `indexes` in the key order of their `rows`. `id_highs` has that field of each."""
    positions = np.argsort(id_highs)
    order = indexes[positions]
    # Sorting by the whole key is several times slower, so only equal `id_high` pay for it.
    equals_next = np.diff(id_highs[positions]) == 0
    is_tied = np.zeros(len(order), np.bool_)
    is_tied[1:] = equals_next
    is_tied[:-1] |= equals_next
    tied = order[is_tied]
    names = ("source", "site_key", "id_low", "id_high")
    order[is_tied] = tied[np.lexsort([rows[name][tied] for name in names])]
    return order


def sort_current_rows(rows: Records) -> Records:
    """Return the newest copy of each shift, in key order."""
    order = sort_by_key(rows, np.arange(len(rows)), np.ascontiguousarray(rows["id_high"]))
    output = np.empty(len(rows), ROW_DTYPE)
    return output[: scanning.gather_current_rows(rows, order, output)]


def widen_selection(selection: Selection) -> Selection:
    """Drop the conditions that an outdated copy of a shift can meet while its newest does not."""
    status_mask = selection.status_mask
    return selection._replace(
        status_mask=status_mask | ~REFUSED_MASK if status_mask & ~REFUSED_MASK else status_mask,
        include_open=True,
        include_settled=True,
        include_released=True,
        refusal_floor_ms=0,
        retention_floor_interval=0,
    )


def _mark_unrelated_groups(open_groups: Sequence[Records], file: SealedFile) -> NDArray[np.bool_]:
    """Return which groups of `file` have no open row, and supersede no row of `open_groups`.

    Each item of `open_groups` has some groups of one file, in key order.
    """
    groups = file.groups
    is_unrelated = np.full(len(groups), file.info.category != "open")
    last_timestamps = np.maximum(groups["max_decided_timestamp"], groups["max_ended_timestamp"])
    for others in open_groups:
        firsts = np.searchsorted(others["max_id_time_ms"], groups["min_id_time_ms"])
        ends = np.searchsorted(others["min_id_time_ms"], groups["max_id_time_ms"], "right")
        # A newer copy of a revoked shift has a timestamp of at least its termination.
        zone = merge_zones(others)
        is_revoked = zone.status_mask == 1 << Status.REVOKED
        min_timestamp = min(zone.min_ended_timestamp, zone.max_timestamp) * is_revoked
        is_unrelated &= (firsts >= ends) | (last_timestamps < min_timestamp)
    return is_unrelated


class GroupReader:
    """Reads each group once, and reads ahead while few rows match.

    Each kernel call takes the GIL back from the event loop, so a sparse scan must make few.
    """

    def __init__(self, open_groups: Sequence[Records] | None = None) -> None:
        """With `open_groups`, read only `open` files and the groups that may supersede those."""
        self._open_groups = open_groups
        self._is_read: dict[SealedFile, NDArray[np.bool_]] = {}

    def get_marks(self, file: SealedFile, selection: Selection) -> NDArray[np.bool_]:
        """Return which groups of `file` were read, or need not be."""
        if (is_read := self._is_read.get(file)) is None:
            is_read = self._is_read[file] = np.full(
                file.info.group_count, selection.site_key != ANY
            )
            if selection.site_key != ANY:
                is_read[file.find_groups(Selection(site_key=selection.site_key))] = False
            if self._open_groups is not None:
                is_read |= _mark_unrelated_groups(self._open_groups, file)
        return is_read

    def append_rows(
        self,
        parts: list[Records],
        file: SealedFile,
        index: int,
        selection: Selection,
        ahead_count: int,
    ) -> tuple[int, int]:
        """Add the group's rows to `parts` unless it was read, and about `ahead_count` more.

        Return the numbers of rows and of pages.
        """
        is_read = self.get_marks(file, selection)
        if is_read[index]:
            return 0, 0
        # The groups of other files span many pages, so their later rows would be read again.
        max_count = len(is_read) if file.info.category in _DENSE_CATEGORIES else _AHEAD_GROUP_COUNT
        marks = is_read[index : index + (max_count if ahead_count > 0 else 1)]
        rows, page_count = file.scan_groups(index, marks, selection, ahead_count)
        parts.append(rows)
        return len(rows), page_count


@dataclass(frozen=True)
class StoreView:
    """The shifts that match `selection`. Reading may raise UnreadableFileError."""

    selection: Selection
    catalog: Catalog
    live_rows: Records = field(default_factory=lambda: np.empty(0, ROW_DTYPE))
    frozen_tables: Sequence[Records] = ()

    def select_table_rows(self, selection: Selection) -> Records:
        """Return the selected rows that are not in files yet."""
        # A frozen table's undecided rows were carried into its successor, and may be outdated.
        decided = selection._replace(status_mask=selection.status_mask & ~(1 << Status.PENDING))
        frozen_rows = (select_rows(rows, decided) for rows in self.frozen_tables)
        return join_records([select_rows(self.live_rows, selection), *frozen_rows], ROW_DTYPE)

    def read_page(self, start_key: Key, max_count: int = 0) -> tuple[Records, Key | None]:
        """Return the next shifts from `start_key`, possibly none, and the next page's start."""
        rows, end_key = next(self.iterate_ranges(start_key, max_count))
        max_count = max_count or 3 * _PAGE_ROW_COUNT
        if len(rows) > max_count:
            return rows[:max_count], get_key(rows[max_count])
        return rows, end_key

    def read_page_with_attestations(
        self, start_key: Key, max_count: int = 0
    ) -> tuple[Records, Key | None]:
        """Like `read_page`, but a line's page also has all attestation records of its shifts.

        A record has its shift's ID time, but all shifts of that millisecond may lie between them.
        The added records are out of key order, and may be duplicates.
        """
        rows, next_key = self.read_page(start_key, max_count)
        if self.selection.direction == ANY:
            return rows, next_key
        revoked_times_ms = rows["id_high"][rows["status"] == Status.REVOKED] >> 16
        for time_ms in {key[0] >> 16 for key in (start_key, next_key) if key is not None}:
            if time_ms in revoked_times_ms:
                selection = self.selection._replace(
                    min_id_time_ms=time_ms,
                    max_id_time_ms=time_ms + 1,
                    status_mask=1 << ATTESTATION_STATUS,
                )
                pages = replace(self, selection=selection).iterate_pages()
                rows = join_records([rows, *pages], ROW_DTYPE)
        return rows, next_key

    def iterate_pages(self) -> Iterator[Records]:
        """Yield all shifts."""
        return map(itemgetter(0), self.iterate_ranges(MIN_KEY))

    def iterate_ranges(
        self, start_key: Key, row_count: int = 0
    ) -> Iterator[tuple[Records, Key | None]]:
        """Yield the shifts of consecutive key ranges, each with the start of the next range.

        A `row_count` makes the first range end soon after that many stored rows.
        """
        stored = widen_selection(self.selection)
        stored = stored._replace(min_id_time_ms=max(stored.min_id_time_ms, start_key[0] >> 16))
        parts: list[Records] = []
        reader = GroupReader(
            None if self.selection.include_settled else self._list_open_groups(stored)
        )
        row_budget = max(row_count or _PAGE_ROW_COUNT, _PAGE_ROW_COUNT // 8)
        has_site = stored.site_key != ANY
        factor = _SITE_PAGE_FACTOR if has_site else min(max(row_count // _PAGE_ROW_COUNT, 1), 4)
        page_budget = factor * MAX_READ_PAGE_COUNT
        # The groups of `overlay` files that began before `start_key`, and may end much later.
        spanning_groups: list[tuple[SealedFile, int]] = []

        def read_spanning_groups(start_ms: int, end_ms: int) -> None:
            selection = stored._replace(
                min_id_time_ms=max(stored.min_id_time_ms, start_ms),
                max_id_time_ms=min(stored.max_id_time_ms, end_ms),
            )
            parts.extend(file.scan_group(index, selection)[0] for file, index in spanning_groups)

        for fields, file, index in self.catalog.iterate_groups(stored, itemgetter("first_key")):
            if (first_key := tuple(fields)) > start_key and min(row_budget, page_budget) <= 0:
                # The reader of a page takes only this range, so their later rows are read after it.
                read_spanning_groups(0, (first_key[0] >> 16) + 1)
                yield self._take_range(parts, stored, start_key, first_key), first_key
                read_spanning_groups((first_key[0] >> 16) + 1, MAX_INTEGER)
                spanning_groups.clear()
                start_key = first_key
                row_budget = max(_PAGE_ROW_COUNT, sum(map(len, parts)))
                page_budget = MAX_READ_PAGE_COUNT
            is_read = reader.get_marks(file, stored)[index]
            if is_read or tuple(file.groups["last_key"][index].tolist()) < start_key:
                continue
            if first_key < start_key and file.info.category == "overlay":
                spanning_groups.append((file, index))
                continue
            reads_ahead = has_site or file.info.category in _DENSE_CATEGORIES
            ahead_count = reads_ahead * min(_PAGE_ROW_COUNT // 4, max(row_budget, 0))
            row_count, page_count = reader.append_rows(parts, file, index, stored, ahead_count)
            # Groups that earlier ranges have read in part must not use up this one's budget.
            if first_key >= start_key:
                row_budget, page_budget = row_budget - row_count, page_budget - page_count
        read_spanning_groups(0, MAX_INTEGER)
        yield self._take_range(parts, stored, start_key, None), None

    def _list_open_groups(self, stored: Selection) -> list[Records]:
        files = [file for file in self.catalog.files if file.info.category == "open"]
        return [file.groups.take(file.find_groups(stored)) for file in files]

    def _take_range(
        self, parts: list[Records], stored: Selection, start_key: Key, end_key: Key | None
    ) -> Records:
        """Return the range's selected shifts from `parts` and the tables.

        Only the later rows stay in `parts`. A replica's heap never shrinks below a merge's peak, so
        each copy of the rows is freed as soon as the next exists.
        """
        stored = stored._replace(min_id_time_ms=max(stored.min_id_time_ms, start_key[0] >> 16))
        if end_key is not None:
            end_time_ms = min(stored.max_id_time_ms, (end_key[0] >> 16) + 1)
            stored = stored._replace(max_id_time_ms=end_time_ms)
        rows = join_records([self.select_table_rows(stored), *parts], ROW_DTYPE)
        parts.clear()
        rows = sort_current_rows(rows)
        start = bisect.bisect_left(rows, start_key, key=get_key)
        end = len(rows) if end_key is None else bisect.bisect_left(rows, end_key, key=get_key)
        count = scanning.copy_selected_rows(rows[start:end], self.selection, rows[start:])
        parts.append(join_records([rows[end:]], ROW_DTYPE))
        return rows[start : start + count]
