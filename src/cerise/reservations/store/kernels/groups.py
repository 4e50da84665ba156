"""Encodes, scans and searches groups: the rows of one key range in a sealed file.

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
from cerise.protocol.codes import SITE_INDEX_BITS, STAMP_COUNTER_BITS, Status
from cerise.protocol.records import Records
from cerise.reservations.kernels.memory import Record, mix_word
from cerise.reservations.kernels.scanning import (
    ANY,
    GATHER_DISTANCE,
    Selection,
    is_selected,
    prefetch_row,
)
from cerise.reservations.kernels.shifts import get_id_time_ms, get_last_stamp, is_open
from cerise.reservations.records import ROW_DTYPE
from cerise.reservations.store.kernels.page_cache import (
    PageCache,
    close_open_files,
    create_page_cache,
    load_page,
)
from cerise.reservations.store.kernels.pages import (
    FIRST_COLUMN_POSITION,
    PAGE_WORD_COUNT,
    Words,
    close_file,
    create_columns,
    decode_page,
    get_record_count,
    locate_column,
    open_file,
    read_pages,
    read_value,
    request_pages,
    unpack_records,
)
from cerise.reservations.store.kernels.zones import (
    ZONE_DTYPE,
    ZONE_FIELDS,
    Zone,
    add_row,
    may_match,
)

# A sort key ends with the row's index in its group.
_INDEX_BITS = 16
MAX_GROUP_ROW_COUNT = 1 << _INDEX_BITS
_DIGEST_BITS = 15
_MAX_SCAN_PAGE_COUNT = 1024
# A scan in which less than one row of this many matches reads as many groups ahead.
_READ_AHEAD_GROUP_COUNT = 64
# `refused` files expire first. `overlay` files hold later transitions of old shifts, whose IDs
# would otherwise stretch the key range of every `accepted` file over the whole booking horizon.
# `open` files hold the open shifts for which the live table has no room.
RowCategory = Literal["accepted", "refused", "overlay", "open"]
_ACCEPTED, _REFUSED, _OVERLAY, _OPEN, _OMITTED = range(5)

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
# A sealed file as the kernels see it. `group_count` is -1 if its footer is damaged.
FILE_DTYPE = np.dtype(
    [
        *ZONE_FIELDS,
        ("first_key", "<u8", (4,)),
        ("file_id", "<i8"),
        ("path_address", "<i8"),
        ("groups_address", "<i8"),
        ("group_count", "<i8"),
        # The key filter of a recent file, or 0.
        ("filter_address", "<i8"),
        ("filter_size", "<i8"),
    ]
)
ENTRY_DTYPE = np.dtype([("digest", "<i8"), ("page_index", "<u4"), ("row_index", "<u4")])

ROW_COLUMNS = create_columns(
    ROW_DTYPE,
    {
        "id_high": 16,
        "site_key": SITE_INDEX_BITS,
        "decided_stamp": STAMP_COUNTER_BITS,
        "ended_stamp": STAMP_COUNTER_BITS,
    },
)
ZONE_COLUMNS = create_columns(ZONE_DTYPE, {})
# Each field has two columns. An interval fits the first.
_START_INTERVAL_COLUMN, _END_INTERVAL_COLUMN, _OPERATOR_MASK_COLUMN = (
    2 * Zone._fields.index(name) for name in ("start_interval", "end_interval", "operator_mask")
)
GROUP_COLUMNS = create_columns(GROUP_DTYPE, {})
ENTRY_COLUMNS = create_columns(ENTRY_DTYPE, {"digest": _DIGEST_BITS})


@compile_subroutine
def compute_digest(seed: int, key: Record) -> Any:
    """A secret seed keeps a site from choosing IDs with one digest."""
    id_hash = mix_word(mix_word(seed, key.id_high), key.id_low)
    return np.int64(key.site_key) << _DIGEST_BITS | np.int64(
        id_hash >> np.uint64(64 - _DIGEST_BITS)
    )


@compile_kernel
def classify_rows(
    rows: Records, recent_floor_ms: int, carried_index: int
) -> tuple[NDArray[np.uint8], NDArray[np.uint64]]:
    """Return each row's index in RowCategory, or a higher one to omit it, and its `id_high`."""
    categories, id_highs = np.empty(len(rows), np.uint8), np.empty(len(rows), np.uint64)
    for index, row in enumerate(rows):
        prefetch_row(rows, min(index + GATHER_DISTANCE, len(rows) - 1))
        id_highs[index] = row.id_high
        if row.status == 0 or row.status == Status.PENDING:
            categories[index] = _OMITTED
        elif is_open(row):
            categories[index] = _OPEN if index < carried_index else _OMITTED
        elif row.status == Status.REFUSED:
            categories[index] = _REFUSED
        else:
            categories[index] = _ACCEPTED if get_id_time_ms(row) >= recent_floor_ms else _OVERLAY
    return categories, id_highs


