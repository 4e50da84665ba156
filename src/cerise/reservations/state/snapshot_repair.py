"""Repairs a snapshot that lacks a file, when the other replicas cannot send a whole one either.

Each such replica replays its log on a separate StateMachine, up to the latest of their snapshots
that it can reach without the unreadable page. At the same log index they have the same rows, so
they can supply each other's. The repaired state then replaces the snapshot.
"""

from collections.abc import Callable, Iterable
from functools import partial
from itertools import chain
from pathlib import Path

import msgspec
import structlog

from cerise.errors import StorageError
from cerise.paths import path_exists
from cerise.raft.interface import Entry, Snapshot
from cerise.raft.member.member import RaftMember
from cerise.raft.storage.snapshots import CORRUPTION_SUFFIX, READ_ERROR_SUFFIX
from cerise.reservations.host import FileStorage, Payload, ReplicaHost
from cerise.reservations.state.entry_codec import decode_batch
from cerise.reservations.state.repair import Repairer, Steps, serve_fetch
from cerise.reservations.state.snapshots import restore_machine
from cerise.reservations.state.snapshotter import FrozenState, freeze_state, seal_state
from cerise.reservations.state.state_machine import StateMachine
from cerise.reservations.store.file_set import FileChange
from cerise.reservations.store.sealed_file import UnreadableFileError

# Asks a replica for the log index of its incomplete snapshot.
INDEX_REQUEST = b""

_logger = structlog.get_logger(__name__)


class ReplayStorage:
    """A FileStorage that also reads the files that were set aside, and sets no others aside."""

    def __init__(self, storage: FileStorage, missing_names: frozenset[str]) -> None:
        self._storage = storage
        self._quarantined_names = {
            name: name + suffix
            for name in missing_names
            for suffix in (CORRUPTION_SUFFIX, READ_ERROR_SUFFIX)
            if path_exists(storage.get_path(name + suffix))
        }
        self.corrupt_names: set[str] = set()
        self.index_directory: Path | None = None
        self.written_names: list[str] = []

    def generate_file_id(self) -> int:
        return self._storage.generate_file_id()

    def write_file(self, name: str, parts: Iterable[Payload]) -> None:
        self.written_names.append(name)
        self._storage.write_file(name, parts)

    def get_path(self, name: str) -> Path:
        return self._storage.get_path(self._quarantined_names.get(name, name))

    def delete_file(self, name: str) -> None:
        self._storage.delete_file(name)

    def set_file_aside(self, name: str, suffix: str) -> None:
        pass


def replay_entry(machine: StateMachine, entry: Entry) -> list[FrozenState]:
    """Apply `entry` without writing a file. Return the state that was frozen for it, if any."""
    states = []
    if entry.is_cold_start:
        machine.recovery.begin_cold_start()
    if entry.payload:
        batch = decode_batch(entry.payload)
        if (count := machine.count_operations(batch)) > machine.store.free_row_count:
            states.append(freeze_state(machine, entry.log_index - 1, count, ()))
        machine.apply_batch(batch, entry.time_ms)
    return states


