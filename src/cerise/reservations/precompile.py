"""`python -m cerise.reservations.precompile` fills Numba's cache.

A replica also loads every kernel before it joins its group, so that no request waits for one.
"""

import gc
import multiprocessing
import os
from concurrent.futures import ProcessPoolExecutor

import numpy as np
from numba import int64, typeof

from cerise.native.stages import NO_DATA, Stage
from cerise.protocol.codes import Kind
from cerise.protocol.hints import RUN_DTYPE
from cerise.protocol.records import (
    REQUEST_DTYPE,
    view_records,
)
from cerise.reservations.apply import entries
from cerise.reservations.apply.chunks import receive_chunk
from cerise.reservations.apply.commands import apply_commands
from cerise.reservations.apply.messages import apply_messages
from cerise.reservations.apply.requests import apply_requests
from cerise.reservations.capacity.counter_recount import add_counter_outcomes, add_counter_usage
from cerise.reservations.capacity.hints import encode_runs
from cerise.reservations.capacity.row_peaks import measure_row_peaks
from cerise.reservations.capacity.site_hints import encode_site_ranges
from cerise.reservations.capacity.site_recount import (
    add_site_rows,
    add_site_usage,
    subtract_site_overlaps,
)
from cerise.reservations.entry.layout import EPOCHS_DTYPE
from cerise.reservations.leader import planning
from cerise.reservations.leader.cold.precompile import load_cold_kernels
from cerise.reservations.leader.request_path import load_leader_kernels
from cerise.reservations.legacy.inheritance import inherit_holds
from cerise.reservations.legacy.unverified_terminations import send_unverified_terminations
from cerise.reservations.peers.precompile import load_peer_kernels
from cerise.reservations.records import (
    KEY_DTYPE,
    MESSAGE_DTYPE,
    ROW_DTYPE,
    VICTIM_DTYPE,
)
from cerise.reservations.recovery import watermarks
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
    LeaderCommand,
    Resumption,
)
from cerise.reservations.state.entry_codec import create_chunk_record, decode_batch, encode_batch
from cerise.reservations.state.hints import create_hints, is_valid_hint, load_hints
from cerise.reservations.state.packing import pack_records, unpack_records
from cerise.reservations.state.state_machine import StateMachine
from cerise.reservations.store.view import select_rows, sort_current_rows
from cerise.reservations.table import scanning
from cerise.reservations.table.clock import compute_first_unfinished_interval
from cerise.reservations.table.layout import RING_LENGTH
from cerise.reservations.table.source_times import move_times_to_timestamps
from cerise.reservations.transitions import protection
from cerise.reservations.transitions.replacement import pair_replacements


def _create_machine() -> StateMachine:
    machine = StateMachine(region=0)
    machine.streams.add_regions(1)
    machine.refresh_arrays()
    return machine


def _load_message_rules() -> None:
    Stage(apply_messages, _create_machine().arrays)


def _load_other_rules() -> None:
    """Load the rules for requests, commands and recoveries."""
    machine = _create_machine()
    state, rows = machine.arrays, sort_current_rows(machine.select_pending_shifts())
    Stage(apply_requests, state)
    Stage(apply_commands, state)
    decide_shifts_in_doubt(state, rows)
    send_unverified_terminations(state, rows)
    send_messages(state, 0, view_records(b"", MESSAGE_DTYPE))
    move_times_to_timestamps(rows)
    for kernel in (inherit_holds, put_holds_in_doubt, send_final_markers, send_change_markers):
        kernel(state)


