"""Supplies the entries to apply and to send, from memory or else from the log files."""

from collections.abc import Callable
from functools import partial

from cerise.raft.core.core import RaftCore
from cerise.raft.core.leader import Leader, Progress
from cerise.raft.core.messages import Record
from cerise.raft.core.promotion import HANDBACK_ADMISSION
from cerise.raft.core.registers import NO_SLOT
from cerise.raft.interface import Entry
from cerise.raft.kernels.applying import MAX_APPLY_BYTES
from cerise.raft.kernels.sending import get_window_bytes
from cerise.raft.member.effects import LogRead, StorageEffect


class EntryReader:
    """Has at most one read outstanding for each slot. NO_SLOT stands for applying."""

    def __init__(self, core: RaftCore, effects: list[StorageEffect]) -> None:
        self._core = core
        self._state = core.state
        self._log = core.state.log
        self._effects = effects
        self._busy_slots: set[int] = set()
        # The first index and the records of the last read for applying.
        self._read_result: tuple[int, list[Record]] | None = None

    def take_committed_entries(self, first_index: int, last_index: int) -> list[Entry]:
        """Return entries from `first_index` on, or none while they are read from the files.

        From the ring it returns those up to `last_index`, which must be committed.
        """
        read_result, self._read_result = self._read_result, None
        if read_result is not None and read_result[0] == first_index:
            records = read_result[1]
        elif first_index >= self._log.first_cached_index:
            records = self._log.read_records(first_index, last_index)
        else:
            if NO_SLOT not in self._busy_slots:
                self._start_read(NO_SLOT, first_index, MAX_APPLY_BYTES, self._keep_records)
            return []
        entries = []
        for record in records:
            is_cold = record.is_unanimous and self._admits_every_member(first_index, record)
            entries.append(Entry(first_index, record.term, record.time_ms, record.payload, is_cold))
            first_index += 1
        return entries

    def serve_followers(self, leader: Leader) -> None:
        """Start a read for each follower whose next entry is only on disk."""
        for progress in leader.progress_by_slot.values():
            if (
                self._log.base_index < progress.next_index < self._log.first_cached_index
                and progress.slot not in self._busy_slots
                and (window_bytes := get_window_bytes(self._state.arrays, progress))
            ):
                self._start_read(
                    progress.slot,
                    progress.next_index,
                    window_bytes,
                    partial(self._send_records, leader, progress),
                )

    def _admits_every_member(self, log_index: int, record: Record) -> bool:
        """Fewer are admitted if a fence, or an administrator, vouches for the log."""
        if HANDBACK_ADMISSION in record.incarnation_ids:
            return False
        member_count = max(self._state.founding_member_count, self._log.count_members(log_index)[0])
        return dict(record.incarnation_ids).keys() >= set(range(member_count))

    def _start_read(
        self,
        slot: int,
        first_index: int,
        max_bytes: int,
        consume: Callable[[int, list[Record]], None],
    ) -> None:
        """Call `consume(first_index, records)` later, unless they have left the log by then."""

        def finish_read(get_records: Callable[[], list[Record]]) -> None:
            self._busy_slots.remove(slot)
            if first_index > self._log.base.log_index:
                records = get_records()
                if self._log.get_term(first_index + len(records) - 1) == records[-1].term:
                    consume(first_index, records)

        self._busy_slots.add(slot)
        self._effects.append(LogRead(first_index, max_bytes, finish_read))

    def _keep_records(self, first_index: int, records: list[Record]) -> None:
        # A later leader may replace the uncommitted ones before they are taken.
        self._read_result = first_index, records[: self._state.commit_index + 1 - first_index]

    def _send_records(
        self, leader: Leader, progress: Progress, first_index: int, records: list[Record]
    ) -> None:
        if leader is self._core.leader:
            leader.send_stored_records(progress, first_index, records)
