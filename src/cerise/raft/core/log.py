"""The in-memory view of the log: terms of all entries, and the payloads of the most recent."""

import mmap
from bisect import bisect_left, bisect_right
from collections.abc import Callable, Iterable, Sequence
from typing import NamedTuple

import msgspec
import numpy as np

from cerise.raft.core import ring
from cerise.raft.core.messages import (
    FENCED_INCARNATION_ID,
    MEMBER_COUNT_SLOT,
    OLD_MEMBER_COUNT_SLOT,
    Count,
    DiskState,
    LogPosition,
    Record,
)
from cerise.raft.core.records import decode_records, encode_records
from cerise.raft.core.ring import (
    MAX_PENDING_WRITE_COUNT,
    NO_ROOM,
    NO_TERM,
    RECORD_OVERHEAD_BYTES,
    EntrySlot,
    LogArrays,
    LogCursors,
    PendingWrite,
)

# Both arrays grow on demand.
_INITIAL_SLOT_COUNT = 16
_INITIAL_RING_BYTES = 4096


class HardState(msgspec.Struct, array_like=True, frozen=True):
    """The part of a member's state that must be durable before it votes or acknowledges."""

    epoch: Count = 0
    term: Count = 0
    # Slot and incarnation ID of the candidate that got this member's vote in `term`.
    vote: tuple[Count, Count] | None = None
    disk_state: DiskState = DiskState.UNVERIFIED


class LogWrite(msgspec.Struct, array_like=True, frozen=True, gc=False):
    """One group commit. `records` replace every entry after `previous_index`."""

    hard_state: HardState
    previous_index: Count = 0
    previous_term: Count = 0
    records: Sequence[Record] = ()


class Admission(NamedTuple):
    """An entry's statement that `incarnation_id` is the current incarnation of `slot`."""

    log_index: int
    slot: int
    incarnation_id: int
    is_unanimous: bool


def take_records(records: Iterable[Record], max_bytes: int) -> tuple[list[Record], int]:
    """Return the shortest prefix of `records` that reaches `max_bytes` (or all), and its size."""
    taken = []
    size = 0
    for record in records:
        taken.append(record)
        size += len(record.payload) + RECORD_OVERHEAD_BYTES
        if size >= max_bytes:
            break
    return taken, size


def _allocate_memory(byte_count: int) -> mmap.mmap:
    """Return zeros without huge pages, whose first use would stall the event loop."""
    return mmap.mmap(-1, byte_count, mmap.MAP_PRIVATE)


