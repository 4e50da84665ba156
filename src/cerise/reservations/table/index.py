"""Finds and inserts shift rows. A row's key is its ID, its site and its source region."""

from enum import IntEnum
from typing import Any

import numpy as np

from cerise.errors import StorageError
from cerise.jit import (
    compile_cold_subroutine,
    compile_kernel,
    compile_loop_kernel,
    compile_subroutine,
)
from cerise.protocol.codes import NO_DIRECTION, Status
from cerise.protocol.records import BOOKING_FIELDS, KEY_FIELDS, Records
from cerise.reservations.table.layout import ID_TIME_WORD_COUNT, Key, State, Table
from cerise.reservations.table.memory import (
    Record,
    call_address,
    clear_record,
    copy_prefix,
    create_record_cast,
    get_address,
    get_record_at,
    load_uint32,
    mix_word,
    prefetch,
    prefetch_address,
    prefetch_record,
)
from cerise.reservations.table.shifts import (
    get_id_time_ms,
    get_last_timestamp,
    is_forgotten,
    is_open,
)

view_as_booking = create_record_cast(np.dtype(BOOKING_FIELDS))
view_as_key = create_record_cast(np.dtype(KEY_FIELDS))
_PREFETCH_DISTANCE = 8
# Half of these are used at a million new rows a second.
_SLOTS_PER_MS = 2048
# The IDs of one millisecond start in this many slots, which is twice the largest batch.
_HOME_SLOT_COUNT = 8192
BUCKET_SLOT_COUNT = 8


class StoreCall(IntEnum):
    """The rare steps that a kernel leaves to the ShiftStore."""

    # Fill the live row at this index from the files.
    READ_ROW = 0
    # Keep the record at this address for the settlement totals.
    RECORD_SUPERSEDED_ROW = 1
    IMPORT_TOTAL = 2
    RECORD_SUPERSEDED_ACCEPTANCE = 3
    # IMPORT_TOTAL in a region that has lost no rows, whatever the sender has forgotten.
    IMPORT_TOTAL_WITHOUT_LOSS = 4


class StoreResult(IntEnum):
    # The file may be intact. ctypes also returns this if the callback has raised an exception.
    UNREADABLE = 0
    DONE = 1
    # The file has been set aside.
    DAMAGED = 2


@compile_subroutine
def call_store(table: Table, call: int, argument: Any) -> None:
    result = call_address(table.header[0].callback_address, call, argument)
    if result == StoreResult.DAMAGED:
        raise StorageError("a sealed file is damaged; the replica restores it from a peer on start")
    if result != StoreResult.DONE:
        raise OSError("a sealed file cannot be read")


@compile_subroutine
def is_newer(row: Record, other: Record) -> Any:
    """Compare two copies of a shift. Only the live table has a current undecided one."""
    version = (row.status == Status.PENDING, get_last_timestamp(row), row.revision)
    return version > (other.status == Status.PENDING, get_last_timestamp(other), other.revision)


@compile_subroutine
def compare_key(row: Record, key: Record, source: int) -> Any:
    """Return a negative number, 0 or a positive number as `row` sorts before, at or after `key`."""
    if row.id_high != key.id_high:
        return -1 if row.id_high < key.id_high else 1
    if row.id_low != key.id_low:
        return -1 if row.id_low < key.id_low else 1
    if row.site_key != key.site_key:
        return -1 if row.site_key < key.site_key else 1
    return np.int64(row.source) - np.int64(source)


@compile_subroutine
def hash_key(seed: Any, key: Record) -> Any:
    """Leaves out the source: at most one key for each region can collide on that account."""
    return mix_word(mix_word(mix_word(seed, key.id_high), key.id_low), key.site_key)


@compile_subroutine
def may_be_stored(table: Table, key: Record) -> Any:
    """Return False if the key's ID is later than every ID of the frozen tables and the files."""
    return get_id_time_ms(key) <= table.header[0].max_stored_id_time_ms


@compile_subroutine
def count_later_filters(table: Table, key: Record) -> int:
    """Return how many of the leading filters have an ID as late as the key's."""
    low, high = 0, len(table.filters)
    while low < high:
        middle = (low + high) >> 1
        if get_id_time_ms(key) <= table.filters[middle].max_id_time_ms:
            low = middle + 1
        else:
            high = middle
    return low


