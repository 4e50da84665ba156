"""Reads single pages of sealed files, and keeps verified index pages in memory.

A cache belongs to one thread. That of the event loop never waits for a disk: a page that the
operating system does not have in memory fails like a damaged one, and a thread reads it instead.
"""

import os
from typing import Any, NamedTuple

import numpy as np
from numba import types

from cerise.jit import compile_cold_subroutine, compile_kernel, compile_subroutine
from cerise.protocol.records import Records
from cerise.reservations.kernels.memory import get_address, mix_word
from cerise.reservations.store.kernels.pages import (
    PAGE_SIZE,
    PAGE_WORD_COUNT,
    Words,
    close_file,
    is_page_intact,
    open_file,
)

# The unit of `cost` is the search of one cached page, about 0.4 µs.
_READ_COST = 6
_OPEN_COST = 8

_STATE_DTYPE = np.dtype(
    [
        # The first two are the `struct iovec` of a read.
        ("buffer_address", "<i8"),
        ("buffer_size", "<i8"),
        ("read_flags", "<i8"),
        ("cost", "<i8"),
        # The one open file, if `descriptor` is not negative.
        ("descriptor", "<i8"),
        ("file_id", "<i8"),
    ]
)

_preadv2 = types.ExternalFunction(
    "preadv2", types.intp(types.intc, types.intp, types.intc, types.intp, types.intc)
)


class PageCache(NamedTuple):
    """Direct-mapped. The last slot takes the pages that are not worth keeping."""

    state: Records
    pages: Words
    # By slot, the file ID and page index. No header page is read, so an index of 0 is empty.
    tags: Words


@compile_kernel
def create_page_cache(slot_count: int, may_block: bool) -> PageCache:
    """`slot_count` is a power of two."""
    state = np.zeros(1, _STATE_DTYPE)
    state[0].buffer_size, state[0].descriptor = PAGE_SIZE, -1
    state[0].read_flags = 0 if may_block else os.RWF_NOWAIT
    pages = np.empty((slot_count + 1, PAGE_WORD_COUNT), np.int64)
    return PageCache(state, pages, np.zeros((slot_count + 1, 2), np.int64))


@compile_subroutine
def close_open_file(cache: PageCache) -> None:
    """Call before a kernel that has loaded pages returns."""
    if cache.state[0].descriptor >= 0:
        close_file(cache.state[0].descriptor)
    cache.state[0].descriptor = -1


@compile_cold_subroutine
def _read_page(cache: PageCache, file: tuple[int, int], page_index: Any, slot: Any) -> bool:
    state, (path_address, file_id) = cache.state[0], file
    if state.descriptor < 0 or state.file_id != file_id:
        close_open_file(cache)
        state.descriptor, state.file_id = open_file(path_address), file_id
        state.cost += _OPEN_COST
    state.cost += _READ_COST
    state.buffer_address = cache.pages[slot].ctypes.data
    offset = page_index * PAGE_SIZE
    size = _preadv2(state.descriptor, get_address(state), 1, offset, state.read_flags)
    is_read: bool = size == PAGE_SIZE and is_page_intact(cache.pages[slot], file_id, page_index)
    cache.tags[slot, 0], cache.tags[slot, 1] = file_id, page_index if is_read else 0
    return is_read


@compile_subroutine
def load_page(cache: PageCache, file: tuple[int, int], page_index: Any, is_kept: bool) -> Any:
    """Return the slot with the page, or -1. `file` is the path's address and the file's ID."""
    slot = len(cache.pages) - 1
    if is_kept:
        slot = (np.int64(mix_word(file[1], 0)) + page_index) & (slot - 1)
    cache.state[0].cost += 1
    is_cached = is_kept and cache.tags[slot, 0] == file[1] and cache.tags[slot, 1] == page_index
    return slot if is_cached or _read_page(cache, file, page_index, slot) else -1
