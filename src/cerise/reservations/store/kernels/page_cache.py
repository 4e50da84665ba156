"""Reads single pages of sealed files, and keeps verified pages in memory.

A cache belongs to one thread. That of the event loop never waits for a disk: a page that the
operating system does not have in memory fails like a corrupt one, and a thread reads it instead.
That thread copies index pages from the loop's cache, which then adopts those that it has read.
"""

from typing import Any, NamedTuple

import numpy as np
from numba import types

from cerise.jit import compile_cold_subroutine, compile_kernel, compile_subroutine
from cerise.protocol.records import Records
from cerise.reservations.store.kernels.pages import (
    PAGE_SIZE,
    PAGE_WORD_COUNT,
    Words,
    close_file,
    is_page_intact,
    open_file,
    request_pages,
)
from cerise.reservations.table.memory import get_address, mix_word

# The unit of `cost` is the search of one cached page, about 0.4 µs.
_READ_COST = 6
_OPEN_COST = 9
# Linux may submit the disk read before it reports a miss, which takes 20 µs or waits for a full
# queue. So with a cold cache, the loop tries only about one row in a millisecond.
_MISS_COST = 1250
_MAX_OPEN_FILE_COUNT = 64
# From <linux/fs.h>. Python builds without preadv2 lack os.RWF_NOWAIT.
_RWF_NOWAIT = 8
# The rows of one batch share few pages.
_INDEX_SLOTS_PER_ROW_SLOT = 64

# What a read does if the page is not in memory: fail, fail and have the disk read it, or wait.
FAIL_ON_MISS, REQUEST_ON_MISS, WAIT_ON_MISS = map(np.int64, range(3))

# The `pages` and `tags` of a cache's index slots.
IndexPages = tuple[Words, Words]
NO_SHARED_PAGES = (np.empty((0, PAGE_WORD_COUNT), np.int64), np.empty((0, 2), np.int64))

_STATE_DTYPE = np.dtype(
    [
        # The first two are the `struct iovec` of a read.
        ("buffer_address", "<i8"),
        ("buffer_size", "<i8"),
        ("miss_policy", "<i8"),
        # The path's address, file ID and page index of the last miss. The index is 0 without one.
        ("missed_page", "<i8", (3,)),
        ("cost", "<i8"),
        ("index_slot_count", "<i8"),
        # The files opened so far. The two arrays are a ring of the latest.
        ("open_count", "<i8"),
        ("descriptors", "<i8", (_MAX_OPEN_FILE_COUNT,)),
        ("file_ids", "<i8", (_MAX_OPEN_FILE_COUNT,)),
    ]
)

_preadv2 = types.ExternalFunction(
    "preadv2", types.intp(types.intc, types.intp, types.intc, types.intp, types.intc)
)


class PageCache(NamedTuple):
    """Direct-mapped. Row pages have their own few slots, so they never evict an index page."""

    state: Records
    pages: Words
    # By slot, the file ID and page index. No header page is read, so an index of 0 is empty.
    tags: Words
    # The index slots of another thread's cache, or none. That thread may overwrite one at any time.
    shared_pages: Words
    shared_tags: Words