def _load_entry_kernels() -> None:
    """Write and read an entry that has every kind of section, and take each step of applying."""
    no_data = memoryview(b"")
    chunk = Chunk(0, (0, 0), 0, 0, 0, 0, no_data)
    batch = Batch(
        FORMAT_VERSION,
        0,
        Configuration(),
        0,
        [chunk],
        [LeaderCommand(Kind.TIME_OUT, 0, no_data)],
        [],
        memoryview(bytes(REQUEST_DTYPE.itemsize)),
        {0: b""},
        memoryview(bytes(READ_TIMESTAMP_SIZE + ROW_DTYPE.itemsize)),
        {1: []},
        [Resumption(1, (0, 0), [])],
    )
    decode_batch(encode_batch(batch))
    unpack_records(pack_records(memoryview(bytes(2**16)), 16), 16)
    machine, no_sequences = _create_machine(), np.empty(0, np.int64)
    Stage(entries.apply_entry, machine.applier)
    machine.advance_time(0)
    machine.lacks_rows(0)
    machine.needs_spill(0)
    entries.set_peers(machine.arrays, 0, NO_DATA)
    entries.load_rows(machine.arrays, NO_DATA, 0)
    entries.resume_messages(machine.applier, 0, np.zeros(1, EPOCHS_DTYPE)[0], no_sequences)
    receive_chunk(machine.arrays, 0, create_chunk_record(chunk), NO_DATA)
    entries.apply_received_messages(machine.applier, 0, NO_DATA, no_sequences)
    entries.sweep_outcomes(machine.arrays)
    watermarks.send_due_watermarks(machine.arrays)
    for kernel in (watermarks.end_watermarks, watermarks.request_resend):
        # The machine has no peer.
        kernel.compile((typeof(machine.arrays), int64))  # type: ignore[attr-defined]


def _load_query_kernels() -> None:
    """Load what hints, site shares, curtailment and protection need beside the rules."""
    machine, hints = _create_machine(), create_hints(1)
    state, rows = machine.arrays, select_rows(machine.store.live_rows, scanning.Selection())
    compute_first_unfinished_interval(machine.register_array)
    add_site_usage(state, rows)
    subtract_site_overlaps(state, rows)
    add_site_rows(state, np.empty(0, np.int64), np.empty((0, RING_LENGTH), np.int64))
    pair_replacements(state, np.empty(0, KEY_DTYPE), 0)
    add_counter_usage(state, 0, rows, False)
    add_counter_outcomes(state, 0, machine.unprotected.list_outcomes())
    protection.void_sequences(state, 0)
    protection.find_first_outcome(state, scanning.Selection(), False)
    protection.find_stalled_releases(state, 0, np.empty(0, KEY_DTYPE))
    is_valid_hint(b"")
    load_hints(hints, {0: b""}, FORMAT_VERSION)
    # The machine owns no direction to encode.
    runs = np.empty(0, RUN_DTYPE)
    encode_runs.compile((typeof(state), int64, int64, typeof(runs)))  # type: ignore[attr-defined]
    encode_site_ranges(state, 0, hints.site_ranges[0], hints.free_kw[0])
    measure_row_peaks(state, 0, hints.free_kw[0], np.empty(0, np.int32), np.empty(0, np.int64))
    victims, ranks = np.empty(0, VICTIM_DTYPE), np.empty(0, np.uint64)
    planning.remove_shifts(victims, victims, 0, np.empty(0, np.int64))
    planning.admit_shifts(victims, victims, 0, np.empty(0, np.int64), ranks)
    planning.mark_ranks_from_cutoff(victims, 0, ranks)
    planning.mark_oversized_shifts(*[np.empty(0, np.int64)] * 4)


def _load_leader_kernels() -> None:
    machine = _create_machine()
    load_leader_kernels(load_peer_kernels(machine.arrays), load_cold_kernels(machine.arrays))


# The slowest to compile come first.
_LOADERS = (
    _load_leader_kernels,
    _load_message_rules,
    _load_other_rules,
    _load_entry_kernels,
    _load_query_kernels,
)


def load_kernels() -> None:
    """Call every kernel once, on empty arrays of the types that a replica uses."""
    for load in _LOADERS:
        load()
    # The callers freeze the heap, which would keep the tables of these state machines forever.
    gc.collect()


if __name__ == "__main__":
    gc.disable()
    # A process reuses the subroutines that it has compiled, so fewer of them do less in total.
    process_count = min(len(_LOADERS), len(os.sched_getaffinity(0)))
    with ProcessPoolExecutor(process_count, multiprocessing.get_context("fork")) as executor:
        for future in [executor.submit(load) for load in _LOADERS]:
            future.result()