@compile_kernel
def compute_cluster_keys(rows: Records, order: Words, region: int, is_by_stamp: bool) -> Words:
    """Return sort keys: by the last stamp, or by the region's role, the operator and the start."""
    keys = np.empty(len(order), np.int64)
    for index, row_index in enumerate(order):
        prefetch_row(rows, order[min(index + GATHER_DISTANCE, len(order) - 1)])
        row = rows[row_index]
        role = 0 if row.source == region else 1 + (row.destination == region)
        operator_index = np.int64(row.site_key) >> SITE_INDEX_BITS
        key = (role << 8 | operator_index) << 32 | np.int64(row.start_interval)
        if is_by_stamp:
            key = get_last_stamp(row) >> STAMP_COUNTER_BITS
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
        row.tag, row.gateway_index = 0, 255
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
    return read_value(page, columns[1], index) << _DIGEST_BITS | read_value(page, columns[0], index)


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


@compile_subroutine
def _keep_selected(rows: Records, selection: Selection) -> int:
    count = 0
    for index in range(len(rows)):
        if is_selected(rows[index], selection):
            if count < index:
                rows[count] = rows[index]
            count += 1
    return count


@compile_subroutine
def _locate_zone_column(page: Words, column_index: int) -> Any:
    column = locate_column(page, FIRST_COLUMN_POSITION, ZONE_COLUMNS[0, 2])
    for index in range(1, column_index + 1):
        column = locate_column(page, column[4], ZONE_COLUMNS[index, 2])
    return column


@compile_kernel
def _match_zones(page: Words, selection: Selection, is_match: NDArray[np.bool_]) -> None:
    """Unpack only the zones that have the operator and the interval, unless most do."""
    zones = np.empty(get_record_count(page), ZONE_DTYPE)
    if selection.operator_index == ANY or selection.end_interval >= 2**31:
        for index in range(decode_page(page, ZONE_COLUMNS, zones)):
            is_match[index] = may_match(zones[index], selection)
        return
    half_index, bit_index = divmod(selection.operator_index & 63, 32)
    operator_masks = _locate_zone_column(page, _OPERATOR_MASK_COLUMN + half_index)
    starts = _locate_zone_column(page, _START_INTERVAL_COLUMN)
    ends = _locate_zone_column(page, _END_INTERVAL_COLUMN)
    for index in range(len(zones)):
        is_match[index] = (
            read_value(page, operator_masks, index) >> bit_index & 1 == 1
            and read_value(page, starts, index) < selection.end_interval
            and read_value(page, ends, index) > selection.start_interval
        )
        if is_match[index]:
            unpack_records(page, ZONE_COLUMNS, index + 0, zones[:1].view(np.int64))
            is_match[index] = may_match(zones[0], selection)


