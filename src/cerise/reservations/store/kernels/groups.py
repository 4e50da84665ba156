"""Encodes and searches groups: the rows of one key range in a sealed file.

A group's pages are, in order:

- its rows, clustered so that a query's rows share few pages;
- the zone map of each row page;
- an index, sorted by site and by a digest of the ID, with each row's position;
- one page with the first entry of each index page.

A lookup reads the last page, one index page and one row page.
"""

from typing import Any, Literal

import numpy as np
from numpy.typing import NDArray

from cerise.jit import compile_cold_subroutine, compile_kernel, compile_subroutine
from cerise.protocol.codes import INTERVAL_MS, SITE_INDEX_BITS, TIMESTAMP_COUNTER_BITS, Status
from cerise.protocol.records import Records
from cerise.reservations.records import CAUSE_GATEWAY_INDEX, ROW_DTYPE
from cerise.reservations.store.kernels.page_cache import (
    PageCache,
    load_page,
)
from cerise.reservations.store.kernels.pages import (
    FIRST_COLUMN_POSITION,
    PAGE_SIZE,
    Words,
    create_columns,
    get_record_count,
    locate_column,
    read_value,
    unpack_records,
)
from cerise.reservations.store.kernels.zones import (
    ZONE_DTYPE,
    ZONE_FIELDS,
    add_row,
)
from cerise.reservations.table.memory import Record, mix_word, prefetch_address
from cerise.reservations.table.overlaps import has_overlap
from cerise.reservations.table.scanning import (
    GATHER_DISTANCE,
    prefetch_row,
)
from cerise.reservations.table.shifts import (
    get_end_interval,
    get_id_time_ms,
    get_last_timestamp,
    is_open,
    is_retained_release,
)

# A sort key ends with the row's index in its group.
_INDEX_BITS = 16
MAX_GROUP_ROW_COUNT = 1 << _INDEX_BITS
DIGEST_BITS = 15
_CACHE_LINE_SIZE = 64
# `refused` files expire first. `overlay` files hold later transitions of old shifts, whose IDs
# would otherwise stretch the key range of every `accepted` file over the whole booking horizon.
# `open` files hold the open shifts for which the live table has no room.
RowCategory = Literal["accepted", "refused", "overlay", "open"]
_ACCEPTED, _REFUSED, _OVERLAY, _OPEN, _OMITTED = range(5)
OMITTED_CLASS = 2 * _OMITTED
# `accepted` and `overlay` files hold either shifts that end within this many intervals of their ID,
# or later ones. A scan of one moment then skips the former but for the last few hours, and finds
# more of its rows in each page of the latter. journal/sealed-files.md has the measurements.
MAX_SHORT_LEAD_INTERVAL_COUNT = 36

GROUP_DTYPE = np.dtype(
    [
        *ZONE_FIELDS,
        # The (id_high, id_low, site_key, source) of the first and the last row in key order.
        ("first_key", "<u8", (4,)),
        ("last_key", "<u8", (4,)),
        ("digest_seed", "<i8"),
        ("record_count", "<i8"),
        # Page indexes in the file. A group of settlement totals ends at `zone_page`.
        ("first_page", "<i8"),
        ("zone_page", "<i8"),
        ("index_page", "<i8"),
        ("end_page", "<i8"),
    ]
)
# A sealed file as the kernels see it. `group_count` is -1 if its footer is corrupt.
FILE_DTYPE = np.dtype(
    [
        *ZONE_FIELDS,
        ("first_key", "<u8", (4,)),
        ("file_id", "<i8"),
        ("path_address", "<i8"),
        ("groups_address", "<i8"),
        ("group_count", "<i8"),
    ]
)
ENTRY_DTYPE = np.dtype([("digest", "<i8"), ("page_index", "<u4"), ("row_index", "<u4")])

