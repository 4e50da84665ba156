"""Takes snapshots.

The event loop freezes the live table and copies the small state. The rest runs in the background.
Replicas take their snapshots at different times, so a commit need not wait for one that is sealing.
"""

from collections import deque
from collections.abc import Iterable, Sequence
from functools import partial
from typing import NamedTuple

from cerise.raft.interface import Snapshot
from cerise.raft.member.member import RaftMember
from cerise.reservations.host import FileStorage, ReplicaHost
from cerise.reservations.state.batch import Batch
from cerise.reservations.state.repair import Repairer
from cerise.reservations.state.snapshots import Image, create_image, encode_image
from cerise.reservations.state.state_machine import StateMachine
from cerise.reservations.store.file_set import FileChange, FileSet
from cerise.reservations.store.maintenance import Maintenance
from cerise.reservations.store.outbox_files import OutboxSegment
from cerise.reservations.store.retention import StoreTimes
from cerise.reservations.store.sealed_file import FileWriter, SealedFile, run_file_job
from cerise.reservations.store.sealing import seal_table
from cerise.reservations.store.shift_store import FrozenTable

# A replica with the last phase freezes a table when this share of its rows is still free.
_MAX_FREE_ROW_SHARE = 0.25
# No timed snapshot follows another sooner than this share of the interval.
_MIN_INTERVAL_SHARE = 0.1


class FrozenState(NamedTuple):
    log_index: int
    region: int
    image: Image
    table: FrozenTable
    times: StoreTimes
    outbox_segments: Sequence[Sequence[OutboxSegment]]
    changes: Sequence[FileChange]


def freeze_state(
    machine: StateMachine, log_index: int, next_operation_count: int, changes: Sequence[FileChange]
) -> FrozenState:
    table = machine.freeze_table(next_operation_count)
    segments = machine.streams.spill_outboxes()
    parts = (create_image(machine), table, machine.get_store_times(), segments, changes)
    return FrozenState(log_index, machine.region, *parts)


def seal_state(
    storage: FileStorage, state: FrozenState, previous: FileSet
) -> tuple[Snapshot, FileSet]:
    def write_segment(segment: OutboxSegment) -> SealedFile:
        with FileWriter(storage) as writer:
            return segment.write_file(writer)

    outbox_files = [list(map(write_segment, segments)) for segments in state.outbox_segments]
    file_set = seal_table(storage, previous, state.changes, state.table, state.region, state.times)
    data = encode_image(state.image, file_set, outbox_files)
    names = tuple(file.name for files in (file_set.files, *outbox_files) for file in files)
    return Snapshot(state.log_index, data, names), file_set