@compile_subroutine
def _locate_id_time(key: Record) -> tuple[Any, Any]:
    """Return the index and the bit of the key's word in `Table.id_times`."""
    return get_id_time_ms(key) >> 5 & ID_TIME_WORD_COUNT - 1, 1 << (get_id_time_ms(key) & 31)


@compile_subroutine
def may_have_key(frozen: Record, key: Record) -> Any:
    """Return False if no ID of a frozen table is from the key's millisecond.

    Every table has some old shifts, so its range of times excludes few keys.
    """
    word_index, bit = _locate_id_time(key)
    return (
        frozen.min_id_time_ms <= get_id_time_ms(key) <= frozen.max_id_time_ms
        and load_uint32(frozen.id_times_address + 4 * word_index) & bit != 0
    )


@compile_subroutine
def compute_home_index(key: Record, digest: Any) -> Any:
    """Return the key's first slot, modulo the slot count. IDs of similar times get close slots.

    The keys of an entry then share a few pages. With slots that are spread over the whole table,
    each lookup would miss the TLB, which prefetching does not hide (journal/leader-cost.md).
    """
    return get_id_time_ms(key) * _SLOTS_PER_MS + (np.int64(digest) & (_HOME_SLOT_COUNT - 1))


@compile_subroutine
def _probe(
    table: Table,
    rows_address: Any,
    slots_address: Any,
    slot_count: int,
    seed: Any,
    key: Record,
    source: int,
) -> Record:
    """Return the slot that holds `key`, or the empty slot for it.

    A client chooses the times of its IDs, and so can fill a range of buckets. The bucket after a
    full one is therefore a secret, odd number of buckets away.
    """
    digest = hash_key(seed, key)
    fingerprint = np.uint32(digest >> np.uint64(32))
    first_index = compute_home_index(key, digest)
    while True:
        for offset in range(BUCKET_SLOT_COUNT):
            slot = get_record_at(
                table.slots, slots_address, (first_index ^ offset) & (slot_count - 1)
            )
            if slot.row_number == 0:
                return slot
            if slot.fingerprint == fingerprint:
                row = get_record_at(table.rows, rows_address, np.int64(slot.row_number) - 1)
                if compare_key(row, key, source) == 0:
                    return slot
        first_index += (np.int64(fingerprint) | 1) * BUCKET_SLOT_COUNT


@compile_subroutine
def _probe_live(table: Table, key: Record, source: int) -> Record:
    rows_address = np.int64(table.rows.ctypes.data)
    slots_address = np.int64(table.slots.ctypes.data)
    seed = table.header[0].hash_seed
    return _probe(table, rows_address, slots_address, len(table.slots), seed, key, source)


@compile_subroutine
def find_live_row(table: Table, key: Record, source: Any) -> Any:
    """Return the index of the live row with this key, or -1. Every PENDING shift has one."""
    return np.int64(_probe_live(table, key, source).row_number) - 1


@compile_subroutine
def allocate_row(table: Table, key: Record, source: Any) -> Any:
    """Return the index of the live row for `key`, appending an uninitialized one if necessary."""
    slot = _probe_live(table, key, source)
    if slot.row_number == 0:
        header = table.header[0]
        if header.row_count == len(table.rows):
            raise OverflowError("the shift table is full")
        header.row_count += 1
        header.min_id_time_ms = min(header.min_id_time_ms, get_id_time_ms(key))
        header.max_id_time_ms = max(header.max_id_time_ms, get_id_time_ms(key))
        word_index, bit = _locate_id_time(key)
        table.id_times[word_index] |= bit
        slot.row_number = header.row_count
        slot.fingerprint = hash_key(header.hash_seed, key) >> np.uint64(32)
        later_index = header.row_count + _PREFETCH_DISTANCE
        prefetch_record(get_record_at(table.rows, np.int64(table.rows.ctypes.data), later_index))
    return np.int64(slot.row_number) - 1


@compile_subroutine
def _hash_for_filter(slot_count: Any, seed: Any, key: Record) -> tuple[Any, Any]:
    """Return the index of the key's first slot, and the key's fingerprint."""
    digest = mix_word(hash_key(seed, key), 0)
    fingerprint = np.uint32(digest >> np.uint64(32)) | np.uint32(1)
    return (np.int64(digest) & 0xFFFFFFFF) * slot_count >> 32, fingerprint