# Files store `revision` and `missing_vote_mask` as one column of 32 bits.
ROW_COLUMNS = create_columns(
    ROW_DTYPE[[name for name in ROW_DTYPE.names or () if name != "missing_vote_mask"]],
    {
        "id_high": 16,
        "site_key": SITE_INDEX_BITS,
        "decided_timestamp": TIMESTAMP_COUNTER_BITS,
        "ended_timestamp": TIMESTAMP_COUNTER_BITS,
    },
)
ZONE_COLUMNS = create_columns(ZONE_DTYPE, {})
GROUP_COLUMNS = create_columns(GROUP_DTYPE, {})
ENTRY_COLUMNS = create_columns(ENTRY_DTYPE, {"digest": DIGEST_BITS})


@compile_subroutine
def compute_digest(seed: int, key: Record) -> Any:
    """A secret seed keeps a site from choosing IDs with one digest."""
    id_hash = mix_word(mix_word(seed, key.id_high), key.id_low)
    return np.int64(key.site_key) << DIGEST_BITS | np.int64(id_hash >> np.uint64(64 - DIGEST_BITS))


@compile_kernel
def classify_rows(
    rows: Records, recent_floor_ms: int, carried_index: int
) -> tuple[NDArray[np.uint8], NDArray[np.uint64]]:
    """Return each row's class and its `id_high`.

    A class is twice the index in RowCategory, plus 1 for a long lead time. Higher ones are omitted.
    """
    classes, id_highs = np.empty(len(rows), np.uint8), np.empty(len(rows), np.uint64)
    for index, row in enumerate(rows):
        prefetch_row(rows, min(index + GATHER_DISTANCE, len(rows) - 1))
        id_highs[index] = row.id_high
        if row.status == 0 or row.status == Status.PENDING:
            classes[index] = OMITTED_CLASS
        elif is_open(row):
            classes[index] = 2 * (_OPEN if index < carried_index else _OMITTED)
        elif row.status == Status.REFUSED and not is_retained_release(row):
            classes[index] = 2 * _REFUSED
        else:
            category = _ACCEPTED if get_id_time_ms(row) >= recent_floor_ms else _OVERLAY
            lead_count = get_end_interval(row) - get_id_time_ms(row) // INTERVAL_MS
            classes[index] = 2 * category + (lead_count > MAX_SHORT_LEAD_INTERVAL_COUNT)
    return classes, id_highs


@compile_kernel
def compute_cluster_keys(rows: Records, order: Words, region: int, is_by_timestamp: bool) -> Words:
    """Return sort keys: by the last timestamp, or by the region's role, operator and start."""
    keys = np.empty(len(order), np.int64)
    for index, row_index in enumerate(order):
        prefetch_row(rows, order[min(index + GATHER_DISTANCE, len(order) - 1)])
        row = rows[row_index]
        role = 0 if row.source == region else 1 + (row.destination == region)
        operator_index = np.int64(row.site_key) >> SITE_INDEX_BITS
        key = (role << 8 | operator_index) << 32 | np.int64(row.start_interval)
        if is_by_timestamp:
            key = get_last_timestamp(row) >> TIMESTAMP_COUNTER_BITS
        keys[index] = key << _INDEX_BITS | index
    return keys


@compile_kernel
def gather_rows(rows: Records, order: Words, keys: Words, digest_seed: int) -> Records:
    """Return `rows[order]` by the sorted `keys`, which become the sort keys of the index."""
    output, row_indexes = np.empty(len(keys), ROW_DTYPE), np.empty(len(keys), np.int64)
    for index in range(len(keys)):
        row_indexes[index] = order[keys[index] & (MAX_GROUP_ROW_COUNT - 1)]
    for index in range(len(keys)):
        prefetch_row(rows, row_indexes[min(index + GATHER_DISTANCE, len(keys) - 1)])
        output[index] = rows[row_indexes[index]]
        row = output[index]
        # The request that awaited the row has long been repeated, so no gateway is answered.
        if row.gateway_index != CAUSE_GATEWAY_INDEX:
            row.tag, row.gateway_index = row.tag * has_overlap(row), 255
        keys[index] = compute_digest(digest_seed, row) << _INDEX_BITS | index
    return output


