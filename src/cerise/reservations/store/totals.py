"""Settlement totals: computed when a table is sealed, kept in files that are never deleted."""

from collections.abc import Iterator, Sequence
from dataclasses import dataclass
from functools import cache
from itertools import accumulate
from operator import itemgetter
from typing import Any, NamedTuple

import numpy as np

from cerise.config.topology import MAX_OPERATOR_COUNT
from cerise.protocol.records import Records, join_records
from cerise.reservations.store.file_set import Catalog
from cerise.reservations.store.kernels import totals as kernels
from cerise.reservations.store.kernels.pages import MAX_PAGE_RECORD_COUNT, Words, encode_pages
from cerise.reservations.store.kernels.totals import TOTAL_DTYPE, TOTAL_KEY_WORD_COUNT
from cerise.reservations.store.kernels.zones import create_empty_zones, merge_zones
from cerise.reservations.store.sealed_file import Group, SealedFile, UnreadableFileError
from cerise.reservations.table.scanning import ANY, MAX_INTEGER, Selection

_GROUP_TOTAL_COUNT = 16_384
_RANGE_TOTAL_COUNT = 2**17


class TableRecords(NamedTuple):
    """What a table adds to the totals: the events of its rows that follow `after_timestamp`."""

    after_timestamp: int
    rows: Records
    # Copies of rows from before a forced recovery replaced their termination by an earlier one.
    superseded_rows: Records
    # The totals that other regions have sent after a forced recovery.
    total_messages: Records
    # Copies of rows from before a forced recovery replaced their acceptance by a later one.
    superseded_acceptances: Records


