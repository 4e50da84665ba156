"""Finds the rows that operations need from sealed files, and hands them to the live table.

A key is cold if only a file may have its row. The leader reads such rows, as of
some timestamp, and puts them into an entry. Loading them changes no replicated state: it only
spares `load_row` the disk. A row without a status stands for a key that no file has.
"""

from typing import Any

import numpy as np
from numpy.typing import NDArray

from cerise.jit import compile_loop_kernel, compile_subroutine
from cerise.protocol.codes import Kind, Status
from cerise.protocol.records import Records
from cerise.reservations.table.index import (
    allocate_row,
    clear_row,
    find_frozen_row,
    find_live_row,
    may_be_in_file,
    may_be_stored,
)
from cerise.reservations.table.layout import Key, Table
from cerise.reservations.table.memory import Record, get_record_at
from cerise.reservations.table.prefetching import prefetch_lookups, prefetch_stored_lookups
from cerise.reservations.table.shifts import (
    count_hops,
    get_id_time_ms,
    get_last_timestamp,
    has_waiter,
    is_open,
    is_paired,
)


@compile_subroutine
def _is_warm(table: Table, key: Record, source: int, warm_timestamp: int) -> Any:
    """Return whether every replica can be expected to have the key's row in memory."""
    if find_live_row(table, key, source) >= 0:
        return True
    address = find_frozen_row(table, key, source, True)
    return address != 0 and (
        get_last_timestamp(get_record_at(table.rows, address, 0)) > warm_timestamp
        or find_frozen_row(table, key, source, False) != 0
    )


@compile_subroutine
def _add_key_if_cold(
    table: Table, warm_timestamp: int, key: Record, source: Any, rows: Records, count: Any
) -> Any:
    if (
        may_be_stored(table, key)
        and not _is_warm(table, key, source, warm_timestamp)
        and may_be_in_file(table, key, 0)
    ):
        clear_row(rows[count], key, source)
        return count + 1
    return count


@compile_subroutine
def _add_pair_if_cold(
    table: Table, warm_timestamp: int, row: Record, rows: Records, count: Any
) -> Any:
    """A change of a paired shift is booked with the row of the other one (`capacity/ledger.py`)."""
    if not is_paired(row):
        return count
    key = Key(row.paired_id_high, row.paired_id_low, row.site_key)
    return _add_key_if_cold(table, warm_timestamp, key, np.int64(row.source), rows, count)


@compile_subroutine
def _add_if_cold(
    table: Table, warm_timestamp: int, key: Record, source: int, rows: Records, count: Any
) -> Any:
    """Add at most one row: the key's, or else that of the shift which is paired with it."""
    if not may_be_stored(table, key):
        return count
    row_index = find_live_row(table, key, source)
    if row_index >= 0:
        return _add_pair_if_cold(table, warm_timestamp, table.rows[row_index], rows, count)
    if _add_key_if_cold(table, warm_timestamp, key, source, rows, count) > count:
        return count + 1
    address = find_frozen_row(table, key, source, True)
    if address == 0:
        return count
    row = get_record_at(table.rows, address, 0)
    return _add_pair_if_cold(table, warm_timestamp, row, rows, count)


@compile_loop_kernel
def find_cold_pairs(
    table: Table, warm_timestamp: int, read_rows: Records, rows: Records, indexes: NDArray[np.int64]
) -> int:
    """Like `find_cold_keys`, for the shifts paired with `read_rows`. Record the latter's index."""
    count = 0
    for index, row in enumerate(read_rows):
        indexes[count] = index
        count = _add_pair_if_cold(table, warm_timestamp, row, rows, count)
    return count


@compile_loop_kernel
def find_cold_keys(
    table: Table, warm_timestamp: int, keys: Records, source: int, rows: Records
) -> int:
    """Put a row without a status into `rows` for each cold key, and return their count."""
    count = 0
    for key in keys:
        count = _add_if_cold(table, warm_timestamp, key, source, rows, count)
    return count


