"""Finds and inserts shift rows. A row's key is its ID, its site and its source region."""

from collections.abc import Callable
from typing import Any

import numpy as np

from cerise.jit import compile_loop_kernel, compile_subroutine
from cerise.protocol.codes import NO_DIRECTION
from cerise.protocol.records import BOOKING_FIELDS, Records
from cerise.reservations.kernels.layout import State, Table
from cerise.reservations.kernels.memory import (
    Record,
    clear_record,
    copy_prefix,
    create_record_cast,
    get_record_at,
    load_word,
    mix_word,
    prefetch,
)
from cerise.reservations.kernels.shifts import is_forgotten, is_open
from cerise.reservations.records import ROW_DTYPE

ROW_SIZE = ROW_DTYPE.itemsize
_WORD_COUNT = ROW_SIZE // 8
_TAG_WORD_INDEX = 4
_PREFETCH_DISTANCE = 8
_view_as_booking = create_record_cast(np.dtype(BOOKING_FIELDS))


@compile_subroutine
def compute_checksum(row: Record, seed: Any, row_index: int) -> Any:
    """Return the checksum that a sealed row stores in `tag`. It covers the row's position too."""
    digest = mix_word(seed, row_index)
    for word_index in range(_WORD_COUNT):
        word = load_word(row, word_index)
        digest = mix_word(digest, word >> np.uint64(32) if word_index == _TAG_WORD_INDEX else word)
    return np.uint32(digest & np.uint64(0xFFFFFFFF))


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
def _hash_key(seed: Any, key: Record) -> Any:
    """Leaves out the source: at most one key for each region can collide on that account."""
    return mix_word(mix_word(mix_word(seed, key.id_high), key.id_low), key.site_key)


@compile_subroutine
def prefetch_slot(table: Table, keys: Records, key_index: int) -> None:
    """Start loading the hash slot of a later key. The cache miss would dominate its operation."""
    if key_index + _PREFETCH_DISTANCE < len(keys):
        digest = _hash_key(table.header[0].hash_seed, keys[key_index + _PREFETCH_DISTANCE])
        prefetch(table.slots[np.int64(digest) & (len(table.slots) - 1)])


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
    """Return the slot that holds `key`, or the empty slot for it with its fingerprint set."""
    digest = _hash_key(seed, key)
    fingerprint = np.uint32(digest >> np.uint64(32))
    slot_index = np.int64(digest) & (slot_count - 1)
    while True:
        slot = get_record_at(table.slots, slots_address, slot_index)
        if slot.row_number == 0:
            slot.fingerprint = fingerprint
            return slot
        if slot.fingerprint == fingerprint:
            row = get_record_at(table.rows, rows_address, np.int64(slot.row_number) - 1)
            if compare_key(row, key, source) == 0:
                return slot
        slot_index = (slot_index + 1) & (slot_count - 1)


@compile_subroutine
def _probe_live(table: Table, key: Record, source: int) -> Record:
    rows_address = np.int64(table.rows.ctypes.data)
    slots_address = np.int64(table.slots.ctypes.data)
    seed = table.header[0].hash_seed
    return _probe(table, rows_address, slots_address, len(table.slots), seed, key, source)


@compile_subroutine
def find_live_row(table: Table, key: Record, source: int) -> Any:
    """Return the index of the live row with this key, or -1. Every open shift has a live row."""
    return np.int64(_probe_live(table, key, source).row_number) - 1


@compile_subroutine
def _allocate_row(table: Table, key: Record, source: int) -> Any:
    """Return the index of the live row for `key`, appending an uninitialized one if necessary."""
    slot = _probe_live(table, key, source)
    if slot.row_number == 0:
        header = table.header[0]
        if header.row_count == len(table.rows):
            raise OverflowError("the shift table is full")
        header.row_count += 1
        slot.row_number = header.row_count
    return np.int64(slot.row_number) - 1


