"""A small replicated application that uses every part of the Raft interface, for simulations."""

import hashlib
from collections.abc import Sequence
from typing import NamedTuple

import msgspec

from cerise.errors import StorageError
from cerise.raft.interface import Entry, Snapshot
from tests.simulation.events import InvariantError
from tests.simulation.node import SimulatedNode

_RETAINED_FILE_COUNT = 3


class LedgerState(NamedTuple):
    log_index: int = 0
    # Hash of every payload so far.
    digest: bytes = b""
    file_names: tuple[str, ...] = ()


def chain_digest(digest: bytes, payload: bytes) -> bytes:
    return hashlib.blake2s(digest + payload, digest_size=8).digest()


class Ledger:
    """Hashes the log, and takes a snapshot with one new file every `snapshot_interval` entries."""

    def __init__(
        self,
        node: SimulatedNode,
        snapshot_interval: int,
        file_size: int,
    ) -> None:
        self._node = node
        self._snapshot_interval = snapshot_interval
        self._file_size = file_size
        self._proposals: list[bytes] = []
        self.state = LedgerState()

    def propose(self, payload: bytes) -> None:
        self._proposals.append(payload)
        self._node.raft.request_proposal()

    def read_state(self) -> None:
        """Start a linearizable read, which must see whatever any member has applied by now."""
        required_index = len(self._node.group.checker.entries)

        def finish_read(is_confirmed: bool) -> None:
            if is_confirmed and self.state.log_index < required_index:
                raise InvariantError(
                    f"{self._node.name} serves a stale read at index {self.state.log_index}, "
                    f"expected at least {required_index}"
                )

        self._node.raft.request_read(finish_read)

    def take_proposal(self) -> bytes | None:
        proposals, self._proposals = self._proposals, []
        return b"".join(proposals) or None

    def apply_entries(self, entries: Sequence[Entry]) -> None:
        for entry in entries:
            if entry.log_index != self.state.log_index + 1:
                raise InvariantError(f"{self._node.name} gets entry {entry.log_index} out of order")
            digest = chain_digest(self.state.digest, entry.payload)
            self.state = LedgerState(entry.log_index, digest, self.state.file_names)
            if (entry.log_index + self._node.slot) % self._snapshot_interval == 0:
                self._save_snapshot()

    def restore_snapshot(self, snapshot: Snapshot) -> None:
        for name in snapshot.file_names:
            if self._node.files[name] != self._create_content(name):
                raise StorageError(f"file {name} is damaged")
        self.state = msgspec.msgpack.decode(snapshot.data, type=LedgerState)
        if self.state.log_index != snapshot.log_index:
            raise InvariantError(f"{self._node.name} restores state of another log index")

    def handle_leadership_change(self) -> None:
        self._proposals.clear()

    def _create_content(self, name: str) -> bytes:
        return hashlib.shake_128(name.encode()).digest(self._file_size)

    def _save_snapshot(self) -> None:
        name = f"ledger-{self._node.simulation.random.getrandbits(64):x}"
        self._node.files[name] = self._create_content(name)
        file_names = (*self.state.file_names, name)[-_RETAINED_FILE_COUNT:]
        state = self.state = self.state._replace(file_names=file_names)
        snapshot = Snapshot(state.log_index, msgspec.msgpack.encode(state), file_names)
        self._node.raft.save_snapshot(snapshot)