@compile_loop_kernel
def find_cold_messages(
    table: Table,
    warm_timestamp: int,
    messages: Records,
    peer: int,
    region: int,
    rows: Records,
    message_indexes: NDArray[np.int64],
) -> int:
    """Like `find_cold_requests`, for the messages of `peer` to `region`."""
    count = 0
    for index, message in enumerate(messages):
        prefetch_stored_lookups(table, messages, index)
        if message.kind == Kind.VOTE or message.kind >= Kind.RESEND_FINISHED:
            continue
        source = peer if message.kind < Kind.VOTE else region
        message_indexes[count] = message_indexes[count + 1] = index
        count = _add_if_cold(table, warm_timestamp, message, source, rows, count)
        # A replaced shift lends its line to a PREPARE or RESTORE, and is ended by a report.
        terms = messages[max(index - 1, 0)]
        may_pair = message.kind == Kind.PREPARE or message.kind == Kind.RESTORE
        is_transit = may_pair and message.destination != region
        if terms.kind == Kind.TERMS and terms.id_high != 0 and (is_transit or source == region):
            count = _add_if_cold(table, warm_timestamp, terms, source, rows, count)
    return count


@compile_loop_kernel
def find_cold_requests(
    table: Table,
    warm_timestamp: int,
    requests: Records,
    region: int,
    rows: Records,
    request_indexes: NDArray[np.int64],
) -> int:
    """Like `find_cold_keys`, also for replaced shifts. Record the request of each row."""
    count = 0
    for request_index, request in enumerate(requests):
        prefetch_stored_lookups(table, requests, request_index)
        request_indexes[count] = request_indexes[count + 1] = request_index
        count = _add_if_cold(table, warm_timestamp, request, region, rows, count)
        if request.replaced_id_high != 0:
            key = Key(request.replaced_id_high, request.replaced_id_low, request.site_key)
            count = _add_if_cold(table, warm_timestamp, key, region, rows, count)
    return count


@compile_loop_kernel
def mark_reads(
    requests: Records,
    rows: Records,
    request_indexes: NDArray[np.int64],
    admission_floor_ms: int,
    is_read: NDArray[np.bool_],
) -> None:
    """Set `is_read` for each request that its own row shows to change nothing."""
    for index, row in enumerate(rows):
        request = requests[request_indexes[index]]
        if request.id_high != row.id_high or request.id_low != row.id_low:
            continue
        if row.status == 0:
            is_read[request_indexes[index]] = get_id_time_ms(row) < admission_floor_ms
        elif request.kind == Kind.LOOKUP or request.kind == Kind.RESERVE:
            is_read[request_indexes[index]] = not has_waiter(row)
        else:
            is_read[request_indexes[index]] = not is_open(row) and row.status != Status.ACCEPTED


@compile_loop_kernel
def load_stored_rows(table: Table, rows: Records, read_timestamp: int) -> None:
    """Copy those of `rows` that cannot have changed since `read_timestamp` into the live table."""
    for index, row in enumerate(rows):
        prefetch_lookups(table, rows, index)
        source = np.int64(row.source)
        if (
            find_live_row(table, row, source) < 0
            and find_frozen_row(table, row, source, True) == 0
            and not may_be_in_file(table, row, read_timestamp)
        ):
            table.rows[allocate_row(table, row, source)] = row


@compile_loop_kernel
def refresh_rows(table: Table, rows: Records, read_timestamp: int) -> bool:
    """Update `rows`, which were read at `read_timestamp`. Return False if that needs a file."""
    for index, row in enumerate(rows):
        source = np.int64(row.source)
        row_index = find_live_row(table, row, source)
        address = 0 if row_index >= 0 else find_frozen_row(table, row, source, True)
        if row_index >= 0:
            rows[index] = table.rows[row_index]
        elif address != 0:
            rows[index] = get_record_at(table.rows, address, 0)
        elif may_be_in_file(table, row, read_timestamp):
            return False
    return True


@compile_loop_kernel
def retain_unreleased(table: Table, rows: Records, importers: Any, unreachable_mask: int) -> int:
    """Keep the rows whose cancellation reachable regions still work on. Return their count."""
    count = 0
    for index, row in enumerate(rows):
        row_index = find_live_row(table, row, np.int64(row.source))
        is_awaited = row_index < 0 or table.rows[row_index].status == Status.CANCELLING
        for hop in range(count_hops(row.route)):
            is_awaited &= unreachable_mask >> importers[row.route[hop]] & 1 == 0
        if is_awaited:
            rows[count] = rows[index]
            count += 1
    return count
