"""Finds the newest copy of a shift in the sealed files.

A search considers only the files whose IDs surround the key's, newest first. It skips those whose
Bloom filter lacks the key, and ends at the first file that is older than the copy it has found.
Of the files in a run of locations, it considers only those that the run names for the key.
"""

from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

from cerise.jit import (
    compile_cold_subroutine,
    compile_kernel,
    compile_loop_kernel,
    compile_subroutine,
    compile_view_subroutine,
)
from cerise.native.buffers import view_address, view_record, view_records
from cerise.protocol.records import Records
from cerise.reservations.records import ROW_DTYPE
from cerise.reservations.store.kernels.bloom import compute_key_digest, locate_bits
from cerise.reservations.store.kernels.groups import (
    FILE_DTYPE,
    GROUP_DTYPE,
    compute_digest,
    read_indexed_rows,
)
from cerise.reservations.store.kernels.locations import (
    MAX_RUN_FILE_COUNT,
    RUN_DTYPE,
    count_up_to,
    find_ordinals,
)
from cerise.reservations.store.kernels.page_cache import (
    FAIL_ON_MISS,
    REQUEST_ON_MISS,
    WAIT_ON_MISS,
    IndexPages,
    PageCache,
    close_open_files,
    create_page_cache,
    wait_for_last_miss,
)
from cerise.reservations.store.kernels.pages import Words
from cerise.reservations.table.index import compare_key, is_newer
from cerise.reservations.table.memory import Record, prefetch_address
from cerise.reservations.table.shifts import get_id_time_ms, get_last_timestamp

NO_FILE = -1
# In place of a file's index, until a search waits for the disk.
_MISSED_RUN = 0
# Even a site that fills a group has two IDs for each digest on average, each from every region.
_MAX_CANDIDATE_COUNT = 512
# Each page of a search names the next one.
_PAGES_PER_SEARCH = 4
# This many probes of Bloom filters take as long as one unit of the PageCache's cost.
_PROBES_PER_COST = 32

_WORD_DTYPE = np.dtype(np.int64)
MEMBER_DTYPE = np.dtype(np.int32)
# What a search needs of a file before it reads it. `bloom_word_count` is 0 without a filter.
SUMMARY_DTYPE = np.dtype(
    [(name, "<i8") for name in ("max_timestamp", "file_id", "bloom_address", "bloom_word_count")]
)
# A search index is one EXTENT_DTYPE record for each of these arrays:
# - FILE_DTYPE and SUMMARY_DTYPE records, by file index;
# - the ascending ID times at which a range begins. All IDs of a range have the same files;
# - for each range and for the end, its first position among the members;
# - the members of each range: file indexes, by descending `max_timestamp`;
# - RUN_DTYPE records, and their members, which belong to no range.
_FILES, _SUMMARIES, _RANGE_TIMES, _RANGE_STARTS, _MEMBERS, _RUNS, _RUN_MEMBERS = range(7)
EXTENT_DTYPE = np.dtype([("address", "<i8"), ("byte_count", "<i8"), ("length", "<i8")])
_EXTENT_SIZE, _GROUP_SIZE, _WORD_SIZE = EXTENT_DTYPE.itemsize, GROUP_DTYPE.itemsize, 8


class Searcher(NamedTuple):
    """A page cache, and the scratch space of a search."""

    cache: PageCache
    candidates: Records
    ordinals: NDArray[np.int32]


@compile_kernel
def create_searcher(slot_count: int, miss_policy: Any, shared_pages: IndexPages) -> Searcher:
    cache = create_page_cache(slot_count, miss_policy, shared_pages)
    candidates = np.empty(_MAX_CANDIDATE_COUNT, ROW_DTYPE)
    return Searcher(cache, candidates, np.empty(MAX_RUN_FILE_COUNT, np.int32))


@compile_kernel
def list_range_members(
    first_ranges: Words, end_ranges: Words, file_indexes: Words, range_count: int
) -> tuple[Words, NDArray[np.int32]]:
    """Return the starts and the members of the ranges, which keep the order of `file_indexes`.

    Each file belongs to the ranges from its element of `first_ranges` up to that of `end_ranges`.
    """
    starts = np.zeros(range_count + 1, np.int64)
    for file_index in file_indexes:
        for range_index in range(first_ranges[file_index], end_ranges[file_index]):
            starts[range_index] += 1
    for range_index in range(range_count):
        starts[range_index + 1] += starts[range_index]
    members = np.empty(starts[range_count], np.int32)
    for file_index in file_indexes[::-1]:
        for range_index in range(first_ranges[file_index], end_ranges[file_index]):
            starts[range_index] -= 1
            members[starts[range_index]] = file_index
    return starts, members


@compile_subroutine
def _get_extent(index_address: int, array_index: int) -> Record:
    data = view_address(index_address + array_index * _EXTENT_SIZE, _EXTENT_SIZE)
    return view_record(data, 0, EXTENT_DTYPE)


@compile_view_subroutine
def _view_index_array(index_address: int, array_index: int, dtype: Any) -> Any:
    extent = _get_extent(index_address, array_index)
    return view_records(view_address(extent.address, extent.byte_count), 0, extent.length, dtype)


@compile_cold_subroutine
def _search_file(searcher: Searcher, file: Record, rows: Records) -> bool:
    """Replace `rows[0]` by the file's copy, if that is newer. Return False if a read fails."""
    group_count = max(file.group_count, 0)
    data = view_address(file.groups_address, group_count * _GROUP_SIZE)
    groups = view_records(data, 0, group_count, GROUP_DTYPE)
    row, low, high = rows[0], 0, len(groups)
    while low < high:
        middle = (low + high) >> 1
        last_key = groups[middle].last_key
        if (last_key[0], last_key[1]) < (row.id_high, row.id_low):
            low = middle + 1
        else:
            high = middle
    for group in groups[low:]:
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
                rows[0] = candidate
    return bool(file.group_count >= 0)


