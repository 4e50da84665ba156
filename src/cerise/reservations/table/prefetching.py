"""Prefetches the hash slots and rows that a loop over records is about to look up.

A lookup has two dependent cache misses, which take longer than the rest of its operation. So slots
are prefetched two blocks of records ahead, and rows one block ahead (journal/leader-cost.md).
Nothing here changes any state.
"""

from typing import Any

import numpy as np

from cerise.jit import compile_cold_subroutine, compile_subroutine
from cerise.protocol.records import Records
from cerise.reservations.table.index import (
    compute_home_index,
    count_later_filters,
    hash_key,
    is_in_filter_range,
    may_be_stored,
    may_have_key,
    prefetch_filter,
)
from cerise.reservations.table.layout import Table
from cerise.reservations.table.memory import Record, get_record_at, prefetch, prefetch_record
from cerise.reservations.table.shifts import get_id_time_ms

BLOCK_SIZE = 8
_PREFETCHED_PROBE_COUNT = 4
_MAX_PREFETCHED_FILTER_COUNT = 16


@compile_subroutine
def get_prefetch_ranges(key_index: int, key_count: int) -> tuple[Any, Any]:
    """Return the keys whose slots, and those whose rows, are due as a block starts."""
    slots_end, rows_end = key_index + 3 * BLOCK_SIZE, key_index + 2 * BLOCK_SIZE
    return (
        range(rows_end if key_index > 0 else 0, min(slots_end, key_count)),
        range(rows_end - BLOCK_SIZE if key_index > 0 else 0, min(rows_end, key_count)),
    )


@compile_subroutine
def _get_slot(table: Table, slots_address: Any, slot_count: Any, slot_index: Any) -> Record:
    return get_record_at(table.slots, slots_address, slot_index & (slot_count - 1))


@compile_subroutine
def _prefetch_slot(
    table: Table, slots_address: Any, slot_count: Any, seed: Any, key: Record
) -> None:
    home_index = compute_home_index(key, hash_key(seed, key))
    prefetch(_get_slot(table, slots_address, slot_count, home_index))


@compile_subroutine
def _prefetch_row(
    table: Table, rows_address: Any, slots_address: Any, slot_count: Any, seed: Any, key: Record
) -> Any:
    """Prefetch a row that one of the key's first slots matches. Return whether there is one."""
    digest = hash_key(seed, key)
    for offset in range(_PREFETCHED_PROBE_COUNT):
        slot = _get_slot(table, slots_address, slot_count, compute_home_index(key, digest) ^ offset)
        if slot.fingerprint == np.uint32(digest >> np.uint64(32)):
            prefetch_record(get_record_at(table.rows, rows_address, np.int64(slot.row_number) - 1))
            return True
    return False


@compile_subroutine
def prefetch_slots(table: Table, key: Record) -> None:
    """Prefetch the key's slot in each table in memory that may have it."""
    slots_address = np.int64(table.slots.ctypes.data)
    _prefetch_slot(table, slots_address, len(table.slots), table.header[0].hash_seed, key)
    if not may_be_stored(table, key):
        return
    for frozen in table.frozen_tables:
        if may_have_key(frozen, key):
            _prefetch_slot(table, frozen.slots_address, frozen.slot_count, frozen.hash_seed, key)


@compile_subroutine
def prefetch_rows(table: Table, key: Record) -> Any:
    """Prefetch the key's live row, or else its frozen rows. Return whether it seems to have any."""
    rows_address, slots_address = (
        np.int64(table.rows.ctypes.data),
        np.int64(table.slots.ctypes.data),
    )
    seed = table.header[0].hash_seed
    if _prefetch_row(table, rows_address, slots_address, len(table.slots), seed, key):
        return True
    if not may_be_stored(table, key):
        return False
    has_row = False
    for frozen in table.frozen_tables:
        if may_have_key(frozen, key):
            has_row |= _prefetch_row(
                table,
                frozen.rows_address,
                frozen.slots_address,
                frozen.slot_count,
                frozen.hash_seed,
                key,
            )
    return has_row


@compile_subroutine
def _prefetch_filters(table: Table, key: Record) -> None:
    """Prefetch the filters that `may_be_in_file` probes if the key is like the last one."""
    header = table.header[0]
    if get_id_time_ms(key) <= header.max_unfiltered_id_time_ms:
        return
    start, end = header.last_filter_index + 0, header.last_filter_index + 1
    if not is_in_filter_range(table, start, key):
        end = count_later_filters(table, key)
        start = max(end - (2 if start < len(table.filters) else _MAX_PREFETCHED_FILTER_COUNT), 0)
    for each in table.filters[start:end]:
        if each.min_id_time_ms <= get_id_time_ms(key):
            prefetch_filter(each.slots_address, each.slot_count, each.hash_seed, key)


@compile_cold_subroutine
def _prefetch_block(table: Table, keys: Records, key_index: int) -> None:
    slot_indexes, row_indexes = get_prefetch_ranges(key_index, len(keys))
    for index in slot_indexes:
        prefetch_slots(table, keys[index])
    for index in row_indexes:
        key = keys[index]
        if not prefetch_rows(table, key) and may_be_stored(table, key):
            _prefetch_filters(table, key)


@compile_subroutine
def prefetch_lookups(table: Table, keys: Records, key_index: int) -> None:
    """Call before looking up each of `keys` in turn."""
    if key_index % BLOCK_SIZE == 0:
        _prefetch_block(table, keys, key_index)


@compile_cold_subroutine
def _prefetch_stored_block(table: Table, keys: Records, key_index: int) -> None:
    slot_indexes, row_indexes = get_prefetch_ranges(key_index, len(keys))
    for index in slot_indexes:
        if may_be_stored(table, keys[index]):
            prefetch_slots(table, keys[index])
    for index in row_indexes:
        key = keys[index]
        if may_be_stored(table, key) and not prefetch_rows(table, key):
            _prefetch_filters(table, key)


@compile_subroutine
def prefetch_stored_lookups(table: Table, keys: Records, key_index: int) -> None:
    """Like `prefetch_lookups`, for a loop that looks up only the keys that `may_be_stored`."""
    if key_index % BLOCK_SIZE == 0:
        _prefetch_stored_block(table, keys, key_index)
