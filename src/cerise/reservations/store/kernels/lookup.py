"""Finds the newest stored copy of a shift, in the tables in memory and in the sealed files."""

from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

from cerise.jit import compile_cold_subroutine, compile_kernel, compile_loop_kernel
from cerise.protocol.records import Records
from cerise.reservations.records import ROW_DTYPE
from cerise.reservations.store.kernels.groups import (
    GROUP_DTYPE,
    compute_digest,
    read_indexed_rows,
)
from cerise.reservations.store.kernels.page_cache import (
    REQUEST_ON_MISS,
    WAIT_ON_MISS,
    IndexPages,
    PageCache,
    adopt_index_pages,
    close_open_files,
    create_page_cache,
    wait_for_last_miss,
)
from cerise.reservations.table.index import compare_key, find_frozen_row, is_in_filter, is_newer
from cerise.reservations.table.layout import Table
from cerise.reservations.table.memory import Record, get_record_at, mix_word
from cerise.reservations.table.shifts import get_id_time_ms

NO_FILE = -1
# Even a site that fills a group has two IDs for each digest on average, each from every region.
_MAX_CANDIDATE_COUNT = 512
_THREAD_SLOT_COUNT = 256
# Each page of a search names the next one.
_PAGES_PER_SEARCH = 3
# A token bucket for each site, so that a flood does not use up the event loop's budget: one row in
# this time, and a burst of 1,000.
_SITE_ROW_SECONDS = 0.001
_SITE_BURST_SECONDS = 1.0
_SITE_BUCKET_COUNT = 4096


class Searcher(NamedTuple):
    """A page cache, and the scratch space of a search."""

    cache: PageCache
    candidates: Records
    # Empty. It gives kernels the type.
    groups: Records
    # By a hash of the site, the time at which its bucket is full again.
    site_refill_seconds: NDArray[np.float64]


@compile_kernel
def create_searcher(slot_count: int, miss_policy: Any, shared_pages: IndexPages) -> Searcher:
    return Searcher(
        create_page_cache(slot_count, miss_policy, shared_pages),
        np.empty(_MAX_CANDIDATE_COUNT, ROW_DTYPE),
        np.empty(0, GROUP_DTYPE),
        np.full(_SITE_BUCKET_COUNT, -np.inf),
    )


@compile_cold_subroutine
def _search_file(searcher: Searcher, file: Record, rows: Records, row_index: int) -> bool:
    """Replace the row by the file's copy, if that is newer. Return False if a read fails."""
    row, low, high = rows[row_index], 0, file.group_count
    while low < high:
        middle = (low + high) >> 1
        last_key = get_record_at(searcher.groups, file.groups_address, middle).last_key
        if (last_key[0], last_key[1]) < (row.id_high, row.id_low):
            low = middle + 1
        else:
            high = middle
    for group_index in range(low, file.group_count):
        group = get_record_at(searcher.groups, file.groups_address, group_index)
        if (group.first_key[0], group.first_key[1]) > (row.id_high, row.id_low):
            break
        digest = compute_digest(group.digest_seed, row)
        count = read_indexed_rows(
            searcher.cache,
            (file.path_address, file.file_id),
            group,
            (digest, digest + 1),
            searcher.candidates,
        )
        if count < 0:
            return False
        for candidate in searcher.candidates[:count]:
            if compare_key(candidate, row, row.source) == 0 and is_newer(candidate, row):
                rows[row_index] = candidate
    return bool(file.group_count >= 0)


@compile_cold_subroutine
def _search_row(searcher: Searcher, files: Records, rows: Records, row_index: int) -> int:
    """Replace the row by its newest copy. Return the index of an unreadable file, or NO_FILE."""
    row, failed_index = rows[row_index], NO_FILE
    for file_index, file in enumerate(files):
        if (
            file.min_id_time_ms <= get_id_time_ms(row) <= file.max_id_time_ms
            and (
                file.filter_size == 0
                or is_in_filter(file.filter_address, file.filter_size, file.file_id, row)
            )
            and not _search_file(searcher, file, rows, row_index)
        ):
            failed_index = file_index
            if searcher.cache.state[0].miss_policy != REQUEST_ON_MISS:
                break
    return failed_index


@compile_kernel
def search_files(
    files: Records, rows: Records, shared_pages: IndexPages
) -> tuple[NDArray[np.int64], IndexPages]:
    """Fill `rows`, waiting for the disk. Return each one's unreadable file, or NO_FILE.

    Also return the index pages that were used. Those in `shared_pages` need no read.
    Each pass but the last only requests the missing pages, so that the reads of all rows overlap.
    """
    searcher = create_searcher(np.int64(_THREAD_SLOT_COUNT), REQUEST_ON_MISS, shared_pages)  # type: ignore[arg-type]
    failed_indexes = np.zeros(len(rows), np.int64)
    for pass_index in range(_PAGES_PER_SEARCH + 1):
        if pass_index == _PAGES_PER_SEARCH:
            searcher.cache.state[0].miss_policy = WAIT_ON_MISS
        wait_for_last_miss(searcher.cache)
        for row_index in range(len(rows)):
            if failed_indexes[row_index] != NO_FILE:
                failed_indexes[row_index] = _search_row(searcher, files, rows, row_index)
    close_open_files(searcher.cache)
    cache = searcher.cache
    return failed_indexes, (cache.pages[:_THREAD_SLOT_COUNT], cache.tags[:_THREAD_SLOT_COUNT])


@compile_loop_kernel
def add_index_pages(searcher: Searcher, index_pages: IndexPages) -> None:
    adopt_index_pages(searcher.cache, index_pages[0], index_pages[1])


@compile_loop_kernel
def search_memory(
    searcher: Searcher, table: Table, files: Records, rows: Records, limits: Any, is_read: Any
) -> tuple[int, int]:
    """Fill and mark the cold `rows` that need no disk. Return their count and their cost.

    `limits` has the cost at which to stop reading files, and the monotonic time in seconds.
    """
    (max_cost, now), state, read_count = limits, searcher.cache.state[0], 0
    state.cost = 0
    for row_index, row in enumerate(rows):
        address = find_frozen_row(table, row, np.int64(row.source), True)
        bucket_index = np.int64(mix_word(row.site_key, 0)) & (_SITE_BUCKET_COUNT - 1)
        refill_seconds = max(searcher.site_refill_seconds[bucket_index], now)
        is_read[row_index] = address != 0
        if address != 0:
            rows[row_index] = get_record_at(table.rows, address, 0)
        elif state.cost < max_cost and refill_seconds < now + _SITE_BURST_SECONDS:
            searcher.site_refill_seconds[bucket_index] = refill_seconds + _SITE_ROW_SECONDS
            is_read[row_index] = _search_row(searcher, files, rows, row_index) == NO_FILE
        read_count += is_read[row_index]
    close_open_files(searcher.cache)
    return read_count, state.cost