class SnapshotRepairer(Repairer):
    """Repeats its attempt until it is closed, because a repair or a download has succeeded."""

    _storage: ReplayStorage

    def __init__(
        self,
        region: int,
        raft: RaftMember,
        host: ReplicaHost,
        snapshot: Snapshot,
        missing_names: frozenset[str],
    ) -> None:
        self._changes: list[FileChange] = []
        super().__init__(StateMachine(region), host, self._changes.append)
        self._storage = ReplayStorage(host.files, missing_names)
        self._raft = raft
        self._snapshot = snapshot
        self._missing_names = missing_names
        # The tables that the replay has filled.
        self._frozen_states: list[FrozenState] = []
        self._failed_index = float("inf")
        self._lacks_outbox_file = self._is_closed = False

    def advance(self) -> None:
        """Call at each tick."""
        if not self._resume_step() and self._is_attempt_due():
            self._start_attempt(self._run_attempt())

    def close(self) -> None:
        self._is_closed = True
        self._resume_step()

    def serve_fetch(self, request: bytes, reply: Callable[[bytes | None], None]) -> None:
        if request == INDEX_REQUEST:
            reply(msgspec.msgpack.encode(self._snapshot.log_index))
        elif self._position is None:
            reply(None)
        else:
            serve_fetch(self._machine, self._host, request, reply, self._position)

    def _run_step(self, steps: Steps, result: object) -> None:
        if self._is_closed:
            steps.close()
        super()._run_step(steps, result)

    def _await_any_member(self, min_timestamp: int) -> Steps:
        """An attempt has already reached one, and may need none of its rows."""
        del min_timestamp
        yield from ()

    def _run_attempt(self) -> Steps:
        peer_indexes = []
        for attempt in range(self._raft.state.member_count - 1):
            (data,) = yield partial(self._request_index, attempt)
            if data is not None:
                peer_indexes.append(msgspec.msgpack.decode(data, type=int))
        indexes = [self._raft.state.commit_index] if self._lacks_outbox_file else peer_indexes
        reachable_indexes = [index for index in indexes if index < self._failed_index]
        log_index = max([self._snapshot.log_index, *reachable_indexes])
        # Any other replica that can apply entries sends a whole snapshot.
        if (yield from self._replay_log(log_index)) and peer_indexes:
            try:
                yield from self._replace_snapshot(log_index)
            finally:
                self._changes.clear()
                while self._storage.written_names:
                    self._storage.delete_file(self._storage.written_names.pop())

    def _request_index(self, attempt: int, finish_step: Callable[[object], None]) -> None:
        self._host.call_member(attempt, INDEX_REQUEST, lambda data: finish_step((data,)))

    def _replay_log(self, end_index: int) -> Steps:
        """Return whether the machine has the state after the entry at `end_index`."""
        raft = self._raft
        if self._position is None or self._position[1] > end_index:
            self._position, self._frozen_states = None, []
            try:
                self._machine = restore_machine(self._machine.region, self._snapshot, self._storage)
            except StorageError:
                return False
            self._position = (raft.epoch, self._snapshot.log_index)
        while self._position[1] < end_index:
            entries = raft.read_committed_entries(self._position[1] + 1)
            for entry in entries[: end_index - self._position[1]]:
                try:
                    self._frozen_states += replay_entry(self._machine, entry)
                except (StorageError, UnreadableFileError):
                    self._position, self._failed_index = None, entry.log_index
                    return False
                self._position = (raft.epoch, entry.log_index)
            yield from self._await_advance()
        return True

    def _replace_snapshot(self, log_index: int) -> Steps:
        machine, storage = self._machine, self._storage
        segments = chain.from_iterable(machine.streams.spill_outboxes())
        if any(each.file and each.file.name in self._missing_names for each in segments):
            # No query returns its messages, but a later entry may acknowledge them.
            self._lacks_outbox_file = True
            return
        files = [x for x in machine.store.file_set.files if x.name in self._missing_names]
        while files:
            yield from self._repair_files(files)
            files = [file for file in files if file not in self._changes[-1].removed]
        states = [*self._frozen_states, freeze_state(machine, log_index, 0, self._changes)]
        # Another attempt must not reuse the outbox files that this one writes.
        self._position = None

        def seal_states() -> Snapshot:
            file_set = machine.store.file_set
            for state in states:
                snapshot, file_set = seal_state(storage, state, file_set)
            return snapshot

        snapshot = yield from self._run_job(seal_states)
        if self._raft.replace_incomplete_snapshot(snapshot):
            storage.written_names = sorted(set(storage.written_names) - set(snapshot.file_names))
            _logger.warning("snapshot repaired with other replicas' rows", log_index=log_index)
