"""`python -m cerise.reservations.precompile` fills Numba's cache.

A replica also loads every kernel before it joins its group, so that no request waits for one.
"""

import gc

import numpy as np
from numba import int64, typeof

from cerise.native.stages import NO_DATA
from cerise.protocol.codes import Kind
from cerise.protocol.records import (
    REQUEST_DTYPE,
    view_records,
)
from cerise.reservations.apply.entries import apply_received_messages
from cerise.reservations.capacity.hints import RUN_DTYPE, encode_runs
from cerise.reservations.capacity.site_hints import encode_site_ranges
from cerise.reservations.capacity.site_recount import add_site_usage, subtract_site_overlaps
from cerise.reservations.leader import planning
from cerise.reservations.leader.cold.precompile import load_cold_kernels
from cerise.reservations.leader.request_path import load_leader_kernels
from cerise.reservations.legacy.inheritance import inherit_holds
from cerise.reservations.legacy.unverified_endings import send_unverified_endings
from cerise.reservations.peers.precompile import load_peer_kernels
from cerise.reservations.records import (
    KEY_DTYPE,
    MESSAGE_DTYPE,
    ROW_DTYPE,
    VICTIM_DTYPE,
)
from cerise.reservations.recovery.decisions import decide_shifts_in_doubt
from cerise.reservations.recovery.markers import send_change_markers, send_final_markers
from cerise.reservations.recovery.rebuilding import (
    put_holds_in_doubt,
    send_messages,
)
from cerise.reservations.state.batch import (
    FORMAT_VERSION,
    READ_TIMESTAMP_SIZE,
    Batch,
    Chunk,
    Configuration,
    Directive,
    Resumption,
)
from cerise.reservations.state.entry_codec import decode_batch, encode_batch
from cerise.reservations.state.hints import create_hints, is_valid_hint, load_hints
from cerise.reservations.state.packing import pack_records, unpack_records
from cerise.reservations.state.state_machine import StateMachine
from cerise.reservations.store.view import select_rows, sort_current_rows
from cerise.reservations.table import scanning
from cerise.reservations.table.clock import compute_first_unfinished_interval
from cerise.reservations.table.source_times import move_times_to_timestamps
from cerise.reservations.transitions import protection


def _load_entry_kernels() -> None:
    """Write, read and apply an entry that has every kind of section."""
    machine, no_data = StateMachine(region=0), memoryview(b"")
    chunk = Chunk(1, (0, 0), 0, 0, 0, 0, no_data)
    batch = Batch(
        FORMAT_VERSION,
        0,
        Configuration(0, routes=((), ())),
        0,
        [chunk],
        [Directive(Kind.TIME_OUT, 0, no_data)],
        [],
        memoryview(bytes(REQUEST_DTYPE.itemsize)),
        {0: b""},
        memoryview(bytes(READ_TIMESTAMP_SIZE + ROW_DTYPE.itemsize)),
        {1: []},
        [Resumption(1, (0, 0), [])],
    )
    payload = encode_batch(batch)
    machine.try_entry(payload, 1, 0)
    machine.lacks_rows(0)
    machine.apply_batch(decode_batch(payload), 0)
    no_sequences = np.empty(0, np.int64)
    apply_received_messages(machine.applier, 1, NO_DATA, no_sequences)
    is_valid_hint(b"")


def load_kernels() -> None:
    """Call every kernel once, on empty arrays of the types that a replica uses."""
    machine = StateMachine(region=0)
    machine.streams.add_regions(1)
    machine.refresh_arrays()
    _load_entry_kernels()
    compute_first_unfinished_interval(machine.register_array)
    inherit_holds(machine.arrays)
    put_holds_in_doubt(machine.arrays)
    rows = sort_current_rows(select_rows(machine.store.live_rows, scanning.Selection()))
    decide_shifts_in_doubt(machine.arrays, rows)
    add_site_usage(machine.arrays, rows)
    subtract_site_overlaps(machine.arrays, rows)
    send_final_markers(machine.arrays)
    send_change_markers(machine.arrays)
    move_times_to_timestamps(rows)
    protection.void_sequences(machine.arrays, 0)
    protection.find_first_outcome(machine.arrays, scanning.Selection(), False)
    protection.find_stalled_releases(machine.arrays, 0, np.empty(0, KEY_DTYPE))
    unpack_records(pack_records(memoryview(bytes(2**16)), 16), 16)
    hints = create_hints(1)
    load_hints(hints, {0: b""}, FORMAT_VERSION)
    # The machine owns no direction to encode.
    runs = np.empty(0, RUN_DTYPE)
    encode_runs.compile((typeof(machine.arrays), int64, int64, typeof(runs)))  # type: ignore[attr-defined]
    encode_site_ranges(machine.arrays, 0, hints.site_ranges[0])
    load_leader_kernels(load_peer_kernels(machine.arrays), load_cold_kernels(machine.arrays))
    for mark_victims in (planning.select_victims, planning.spare_victims):
        mark_victims(np.empty(0, VICTIM_DTYPE), np.empty(0, VICTIM_DTYPE), 0, np.empty(0, np.int64))
    send_unverified_endings(machine.arrays, machine.select_pending_shifts())
    send_messages(machine.arrays, 0, view_records(b"", MESSAGE_DTYPE))


if __name__ == "__main__":
    gc.disable()
    load_kernels()
