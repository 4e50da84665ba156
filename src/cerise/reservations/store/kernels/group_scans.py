"""Reads the selected rows of groups, skipping the pages that their zone maps exclude."""

from typing import Any

import numpy as np
from numpy.typing import NDArray

from cerise.config.routes import MAX_ROUTE_LENGTH
from cerise.jit import compile_kernel, compile_subroutine
from cerise.protocol.codes import NO_DIRECTION, SINK_COUNTER_BASE
from cerise.protocol.records import Records
from cerise.reservations.records import ROW_DTYPE
from cerise.reservations.store.kernels.groups import (
    DIGEST_BITS,
    ROW_COLUMNS,
    ZONE_COLUMNS,
    read_indexed_rows,
)
from cerise.reservations.store.kernels.page_cache import (
    WAIT_ON_MISS,
    close_open_files,
    create_page_cache,
)
from cerise.reservations.store.kernels.pages import (
    PAGE_WORD_COUNT,
    Words,
    close_file,
    decode_page,
    find_column_index,
    get_record_count,
    open_file,
    read_pages,
    read_value,
    request_pages,
    seek_column,
    unpack_records,
)
from cerise.reservations.store.kernels.zones import (
    ZONE_DTYPE,
    may_match,
)
from cerise.reservations.table.memory import Record
from cerise.reservations.table.scanning import (
    ANY,
    Selection,
    is_selected,
)

_MAX_SCAN_PAGE_COUNT = 1024
# A scan in which less than one row of this many matches reads as many groups ahead.
_READ_AHEAD_GROUP_COUNT = 64
_ZONE_START_COLUMN = find_column_index(ZONE_COLUMNS, ZONE_DTYPE, "start_interval")
_ZONE_END_COLUMN = find_column_index(ZONE_COLUMNS, ZONE_DTYPE, "end_interval")
_ZONE_OPERATOR_COLUMN = find_column_index(ZONE_COLUMNS, ZONE_DTYPE, "operator_mask")
_ROW_START_COLUMN = find_column_index(ROW_COLUMNS, ROW_DTYPE, "start_interval")
_ROW_COUNT_COLUMN = find_column_index(ROW_COLUMNS, ROW_DTYPE, "interval_count")
_ROW_OPERATOR_COLUMN = find_column_index(ROW_COLUMNS, ROW_DTYPE, "site_key") + 1
_ROW_ID_TIME_COLUMN = find_column_index(ROW_COLUMNS, ROW_DTYPE, "id_high") + 1
_ROW_SINK_COLUMN = find_column_index(ROW_COLUMNS, ROW_DTYPE, "route") + MAX_ROUTE_LENGTH - 2
# Unpacking this many rows costs as much as starting another run of rows.
_MAX_GAP_ROW_COUNT = 2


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
def _is_narrow(selection: Selection) -> Any:
    """Return whether `selection` ends at an interval that fits one column."""
    return selection.end_interval < 2**31


@compile_subroutine
def _decode_candidates(page: Words, selection: Selection, output: Records) -> Any:
    """Like `decode_page`, for the rows whose operator, intervals, ID time and sink may match."""
    operators = seek_column(page, ROW_COLUMNS, _ROW_OPERATOR_COLUMN)
    starts = seek_column(page, ROW_COLUMNS, _ROW_START_COLUMN)
    counts = seek_column(page, ROW_COLUMNS, _ROW_COUNT_COLUMN)
    times_ms = seek_column(page, ROW_COLUMNS, _ROW_ID_TIME_COLUMN)
    low_sinks = seek_column(page, ROW_COLUMNS, _ROW_SINK_COLUMN)
    high_sinks = seek_column(page, ROW_COLUMNS, _ROW_SINK_COLUMN + 1)
    record_count, count, run_start, run_end = get_record_count(page), 0, 0, 0
    for index in range(record_count + 1):
        if index < record_count and not (
            selection.operator_index in (ANY, read_value(page, operators, index))
            and (
                selection.direction < SINK_COUNTER_BASE
                or read_value(page, low_sinks, index) & read_value(page, high_sinks, index)
                != NO_DIRECTION
            )
            and selection.start_interval - read_value(page, counts, index)
            < read_value(page, starts, index)
            < selection.end_interval
            and selection.min_id_time_ms
            <= read_value(page, times_ms, index)
            < selection.max_id_time_ms
        ):
            continue
        if index == record_count or index > run_end + _MAX_GAP_ROW_COUNT:
            if run_start < run_end:
                rows = output[count : count + run_end - run_start]
                unpack_records(page, ROW_COLUMNS, run_start + 0, rows.view(np.int64))
                count += run_end - run_start
            run_start = index
        run_end = index + 1
    return count


@compile_kernel
def _match_zones(page: Words, selection: Selection, is_match: NDArray[np.bool_]) -> None:
    """Unpack only the zones that have the operator and the interval, unless most do."""
    zones = np.empty(get_record_count(page), ZONE_DTYPE)
    if not _is_narrow(selection):
        for index in range(decode_page(page, ZONE_COLUMNS, zones)):
            is_match[index] = may_match(zones[index], selection)
        return
    is_any_operator = selection.operator_index == ANY
    half_index, bit_index = divmod(selection.operator_index & 63, 32)
    operator_masks = seek_column(page, ZONE_COLUMNS, _ZONE_OPERATOR_COLUMN + half_index)
    starts = seek_column(page, ZONE_COLUMNS, _ZONE_START_COLUMN)
    ends = seek_column(page, ZONE_COLUMNS, _ZONE_END_COLUMN)
    for index in range(len(zones)):
        is_match[index] = (
            (is_any_operator or read_value(page, operator_masks, index) >> bit_index & 1 == 1)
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
            row_count = _decode_candidates(pages[index], selection, output[count:])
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
        digests = (selection.site_key << DIGEST_BITS, (selection.site_key + 1) << DIGEST_BITS)
        no_pages = np.empty((0, 0), np.int64)
        cache = create_page_cache(1, WAIT_ON_MISS, (no_pages, no_pages))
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
    room for a group. Return the row count, or -1 for corruption, and about how many pages were
    read.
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