@compile_kernel
def index_rows(rows: Records, pages: Words, keys: Words, zones: Records) -> Records:
    """Extend the zone of each page over its rows, and return the entries of the sorted `keys`."""
    positions = np.empty((len(rows), 2), np.uint32)
    index = 0
    for page_index in range(len(pages)):
        for row_index in range(get_record_count(pages[page_index])):
            add_row(zones[page_index], rows[index])
            positions[index, 0], positions[index, 1] = page_index, row_index
            index += 1
    entries: Records = np.empty(len(rows), ENTRY_DTYPE)
    for index, entry in enumerate(entries):
        entry.digest = keys[index] >> _INDEX_BITS
        entry.page_index = positions[keys[index] & (MAX_GROUP_ROW_COUNT - 1), 0]
        entry.row_index = positions[keys[index] & (MAX_GROUP_ROW_COUNT - 1), 1]
    return entries


@compile_kernel
def get_first_entries(pages: Words) -> Records:
    entries = np.empty(len(pages), ENTRY_DTYPE)
    for index in range(len(pages)):
        unpack_records(pages[index], ENTRY_COLUMNS, 0, entries[index : index + 1].view(np.int64))
    return entries


@compile_subroutine
def _locate_entry_columns(page: Words) -> Any:
    """Return the columns of the digest's ID part, its site, the page index and the row index."""
    id_hashes = locate_column(page, FIRST_COLUMN_POSITION, ENTRY_COLUMNS[0, 2])
    site_keys = locate_column(page, id_hashes[4], ENTRY_COLUMNS[1, 2])
    page_indexes = locate_column(page, site_keys[4], ENTRY_COLUMNS[2, 2])
    row_indexes = locate_column(page, page_indexes[4], ENTRY_COLUMNS[3, 2])
    return id_hashes, site_keys, page_indexes, row_indexes


@compile_subroutine
def _read_digest(page: Words, columns: Any, index: Any) -> Any:
    return read_value(page, columns[1], index) << DIGEST_BITS | read_value(page, columns[0], index)


@compile_subroutine
def _bisect_page(page: Words, columns: Any, digest: Any) -> Any:
    """Return the number of the page's entries below `digest`."""
    low, high = 0, get_record_count(page)
    while low < high:
        middle = (low + high) >> 1
        if _read_digest(page, columns, middle) < digest:
            low = middle + 1
        else:
            high = middle
    return low


@compile_cold_subroutine
def read_indexed_rows(
    cache: PageCache,
    file: tuple[int, int],
    group: Record,
    digests: tuple[int, int],
    output: Records,
) -> int:
    """Read the rows in a half-open range of digests. Return their count, or -1 if a read fails."""
    slot = load_page(cache, file, group.end_page - 1, True)
    if slot < 0:
        return -1
    page = cache.pages[slot]
    columns = _locate_entry_columns(page)
    first_page = group.index_page + max(_bisect_page(page, columns, digests[0]) - 1, 0)
    end_page = group.index_page + _bisect_page(page, columns, digests[1])
    count = 0
    for page_index in range(first_page, end_page):
        slot = load_page(cache, file, page_index, True)
        if slot < 0:
            return -1
        page = cache.pages[slot]
        # Each read of the bisection would otherwise await the cache miss of the one before.
        for offset in range(0, PAGE_SIZE, _CACHE_LINE_SIZE):
            prefetch_address(page.ctypes.data + offset)
        columns = _locate_entry_columns(page)
        for index in range(_bisect_page(page, columns, digests[0]), get_record_count(page)):
            if _read_digest(page, columns, index) >= digests[1] or count == len(output):
                return count
            row_page_index = group.first_page + read_value(page, columns[2], index)
            row_slot = load_page(cache, file, row_page_index, False)
            if row_slot < 0:
                return -1
            row_index = read_value(page, columns[3], index)
            row = output[count : count + 1].view(np.int64)
            unpack_records(cache.pages[row_slot], ROW_COLUMNS, row_index, row)
            count += 1
    return count