class RaftLog(LogCursors):
    """Entries `base.log_index + 1` to `last_index`. Those up to `base` are in a snapshot."""

    def __init__(self) -> None:
        self.arrays = LogArrays(
            self,
            (EntrySlot * _INITIAL_SLOT_COUNT)(),
            (PendingWrite * MAX_PENDING_WRITE_COUNT)(),
            np.zeros(_INITIAL_RING_BYTES, np.uint8),
        )
        # Called after `arrays` has been replaced by larger ones.
        self.handle_growth: Callable[[], None] = lambda: None
        # Called after the admissions may have changed.
        self.handle_admissions: Callable[[], None] = lambda: None
        self.reset(LogPosition())

    def reset(self, base: LogPosition) -> None:
        """Drop every entry and continue after `base`, which must be durable."""
        self.base = base
        self.base_index = self.last_index = base.log_index
        self.durable_index = self.submitted_index = base.log_index
        self.first_cached_index = base.log_index + 1
        slot = ring.get_slot(self.arrays, base.log_index)
        slot.term, slot.time_ms, slot.total_bytes = base.term, base.time_ms, 0
        self._shorten_writes()
        self._admissions: list[Admission] = []
        self._index_admissions()

    @property
    def last_term(self) -> int:
        return ring.get_slot(self.arrays, self.last_index).term

    @property
    def last_time_ms(self) -> int:
        return ring.get_slot(self.arrays, self.last_index).time_ms

    @property
    def cached_bytes(self) -> int:
        return self.count_bytes_after(self.first_cached_index - 1)

    def get_term(self, log_index: int) -> int | None:
        """Return the entry's term, or None if it is compacted or absent."""
        term = ring.get_term(self.arrays, log_index)
        return None if term == NO_TERM else term

    def find_possible_match(self, max_index: int, max_term: int) -> int:
        """Return the highest index within both bounds; below `base` if there is none."""
        indexes = range(self.base_index, self.last_index + 1)
        count = bisect_right(indexes, max_term, key=lambda each: ring.get_term(self.arrays, each))
        return min(max_index, self.base_index + count - 1)

    def find_index_before(self, log_index: int, max_bytes: int, padding_bytes: int) -> int:
        """Return the lowest index after which the entries up to `log_index` fit in `max_bytes`.

        Each entry counts `padding_bytes` more than it does in memory.
        """
        return self.base_index + bisect_left(
            range(self.base_index, log_index),
            True,
            key=lambda each: (
                ring.count_bytes(self.arrays, each, log_index) + (log_index - each) * padding_bytes
                <= max_bytes
            ),
        )

    def count_bytes_after(self, log_index: int) -> int:
        return ring.count_bytes(self.arrays, log_index, self.last_index)

    def get_position(self, log_index: int) -> LogPosition:
        """Summarize the log up to `log_index`, which must be between `base` and `last_index`."""
        incarnation_ids = dict(self.base.incarnation_ids)
        incarnation_ids.update(
            (a.slot, a.incarnation_id) for a in self._admissions if a.log_index <= log_index
        )
        slot = ring.get_slot(self.arrays, log_index)
        admissions = tuple(sorted(incarnation_ids.items()))
        return LogPosition(log_index, slot.term, slot.time_ms, admissions)

    def get_records(self, first_index: int, max_bytes: int) -> tuple[list[Record], int]:
        """Return records from `first_index` (at least `first_cached_index`) on, and their size."""
        if first_index > self.last_index:
            return [], 0
        last_index = ring.find_range_end(self.arrays, first_index, self.last_index, max_bytes)
        size = ring.count_bytes(self.arrays, first_index - 1, last_index)
        return self.read_records(first_index, last_index), size

    def read_records(self, first_index: int, last_index: int) -> list[Record]:
        """Return the records of a range of cached entries."""
        arrays, records = self.arrays, []
        while first_index <= last_index:
            end_index = ring.find_contiguous_end(arrays, first_index, last_index)
            start_offset = ring.get_slot(arrays, first_index).start_offset
            end_offset = ring.get_slot(arrays, end_index).end_offset
            records += decode_records(arrays.ring.data[start_offset:end_offset])
            first_index = end_index + 1
        return records

    def is_admitted(self, slot: int, incarnation_id: int) -> bool:
        """Whether `incarnation_id` is the latest that the log lists for `slot`."""
        admission = self.admission_by_slot.get(slot)
        return admission is not None and admission.incarnation_id == incarnation_id

    def count_members(self, log_index: int) -> tuple[int, int]:
        """Return the member count and the old one at `log_index`. Each is 0 before a growth."""
        incarnation_ids = dict(self.get_position(log_index).incarnation_ids)
        return incarnation_ids.get(MEMBER_COUNT_SLOT, 0), incarnation_ids.get(
            OLD_MEMBER_COUNT_SLOT, 0
        )

    def reserve_capacity(self, entry_count: int, ring_bytes: int) -> None:
        """Grow until `entry_count` more entries have slots, and the ring has `ring_bytes`."""
        if ring.count_free_slots(self.arrays) < entry_count:
            self._grow_slots(entry_count)
        if len(self.arrays.ring) < ring_bytes:
            self._grow_ring(ring_bytes)

    def reserve_room(self, entry_count: int, byte_count: int) -> int:
        """Grow until that many more entries and contiguous bytes fit. Return the bytes' offset."""
        if ring.count_free_slots(self.arrays) < entry_count:
            self._grow_slots(entry_count)
        if (offset := ring.find_room(self.arrays, byte_count)) == NO_ROOM:
            old_bytes = len(self.arrays.ring)
            self._grow_ring(old_bytes + max(old_bytes, byte_count))
            offset = ring.find_room(self.arrays, byte_count)
        return offset

    def append(self, record: Record) -> None:
        data = encode_records((record,))
        start_offset = self.reserve_room(1, len(data))
        end_offset = start_offset + len(data)
        self.arrays.ring.data[start_offset:end_offset] = data
        ring.index_record(
            self.arrays, record.term, record.time_ms, len(record.payload), start_offset, end_offset
        )
        if record.incarnation_ids:
            self._admissions += [
                Admission(self.last_index, slot, incarnation_id, record.is_unanimous)
                for slot, incarnation_id in record.incarnation_ids
            ]
            self._index_admissions()

    def truncate(self, last_index: int) -> None:
        """Drop the entries after `last_index`."""
        if last_index >= self.last_index:
            return
        self.last_index = last_index
        self.durable_index = min(self.durable_index, last_index)
        self.submitted_index = min(self.submitted_index, last_index)
        self.first_cached_index = min(self.first_cached_index, last_index + 1)
        self._shorten_writes()
        self._admissions = [a for a in self._admissions if a.log_index <= last_index]
        self._index_admissions()

    def compact(self, log_index: int) -> None:
        """Forget the entries up to `log_index`, which a durable snapshot must cover."""
        if log_index <= self.base.log_index:
            return
        self.base, self.base_index = self.get_position(log_index), log_index
        self.durable_index = max(self.durable_index, log_index)
        self.submitted_index = max(self.submitted_index, log_index)
        self.first_cached_index = max(self.first_cached_index, log_index + 1)
        self._admissions = [a for a in self._admissions if a.log_index > log_index]
        self._index_admissions()

    def take_write(self, hard_state: HardState, hard_state_revision: int, now: float) -> LogWrite:
        """Return the next group commit, and record it as pending."""
        previous_index = self.submitted_index
        ring.record_write(self.arrays, self.last_index, hard_state_revision, now)
        records = self.read_records(previous_index + 1, self.last_index)
        previous_term = ring.get_term(self.arrays, previous_index)
        return LogWrite(hard_state, previous_index, previous_term, records)

    def replay_write(self, write: LogWrite, max_cached_bytes: int) -> None:
        """Rebuild the log at start-up from the next stored write."""
        if not write.records:
            return
        if self.get_term(write.previous_index) == write.previous_term:
            self.truncate(write.previous_index)
        else:
            # The predecessor is in a snapshot, which `attach_snapshot` verifies.
            self.reset(LogPosition(write.previous_index, write.previous_term))
        for record in write.records:
            self.append(record)
        self.submitted_index = self.durable_index = self.last_index
        ring.evict_records(self.arrays, max_cached_bytes)

    def attach_snapshot(self, position: LogPosition) -> None:
        """Make `position` the base. Later entries stay only if they continue the snapshot."""
        if self.get_term(position.log_index) != position.term:
            self.reset(position)
            return
        self.compact(position.log_index)
        self.base = position
        ring.get_slot(self.arrays, position.log_index).time_ms = position.time_ms
        self._index_admissions()

    def _shorten_writes(self) -> None:
        """Keep a pending write of dropped entries from making their successors durable."""
        for write in self.arrays.writes:
            write.last_index = min(write.last_index, self.last_index)

    def _grow_slots(self, entry_count: int) -> None:
        old_slots = self.arrays.slots
        slot_count = 1 << (self.last_index - self.base_index + entry_count).bit_length()
        old_memory = memoryview(old_slots).cast("B")
        memory = _allocate_memory(len(old_memory) * slot_count // len(old_slots))
        # An index has the same position within each multiple of the old number of slots.
        first_index = self.base_index - self.base_index % len(old_slots)
        for log_index in range(first_index, self.last_index + 1, len(old_slots)):
            offset = log_index % slot_count // len(old_slots) * len(old_memory)
            memory[offset : offset + len(old_memory)] = old_memory
        self.arrays = self.arrays._replace(slots=(EntrySlot * slot_count).from_buffer(memory))
        self.handle_growth()

    def _grow_ring(self, ring_bytes: int) -> None:
        arrays = self.arrays
        new_ring = np.frombuffer(_allocate_memory(ring_bytes), np.uint8)
        offset = 0
        for log_index in range(self.first_cached_index, self.last_index + 1):
            slot = ring.get_slot(arrays, log_index)
            record = arrays.ring[slot.start_offset : slot.end_offset]
            slot.start_offset, slot.end_offset = offset, offset + len(record)
            new_ring[offset : slot.end_offset] = record
            offset = slot.end_offset
        self.arrays = arrays._replace(ring=new_ring)
        self.handle_growth()

    def _index_admissions(self) -> None:
        admissions = [
            Admission(self.base.log_index, slot, incarnation_id, False)
            for slot, incarnation_id in self.base.incarnation_ids
        ] + self._admissions
        self.admission_by_slot = {admission.slot: admission for admission in admissions}
        self.fence_index_by_slot = {
            admission.slot: admission.log_index
            for admission in admissions
            if admission.incarnation_id == FENCED_INCARNATION_ID
        }
        self.superseded_incarnation_ids = {admission.incarnation_id for admission in admissions} - {
            admission.incarnation_id for admission in self.admission_by_slot.values()
        }
        self.handle_admissions()