@compile_subroutine
def prefetch_filter(address: Any, slot_count: Any, seed: Any, key: Record) -> None:
    prefetch_address(address + 4 * _hash_for_filter(slot_count, seed, key)[0])


@compile_subroutine
def _probe_filter(address: Any, slot_count: Any, seed: Any, key: Record) -> tuple[Any, Any]:
    """Return the index of the key's slot, which may be empty, and the key's fingerprint."""
    slot_index, fingerprint = _hash_for_filter(slot_count, seed, key)
    while True:
        found = load_uint32(address + 4 * slot_index)
        if found == 0 or found == fingerprint:
            return slot_index, fingerprint
        slot_index = slot_index + 1 if slot_index + 1 < slot_count else 0


@compile_subroutine
def is_in_filter(address: Any, slot_count: Any, seed: Any, key: Record) -> Any:
    """Return False if the key was never added."""
    return load_uint32(address + 4 * _probe_filter(address, slot_count, seed, key)[0]) != 0


@compile_kernel
def add_to_filter(fingerprints: Any, seed: int, rows: Records, row_indexes: Any) -> None:
    address = np.int64(fingerprints.ctypes.data)
    for position, row_index in enumerate(row_indexes):
        prefetch(rows[row_indexes[min(position + 4 * _PREFETCH_DISTANCE, len(row_indexes) - 1)]])
        later_row = rows[row_indexes[min(position + 2 * _PREFETCH_DISTANCE, len(row_indexes) - 1)]]
        prefetch_filter(address, len(fingerprints), seed, later_row)
        slot_index, fingerprint = _probe_filter(address, len(fingerprints), seed, rows[row_index])
        fingerprints[slot_index] = fingerprint


@compile_subroutine
def is_in_filter_range(table: Table, filter_index: int, key: Record) -> Any:
    return filter_index < len(table.filters) and (
        table.filters[filter_index].min_id_time_ms
        <= get_id_time_ms(key)
        <= table.filters[filter_index].max_id_time_ms
    )


@compile_subroutine
def _may_be_in_filter(table: Table, filter_index: int, key: Record, min_timestamp: int) -> Any:
    if not is_in_filter_range(table, filter_index, key):
        return False
    each = table.filters[filter_index]
    return each.sealed_timestamp >= min_timestamp and is_in_filter(
        each.slots_address, each.slot_count, each.hash_seed, key
    )


@compile_subroutine
def may_be_in_file(table: Table, key: Record, min_timestamp: int) -> bool:
    """Return False if no file that was sealed at `min_timestamp` or later has the key."""
    header, id_time_ms = table.header[0], get_id_time_ms(key)
    if (
        id_time_ms <= header.max_unfiltered_id_time_ms
        and min_timestamp <= header.max_unfiltered_timestamp
    ):
        return True
    if min_timestamp > header.max_sealed_timestamp:
        return False
    if _may_be_in_filter(table, header.last_filter_index, key, min_timestamp):
        return True
    # The file in which a shift was first sealed is among the earliest that can have it.
    for filter_index in range(count_later_filters(table, key) - 1, -1, -1):
        if _may_be_in_filter(table, filter_index, key, min_timestamp):
            header.last_filter_index = filter_index
            return True
    header.last_filter_index = len(table.filters)
    return False


@compile_subroutine
def find_frozen_row(table: Table, key: Record, source: Any, include_sealed: bool) -> Any:
    """Return the address of the newest frozen row, or 0, for a key that has no live row."""
    address = 0
    for frozen in table.frozen_tables:
        if (include_sealed or not frozen.is_sealed) and may_have_key(frozen, key):
            slot = _probe(
                table,
                frozen.rows_address,
                frozen.slots_address,
                frozen.slot_count,
                frozen.hash_seed,
                key,
                source,
            )
            if slot.row_number == 0:
                continue
            row = get_record_at(table.rows, frozen.rows_address, np.int64(slot.row_number) - 1)
            # An undecided row was carried into the next table.
            if row.status != Status.PENDING and (
                address == 0 or is_newer(row, get_record_at(table.rows, address, 0))
            ):
                address = get_address(row)
    return address


@compile_subroutine
def clear_row(row: Record, key: Record, source: Any) -> None:
    """Make `row` one without a status, which stands for an unknown shift."""
    clear_record(row)
    row.id_high, row.id_low, row.site_key, row.source = (
        key.id_high,
        key.id_low,
        key.site_key,
        source,
    )