@compile_kernel
def create_page_cache(slot_count: int, miss_policy: Any, shared: IndexPages) -> PageCache:
    """`slot_count`, a power of two, is the number of index pages."""
    state = np.zeros(1, _STATE_DTYPE)
    state[0].buffer_size = PAGE_SIZE
    state[0].miss_policy = miss_policy
    state[0].index_slot_count = slot_count
    slot_count += max(slot_count // _INDEX_SLOTS_PER_ROW_SLOT, 1)
    pages = np.empty((slot_count, PAGE_WORD_COUNT), np.int64)
    return PageCache(state, pages, np.zeros((slot_count, 2), np.int64), shared[0], shared[1])


@compile_subroutine
def close_open_files(cache: PageCache) -> None:
    """Call before the cache is dropped, and before the space of a deleted file must be free."""
    state = cache.state[0]
    for index in range(min(state.open_count, _MAX_OPEN_FILE_COUNT)):
        close_file(state.descriptors[index])
    state.open_count = 0


@compile_subroutine
def _get_descriptor(cache: PageCache, path_address: int, file_id: int) -> Any:
    state = cache.state[0]
    for index in range(min(state.open_count, _MAX_OPEN_FILE_COUNT)):
        if state.file_ids[index] == file_id:
            return state.descriptors[index]
    descriptor, index = open_file(path_address), state.open_count % _MAX_OPEN_FILE_COUNT
    state.cost += _OPEN_COST
    if descriptor >= 0:
        if state.open_count >= _MAX_OPEN_FILE_COUNT:
            close_file(state.descriptors[index])
        state.descriptors[index], state.file_ids[index] = descriptor, file_id
        state.open_count += 1
    return descriptor


@compile_cold_subroutine
def _read_page(cache: PageCache, file: tuple[int, int], page_index: Any, slot: Any) -> bool:
    state, (path_address, file_id) = cache.state[0], file
    descriptor = _get_descriptor(cache, path_address, file_id)
    state.cost += _READ_COST
    state.buffer_address = cache.pages[slot].ctypes.data
    flags = 0 if state.miss_policy == WAIT_ON_MISS else _RWF_NOWAIT
    size = _preadv2(descriptor, get_address(state), 1, page_index * PAGE_SIZE, flags)
    if size < 0:
        state.cost += _MISS_COST
        missed = state.missed_page
        missed[0], missed[1], missed[2] = path_address, file_id, page_index
        if state.miss_policy == REQUEST_ON_MISS:
            request_pages(descriptor, page_index, 1)
    is_read: bool = size == PAGE_SIZE and is_page_intact(cache.pages[slot], file_id, page_index)
    cache.tags[slot, 0], cache.tags[slot, 1] = file_id, page_index if is_read else 0
    return is_read


@compile_subroutine
def _hash_page(file_id: Any, page_index: Any) -> Any:
    return np.int64(mix_word(file_id, 0)) + page_index


@compile_subroutine
def _copy_page(source: Words, target: Words) -> None:
    for index in range(PAGE_WORD_COUNT):
        target[index] = source[index]


@compile_cold_subroutine
def _copy_shared_page(cache: PageCache, file_id: int, page_index: Any, slot: Any) -> bool:
    """No lock is needed: the checksum covers the page's position, so any other content fails it."""
    if len(cache.shared_pages) == 0:
        return False
    shared_slot = _hash_page(file_id, page_index) & (len(cache.shared_pages) - 1)
    tag = cache.shared_tags[shared_slot]
    if (tag[0], tag[1]) != (file_id, page_index):
        return False
    _copy_page(cache.shared_pages[shared_slot], cache.pages[slot])
    is_copied: bool = is_page_intact(cache.pages[slot], file_id, page_index)
    cache.tags[slot, 0], cache.tags[slot, 1] = file_id, page_index if is_copied else 0
    return is_copied


@compile_subroutine
def adopt_index_pages(cache: PageCache, pages: Words, tags: Words) -> None:
    """Move the index slots of a cache that its thread is not using into `cache`."""
    for index in range(len(tags)):
        file_id, page_index = tags[index, 0], tags[index, 1]
        slot = _hash_page(file_id, page_index) & (cache.state[0].index_slot_count - 1)
        if page_index != 0 and (cache.tags[slot, 0], cache.tags[slot, 1]) != (file_id, page_index):
            _copy_page(pages[index], cache.pages[slot])
            cache.tags[slot, 0], cache.tags[slot, 1] = file_id, page_index
        tags[index, 1] = 0


@compile_subroutine
def load_page(cache: PageCache, file: tuple[int, int], page_index: Any, is_index: bool) -> Any:
    """Return the slot with the page, or -1. `file` is the path's address and the file's ID."""
    index_slot_count = cache.state[0].index_slot_count
    slot = _hash_page(file[1], page_index)
    if is_index:
        slot &= index_slot_count - 1
    else:
        slot = index_slot_count + (slot & (len(cache.pages) - index_slot_count - 1))
    cache.state[0].cost += 1
    is_cached = cache.tags[slot, 0] == file[1] and cache.tags[slot, 1] == page_index
    is_cached = is_cached or (is_index and _copy_shared_page(cache, file[1], page_index, slot))
    return slot if is_cached or _read_page(cache, file, page_index, slot) else -1


@compile_subroutine
def wait_for_last_miss(cache: PageCache) -> None:
    """Wait for the page that was requested last, and so for about all of them."""
    state = cache.state[0]
    missed, miss_policy = state.missed_page, state.miss_policy
    if missed[2] != 0:
        state.miss_policy = WAIT_ON_MISS
        load_page(cache, (missed[0], missed[1]), missed[2], False)
        state.miss_policy, missed[2] = miss_policy, 0