@compile_subroutine
def _may_have_key(summary: Record, key_digest: Any) -> Any:
    word_index, mask = locate_bits(key_digest, summary.file_id, summary.bloom_word_count)
    data = view_address(summary.bloom_address, summary.bloom_word_count * _WORD_SIZE)
    return (
        len(data) == 0
        or view_records(data, word_index * _WORD_SIZE, 1, _WORD_DTYPE)[0] & mask == mask
    )


@compile_cold_subroutine
def _search_members(
    searcher: Searcher, index_address: int, members: NDArray[np.int32], rows: Records
) -> int:
    """Like `_search_row`, in the files with the indexes `members`, newest first."""
    files = _view_index_array(index_address, _FILES, FILE_DTYPE)
    summaries = _view_index_array(index_address, _SUMMARIES, SUMMARY_DTYPE)
    key_digest, state, failed_index = compute_key_digest(rows[0]), searcher.cache.state[0], NO_FILE
    state.cost += len(members) // _PROBES_PER_COST
    for file_index in members:
        summary = summaries[file_index]
        word_index, _ = locate_bits(key_digest, summary.file_id, summary.bloom_word_count)
        prefetch_address(summary.bloom_address + _WORD_SIZE * word_index)
    for file_index in members:
        summary = summaries[file_index]
        if summary.max_timestamp < get_last_timestamp(rows[0]):
            break
        if _may_have_key(summary, key_digest) and not _search_file(
            searcher, files[file_index], rows
        ):
            failed_index = np.int64(file_index)  # type: ignore[assignment]
            if state.miss_policy != REQUEST_ON_MISS:
                break
    return failed_index


@compile_subroutine
def _search_run(searcher: Searcher, index_address: int, run: Record, rows: Records) -> Any:
    """Like `_search_row`, in the files of `run`. Without its page, all of them are searched."""
    members = _view_index_array(index_address, _RUN_MEMBERS, MEMBER_DTYPE)[run.first_member :]
    count, failed_index = find_ordinals(searcher.cache, run, rows[0], searcher.ordinals), NO_FILE
    if count < 0 and searcher.cache.state[0].miss_policy != WAIT_ON_MISS:
        return _MISSED_RUN
    for position in range(run.file_count if count < 0 else count):
        ordinal = position if count < 0 else searcher.ordinals[position]
        if members[ordinal] >= 0:
            member = members[ordinal : ordinal + 1]
            failed_index = max(failed_index, _search_members(searcher, index_address, member, rows))
    return failed_index


@compile_cold_subroutine
def _search_row(searcher: Searcher, index_address: int, rows: Records) -> int:
    """Replace `rows[0]` by its newest copy. Return the index of an unreadable file, or NO_FILE."""
    id_time_ms, failed_index = get_id_time_ms(rows[0]), NO_FILE
    for run in _view_index_array(index_address, _RUNS, RUN_DTYPE):
        if run.min_id_time_ms <= id_time_ms <= run.max_id_time_ms:
            failed_index = max(failed_index, _search_run(searcher, index_address, run, rows))
            if failed_index != NO_FILE and searcher.cache.state[0].miss_policy == FAIL_ON_MISS:
                return failed_index
    range_times_ms = _view_index_array(index_address, _RANGE_TIMES, _WORD_DTYPE)
    range_index = count_up_to(range_times_ms, id_time_ms) - 1
    starts = _view_index_array(index_address, _RANGE_STARTS, _WORD_DTYPE)
    members = _view_index_array(index_address, _MEMBERS, MEMBER_DTYPE)
    members = members[starts[range_index] : starts[range_index + 1]]
    return max(failed_index, _search_members(searcher, index_address, members, rows))


@compile_loop_kernel
def search_cached_pages(searcher: Searcher, data: NDArray[np.uint8], index_address: int) -> int:
    """A stage: fill the row in `data`. Return 0 if that needs the disk, and otherwise 1."""
    rows = view_records(data, 0, 1, ROW_DTYPE)
    return 1 if _search_row(searcher, index_address, rows) == NO_FILE else 0


@compile_kernel
def search_files(searcher: Searcher, index_address: int, rows: Records, failed_ids: Words) -> None:
    """Fill `rows`, waiting for the disk. Record the ID of each one's unreadable file, or NO_FILE.

    Each pass but the last only requests the missing pages, so that the reads of all rows overlap.
    """
    state, files = searcher.cache.state[0], _view_index_array(index_address, _FILES, FILE_DTYPE)
    for pass_index in range(_PAGES_PER_SEARCH + 1):
        state.miss_policy = WAIT_ON_MISS if pass_index == _PAGES_PER_SEARCH else REQUEST_ON_MISS
        for row_index in range(len(rows)):
            if pass_index == 0 or failed_ids[row_index] != NO_FILE:
                index = _search_row(searcher, index_address, rows[row_index : row_index + 1])
                failed_ids[row_index] = NO_FILE if index == NO_FILE else files[index].file_id
        wait_for_last_miss(searcher.cache)
    close_open_files(searcher.cache)


@compile_loop_kernel
def close_files(searcher: Searcher) -> None:
    """Close the files that `search_cached_pages` has left open."""
    close_open_files(searcher.cache)