@compile_subroutine
def _hash_row(table: Table, row_index: Any) -> Any:
    digest = np.uint64(table.header[0].hash_seed)
    for word in table.rows[row_index : row_index + 1].view(np.uint64):
        digest = mix_word(digest, word)
    return np.int64(digest) | 1


@compile_subroutine
def mark_as_stored(table: Table, row_index: Any) -> None:
    """Note that a frozen table or a file has the live row as it is now."""
    table.stored_digests[row_index] = _hash_row(table, row_index)


@compile_kernel
def list_unchanged_rows(table: Table) -> Any:
    """Return the indexes of the settled rows that are as `mark_as_stored` found them."""
    indexes, count = np.empty(table.header[0].row_count, np.int64), 0
    for index in range(len(indexes)):
        digest = table.stored_digests[index]
        if digest != 0 and not is_open(table.rows[index]) and digest == _hash_row(table, index):
            indexes[count] = index
            count += 1
    return indexes[:count]


@compile_cold_subroutine
def _load_stored_row(table: Table, key: Key, source: Any) -> Any:
    address = find_frozen_row(table, key, source, True)
    if address == 0 and not may_be_in_file(table, key, 0):
        return -1
    row_index = allocate_row(table, key, source)
    if address != 0:
        table.rows[row_index] = get_record_at(table.rows, address, 0)
    else:
        clear_row(table.rows[row_index], key, source)
        call_store(table, StoreCall.READ_ROW.value, row_index)
    mark_as_stored(table, row_index)
    return row_index


@compile_subroutine
def load_row(state: State, key: Record, source: Any) -> Any:
    """Return the index of the shift's live row, or -1 if it is unseen or forgotten.

    A stored shift is copied into the live table, where it can change. That waits for the disk only
    if the entry did not carry the row (`residency.py`).
    """
    table, registers = state.table, state.registers[0]
    row_index = find_live_row(table, key, source)
    if row_index < 0 and may_be_stored(table, key):
        fields = Key(np.uint64(key.id_high), np.uint64(key.id_low), np.uint32(key.site_key))
        row_index = _load_stored_row(table, fields, np.int64(source))
    if row_index < 0 or table.rows[row_index].status == 0:
        return -1
    shift = table.rows[row_index]
    if is_forgotten(shift, registers.refusal_floor_ms, registers.retention_floor_interval):
        return -1
    return row_index


@compile_subroutine
def initialize_shift(shift: Record, operation: Record, source: int) -> None:
    """Give a row or an answer the key and booking of `operation`, with no status and no route."""
    clear_record(shift)
    copy_prefix(shift, view_as_booking(operation))
    shift.source = source
    shift.route[:] = NO_DIRECTION
    shift.limiting_direction = NO_DIRECTION


@compile_subroutine
def insert_row(table: Table, operation: Record, source: int) -> Record:
    """Return a new row, initialized from a request or message."""
    row = table.rows[allocate_row(table, operation, source)]
    initialize_shift(row, operation, source)
    return row


@compile_loop_kernel
def find_carried_rows(rows: Records, max_decided_count: int, indexes: Any) -> tuple[int, int]:
    """Fill `indexes`, last first, with the PENDING rows and the last of the other open rows.

    Return their count, and the index from which they include every open row.
    """
    count = decided_count = carried_index = 0
    for index in range(len(rows) - 1, -1, -1):
        if count == len(indexes):
            break
        prefetch_record(rows[max(index - 4 * _PREFETCH_DISTANCE, 0)])
        if rows[index].status != Status.PENDING:
            if carried_index > 0 or not is_open(rows[index]):
                continue
            if decided_count == max_decided_count:
                carried_index = index + 1
                continue
            decided_count += 1
        indexes[count] = index
        count += 1
    return count, carried_index


@compile_loop_kernel
def insert_rows(table: Table, rows: Records, indexes: Any) -> None:
    seed, last_position = table.header[0].hash_seed, len(indexes) - 1
    for position, index in enumerate(indexes):
        prefetch_record(rows[indexes[min(position + 2 * _PREFETCH_DISTANCE, last_position)]])
        later_row = rows[indexes[min(position + _PREFETCH_DISTANCE, last_position)]]
        home_index = compute_home_index(later_row, hash_key(seed, later_row))
        prefetch(table.slots[home_index & (len(table.slots) - 1)])
        table.rows[allocate_row(table, rows[index], rows[index].source)] = rows[index]