class Snapshotter:
    """Seals the frozen tables of one StateMachine in order, and maintains its files."""

    def __init__(
        self, machine: StateMachine, raft: RaftMember, host: ReplicaHost, phase: float = 0.0
    ) -> None:
        """`phase`, from 0 to 1, is the point in each interval of log time to take a snapshot at."""
        self._phase = phase
        self._machine = machine
        machine.set_free_row_share(_MAX_FREE_ROW_SHARE * phase)
        self._raft = raft
        self._host = host
        self._queue: deque[FrozenState] = deque()
        # Merged and repaired files, which the next frozen table adopts.
        self._changes: list[FileChange] = []
        self._maintenance = Maintenance(host.files, machine.region)
        self._repairer = Repairer(machine, host, self._adopt_repair)
        # The log index of the save that the next maintenance awaits, and its times.
        self._due_maintenance: tuple[int, StoreTimes] | None = None
        self._is_sealing = self._is_maintaining = self._is_closed = False
        # Until a later attempt succeeds.
        self.has_seal_failed = False
        self._record_start()

    def reserve_room(self, log_index: int, batch: Batch) -> None:
        """Snapshot the state after `log_index` if that frees room for the next `batch`."""
        machine, operation_count = self._machine, self._machine.count_operations(batch)
        if machine.lacks_rows(operation_count) or machine.needs_spill(operation_count):
            self.start_snapshot(log_index, operation_count)

    def start_snapshot_if_due(self, log_index: int, interval_seconds: float) -> None:
        """The monotonic clock measures the delay, so a step of log time only moves the phase."""
        self.start_maintenance_if_due()
        self._machine.site_row_buffer.prepare_buffer(self._machine.lines.ledger, self._host)
        elapsed_share = (
            self._host.get_monotonic_seconds() - self._start_seconds
        ) / interval_seconds
        start_share = self._start_log_seconds / interval_seconds + _MIN_INTERVAL_SHARE
        if elapsed_share <= _MIN_INTERVAL_SHARE + (self._phase - start_share) % 1:
            return
        if self._queue and not self._is_sealing:
            # Its seal has failed, as on a full disk. Another frozen table would only add to memory.
            self._record_start()
            self._seal_oldest()
        else:
            self.start_snapshot(log_index, 0)

    def start_snapshot(self, log_index: int, next_operation_count: int) -> None:
        """Snapshot the state after `log_index`, and leave room for the next entry's operations."""
        self._record_start()
        changes, self._changes = self._changes, []
        self._queue.append(freeze_state(self._machine, log_index, next_operation_count, changes))
        pool = self._machine.store.pool
        if job := pool.plan_spare_table():
            self._host.run_job("tables", job, pool.set_spare_table)
        if not self._is_sealing:
            self._seal_oldest()

    def start_maintenance_if_due(self) -> None:
        """Merge files once a sealed snapshot is saved, or else once the next is sealed.

        Two threads that both await the GIL can starve the event loop (journal/stalls.md).
        """
        if self._due_maintenance is None or self._raft.snapshot_index < self._due_maintenance[0]:
            return
        (_, times), self._due_maintenance = self._due_maintenance, None
        if not (self._is_maintaining or self._has_unadopted_changes()):
            self._is_maintaining = True
            merge = partial(self._maintenance.run_once, self._machine.store.file_set, times)
            self._host.run_job("maintenance", merge, self._finish_maintenance)

    def repair_files(self) -> None:
        """Call between entries, while the storage has `corrupt_names`."""
        if not self._has_unadopted_changes():
            self._repairer.advance()

    def close(self) -> None:
        """Discard the work in progress, because the state has been replaced."""
        self._is_closed = True
        waiting = list(self._queue)[self._is_sealing :]
        self._add_changes([*self._changes, *(x for state in waiting for x in state.changes)])

    def _record_start(self) -> None:
        self._start_seconds = self._host.get_monotonic_seconds()
        self._start_log_seconds = self._machine.get_register("log_time_ms") / 1000

    def _has_unadopted_changes(self) -> bool:
        return bool(self._changes) or any(state.changes for state in self._queue)

    def _add_changes(self, changes: Iterable[FileChange]) -> None:
        if self._is_closed:
            self._delete_files(file for change in changes for file in change.added)
        else:
            self._changes += changes

    def _delete_files(self, files: Iterable[SealedFile]) -> None:
        for file in files:
            self._host.files.delete_file(file.name)

    def _adopt_repair(self, change: FileChange) -> None:
        self._add_changes([change])
        self._start_seconds = float("-inf")

    def _seal_oldest(self) -> None:
        self._is_sealing = True
        job = partial(seal_state, self._host.files, self._queue[0], self._machine.store.file_set)
        self._host.run_job("sealing", partial(run_file_job, job), self._finish_seal)

    def _finish_seal(self, result: tuple[Snapshot, FileSet] | None) -> None:
        self._is_sealing = False
        self.has_seal_failed = result is None
        if result is None:
            # The next interval tries again. Meanwhile the frozen tables answer lookups.
            return
        machine, (snapshot, file_set) = self._machine, result
        if self._is_closed:
            self._delete_files(set(file_set.files).difference(machine.store.file_set.files))
            return
        machine.store.replace_oldest_frozen_table(file_set)
        machine.streams.unload_segments()
        machine.refresh_arrays()
        self._raft.save_snapshot(snapshot)
        times = self._queue.popleft().times
        if self._host.files.corrupt_names:
            # By the next entry, maintenance may have another change that awaits its adoption.
            self.repair_files()
        if self._queue:
            self._seal_oldest()
        # A follower's download can delay saves for minutes.
        self._due_maintenance = (0 if self._due_maintenance else snapshot.log_index, times)

    def _finish_maintenance(self, changes: list[FileChange]) -> None:
        self._is_maintaining = False
        self._add_changes(changes)