@compile_kernel
def _request_runs(
    descriptor: int, file_id: int, group: Record, selection: Selection
) -> tuple[bool, Words]:
    """Start reading the row pages that may match.

    Return whether the zone maps are intact, and the (first page, page count) of each run.
    """
    pages = np.empty((group.index_page - group.zone_page, PAGE_WORD_COUNT), np.int64)
    is_match = np.zeros(group.zone_page - group.first_page + 1, np.bool_)
    runs = np.empty((len(is_match), 2), np.int64)
    if not read_pages(descriptor, file_id, group.zone_page, pages):
        return False, runs[:0]
    zone_count = run_count = start = 0
    for index in range(len(pages)):
        _match_zones(pages[index], selection, is_match[zone_count:])
        zone_count += get_record_count(pages[index])
    for end in range(len(is_match)):
        if not is_match[end]:
            if start < end:
                runs[run_count, 0], runs[run_count, 1] = group.first_page + start, end - start
                request_pages(descriptor, group.first_page + start, end - start)
                run_count += 1
            start = end + 1
    return True, runs[:run_count]


@compile_kernel
def _scan_pages(
    descriptor: int, file_id: int, group: Record, selection: Selection, output: Records
) -> tuple[int, int]:
    is_intact, runs = _request_runs(descriptor, file_id, group, selection)
    count, page_count = 0, group.index_page - group.zone_page
    for run in runs:
        pages = np.empty((run[1], PAGE_WORD_COUNT), np.int64)
        if not read_pages(descriptor, file_id, run[0], pages):
            return -1, 0
        for index in range(run[1]):
            row_count = decode_page(pages[index], ROW_COLUMNS, output[count:])
            count += _keep_selected(output[count : count + row_count], selection)
        page_count += run[1]
    return count if is_intact else -1, page_count


@compile_kernel
def _request_groups(descriptor: int, file_id: int, groups: Records, selection: Selection) -> None:
    """Have the disk read the selected pages of all `groups` at once, in two round trips."""
    for group in groups:
        if may_match(group, selection):
            request_pages(descriptor, group.zone_page, group.index_page - group.zone_page)
    for group in groups:
        if may_match(group, selection):
            _request_runs(descriptor, file_id, group, selection)


@compile_kernel
def _scan_group(
    descriptor: int, file: tuple[int, int], group: Record, selection: Selection, output: Records
) -> tuple[int, int]:
    # A site with more rows than this is cheaper to scan for.
    max_count = count = (group.zone_page - group.first_page) // 4
    if selection.site_key != ANY and max_count > 0:
        digests = (selection.site_key << _DIGEST_BITS, (selection.site_key + 1) << _DIGEST_BITS)
        cache = create_page_cache(1, True)
        count = read_indexed_rows(cache, file, group, digests, output[:max_count])
        close_open_files(cache)
    if count < 0:
        return -1, 0
    if count < max_count:
        return _keep_selected(output[:count], selection), count + 2
    return _scan_pages(descriptor, file[1], group, selection, output)


@compile_kernel
def scan_groups(
    file: tuple[int, int],
    groups: Records,
    is_read: NDArray[np.bool_],
    selection: Selection,
    output: Records,
) -> tuple[int, int]:
    """Read the selected rows of the groups that are not marked `is_read`, and mark them.

    `file` is the path's address and the file's ID. Stop once most rows match, or `output` has no
    room for a group. Return the row count, or -1 for damage, and about how many pages were read.
    """
    descriptor = open_file(file[0])
    row_count = page_count = scanned_count = requested_index = 0
    for index, group in enumerate(groups):
        is_sparse = 2 * row_count <= scanned_count and page_count < _MAX_SCAN_PAGE_COUNT
        if row_count + group.record_count > len(output) or not is_sparse:
            break
        if not is_read[index] and may_match(group, selection):
            is_ahead_useful = _READ_AHEAD_GROUP_COUNT * row_count < scanned_count
            if is_ahead_useful and index >= requested_index and selection.site_key == ANY:
                requested_index = index + _READ_AHEAD_GROUP_COUNT
                _request_groups(descriptor, file[1], groups[index:requested_index], selection)
            counts = _scan_group(descriptor, file, group, selection, output[row_count:])
            if counts[0] < 0:
                row_count = -1
                break
            row_count, page_count = row_count + counts[0], page_count + counts[1]
            scanned_count += group.record_count
        is_read[index] = True
    close_file(descriptor)
    return row_count, page_count
