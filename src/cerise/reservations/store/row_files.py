"""Writes rows to sealed files, and builds the filters of their keys."""

import contextlib
import os
from collections.abc import Iterable, Iterator

import numpy as np
from numpy.typing import NDArray

from cerise.protocol.records import Records, join_records
from cerise.reservations.records import ROW_DTYPE
from cerise.reservations.store.kernels import bloom, groups
from cerise.reservations.store.kernels.pages import Words, encode_pages
from cerise.reservations.store.kernels.zones import create_empty_zones, merge_zones
from cerise.reservations.store.sealed_file import (
    Category,
    Group,
    SealedFile,
    UnreadableFileError,
    get_key,
)
from cerise.reservations.table.index import add_to_filter

# Groups of `overlay` and `open` files span many other groups' keys, so they are read repeatedly.
GROUP_ROW_COUNTS = {
    "accepted": groups.MAX_GROUP_ROW_COUNT,
    "refused": groups.MAX_GROUP_ROW_COUNT,
    "overlay": 8192,
    "open": 8192,
}
_MAX_RESTORED_FILTER_ROW_COUNT = 4_000_000


def _encode_records(records: Records, columns: Words) -> Words:
    return encode_pages(records.view(np.int64), columns)


def _encode_group(table_rows: Records, order: Words, region: int, category: Category) -> Group:
    keys = groups.compute_cluster_keys(table_rows, order, region, category in ("overlay", "open"))
    keys.sort()
    digest_seed = int.from_bytes(os.urandom(7))
    rows = groups.gather_rows(table_rows, order, keys, digest_seed)
    keys.sort()
    row_pages = _encode_records(rows, groups.ROW_COLUMNS)
    zones = create_empty_zones(len(row_pages))
    entries = groups.index_rows(rows, row_pages, keys, zones)
    index_pages = _encode_records(entries, groups.ENTRY_COLUMNS)
    first_entries = groups.get_first_entries(index_pages)
    (fence_page,) = _encode_records(first_entries, groups.ENTRY_COLUMNS)
    zone_pages = _encode_records(zones, groups.ZONE_COLUMNS)
    sections = (row_pages, zone_pages, np.vstack([index_pages, fence_page]))
    first_key, last_key = get_key(table_rows[order[0]]), get_key(table_rows[order[-1]])
    return Group(merge_zones(zones), len(rows), sections, first_key, last_key, digest_seed)


def encode_indexed_rows(
    rows: Records, order: Words, region: int, category: Category, are_old: bool = False
) -> Iterator[Group]:
    """Yield the groups of `rows[order]`, which are in key order.

    Rows that `are_old` overlap those of other files, like an `overlay` file's.
    """
    group_row_count = GROUP_ROW_COUNTS["overlay" if are_old else category]
    for start in range(0, len(order), group_row_count):
        yield _encode_group(rows, order[start : start + group_row_count], region, category)


def encode_rows(blocks: Iterable[Records], region: int, category: Category) -> Iterator[Group]:
    """Yield the groups of `blocks`, which together are in key order."""
    rows = np.empty(0, ROW_DTYPE)
    for block in blocks:
        rows = join_records([rows, block], ROW_DTYPE) if len(rows) > 0 else block
        # Like the copy below, this frees megabytes before the next block is read.
        del block
        end = len(rows) - len(rows) % GROUP_ROW_COUNTS[category]
        yield from encode_indexed_rows(rows, np.arange(end), region, category)
        rows = join_records([rows[end:]], ROW_DTYPE) if end > 0 else rows
    yield from encode_indexed_rows(rows, np.arange(len(rows)), region, category)


def create_filter(file: SealedFile, blocks: Iterable[tuple[Records, Words]]) -> NDArray[np.uint32]:
    """Return the key filter of `file`, whose rows each (rows, indexes) of `blocks` selects."""
    fingerprints = np.zeros(3 * file.info.record_count // 2 + 1, np.uint32)
    for rows, indexes in blocks:
        add_to_filter(fingerprints, file.info.file_id, rows, indexes)
    return fingerprints


def create_bloom_filter(file: SealedFile, blocks: Iterable[tuple[Records, Words]]) -> Words:
    """Like `create_filter`, for searches. A false positive there costs only a read."""
    words = np.zeros(file.info.record_count // bloom.KEYS_PER_WORD + 1, np.int64)
    for rows, indexes in blocks:
        bloom.add_keys(words, file.info.file_id, rows, indexes)
    return words


def iterate_blocks(file: SealedFile) -> Iterator[tuple[Records, Words]]:
    """Yield the rows of each group of `file`, with all their indexes."""
    if file.info.category == "totals":
        # The kernel would read past the end of a page that has other columns.
        raise ValueError(f"sealed file {file.name} has totals, which cannot be decoded as rows")
    for group_index in range(len(file.groups)):
        rows = file.read_group(group_index, ROW_DTYPE, groups.ROW_COLUMNS)
        yield rows, np.arange(len(rows))


def read_filters(files: Iterable[SealedFile]) -> dict[SealedFile, NDArray[np.uint32]]:
    """Return the filters of the intact `files` with the latest IDs, in a bounded time."""
    filters, row_count = {}, 0
    for file in sorted(files, key=lambda file: -file.info.zone.max_id_time_ms):
        if row_count < _MAX_RESTORED_FILTER_ROW_COUNT:
            row_count += file.info.record_count
            with contextlib.suppress(UnreadableFileError):
                filters[file] = create_filter(file, iterate_blocks(file))
    return filters