def view_values(totals: Records) -> Words:
    """Return a view of the fields that add up, indexed by [total, field]."""
    return totals.view(np.int64).reshape(-1, totals.itemsize // 8)[:, TOTAL_KEY_WORD_COUNT:]


def add_totals(added: Sequence[Records], subtracted: Sequence[Records] = ()) -> Records:
    """Return one total for each key, in no order."""
    totals = join_records([*added, *subtracted], TOTAL_DTYPE)
    view_values(totals)[sum(map(len, added)) :] *= -1
    return kernels.combine_totals(totals)


def compute_totals(rows: Records, accepted: tuple[int, int], ended: tuple[int, int]) -> Records:
    """Add up distinct shifts' acceptances and terminations in (after_timestamp, last_timestamp)."""
    steps = kernels.compute_steps(rows, accepted, ended)
    keys = steps.view(np.int64).reshape(-1, steps.itemsize // 8)[:, :TOTAL_KEY_WORD_COUNT]
    return kernels.accumulate_steps(steps.take(np.lexsort(keys.T)))


def convert_totals(records: Records, dtype: np.dtype[Any]) -> Records:
    """Convert between totals and their messages. Fields that `records` lack are 0."""
    converted = np.zeros(len(records), dtype)
    for name in set(dtype.names or ()).intersection(records.dtype.names or ()):
        converted[name] = records[name]
    return converted


def compute_table_totals(table: TableRecords) -> Records:
    timestamps = (table.after_timestamp, MAX_INTEGER)
    totals = compute_totals(table.rows, timestamps, timestamps)
    if not any(
        map(len, (table.superseded_rows, table.superseded_acceptances, table.total_messages))
    ):
        return totals
    counted = (0, table.after_timestamp)
    superseded = [
        compute_totals(table.superseded_rows, (0, 0), counted),
        compute_totals(table.superseded_acceptances, counted, counted),
    ]
    imported = convert_totals(table.total_messages, TOTAL_DTYPE)
    imported["is_imported"] = True
    return add_totals([totals, imported], superseded)


def encode_totals(totals: Records) -> Iterator[Group]:
    """Yield groups by operator and interval. Operators with few totals share a group."""
    totals = totals.take(
        np.argsort(totals["operator_index"].astype(int) << 40 | totals["interval"])
    )
    group_size = min(max(len(totals) // 64, 1024), _GROUP_TOTAL_COUNT)
    for start in range(0, len(totals), group_size):
        part, zones = totals[start : start + group_size], create_empty_zones(1)
        kernels.extend_zone(zones, part)
        pages = encode_pages(part.view(np.int64), kernels.TOTAL_COLUMNS)
        yield Group(merge_zones(zones), len(part), (pages,))


def merge_totals(files: Sequence[SealedFile]) -> Records:
    """Return one total for each key of `files`. Each is read in one call, and not by groups."""
    counts = [file.info.record_count for file in files]
    totals = np.empty(sum(counts), TOTAL_DTYPE)
    for file, end, count in zip(files, accumulate(counts), counts, strict=True):
        file.read_unindexed_records(kernels.TOTAL_COLUMNS, totals[end - count : end])
    return kernels.combine_totals(totals)


def merge_large_totals(files: Sequence[SealedFile], min_count: int) -> Iterator[Records]:
    """Yield `merge_totals` in disjoint ranges of intervals, of `min_count` totals but the last."""
    parts = []
    for totals, next_interval in TotalsView(Selection(), Catalog(files)).iterate_ranges():
        parts.append(totals)
        if next_interval is None or sum(map(len, parts)) >= min_count:
            yield join_records(parts, TOTAL_DTYPE)
            parts.clear()


def salvage_totals(file: SealedFile, page_indexes: range) -> tuple[Records, list[Selection]]:
    """Return the totals of the intact pages, and selections that cover those of the others.

    A file is sorted by operator and interval, so the nearest intact pages bound a corrupt one.
    """

    @cache
    def read_page(page_index: int) -> Records | None:
        totals = np.zeros(MAX_PAGE_RECORD_COUNT, TOTAL_DTYPE)
        totals["interval"] = ANY
        try:
            file.read_page(page_index, kernels.TOTAL_COLUMNS, totals)
        except UnreadableFileError:
            return None
        return totals.compress(totals["interval"] != ANY)

    def find_key(indexes: range, record_index: int, default: tuple[int, int]) -> tuple[int, int]:
        for totals in map(read_page, indexes):
            if totals is not None:
                total = totals[record_index]
                return int(total["operator_index"]), int(total["interval"])
        return default

    zone, parts, lost = file.info.zone, [], list[Selection]()
    for index in page_indexes:
        if (totals := read_page(index)) is not None:
            parts.append(totals)
        elif index == page_indexes.start or read_page(index - 1) is not None:
            first = find_key(range(index, 0, -1), -1, (0, zone.start_interval))
            last_default = (MAX_OPERATOR_COUNT - 1, zone.end_interval - 1)
            last = find_key(range(index, file.info.footer_page), 0, last_default)
            lost += [
                Selection(
                    operator_index=operator_index,
                    start_interval=first[1] if operator_index == first[0] else zone.start_interval,
                    end_interval=last[1] + 1 if operator_index == last[0] else zone.end_interval,
                )
                for operator_index in range(first[0], last[0] + 1)
                if zone.operator_mask >> operator_index & 1
            ]
    return join_records(parts, TOTAL_DTYPE), lost


def _read_group(file: SealedFile, group_index: int, selection: Selection) -> Records:
    """Return the group's totals. Omit corrupt pages that cannot match `selection`."""
    try:
        return file.read_group(group_index, TOTAL_DTYPE, kernels.TOTAL_COLUMNS)
    except UnreadableFileError:
        group = file.groups[group_index]
        totals, lost = salvage_totals(file, range(group["first_page"], group["zone_page"]))
        if any(
            selection.operator_index in (ANY, each.operator_index)
            and selection.start_interval < each.end_interval
            and each.start_interval < selection.end_interval
            for each in lost
        ):
            raise
        return totals


def resolve_imports(totals: Records) -> Records:
    """Keep the region's own total, unless an imported one is more complete."""
    if not totals["is_imported"].any():
        return totals
    totals = totals.take(np.argsort(totals["is_imported"], kind="stable"))
    totals["is_imported"] = True
    return kernels.combine_totals(totals)


def has_missed_termination(totals: Records) -> bool:
    """Return whether imported totals count a transition or release that own ones lack."""
    if not totals["is_imported"].any():
        return False
    own, resolved = totals.compress(totals["is_imported"] == 0), resolve_imports(totals)
    resolved["is_imported"] = False
    differences = add_totals([resolved], [own])
    return bool(differences["shift_count"].any() or differences["energy_kw_ms"].any())


@dataclass(frozen=True)
class TotalsView:
    """The totals that match `selection`, as of one moment. Runs in the background."""

    selection: Selection
    catalog: Catalog
    tables: Sequence[TableRecords] = ()

    def iterate_ranges(self) -> Iterator[tuple[Records, int | None]]:
        """Yield the own and imported totals of consecutive intervals, and the next interval."""
        selection = self.selection
        parts = [kernels.select_totals(compute_table_totals(x), selection) for x in self.tables]
        budget = _RANGE_TOTAL_COUNT
        groups = self.catalog.iterate_groups(selection, itemgetter("start_interval"))
        for start_interval, file, index in groups:
            if start_interval > selection.start_interval and budget <= 0:
                totals = add_totals(parts)
                finished = selection._replace(end_interval=start_interval)
                yield kernels.select_totals(totals, finished), start_interval
                selection = selection._replace(start_interval=start_interval)
                parts = [kernels.select_totals(totals, selection)]
                budget = max(_RANGE_TOTAL_COUNT, len(parts[0]))
            totals = _read_group(file, index, selection)
            parts.append(kernels.select_totals(totals, selection))
            if start_interval >= selection.start_interval:
                budget -= len(totals)
        yield add_totals(parts), None

    def read_totals(self) -> Records:
        return join_records([totals for totals, _ in self.iterate_ranges()], TOTAL_DTYPE)
