"""Searches the cached pages of sealed files on a thread, one entry before the rows are needed.

A result only replaces a search on the event loop, and is valid until the files change. So no
operation depends on the thread. `stages/lookahead.py` chooses the keys.
"""

from typing import Any

import numpy as np

from cerise.jit import compile_kernel, compile_subroutine
from cerise.native.buffers import load_acquire, store_release, view_bytes
from cerise.native.clocks import read_monotonic_ns
from cerise.native.stages import call_stage
from cerise.protocol.records import Records
from cerise.reservations.leader.cold.lanes import wait_for_semaphore
from cerise.reservations.leader.cold.layout import (
    FINISHED_END,
    FIRST_VALID,
    IS_STOPPING,
    LOOKAHEAD_SLOT_COUNT,
    MAX_LOOKAHEAD_KEY_COUNT,
    SUBMITTED_END,
    Lookahead,
    RowReads,
)
from cerise.reservations.store.kernels.page_cache import close_open_files
from cerise.reservations.table.index import clear_row, compare_key, hash_key
from cerise.reservations.table.memory import Record, call_address, get_address

_SLOT_MASK = LOOKAHEAD_SLOT_COUNT - 1


@compile_subroutine
def _get_bucket_index(reads: RowReads, key: Record) -> Any:
    return np.int64(hash_key(reads.header[0].hash_seed, key)) & (len(reads.lookahead.buckets) - 1)


@compile_subroutine
def count_unfinished_keys(lookahead: Lookahead) -> Any:
    return lookahead.cursors[SUBMITTED_END] - load_acquire(lookahead.cursors, FINISHED_END)


@compile_subroutine
def stage_key(reads: RowReads, index: int, key: Record, source: int) -> None:
    """Make `key` the next job's key at `index`. No key may be unfinished."""
    lookahead = reads.lookahead
    number = lookahead.cursors[SUBMITTED_END] + index
    clear_row(lookahead.rows[number & _SLOT_MASK], key, source)
    lookahead.buckets[_get_bucket_index(reads, key)] = number


@compile_subroutine
def submit_keys(reads: RowReads, key_count: int) -> None:
    """Have the thread search for the first `key_count` staged keys."""
    lookahead, header = reads.lookahead, reads.lookahead.header[0]
    header.index_address = reads.header[0].index_address
    store_release(lookahead.cursors, SUBMITTED_END, lookahead.cursors[SUBMITTED_END] + key_count)
    call_address(header.start_address, get_address(header), 0)


@compile_subroutine
def copy_found_row(reads: RowReads, rows: Records) -> Any:
    """Fill `rows[0]` and return True, if the thread has searched the current files for its key."""
    lookahead, cursors = reads.lookahead, reads.lookahead.cursors
    if cursors[FIRST_VALID] == cursors[SUBMITTED_END]:
        return False
    number = lookahead.buckets[_get_bucket_index(reads, rows[0])]
    # Staged keys may have overwritten the rows before this one.
    first_kept = cursors[SUBMITTED_END] + MAX_LOOKAHEAD_KEY_COUNT - LOOKAHEAD_SLOT_COUNT
    if not max(cursors[FIRST_VALID], first_kept) <= number < load_acquire(cursors, FINISHED_END):
        return False
    slot = number & _SLOT_MASK
    if not lookahead.is_read[slot] or compare_key(lookahead.rows[slot], rows[0], rows[0].source):
        return False
    rows[0] = lookahead.rows[slot]
    return True


@compile_kernel
def run_lookahead_job(lookahead: Lookahead) -> None:
    """Search for the submitted keys, after closing the files of an earlier file set."""
    header, cursors, start_ns = lookahead.header[0], lookahead.cursors, read_monotonic_ns()
    first_valid = load_acquire(cursors, FIRST_VALID)
    if header.opened_first_valid != first_valid:
        header.opened_first_valid = first_valid
        close_open_files(lookahead.searcher.cache)
    for number in range(cursors[FINISHED_END], load_acquire(cursors, SUBMITTED_END)):
        slot = number & _SLOT_MASK
        if number >= first_valid:
            data = view_bytes(lookahead.rows[slot : slot + 1])
            lookahead.is_read[slot] = call_stage(lookahead.stages, 0, data, header.index_address)
            header.row_count += lookahead.is_read[slot]
        store_release(cursors, FINISHED_END, number + 1)
    header.elapsed_ns += read_monotonic_ns() - start_ns


@compile_kernel
def serve_lookahead(lookahead: Lookahead) -> None:
    """Run a job for each post of the semaphore, until IS_STOPPING is set."""
    while load_acquire(lookahead.cursors, IS_STOPPING) == 0:
        # A signal interrupts the wait.
        if wait_for_semaphore(get_address(lookahead.header[0])) == 0:
            run_lookahead_job(lookahead)
