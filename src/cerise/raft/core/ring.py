"""The arrays of the in-memory log, and the operations that kernels share with `RaftLog`.

`slots` describes every entry after the base. `ring` holds the records (`records.py`) of the most
recent ones, in order. A record never wraps around the end of the ring.
"""

from typing import Any, NamedTuple

from cerise.native.registers import Registers, define_registers

# Counted for each entry besides its payload, so that limits in bytes also bound the entry count.
RECORD_OVERHEAD_BYTES = 1024
MAX_PENDING_WRITE_COUNT = 32
NO_TERM = NO_ROOM = -1


@define_registers
class LogCursors(Registers):
    # Entries up to here are only in a snapshot.
    base_index: int
    # Earlier entries have left the ring.
    first_cached_index: int
    durable_index: int
    # Later entries are in no write yet.
    submitted_index: int
    last_index: int
    # Writes since the start of the process.
    submitted_write_count: int
    durable_write_count: int


@define_registers
class EntrySlot(Registers):
    term: int
    time_ms: int
    # The running total of the entries' sizes, with `RECORD_OVERHEAD_BYTES` for each.
    total_bytes: int
    # Where the record is in the ring, while it is cached.
    start_offset: int
    end_offset: int
    payload_bytes: int


@define_registers
class PendingWrite(Registers):
    """What is durable once a write has finished."""

    last_index: int
    hard_state_revision: int
    start_time: float


class LogArrays(NamedTuple):
    cursors: LogCursors
    # EntrySlots, by log index modulo their number, which is a power of two.
    slots: Any
    # PendingWrites, by write number modulo their number.
    writes: Any
    ring: Any


def get_slot(log: LogArrays, log_index: int) -> EntrySlot:
    """`log_index` must be between `base_index` and `last_index`."""
    slot: EntrySlot = log.slots[log_index & (len(log.slots) - 1)]
    return slot


def get_term(log: LogArrays, log_index: int) -> int:
    """Return the entry's term, or NO_TERM if it is compacted or absent."""
    if log.cursors.base_index <= log_index <= log.cursors.last_index:
        return get_slot(log, log_index).term
    return NO_TERM


def count_bytes(log: LogArrays, previous_index: int, last_index: int) -> int:
    """Return the size of the entries after `previous_index`, up to `last_index`."""
    return get_slot(log, last_index).total_bytes - get_slot(log, previous_index).total_bytes


def count_free_slots(log: LogArrays) -> int:
    return len(log.slots) - 1 - (log.cursors.last_index - log.cursors.base_index)


def find_room(log: LogArrays, byte_count: int) -> int:
    """Return the offset in the ring at which the next `byte_count` bytes fit, or NO_ROOM."""
    cursors = log.cursors
    if cursors.first_cached_index > cursors.last_index:
        return 0 if byte_count <= len(log.ring) else NO_ROOM
    start_offset = get_slot(log, cursors.first_cached_index).start_offset
    end_offset = get_slot(log, cursors.last_index).end_offset
    if end_offset <= start_offset:
        return end_offset if end_offset + byte_count <= start_offset else NO_ROOM
    if end_offset + byte_count <= len(log.ring):
        return end_offset
    return 0 if byte_count <= start_offset else NO_ROOM


def index_record(
    log: LogArrays, term: int, time_ms: int, payload_bytes: int, start_offset: int, end_offset: int
) -> None:
    """Make the record at the given offsets of the ring the last entry. A slot must be free."""
    cursors = log.cursors
    previous_bytes = get_slot(log, cursors.last_index).total_bytes
    cursors.last_index += 1
    slot = get_slot(log, cursors.last_index)
    slot.term = term
    slot.time_ms = time_ms
    slot.total_bytes = previous_bytes + payload_bytes + RECORD_OVERHEAD_BYTES
    slot.start_offset = start_offset
    slot.end_offset = end_offset
    slot.payload_bytes = payload_bytes


def find_range_end(log: LogArrays, first_index: int, last_index: int, max_bytes: int) -> int:
    """Return the end of the shortest range from `first_index` that reaches `max_bytes`.

    It is at most `last_index`.
    """
    end_index = first_index
    while end_index < last_index and count_bytes(log, first_index - 1, end_index) < max_bytes:
        end_index += 1
    return end_index


def find_contiguous_end(log: LogArrays, first_index: int, last_index: int) -> int:
    """Return the last entry up to `last_index` before the ring wraps after `first_index`."""
    end_index = first_index
    while end_index < last_index and (
        get_slot(log, end_index + 1).start_offset == get_slot(log, end_index).end_offset
    ):
        end_index += 1
    return end_index


def evict_records(log: LogArrays, max_cached_bytes: int) -> None:
    """Keep `max_cached_bytes` of durable records, which later entries must not push out."""
    cursors = log.cursors
    while cursors.first_cached_index <= cursors.durable_index and (
        count_bytes(log, cursors.first_cached_index - 1, cursors.durable_index) > max_cached_bytes
    ):
        cursors.first_cached_index += 1


def count_pending_writes(log: LogArrays) -> int:
    return log.cursors.submitted_write_count - log.cursors.durable_write_count


def get_oldest_write(log: LogArrays) -> PendingWrite:
    write: PendingWrite = log.writes[log.cursors.durable_write_count % MAX_PENDING_WRITE_COUNT]
    return write


def record_write(log: LogArrays, last_index: int, hard_state_revision: int, now: float) -> None:
    """Record the start of a write of the entries up to `last_index`."""
    cursors = log.cursors
    write = log.writes[cursors.submitted_write_count % MAX_PENDING_WRITE_COUNT]
    write.last_index = last_index
    write.hard_state_revision = hard_state_revision
    write.start_time = now
    cursors.submitted_index = last_index
    cursors.submitted_write_count += 1


def finish_write(log: LogArrays, max_cached_bytes: int) -> None:
    """Record that the oldest pending write is durable."""
    cursors = log.cursors
    cursors.durable_index = max(cursors.durable_index, get_oldest_write(log).last_index)
    cursors.durable_write_count += 1
    evict_records(log, max_cached_bytes)
