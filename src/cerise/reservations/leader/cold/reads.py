"""Finds the cold keys of operations, and attaches their rows to the open entry.

A key is cold unless every replica can be expected to have its row in memory, or no file has it.
"""

from typing import Any

import numpy as np

from cerise.jit import compile_cold_subroutine, compile_loop_kernel, compile_subroutine
from cerise.protocol.records import Records
from cerise.reservations.leader.cold.cache import advance_time, fetch_row
from cerise.reservations.leader.cold.lanes import (
    collect_jobs,
    count_queued_reads,
    has_finished_jobs,
    start_jobs,
)
from cerise.reservations.leader.cold.layout import (
    ANYWHERE,
    MAX_ENTRY_ROW_COUNT,
    NO_ROOM,
    READY,
    Cold,
)
from cerise.reservations.table.index import (
    clear_row,
    find_frozen_row,
    find_live_row,
    may_be_in_file,
    may_be_stored,
)
from cerise.reservations.table.layout import Key, State
from cerise.reservations.table.memory import Record, get_address, get_record_at
from cerise.reservations.table.scanning import MAX_INTEGER
from cerise.reservations.table.shifts import get_last_timestamp, is_paired


@compile_loop_kernel
def begin_entry(cold: Cold, now: float, max_row_count: int) -> None:
    """Open an entry that has room for `max_row_count` rows."""
    header = cold.header[0]
    advance_time(cold, now)
    header.row_count, header.max_row_count = 0, min(max_row_count, MAX_ENTRY_ROW_COUNT)
    header.read_timestamp, header.is_entry_due = MAX_INTEGER, 0
    if has_finished_jobs(cold.reads):
        collect_jobs(cold.reads, now)
        header.are_requests_due, header.due_peer_mask = 1, -1


@compile_loop_kernel
def end_entry(cold: Cold) -> tuple[int, int]:
    """Start the queued reads. Return the timestamp and the count of the `attached_rows`."""
    if count_queued_reads(cold.reads) > 0:
        start_jobs(cold.reads)
    return cold.header[0].read_timestamp, cold.header[0].row_count


@compile_loop_kernel
def is_entry_due(cold: Cold) -> bool:
    """Return whether an operation may have become ready since the last entry began."""
    return bool(cold.header[0].is_entry_due != 0 or has_finished_jobs(cold.reads))


@compile_subroutine
def _find_row_in_memory(cold: Cold, state: State, key: Key, source: int) -> tuple[Any, Any]:
    """Return the address of the key's row or 0, and whether every replica should have it too."""
    table = state.table
    row_index = find_live_row(table, key, source)
    if row_index >= 0:
        return get_address(table.rows[row_index]), True
    address = find_frozen_row(table, key, source, True)
    warm_timestamp = state.registers[0].timestamp - cold.header[0].warm_period
    return address, address != 0 and (
        get_last_timestamp(get_record_at(table.rows, address, 0)) > warm_timestamp
        or find_frozen_row(table, key, source, False) != 0
    )


@compile_cold_subroutine
def _attach_row(
    cold: Cold, state: State, key: Key, source: int, permission: int
) -> tuple[int, int]:
    """Attach the key's row if it is cold. Return its state, and its address if known or else 0."""
    header, (address, is_warm) = cold.header[0], _find_row_in_memory(cold, state, key, source)
    if is_warm or (address == 0 and not may_be_in_file(state.table, key, 0)):
        return READY, address
    if header.row_count >= header.max_row_count:
        header.is_entry_due = 1
        return NO_ROOM, 0
    rows = cold.attached_rows[header.row_count : header.row_count + 1]
    timestamp = state.registers[0].timestamp
    if address != 0:
        rows[0] = get_record_at(rows, address, 0)
    else:
        clear_row(rows[0], key, source)
        row_state, timestamp = fetch_row(cold, state, rows, permission)
        if row_state != READY:
            return row_state, 0
    header.row_count += 1
    header.read_timestamp = min(header.read_timestamp, timestamp)
    return READY, get_address(rows[0])


@compile_subroutine
def attach_shift(cold: Cold, state: State, key: Record, source: Any, permission: Any) -> Any:
    """Attach the cold rows of a shift and of its paired shift, and return their highest state.

    The caller restores `row_count` if the operation does not enter the entry.
    """
    if not may_be_stored(state.table, key):
        return READY
    own_key, source = Key(key.id_high, key.id_low, key.site_key), np.int64(source)
    row_state, address = _attach_row(cold, state, own_key, source, permission)
    row = get_record_at(cold.attached_rows, address, 0)
    if address != 0 and is_paired(row):
        # A change of a paired shift is booked with the row of the other one (`ledger.py`).
        paired_key = Key(row.paired_id_high, row.paired_id_low, row.site_key)
        row_state, _ = _attach_row(cold, state, paired_key, source, permission)
    return row_state


@compile_loop_kernel
def attach_key_rows(cold: Cold, state: State, keys: Records, source: int) -> bool:
    """Attach the cold rows of all `keys`, or else start their reads and return False."""
    row_count, highest_state = cold.header[0].row_count, READY
    for key in keys:
        highest_state = max(highest_state, attach_shift(cold, state, key, source, ANYWHERE))
    if highest_state != READY:
        cold.header[0].row_count = row_count
    return bool(highest_state == READY)
