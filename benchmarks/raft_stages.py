"""The load of `raft_commit.py` as compiled stages, so that no Python runs for an entry."""

import time
from typing import Any, NamedTuple

import numpy as np

from cerise.jit import compile_loop_kernel
from cerise.native.buffers import compute_crc32
from cerise.native.clocks import read_monotonic_ns
from cerise.native.reference import create_reference
from cerise.native.registers import Registers, define_registers, view_as_record
from cerise.native.stages import NEEDS_PYTHON, OK, Stage
from cerise.raft.member.member import RaftMember


@define_registers
class Load(Registers):
    start_time: float
    rate: float
    request_bytes: int
    proposed_count: int
    applied_count: int
    checksum: int


class LoadArrays(NamedTuple):
    shared: Any
    load: Any
    # For each request: the seconds from its due time until the leader has applied it.
    latencies: Any


@compile_loop_kernel
def propose_requests(arrays: LoadArrays, buffer: Any) -> int:
    load, status = arrays.load, arrays.shared.status
    if load.proposed_count == len(arrays.latencies):
        return NEEDS_PYTHON
    due_count = min(int((status.now - load.start_time) * load.rate), len(arrays.latencies))
    count = min(max(due_count - load.proposed_count, 0), len(buffer) // load.request_bytes)
    buffer[: count * load.request_bytes] = count % 256
    load.proposed_count += count
    status.is_proposal_requested = True
    return count * load.request_bytes


@compile_loop_kernel
def apply_requests(arrays: LoadArrays, payload: Any) -> int:
    load = arrays.load
    if len(payload) % load.request_bytes:
        return NEEDS_PYTHON
    load.checksum = compute_crc32(payload[-8:], (load.checksum + len(payload)) & 0xFFFFFFFF)
    return OK


@compile_loop_kernel
def record_latencies(arrays: LoadArrays, payload: Any) -> int:
    load = arrays.load
    elapsed_seconds = read_monotonic_ns() / 1e9 - load.start_time
    for _ in range(len(payload) // load.request_bytes):
        arrays.latencies[load.applied_count] = elapsed_seconds - load.applied_count / load.rate
        load.applied_count += 1
    return OK


class CompiledLoad:
    """After the last request the `propose` stage leaves the next entry to Python."""

    def __init__(self, raft: RaftMember, rate: float, request_bytes: int, seconds: float) -> None:
        self._raft = raft
        self.load = Load(rate=rate, request_bytes=request_bytes)
        self._latencies = np.zeros(int(rate * seconds))
        arrays = LoadArrays(raft.shared, view_as_record(self.load), self._latencies)
        reference = create_reference(arrays)
        raft.bind_stages(
            propose=Stage(propose_requests, reference),
            apply=Stage(apply_requests, reference),
            deliver=Stage(record_latencies, reference),
        )

    def start(self) -> None:
        self.load.start_time = time.monotonic()
        self._raft.request_proposal()

    def list_latencies(self) -> list[float]:
        return self._latencies[: self.load.applied_count].tolist()