def create_file_search(visit_row: Callable[[Record, int, Any], Any]) -> Callable[..., Any]:
    """Return the binary search of a sealed file, with `visit_row(row, address, context)` inlined.

    The search calls it before it reads a row, and stops at a negative result. It returns the index
    of the first row that is not below the key, and the results combined by exclusive or.
    """

    @compile_subroutine
    def bisect_file(
        like: Records, segment: Record, key: Record, source: int, context: Any
    ) -> tuple[int, int]:
        low, high, result = 0, segment.row_count, 0
        while low < high:
            middle = (low + high) >> 1
            row = get_record_at(like, segment.rows_address, middle)
            result ^= visit_row(row, segment.rows_address + middle * ROW_SIZE, context)
            if result < 0:
                break
            if compare_key(row, key, source) < 0:
                low = middle + 1
            else:
                high = middle
        return low, result

    return bisect_file


@compile_subroutine
def _ignore_row(_row: Record, _address: int, _context: Any) -> int:
    return 0


_bisect_file = create_file_search(_ignore_row)


@compile_subroutine
def _search_segment(table: Table, segment_index: int, key: Record, source: int) -> Any:
    segment = table.segments[segment_index]
    address = segment.rows_address
    if segment.slots_address != 0:
        slot = _probe(
            table, address, segment.slots_address, segment.slot_count, segment.seed, key, source
        )
        return np.int64(slot.row_number) - 1
    low, _ = _bisect_file(table.rows, segment, key, source, None)
    # The search compared `key` with both neighbours of `low`. If those two rows are intact, its
    # result is right whatever else in the file is damaged.
    for row_index in range(max(low - 1, 0), min(low + 1, segment.row_count)):
        row = get_record_at(table.rows, address, row_index)
        if row.tag != compute_checksum(row, segment.seed, row_index):
            table.header[0].damaged_segment = segment_index
            raise OSError("a sealed row has a wrong checksum")
        if compare_key(row, key, source) == 0:
            return row_index
    return -1


@compile_subroutine
def load_row(state: State, key: Record, source: Any) -> Any:
    """Return the index of the shift's live row, or -1 if it is unseen or forgotten.

    A shift that is found in a segment is copied into the live table, where it can change.
    """
    table = state.table
    row_index = find_live_row(table, key, source)
    if row_index < 0:
        for segment_index in range(len(table.segments)):
            segment = table.segments[segment_index]
            if key.id_high > segment.max_id_high:
                break
            if key.id_high < segment.min_id_high:
                continue
            found_index = _search_segment(table, segment_index, key, source)
            if found_index < 0:
                continue
            found = get_record_at(table.rows, segment.rows_address, found_index)
            # The open rows of a frozen table were carried into its successor.
            if is_open(found):
                continue
            if row_index < 0 or found.revision > table.rows[row_index].revision:
                row_index = _allocate_row(table, key, source)
                table.rows[row_index] = found
    registers = state.registers[0]
    if row_index >= 0 and is_forgotten(
        table.rows[row_index], registers.refusal_floor_ms, registers.retention_floor_interval
    ):
        return -1
    return row_index


@compile_subroutine
def initialize_shift(shift: Record, operation: Record, source: int) -> None:
    """Give a row or an answer the key and booking of `operation`, with no status and no route."""
    clear_record(shift)
    copy_prefix(shift, _view_as_booking(operation))
    shift.source = source
    shift.route[:] = NO_DIRECTION
    shift.limiting_direction = NO_DIRECTION


@compile_subroutine
def insert_row(table: Table, operation: Record, source: int) -> Record:
    """Return a new row, initialized from a request or message."""
    row = table.rows[_allocate_row(table, operation, source)]
    initialize_shift(row, operation, source)
    return row


@compile_loop_kernel
def carry_open_rows(rows: Records, table: Table) -> tuple[int, int]:
    """Copy the open shifts among `rows` into `table`. Return the range of all their `id_high`."""
    min_id_high = np.uint64(2**64 - 1)
    max_id_high = np.uint64(0)
    for row in rows:
        min_id_high = min(min_id_high, row.id_high)
        max_id_high = max(max_id_high, row.id_high)
        if is_open(row):
            table.rows[_allocate_row(table, row, row.source)] = row
    return min_id_high, max_id_high  # type: ignore[return-value]
