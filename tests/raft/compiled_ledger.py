"""The ledger with `propose`, `apply` and `deliver` stages, each of which declines some entries."""

import struct
from collections.abc import Sequence
from typing import Any, NamedTuple

import numpy as np

from cerise.jit import compile_loop_kernel
from cerise.native.buffers import copy_bytes, view_records
from cerise.native.frames import commit_frame, create_frame_queue, reserve_frame, take_frames
from cerise.native.reference import create_reference
from cerise.native.stages import NEEDS_PYTHON, OK, Stage
from cerise.raft.interface import Entry, Snapshot
from tests.raft.ledger import Ledger, LedgerState
from tests.simulation.events import InvariantError
from tests.simulation.node import SimulatedNode

_INTEGER_DTYPE = np.dtype("<i8")
# The indexes of `LedgerArrays.values`.
_PROPOSAL_SIZE, _UNDELIVERED_INDEX, _STAGE_CALL_COUNT = range(3)


class LedgerArrays(NamedTuple):
    shared: Any
    values: Any
    proposal: Any
    # A FrameQueue with the log index and the payload of each entry that the stage has applied.
    applied: Any


@compile_loop_kernel
def propose_entry(ledger, buffer, log_index):
    if log_index % 5 == 0:
        return NEEDS_PYTHON
    size, ledger.values[_PROPOSAL_SIZE] = ledger.values[_PROPOSAL_SIZE], 0
    return copy_bytes(buffer, 0, ledger.proposal[:size])


@compile_loop_kernel
def apply_entry(ledger, payload, log_index):
    if ledger.values[_UNDELIVERED_INDEX]:
        raise RuntimeError("an entry is applied before its predecessor is delivered")
    if log_index % 7 == 0:
        return NEEDS_PYTHON
    frame = reserve_frame(ledger.applied, 8 + len(payload))
    view_records(frame, 0, 1, _INTEGER_DTYPE)[0] = log_index
    commit_frame(ledger.applied, 0, 0, copy_bytes(frame, 8, payload))
    ledger.values[_UNDELIVERED_INDEX] = log_index * ledger.shared.status.is_leader
    ledger.values[_STAGE_CALL_COUNT] += 1
    return OK


@compile_loop_kernel
def deliver_entry(ledger, _payload, log_index):
    if log_index != ledger.values[_UNDELIVERED_INDEX]:
        raise RuntimeError("an entry is delivered twice, or on a follower")
    if log_index % 3 == 0:
        return NEEDS_PYTHON
    ledger.values[_UNDELIVERED_INDEX] = 0
    return OK


class CompiledLedger(Ledger):
    """The `apply` stage only queues an entry, which is hashed before the state is next used."""

    def __init__(self, node: SimulatedNode, snapshot_interval: int, file_size: int) -> None:
        super().__init__(node, snapshot_interval, file_size)
        self._arrays = LedgerArrays(
            node.raft.shared,
            np.zeros(3, np.int64),
            np.zeros(1 << 20, np.uint8),
            create_frame_queue(1),
        )
        reference = create_reference(self._arrays)
        node.raft.bind_stages(
            propose=Stage(propose_entry, reference),
            apply=Stage(apply_entry, reference),
            deliver=Stage(deliver_entry, reference),
        )

    @property
    def stage_entry_count(self) -> int:
        return int(self._arrays.values[_STAGE_CALL_COUNT])

    @property
    def state(self) -> LedgerState:
        self._hash_queued_entries()
        return self._state

    @state.setter
    def state(self, state: LedgerState) -> None:
        self._state = state

    def propose(self, payload: bytes) -> None:
        values, data = self._arrays.values, np.frombuffer(payload, np.uint8)
        values[_PROPOSAL_SIZE] = copy_bytes(self._arrays.proposal, values[_PROPOSAL_SIZE], data)
        self._node.raft.request_proposal()

    def take_proposal(self) -> bytes | None:
        values = self._arrays.values
        size, values[_PROPOSAL_SIZE] = values[_PROPOSAL_SIZE], 0
        return self._arrays.proposal[:size].tobytes() or None

    def apply_entries(self, entries: Sequence[Entry]) -> None:
        self._hash_queued_entries()
        super().apply_entries(entries)

    def deliver_entry(self, entry: Entry) -> None:
        if entry.log_index != self._arrays.values[_UNDELIVERED_INDEX]:
            raise InvariantError(f"{self._node.name} delivers entry {entry.log_index} out of order")
        self._arrays.values[_UNDELIVERED_INDEX] = 0

    def restore_snapshot(self, snapshot: Snapshot) -> None:
        take_frames(self._arrays.applied)
        super().restore_snapshot(snapshot)

    def handle_leadership_change(self) -> None:
        self._arrays.values[_PROPOSAL_SIZE] = 0

    def _hash_queued_entries(self) -> None:
        frames = [frame for _, _, frame in take_frames(self._arrays.applied)]
        super().apply_entries([Entry(*struct.unpack_from("<q", x), 0, 0, x[8:]) for x in frames])
