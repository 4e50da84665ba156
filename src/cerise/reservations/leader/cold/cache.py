"""Gets one cold row: from the lookahead, from an earlier read, on the event loop or on a thread.

The loop reads only pages that are in memory, within a budget. journal/cold-shifts.md has the
measurements.
"""

from typing import Any

import numpy as np

from cerise.jit import compile_cold_subroutine, compile_subroutine
from cerise.native.buffers import view_bytes
from cerise.native.clocks import read_monotonic_ns
from cerise.native.stages import call_stage
from cerise.protocol.records import Records
from cerise.reservations.leader.cold.lanes import count_queued_reads, queue_read
from cerise.reservations.leader.cold.layout import (
    FAILED,
    ON_LOOP,
    ON_THREAD,
    POSTPONED,
    READ_SLOT_COUNT,
    READING,
    READY,
    SITE_BUCKET_COUNT,
    Cold,
    RowReads,
)
from cerise.reservations.leader.cold.lookahead import copy_found_row
from cerise.reservations.table.index import compare_key, hash_key, may_be_in_file
from cerise.reservations.table.layout import State
from cerise.reservations.table.memory import Record, mix_word

_SLOT_MASK = READ_SLOT_COUNT - 1
_MAX_QUEUED_COUNT = 4096
# A failed read is repeated after this time, in which its file may have been repaired.
_RETRY_SECONDS = 0.1
# An operation asks for its rows at every tick, so no operation awaits a row that is unused longer.
_UNUSED_SECONDS = 1.0
# The event loop earns one read budget in this time, and saves up to this many for a large batch.
_BUDGET_SECONDS = 0.002
_BURST_BUDGET_COUNT = 5
# A token bucket for each site, so that a flood does not use up the event loop's budget: one row in
# this time, and a burst of 1,000.
_SITE_ROW_SECONDS = 0.001
_SITE_BURST_SECONDS = 1.0


@compile_subroutine
def advance_time(cold: Cold, now: float) -> None:
    header = cold.header[0]
    earned_cost = header.read_budget * max(now - header.now, 0.0) / _BUDGET_SECONDS
    header.spent_cost, header.now = max(header.spent_cost - earned_cost, 0.0), now


@compile_subroutine
def take_site_token(reads: RowReads, refill_times: Any, key: Record, now: float) -> Any:
    """Return False if the bucket in `refill_times` of the site of `key` is empty."""
    digest = mix_word(reads.header[0].hash_seed, key.site_key)
    bucket_index = np.int64(digest) & (SITE_BUCKET_COUNT - 1)
    refill_seconds = max(refill_times[bucket_index], now)
    if refill_seconds >= now + _SITE_BURST_SECONDS:
        return False
    refill_times[bucket_index] = refill_seconds + _SITE_ROW_SECONDS
    return True


@compile_subroutine
def _take_loop_token(cold: Cold, key: Record) -> Any:
    """Return whether the event loop may get a row for the site of `key`."""
    header, reads = cold.header[0], cold.reads
    has_budget = header.spent_cost < _BURST_BUDGET_COUNT * header.read_budget
    return has_budget and take_site_token(reads, reads.site_refill_seconds, key, header.now)


@compile_subroutine
def _get_bucket_index(reads: RowReads, key: Record) -> Any:
    return np.int64(hash_key(reads.header[0].hash_seed, key)) & (len(reads.buckets) - 1)


@compile_subroutine
def _find_slot(reads: RowReads, row: Record) -> Any:
    """Return the slot of the latest read of the key of `row`, or -1."""
    number = reads.buckets[_get_bucket_index(reads, row)]
    while number >= reads.header[0].next_number - READ_SLOT_COUNT:
        if compare_key(reads.rows[number & _SLOT_MASK], row, row.source) == 0:
            return number & _SLOT_MASK
        number = reads.reads[number & _SLOT_MASK].previous_number
    return -1


@compile_subroutine
def _link_next_slot(reads: RowReads, key: Record) -> Any:
    """Give the oldest slot the next number, in the bucket of `key`. Return that slot."""
    number, bucket_index = reads.header[0].next_number, _get_bucket_index(reads, key)
    reads.reads[number & _SLOT_MASK].previous_number = reads.buckets[bucket_index]
    reads.buckets[bucket_index] = number
    reads.header[0].next_number += 1
    return number & _SLOT_MASK


@compile_subroutine
def _allocate_slot(reads: RowReads, key: Record) -> Any:
    """Return the slot of the oldest finished read. Unfinished ones count as new."""
    while reads.reads[reads.header[0].next_number & _SLOT_MASK].state == READING:
        _link_next_slot(reads, reads.rows[reads.header[0].next_number & _SLOT_MASK])
    return _link_next_slot(reads, key)


@compile_subroutine
def _reuse_read(cold: Cold, state: State, slot: int) -> Any:
    """Return whether the read in `slot` still serves its key, which no table in memory has."""
    read, now = cold.reads.reads[slot], cold.header[0].now
    if read.state == FAILED:
        return now < read.used_seconds + _RETRY_SECONDS
    if not may_be_in_file(state.table, cold.reads.rows[slot], read.timestamp):
        read.timestamp = state.registers[0].timestamp
    elif read.state == READY and now > read.used_seconds + _UNUSED_SECONDS:
        return False
    # Otherwise a slow read could be repeated forever. Every replica checks the timestamp.
    read.used_seconds = now
    return True


@compile_subroutine
def _search_on_loop(cold: Cold, rows: Records) -> Any:
    reads, start_ns = cold.reads, read_monotonic_ns()
    header, cache_state = reads.header[0], reads.searcher.cache.state[0]
    cache_state.cost = 0
    is_read = call_stage(reads.stages, 0, view_bytes(rows), header.index_address) == 1
    cold.header[0].spent_cost += cache_state.cost
    header.loop_row_count += is_read
    header.loop_ns += read_monotonic_ns() - start_ns
    return is_read


@compile_cold_subroutine
def fetch_row(cold: Cold, state: State, rows: Records, permission: int) -> tuple[int, int]:
    """Fill `rows[0]`, whose key no table in memory has, or start its read as `permission` allows.

    Return the row's state and, if that is READY, the timestamp at which the row was current.
    """
    reads, row, timestamp = cold.reads, rows[0], state.registers[0].timestamp
    # A flood of one key must not pass either, although it needs no further read.
    if permission == ON_LOOP and not _take_loop_token(cold, row):
        return POSTPONED, 0
    if copy_found_row(reads, rows):
        return READY, timestamp
    slot = _find_slot(reads, row)
    if slot >= 0 and _reuse_read(cold, state, slot):
        rows[0] = reads.rows[slot]
        return reads.reads[slot].state, reads.reads[slot].timestamp
    may_search = permission == ON_LOOP or (permission & ON_LOOP and _take_loop_token(cold, row))
    is_read = may_search and _search_on_loop(cold, rows)
    may_queue = permission & ON_THREAD and count_queued_reads(reads) < _MAX_QUEUED_COUNT
    if not (is_read or may_queue):
        return POSTPONED, 0
    slot = slot if slot >= 0 else _allocate_slot(reads, row)
    read, reads.rows[slot] = reads.reads[slot], row
    read.state, read.timestamp = READY if is_read else READING, timestamp
    read.used_seconds = cold.header[0].now
    if not is_read:
        queue_read(reads, slot)
    return read.state, timestamp
