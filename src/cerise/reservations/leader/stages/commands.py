"""Puts the commands that nobody awaits into entries: timeouts, curtailments and attestations.

Each entry takes a slice of their keys, so no command makes a long step, or needs Python.
"""

from typing import Any, NamedTuple

import numpy as np

from cerise.jit import compile_cold_subroutine, compile_subroutine
from cerise.native.buffers import view_bytes
from cerise.protocol.codes import Kind
from cerise.protocol.records import Records
from cerise.reservations.capacity.work import compute_key_cost
from cerise.reservations.entry import writer
from cerise.reservations.leader.cold.layout import ON_THREAD, READY, Cold
from cerise.reservations.leader.cold.reads import attach_shift
from cerise.reservations.leader.stages.queues import (
    RecordQueue,
    count_items,
    create_queue,
    pop_items,
    view_items,
)
from cerise.reservations.leader.stages.state import MAX_RECORD_COUNT, LeaderState
from cerise.reservations.records import KEY_DTYPE
from cerise.reservations.table.packing import Bytes

SCAN_KINDS = (Kind.TIME_OUT, Kind.CURTAIL, Kind.ATTEST)
MAX_SCAN_KEY_COUNT = 512
# The rows of a scan are sealed, and this many take about half a millisecond to attach and apply.
_SCAN_SLICE_COUNT = np.int64(128)
# The rows of holds are in memory, and their refusals are urgent.
_EXPIRED_SLICE_COUNT = np.int64(1024)
_TIME_OUT_KIND = np.int64(Kind.TIME_OUT)
_HEADER_DTYPE = np.dtype([("kind", "<i8"), ("source", "<i8")])


class ScanCommand(NamedTuple):
    """What remains of one command of SCAN_KINDS. Python loads the next once `keys` is empty."""

    header: Records
    keys: RecordQueue


def create_scan_command() -> ScanCommand:
    return ScanCommand(np.zeros(1, _HEADER_DTYPE), create_queue(KEY_DTYPE, MAX_SCAN_KEY_COUNT))


@compile_subroutine
def _attach_ready_keys(leader: LeaderState, cold: Cold, keys: Records, source: Any) -> Any:
    """Attach the rows of the first `keys` up to one that needs a read, and return their count."""
    for index, key in enumerate(keys):
        row_count = cold.header[0].row_count
        if attach_shift(cold, leader.machine, key, source, ON_THREAD) != READY:
            cold.header[0].row_count = row_count
            return index
    return len(keys)


@compile_subroutine
def _count_affordable_keys(leader: LeaderState, keys: Records, source: Any) -> int:
    """Return how many of the first `keys` cost no more than a full entry, but at least one."""
    cost = 0
    for index, key in enumerate(keys):
        if cost >= MAX_RECORD_COUNT:
            return index
        cost += compute_key_cost(leader.machine, key, source)
    return len(keys)


@compile_cold_subroutine
def _add_slice(
    leader: LeaderState,
    cold: Cold,
    entry: Bytes,
    queue: RecordQueue,
    kind: Any,
    source: Any,
    max_count: Any,
) -> None:
    keys = view_items(queue)
    slice_count = _count_affordable_keys(leader, keys[:max_count], source)
    count = _attach_ready_keys(leader, cold, keys[:slice_count], source)
    if count < slice_count:
        # This only starts the later keys' reads, whose end requests an entry.
        row_count = cold.header[0].row_count
        for key in keys[count + 1 : count + MAX_SCAN_KEY_COUNT]:
            attach_shift(cold, leader.machine, key, source, ON_THREAD)
            cold.header[0].row_count = row_count
    elif count < len(keys):
        leader.raft.status.is_proposal_requested = True
    if count > 0 and not writer.add_commands(entry, kind, source, view_bytes(keys[:count])):
        raise OverflowError("an entry exceeds its buffer")
    pop_items(queue, count)


@compile_subroutine
def has_commands(leader: LeaderState, scan: ScanCommand) -> Any:
    return count_items(leader.queues.expired_keys) + count_items(scan.keys) > 0


@compile_subroutine
def add_commands(leader: LeaderState, scan: ScanCommand, cold: Cold, entry: Bytes) -> None:
    """Add a slice of the expired holds and one of `scan` to the open `entry`."""
    if has_commands(leader, scan):
        keys, region = leader.queues.expired_keys, leader.machine.registers[0].region
        _add_slice(leader, cold, entry, keys, _TIME_OUT_KIND, region, _EXPIRED_SLICE_COUNT)
        header = scan.header[0]
        _add_slice(leader, cold, entry, scan.keys, header.kind, header.source, _SCAN_SLICE_COUNT)
