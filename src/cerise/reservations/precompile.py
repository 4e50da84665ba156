"""`python -m cerise.reservations.precompile` fills Numba's cache.

A replica also loads every kernel before it joins its group, so that no request waits for one.
"""

import gc

import numpy as np
from numba import int64, typeof

from cerise.native.reference import create_reference
from cerise.protocol.codes import Kind
from cerise.protocol.records import (
    REQUEST_DTYPE,
    RESPONSE_DTYPE,
    view_records,
)
from cerise.reservations.apply.directives import apply_directives
from cerise.reservations.apply.messages import apply_messages, receive_messages
from cerise.reservations.apply.requests import apply_requests
from cerise.reservations.capacity.hints import RUN_DTYPE, encode_runs
from cerise.reservations.capacity.site_hints import encode_site_ranges
from cerise.reservations.capacity.site_recount import add_site_usage, subtract_site_overlaps
from cerise.reservations.leader import planning
from cerise.reservations.legacy.inheritance import inherit_holds
from cerise.reservations.legacy.unverified_endings import send_unverified_endings
from cerise.reservations.records import (
    KEY_DTYPE,
    MESSAGE_DTYPE,
    VICTIM_DTYPE,
)
from cerise.reservations.recovery.decisions import decide_shifts_in_doubt
from cerise.reservations.recovery.markers import send_change_markers, send_final_markers
from cerise.reservations.recovery.rebuilding import (
    put_holds_in_doubt,
    send_messages,
)
from cerise.reservations.state.batch import FORMAT_VERSION
from cerise.reservations.state.hints import create_hints, load_hints
from cerise.reservations.state.packing import pack_records, unpack_records
from cerise.reservations.state.state_machine import StateMachine
from cerise.reservations.store.view import select_rows, sort_current_rows
from cerise.reservations.table import scanning
from cerise.reservations.table.clock import advance_log_time, compute_first_unfinished_interval
from cerise.reservations.table.source_times import move_times_to_timestamps
from cerise.reservations.transitions import protection


def load_kernels() -> None:
    """Call every kernel once, on empty arrays of the types that a replica uses."""
    machine = StateMachine(region=0)
    machine.streams.add_regions(1)
    machine.refresh_arrays()
    operations, keys = view_records(b"", REQUEST_DTYPE), np.empty(0, REQUEST_DTYPE)
    advance_log_time(machine.register_array, 0, 0, 0, 0)
    compute_first_unfinished_interval(machine.register_array)
    apply_requests(machine.arrays, operations)
    receive_messages(machine.arrays, 0, view_records(b"", MESSAGE_DTYPE), np.uint64(0))
    apply_messages(machine.arrays, 0, view_records(b"", MESSAGE_DTYPE))
    apply_directives(machine.arrays, int(Kind.TIME_OUT), 0, view_records(b"", KEY_DTYPE))
    inherit_holds(machine.arrays)
    put_holds_in_doubt(machine.arrays)
    rows = sort_current_rows(select_rows(machine.store.live_rows, scanning.Selection()))
    decide_shifts_in_doubt(machine.arrays, rows)
    add_site_usage(machine.arrays, rows)
    subtract_site_overlaps(machine.arrays, rows)
    send_final_markers(machine.arrays)
    send_change_markers(machine.arrays)
    move_times_to_timestamps(rows)
    protection.remove_protected_outcomes(machine.arrays)
    protection.void_sequences(machine.arrays, 0)
    responses = view_records(b"", RESPONSE_DTYPE)
    protection.mark_withheld_responses(machine.arrays, responses, np.empty(0, np.bool_))
    protection.find_first_outcome(machine.arrays, scanning.Selection(), False)
    protection.find_stalled_releases(machine.arrays, 0, np.empty(0, KEY_DTYPE))
    unpack_records(pack_records(memoryview(bytes(2**16)), 16), 16)
    hints = create_hints(1)
    load_hints(hints, {0: b""}, FORMAT_VERSION)
    # The machine owns no direction to encode.
    runs = np.empty(0, RUN_DTYPE)
    encode_runs.compile((typeof(machine.arrays), int64, int64, typeof(runs)))  # type: ignore[attr-defined]
    encode_site_ranges(machine.arrays, 0, hints.site_ranges[0])
    planning.add_route_hints(machine.routing.routes, create_reference(hints), keys)
    planning.estimate_work(machine.routing.routes, keys, np.empty(0, np.int64))
    planning.find_awaited_regions(
        machine.table,
        machine.routing.importers,
        0,
        np.empty(0, KEY_DTYPE),
        np.empty(0, np.int64),
    )
    for mark_victims in (planning.select_victims, planning.spare_victims):
        mark_victims(np.empty(0, VICTIM_DTYPE), np.empty(0, VICTIM_DTYPE), 0, np.empty(0, np.int64))
    send_unverified_endings(machine.arrays, machine.select_pending_shifts())
    send_messages(machine.arrays, 0, view_records(b"", MESSAGE_DTYPE))


if __name__ == "__main__":
    gc.disable()
    load_kernels()
