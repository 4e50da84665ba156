"""Reads entries that have left memory back from the log store, in the background."""

from collections.abc import Callable
from functools import partial

from cerise.raft.core.core import RaftCore
from cerise.raft.core.leader import Leader, Progress
from cerise.raft.core.messages import Record
from cerise.raft.host import LogStore, MemberHost


class EntryReader:
    """Has at most one read outstanding for each slot. The own slot stands for applying."""

    def __init__(
        self, core: RaftCore, host: MemberHost, log_store: LogStore, wake: Callable[[], None]
    ) -> None:
        self._core = core
        self._log = core.state.log
        self._host = host
        self._log_store = log_store
        self._wake = wake
        self.busy_slots: set[int] = set()

    def read_entries(
        self,
        slot: int,
        first_index: int,
        max_bytes: int,
        consume: Callable[[int, list[Record]], None],
    ) -> None:
        """Call `consume(first_index, records)` later, unless they have left the log by then."""

        def finish_read(get_records: Callable[[], list[Record]]) -> None:
            self.busy_slots.remove(slot)
            self._wake()
            if first_index > self._log.base.log_index:
                records = get_records()
                if self._log.get_term(first_index + len(records) - 1) == records[-1].term:
                    consume(first_index, records)

        self.busy_slots.add(slot)
        self._host.run_in_background(
            self._log_store.prepare_read(first_index, max_bytes), finish_read
        )

    def serve_followers(self, leader: Leader) -> None:
        """Start a read for each follower whose next entry is only on disk."""
        for progress in leader.progress_by_slot.values():
            if (
                progress.next_index < self._log.first_cached_index
                and progress.slot not in self.busy_slots
                and leader.has_window(progress)
            ):
                self.read_entries(
                    progress.slot,
                    progress.next_index,
                    leader.get_max_message_bytes(progress),
                    partial(self._send_records, leader, progress),
                )

    def _send_records(
        self, leader: Leader, progress: Progress, first_index: int, records: list[Record]
    ) -> None:
        if leader is self._core.leader:
            leader.send_stored_records(progress, first_index, records)
