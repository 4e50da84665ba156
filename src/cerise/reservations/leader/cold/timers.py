"""The part of the leader's tick that works on delayed requests and deferred messages."""

from typing import Any

from cerise.jit import compile_loop_kernel, compile_subroutine
from cerise.protocol.records import Records
from cerise.reservations.leader.cold.layout import Cold
from cerise.reservations.leader.cold.requests import expire_requests
from cerise.reservations.table.layout import State


@compile_loop_kernel
def run_cold_timers(cold: Cold, state: State, now: float, rejected: Records) -> tuple[int, bool]:
    """Like `expire_requests`. Also return whether an entry must retry what still waits."""
    rejected_count = expire_requests(cold, state, now, rejected)
    is_waiting = cold.requests.header[0].waiting_count > 0
    for units in cold.messages.ranges:
        is_waiting |= units.end_index > 0
    if is_waiting:
        cold.header[0].are_requests_due, cold.header[0].due_peer_mask = 1, -1
    return rejected_count, is_waiting


@compile_subroutine
def needs_python_tick(cold: Cold) -> Any:
    """Return whether `ColdRows.handle_tick` has a ReadIndex to start, or a file to report."""
    return cold.requests.header[0].read_only_count + cold.reads.header[0].failed_file_count > 0
