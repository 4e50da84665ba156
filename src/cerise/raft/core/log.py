"""The in-memory view of the log: terms of all entries, and the payloads of the most recent."""

from array import array
from bisect import bisect_left, bisect_right
from collections.abc import Iterable, Sequence
from typing import NamedTuple

import msgspec

from cerise.raft.core.messages import FENCED_INCARNATION_ID, Count, DiskState, LogPosition, Record

# Counted for each entry besides its payload, so that limits in bytes also bound the entry count.
RECORD_OVERHEAD_BYTES = 1024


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


def get_record_size(record: Record) -> int:
    return len(record.payload) + RECORD_OVERHEAD_BYTES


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


class RaftLog:
    """Entries `base.log_index + 1` to `last_index`. Those up to `base` are in a snapshot."""

    def __init__(self) -> None:
        self.reset(LogPosition())

    def reset(self, base: LogPosition) -> None:
        """Drop every entry and continue after `base`, which must be durable."""
        self.base = base
        self.last_index = base.log_index
        self.durable_index = base.log_index
        self.unwritten_bytes = 0
        # Later entries are in no write yet.
        self.submitted_index = base.log_index
        self._terms = array("q", [base.term])
        self._times_ms = array("q", [base.time_ms])
        # Running total of the entries' sizes.
        self._end_offsets = array("q", [0])
        self._cache: list[Record] = []
        self.first_cached_index = base.log_index + 1
        self.cached_bytes = 0
        self._admissions: list[Admission] = []
        self._index_admissions()

    @property
    def last_term(self) -> int:
        return self._terms[-1]

    @property
    def last_time_ms(self) -> int:
        return self._times_ms[-1]

    def get_term(self, log_index: int) -> int | None:
        """Return the entry's term, or None if it is compacted or absent."""
        if self.base.log_index <= log_index <= self.last_index:
            return self._terms[log_index - self.base.log_index]
        return None

    def find_possible_match(self, max_index: int, max_term: int) -> int:
        """Return the highest index within both bounds; below `base` if there is none."""
        return min(max_index, self.base.log_index + bisect_right(self._terms, max_term) - 1)

    def find_index_before(self, log_index: int, max_bytes: int) -> int:
        """Return the lowest index after which the entries up to `log_index` fit in `max_bytes`."""
        end_offset = self._end_offsets[log_index - self.base.log_index]
        return self.base.log_index + bisect_left(self._end_offsets, end_offset - max_bytes)

    def count_bytes_after(self, log_index: int) -> int:
        return self._end_offsets[-1] - self._end_offsets[log_index - self.base.log_index]

    def get_position(self, log_index: int) -> LogPosition:
        """Summarize the log up to `log_index`, which must be between `base` and `last_index`."""
        incarnation_ids = dict(self.base.incarnation_ids)
        incarnation_ids.update(
            (a.slot, a.incarnation_id) for a in self._admissions if a.log_index <= log_index
        )
        offset = log_index - self.base.log_index
        return LogPosition(
            log_index,
            self._terms[offset],
            self._times_ms[offset],
            tuple(sorted(incarnation_ids.items())),
        )

    def get_records(self, first_index: int, max_bytes: int) -> tuple[list[Record], int]:
        """Return records from `first_index` (at least `first_cached_index`) on, and their size."""
        if first_index == self.last_index:
            return self._cache[-1:], self._end_offsets[-1] - self._end_offsets[-2]
        offset = first_index - self.first_cached_index
        offsets, previous = self._end_offsets, first_index - 1 - self.base.log_index
        last = min(
            bisect_left(offsets, offsets[previous] + max_bytes, previous + 1), len(offsets) - 1
        )
        return self._cache[offset : offset + last - previous], offsets[last] - offsets[previous]

    def is_admitted(self, slot: int, incarnation_id: int) -> bool:
        """Whether `incarnation_id` is the latest that the log lists for `slot`."""
        admission = self.admission_by_slot.get(slot)
        return admission is not None and admission.incarnation_id == incarnation_id

    def append(self, record: Record) -> None:
        self.last_index += 1
        self._terms.append(record.term)
        self._times_ms.append(record.time_ms)
        self._cache.append(record)
        size = len(record.payload) + RECORD_OVERHEAD_BYTES
        self._end_offsets.append(self._end_offsets[-1] + size)
        self.cached_bytes += size
        self.unwritten_bytes += size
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
        for column in (self._terms, self._times_ms, self._end_offsets):
            del column[last_index - self.base.log_index + 1 :]
        self.first_cached_index = min(self.first_cached_index, last_index + 1)
        kept_count = last_index + 1 - self.first_cached_index
        self.cached_bytes -= sum(map(get_record_size, self._cache[kept_count:]))
        del self._cache[kept_count:]
        self._admissions = [a for a in self._admissions if a.log_index <= last_index]
        self._index_admissions()

    def compact(self, log_index: int) -> None:
        """Forget the entries up to `log_index`, which a durable snapshot must cover."""
        if log_index <= self.base.log_index:
            return
        base = self.get_position(log_index)
        for column in (self._terms, self._times_ms, self._end_offsets):
            del column[: log_index - self.base.log_index]
        self.base = base
        self.durable_index = max(self.durable_index, log_index)
        self.submitted_index = max(self.submitted_index, log_index)
        self._drop_cached(max(0, log_index + 1 - self.first_cached_index))
        self._admissions = [a for a in self._admissions if a.log_index > log_index]
        self._index_admissions()

    def _evict(self, max_cached_bytes: int) -> None:
        """Drop the oldest durable payloads from memory."""
        # Evicting a little more than necessary amortizes the list deletion.
        excess_bytes = self.cached_bytes - max_cached_bytes + max_cached_bytes // 64
        records, _ = take_records(self._cache, excess_bytes)
        self._drop_cached(min(len(records), self.durable_index + 1 - self.first_cached_index))

    def take_write(self, hard_state: HardState) -> LogWrite:
        """Return the next group commit. Call `finish_write` before taking another."""
        previous_index = self.submitted_index
        self.submitted_index = self.last_index
        self.unwritten_bytes = 0
        return LogWrite(
            hard_state,
            previous_index,
            self._terms[previous_index - self.base.log_index],
            self._cache[previous_index + 1 - self.first_cached_index :],
        )

    def finish_write(self, max_cached_bytes: int) -> None:
        self.durable_index = self.submitted_index
        if self.cached_bytes > max_cached_bytes:
            self._evict(max_cached_bytes)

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
        self.submitted_index, self.unwritten_bytes = self.last_index, 0
        self.finish_write(max_cached_bytes)

    def attach_snapshot(self, position: LogPosition) -> None:
        """Make `position` the base. Later entries stay only if they continue the snapshot."""
        if self.get_term(position.log_index) != position.term:
            self.reset(position)
            return
        self.compact(position.log_index)
        self.base = position
        self._times_ms[0] = position.time_ms
        self._index_admissions()

    def _drop_cached(self, record_count: int) -> None:
        self.cached_bytes -= sum(map(get_record_size, self._cache[:record_count]))
        del self._cache[:record_count]
        self.first_cached_index += record_count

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
